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
  const float earlier_duration = duration_;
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
    schedule_.restart();
  }
  has_schedule_ = begins_exchange ? uses_slots_ : has_schedule_ && duration_ == earlier_duration;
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
  const std::uint32_t position = reply.slot_reply.round - first_round_;
  return position < rounds_.get_size() && rounds_[position].peer == reply.source;
}

void RoundQueue::handle_slot(NicContext& nic, PlaneMask planes, const PacketHeader& reply,
                             PeerLinks links, Picoseconds now) {
  const SlotReplyFields& slot = reply.slot_reply;
  if (next_round_ == 0) {
    return;
  }
  if (slot.round == 1) {
    unanswered_peer_ = kNoIndex;
  }
  if (is_requested(reply)) {
    Round& entry = open_round(slot.round);
    entry.slot_time = std::min(entry.slot_time, Picoseconds{slot.time_ps});
    entry.retired_planes = slot.advertisement.retired_planes;
    entry.links = links;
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

void RoundQueue::handle_announcement(NicContext& nic, PlaneMask planes,
                                     const ScheduleFields& fields, Picoseconds now) {
  // Origins are comparable only between clocks that agree.
  const float delay = convert_to_float(now - Picoseconds{fields.send_time_ps});
  // A member that is so many rounds behind may have begun the next exchange.
  const bool is_same_exchange = first_round_ <= 2 * fields.round + lookahead_.round_count + 2;
  if (has_schedule_ && next_round_ != 0 && delay > 0 && delay < rtt_ && is_same_exchange) {
    schedule_.handle_announcement(nic, planes, fields, now);
  }
}

Picoseconds RoundQueue::poll_send_time(NicContext& nic, PlaneMask planes,
                                       std::uint32_t connection_index, std::uint32_t unsent_count,
                                       Picoseconds now) {
  const Round& round = rounds_[0];
  if (round.connection_index != connection_index) {
    return get_deadline();
  }
  if (round.slot_time != kNever) {
    // With a window of 1, every member pauses in each round. No round follows the last one.
    const bool is_scheduled =
        has_schedule_ && lookahead_.round_count > 1 && first_round_ + 1 < end_round_;
    return std::min(is_scheduled ? poll_schedule(nic, planes, unsent_count, now) : round.slot_time,
                    get_deadline());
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

// The send time of the first round, which has a slot and `unsent_count` packets left.
Picoseconds RoundQueue::poll_schedule(NicContext& nic, PlaneMask planes, std::uint32_t unsent_count,
                                      Picoseconds now) {
  const Profile& profile = *nic.profile;
  // A slot is late by the queues on the previous sender's routes, and a wait for it would delay
  // every member. Below the line rate, the receiver has the spare capacity to drain an overlap.
  const Picoseconds overlap = schedule_.get_lag_rate(now) > 0
                                  ? std::min(profile.drain_time, profile.round_trip) / 4
                                  : Picoseconds{0};
  const float unsent_time =
      std::min(static_cast<float>(unsent_count) / profile.packet_rate, duration_);
  const Picoseconds position =
      first_round_ * convert_to_duration(duration_) - convert_to_duration(unsent_time);
  const Picoseconds time =
      std::max(rounds_[0].slot_time - overlap, schedule_.find_send_time(profile, position, now));
  if (time <= now) {
    schedule_.record_position(nic, planes, first_round_, position, now);
  }
  return time;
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
  schedule_.add_peer(round, peer);
  entry.slot_time = kNever;
  entry.retired_planes = 0;
  entry.links = {};
  send_request(nic, planes, round, peer, duration_, now);
}

void RoundQueue::send_request(NicContext& nic, PlaneMask planes, std::uint32_t round, NicId peer,
                              float duration, Picoseconds now) const {
  queue_slot_packet(nic, planes, peer, 0, &PacketHeader::slot,
                    {.time_ps = now.count(),
                     .round = round,
                     .duration = duration,
                     .rtt = rtt_,
                     .lookahead = lookahead_,
                     .reserved = 0});
}

}  // namespace spray::transport
