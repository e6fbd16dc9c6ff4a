#include "transport/control_limiter.hpp"

namespace spray::transport {

// Each peer has at most one packet of each kind and priority in the backlogs, on the port that is
// idle first. A backlog of over a timeout takes one probe in each sixteenth of a timeout.
PlaneMask ControlLimiter::admit_behind_backlog(const NicContext& nic, const PacketHeader& header,
                                               PlaneMask ready_planes, Picoseconds now) {
  if (!nic.profile->is_fabric()) {
    // A late ACK only delays the next ones, which repeat its cumulative sequence.
    return header.kind == PacketKind::kAck && ready_planes == 0 ? 0 : header.plane_mask;
  }
  if (header.kind > PacketKind::kProbeReply) {
    return header.plane_mask;  // The arbiters' packets have their own limits.
  }
  Departures* departures = departures_.find(header.destination);
  if (departures == nullptr) {
    departures = &departures_.insert(header.destination, {});
  }
  Picoseconds& departure_time =
      departures->at(static_cast<std::size_t>(header.kind)).at(is_low_priority(header) ? 1 : 0);
  if (departure_time > now) {
    return ready_planes;
  }
  const PlaneMask busy_planes = header.plane_mask ^ ready_planes;
  const Picoseconds idle_time = nic.ports.find_earliest_idle_time(busy_planes);
  // One probe in each such backlog would leave a whole timeout without a reply.
  const Picoseconds timeout = nic.profile->config.timeout;
  departure_time = header.kind == PacketKind::kProbe && idle_time - now > timeout
                       ? now + timeout / 16
                       : idle_time;
  return ready_planes |
         std::bit_floor(nic.ports.find_ready_ports(busy_planes, idle_time, Picoseconds{1}).planes);
}

}  // namespace spray::transport
