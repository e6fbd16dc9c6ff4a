#include "udp/path_mtu.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "transport/config.hpp"

namespace spray::udp {
namespace {

constexpr Picoseconds kRouteCheckInterval = std::chrono::milliseconds{100};

// Losses cause probes at an interval that doubles from the first to the second.
constexpr Picoseconds kMinProbeInterval = std::chrono::milliseconds{20};
constexpr Picoseconds kMaxProbeInterval = std::chrono::milliseconds{320};

// Rounds in which the smallest probe returns and none of kFullProbeCount full ones does. If half of
// all round trips fail at random, that happens once in 4 billion attempts.
constexpr std::uint8_t kBlackHoleRoundCount = 8;
constexpr int kFullProbeCount = 4;

}  // namespace

std::uint32_t PathMtuDiscovery::find_max_payload_size(Peer& peer, std::uint32_t plane,
                                                      Picoseconds now) {
  const PathMtu& path = peer.path_mtus[plane];
  if (path.get_max_payload_size() < sockets_.get_address().mtu && now >= path.next_check_time) {
    read_route_mtu(peer, plane, now);
    if (path.probed_payload_size != PathMtu::kUnlimited) {
      send_probes(peer, plane);
    }
  }
  return path.get_max_payload_size();
}

void PathMtuDiscovery::read_route_mtu(Peer& peer, std::uint32_t plane, Picoseconds now) {
  PathMtu& path = peer.path_mtus[plane];
  path.next_check_time = now + kRouteCheckInterval;
  const std::optional<std::uint32_t> mtu =
      sockets_.find_route_mtu(plane, peer.plane_addresses[plane]);
  if (!mtu) {
    return;
  }
  const std::uint32_t overhead = get_packet_overhead(sockets_.get_address().ip_addresses[plane]);
  path.route_payload_size = std::max(*mtu, overhead + transport::kMinMtu) - overhead;
  if (path.route_payload_size < sockets_.get_address().mtu &&
      !std::exchange(has_reported_route_, true)) {
    print_warning(peer, plane, fmt::format("has an MTU of {}", *mtu), path.route_payload_size);
  }
}

void PathMtuDiscovery::record_loss(Peer& peer, std::uint32_t payload_size, Picoseconds now) {
  if (payload_size <= transport::kMinMtu || now < peer.next_mtu_probe_time) {
    return;
  }
  peer.mtu_probe_interval =
      std::clamp(2 * peer.mtu_probe_interval, kMinProbeInterval, kMaxProbeInterval);
  peer.next_mtu_probe_time = now + peer.mtu_probe_interval;
  for (std::uint32_t plane = 0; plane < sockets_.get_address().plane_count; ++plane) {
    send_probes(peer, plane);
  }
}

// One round. Its last probe has no padding.
void PathMtuDiscovery::send_probes(Peer& peer, std::uint32_t plane) const {
  const PathMtu& path = peer.path_mtus[plane];
  const auto send_probe = [&](std::uint32_t payload_size) {
    sockets_.send_notice(peer, plane, DatagramKind::kMtuProbe, path.round_number, payload_size);
  };
  std::uint32_t size = get_full_probe_size(path);
  const bool is_suspected = path.failed_round_count != 0;
  for (int count = 0; count < (is_suspected ? kFullProbeCount : 1); ++count) {
    send_probe(size);
  }
  while (is_suspected && (size = (size + 1) / 2) >= transport::kMinMtu) {
    send_probe(size);
  }
  send_probe(0);
}

void PathMtuDiscovery::handle_probe_reply(Peer& peer, std::uint32_t plane, const Notice& reply) {
  PathMtu& path = peer.path_mtus[plane];
  path.largest_reply_size = std::max(path.largest_reply_size, reply.value);
  if (reply.value != 0 || reply.number != path.round_number) {
    return;
  }
  ++path.round_number;
  if (path.largest_reply_size >= get_full_probe_size(path)) {
    path.probed_payload_size = PathMtu::kUnlimited;
  } else if (path.failed_round_count++ < kBlackHoleRoundCount) {
    send_probes(peer, plane);
    return;
  } else {
    path.probed_payload_size = std::max(path.largest_reply_size, transport::kMinMtu);
    if (!std::exchange(has_reported_black_hole_, true)) {
      const std::uint32_t overhead =
          get_packet_overhead(sockets_.get_address().ip_addresses[plane]);
      print_warning(
          peer, plane,
          fmt::format("is an MTU black hole: it drops IP packets of {} bytes without ICMP",
                      get_full_probe_size(path) + overhead),
          path.probed_payload_size);
    }
  }
  path.failed_round_count = 0;
  path.largest_reply_size = 0;
}

void PathMtuDiscovery::print_warning(const Peer& peer, std::uint32_t plane, std::string_view cause,
                                     std::uint32_t payload_size) const {
  const std::string text = fmt::format(
      "libspray: warning: the path to {} on plane {} {}. Payloads of {} bytes are sent in slower "
      "fragments of at most {}; repair the path, or lower SPRAY_MTU at both ends\n",
      format_ip_address(peer.plane_addresses[plane].get_ip_address()), plane, cause,
      sockets_.get_address().mtu, payload_size);
  std::fputs(text.c_str(), stderr);
}

}  // namespace spray::udp
