#pragma once

#include "transport/path/detour_limiter.hpp"
#include "transport/path/path_policy_base.hpp"
#include "transport/path/spine_weights.hpp"

namespace spray::transport {

// `path_selection = "adaptive"` with source routes: the stripes step through the spines on a
// schedule, and leave out the links that PathHealth rules out.
class SourceRoutePolicy : public PathPolicyBase {
 public:
  static constexpr PathTraits kTraits = {
      .is_striped = true, .retires_planes = true, .weighs_delays = true, .retires_links = true};

  [[nodiscard]] static bool is_selected(const Profile& profile) {
    return profile.config.path_selection == PathSelection::kAdaptive &&
           profile.config.path_label == PathLabel::kSourceRoute;
  }

  SpineSequence plan_write(const Profile& profile, const WriteRequest& request, bool is_nic_idle);
  [[nodiscard]] Route select_route(NicContext& nic, const PathHealth& health,
                                   SendConnection& connection, const RouteRequest& request);
  void record_route(const Profile& profile, const RouteRequest& request, const Route& route) const;
  // These two are a shortcut of the two above, with Profile::has_plain_sender, for new data. The
  // first is for a write without spines of its own, and returns kNoIndex if record_route would give
  // it some.
  [[nodiscard, gnu::noinline]] std::uint32_t find_shared_spine(const NicContext& nic,
                                                               Picoseconds start_time,
                                                               std::uint32_t peer_count) const;
  // Returns the subset of `planes` that sends through `spine`; the other ports idle. Returns 0,
  // with nothing changed, if the route needs select_route.
  [[nodiscard]] PlaneMask take_plain_route(const NicContext& nic, const PathHealth& health,
                                           const PeerPaths& paths, PlaneMask planes,
                                           std::uint32_t spine, std::int64_t nic_backlog,
                                           Picoseconds now);
  void record_report(NicContext& nic, const StripeReport& report) {
    if (!nic.profile->weighs_spines || record_spine_report(nic, report)) [[likely]] {
      record_marks(report.stripe, report.header.ack.marked | report.outcomes.trimmed);
    }
  }
  // The `members` of `stripe` were marked or trimmed.
  void record_marks(const SentStripe& stripe, MemberMask members) {
    detour_limiter_.record_marks(stripe.label, stripe.planes, members);
  }
  void prefetch_report(const SentStripe& stripe, const AckFields& ack) const {
    detour_limiter_.prefetch_marks(stripe.label, stripe.planes, ack.marked | ack.trimmed);
  }
  // Without trimming, a slow link's full queue shows only in losses.
  void record_loss(NicContext& nic, const StripeLoss& loss) {
    if (nic.profile->weighs_spines && !nic.profile->has_trimming) {
      spine_weights_.record_report(nic, loss.leaf, loss.stripe.label,
                                   {0, 0, loss.stripe.get_planes(loss.members)});
    }
  }

  // For the `planes` that select_route has skipped: the detour of the first that the DetourLimiter
  // admits, or that has a usable spine if the detour `is_free`. The planes before it idle, and
  // those after it are skipped. The label is kNoIndex if none of `planes` has a usable spine.
  [[nodiscard, gnu::noinline]] Route select_detour(NicContext& nic, const PathHealth& health,
                                                   const PeerPaths& paths, PlaneMask planes,
                                                   bool is_free = false);

  [[nodiscard]] std::size_t get_memory_size() const {
    return detour_limiter_.get_memory_size() + spine_weights_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(has_latin_square_, idle_count_, detour_limiter_, spine_weights_);
  }

 private:
  // Returns false if the stripe took a throttled route, whose marks say nothing of the detours.
  [[gnu::noinline]] bool record_spine_report(const NicContext& nic, const StripeReport& report);
  [[nodiscard]] bool is_usable_detour(const NicContext& nic, const PathHealth& health,
                                      const PeerPaths& paths, std::uint32_t spine,
                                      PlaneMask planes) const {
    return (health.find_retired_routes(nic, paths, spine) & planes) == 0 &&
           spine_weights_.find_throttled_planes(*nic.profile, paths.leaf, spine, planes) == 0;
  }

  bool has_latin_square_ = false;  // Some write since the NIC was idle has one.
  std::uint32_t idle_count_ = 0;   // The latest calls of select_route that gave no port a route.
  DetourLimiter detour_limiter_;
  SpineWeights spine_weights_;
};

}  // namespace spray::transport
