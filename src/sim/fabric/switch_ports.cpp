#include "sim/fabric/switch_ports.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

#include "scenario/limits.hpp"

namespace spray::fabric {

constexpr std::uint32_t kMaxPortCount =
    std::max({kMaxSpineCount, kMaxNicsPerLeaf, kMaxCorePortCount});

// A PortMatrix that has rejected over a quarter of the packets leaves out this many runs.
constexpr std::uint32_t kMatrixBackoffRunCount = 7;

constexpr std::size_t get_padded_count(std::size_t port_count) {
  return port_count + LaneMatrix::kMaxWidth - 1;
}

SwitchPorts::SwitchPorts(const Network& network, Hop hop, std::uint32_t plane, std::uint32_t leaf)
    : hop_(hop),
      plane_(plane),
      ecn_multiplier_(network.ecn.get_multiplier(hop, plane)),
      ports_(is_nic_hop(hop)    ? network.config.nics_per_leaf
             : is_core_hop(hop) ? network.topology.count_core_ports(leaf)
                                : network.config.spine_count) {
  static_assert(kMaxHardwareDelay <= Picoseconds{UINT32_MAX});
  if (const CableDelays cables = network.hardware.get_cables(hop, plane, leaf); !cables.is_zero()) {
    cable_delays_.resize(get_padded_count(ports_.size()));
    for (std::uint32_t port = 0; port < ports_.size(); ++port) {
      cable_delays_[port] = static_cast<std::uint32_t>(cables.draw_delay(port).count());
    }
  }
}

void SwitchPorts::run_until(Picoseconds horizon, TimeRange range, Buffer<Packet>& arrivals,
                            std::span<Buffer<Packet>> outputs, LeafLinks& links,
                            PortWorkspace& workspace) {
  if (!unsorted_.empty()) {
    arrivals.append(unsorted_);
    unsorted_.clear();
  }
  select_faults(links, workspace);
  const Run run{{}, horizon, outputs, &links, &workspace};
  next_event_time_ = kNever;
  if (selects_matrix(arrivals.size(), links)) {
    run_matrix(run, arrivals);
    if (!workspace.matrix.rejected_packets.empty()) {
      run_lanes(run, range, workspace.matrix.rejected_packets);
    }
  } else {
    release_held_rows(arrivals);
    run_lanes(run, range, arrivals);
  }
  if (held_rows_.empty() && unsorted_.empty() && held_.get_packets().empty()) {
    next_event_time_ = kNever;
  } else if (next_event_time_ - horizon >= horizon - range.begin) {
    // The next run would be skipped, but an arrival at a busy port can change the counters.
    release_held_rows(unsorted_);
    for (const auto packets : {held_.get_packets(), std::span<const Packet>(unsorted_)}) {
      for (const Packet& packet : packets) {
        if (const Picoseconds time = get_key_time(packet.key, horizon); time >= horizon) {
          next_event_time_ = std::min(next_event_time_, time);
        }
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

bool SwitchPorts::selects_matrix(std::size_t arrival_count, const LeafLinks& links) {
  // A matrix costs nearly as much for an idle port as for a busy one.
  const std::size_t packet_count =
      arrival_count + held_.get_packets().size() + held_rows_.words.size() / 2;
  if (packet_count < std::max(ports_.size(), kMinVectorPacketCount) ||
      !PortMatrix::is_supported(*links.network, hop_, links.stripes)) {
    return false;
  }
  return std::exchange(matrix_backoff_, std::max(matrix_backoff_, 1U) - 1) == 0;
}

void SwitchPorts::release_held_rows(Buffer<Packet>& output) {
  if (!held_rows_.empty()) {
    held_rows_.copy_packets(plane_, output);
    held_rows_.clear();
  }
}

void SwitchPorts::run_matrix(const Run& run, Buffer<Packet>& arrivals) {
  if (run.horizon - held_rows_.first_arrival >
      Picoseconds{packet_word::kHorizonTime - packet_word::kMinTime}) {
    release_held_rows(arrivals);
  }
  const bool follows_scalar_run = held_rows_.empty();
  arrivals.append(held_.get_packets());
  held_.clear();
  const std::size_t packet_count = arrivals.size() + held_rows_.words.size();
  PortMatrix& matrix = run.workspace->matrix;
  next_event_time_ =
      matrix.run_ports({.network = run.links->network,
                        .hop = hop_,
                        .plane = plane_,
                        .ecn_multiplier = ecn_multiplier_,
                        .horizon = run.horizon,
                        .peak_queue_size = counters_.peak_queue_size,
                        .ports = ports_,
                        .faulty_ports = faulty_ports_,
                        .cable_delays = cable_delays_.empty() ? nullptr : cable_delays_.data(),
                        .loss_offsets = loss_offsets_.empty() ? nullptr : loss_offsets_.data(),
                        .background_loss = run.workspace->background_loss,
                        .held = &held_rows_,
                        .held_control_packets = &unsorted_,
                        .arrivals = &arrivals,
                        .outputs = run.outputs,
                        .prefetch_queue = &run.workspace->prefetch_queue});
  for (std::size_t index = matrix.lossy_ranges.size(); index-- != 0;) {
    apply_background_loss(run, matrix.lossy_ranges[index]);
  }
  matrix.lossy_ranges.clear();
  if (4 * matrix.rejected_packets.size() > packet_count) {
    matrix_backoff_ = kMatrixBackoffRunCount;
  } else if (follows_scalar_run && !held_rows_.empty()) {
    held_.release_storage();  // It has had room for all the ports.
  }
}

void SwitchPorts::run_lanes(Run run, TimeRange range, Buffer<Packet>& arrivals) {
  // queue_state leaves out the ports of a nearly idle stage.
  if (arrivals.size() + held_.get_packets().size() < kMinVectorPacketCount) {
    for (const Packet& packet : arrivals) {
      prefetch_line(&ports_[packet.port]);
    }
  }
  run.lanes = run.workspace->sorter.sort_packets(
      held_, arrivals, PortLanes{2 * static_cast<std::uint32_t>(ports_.size())}, range,
      run.links->stripes);
  UniformPort fast_port(*run.links->network, {hop_, plane_, ecn_multiplier_, run.horizon});
  const std::uint32_t ports_per_output = hop_ == Hop::kLeafToNic ? kNicBlockSize : kMaxPortCount;
  auto next_faulty_port = faulty_ports_.begin();
  while (!run.lanes.empty()) {
    const std::uint32_t first_port = run.lanes.front().index / 2;
    next_faulty_port = std::lower_bound(next_faulty_port, faulty_ports_.end(), first_port);
    const std::uint32_t faulty_port =
        next_faulty_port == faulty_ports_.end() ? kMaxPortCount : *next_faulty_port;
    const std::uint32_t output_index = first_port / ports_per_output;
    const std::uint32_t end_port = (output_index + 1) * ports_per_output;
    Buffer<Packet>& output = run.outputs[output_index];
    if (first_port != faulty_port) {
      fast_port.set_peak_queue_size(counters_.peak_queue_size);
      const std::size_t first_index = output.size();
      run.lanes = run_fast_ports(fast_port, run, std::min(end_port, faulty_port), output);
      if (lossy_fault_index_ != kNoFault) [[unlikely]] {
        apply_background_loss(run, {&output, first_index, output.size()});
      }
    }
    if (!run.lanes.empty() && run.lanes.front().index / 2 < std::min(end_port, faulty_port + 1)) {
      const std::uint32_t port_index = run.lanes.front().index / 2;
      const GeneralPort::Context context = make_context(run, port_index, output);
      Buffer<Packet>& departures = run.workspace->departures;
      fast_port.set_peak_queue_size(counters_.peak_queue_size);
      if (port_index == faulty_port && context.series == nullptr &&
          run.links->network->faults.preserves_timing(context.faults) &&
          run_fast_ports(fast_port, run, port_index + 1, departures).size() != run.lanes.size()) {
        run.workspace->general_port.apply_faults(context, departures);
        departures.clear();
      } else {
        run_general_port(run, context);
      }
      run.lanes = run.lanes.subspan(2);
    }
  }
}

std::span<const Lane> SwitchPorts::run_fast_ports(UniformPort& fast_port, const Run& run,
                                                  std::uint32_t end_port, Buffer<Packet>& output) {
  const Lane* lane = run.lanes.data();
  const Lane* const end = std::to_address(std::ranges::partition_point(
      run.lanes.first(std::min<std::size_t>(run.lanes.size(), 2 * end_port - lane->index)),
      [&](const Lane& other) { return other.index < 2 * end_port; }));
  // The lanes are consecutive in memory.
  Packet* departure = output.reserve_tail(
      static_cast<std::size_t>(end[-1].packets - lane->packets) + end[-1].count);
  HeldLanes::Writer held(held_, static_cast<std::size_t>(end - lane));
  PrefetchQueue& prefetch_queue = run.workspace->prefetch_queue;
  Port* const ports = ports_.data();
  Picoseconds min_delay = kMaxQueueingDelay;
  for (; lane != end; lane += 2) {
    prefetch_queue.load_lines();
    Port& port = ports[lane->index / 2];
    fast_port.set_cable_delay(get_cable_delay(lane->index / 2));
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

[[gnu::noinline]] void SwitchPorts::apply_background_loss(const Run& run,
                                                          PortMatrix::LossyRange range) {
  const Network& network = *run.links->network;
  const std::uint64_t max_draw = run.workspace->background_loss.get_max_draw();
  const Network::TierTiming& timing = network.get_timing(hop_);
  const std::array delays = {network.get_hop_delay(hop_) + timing.header_duration,
                             network.get_hop_delay(hop_) + timing.full_packet_duration};
  Buffer<Packet>& output = *range.output;
  for (std::size_t index = range.end; index-- != range.begin;) {
    Packet& packet = output[index];
    const Picoseconds start_time = get_key_time(packet.key, run.horizon) -
                                   get_cable_delay(packet.port) -
                                   delays[(packet.flags & PacketFlags::kFullSize) != 0];
    if (mix_bits(loss_offsets_[packet.port] + start_time.count()) <= max_draw &&
        run.links
                ->transmit_packet(packet, run.links->get_link(hop_, plane_, packet.port),
                                  {&lossy_fault_index_, 1}, start_time, start_time)
                .arrival_count == 0) {
      packet = output.end()[-1];
      output.set_end(output.end() - 1);
    }
  }
}

void SwitchPorts::select_faults(const LeafLinks& links, PortWorkspace& workspace) {
  links.select_plane_faults(hop_, plane_, workspace.plane_faults);
  workspace.background_loss = BackgroundLoss(links, workspace.plane_faults);
  const std::uint32_t background_index = workspace.background_loss.get_fault_index();
  if (listed_faults_ == workspace.plane_faults && lossy_fault_index_ == background_index) {
    return;
  }
  listed_faults_ = workspace.plane_faults;
  lossy_fault_index_ = background_index;
  const FaultSchedule& schedule = links.network->faults;
  faulty_ports_.clear();
  loss_offsets_.resize(background_index == kNoFault ? 0 : get_padded_count(ports_.size()));
  if (workspace.plane_faults.empty() && series_.empty()) {
    return;
  }
  for (std::uint32_t port_index = 0; port_index < ports_.size(); ++port_index) {
    const Link link = links.get_link(hop_, plane_, port_index);
    if (is_watched(port_index) ||
        std::ranges::any_of(workspace.plane_faults, [&](std::uint32_t index) {
          return index != background_index &&
                 FaultSchedule::affects_link(schedule.get_faults()[index], link);
        })) {
      faulty_ports_.push_back(port_index);
    }
    if (background_index != kNoFault) {
      loss_offsets_[port_index] = get_hash_offset(schedule.get_link_seed(background_index, link));
    }
  }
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
