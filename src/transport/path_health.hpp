#pragma once

#include "transport/link_arbiter.hpp"
#include "transport/nic_context.hpp"
#include "transport/route_table.hpp"

namespace spray::transport {

// A three-bit count of consecutive losses for each plane, stored as one mask a bit.
class LossRuns {
 public:
  static constexpr std::uint32_t kMaxLength = 7;

  void record_deliveries(PlaneMask planes) {
    for (PlaneMask& bit : bits_) {
      bit &= ~planes;
    }
  }

  // Returns the length of the plane's run, which stops at kMaxLength.
  [[nodiscard]] std::uint32_t record_loss(std::uint32_t plane) {
    std::uint32_t length = 0;
    for (std::uint32_t index = 0; index < bits_.size(); ++index) {
      length |= ((bits_[index] >> plane) & 1) << index;
    }
    const std::uint32_t next_length = std::min(length + 1, kMaxLength);
    for (std::uint32_t index = 0; index < bits_.size(); ++index) {
      bits_[index] ^= (((length ^ next_length) >> index) & 1) << plane;
    }
    return next_length;
  }

  [[nodiscard]] PlaneMask get_suspect_planes() const { return bits_[0] | bits_[1] | bits_[2]; }

 private:
  std::array<PlaneMask, 3> bits_{};
};

// What a sender knows of the paths to one peer.
struct PeerPaths {
  NicId peer = 0;
  std::uint32_t leaf = 0;
  PlaneMask retired_planes = 0;
  PathAdvertisement advertisement = kEmptyAdvertisement;  // From the peer's latest ACK.
  LossRuns loss_runs;
  // The route of the probe that ended a silence. It carries everything until data gets through.
  std::uint16_t verified_label = 0;
  std::uint8_t verified_plane = 0;
  bool has_verified_route = false;
  Picoseconds next_probe_time{0};
};

// Retires and restores paths: a route on its first loss, and a plane, to one peer or to all, on a
// run of losses. Probes are sent only beside other traffic, so an idle NIC has no timer.
class PathHealth {
 public:
  explicit PathHealth(NicId nic) : recent_peer_(nic), remote_peer_(nic) {}

  // Never empty: when every plane looks bad, the verdicts carry no information.
  [[nodiscard]] PlaneMask get_usable_planes(const NicContext& nic) const {
    return select_nonempty(nic.up_planes & ~retired_planes_,
                           select_nonempty(nic.up_planes, nic.location.plane_mask));
  }

  // The subset of `planes` that reaches the peer. Never empty if `planes` is not.
  [[nodiscard]] static PlaneMask get_usable_planes(const PeerPaths& paths, PlaneMask planes) {
    return select_nonempty(planes & ~(paths.retired_planes | paths.advertisement.retired_planes),
                           planes);
  }

  // The planes in which the route with `label` to the peer is retired, by this NIC or by the peer.
  [[nodiscard]] PlaneMask find_retired_routes(const NicContext& nic, const PeerPaths& paths,
                                              std::uint32_t label) const {
    if (paths.leaf == nic.location.leaf) {
      return 0;
    }
    PlaneMask planes = routes_.find_retired_planes(nic, paths.leaf, label);
    if (paths.advertisement.retired_links[0] != kNoLink) {
      for (const LinkCode link : paths.advertisement.retired_links) {
        if (link != kNoLink && (link & kLinkSpineMask) == (label & kLinkSpineMask)) {
          planes |= PlaneMask{1} << (link >> kLinkSpineBits);
        }
      }
    }
    return planes;
  }

  void prefetch_routes() const { routes_.prefetch_routes(); }
  [[nodiscard]] std::size_t get_retired_route_count() const { return routes_.get_route_count(); }

  [[nodiscard]] PlaneMask get_advertised_planes(const NicContext& nic) const {
    return nic.profile->retires_planes
               ? retired_planes_ | (nic.location.plane_mask & ~nic.up_planes)
               : 0;
  }
  [[nodiscard]] PathAdvertisement get_advertisement(const NicContext& nic) const {
    return {get_advertised_planes(nic), routes_.get_advertised_links()};
  }

  // The peer acknowledged packets that were sent on `planes`.
  void record_deliveries(const NicContext& nic, PeerPaths& paths, PlaneMask planes) {
    paths.loss_runs.record_deliveries(planes);
    loss_runs_.record_deliveries(planes);
    recent_peer_ = paths.peer;
    remote_peer_ = paths.leaf != nic.location.leaf ? paths.peer : remote_peer_;
  }

  // The planes that a probe has restored since `time`; only the latest is known.
  [[nodiscard]] PlaneMask get_planes_restored_since(Picoseconds time) const {
    return time < restoration_time_ ? restored_planes_ : 0;
  }

  // A packet was lost, and congestion does not explain it. With `needs_probe`, its route stays in
  // use unless it loses probes too.
  void record_loss(NicContext& nic, PeerPaths& paths, std::uint32_t plane, std::uint32_t label,
                   Picoseconds now, bool needs_probe);

  // The losses on `planes` are certain: tells the arbiters of the routes that they retired.
  [[gnu::noinline]] void report_losses(NicContext& nic, const PeerPaths& paths, PlaneMask planes,
                                       std::uint32_t spine, Picoseconds now);
  // The packets on `planes` were only late: restores the routes that they retired.
  void withdraw_losses(NicContext& nic, const PeerPaths& paths, PlaneMask planes,
                       std::uint32_t spine, Picoseconds now) {
    routes_.forget_routes(nic, paths.leaf, planes, spine, now);
  }

  [[nodiscard]] PlaneMask get_retired_planes(const PeerPaths& paths) const {
    return retired_planes_ | paths.retired_planes;
  }
  static void retire_peer_planes(NicContext& nic, PeerPaths& paths, PlaneMask planes,
                                 Picoseconds now);
  // Sends a probe if one is due for the planes that are retired towards this peer.
  static void probe_peer_planes(NicContext& nic, PeerPaths& paths, Picoseconds now);

  // `paths` is null if there is no connection to the source of the reply.
  void handle_probe_reply(NicContext& nic, PeerPaths* paths, const PacketHeader& header,
                          std::uint32_t plane, Picoseconds now);
  void postpone_probes(Picoseconds time) { next_timer_time_ = std::max(next_timer_time_, time); }
  // Takes a loss report or a link verdict.
  [[gnu::noinline]] void handle_link_packet(NicContext& nic, const PacketHeader& header,
                                            Picoseconds now);

  [[nodiscard]] bool has_due_timer(Picoseconds now) const { return next_timer_time_ <= now; }
  // `sender` has just sent data to this NIC, or is this NIC.
  [[gnu::noinline]] void run_timers(NicContext& nic, NicId sender, Picoseconds now);

  [[nodiscard]] std::size_t get_memory_size() const {
    return routes_.get_memory_size() + arbiter_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_timer_time_, retired_planes_, loss_runs_, recent_peer_, remote_peer_, routes_,
            last_loss_leaf_, restored_planes_, restoration_time_, next_plane_probe_time_,
            next_report_time_, arbiter_);
  }

 private:
  void send_link_packet(NicContext& nic, PacketKind kind, NicId destination,
                        const LinkFields& link) const;

  Picoseconds next_timer_time_ = kNever;
  PlaneMask retired_planes_ = 0;
  LossRuns loss_runs_;  // Counts only losses to a different leaf than the one before.
  NicId recent_peer_;   // Probe targets that answered lately; this NIC if there is none.
  NicId remote_peer_;
  RouteTable routes_;
  std::uint32_t last_loss_leaf_ = kNoIndex;
  PlaneMask restored_planes_ = 0;
  Picoseconds restoration_time_{0};
  Picoseconds next_plane_probe_time_{0};
  Picoseconds next_report_time_{0};
  LinkArbiter arbiter_;
};

}  // namespace spray::transport
