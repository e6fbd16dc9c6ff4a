#include "host/udp/silence_monitor.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <utility>

namespace spray::udp {
namespace {

// A peer with closed ports has ended after a silence of a fifth of the timeout, or this. A
// firewall's brief rejection, as during a reload of its rules, must not fail a peer.
constexpr Picoseconds kMaxEndDelay = std::chrono::seconds{5};
// Where refusals are scarce, the checks start this early, so that none of them is wasted.
constexpr Picoseconds kMaxCheckDelay = std::chrono::milliseconds{500};
constexpr std::chrono::milliseconds kMinCheckInterval{20};

// Eight processes on a host have each had a refusal by then.
constexpr Picoseconds kMaxYieldTime = std::chrono::seconds{13};

constexpr std::chrono::seconds kWarningDelay{10};

// Of the packs of all senders that have been silent for the timeout. A paused sender needs its own.
constexpr std::size_t kMaxSilentPackSize = 256 << 20;

bool has_been_silent(const Peer& peer, Picoseconds duration, WallTime wall_time) {
  return wall_time >= peer.last_packet_time + std::chrono::ceil<WallTime::duration>(duration);
}

}  // namespace

SilenceMonitor::SilenceMonitor(PeerTable& peers, transport::Endpoint& endpoint,
                               PortChecker& port_checker, PackReceiver& packs, Picoseconds timeout)
    : peers_(peers),
      endpoint_(endpoint),
      port_checker_(port_checker),
      packs_(packs),
      timeout_(timeout),
      end_delay_(std::min(timeout / 5, kMaxEndDelay)) {}

// Any datagram to a closed port takes the host's next ICMP error, which another process may need.
// One ended peer fails a whole group, so this endpoint leaves them to others until it has done so.
bool SilenceMonitor::is_yielding_refusals(NicId id, WallTime wall_time) {
  const auto refusal = port_checker_.find_host_refusal(peers_.get_peer(id));
  if (!refusal || refusal->id == id) {
    return false;
  }
  const WallTime silence_start_time = peers_.get_peer(refusal->id).last_packet_time;
  const auto delay = std::chrono::ceil<WallTime::duration>(end_delay_);
  return silence_start_time < refusal->time &&
         wall_time < std::max(refusal->time, silence_start_time + delay) + delay / 2;
}

bool SilenceMonitor::check_during_abort(NicId id, WallTime wall_time) {
  const bool has_ended = has_been_silent(peers_.get_peer(id), kMaxCheckDelay, wall_time) &&
                         port_checker_.check_liveness_port(id);
  if (has_ended) {
    ended_peers_.insert(id);
  }
  return has_ended;
}

// The next query of a stalled connection can be a second away.
void SilenceMonitor::begin_abort(Picoseconds now, WallTime wall_time) {
  is_aborting_ = true;
  for (NicId id = 1; peers_.contains_peer(id); ++id) {
    if (endpoint_.get_stall_time(id, now) >= kMaxCheckDelay) {
      check_during_abort(id, wall_time);
    }
  }
}

bool SilenceMonitor::check_connection(NicId id, Picoseconds now, WallTime wall_time) {
  if (is_aborting_ && check_during_abort(id, wall_time)) {
    return false;
  }
  Peer& peer = peers_.get_peer(id);
  const auto is_silent_for = [&](Picoseconds duration) {
    return has_been_silent(peer, duration, wall_time) &&
           endpoint_.get_stall_time(id, now) >= duration;
  };
  const Picoseconds check_delay =
      PortChecker::is_rate_limited(peer) ? std::min(end_delay_, kMaxCheckDelay) : end_delay_;
  if (!is_silent_for(check_delay)) {
    return true;
  }
  // The peer may be alive, and further refusals must not take all of its time.
  if (is_yielding_refusals(id, wall_time) &&
      !is_silent_for(std::min(timeout_ / 4, kMaxYieldTime))) {
    return false;
  }
  if (wall_time < peer.next_port_check_time) {
    return true;
  }
  peer.next_port_check_time = wall_time + kMinCheckInterval;
  if (port_checker_.check_ports(id) == PortState::kClosed && is_silent_for(end_delay_)) {
    ended_peers_.insert(id);
  } else if (is_silent_for(kWarningDelay) && !std::exchange(has_warned_, true)) {
    const std::string text = fmt::format(
        "libspray: warning: {} has not answered for {} s. It is stopped or unreachable; writes to "
        "it fail after {} s (SPRAY_TIMEOUT_MS)\n",
        format_ip_address(peer.plane_addresses[0].get_ip_address()), kWarningDelay.count(),
        timeout_ / std::chrono::seconds{1});
    std::fputs(text.c_str(), stderr);
  }
  return true;
}

void SilenceMonitor::abort_connections() {
  for (const NicId id : std::exchange(ended_peers_, {})) {
    endpoint_.abort_connection(id);
  }
}

void SilenceMonitor::scan_senders(WallTime wall_time) {
  release_time_ = wall_time + std::chrono::ceil<WallTime::duration>(end_delay_);
  std::vector<PackReceiver::Sender> senders = packs_.list_senders();
  std::ranges::sort(senders, std::greater{}, [this](const PackReceiver::Sender& sender) {
    return peers_.get_peer(sender.id).last_packet_time;
  });
  std::size_t silent_size = 0;
  for (const PackReceiver::Sender& sender : senders) {
    Peer& peer = peers_.get_peer(sender.id);
    silent_size += has_been_silent(peer, timeout_, wall_time) ? sender.kept_size : 0;
    if (silent_size > kMaxSilentPackSize ||
        (has_been_silent(peer, end_delay_, wall_time) &&
         port_checker_.check_ports(sender.id) == PortState::kClosed)) {
      packs_.release_sender(sender.id);
      peer.abandoned_incarnation = peer.placed_incarnation;
    }
  }
}

}  // namespace spray::udp
