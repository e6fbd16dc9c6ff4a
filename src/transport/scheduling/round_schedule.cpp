#include "transport/scheduling/round_schedule.hpp"

#include "transport/bits.hpp"
#include "transport/congestion_feedback.hpp"

namespace spray::transport {
namespace {

// A smaller lag is not announced. A receiver's queue covers most of it.
Picoseconds get_lag_tolerance(const Profile& profile) { return profile.round_trip / 8; }

Picoseconds compute_announced_origin(const ScheduleFields& fields, Picoseconds now) {
  const Picoseconds time_left = std::max(Picoseconds{fields.end_time_ps} - now, Picoseconds{0});
  return Picoseconds{fields.origin_ps} -
         convert_to_duration(fields.lag_rate * convert_to_float(time_left));
}

}  // namespace

void RoundSchedule::restart() {
  peers_.clear();
  latest_peer_ = kNoIndex;
  sent_position_ = Picoseconds{0};
}

void RoundSchedule::add_peer(std::uint32_t round, NicId peer) {
  if (round >> peers_.size() != 0) {
    peers_.push_back(peer);
  }
  latest_peer_ = peer;
}

Picoseconds RoundSchedule::compute_origin(Picoseconds now) const {
  return std::max(min_origin_, compute_announced_origin(announcement_, now));
}

Picoseconds RoundSchedule::find_send_time(const Profile& profile, Picoseconds position,
                                          Picoseconds now) const {
  // A pause would idle the receiver. A short lead is therefore given up at this part of the rate.
  constexpr float kSlewRate = 0.03F;
  const Picoseconds max_lead = profile.round_trip / 4;
  const Picoseconds origin = compute_origin(now);
  const float lag_rate = get_lag_rate(now);
  const Picoseconds slewed_origin =
      sent_origin_ + convert_to_duration((lag_rate / (1 - lag_rate) + kSlewRate) *
                                         convert_to_float(position - sent_position_));
  return position + std::clamp(slewed_origin, origin - max_lead, origin);
}

void RoundSchedule::record_position(NicContext& nic, PlaneMask planes, std::uint32_t round,
                                    Picoseconds position, Picoseconds now) {
  // A NIC that lacks ports announces its future lag, for a time that covers two floods.
  constexpr std::int64_t kHorizonRoundTripCount = 8;
  const Profile& profile = *nic.profile;
  const Picoseconds origin = now - position;
  sent_origin_ = origin;
  sent_position_ = position;
  const Picoseconds horizon = kHorizonRoundTripCount * profile.round_trip;
  const float lag_rate =
      1 - static_cast<float>(count_bits(planes)) / static_cast<float>(profile.port_count);
  const Picoseconds lag = convert_to_duration(lag_rate * convert_to_float(horizon));
  const Picoseconds tolerance = get_lag_tolerance(profile);
  if (origin > compute_origin(now) + tolerance ||
      origin + lag / 2 > compute_origin(now + horizon / 2) + tolerance) {
    adopt_announcement(nic, planes,
                       {.send_time_ps = 0,
                        .origin_ps = (origin + lag).count(),
                        .end_time_ps = (now + horizon).count(),
                        .lag_rate = lag_rate,
                        .round = round},
                       now);
  }
}

void RoundSchedule::handle_announcement(NicContext& nic, PlaneMask planes,
                                        const ScheduleFields& fields, Picoseconds now) {
  if (Picoseconds{fields.origin_ps - announcement_.origin_ps} >
      get_lag_tolerance(*nic.profile) / 2) {
    adopt_announcement(nic, planes, fields, now);
  }
}

void RoundSchedule::adopt_announcement(NicContext& nic, PlaneMask planes,
                                       const ScheduleFields& fields, Picoseconds now) {
  min_origin_ = std::max(compute_origin(now), compute_announced_origin(fields, now));
  if (fields.origin_ps <= announcement_.origin_ps) {
    return;
  }
  announcement_ = fields;
  announcement_.send_time_ps = now.count();
  const auto send_announcement = [&](NicId peer) {
    PacketHeader& header = nic.queue_control_packet(
        PacketKind::kDemand, peer, nic.ports.take_in_rotation(planes, 1), nic.draw_label());
    header.flags = HeaderFlags::kIsSlot | HeaderFlags::kIsSchedule;
    header.schedule = announcement_;
  };
  std::ranges::for_each(peers_, send_announcement);
  if (!peers_.empty() && latest_peer_ != peers_.back()) {
    send_announcement(latest_peer_);
  }
}

}  // namespace spray::transport
