#include "fuzz/reachability.hpp"

#include <algorithm>
#include <numeric>
#include <vector>

#include "fuzz/run_limits.hpp"
#include "sim/fabric/fault_schedule.hpp"

namespace spray::fuzz {
namespace {

using fabric::Hop;

// The share of round trips that must survive. An interval of 50 round trips then stays unanswered
// with a probability of about 1e-5 even at one attempt a round trip.
constexpr double kMinSurvivalShare = 0.2;

// The share of a link's packets that arrive in good time under `fault`.
double compute_survival_share(const Fault& fault, Picoseconds interval) {
  // A round trip has 8 links, and several round trips must fit in the interval.
  constexpr std::int64_t kDelaysPerInterval = 64;
  switch (fault.kind) {
    case FaultKind::kDrop:
    case FaultKind::kCorrupt:
      return 1.0 - fault.probability;
    case FaultKind::kDelay:
      return fault.extra_delay * kDelaysPerInterval < interval ? 1.0 : 0.0;
    case FaultKind::kDuplicate:
    case FaultKind::kDegrade:
      return 1.0;
    default:
      return 0.0;
  }
}

class PathModel {
 public:
  PathModel(const Topology& topology, std::vector<Fault> faults, Picoseconds interval)
      : topology_(&topology), faults_(std::move(faults)), interval_(interval) {}

  // The share of round trips that survive, for each plane and spine.
  [[nodiscard]] std::vector<double> compute_path_shares(NicId first, NicId second) const {
    const FabricConfig& config = topology_->get_config();
    const std::uint32_t first_leaf = topology_->get_location(first).leaf;
    const std::uint32_t second_leaf = topology_->get_location(second).leaf;
    std::vector<double> shares;
    for (std::uint32_t plane = 0; plane < config.plane_count; ++plane) {
      if ((topology_->get_location(first).plane_mask >> plane & 1) == 0) {
        continue;
      }
      const auto compute_share = [&](Hop up, Hop down, std::uint32_t leaf, std::uint32_t peer) {
        const std::uint32_t pod = topology_->get_pod(leaf);
        return compute_link_share({up, plane, leaf, peer, pod}) *
               compute_link_share({down, plane, leaf, peer, pod});
      };
      const double edge_share =
          compute_share(Hop::kNicToLeaf, Hop::kLeafToNic, first_leaf, first) *
          compute_share(Hop::kNicToLeaf, Hop::kLeafToNic, second_leaf, second);
      for (std::uint32_t spine = 0; spine < config.spine_count; ++spine) {
        shares.push_back(edge_share);
        if (first_leaf != second_leaf) {
          shares.back() *= compute_share(Hop::kLeafToSpine, Hop::kSpineToLeaf, first_leaf, spine) *
                           compute_share(Hop::kLeafToSpine, Hop::kSpineToLeaf, second_leaf, spine);
        }
        if (topology_->get_distance(first, second) == Distance::kFabric) {
          shares.back() *= compute_core_share(plane, spine, topology_->get_pod(first_leaf),
                                              topology_->get_pod(second_leaf));
        }
      }
    }
    return shares;
  }

 private:
  // That of the worst core, since a sender cannot avoid one.
  [[nodiscard]] double compute_core_share(std::uint32_t plane, std::uint32_t spine,
                                          std::uint32_t first_pod, std::uint32_t second_pod) const {
    double min_share = 1.0;
    for (std::uint32_t core = 0; core < topology_->get_config().core_count; ++core) {
      double share = 1.0;
      for (const std::uint32_t pod : {first_pod, second_pod}) {
        for (const Hop hop : {Hop::kSpineToCore, Hop::kCoreToSpine}) {
          share *= compute_link_share(
              fabric::make_core_link(*topology_, hop, plane, {spine, pod, core}));
        }
      }
      min_share = std::min(min_share, share);
    }
    return min_share;
  }

  [[nodiscard]] double compute_link_share(const fabric::Link& link) const {
    double share = 1.0;
    for (const Fault& fault : faults_) {
      // A signalled failure of one direction takes the whole link out of use.
      Fault effect = fault;
      if (!fault.is_silent && (fault.kind == FaultKind::kDown || fault.kind == FaultKind::kFlap)) {
        effect.direction = FaultDirection::kBoth;
      }
      if (fabric::FaultSchedule::affects_link(effect, link)) {
        share *= compute_survival_share(fault, interval_);
      }
    }
    return share;
  }

  const Topology* topology_;
  std::vector<Fault> faults_;
  Picoseconds interval_;
};

}  // namespace

bool is_reachable(const Scenario& scenario, const Topology& topology, NicId source,
                  NicId destination, Picoseconds begin, Picoseconds end) {
  const std::uint32_t nics_per_host = scenario.fabric.nics_per_host;
  std::vector<Fault> link_faults;
  for (const Fault& fault : scenario.faults) {
    if (fault.start > end || compute_effect_end(scenario, fault) < begin) {
      continue;
    }
    if (fault.target != FaultTarget::kHost) {
      link_faults.push_back(fault);
    } else if (fault.host == source / nics_per_host || fault.host == destination / nics_per_host) {
      return false;
    }
  }
  const std::vector<double> shares = PathModel(topology, std::move(link_faults), end - begin)
                                         .compute_path_shares(source, destination);
  switch (scenario.transport.path_selection) {
    case transport::PathSelection::kAdaptive:
      return std::ranges::max(shares) >= kMinSurvivalShare;
    case transport::PathSelection::kSinglePath:
    case transport::PathSelection::kEcmp:
      return std::ranges::min(shares) >= kMinSurvivalShare;
    default:
      return std::accumulate(shares.begin(), shares.end(), 0.0) >=
             kMinSurvivalShare * static_cast<double>(shares.size());
  }
}

}  // namespace spray::fuzz
