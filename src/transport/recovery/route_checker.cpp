#include "transport/recovery/route_checker.hpp"

namespace spray::transport {

void RouteChecker::record_probe(const Profile& profile, const PacketHeader& probe,
                                std::uint32_t plane, Picoseconds now) {
  ports_.resize(profile.plane_count);
  Port& port = ports_[plane];
  port.arrival_time = now;
  port.missed_count = 0;
  const PlaneMask arrival_plane = PlaneMask{1} << plane;
  if (Check* check = checks_.find(probe.source)) {
    if (check->send_time_ps == probe.probe.send_time_ps) {
      port.is_late = check->is_overdue;
      check->arrived_planes |= arrival_plane;
      check->missing_planes &= ~arrival_plane;
      if (check->missing_planes == 0) {
        checks_.erase(probe.source);
      }
      return;
    }
    checks_.erase(probe.source);
  }
  const PlaneMask missing_planes = probe.plane_mask & ~arrival_plane;
  if (missing_planes == 0) {
    return;
  }
  visit_planes(missing_planes, [&](std::uint32_t other) { ++ports_[other].missed_count; });
  const Picoseconds due_time =
      now + get_wait_time(profile, profile.topology->get_distance(probe.source, probe.destination));
  checks_.insert(probe.source, {.send_time_ps = probe.probe.send_time_ps,
                                .arrival_time = now,
                                .timer_time = due_time,
                                .arrived_planes = arrival_plane,
                                .missing_planes = missing_planes,
                                .label = probe.label,
                                .is_overdue = 0});
  timers_.push(due_time, probe.source);
}

// A port that receives other probes has a queue of them, or an unrelated fault. One sender's
// missing probe is more often on a long route than lost.
PlaneMask RouteChecker::find_silent_planes(const Check& check) const {
  constexpr std::uint32_t kMinMissedCount = 2;
  PlaneMask planes = 0;
  visit_planes(check.missing_planes, [&](std::uint32_t plane) {
    const Port& port = ports_[plane];
    if (port.arrival_time <= check.arrival_time && port.missed_count >= kMinMissedCount &&
        port.is_late == 0) {
      planes |= PlaneMask{1} << plane;
    }
  });
  return planes;
}

void RouteChecker::send_reports(NicContext& nic, PlaneMask usable_planes, Picoseconds now) {
  // The loss timers have replaced a packet that is later.
  constexpr std::int64_t kMaxLateRoundTripCount = 8;
  while (get_next_deadline() <= now) {
    const Picoseconds timer_time = get_next_deadline();
    const NicId source = timers_.pop().index;
    Check* const check = checks_.find(source);
    if (check == nullptr || check->timer_time != timer_time) {
      continue;
    }
    if (check->is_overdue != 0) {
      checks_.erase(source);
      continue;
    }
    check->is_overdue = 1;
    check->timer_time = now + kMaxLateRoundTripCount * nic.profile->round_trip;
    timers_.push(check->timer_time, source);
    const PlaneMask silent_planes = find_silent_planes(*check);
    const PlaneMask planes = check->arrived_planes & usable_planes;
    // Behind a backlog the report would be too late to help, and would delay ACKs.
    if (silent_planes != 0 && planes != 0 && !nic.has_port_backlog(planes, now)) {
      PacketHeader& report = nic.queue_probe(source, nic.ports.take_in_rotation(planes, 1),
                                             check->label, Picoseconds{check->send_time_ps});
      report.kind = PacketKind::kProbeReply;
      report.sequence = silent_planes;
      report.probe.test_id = ProbeFields::kRouteCheckId;
    }
  }
}

}  // namespace spray::transport
