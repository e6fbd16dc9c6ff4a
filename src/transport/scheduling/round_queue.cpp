#include "transport/scheduling/round_queue.hpp"

#include "transport/congestion_feedback.hpp"

namespace spray::transport {

bool RoundQueue::add_round(NicContext& nic, PlaneMask planes, const WriteRequest& request,
                           std::uint32_t connection_index, Picoseconds rtt, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const std::uint32_t round = request.exchange_round;
  const bool begins_exchange = round == 1 && get_first() == kNoIndex;
  if (round != next_round_ && !begins_exchange) {
    return false;
  }
  rtt_ = convert_to_float(rtt);
  duration_ = static_cast<float>(request.size +
                                 std::uint64_t{profile.count_packets(request.size)} * kHeaderSize) /
              profile.byte_rate;
  if (begins_exchange) {
    stop_ordering([](std::uint32_t /*connection_index*/) {});
    first_round_ = 1;
    end_round_ = kNoIndex;
    unanswered_peer_ = request.destination;
    has_completion_ = false;
    uses_slots_ = 2 * duration_ >= convert_to_float(profile.drain_time);
  }
  next_round_ = round + 1;
  if (!has_completion_) {
    lookahead_ = {round, request.destination};
  }
  if (get_first() == kNoIndex) {
    first_round_time_ = request_time_ = now;
  }
  if (uses_slots_ && open_round(round).peer != request.destination) {
    request_slot(nic, planes, round, request.destination, now);
  }
  Round& entry = open_round(round);
  entry.connection_index = connection_index;
  if (!uses_slots_ || begins_exchange) {
    entry.slot_time = Picoseconds{0};
  }
  return true;
}

void RoundQueue::finish_round(Picoseconds now) {
  rounds_.pop_front();
  ++first_round_;
  first_round_time_ = request_time_ = now;
}

bool RoundQueue::is_requested(const PacketHeader& reply) const {
  const std::uint32_t position = reply.slot.round - first_round_;
  return position < rounds_.get_size() && rounds_[position].peer == reply.source;
}

void RoundQueue::handle_slot(NicContext& nic, PlaneMask planes, const PacketHeader& reply,
                             Picoseconds now) {
  const SlotFields& slot = reply.slot;
  if (next_round_ == 0) {
    return;
  }
  if (slot.round == 1) {
    unanswered_peer_ = kNoIndex;
  }
  if (is_requested(reply)) {
    Round& entry = open_round(slot.round);
    entry.slot_time = std::min(entry.slot_time, Picoseconds{slot.time_ps});
    entry.retired_planes = slot.retired_planes;
  }
  // The receiver's destination in round k is this NIC's destination k rounds after the receiver. A
  // request at the post of that round would add a round trip to the application's window.
  const std::uint32_t round = slot.round + slot.lookahead.round_count;
  if (slot.lookahead.peer == nic.id) {
    end_round_ = round;
  }
  if (round >= next_round_ && round < end_round_ && open_round(round).peer == kNoIndex) {
    request_slot(nic, planes, round, slot.lookahead.peer, now);
  }
}

Picoseconds RoundQueue::poll_send_time(NicContext& nic, PlaneMask planes,
                                       std::uint32_t connection_index, Picoseconds now) {
  const Round& round = rounds_[0];
  if (round.connection_index != connection_index) {
    return get_deadline();
  }
  if (round.slot_time != kNever) {
    return std::min(round.slot_time, get_deadline());
  }
  const Picoseconds repeat_interval = convert_to_duration(2 * rtt_);
  if (now >= request_time_ + repeat_interval) {
    request_time_ = now;
    request_slot(nic, planes, first_round_, round.peer, now);
    // Round 1 did not wait for its slot, but its receiver waits for its request.
    if (unanswered_peer_ != kNoIndex) {
      send_request(nic, planes, 1, unanswered_peer_, 0, now);
    }
  }
  return request_time_ + repeat_interval;
}

Picoseconds RoundQueue::get_deadline() const {
  return first_round_time_ +
         convert_to_duration(compute_slot_timeout(rtt_, duration_, first_round_));
}

RoundQueue::Round& RoundQueue::open_round(std::uint32_t round) {
  while (rounds_.get_size() <= round - first_round_) {
    rounds_.append() = {};
  }
  return rounds_[round - first_round_];
}

void RoundQueue::request_slot(NicContext& nic, PlaneMask planes, std::uint32_t round, NicId peer,
                              Picoseconds now) {
  Round& entry = open_round(round);
  entry.peer = peer;
  entry.slot_time = kNever;
  entry.retired_planes = 0;
  send_request(nic, planes, round, peer, duration_, now);
}

void RoundQueue::send_request(NicContext& nic, PlaneMask planes, std::uint32_t round, NicId peer,
                              float duration, Picoseconds now) const {
  queue_slot_packet(nic, planes, peer, 0,
                    {.time_ps = now.count(),
                     .round = round,
                     .duration = duration,
                     .rtt = rtt_,
                     .lookahead = lookahead_,
                     .retired_planes = 0});
}

}  // namespace spray::transport
