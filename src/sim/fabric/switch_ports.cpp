#include "sim/fabric/switch_ports.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "sim/fabric/uniform_port.hpp"
#include "sim/fabric/vector_port.hpp"

namespace spray::fabric {

constexpr std::uint32_t kMaxPortCount =
    std::max({kMaxSpineCount, kMaxNicsPerLeaf, kMaxCorePortCount});

SwitchPorts::SwitchPorts(const Network& network, Hop hop, std::uint32_t plane, std::uint32_t leaf)
    : hop_(hop),
      plane_(plane),
      ecn_multiplier_(network.ecn.get_multiplier(hop, plane)),
      cables_(network.hardware.get_cables(hop, plane, leaf)),
      ports_(is_nic_hop(hop)    ? network.config.nics_per_leaf
             : is_core_hop(hop) ? network.topology.count_core_ports(leaf)
                                : network.config.spine_count) {}

void SwitchPorts::run_until(Picoseconds horizon, TimeRange range, Buffer<Packet>& arrivals,
                            std::span<Buffer<Packet>> outputs, LeafLinks& links,
                            PortWorkspace& workspace) {
  if (!unsorted_.empty()) {
    arrivals.append(unsorted_);
    unsorted_.clear();
  }
  const std::size_t packet_count = arrivals.size() + held_.get_packets().size();
  // queue_state leaves out the ports of a nearly idle stage.
  if (packet_count < kMinVectorPacketCount) {
    for (const Packet& packet : arrivals) {
      prefetch_line(&ports_[packet.port]);
    }
  }
  const std::span<const Lane> lanes = workspace.sorter.sort_packets(
      held_, arrivals, PortLanes{2 * static_cast<std::uint32_t>(ports_.size())}, range,
      links.stripes);
  list_faulty_ports(lanes, links, workspace);
  dispatch_run({lanes, horizon, outputs, &links, &workspace}, packet_count);
  if (held_.get_packets().empty()) {
    next_event_time_ = kNever;
  } else if (next_event_time_ - horizon >= horizon - range.begin) {
    // The next run would be skipped, but an arrival at a busy port can change the counters.
    for (const Packet& packet : held_.get_packets()) {
      if (const Picoseconds time = get_key_time(packet.key, horizon); time >= horizon) {
        next_event_time_ = std::min(next_event_time_, time);
      }
    }
  }
  if (hop_ == Hop::kSpineToLeaf) {
    const std::uint32_t* const targets = links.stripes.get_targets();
#pragma GCC unroll 4
    for (Packet& packet : outputs.front()) {
      packet.port = static_cast<std::uint16_t>(targets[packet.stripe]);
    }
  }
}

template <typename FastPort>
[[gnu::always_inline]] inline void SwitchPorts::run_lanes(Run run) {
  FastPort fast_port(*run.links->network, {hop_, plane_, ecn_multiplier_, run.horizon});
  const std::uint32_t ports_per_output = hop_ == Hop::kLeafToNic ? kNicBlockSize : kMaxPortCount;
  const std::uint32_t* faulty_port = run.workspace->faulty_ports.begin();
  next_event_time_ = kNever;
  while (!run.lanes.empty()) {
    const std::uint32_t output_index = run.lanes.front().index / 2 / ports_per_output;
    const std::uint32_t end_port = (output_index + 1) * ports_per_output;
    Buffer<Packet>& output = run.outputs[output_index];
    if (run.lanes.front().index / 2 != *faulty_port) {
      fast_port.set_peak_queue_size(counters_.peak_queue_size);
      const std::size_t first_index = output.size();
      run.lanes = run_fast_ports(fast_port, run, std::min(end_port, *faulty_port), output);
      if (run.workspace->background_loss.get_fault_index() != kNoFault) [[unlikely]] {
        apply_background_loss(run, output, first_index);
      }
    }
    if (!run.lanes.empty() && run.lanes.front().index / 2 < end_port) {
      const std::uint32_t port_index = run.lanes.front().index / 2;
      const GeneralPort::Context context = make_context(run, port_index, output);
      Buffer<Packet>& departures = run.workspace->departures;
      fast_port.set_peak_queue_size(counters_.peak_queue_size);
      if (port_index == *faulty_port && context.series == nullptr &&
          run.links->network->faults.preserves_timing(context.faults) &&
          run_fast_ports(fast_port, run, port_index + 1, departures).size() != run.lanes.size()) {
        run.workspace->general_port.apply_faults(context, departures);
        departures.clear();
      } else {
        run_general_port(run, context);
      }
      faulty_port += port_index == *faulty_port ? 1 : 0;
      run.lanes = run.lanes.subspan(2);
    }
  }
}

template <typename FastPort>
[[gnu::always_inline]] inline std::span<const Lane> SwitchPorts::run_fast_ports(
    FastPort& fast_port, const Run& run, std::uint32_t end_port, Buffer<Packet>& output) {
  const Lane* lane = run.lanes.data();
  const Lane* const end = std::to_address(std::ranges::partition_point(
      run.lanes.first(std::min<std::size_t>(run.lanes.size(), 2 * end_port - lane->index)),
      [&](const Lane& other) { return other.index < 2 * end_port; }));
  // The lanes are consecutive in memory.
  Packet* departure =
      output.reserve_tail(static_cast<std::size_t>(end[-1].packets - lane->packets) +
                          end[-1].count + FastPort::kOutputPadding);
  HeldLanes::Writer held(held_, static_cast<std::size_t>(end - lane));
  PrefetchQueue& prefetch_queue = run.workspace->prefetch_queue;
  Port* const ports = ports_.data();
  Picoseconds min_delay = kMaxQueueingDelay;
  for (; lane != end; lane += 2) {
    prefetch_queue.load_lines();
    Port& port = ports[lane->index / 2];
    if (!cables_.is_zero()) {
      fast_port.set_cable_delay(cables_.draw_delay(lane->index / 2));
    }
    PortArrivals arrivals{.full_size = {lane[1].packets, lane[1].count},
                          .other = {lane[0].packets, lane[0].count}};
    if (!fast_port.try_run_port(port, arrivals, departure)) [[unlikely]] {
      break;
    }
    held.reserve_packets(arrivals.other.size() + arrivals.full_size.size());
    held.append_lane<HeldLanes::kMinBlockSize>(lane[0].index, arrivals.other);
    held.append_lane(lane[1].index, arrivals.full_size);
    min_delay = std::min(min_delay, fast_port.get_next_delay(port, arrivals));
  }
  output.set_end(departure);
  next_event_time_ = std::min(next_event_time_, run.horizon + min_delay);
  return {lane, std::to_address(run.lanes.end())};
}

[[gnu::noinline]] void SwitchPorts::apply_background_loss(const Run& run, Buffer<Packet>& output,
                                                          std::size_t first_index) {
  const Network& network = *run.links->network;
  const BackgroundLoss loss = run.workspace->background_loss;
  const std::uint32_t fault_index = loss.get_fault_index();
  const Network::TierTiming& timing = network.get_timing(hop_);
  const std::array durations = {timing.header_duration, timing.full_packet_duration};
  if (std::exchange(lossy_fault_index_, fault_index) != fault_index) {
    lossy_links_.resize(ports_.size());
    for (std::uint32_t port = 0; port < ports_.size(); ++port) {
      lossy_links_[port] = {
          network.faults.get_link_seed(fault_index, run.links->get_link(hop_, plane_, port)),
          network.get_hop_delay(hop_) + cables_.draw_delay(port)};
    }
  }
  const auto get_start_time = [durations, links = lossy_links_.data(),
                               horizon = run.horizon](const Packet& packet) {
    return get_key_time(packet.key, horizon) - links[packet.port].delay -
           durations[(packet.flags & PacketFlags::kFullSize) != 0];
  };
  const auto may_be_hit = [=, links = lossy_links_.data()](const Packet& packet) {
    return loss.may_hit(links[packet.port].seed, get_start_time(packet));
  };
  Packet* packet = output.begin() + first_index;
  Packet* end = output.end();
  while ((packet = std::find_if(packet, end, may_be_hit)) != end) {
    const Picoseconds start_time = get_start_time(*packet);
    if (run.links
            ->transmit_packet(*packet, run.links->get_link(hop_, plane_, packet->port),
                              {&fault_index, 1}, start_time, start_time)
            .arrival_count == 0) {
      end = std::copy(packet + 1, end, packet);
    } else {
      ++packet;
    }
  }
  output.set_end(end);
}

void SwitchPorts::list_faulty_ports(std::span<const Lane> lanes, const LeafLinks& links,
                                    PortWorkspace& workspace) const {
  links.select_plane_faults(hop_, plane_, workspace.plane_faults);
  workspace.faulty_ports.clear();
  workspace.background_loss = BackgroundLoss(links, workspace.plane_faults);
  const std::uint32_t background_index = workspace.background_loss.get_fault_index();
  for (; (!series_.empty() ||
          workspace.plane_faults.size() > (background_index != kNoFault ? 1 : 0)) &&
         !lanes.empty();
       lanes = lanes.subspan(2)) {
    const std::uint32_t port_index = lanes.front().index / 2;
    const Link link = links.get_link(hop_, plane_, port_index);
    if (is_watched(port_index) ||
        std::ranges::any_of(workspace.plane_faults, [&](std::uint32_t index) {
          return index != background_index &&
                 FaultSchedule::affects_link(links.network->faults.get_faults()[index], link);
        })) {
      workspace.faulty_ports.push_back(port_index);
    }
  }
  workspace.faulty_ports.push_back(kMaxPortCount);
}

[[gnu::noinline]] GeneralPort::Context SwitchPorts::make_context(const Run& run,
                                                                 std::uint32_t port_index,
                                                                 Buffer<Packet>& output) {
  const Link link = run.links->get_link(hop_, plane_, port_index);
  PortWorkspace& workspace = *run.workspace;
  run.links->select_link_faults(workspace.plane_faults, link, workspace.link_faults);
  return {.links = run.links,
          .link = link,
          .link_delay = run.links->network->get_link_delay(link),
          .faults = workspace.link_faults,
          .ecn_multiplier = ecn_multiplier_,
          .horizon = run.horizon,
          .port_index = port_index,
          .port = &ports_[port_index],
          .counters = &counters_,
          .output = &output,
          .series = is_watched(port_index) ? &series_[port_index] : nullptr};
}

[[gnu::noinline]] void SwitchPorts::run_general_port(const Run& run,
                                                     const GeneralPort::Context& context) {
  const Picoseconds first_held_time =
      run.workspace->general_port.run_port(context,
                                           {.full_size = {run.lanes[1].packets, run.lanes[1].count},
                                            .other = {run.lanes[0].packets, run.lanes[0].count}},
                                           held_);
  next_event_time_ = std::min(next_event_time_, std::max(first_held_time, context.port->idle_time));
}

void SwitchPorts::dispatch_run(const Run& run, [[maybe_unused]] std::size_t packet_count) {
#if defined(SPRAY_TARGET_AVX512)
  const Network& network = *run.links->network;
  if (network.instruction_set == InstructionSet::kAvx512 && packet_count >= kMinVectorPacketCount &&
      VectorPort::supports_fabric(network)) {
    run_lanes_avx512(run);
    return;
  }
  if (network.instruction_set >= InstructionSet::kAvx2) {
    run_lanes_avx2(run);
    return;
  }
#endif
  run_lanes<UniformPort>(run);
}

#if defined(SPRAY_TARGET_AVX512)
[[SPRAY_TARGET_AVX2, gnu::flatten]] void SwitchPorts::run_lanes_avx2(const Run& run) {
  run_lanes<UniformPort>(run);
}

[[SPRAY_TARGET_AVX512, gnu::flatten]] void SwitchPorts::run_lanes_avx512(const Run& run) {
  run_lanes<VectorPort>(run);
}
#endif

void SwitchPorts::hold_packets(std::span<const Packet> arrivals) {
  if (!arrivals.empty()) {
    unsorted_.append(arrivals);
    next_event_time_ = Picoseconds{0};
  }
}

void SwitchPorts::select_watched_ports(const LeafLinks& links) {
  const Network& network = *links.network;
  const auto watch_port = [&](std::uint32_t port_index) {
    if (const Link link = links.get_link(hop_, plane_, port_index); network.is_watched(link)) {
      series_.resize(ports_.size());
      series_[port_index].link = link;
    }
  };
  if (!network.output.watches_links()) {
    return;
  }
  if (!is_nic_hop(hop_)) {
    std::ranges::for_each(std::views::iota(0U, static_cast<std::uint32_t>(ports_.size())),
                          watch_port);
    return;
  }
  for (const NicId nic : network.topology.get_leaf_nics(links.leaf)) {
    if (const NicLocation location = network.locate_nic(nic);
        (location.plane_mask >> plane_ & 1) != 0) {
      watch_port(location.port);
    }
  }
}

void SwitchPorts::take_series(std::vector<PortSeries>& series) {
  for (PortSeries& port : std::exchange(series_, {})) {
    if (!port.samples.empty()) {
      series.push_back(std::move(port));
    }
  }
}

PortCounters SwitchPorts::take_counters() {
  return std::exchange(counters_, {.peak_queue_size = counters_.peak_queue_size});
}

}  // namespace spray::fabric
