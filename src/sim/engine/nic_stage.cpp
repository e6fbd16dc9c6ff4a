#include "sim/engine/nic_stage.hpp"

#include <algorithm>
#include <bit>

#include "base/flat_array.hpp"

namespace spray::engine {

using fabric::Packet;
using fabric::PacketFlags;

namespace {

constexpr std::size_t kMinPrefetchedArrivalCount = 16;
constexpr std::int64_t kMaxPrefetchedTurnCount = 16;

fabric::NicLanes make_nic_lanes(const FabricConfig& config) {
  const std::uint32_t port_count = std::min(config.nics_per_leaf, fabric::kNicBlockSize);
  return config.nic_ports == NicPorts::kOnePlane
             ? fabric::NicLanes{port_count * config.plane_count, port_count}
             : fabric::NicLanes{port_count, 0};
}

}  // namespace

NicStage::NicStage(fabric::LeafLinks& links, nic::LeafNics& nics,
                   const metrics::LeafRecorder& recorder, Picoseconds interval)
    : links_(&links),
      nics_(&nics),
      ports_(*links.network, links.leaf),
      prefetch_context_{
          .nics = &nics,
          .recorder = &recorder,
          .ports = &ports_,
          .stripes = &links.stripes,
          .turn_count = static_cast<std::uint32_t>(std::min(
              kMaxPrefetchedTurnCount, interval / links.network->full_packet_duration + 1))},
      lanes_(make_nic_lanes(links.network->config)),
      blocks_(fabric::count_nic_blocks(links.network->config)),
      signals_(nics.get_nic_count()),
      wake_times_(nics.get_nic_count()) {
  for (Block& block : blocks_) {
    block.nic_indices.assign(lanes_.lane_count, kNoIndex);
  }
  const Topology& topology = links.network->topology;
  for (const NicId id : topology.get_leaf_nics(links.leaf)) {
    const NicLocation& location = topology.get_location(id);
    const std::uint32_t lane = location.port % fabric::kNicBlockSize +
                               std::countr_zero(location.plane_mask) * lanes_.plane_stride;
    blocks_[location.port / fabric::kNicBlockSize].nic_indices[lane] = location.index;
  }
  refresh_deadlines();
}

void NicStage::run_interval(Picoseconds begin, Picoseconds end, Workspace& workspace) {
  workspace.checked_stripes.invalidate_entries();
  // Every second interval starts with the blocks that ran last, which are still in the cache.
  const bool is_descending = begin / (end - begin) % 2 != 0;
  for (std::size_t position = 0; position < blocks_.size(); ++position) {
    run_block(is_descending ? blocks_.size() - 1 - position : position, begin, end, workspace);
  }
}

void NicStage::run_block(std::size_t block_index, Picoseconds begin, Picoseconds end,
                         Workspace& workspace) {
  Block& block = blocks_[block_index];
  fabric::Buffer<Packet>& arrivals = workspace.nic_arrivals[block_index];
  if (arrivals.empty() && std::min(block.next_arrival_time, block.next_wake_time) >= end) {
    return;
  }
  // A trickle of packets touches less state than the prefetcher would load.
  const bool is_prefetched =
      arrivals.size() + block.held.get_packets().size() >= kMinPrefetchedArrivalCount;
  prefetch_pages(arrivals);
  prefetch_pages(block.held.get_packets());
  const fabric::Network& network = *links_->network;
  const Picoseconds arrival_duration = end - begin + network.full_packet_duration +
                                       network.hardware.get_cable_spread(fabric::Hop::kLeafToNic);
  const std::span<const fabric::Lane> lanes = workspace.ports.sorter.sort_packets(
      block.held, arrivals, lanes_, {begin, arrival_duration}, links_->stripes);
  fabric::Buffer<NicTask>& tasks = workspace.nic_tasks;
  list_tasks(block, lanes, end, tasks);
  for (std::ptrdiff_t position = is_prefetched ? -NicPrefetcher::kDepth : 0;
       position < std::ssize(tasks); ++position) {
    const LineCursor cursor =
        is_prefetched ? workspace.nic_prefetcher.prefetch_tasks(prefetch_context_, tasks, position)
                      : LineCursor();
    if (position >= 0) {
      run_nic(tasks[position], begin, end, cursor, workspace);
      block.next_wake_time = std::min(block.next_wake_time, wake_times_[tasks[position].nic_index]);
    }
  }
}

void NicStage::list_tasks(Block& block, std::span<const fabric::Lane> lanes, Picoseconds end,
                          fabric::Buffer<NicTask>& tasks) const {
  tasks.clear();
  fabric::HeldLanes::Writer held(block.held, lanes.size());
  block.next_arrival_time = kNever;
  block.next_wake_time = kNever;
  for (std::uint32_t lane = 0; lane < lanes_.lane_count; ++lane) {
    NicTask task{.nic_index = block.nic_indices[lane], .arrival_count = 0, .arrivals = nullptr};
    if (!lanes.empty() && lanes.front().index == lane) {
      const std::span<Packet> packets(lanes.front().packets, lanes.front().count);
      lanes = lanes.subspan(1);
      const fabric::ReceivePipeline pipeline =
          links_->network->hardware.get_receive_pipeline(links_->leaf, task.nic_index);
      task.arrivals = packets.data();
      task.arrival_count = static_cast<std::uint32_t>(pipeline.release_packets(packets, end));
      if (const auto later_packets = packets.subspan(task.arrival_count); !later_packets.empty()) {
        block.next_arrival_time =
            std::min(block.next_arrival_time, pipeline.get_ready_time(later_packets.front(), end));
        held.reserve_packets(later_packets.size());
        held.append_lane(lane, later_packets);
      }
    }
    if (task.nic_index == kNoIndex) {
      continue;
    }
    if (task.arrival_count != 0 || wake_times_[task.nic_index] < end) {
      tasks.push_back(task);
    } else {
      block.next_wake_time = std::min(block.next_wake_time, wake_times_[task.nic_index]);
    }
  }
}

Picoseconds NicStage::get_next_event_time() const {
  Picoseconds time = kNever;
  for (const Block& block : blocks_) {
    time = std::min({time, block.next_arrival_time, block.next_wake_time});
  }
  return time;
}

void NicStage::mark_stripes() {
  for (const Block& block : blocks_) {
    links_->stripes.mark_packets(block.held.get_packets());
  }
}

void NicStage::refresh_deadlines() {
  for (Block& block : blocks_) {
    block.next_wake_time = kNever;
    for (const std::uint32_t index : block.nic_indices) {
      if (index != kNoIndex) {
        wake_times_[index] = get_wake_time(nics_->get_nic(index), signals_[index]);
        block.next_wake_time = std::min(block.next_wake_time, wake_times_[index]);
      }
    }
  }
}

void NicStage::invalidate_signals() {
  for (SignalState& signal : signals_) {
    signal.next_change_time = Picoseconds{0};
  }
  refresh_deadlines();
}

inline Picoseconds NicStage::get_wake_time(const nic::SimulatedNic& nic,
                                           const SignalState& signal) {
  const Picoseconds deadline = nic.get_next_deadline();
  const Picoseconds signal_time = signal.next_change_time;
  return signal_time < deadline && !nic.is_transport_idle() ? signal_time : deadline;
}

[[gnu::always_inline]] inline bool NicStage::place_member(nic::SimulatedNic& nic,
                                                          std::uint32_t index,
                                                          const CheckedStripeCache::Entry& entry,
                                                          const Packet& packet, Picoseconds now) {
  const transport::PlainResult result =
      nic.try_place_member(entry.stripe, links_->stripes.get_stripe(packet.stripe),
                           fabric::get_member(entry.stripe.planes, packet), now);
  if (result == transport::PlainResult::kRefused) [[unlikely]] {
    deliver_packet(nic, index, packet, now);
  }
  return result == transport::PlainResult::kPlaced;
}

[[gnu::noinline]] void NicStage::place_first_member(nic::SimulatedNic& nic, std::uint32_t index,
                                                    CheckedStripeCache::Entry& entry,
                                                    std::uint64_t epoch, const Packet& packet,
                                                    Picoseconds now) {
  if (nic.open_plain_stripe(links_->stripes.get_stripe(packet.stripe), packet.plane, now,
                            entry.stripe)) [[likely]] {
    entry.tag = epoch + packet.stripe;
    place_member(nic, index, entry, packet, now);
  } else {
    deliver_packet(nic, index, packet, now);
  }
}

void NicStage::run_nic(const NicTask& task, Picoseconds begin, Picoseconds end, LineCursor cursor,
                       Workspace& workspace) {
  const std::uint32_t index = task.nic_index;
  nic::SimulatedNic& nic = nics_->get_nic(index);
  const SignalState& signal = signals_[index];
  Picoseconds wake_time = std::max(wake_times_[index], begin);
  links_->counts.delivered += task.arrival_count;
  links_->counts.delivered_data += task.arrival_count;
  std::span<const Packet> arrivals = task.get_arrivals();
  if (signal.next_change_time >= end && nic.is_running_until(end) && !nic.has_client_endpoint())
      [[likely]] {
    arrivals = run_plain_nic(task, wake_time, end, cursor, workspace);
    if (arrivals.empty()) [[likely]] {
      wake_times_[index] = get_wake_time(nic, signal);
      return;
    }
  }
  for (const Packet& packet : arrivals) {
    const Picoseconds now = fabric::get_key_time(packet.key, end);
    run_timers<false>(index, wake_time, now, workspace);
    deliver_packet(nic, index, packet, now);
    wake_time = std::max(get_wake_time(nic, signal), now);
  }
  wake_times_[index] = run_timers<false>(index, wake_time, end, workspace);
}

[[gnu::noinline]] std::span<const Packet> NicStage::run_plain_nic(const NicTask& task,
                                                                  Picoseconds& next_wake_time,
                                                                  Picoseconds end,
                                                                  LineCursor cursor,
                                                                  Workspace& workspace) {
  const std::uint32_t index = task.nic_index;
  nic::SimulatedNic& nic = nics_->get_nic(index);
  CheckedStripeCache& cache = workspace.checked_stripes;
  const std::uint64_t epoch = cache.get_epoch();
  Picoseconds wake_time = next_wake_time;
  for (const Packet& packet : task.get_arrivals()) {
    cursor.load_next_line();
    const Picoseconds now = fabric::get_key_time(packet.key, end);
    if (wake_time < now) {
      wake_time = run_timers<true>(index, wake_time, now, workspace);
    }
    CheckedStripeCache::Entry& entry = cache.get_entry(packet.stripe);
    if ((packet.flags & ~unsigned{PacketFlags::kEcn}) != PacketFlags::kFullSize) {
      if (!deliver_plain_packet(nic, index, packet, now)) [[unlikely]] {
        next_wake_time = wake_time;
        return {&packet, task.arrivals + task.arrival_count};
      }
    } else if (entry.tag == epoch + packet.stripe) [[likely]] {
      if (place_member(nic, index, entry, packet, now)) [[likely]] {
        continue;
      }
    } else if (!nic::is_client_packet(links_->get_header(packet))) [[likely]] {
      place_first_member(nic, index, entry, epoch, packet, now);
    } else {
      next_wake_time = wake_time;
      return {&packet, task.arrivals + task.arrival_count};
    }
    wake_time = select_max_time(nic.get_plain_deadline(), now);
  }
  run_timers<true>(index, wake_time, end, workspace);
  return {};
}

[[gnu::noinline]] bool NicStage::deliver_plain_packet(nic::SimulatedNic& nic, std::uint32_t index,
                                                      const Packet& packet, Picoseconds now) {
  const transport::PacketHeader& header = links_->get_header(packet);
  // A corrupt header can name a client.
  if (nic::is_client_packet(header) ||
      links_->stripes.get_flipped_bit(packet) != fabric::kNoFlippedBit) [[unlikely]] {
    return false;
  }
  if (packet.flags == PacketFlags::kControl && header.kind == transport::PacketKind::kAck)
      [[likely]] {
    --links_->counts.delivered_data;
    nic.handle_ack(header, fabric::get_member(header, packet), now);
  } else {
    deliver_packet(nic, index, packet, now);
  }
  return true;
}

[[gnu::noinline]] void NicStage::deliver_packet(nic::SimulatedNic& nic, std::uint32_t index,
                                                const Packet& packet, Picoseconds now) {
  if (signals_[index].next_change_time <= now) [[unlikely]] {
    update_signals(index, now);
  }
  links_->counts.delivered_data -=
      (packet.flags & (PacketFlags::kControl | PacketFlags::kTrimmed)) != 0 ? 1 : 0;
  if ((packet.flags & PacketFlags::kHasAttachment) != 0) [[unlikely]] {
    deliver_attached_packet(nic, packet, now);
  } else {
    const transport::Stripe& stripe = links_->stripes.get_stripe(packet.stripe);
    nic.handle_packet(stripe, fabric::get_member(stripe.header, packet), now);
  }
  if ((packet.flags & PacketFlags::kTraced) != 0 && !nic.is_running_until(now)) [[unlikely]] {
    links_->trace_discarded_packet(packet, now);
  }
}

template <bool kIsPlain>
[[gnu::noinline]] Picoseconds NicStage::run_timers(std::uint32_t index, Picoseconds wake_time,
                                                   Picoseconds end, Workspace& workspace) {
  nic::SimulatedNic& nic = nics_->get_nic(index);
  const SignalState& signal = signals_[index];
  while (wake_time < end) {
    const Picoseconds now = wake_time;
    if (!kIsPlain && signal.next_change_time <= now) [[unlikely]] {
      update_signals(index, now);
      if (nic.get_next_deadline() > now) {
        wake_time = get_wake_time(nic, signal);
        continue;
      }
    }
    transport::Stripe stripe;
    while (nic.poll_stripe<kIsPlain>(now, stripe)) {
      ports_.send_stripe({.stripe = &stripe,
                          .member_labels = nic.find_member_labels(stripe),
                          .nic_index = index,
                          .now = now,
                          .has_real_payload = nic::has_real_payload(stripe)},
                         nic, *links_, workspace.remote_packets, workspace.local_packets);
      nic.handle_departure(stripe, ports_.get_idle_times(index));
    }
    wake_time = kIsPlain ? nic.get_plain_deadline() : get_wake_time(nic, signal);
    SPRAY_CHECK(wake_time > now);
  }
  return wake_time;
}

void NicStage::deliver_attached_packet(nic::SimulatedNic& nic, const Packet& packet,
                                       Picoseconds now) {
  const transport::Stripe& stripe = links_->stripes.get_stripe(packet.stripe);
  const transport::Member member = fabric::get_member(stripe.header, packet);
  const fabric::Attachment attachment = std::move(links_->stripes.get_attachment(packet));
  if (attachment.flipped_bit == fabric::kNoFlippedBit) {
    nic.handle_packet(stripe, member, now, attachment.payload.get_bytes());
  } else {
    nic.handle_corrupt_packet(stripe, member, attachment.flipped_bit, now,
                              attachment.payload.get_bytes());
  }
}

void NicStage::update_signals(std::uint32_t index, Picoseconds now) {
  const fabric::Network& network = *links_->network;
  const NicId id = network.topology.get_leaf_nics(links_->leaf)[index];
  SignalState& signal = signals_[index];
  signal.next_change_time = kNever;
  for (PlaneMask planes = network.topology.get_location(id).plane_mask; planes != 0;
       planes &= planes - 1) {
    const auto plane = static_cast<std::uint32_t>(std::countr_zero(planes));
    const fabric::FaultList faults = network.faults.find_signalled_faults(
        {.hop = fabric::Hop::kNicToLeaf, .plane = plane, .leaf = links_->leaf, .peer = id});
    const bool is_down = network.faults.is_signalled_down(faults, now);
    if (is_down != ((signal.down_planes >> plane & 1) != 0)) {
      signal.down_planes ^= std::uint64_t{1} << plane;
      nics_->get_nic(index).handle_link_signal(plane, !is_down, now);
    }
    signal.next_change_time =
        std::min(signal.next_change_time, network.faults.get_next_signal_change(faults, now));
  }
}

}  // namespace spray::engine
