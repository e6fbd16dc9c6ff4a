#include "host/udp/silence_monitor.hpp"

#include <fmt/core.h>

#include <cstdio>
#include <utility>

namespace spray::udp {
namespace {

// Ports are checked after a fifth of the timeout, or this. A firewall's brief rejection, as during
// a reload of its rules, must not fail a peer.
constexpr Picoseconds kMaxCheckDelay = std::chrono::seconds{5};
constexpr std::chrono::milliseconds kMinCheckInterval{20};

constexpr std::chrono::seconds kWarningDelay{10};

}  // namespace

void SilenceMonitor::check_connection(NicId id, Picoseconds now, WallTime wall_time) {
  Peer& peer = peers_.get_peer(id);
  const auto is_silent_for = [&](Picoseconds duration) {
    return wall_time >= peer.last_packet_time + std::chrono::ceil<WallTime::duration>(duration) &&
           endpoint_.get_stall_time(id, now) >= duration;
  };
  if (wall_time < peer.next_port_check_time ||
      !is_silent_for(std::min(timeout_ / 5, kMaxCheckDelay))) {
    return;
  }
  peer.next_port_check_time = wall_time + kMinCheckInterval;
  // A firewall may reject one plane while the peer is paused.
  if (transport::count_bits(port_checker_.check_ports(id)) == peer.known_plane_count) {
    ended_peers_.push_back(id);
  } else if (is_silent_for(kWarningDelay) && !std::exchange(has_warned_, true)) {
    const std::string text = fmt::format(
        "libspray: warning: {} has not answered for {} s. It is stopped or unreachable; writes to "
        "it fail after {} s (SPRAY_TIMEOUT_MS)\n",
        format_ip_address(peer.plane_addresses[0].get_ip_address()), kWarningDelay.count(),
        timeout_ / std::chrono::seconds{1});
    std::fputs(text.c_str(), stderr);
  }
}

void SilenceMonitor::abort_connections() {
  for (const NicId id : std::exchange(ended_peers_, {})) {
    endpoint_.abort_connection(id);
  }
}

}  // namespace spray::udp
