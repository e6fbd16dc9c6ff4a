#include "transport/sender.hpp"

namespace spray::transport {
namespace {

// Whether the other cores of a spine can carry all that its pod can send to it.
bool has_spare_core(const Profile& profile) {
  const FabricConfig& fabric = profile.topology->get_config();
  return fabric.get_core_capacity() * (fabric.core_count - 1) >=
         fabric.core_count * profile.topology->get_pod_leaf_count() * fabric.get_uplink_capacity();
}

}  // namespace

// For a peer in another pod. If the result is true, run_core_timers schedules it again.
bool Sender::must_wait_for_cores(NicContext& nic, std::uint32_t connection_index,
                                 const SendOpportunity& opportunity) {
  if (!nic.profile->paces_cores || opportunity.is_detour) {
    return false;
  }
  // NICs that skip the peers of their own pod would all begin with the same receiver. Each starts
  // its round at its own position in the other pod instead.
  const SendConnection& connection = connections_[connection_index];
  const std::uint32_t nic_count = nic.profile->topology->get_pod_nic_count();
  const std::uint32_t offset = (connection.paths.peer + nic_count - nic.id % nic_count) % nic_count;
  const float phase = connection.is_starting && connection.flight.packet_count == 0
                          ? static_cast<float>(offset) / static_cast<float>(nic_count)
                          : 1;
  return !core_pacer_.admit_stripe(nic, {connection_index, connection.rank},
                                   phase / scheduler_.get_share(connection_index), opportunity.now);
}

void Sender::run_core_timers(NicContext& nic, const PathHealth& health, Picoseconds now) {
  core_pacer_.send_reports(nic, health.get_usable_planes(nic), now);
  while (const std::optional<std::uint32_t> index =
             core_pacer_.poll_connection(*nic.profile, now)) {
    schedule_connection(*index);
  }
  nic.wake_arbiters(core_pacer_.get_next_deadline());
}

void Sender::handle_core_demand(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  core_pacer_.handle_packet(nic, header, now);
}

// Like select_policy_route, for a peer in another pod.
Route Sender::select_core_route(NicContext& nic, const PathHealth& health,
                                std::uint32_t connection_index, RouteRequest request) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[connection_index];
  const bool is_paced = profile.paces_cores && core_pacer_.is_limiting(connection_index);
  // NICs that step through the spines together would overflow each of them in turn, and always lose
  // the same NICs' packets. That of a trimmed packet therefore moves its NIC to a random phase.
  const bool is_trimmed = request.spines == nullptr && request.lost_spine == kNoIndex;
  const std::uint64_t stripe_count =
      is_paced ? core_pacer_.advance_stripe_number(connection_index,
                                                   is_trimmed ? 1U + nic.draw_label() : 1)
               : 0;
  if (is_paced && !profile.paces_uplinks) {
    request.is_core_paced = true;
    request.paced_stripe_count = stripe_count;
  }
  Route route = select_policy_route(nic, health, connection, request);
  const std::uint32_t core_count = profile.label_format.get_core_count();
  if (core_count == 0 || !profile.paths.retires_links || route.planes == 0) {
    return route;
  }
  // A paced NIC steps through all pairs of a spine and a core. Otherwise the leaves of a pod take
  // different cores in each slot, so that their uplinks do not merge at a spine.
  const std::uint64_t position =
      is_paced ? stripe_count / profile.label_count + route.label + nic.location.leaf +
                     (mix_bits(nic.location.port) >> 32)
               : nic.location.leaf +
                     (mix_bits(static_cast<std::uint64_t>(request.now / profile.slot_time)) >> 32);
  const auto try_core = [&](std::uint64_t core) {
    route.core_code = static_cast<std::uint8_t>(core % core_count + 1);
    return route.planes &
           health.find_retired_cores(
               nic,
               {profile.topology->get_pod(connection.paths.leaf), route.label, route.core_code},
               request.lost_spine != kNoIndex, request.now);
  };
  const PlaneMask retired_planes = try_core(position);
  if (retired_planes == 0) {
    return route;
  }
  const std::uint32_t first_core = nic.draw_below(core_count);
  bool has_other_core = false;
  for (std::uint32_t count = 0; count < core_count && !has_other_core; ++count) {
    has_other_core = try_core(first_core + count) == 0;
  }
  // Where the core links are full, another core would take the stripe's load in all planes. Idling
  // is safe only if some packet goes now, or through that core.
  if (has_other_core ? request.spines != nullptr &&
                           (is_paced || request.is_congested || !has_spare_core(profile))
                     : retired_planes != route.planes) {
    try_core(position);
    route.planes ^= retired_planes;
    route.idle_planes |= retired_planes;
  }
  return route;
}

// Charges the CorePacer for `wire_size` bytes on `route`, their ACK and the idle slots.
void Sender::charge_cores(const NicContext& nic, std::uint32_t connection_index, const Route& route,
                          float wire_size, const SendOpportunity& opportunity) {
  const Profile& profile = *nic.profile;
  if (profile.paces_cores) {
    const std::uint32_t idle_size =
        count_bits(route.idle_planes) * (profile.config.mtu + kHeaderSize);
    core_pacer_.record_transmission(
        profile, connection_index, wire_size + static_cast<float>(idle_size + kHeaderSize),
        get_peer_planes(nic, connections_[connection_index].paths, opportunity.usable_planes),
        opportunity.now);
  }
}

}  // namespace spray::transport
