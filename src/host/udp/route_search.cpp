#include "host/udp/route_search.hpp"

#include <cstring>
#include <utility>

namespace spray::udp {
namespace {

constexpr std::uint8_t kRequestStage = 0;
constexpr std::uint8_t kReplyStage = 1;

// Several times the cost of a system call, so that thousands of searches cannot occupy a host.
constexpr Picoseconds kProbeInterval = std::chrono::microseconds{20};

// A stage waits for the slower routes of the previous one for period / kCollectionDivisor.
constexpr std::int64_t kCollectionDivisor = 64;

// A long timeout is for outages, and must not delay the search for a route that works.
constexpr Picoseconds kMaxPeriod = std::chrono::seconds{5};

}  // namespace

RouteSearch::RouteSearch(const PlaneSockets& sockets, PeerTable& peers,
                         const transport::Endpoint& endpoint, Picoseconds timeout)
    : sockets_(sockets),
      peers_(peers),
      endpoint_(endpoint),
      period_(std::min(timeout, kMaxPeriod)) {
  for (std::uint32_t plane = 0; plane < sockets.get_address().plane_count; ++plane) {
    for (std::uint32_t port_index = 0; port_index < sockets.get_ports_per_plane(); ++port_index) {
      local_routes_.add_route({plane, port_index});
    }
  }
}

void RouteSearch::check_connection(NicId id, const WindowLimiter& limiter, Picoseconds now,
                                   WallTime wall_time) {
  // The stall can come from a full queue, which the searches of many senders would keep full.
  const bool is_peer_heard = wall_time < peers_.get_peer(id).last_packet_time +
                                             std::chrono::ceil<WallTime::duration>(period_ / 3);
  if (!is_stalled(id, now) || (is_peer_heard && limiter.may_have_full_queue(id, now))) {
    return;
  }
  const Picoseconds interval = std::max(std::max(period_, endpoint_.get_stall_time(id, now)) / 8,
                                        8 * limiter.get_probe_round_trip(id));
  if (const auto search_time = states_[id].search_time;
      !search_time || now >= *search_time + interval) {
    queue_stage(id, kRequestStage, now);
  }
}

void RouteSearch::queue_stage(NicId id, std::uint8_t stage, Picoseconds due_time) {
  if (!std::exchange(states_[id].stages[stage].is_queued, true)) {
    queue_.push_back({id, stage, due_time});
  }
}

bool RouteSearch::handle_probe(NicId source, std::span<const std::byte> bytes, Picoseconds now,
                               WallTime wall_time) {
  RouteProbe probe{};
  if (bytes.size() != sizeof(probe)) {
    return false;
  }
  std::memcpy(&probe, bytes.data(), sizeof(probe));
  if (probe.checksum != probe.compute_checksum() || probe.stage >= RouteProbe::kStageCount ||
      probe.plane >= sockets_.get_address().plane_count ||
      probe.port_index >= RouteSet::kMaxPortCount) {
    return false;
  }
  for (std::size_t plane = 0; plane < local_routes_.port_masks.size(); ++plane) {
    if ((probe.arrived_routes.port_masks[plane] & ~local_routes_.port_masks[plane]) != 0) {
      return false;
    }
  }
  // A peer that was paused answers the transport first. Its full sockets may have dropped probes.
  if (probe.stage == kReplyStage && !is_stalled(source, now)) {
    return true;
  }
  if (probe.stage != kRequestStage) {
    Peer& peer = peers_.get_peer(source);
    peer.working_routes = probe.arrived_routes;
    peer.route_expiry_time = wall_time + std::chrono::ceil<WallTime::duration>(2 * period_);
  }
  if (const auto next_stage = static_cast<std::uint8_t>(probe.stage + 1);
      next_stage < RouteProbe::kStageCount) {
    StageState& state = states_[source].stages[next_stage];
    if (transport::compute_distance(state.search_number, probe.search_number) > 0) {
      state.search_number = probe.search_number;
      state.arrived_routes = {};
      queue_stage(source, next_stage, now + period_ / kCollectionDivisor);
    }
    state.arrived_routes.add_route({probe.plane, probe.port_index});
  }
  return true;
}

void RouteSearch::send_due_stage(Picoseconds now) {
  if (get_next_deadline() > now) {
    return;
  }
  const QueuedStage queued = queue_.front();
  queue_.pop_front();
  PeerState& peer_state = states_.at(queued.peer);
  StageState& state = peer_state.stages[queued.stage];
  state.is_queued = false;
  if (queued.stage == kRequestStage) {
    if (!is_stalled(queued.peer, now)) {
      return;
    }
    ++state.search_number;
    peer_state.search_time = now;
  }
  const Peer& peer = peers_.get_peer(queued.peer);
  RouteProbe probe{.envelope = {peer.identity, sockets_.get_address().identity},
                   .stage = queued.stage,
                   .search_number = state.search_number,
                   .arrived_routes = state.arrived_routes};
  next_send_time_ = now;
  for (std::uint32_t plane = 0; plane < peer.known_plane_count; ++plane) {
    for (Route route{plane, 0}; route.port_index < sockets_.get_ports_per_plane();
         ++route.port_index) {
      if (peer.needs_introduction && queued.stage == kRequestStage) {
        sockets_.send_introduction(peer, route, /*is_request=*/false);
      }
      probe.plane = static_cast<std::uint8_t>(plane);
      probe.port_index = static_cast<std::uint8_t>(route.port_index);
      probe.checksum = probe.compute_checksum();
      sockets_.send_datagram(peer, route, std::as_bytes(std::span(&probe, 1)));
      next_send_time_ += kProbeInterval;
    }
  }
}

}  // namespace spray::udp
