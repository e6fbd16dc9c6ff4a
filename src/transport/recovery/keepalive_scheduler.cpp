#include "transport/recovery/keepalive_scheduler.hpp"

#include <utility>

#include "transport/recovery/keepalive_lease.hpp"

namespace spray::transport {

bool KeepaliveScheduler::record_arrival(const Profile& profile, NicId source, std::uint32_t plane,
                                        PlaneMask receive_planes, Picoseconds now) {
  const bool has_backlog = detector_.record_arrival(profile, source, plane, now);
  const bool was_active = is_active();
  if (has_backlog || was_active) {
    header_time_ = detector_.find_header_time(receive_planes | PlaneMask{1} << plane, now);
  }
  if (!is_active()) {
    // The links are repaired, and each peer's last keepalive is due at once.
    if (was_active) {
      for (IndexHeap<Picoseconds> timers = std::exchange(timers_, {}); !timers.is_empty();) {
        timers_.push(now, timers.pop().index);
      }
    }
    return false;
  }
  arrival_time_ = now;
  add_peer(profile, source, now);
  return has_backlog;
}

void KeepaliveScheduler::add_peer(const Profile& profile, NicId peer, Picoseconds now) {
  if (Peer* known_peer = peers_.find(peer)) {
    known_peer->arrival_time = now;
  } else {
    peers_.insert(peer, {.arrival_time = now, .reply_time = -kNever / 2});
    // It may have waited for most of its timeout, and precedes those that have had a keepalive.
    timers_.push(std::max(now - profile.config.timeout, Picoseconds{0}), peer);
  }
}

bool KeepaliveScheduler::defer_probe(const Profile& profile, const HeldProbes::Probe& probe,
                                     Picoseconds now) {
  if (!is_active()) {
    return false;
  }
  // Probes from before the peer's lease come sooner. Their replies could fill this NIC's ports.
  Peer& peer = *peers_.find(probe.header.source);
  if (!is_overdue(profile, now) && now - peer.reply_time >= get_round_time()) {
    return false;
  }
  peer.probe_time = now;
  peer.probe = probe;
  return true;
}

bool KeepaliveScheduler::admit_packet(const Profile& profile, PacketHeader& header,
                                      Picoseconds now) {
  if (header.kind == PacketKind::kAck) {
    const AckFields& ack = header.ack;
    if ((ack.arrived | ack.trimmed | ack.corrupt | ack.status) == 0) {
      // The reply to a query would take the turn of another peer.
      return !is_overdue(profile, now);
    }
    arrival_time_ = now;
  } else if (Peer* peer = peers_.find(header.destination);
             peer != nullptr && header.kind == PacketKind::kProbeReply) {
    peer->reply_time = now;
    header.probe.round_time_ps = get_round_time().count();
  }
  return true;
}

std::optional<KeepaliveScheduler::Keepalive> KeepaliveScheduler::take_turn(
    NicContext& nic, PlaneMask planes, bool has_incomplete_write, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const Picoseconds interval = KeepaliveLease::get_keepalive_interval(profile);
  const NicId peer_id = timers_.get_top().index;
  Peer& peer = *peers_.find(peer_id);
  // A NIC that receives nothing for two full packets may be cut off, and must not claim otherwise.
  const Picoseconds packet_time = header_time_ * (profile.packet_time / profile.header_time);
  if (now - arrival_time_ > std::clamp(2 * packet_time, interval, profile.config.timeout) ||
      detector_.find_header_time(planes, now).count() == 0) {
    header_time_ = Picoseconds{0};
  }
  // The last keepalive has no round time, and so ends a lease that would outlast the backlog.
  const bool is_last = !is_active();
  if (is_last ? now - peer.reply_time > profile.config.timeout
              : !has_incomplete_write && now - peer.arrival_time > profile.config.timeout) {
    timers_.pop();
    peers_.erase(peer_id);
    return std::nullopt;
  }
  if (!is_last && peer.reply_time + interval > timers_.get_top().key) {
    timers_.pop();
    timers_.push(peer.reply_time + interval, peer_id);
    return std::nullopt;
  }
  const PlaneMask ready_planes = nic.ports.find_ready_ports(planes, now, profile.round_trip).planes;
  if (ready_planes == 0) {
    port_ready_time_ = nic.ports.find_earliest_idle_time(planes) - profile.round_trip / 2;
    return std::nullopt;
  }
  // The driver reports the port's backlog before the next one is due.
  port_ready_time_ = now + profile.header_time;
  timers_.pop();
  Keepalive keepalive = {peer_id, nic.ports.take_in_rotation(ready_planes, 1), std::nullopt};
  if (peer.probe_time != kNever) {
    keepalive.probe = peer.probe;
    // The wait is no part of the round trip.
    keepalive.probe->header.probe.send_time_ps +=
        (now - std::exchange(peer.probe_time, kNever)).count();
  }
  if (is_last) {
    peers_.erase(peer_id);
  } else {
    timers_.push(now + interval, peer_id);
  }
  return keepalive;
}

}  // namespace spray::transport
