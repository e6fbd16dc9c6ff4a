#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// A retired use of one spine in one plane: towards `leaf` or, if that is the NIC's own leaf,
// towards every leaf.
struct RetiredRoute {
  enum class State : std::uint8_t {
    kProbing,  // Not yet answered. An answer to the first probes means loss; a later one, a repair.
    kLossy,    // Retired until `due_time`, since probes cannot show that a rare loss has ended.
  };

  Picoseconds due_time;  // Of the next probe, or of the end of the hold-down.
  std::uint32_t leaf;
  NicId probe_target;  // A NIC on `leaf`; unused for the NIC's own leaf.
  std::uint16_t spine;
  std::uint8_t plane;
  State state;
  std::uint8_t probe_count;
  bool is_avoided;  // After a doubtful loss, a route is used until it loses its first probes too.
};

// The source routes that one NIC avoids. Bounded, and shared by all of its connections.
class RouteTable {
 public:
  // The planes in which the route through `spine` to `leaf` is retired.
  [[nodiscard]] PlaneMask find_retired_planes(const NicContext& nic, std::uint32_t leaf,
                                              std::uint32_t spine) const {
    PlaneMask planes = 0;
    if (((spine_filter_ >> (spine % 64)) & 1) != 0) {
      for (const RetiredRoute& route : routes_) {
        if (route.spine == spine && route.is_avoided &&
            (route.leaf == leaf || route.leaf == nic.location.leaf)) {
          planes |= PlaneMask{1} << route.plane;
        }
      }
    }
    return planes;
  }

  void retire_route(NicContext& nic, std::uint32_t leaf, NicId probe_target, std::uint32_t plane,
                    std::uint32_t spine, Picoseconds now, bool needs_probe);

  // Forgets the routes in `plane` to `leaf`, or to every leaf if that is the NIC's own.
  void forget_plane(NicContext& nic, std::uint32_t leaf, std::uint32_t plane, Picoseconds now);

  // Forgets the routes through `spine` in `planes` to the remote `leaf`.
  [[gnu::noinline]] void forget_routes(NicContext& nic, std::uint32_t leaf, PlaneMask planes,
                                       std::uint32_t spine, Picoseconds now);

  // Takes the answer to a probe of the route through `spine` to `leaf`.
  void handle_probe_reply(NicContext& nic, std::uint32_t leaf, std::uint32_t plane,
                          std::uint32_t spine, Picoseconds now);

  // Sends the probes that are due, those of the NIC's own links to `remote_peer`, and ends
  // hold-downs. Returns the next due time.
  Picoseconds run_timers(NicContext& nic, NicId remote_peer, Picoseconds now);

  [[nodiscard]] const std::array<LinkCode, 4>& get_advertised_links() const {
    return advertised_links_;
  }
  void prefetch_routes() const { prefetch_line(routes_.data()); }

  [[nodiscard]] std::size_t get_route_count() const { return routes_.size(); }
  [[nodiscard]] std::size_t get_memory_size() const { return routes_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(spine_filter_, advertised_links_, routes_, diffuse_loss_end_time_);
  }

 private:
  template <typename Predicate>
  void restore_routes(NicContext& nic, Picoseconds now, Predicate is_restored);
  void update_summaries(const NicContext& nic);

  std::uint64_t spine_filter_ = 0;  // Bit (spine mod 64) is set for each route.
  std::array<LinkCode, 4> advertised_links_ = kEmptyAdvertisement.retired_links;

  FlatArray<RetiredRoute> routes_;        // Oldest first.
  Picoseconds diffuse_loss_end_time_{0};  // Until then no route stays retired as lossy.
};

}  // namespace spray::transport
