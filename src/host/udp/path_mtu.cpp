#include "host/udp/path_mtu.hpp"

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

// A round with no reply to these waits for the probe interval.
constexpr int kUnpaddedProbeCount = 4;

// After this many sends of a round with no reply, each further one also searches the other planes.
constexpr std::uint32_t kMaxUnansweredSendCount = 2;

// Retests that must agree before a warning. A policer can gain tokens between a probe and its
// parts.
constexpr std::uint32_t kConfirmingRetestCount = 3;

void clear_reply_sizes(Peer& peer) {
  for (PathMtu& path : peer.path_mtus) {
    path.largest_reply_size = 0;
  }
}

}  // namespace

std::uint32_t PathMtuDiscovery::find_max_payload_size(Peer& peer, std::uint32_t plane,
                                                      Picoseconds now) {
  const PathMtu& path = peer.path_mtus[plane];
  if (path.get_max_payload_size() < sockets_.get_address().mtu && now >= path.next_check_time) {
    read_route_mtu(peer, plane, now);
    if (path.probed_payload_size != PathMtu::kUnlimited) {
      send_retest_probes(peer, plane);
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

// No window limits the probes, and the usual cause of a loss is a full queue. A round therefore
// tests only one plane.
void PathMtuDiscovery::record_loss(Peer& peer, std::uint32_t payload_size, Picoseconds now) {
  MtuProbeSeries& series = peer.mtu_probe_series;
  if (payload_size <= transport::kMinMtu || now < series.next_probe_time) {
    return;
  }
  series.probe_interval =
      std::clamp(2 * series.probe_interval, kMinProbeInterval, kMaxProbeInterval);
  // Earlier replies, such as those to a retest, say nothing of a path that has narrowed since.
  if (series.failed_round_count == 0 && series.round_send_count == 0) {
    clear_reply_sizes(peer);
  }
  series.next_probe_time = now + series.probe_interval;
  const PlaneMask planes = std::exchange(series.lossy_planes, 0);
  series.plane = planes != 0 ? transport::find_next_plane(planes, series.plane + 1)
                             : (series.plane + 1) % sockets_.get_address().plane_count;
  send_probes(peer, series.plane, now);
  if (series.round_send_count > kMaxUnansweredSendCount) {
    send_reachability_probes(peer, now);
  }
}

// A plane that has lost data may be dead. One unpadded probe on each untested plane finds one that
// replies.
void PathMtuDiscovery::send_reachability_probes(Peer& peer, Picoseconds now) const {
  const MtuProbeSeries& series = peer.mtu_probe_series;
  for (std::uint32_t plane = 0; plane < sockets_.get_address().plane_count; ++plane) {
    if ((series.round_planes & (1U << plane)) == 0) {
      sockets_.send_notice(peer, plane, DatagramKind::kMtuProbe, series.round_number, 0);
      peer.path_mtus[plane].round_send_time = now;
    }
  }
}

// One round. Its last probes have no padding.
void PathMtuDiscovery::send_probes(Peer& peer, std::uint32_t plane, Picoseconds now) const {
  MtuProbeSeries& series = peer.mtu_probe_series;
  series.round_planes |= 1U << plane;
  ++series.round_send_count;
  const auto send_probe = [&](std::uint32_t payload_size) {
    sockets_.send_notice(peer, plane, DatagramKind::kMtuProbe, series.round_number, payload_size);
  };
  std::uint32_t size = get_full_probe_size(peer.path_mtus[plane]);
  const bool is_suspected = series.failed_round_count != 0;
  for (int count = 0; count < (is_suspected ? kFullProbeCount : 1); ++count) {
    send_probe(size);
  }
  while (is_suspected && (size = (size + 1) / 2) >= transport::kMinMtu) {
    send_probe(size);
  }
  for (int count = 0; count < (is_suspected ? kUnpaddedProbeCount : 1); ++count) {
    send_probe(0);
  }
  peer.path_mtus[plane].round_send_time = now;
}

// One probe of each size that a black hole has excluded. Until the warning, as many bytes as the
// largest has follow it in parts. A policer or a full queue that passes them all had space for it.
void PathMtuDiscovery::send_retest_probes(Peer& peer, std::uint32_t plane) const {
  PathMtu& path = peer.path_mtus[plane];
  ++path.retest_count;
  const auto send_probe = [&](std::uint32_t payload_size) {
    sockets_.send_notice(peer, plane, DatagramKind::kMtuProbe, ~path.retest_count, payload_size);
  };
  const std::uint32_t full_size = std::min(sockets_.get_address().mtu, path.route_payload_size);
  for (std::uint32_t size = full_size; size > path.probed_payload_size; size = (size + 1) / 2) {
    send_probe(size);
  }
  path.missing_part_count =
      has_reported_black_hole_ ? 0 : (full_size - 1) / path.probed_payload_size + 1;
  for (std::uint32_t index = 0; index < path.missing_part_count; ++index) {
    send_probe(path.probed_payload_size);
  }
}

// The numbers of retests count down, so that no round of a series has the same.
void PathMtuDiscovery::handle_retest_reply(Peer& peer, std::uint32_t plane, const Notice& reply) {
  PathMtu& path = peer.path_mtus[plane];
  if (path.probed_payload_size == PathMtu::kUnlimited) {
    path.failed_retest_count = path.missing_part_count = 0;
  }
  if (reply.number != ~path.retest_count || path.missing_part_count == 0) {
    return;
  }
  if (--path.missing_part_count != 0) {
    return;
  }
  if (++path.failed_retest_count < kConfirmingRetestCount) {
    send_retest_probes(peer, plane);
  } else if (!std::exchange(has_reported_black_hole_, true)) {
    const std::uint32_t packet_size =
        std::min(sockets_.get_address().mtu, path.route_payload_size) +
        get_packet_overhead(sockets_.get_address().ip_addresses[plane]);
    print_warning(peer, plane,
                  fmt::format("is an MTU black hole: it drops IP packets of {} bytes without ICMP",
                              packet_size),
                  path.probed_payload_size);
  }
}

// A round that was repeated on other planes ends with its first reply, and the series continues on
// the plane of that reply.
void PathMtuDiscovery::handle_probe_reply(Peer& peer, std::uint32_t plane, const Notice& reply,
                                          Picoseconds now, bool pauses_series) {
  MtuProbeSeries& series = peer.mtu_probe_series;
  PathMtu& path = peer.path_mtus[plane];
  path.largest_reply_size = std::max(path.largest_reply_size, reply.value);
  path.probed_payload_size =
      reply.value >= std::min(sockets_.get_address().mtu, path.route_payload_size)
          ? PathMtu::kUnlimited
          : std::max(path.probed_payload_size, reply.value);
  handle_retest_reply(peer, plane, reply);
  if (reply.value != 0 || reply.number != series.round_number) {
    return;
  }
  ++series.round_number;
  series.round_send_count = 0;
  if ((std::exchange(series.round_planes, 0) & (1U << plane)) == 0) {
    send_probes(peer, plane, now);  // No full probe preceded this one, so no round has failed.
    return;
  }
  if (path.largest_reply_size < get_full_probe_size(path)) {
    if (series.failed_round_count++ < kBlackHoleRoundCount) {
      if (!pauses_series) {
        send_probes(peer, plane, now);
      }
      return;
    }
    handle_black_hole(peer, plane);
    series.probe_interval = Picoseconds{0};
  }
  series.failed_round_count = 0;
  clear_reply_sizes(peer);
}

// The other planes probably share the black hole. One that does not passes its first retest.
void PathMtuDiscovery::handle_black_hole(Peer& peer, std::uint32_t plane) const {
  const PathMtu& path = peer.path_mtus[plane];
  const std::uint32_t payload_size = std::max(path.largest_reply_size, transport::kMinMtu);
  for (PathMtu& plane_path : peer.path_mtus) {
    plane_path.probed_payload_size = std::min(plane_path.probed_payload_size, payload_size);
  }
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
