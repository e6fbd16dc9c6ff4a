#include "transport/scheduling/slot_arbiter.hpp"

#include "transport/bits.hpp"
#include "transport/congestion_feedback.hpp"

namespace spray::transport {

void SlotArbiter::record_post(NicContext& nic, PlaneMask planes, std::uint32_t round,
                              std::optional<Lookahead> lookahead, Picoseconds now) {
  if (round == 1) {
    expire_requests(now);
    if (!is_refusing_) {
      refuse_requests(nic, planes, next_round_);  // The last rounds of the previous exchange.
    }
    next_round_ = 1;
    is_refusing_ = false;
  }
  lookahead_ = lookahead.value_or(lookahead_);
  is_refusing_ = is_refusing_ || !lookahead.has_value();
  answer_requests(nic, planes, now);
}

void SlotArbiter::handle_request(NicContext& nic, PlaneMask planes, const PacketHeader& request,
                                 bool is_sending, Picoseconds now) {
  expire_requests(now);
  if (is_refusing_ && !is_sending) {
    is_refusing_ = false;
    next_round_ = kNoIndex;
  }
  const auto known = std::ranges::find_if(requests_, [&](const Request& other) {
    return other.source == request.source && other.fields.round == request.slot.round;
  });
  if (known == requests_.end()) {
    requests_.push_back({request.slot, now, now, request.source, State::kPending});
  } else if (known->state != State::kArriving && known->fields.time_ps != request.slot.time_ps) {
    known->fields = request.slot;
    known->request_time = now;
    if (known->state == State::kAssigned) {
      send_reply(nic, planes, *known, known->slot_time);
    }
  }
  answer_requests(nic, planes, now);
}

bool SlotArbiter::record_stripe(NicContext& nic, PlaneMask planes, const PacketHeader& header,
                                Picoseconds now) {
  const Profile& profile = *nic.profile;
  const std::uint32_t packet_count = profile.count_packets(header.data.write_size);
  // A write with a slot asks for no share. Beside a write that does, the rounds would take unequal
  // times, and every member would wait for the slowest of each round.
  if (header.data.weight_bits > 1) {
    if (packet_count > kMaxStripeSize &&
        std::ranges::any_of(requests_, [&](const Request& request) {
          return request.state != State::kPending || request.fields.round >= next_round_;
        })) {
      is_refusing_ = true;
      refuse_requests(nic, planes, 0);
    }
    return false;
  }
  const auto request = std::ranges::find(requests_, header.source, &Request::source);
  if (request == requests_.end()) {
    return false;
  }
  const std::uint32_t remaining_count =
      packet_count - header.data.packet_index - count_bits(header.plane_mask);
  request->fields.duration =
      std::min(request->fields.duration, static_cast<float>(remaining_count) / profile.packet_rate);
  request->slot_time = now;
  if (request->state == State::kAssigned) {
    request->state = State::kArriving;
  }
  answer_requests(nic, planes, now);
  return true;
}

void SlotArbiter::answer_requests(NicContext& nic, PlaneMask planes, Picoseconds now) {
  // The measured round trips by which a slot is assigned ahead, and the part of the buffer by
  // which it overlaps the previous one. Both cover the spread of the routes' delays.
  constexpr float kLeadFactor = 1.5F;
  constexpr float kOverlapShare = 0.15F;
  const Profile& profile = *nic.profile;
  const float slowdown =
      static_cast<float>(profile.port_count) / static_cast<float>(count_bits(planes));
  if (is_refusing_) {
    refuse_requests(nic, planes, 0);
  }
  while (true) {
    std::erase_if(requests_, [](const Request& request) {
      return request.state != State::kPending && request.fields.duration == 0;
    });
    const auto next = std::ranges::find_if(requests_, [&](const Request& request) {
      return request.state == State::kPending && request.fields.round == next_round_;
    });
    if (next == requests_.end()) {
      return;
    }
    float backlog = 0;
    Picoseconds idle_time = now;
    for (const Request& request : requests_) {
      if (request.state != State::kPending) {
        backlog += slowdown * request.fields.duration;
        idle_time = std::max(idle_time, request.slot_time) +
                    convert_to_duration(slowdown * request.fields.duration);
      }
    }
    // With more unused slots than the window, senders would hold them long before they can use
    // them, and meet in any order.
    const SlotFields& fields = next->fields;
    if (backlog > kLeadFactor * fields.rtt ||
        std::ranges::count(requests_, State::kAssigned, &Request::state) >=
            fields.lookahead.round_count) {
      return;
    }
    const Picoseconds slot_time =
        idle_time -
        convert_to_duration(kOverlapShare *
                            convert_to_float(std::min(profile.drain_time, profile.round_trip)));
    send_reply(nic, planes, *next, slot_time);
    // Round 1 has not waited for this reply.
    next->slot_time =
        std::max(slot_time, now + convert_to_duration(next_round_ == 1 ? 0 : fields.rtt));
    next->state = State::kAssigned;
    std::rotate(next, next + 1, requests_.end());
    ++next_round_;
  }
}

// The request and the data take about equally long, so the clocks need not agree.
void SlotArbiter::send_reply(NicContext& nic, PlaneMask planes, const Request& request,
                             Picoseconds slot_time) const {
  queue_slot_packet(nic, planes, request.source, HeaderFlags::kIsDemandReply,
                    &PacketHeader::slot_reply,
                    {.time_ps = request.fields.time_ps + (slot_time - request.request_time).count(),
                     .round = request.fields.round,
                     .lookahead = lookahead_,
                     .advertisement = {nic.location.plane_mask & ~planes, links_}});
}

// Removes the requests from `min_round` on.
void SlotArbiter::refuse_requests(NicContext& nic, PlaneMask planes, std::uint32_t min_round) {
  std::erase_if(requests_, [&](const Request& request) {
    if (request.fields.round < min_round) {
      return false;
    }
    queue_slot_packet(
        nic, planes, request.source, HeaderFlags::kIsDemandReply | HeaderFlags::kIsSlotRefused,
        &PacketHeader::slot_reply,
        {.time_ps = 0, .round = request.fields.round, .lookahead = {}, .advertisement = {}});
    return true;
  });
}

// Removes those of senders that have crashed, or whose prediction was wrong.
void SlotArbiter::expire_requests(Picoseconds now) {
  std::erase_if(requests_, [&](const Request& request) {
    const SlotFields& fields = request.fields;
    return convert_to_float(now - std::max(request.request_time, request.slot_time)) >
           compute_slot_timeout(fields.rtt, fields.duration, fields.round,
                                fields.lookahead.round_count + 1);
  });
}

}  // namespace spray::transport
