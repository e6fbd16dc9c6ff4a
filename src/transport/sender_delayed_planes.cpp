#include "transport/sender.hpp"

namespace spray::transport {

// At the connection's share of the NIC, or at its window if that is less.
Picoseconds Sender::estimate_remaining_time(const Profile& profile,
                                            const SendConnection& connection) const {
  const float weight = connection.weight.decode();
  const float packet_rate =
      std::min(profile.packet_rate * weight / std::max(static_cast<float>(weight_sum_), weight),
               congestion_.get_window_size(profile, connection.window) /
                   convert_to_float(profile.round_trip + profile.target_delay));
  const float packet_count =
      connection.backlog / static_cast<float>(profile.config.mtu + kHeaderSize);
  return convert_to_duration(
      std::min(packet_count / packet_rate, convert_to_float(profile.config.timeout)));
}

// Takes a probe's `round_trip` in `plane`, and returns the part of it that the NIC accepts as that
// plane's extra delay. A retired plane returns only if the connection will outlast that delay.
Picoseconds Sender::admit_delayed_plane(const NicContext& nic, const PathHealth& health,
                                        const SendConnection& connection, std::uint32_t plane,
                                        Picoseconds round_trip, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const Picoseconds extra_delay =
      round_trip - profile.get_base_round_trip(connection.paths.leaf == nic.location.leaf);
  if (extra_delay < profile.min_extra_delay || extra_delay > profile.max_extra_delay) {
    return Picoseconds{0};
  }
  // A later start would gain less than the completion risks.
  if (connection.is_silent || profile.has_stale_feedback(count_sending_connections()) ||
      estimate_remaining_time(profile, connection) < round_trip * 3 / 2) {
    return Picoseconds{0};
  }
  DelayedPlanes& delayed_planes = loss_detector_.get_delayed_planes();
  delayed_planes.expire_planes(profile, now);
  // If only a route is retired, the other spines are the better choice.
  if (((health.get_retired_planes(connection.paths) >> plane) & 1) != 0) {
    delayed_planes.add_plane(profile, plane, extra_delay, now);
  }
  return ((delayed_planes.get_planes() >> plane) & 1) != 0 ? delayed_planes.get_extra_delay()
                                                           : Picoseconds{0};
}

// Returns the part of the `round_trip` of the `arrived` members of `stripe` that timers and windows
// must ignore. Retires their planes to that peer if the connection's completion, or its next
// packet, would wait for them.
Picoseconds Sender::handle_delayed_members(NicContext& nic, const PathHealth& health,
                                           const SentStripe& stripe, MemberMask arrived,
                                           Picoseconds round_trip, Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (arrived == 0 || profile.topology == nullptr) {
    return Picoseconds{0};
  }
  SendConnection& connection = connections_[stripe.connection_index];
  PeerPaths& paths = connection.paths;
  const PlaneMask planes = get_member_planes(stripe.planes, arrived);
  const Picoseconds delay =
      round_trip - profile.get_base_round_trip(paths.leaf == nic.location.leaf);
  DelayedPlanes& delayed_planes = loss_detector_.get_delayed_planes();
  delayed_planes.expire_planes(profile, now);
  const Picoseconds extra_delay = delayed_planes.get_extra_delay();
  const bool is_ending = estimate_remaining_time(profile, connection) < extra_delay;
  if (delayed_planes.record_sample(planes, delay, now)) {
    const bool is_blocked =
        connection.writes.has_unsent_packets() &&
        connection.writes.count_sendable_packets(writes_, profile.sequence_range) == 0;
    if (is_blocked || is_ending) {
      PathHealth::retire_peer_planes(nic, paths, planes & delayed_planes.get_planes(), now);
    }
    if (is_blocked) {
      paths.next_probe_time = now + profile.hold_down_time;
    }
    return std::min(delay, extra_delay);
  }
  if (is_ending && delayed_planes.awaits_samples(now)) {
    PathHealth::retire_peer_planes(nic, paths, delayed_planes.get_planes() & ~planes, now);
  }
  // The delay of a path that has been retired since says nothing about the paths in use.
  const PlaneMask used_planes =
      PathSelector::get_peer_planes(nic, paths, health.get_usable_planes(nic)) &
      ~health.find_retired_routes(nic, paths, stripe.label);
  return round_trip > profile.loss_deadline && used_planes != 0 && (planes & used_planes) == 0
             ? delay - profile.target_delay
             : Picoseconds{0};
}

}  // namespace spray::transport
