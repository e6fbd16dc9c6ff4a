#include "engine/nic_stage.hpp"

#include <algorithm>
#include <bit>

namespace spray::engine {

using fabric::Packet;
using fabric::PacketFlags;

NicStage::NicStage(fabric::LeafLinks& links, nic::LeafNics& nics)
    : links_(&links),
      nics_(&nics),
      ports_(*links.network, links.leaf),
      signals_(nics.get_nic_count()),
      wake_times_(nics.get_nic_count()) {
  refresh_deadlines();
}

void NicStage::run_interval(Picoseconds begin, Picoseconds end, Workspace& workspace) {
  if (workspace.nic_arrivals.empty() && get_next_event_time() >= end) {
    return;
  }
  const fabric::LaneLayout layout{.lane_count = links_->get_slot_count(),
                                  .port_stride = 1,
                                  .plane_stride = links_->get_plane_stride(),
                                  .control_offset = 0};
  const std::span<const fabric::Lane> lanes = workspace.ports.sorter.sort_packets(
      held_, workspace.nic_arrivals, layout, end, end - begin, links_->stripes);
  next_arrival_time_ = fabric::find_first_arrival(held_, end);
  const Topology& topology = links_->network->topology;
  for (const fabric::Lane& lane : lanes) {
    run_nic(topology.get_location(links_->get_slot_nic(lane.index)).index,
            {lane.packets, lane.count}, begin, end, workspace);
  }

  Picoseconds next_wake_time = kNever;
  for (std::uint32_t index = 0; index < wake_times_.size(); ++index) {
    if (wake_times_[index] < end) {
      run_nic(index, {}, begin, end, workspace);
    }
    next_wake_time = std::min(next_wake_time, wake_times_[index]);
  }
  next_wake_time_ = next_wake_time;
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
  return signal_time < deadline && nic.get_endpoint().get_next_deadline() != kNever ? signal_time
                                                                                    : deadline;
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
    nic.handle_packet(stripe, member, now, attachment.payload);
  } else {
    nic.handle_corrupt_packet(stripe, member, attachment.flipped_bit, now, attachment.payload);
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
