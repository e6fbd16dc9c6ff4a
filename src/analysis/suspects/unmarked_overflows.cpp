#include "analysis/suspects/unmarked_overflows.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <map>
#include <set>
#include <unordered_map>
#include <utility>

namespace spray::report {
namespace {

// Of a packet that leaves a full queue, if marks reveal the overflows.
constexpr double kMinFullQueueMarkProbability = 0.7;
// A fault has this many times the losses of its peers, or of their uncongested losses this many
// times and one burst more.
constexpr double kMinPeerLossRatio = 4.0;
constexpr double kMinPeerUncongestedRatio = 3.0;
constexpr double kOverflowBurstSize = 16.0;
// At least this share of a fault's unexplained losses met no full queue.
constexpr double kMinUncongestedLossShare = 0.25;
// A congested component delivers some packets.
constexpr double kMaxOverflowLossShare = 0.9;
// Of consecutive logged stripes whose losses no full queue explains, in an outage.
constexpr int kMinUncongestedRunLength = 16;
// The queues of this many receivers do not drop every packet at the same time in one plane alone.
constexpr std::size_t kMinOutageReceiverCount = 4;
// With fewer lost packets for each declared loss, the fault is a delay.
constexpr double kMinRealLossShare = 0.25;
// This many of the other NICs or hosts can be faulty too, and are no peers.
constexpr std::size_t kFaultyPeerCount = 2;

struct LossCounts {
  double lost = 0.0;
  double uncongested = 0.0;  // Neither marks nor a full queue explain them.
};

// Adds to `full_planes`, by logged stripe, the planes in which it met a full queue. Each switch
// port is a queue that the delivered packets enter at their send times, or with `is_reversed` in
// the reverse order: cables and earlier queues can put a later packet ahead.
void find_full_queues(const Scenario& scenario, const ComponentIndex& components,
                      const DeliveryLog& log, bool is_reversed, std::span<PlaneMask> full_planes) {
  const LinkRate rate = scenario.fabric.link_rate;
  const std::uint32_t wire_size = scenario.transport.mtu + kHeaderSize;
  const auto period = static_cast<std::int64_t>(log.get_period());
  // A logged packet stands for `period` packets, which need not have been sent at once.
  const Picoseconds max_backlog =
      rate.compute_serialization_delay(scenario.fabric.port_buffer_size - wire_size) +
      2 * (period - 1) * rate.compute_serialization_delay(wire_size);
  std::unordered_map<std::uint64_t, Picoseconds> idle_times;  // By link and direction.
  const auto stripe_count = static_cast<std::uint32_t>(full_planes.size());
  for (std::uint32_t offset = 0; offset < stripe_count; ++offset) {
    const std::uint32_t index = is_reversed ? stripe_count - 1 - offset : offset;
    const StripeDelivery& stripe = log.get_stripes()[index];
    SampledRoute route = log.get_route(index);
    const Picoseconds time = is_reversed
                                 ? log.get_route(stripe_count - 1).first_time - route.first_time
                                 : route.first_time;
    visit_planes(stripe.sent, [&](std::uint32_t plane) {
      const PlaneMask mask = PlaneMask{1} << plane;
      const std::uint32_t size =
          wire_size - (std::bit_floor(stripe.sent) == mask ? stripe.missing_size : 0);
      route.plane = static_cast<std::uint8_t>(plane);
      components.visit_components(route, [&](std::uint32_t number) {
        const Component link = components.get_component(number);
        const bool is_outbound = components.is_outbound(link, route.observer, route.peer);
        const bool has_queue = link.target == FaultTarget::kFabricLink ||
                               (link.target == FaultTarget::kNicLink && !is_outbound);
        if (!has_queue || components.spans_planes(number)) {
          return;
        }
        Picoseconds& idle_time = idle_times[std::uint64_t{number} * 2 + (is_outbound ? 1 : 0)];
        // Without the upper bound, sampling errors would accumulate on a fully loaded link.
        const Picoseconds backlog = std::clamp(idle_time - time, {}, 2 * max_backlog);
        full_planes[index] |= idle_time - time > max_backlog ? mask : 0;
        if ((stripe.lost & mask) == 0) {
          idle_time = time + backlog + period * rate.compute_serialization_delay(size);
        }
      });
    });
  }
}

// The losses of every hardware component, by its number, on the routes that pass none of
// `excluded_faults`, which may be null.
std::map<std::uint32_t, LossCounts> count_component_losses(const ComponentIndex& components,
                                                           const DeliveryLog& log,
                                                           std::span<const PlaneMask> full_planes,
                                                           const FaultSet* excluded_faults) {
  std::map<std::uint32_t, LossCounts> losses;
  for (std::uint32_t index = 0; index < full_planes.size(); ++index) {
    const StripeDelivery& stripe = log.get_stripes()[index];
    SampledRoute route = log.get_route(index);
    visit_planes(stripe.lost, [&](std::uint32_t plane) {
      route.plane = static_cast<std::uint8_t>(plane);
      bool is_excluded = false;
      components.visit_components(route, [&](std::uint32_t number) {
        is_excluded =
            is_excluded || (excluded_faults != nullptr && excluded_faults->contains(number));
      });
      components.visit_components(route, [&](std::uint32_t number) {
        if (!is_excluded && components.is_hardware(number)) {
          LossCounts& counts = losses[number];
          counts.lost += 1;
          counts.uncongested += (stripe.unexplained & ~full_planes[index]) >> plane & 1;
        }
      });
    });
  }
  return losses;
}

// The count `field` of the worst component of the same kind in the median other plane. For a NIC
// or a host, that of the worst other one after kFaultyPeerCount.
double find_peer_count(const ComponentIndex& components,
                       const std::map<std::uint32_t, LossCounts>& losses, std::uint32_t number,
                       double LossCounts::*field) {
  const Component component = components.get_component(number);
  const bool spans_planes = components.spans_planes(number);
  const std::uint32_t plane_count = components.get_topology().get_config().plane_count;
  std::vector<double> counts(spans_planes ? kFaultyPeerCount + 1 : plane_count);
  for (const auto& [other_number, other_counts] : losses) {
    const Component other = components.get_component(other_number);
    if (other.target != component.target || other_number == number) {
      continue;
    }
    if (spans_planes) {
      counts.push_back(other_counts.*field);
    } else if (other.plane != component.plane) {
      counts[other.plane] = std::max(counts[other.plane], other_counts.*field);
    }
  }
  std::ranges::sort(counts, std::greater{});
  return counts[spans_planes ? kFaultyPeerCount : (plane_count - 1) / 2];
}

// Whether the component lost every packet in one direction, either toward many receivers that the
// other planes still reached, or for several round trips and mostly without a full queue.
bool has_uncongested_outage(const ComponentIndex& components, const DeliveryLog& log,
                            std::span<const PlaneMask> full_planes, std::uint32_t number) {
  struct ConsecutiveLosses {
    Picoseconds start_time = kNever;
    int stripe_count = 0;
    int uncongested_count = 0;
    std::set<NicId> receivers;  // Of the stripes that arrived in most other planes.
  };
  const Component component = components.get_component(number);
  const PlaneMask planes = components.get_planes(number);
  const Picoseconds min_duration = get_detection_time(components.get_topology().get_config());
  std::array<ConsecutiveLosses, 2> runs;  // By direction.
  for (const std::uint32_t index : log.find_stripes(number)) {
    const StripeDelivery& stripe = log.get_stripes()[index];
    const SampledRoute& route = log.get_route(index);
    ConsecutiveLosses& run =
        runs.at(components.is_outbound(component, route.observer, route.peer) ? 1 : 0);
    if ((stripe.sent & ~stripe.lost & planes) != 0) {
      run = {};
    } else if ((stripe.lost & planes) != 0) {
      run.start_time = std::min(run.start_time, route.first_time);
      ++run.stripe_count;
      run.uncongested_count += (stripe.unexplained & planes & ~full_planes[index]) != 0 ? 1 : 0;
      if (2 * std::popcount(stripe.lost & ~planes) < std::popcount(stripe.sent & ~planes)) {
        run.receivers.insert(route.peer);
      }
      if ((run.stripe_count >= kMinUncongestedRunLength &&
           run.receivers.size() >= kMinOutageReceiverCount) ||
          (run.uncongested_count >= std::max(kMinUncongestedRunLength, run.stripe_count / 2) &&
           route.first_time - run.start_time >= min_duration)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

bool allows_unmarked_overflows(const Scenario& scenario) {
  const FabricConfig& fabric = scenario.fabric;
  const double packet_share =
      static_cast<double>(scenario.transport.mtu + kHeaderSize) / fabric.port_buffer_size;
  // A switch marks a packet as it leaves, by the queue behind it.
  const double queue_share = (std::floor(1 / packet_share) - 1) * packet_share;
  return !fabric.trimming && queue_share < std::lerp(fabric.ecn_min_share, fabric.ecn_max_share,
                                                     kMinFullQueueMarkProbability);
}

void remove_unmarked_overflows(const Scenario& scenario, const ComponentIndex& components,
                               const DeliveryLog& log, FaultSet& faults) {
  if (faults.empty() || !allows_unmarked_overflows(scenario)) {
    return;
  }
  std::vector<PlaneMask> full_planes(log.get_stripes().size());
  for (const bool is_reversed : {false, true}) {
    find_full_queues(scenario, components, log, is_reversed, full_planes);
  }
  const auto losses = count_component_losses(components, log, full_planes, nullptr);
  std::vector<std::uint32_t> numbers;  // Of the faults that can be overflows.
  for (const auto& [number, fault] : faults) {
    const DeliveryCounts counts = log.count_packets(number);
    if (fault.get_evidence_class() == metrics::EvidenceKind::kLost && losses.contains(number) &&
        counts.lost * log.get_period() >= kMinRealLossShare * fault.revealing_count &&
        counts.lost <= kMaxOverflowLossShare * counts.sent &&
        !has_uncongested_outage(components, log, full_planes, number)) {
      numbers.push_back(number);
    }
  }
  // Each removed fault becomes a peer of the others.
  for (bool has_removed = !numbers.empty(); has_removed;) {
    const auto peer_losses = count_component_losses(components, log, full_planes, &faults);
    const auto is_faulty = [&](std::uint32_t number) {
      const LossCounts counts = losses.at(number);
      const LossCounts peer{
          find_peer_count(components, peer_losses, number, &LossCounts::lost),
          find_peer_count(components, peer_losses, number, &LossCounts::uncongested)};
      return counts.uncongested >=
                 kMinUncongestedLossShare * log.count_packets(number).unexplained &&
             (counts.lost >= kMinPeerLossRatio * peer.lost ||
              counts.uncongested >=
                  kMinPeerUncongestedRatio * peer.uncongested + kOverflowBurstSize);
    };
    const auto overflows = std::ranges::partition(numbers, is_faulty);
    for (const std::uint32_t number : overflows) {
      faults.remove_fault(number);
    }
    has_removed = !overflows.empty();
    numbers.erase(overflows.begin(), overflows.end());
  }
}

}  // namespace spray::report
