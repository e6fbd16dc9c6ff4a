#include "analysis/metrics/collective_bounds.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace spray::metrics {

void CollectiveBounds::bound_members(const workload::NodePart& part, std::span<Member> members) {
  part_ = &part;
  members_ = members;
  states_.clear();
  std::uint64_t receive_count = 0;
  for (std::uint32_t member = 0; member < members.size(); ++member) {
    members[member] = {.start = members[member].start, .end = members[member].start};
    states_.push_back({layout_->get_nics()[part.members[member].rank], receive_count});
    receive_count += part.schedule.count_receives(member);
  }
  delivery_times_.assign(receive_count, kUnset);
  for (std::uint32_t member = 0; member < members.size(); ++member) {
    // The sends that wait for nothing have the lowest indexes.
    const std::uint32_t count = part.schedule.count_sends(member);
    for (std::uint32_t index = 0; index < count && try_bound_send(member, index);) {
      ++index;
    }
  }
  while (!pending_deliveries_.empty()) {
    const Delivery delivery = pending_deliveries_.back();
    pending_deliveries_.pop_back();
    delivery_times_[states_[delivery.member].first_receive + delivery.receive] = delivery.time;
    const IndexRange sends =
        part.schedule.get_receive(delivery.member, delivery.receive).dependencies;
    for (std::uint32_t index = sends.begin; index < sends.end; ++index) {
      try_bound_send(delivery.member, index);
    }
  }
  SPRAY_CHECK(std::ranges::count(delivery_times_, kUnset) == 0);
  for (std::uint32_t member = 0; member < members.size(); ++member) {
    add_port_bounds(member);
  }
}

bool CollectiveBounds::try_bound_send(std::uint32_t member, std::uint32_t index) {
  const Transfer send = part_->schedule.get_send(member, index);
  Member& sender = members_[member];
  Member& receiver = members_[send.peer];
  MemberState& state = states_[member];
  Picoseconds start = sender.start;
  for (std::uint32_t end = send.dependencies.end; end > send.dependencies.begin; --end) {
    const Picoseconds time = delivery_times_[state.first_receive + end - 1];
    if (time == kUnset) {
      return false;
    }
    start = std::max(start, time);
  }

  EndTimes durations;
  if (layout_->is_intra_host(part_->members[member].rank, part_->members[send.peer].rank)) {
    const Picoseconds duration = layout_->compute_intra_host_duration(send.size);
    durations = {duration + layout_->get_intra_host_latency(), duration};
    state.first_intra_host_start = std::min(state.first_intra_host_start, start);
    state.intra_host_duration += duration;
  } else {
    const NicId destination = states_[send.peer].nic;
    if (send.size != last_write_.size ||
        bounds_->get_topology().get_distance(state.nic, destination) !=
            last_write_.demand.distance) {
      workload::PlannedWrite write{};
      write.source = state.nic;
      write.destination = destination;
      write.size = send.size;
      write.traffic_block = traffic_block_;
      last_write_ = {send.size, bounds_->make_demand(write, Picoseconds{0}),
                     bounds_->bound_unloaded_write(write, Picoseconds{0})};
    }
    durations = last_write_.durations;
    last_write_.demand.start = start;
    sender.outgoing.merge(last_write_.demand);
    receiver.incoming.merge(last_write_.demand);
  }
  const Picoseconds delivery_time = add_saturating(start, durations.delivery);
  sender.end = std::max(sender.end, add_saturating(start, durations.completion));
  receiver.end = std::max(receiver.end, delivery_time);
  pending_deliveries_.push_back({delivery_time, send.peer, send.peer_index});
  return true;
}

void CollectiveBounds::add_port_bounds(std::uint32_t member) {
  Member& bound = members_[member];
  const MemberState& state = states_[member];
  const auto delay_end = [&](Picoseconds time) { bound.end = std::max(bound.end, time); };
  if (state.first_intra_host_start != kNever) {
    delay_end(state.first_intra_host_start + state.intra_host_duration);
  }
  if (part_->operation->collective.kind == CollectiveKind::kMessage) {
    // The unloaded time of one write already has the healthy ports.
    if (bound.outgoing.wire_size != 0 && bounds_->has_faults()) {
      const EndTimes times =
          bounds_->make_timeline({ResourceKind::kConnection, state.nic, states_[1].nic})
              .compute_bound(bound.outgoing);
      delay_end(times.completion);
      members_[1].end = std::max(members_[1].end, times.delivery);
    }
    return;
  }
  if (bound.outgoing.wire_size != 0) {
    delay_end(bounds_->make_timeline({ResourceKind::kNicOutbound, state.nic})
                  .compute_bound(bound.outgoing)
                  .completion);
  }
  if (bound.incoming.wire_size != 0) {
    delay_end(bounds_->make_timeline({ResourceKind::kNicInbound, state.nic})
                  .compute_bound(bound.incoming)
                  .delivery);
  }
}

}  // namespace spray::metrics
