#include "transport/uplink_balancer.hpp"

namespace spray::transport {

void UplinkBalancer::allocate_tables(NicContext& nic) {
  const Profile& profile = *nic.profile;
  planes_.resize(std::size_t{kLeafGroupCount} * profile.plane_count);
  spine_credits_.resize(std::size_t{profile.retires_links ? profile.label_count : 0} *
                        profile.plane_count);
  // The NICs of a leaf see the same delays, and must not all skip at once.
  for (float& credit : spine_credits_) {
    credit = nic.draw_fraction() / 2;
  }
  for (PlaneState& state : planes_) {
    state.skip_credit = nic.draw_fraction();
  }
}

void UplinkBalancer::record_report(NicContext& nic, const UplinkPacer& pacer,
                                   const Report& report) {
  // Gains apply to a delay over the round trip: the share of slots that would remove it in one.
  constexpr float kSpineGain = 0.5F;
  constexpr float kPlaneProportionalGain = 0.9F;
  constexpr float kPlaneIntegralGain = 0.2F;
  constexpr float kPlaneMargin = 0.06F;
  constexpr float kMaxSkipShare = 0.6F;
  // Differences that are ignored, in packet times.
  constexpr float kSpineTolerance = 1.5F;
  constexpr float kPlaneTolerance = 0.6F;
  const Profile& profile = *nic.profile;
  if (planes_.empty()) {
    allocate_tables(nic);
  }
  if (!report.has_timetable) {
    update_turn_factor(profile, pacer, report);
  }

  const float packet_time = convert_to_float(profile.packet_time);
  const float mean_delay = pacer.get_queueing_delay();
  const float target_delay = convert_to_float(profile.uplink_target_delay);
  const float round_trip = convert_to_float(profile.round_trip) + mean_delay;
  const float stripe_interval = pacer.compute_stripe_interval(profile);
  const std::uint32_t group_count =
      std::min({report.peer_count, kLeafGroupCount, profile.topology->get_leaf_count() - 1});
  // The part of a round trip between two samples of one PlaneState.
  const float sample_share =
      std::min(stripe_interval * static_cast<float>(group_count) / round_trip, 1.0F);
  // A plane's average lags by four samples, and a spine's credit waits for its next slot.
  const float plane_lag = round_trip * (1 + 4 * sample_share);
  const float spine_lag = round_trip + stripe_interval * static_cast<float>(profile.label_count);

  const std::span<PlaneState> states = get_plane_states(profile, report.leaf);
  float leaf_excess = 0;
  visit_planes(report.peer_planes,
               [&](std::uint32_t plane) { leaf_excess += states[plane].excess_delay; });
  leaf_excess /= static_cast<float>(count_bits(report.peer_planes));
  // Short queues cause no skips, since a NIC at its line rate cannot make them up.
  const float timetable_threshold = convert_to_float(profile.timetable_max_delay) - mean_delay;
  const float plane_threshold =
      report.has_timetable
          ? timetable_threshold
          : std::max(leaf_excess + kPlaneTolerance * packet_time, target_delay / 2 - mean_delay);
  const float spine_threshold =
      std::max(leaf_excess + kSpineTolerance * packet_time,
               report.has_timetable ? timetable_threshold : target_delay - mean_delay);

  visit_members(
      report.stripe_planes, report.arrived | report.trimmed,
      [&](std::uint32_t index, std::uint32_t plane) {
        const float delay = (report.trimmed >> index & 1) != 0
                                ? std::max(convert_to_float(profile.drain_time), mean_delay)
                                : report.delays.get_delay(index);
        const float excess_delay = delay - mean_delay;
        PlaneState& state = states[plane];
        state.excess_delay +=
            std::min(2 * sample_share, 0.25F) * (excess_delay - state.excess_delay);
        const float error = (state.excess_delay - plane_threshold) / plane_lag;
        state.integral = clamp_float(state.integral + sample_share * kPlaneIntegralGain * error,
                                     -kPlaneMargin, kMaxSkipShare);
        state.skip_share =
            clamp_float(state.integral + kPlaneProportionalGain * error, 0.0F, kMaxSkipShare);
        if (profile.retires_links) {
          float& credit = get_spine_credit(profile, report.label, plane);
          credit = clamp_float(credit + kSpineGain * (excess_delay - spine_threshold) / spine_lag,
                               0.0F, 2.0F);
        }
      });
}

// If the peer has lost its own port, more turns restore its total rate. If its leaf has lost the
// plane, they would only lengthen a queue.
void UplinkBalancer::update_turn_factor(const Profile& profile, const UplinkPacer& pacer,
                                        const Report& report) {
  constexpr float kTurnGain = 0.2F;
  constexpr float kMaxTargetMultiple = 1.5F;
  const std::uint32_t index = report.connection_index;
  if (report.peer_planes == report.usable_planes || report.peer_count == 1) {
    if (index < turn_factors_.size()) {
      turn_factors_[index] = 1;
    }
    return;
  }
  if (index >= turn_factors_.size()) {
    turn_factors_.resize(index + 1, 1);
  }
  float& factor = turn_factors_[index];
  const float max_factor = static_cast<float>(count_bits(report.usable_planes)) /
                           static_cast<float>(count_bits(report.peer_planes));
  const float delay = report.trimmed != 0 ? 2 * convert_to_float(profile.drain_time)
                                          : std::max(report.delays.first_delay, 0.0F);
  const float round_trip = convert_to_float(profile.round_trip) + delay;
  const float rate = pacer.get_rate() * factor;
  const float turn_interval =
      static_cast<float>(report.peer_count) * convert_to_float(profile.slot_time) / rate;
  const float target_delay =
      std::min(UplinkPacer::compute_target_delay(profile, rate / max_factor),
               kMaxTargetMultiple * convert_to_float(profile.uplink_target_delay));
  factor +=
      kTurnGain * std::min(turn_interval / round_trip, 1.0F) * (target_delay - delay) / round_trip;
  const float min_factor = std::min(1 / pacer.get_rate(), 1.0F);
  factor = pacer.has_port_fault() ? std::clamp(factor, min_factor, max_factor) : min_factor;
}

float UplinkBalancer::find_min_skip_share(const Profile& profile, std::uint32_t leaf,
                                          PlaneMask planes) {
  if (planes_.empty()) {
    return 0;
  }
  const std::span<PlaneState> states = get_plane_states(profile, leaf);
  float min_share = 1;
  visit_planes(planes, [&](std::uint32_t plane) {
    min_share = std::min(min_share, states[plane].skip_share);
  });
  return min_share;
}

PlaneMask UplinkBalancer::take_skipped_planes(const Profile& profile, std::uint32_t leaf,
                                              std::uint32_t label, PlaneMask planes,
                                              std::optional<PlaneMask> peer_planes) {
  if (planes_.empty()) {
    return 0;
  }
  const float common_share = peer_planes ? find_min_skip_share(profile, leaf, *peer_planes) : 0;
  const auto take_credit = [](float& credit) {
    const bool has_credit = credit >= 1;
    credit -= has_credit ? 1 : 0;
    return has_credit;
  };
  const std::span<PlaneState> states = get_plane_states(profile, leaf);
  PlaneMask skipped_planes = 0;
  visit_planes(planes, [&](std::uint32_t plane) {
    // A spine's credit falls with each short delay, which filters noise. But a timetable has short
    // delays to all other leaves, and they would hide a long queue at one.
    float& credit = peer_planes && profile.retires_links ? get_spine_credit(profile, label, plane)
                                                         : states[plane].skip_credit;
    credit += states[plane].skip_share - common_share;
    if ((profile.retires_links && take_credit(get_spine_credit(profile, label, plane))) ||
        take_credit(states[plane].skip_credit)) {
      skipped_planes |= PlaneMask{1} << plane;
    }
  });
  return skipped_planes;
}

}  // namespace spray::transport
