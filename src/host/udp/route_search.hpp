#pragma once

#include <array>
#include <deque>
#include <unordered_map>

#include "host/udp/plane_sockets.hpp"
#include "host/udp/window_limiter.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// Finds the working routes to and from the peer of a stalled connection. The transport samples a
// few pairs of routes in one timeout, and can miss the only one that works.
//
// A search has three stages, and each is a RouteProbe on every route: the request, the peer's reply
// with the routes on which the request arrived, and a report of those on which the reply arrived.
// Each end then keeps its Peer::working_routes for two search periods. The period is the timeout,
// but at most 5 s.
class RouteSearch {
 public:
  // The references must outlive the search.
  RouteSearch(const PlaneSockets& sockets, PeerTable& peers, const transport::Endpoint& endpoint,
              Picoseconds timeout);

  // Starts a search if one is due. Call for each query or probe to `id`.
  void check_connection(NicId id, const WindowLimiter& limiter, Picoseconds now,
                        WallTime wall_time);
  // Returns false if `bytes` is no valid RouteProbe.
  [[nodiscard]] bool handle_probe(NicId source, std::span<const std::byte> bytes, Picoseconds now,
                                  WallTime wall_time);

  // Sends at most one stage of one search.
  void send_due_stage(Picoseconds now);
  [[nodiscard]] Picoseconds get_next_deadline() const {
    return queue_.empty() ? kNever : std::max(queue_.front().due_time, next_send_time_);
  }

 private:
  // What this end sends in one stage.
  struct StageState {
    std::uint32_t search_number = 0;
    RouteSet arrived_routes;  // Of the previous stage.
    bool is_queued = false;
  };

  struct PeerState {
    std::array<StageState, RouteProbe::kStageCount> stages;
    std::optional<Picoseconds> search_time;  // Of this end's latest request.
  };

  struct QueuedStage {
    NicId peer;
    std::uint8_t stage;
    Picoseconds due_time;
  };

  [[nodiscard]] bool is_stalled(NicId id, Picoseconds now) const {
    return endpoint_.get_stall_time(id, now) >= period_ / 3;
  }
  void queue_stage(NicId id, std::uint8_t stage, Picoseconds due_time);

  const PlaneSockets& sockets_;
  PeerTable& peers_;
  const transport::Endpoint& endpoint_;
  Picoseconds period_;
  RouteSet local_routes_;
  std::unordered_map<NicId, PeerState> states_;  // Of the peers that have had a search.
  std::deque<QueuedStage> queue_;
  Picoseconds next_send_time_{0};
};

}  // namespace spray::udp
