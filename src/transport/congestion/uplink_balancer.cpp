#include "transport/congestion/uplink_balancer.hpp"

namespace spray::transport {

void UplinkBalancer::allocate_tables(NicContext& nic) {
  const Profile& profile = *nic.profile;
  planes_.resize(std::size_t{kLeafGroupCount} * profile.plane_count);
  spine_credits_.resize(std::size_t{profile.paths.retires_links ? profile.label_count : 0} *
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
  constexpr float kUnloadedDelay = 2.5F;
  constexpr float kPlaneTolerance = 0.6F;
  const Profile& profile = *nic.profile;
  if (planes_.empty()) {
    allocate_tables(nic);
  }
  const float packet_time = convert_to_float(profile.packet_time);
  if (report.arrived != 0) {
    mean_delay_ += (std::max(report.mean_delay, 1.0F) - mean_delay_) / 2;
  }
  const float mean_delay = mean_delay_;
  const float target_delay = kUnloadedDelay * packet_time;
  const float round_trip = convert_to_float(profile.round_trip) + mean_delay;
  const float stripe_interval = packet_time / pacer.get_share(nic);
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
  const float plane_threshold =
      std::max(leaf_excess + kPlaneTolerance * packet_time, target_delay / 2 - mean_delay);
  const float spine_threshold =
      std::max(leaf_excess + kSpineTolerance * packet_time, target_delay - mean_delay);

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
        if (profile.paths.retires_links) {
          float& credit = get_spine_credit(profile, report.label, plane);
          credit = clamp_float(credit + kSpineGain * (excess_delay - spine_threshold) / spine_lag,
                               0.0F, 2.0F);
        }
      });
}

PlaneMask UplinkBalancer::take_skipped_planes(const Profile& profile, std::uint32_t leaf,
                                              std::uint32_t label, PlaneMask planes,
                                              PlaneMask peer_planes) {
  if (planes_.empty()) {
    return 0;
  }
  const auto take_credit = [](float& credit) {
    const bool has_credit = credit >= 1;
    credit -= has_credit ? 1 : 0;
    return has_credit;
  };
  const std::span<PlaneState> states = get_plane_states(profile, leaf);
  float common_share = 1;
  visit_planes(peer_planes, [&](std::uint32_t plane) {
    common_share = std::min(common_share, states[plane].skip_share);
  });
  PlaneMask skipped_planes = 0;
  visit_planes(planes, [&](std::uint32_t plane) {
    // A spine's credit falls with each short delay, which filters noise.
    float& credit = profile.paths.retires_links ? get_spine_credit(profile, label, plane)
                                                : states[plane].skip_credit;
    credit += states[plane].skip_share - common_share;
    if ((profile.paths.retires_links && take_credit(get_spine_credit(profile, label, plane))) ||
        take_credit(states[plane].skip_credit)) {
      skipped_planes |= PlaneMask{1} << plane;
    }
  });
  return skipped_planes;
}

}  // namespace spray::transport
