#include "sim/engine/loss_rates.hpp"

#include <algorithm>
#include <utility>
#include <vector>

namespace spray::engine {
namespace {

constexpr double kRouteLinkCount = 4.0;

// The expected number of the links of `target` on a route through its plane.
double estimate_crossing_count(FaultTarget target, const Topology& topology) {
  const FabricConfig& config = topology.get_config();
  switch (target) {
    case FaultTarget::kPlane:
      return kRouteLinkCount;
    case FaultTarget::kLeaf:
      return kRouteLinkCount / topology.get_leaf_count();
    case FaultTarget::kSpine:
      return 2.0 / config.spine_count;
    case FaultTarget::kCore:
    case FaultTarget::kCoreLink:
      return 2.0 / config.spine_count / config.core_count;
    case FaultTarget::kFabricLink:
      return 2.0 / config.spine_count / topology.get_leaf_count();
    default:
      return 2.0 / config.get_nic_count();
  }
}

bool has_random_losses(const Fault& fault) {
  return fault.kind == FaultKind::kDrop || fault.kind == FaultKind::kCorrupt;
}

bool is_signalled_to_all(const Fault& fault) {
  return fault.target == FaultTarget::kPlane && !fault.is_silent && !has_random_losses(fault);
}

// Senders keep a lossy plane in use while it answers their probes. Its weight is the cube of a
// link's delivery probability: journal/bugs/estimate-misses-loss-in-most-planes.md.
double compute_weighted_rate(std::span<const double> plane_rates) {
  constexpr double kMinDeliveryProbability = 0.01;  // If all planes fail, all are used.
  double weight_sum = 0.0;
  double rate_sum = 0.0;
  for (const double rate : plane_rates) {
    const double probability = std::max(1.0 - rate / kRouteLinkCount, kMinDeliveryProbability);
    const double weight = probability * probability * probability;
    weight_sum += weight;
    rate_sum += weight * std::max(rate, 0.0);
  }
  return rate_sum / weight_sum;
}

struct RateChange {
  Picoseconds time;
  double difference;
  const Fault* fault;
};

// In time order; at one time, the ends of faults come first.
std::vector<RateChange> list_rate_changes(std::span<const Fault> faults, const Topology& topology) {
  std::vector<RateChange> changes;
  for (const Fault& fault : faults) {
    if (has_random_losses(fault) || fault.kind == FaultKind::kDown ||
        fault.kind == FaultKind::kFlap) {
      // An outage destroys a packet at its first link.
      const double count = estimate_crossing_count(fault.target, topology);
      const double rate =
          has_random_losses(fault) ? count * fault.probability : std::min(count, 1.0);
      changes.push_back({fault.start, rate, &fault});
      changes.push_back({fault.end, -rate, &fault});
    }
  }
  std::ranges::sort(changes, {}, [](const RateChange& change) {
    return std::pair(change.time, change.difference);
  });
  return changes;
}

}  // namespace

LossRates estimate_loss_rates(std::span<const Fault> faults, const Topology& topology,
                              Picoseconds step_period) {
  const std::uint32_t plane_count = topology.get_config().plane_count;
  LossRates peaks;
  for (const Fault& fault : faults) {
    peaks.first_fault_time = std::min(peaks.first_fault_time, fault.start);
  }
  double mean_rate = 0.0;
  double unsignalled_rate = 0.0;
  std::vector<double> random_rates(plane_count);
  std::uint32_t dead_link_count = 0;
  Picoseconds previous_time{0};
  for (const auto& [time, difference, fault] : list_rate_changes(faults, topology)) {
    // Steps start at least step_period apart, and one more may straddle each end of the interval.
    if (const Picoseconds duration = time - std::exchange(previous_time, time);
        duration > Picoseconds{0}) {
      const auto period_count =
          static_cast<double>(duration / std::max(step_period, Picoseconds{1}));
      const double weighted_rate = compute_weighted_rate(random_rates);
      peaks.weighted = std::max(peaks.weighted, weighted_rate);
      peaks.weighted_step_sum += weighted_rate * (period_count + 2);
      peaks.weighted_integral += weighted_rate * static_cast<double>(duration.count());
      peaks.unavoidable_integral +=
          std::max(std::ranges::min(random_rates), 0.0) * static_cast<double>(duration.count());
    }
    for (std::uint32_t plane = 0; plane < plane_count; ++plane) {
      if (plane == fault->plane || fault->target == FaultTarget::kNic) {
        mean_rate += difference / plane_count;
        unsignalled_rate += is_signalled_to_all(*fault) ? 0.0 : difference / plane_count;
        random_rates[plane] += has_random_losses(*fault) ? difference : 0.0;
      }
    }
    if (fault->target == FaultTarget::kFabricLink && !has_random_losses(*fault)) {
      dead_link_count += difference > 0 ? 1 : -1;
      peaks.dead_link_count = std::max(peaks.dead_link_count, dead_link_count);
    }
    peaks.mean = std::max(peaks.mean, mean_rate);
    peaks.unsignalled = std::max(peaks.unsignalled, unsignalled_rate);
    peaks.unavoidable = std::max(peaks.unavoidable, std::ranges::min(random_rates));
  }
  return peaks;
}

}  // namespace spray::engine
