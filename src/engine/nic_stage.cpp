#include "engine/nic_stage.hpp"

#include <algorithm>
#include <bit>

#include "base/prefetch.hpp"

namespace spray::engine {

using fabric::Packet;
using fabric::PacketFlags;

namespace {

// The NIC object, then each transport::PrefetchLevel.
constexpr std::ptrdiff_t kPrefetchDepth = 5;
constexpr std::int64_t kMaxPrefetchedTurnCount = 16;

}  // namespace

NicStage::NicStage(fabric::LeafLinks& links, nic::LeafNics& nics,
                   const metrics::LeafRecorder& recorder, Picoseconds interval)
    : links_(&links),
      nics_(&nics),
      recorder_(&recorder),
      ports_(*links.network, links.leaf),
      turn_count_(static_cast<std::uint32_t>(
          std::min(kMaxPrefetchedTurnCount, interval / links.network->full_packet_duration + 1))),
      indices_by_slot_(links.get_slot_count()),
      signals_(nics.get_nic_count()),
      wake_times_(nics.get_nic_count()) {
  for (std::uint32_t slot = 0; slot < indices_by_slot_.size(); ++slot) {
    indices_by_slot_[slot] = links.network->topology.get_location(links.get_slot_nic(slot)).index;
  }
  refresh_deadlines();
}

void NicStage::run_interval(Picoseconds begin, Picoseconds end, Workspace& workspace) {
  if (workspace.nic_arrivals.empty() && get_next_event_time() >= end) {
    return;
  }
  const std::span<const fabric::Lane> lanes = workspace.ports.sorter.sort_packets(
      held_, workspace.nic_arrivals,
      fabric::NicLanes{links_->get_slot_count(), links_->get_plane_stride()},
      {begin, end - begin + links_->network->full_packet_duration}, links_->stripes);
  list_tasks(lanes, end, workspace);
  for (std::ptrdiff_t position = -kPrefetchDepth; position < std::ssize(workspace.nic_tasks);
       ++position) {
    prefetch_tasks(position, workspace);
    if (position >= 0) {
      const NicTask& task = workspace.nic_tasks[position];
      run_nic(task.nic_index, {task.arrivals, task.arrival_count}, begin, end, workspace);
    }
  }
  next_wake_time_ = std::ranges::min(wake_times_);
}

void NicStage::list_tasks(std::span<const fabric::Lane> lanes, Picoseconds end,
                          Workspace& workspace) {
  fabric::Buffer<NicTask>& tasks = workspace.nic_tasks;
  tasks.clear();
  workspace.arriving_stripes[0].clear();
  workspace.arriving_stripes[1].clear();
  std::vector<std::uint8_t>& has_arrivals = workspace.nic_flags;
  has_arrivals.assign(wake_times_.size(), 0);
  next_arrival_time_ = kNever;
  for (const fabric::Lane& lane : lanes) {
    const std::span<const Packet> packets(lane.packets, lane.count);
    const auto later_packets =
        std::find_if(packets.rbegin(), packets.rend(), [&](const Packet& packet) {
          return fabric::get_key_time(packet.key, end) < end;
        }).base();
    if (later_packets != packets.end()) {
      next_arrival_time_ =
          std::min(next_arrival_time_, fabric::get_key_time(later_packets->key, end));
      held_.append({later_packets, packets.end()});
    }
    if (const auto count = static_cast<std::uint32_t>(later_packets - packets.begin());
        count != 0) {
      tasks.push_back({indices_by_slot_[lane.index], count, lane.packets, {}, {}});
      has_arrivals[indices_by_slot_[lane.index]] = 1;
    }
  }
  for (std::uint32_t index = 0; index < wake_times_.size(); ++index) {
    if (wake_times_[index] < end && has_arrivals[index] == 0) {
      tasks.push_back({index, 0, nullptr, {}, {}});
    }
  }
}

void NicStage::list_stripes(NicTask& task, Workspace& workspace) {
  fabric::Buffer<Packet>& first_members = workspace.first_members;
  first_members.clear();
  Packet* first_member = first_members.reserve_tail(task.arrival_count);
  std::uint32_t* const recent_stripes = workspace.recent_stripes.data();
  for (const Packet& packet : std::span(task.arrivals, task.arrival_count)) {
    const std::uint32_t stripe = packet.stripe;
    *first_member = packet;
    first_member +=
        std::exchange(recent_stripes[stripe % Workspace::kRecentStripeCount], stripe) != stripe ? 1
                                                                                                : 0;
  }
  first_members.set_end(first_member);
  for (std::size_t is_control = 0; is_control < 2; ++is_control) {
    task.stripe_offsets[is_control] =
        static_cast<std::uint32_t>(workspace.arriving_stripes[is_control].size());
  }
  for (const Packet& packet : first_members) {
    workspace.arriving_stripes[packet.flags / PacketFlags::kControl % 2].push_back(packet.stripe);
  }
  for (std::size_t is_control = 0; is_control < 2; ++is_control) {
    task.stripe_counts[is_control] =
        static_cast<std::uint32_t>(workspace.arriving_stripes[is_control].size()) -
        task.stripe_offsets[is_control];
  }
}

[[gnu::flatten]] void NicStage::prefetch_tasks(std::ptrdiff_t position,
                                               Workspace& workspace) const {
  const auto find_task = [&](std::ptrdiff_t distance) {
    const auto index = static_cast<std::size_t>(position + distance);
    return index < workspace.nic_tasks.size() ? &workspace.nic_tasks[index] : nullptr;
  };
  const fabric::StripeTable& stripes = links_->stripes;
  const auto get_stripes = [&](const NicTask& task, std::size_t is_control) {
    const fabric::Buffer<std::uint32_t>& indices = workspace.arriving_stripes[is_control];
    return std::span(indices.begin() + task.stripe_offsets[is_control],
                     task.stripe_counts[is_control]);
  };

  using enum transport::PrefetchLevel;
  const auto prefetch_control_state = [&](const NicTask& task, transport::PrefetchLevel level) {
    const transport::Endpoint& endpoint = nics_->get_nic(task.nic_index).get_endpoint();
    for (const std::uint32_t stripe : get_stripes(task, 1)) {
      endpoint.prefetch_packet_state(level, stripes.get_stripe(stripe).header);
    }
    endpoint.prefetch_state(level, turn_count_);
  };

  if (const NicTask* task = find_task(1)) {
    prefetch_control_state(*task, kWindows);
  }
  if (const NicTask* task = find_task(2)) {
    prefetch_control_state(*task, kDependents);
  }
  if (const NicTask* task = find_task(3)) {
    const nic::SimulatedNic& nic = nics_->get_nic(task->nic_index);
    for (const std::uint32_t stripe : get_stripes(*task, 0)) {
      nic.prefetch_state(stripes.get_stripe(stripe).header);
    }
    prefetch_control_state(*task, kRecords);
  }
  if (NicTask* task = find_task(4)) {
    nics_->get_nic(task->nic_index).get_endpoint().prefetch_state(kQueues, turn_count_);
    list_stripes(*task, workspace);
    for (std::size_t is_control = 0; is_control < 2; ++is_control) {
      std::ranges::for_each(get_stripes(*task, is_control), [&](std::uint32_t stripe) {
        prefetch_line(&stripes.get_stripe(stripe));
      });
    }
  }
  if (const NicTask* task = find_task(kPrefetchDepth)) {
    prefetch_object(nics_->get_nic(task->nic_index));
    prefetch_elements(std::span(task->arrivals, task->arrival_count));
    ports_.prefetch_ports(task->nic_index);
    recorder_->prefetch_receiver(task->nic_index);
  }
}

void NicStage::refresh_deadlines() {
  next_wake_time_ = kNever;
  for (std::uint32_t index = 0; index < wake_times_.size(); ++index) {
    wake_times_[index] = get_wake_time(index);
    next_wake_time_ = std::min(next_wake_time_, wake_times_[index]);
  }
}

void NicStage::invalidate_signals() {
  for (SignalState& signal : signals_) {
    signal.next_change_time = Picoseconds{0};
  }
  refresh_deadlines();
}

inline Picoseconds NicStage::get_wake_time(std::uint32_t index) const {
  const nic::SimulatedNic& nic = nics_->get_nic(index);
  const Picoseconds deadline = nic.get_next_deadline();
  const Picoseconds signal_time = signals_[index].next_change_time;
  return signal_time < deadline && nic.get_transport_deadline() != kNever ? signal_time : deadline;
}

void NicStage::run_nic(std::uint32_t index, std::span<const Packet> arrivals, Picoseconds begin,
                       Picoseconds end, Workspace& workspace) {
  nic::SimulatedNic& nic = nics_->get_nic(index);
  const fabric::StripeTable& stripes = links_->stripes;
  Picoseconds wake_time = std::max(wake_times_[index], begin);
  std::uint64_t data_count = 0;
  for (const Packet& packet : arrivals) {
    const Picoseconds now = fabric::get_key_time(packet.key, end);
    if (wake_time < now) {
      run_timers(index, wake_time, now, workspace);
    }
    if (signals_[index].next_change_time <= now) [[unlikely]] {
      update_signals(index, now);
    }
    const transport::Stripe& stripe = stripes.get_stripe(packet.stripe);
    data_count += (stripe.header.kind == transport::PacketKind::kData ? 1 : 0) &
                  ((packet.flags & PacketFlags::kTrimmed) == 0 ? 1 : 0);
    if ((packet.flags & PacketFlags::kHasAttachment) == 0) [[likely]] {
      nic.handle_packet(stripe, fabric::get_member(stripe.header, packet), now);
    } else {
      deliver_attached_packet(nic, packet, now);
    }
    wake_time = std::max(get_wake_time(index), now);
  }
  links_->counts.delivered += arrivals.size();
  links_->counts.delivered_data += data_count;
  wake_times_[index] = run_timers(index, wake_time, end, workspace);
}

Picoseconds NicStage::run_timers(std::uint32_t index, Picoseconds wake_time, Picoseconds end,
                                 Workspace& workspace) {
  nic::SimulatedNic& nic = nics_->get_nic(index);
  while (wake_time < end) {
    const Picoseconds now = wake_time;
    if (signals_[index].next_change_time <= now) [[unlikely]] {
      update_signals(index, now);
      if (nic.get_next_deadline() > now) {
        wake_time = get_wake_time(index);
        continue;
      }
    }
    transport::Stripe stripe;
    while (nic.poll_stripe(now, stripe)) {
      ports_.send_stripe({.stripe = &stripe,
                          .nic_index = index,
                          .now = now,
                          .has_real_payload = nic::has_real_payload(stripe)},
                         nic, *links_, workspace.uplink_arrivals, workspace.downlink_arrivals);
    }
    wake_time = get_wake_time(index);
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
