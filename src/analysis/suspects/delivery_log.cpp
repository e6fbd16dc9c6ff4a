#include "analysis/suspects/delivery_log.hpp"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>
#include <unordered_map>
#include <utility>

#include "analysis/suspects/arrival_skew.hpp"

namespace spray::report {
namespace {

// Of a lost packet, on each side. This share of those that arrived are trimmed or, without
// trimming, marked if their queue overflows. Headers are only dropped under heavy trimming.
constexpr std::ptrdiff_t kNeighborCount = 8;
constexpr double kMinTrimmedShare = 0.25;
constexpr double kMinMarkedShare = 0.05;
constexpr double kMaxMarkedShare = 0.3;
constexpr double kFullyMarkedPacketCount = 64.0;
// A full queue shows in the log if it holds this many logged packets.
constexpr double kMinQueuedPacketCount = 4.0;
// The rate of random loss is measured over this many arrivals on each side of a run of losses.
// Fewer than kMinRandomRunCount other runs among them can be the blurred edges of an outage.
constexpr int kRateArrivalCount = 64;
constexpr int kMinRandomRunCount = 16;
// Against a run of some length anywhere in the log, if it is no random loss.
constexpr double kMinRunLogOdds = 12.0;
// Heavy background loss: this share of the other routes' packets, in this many logged stripes.
constexpr double kMinBackgroundLossShare = 1.0 / 3;
constexpr int kBackgroundStripeCount = 256;

// Without the stripes to a leaf whose receipts are incomplete.
std::vector<metrics::StripeDeparture> list_departures(const Topology& topology,
                                                      const metrics::PathEvidence& evidence) {
  std::vector<metrics::StripeDeparture> departures;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    for (const metrics::StripeDeparture& departure : leaf_evidence.departures) {
      if (evidence.get_value(topology.get_location(departure.destination).leaf).receipts.size() <
          metrics::kMaxLoggedStripeCount) {
        departures.push_back(departure);
      }
    }
  }
  return departures;
}

}  // namespace

DeliveryLog::DeliveryLog(const Scenario& scenario, const ComponentIndex& components,
                         const metrics::PathEvidence& evidence)
    : components_(&components),
      buffer_packet_count_(static_cast<double>(scenario.fabric.port_buffer_size) /
                           (scenario.transport.mtu + kHeaderSize)),
      reaction_time_(
          std::max(scenario.fabric.get_unloaded_round_trip(),
                   compute_max_cable_skew(scenario) + 2 * scenario.hardware.nic_latency.max)),
      index_(components, {}) {
  // A stripe that arrives while a step ends has two receipts.
  std::unordered_map<std::uint64_t, metrics::StripeReceipt> receipts;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    period_ = std::max(period_, static_cast<double>(leaf_evidence.logging_period));
    for (const metrics::StripeReceipt& receipt : leaf_evidence.receipts) {
      metrics::StripeReceipt& sum = receipts[receipt.key];
      sum.time = std::min(sum.time, receipt.time);
      sum.arrived |= receipt.arrived;
      sum.marked |= receipt.marked;
    }
  }
  std::vector<metrics::StripeDeparture> departures =
      list_departures(components.get_topology(), evidence);
  const std::uint64_t stride = departures.size() / metrics::kMaxAnalyzedStripeCount + 1;
  period_ *= static_cast<double>(stride);
  std::erase_if(departures, [&](const metrics::StripeDeparture& departure) {
    return departure.key % stride != 0;
  });
  std::ranges::stable_sort(departures, {}, &metrics::StripeDeparture::time);
  std::vector<SampledRoute> routes;
  for (const metrics::StripeDeparture& departure : departures) {
    const metrics::StripeReceipt& receipt = receipts[departure.key];
    stripes_.push_back({.sent = departure.planes,
                        .lost = departure.planes & ~(receipt.arrived | receipt.marked),
                        .trimmed = receipt.marked & ~receipt.arrived,
                        .marked = receipt.marked,
                        .missing_size = departure.missing_size,
                        .arrival_time = receipt.time});
    routes.push_back({{departure.source, departure.destination, departure.spine, 0,
                       metrics::EvidenceKind::kLost, 1, departure.time, 0},
                      period_});
  }
  index_ = RouteIndex(components, std::move(routes));
  for (std::uint32_t index = 0; index < stripes_.size(); ++index) {
    SampledRoute route = get_route(index);
    visit_planes(stripes_[index].lost, [&](std::uint32_t plane) {
      route.plane = static_cast<std::uint8_t>(plane);
      bool has_overflow = false;
      components.visit_components(route, [&](std::uint32_t number) {
        const FaultTarget target = components.get_component(number).target;
        has_overflow = has_overflow ||
                       (!components.spans_planes(number) &&
                        (target == FaultTarget::kNicLink || target == FaultTarget::kFabricLink) &&
                        shows_overflow(index, number));
      });
      stripes_[index].unexplained |= has_overflow ? 0 : PlaneMask{1} << plane;
    });
  }
}

bool DeliveryLog::shows_overflow(std::uint32_t index, std::uint32_t number) const {
  const FabricConfig& fabric = components_->get_topology().get_config();
  const SampledRoute& route = get_route(index);
  // Without trimming, the marks of a longer span would explain a faulty link's losses too.
  const Picoseconds margin = (fabric.trimming ? reaction_time_ : fabric.get_unloaded_round_trip()) +
                             fabric.link_rate.compute_serialization_delay(fabric.port_buffer_size);
  const std::span<const std::uint32_t> indexes =
      find_stripes(number, {route.first_time - margin, route.first_time + margin});
  const std::ptrdiff_t position = std::ranges::lower_bound(indexes, index) - indexes.begin();
  const Component link = components_->get_component(number);
  const bool is_outbound = components_->is_outbound(link, route.observer, route.peer);
  // A small buffer overflows before it has marked many packets.
  const double min_marked_share =
      std::clamp(buffer_packet_count_ / kFullyMarkedPacketCount, kMinMarkedShare, kMaxMarkedShare);
  const auto has_signals = [&](std::ptrdiff_t first, std::ptrdiff_t end, std::ptrdiff_t stride) {
    DeliveryCounts counts;
    for (; first < std::min(end, std::ssize(indexes)); first += stride) {
      const SampledRoute& other = get_route(indexes[first]);
      if (components_->is_outbound(link, other.observer, other.peer) == is_outbound) {
        counts.add_stripe(stripes_[indexes[first]], components_->get_planes(number));
      }
    }
    return fabric.trimming ? counts.trimmed > kMinTrimmedShare * counts.get_arrived_count()
                           : counts.marked > min_marked_share * counts.get_arrived_count();
  };
  // A switch marks a packet as it leaves, so the marks are on packets that were sent earlier.
  return has_signals(std::max<std::ptrdiff_t>(position - kNeighborCount, 0),
                     position + kNeighborCount + 1, 1) ||
         has_signals(0, position, position / (8 * kNeighborCount) + 1);
}

bool DeliveryLog::may_hide_overflow(const SampledRoute& route) const {
  if (components_->get_topology().get_config().trimming || period_ == 1.0 ||
      buffer_packet_count_ >= kMinQueuedPacketCount * period_) {
    return false;
  }
  return components_->sum_traffic({.target = FaultTarget::kNic, .nic = route.peer})
             .marked_packets != 0;
}

std::vector<SampledRoute> DeliveryLog::list_unexplained_losses() const {
  const Picoseconds delay = get_detection_time(components_->get_topology().get_config());
  std::set<std::pair<NicId, NicId>> delivering_connections;
  std::vector<SampledRoute> routes;
  for (auto index = static_cast<std::uint32_t>(stripes_.size()); index-- != 0;) {
    SampledRoute route = get_route(index);
    route.first_time += delay;
    if (stripes_[index].lost != stripes_[index].sent) {
      delivering_connections.emplace(route.observer, route.peer);
    }
    // A run can end while the last retransmissions of a connection are in a queue.
    if (delivering_connections.contains({route.observer, route.peer})) {
      visit_planes(stripes_[index].unexplained, [&](std::uint32_t plane) {
        route.plane = static_cast<std::uint8_t>(plane);
        if (!may_hide_overflow(route)) {
          routes.push_back(route);
        }
      });
    }
  }
  std::ranges::reverse(routes);
  return routes;
}

DeliveryCounts DeliveryLog::count_packets(std::uint32_t number, TimeSpan span) const {
  const PlaneMask planes = components_->get_planes(number);
  DeliveryCounts counts;
  for (const std::uint32_t index : find_stripes(number, span)) {
    counts.add_stripe(stripes_[index], planes);
  }
  return counts;
}

bool DeliveryLog::has_background_loss(std::uint32_t number, Picoseconds start_time) const {
  // Loss on a plane or a leaf is the background of its links, so it must explain their runs.
  const FaultTarget target = components_->get_component(number).target;
  if (target == FaultTarget::kPlane || target == FaultTarget::kLeaf) {
    return false;
  }
  DeliveryCounts counts;
  for (const std::uint32_t index :
       find_stripes(0, {start_time, kNever}) | std::views::take(kBackgroundStripeCount)) {
    counts.add_stripe(stripes_[index], std::ranges::binary_search(find_stripes(number), index)
                                           ? ~components_->get_planes(number)
                                           : ~PlaneMask{0});
  }
  return counts.unexplained > kMinBackgroundLossShare * counts.sent;
}

// Outages raise the share of lost stripes, but hardly that of the arrivals that a loss follows. For
// random loss the two are equal.
bool DeliveryLog::is_random_loss(std::uint32_t number, TimeSpan span, int stripe_count) const {
  if (!has_background_loss(number, span.start)) {
    return false;
  }
  const PlaneMask planes = components_->get_planes(number);
  const auto is_likely_beside = [&](const auto& indexes) {
    int arrival_count = 0;
    int run_count = 0;
    bool follows_arrival = false;
    for (const std::uint32_t index : indexes) {
      const StripeDelivery& stripe = stripes_[index];
      if ((stripe.sent & ~stripe.lost & planes) != 0) {
        follows_arrival = true;
        if (++arrival_count == kRateArrivalCount) {
          break;
        }
      } else if ((stripe.unexplained & planes) != 0 && std::exchange(follows_arrival, false)) {
        ++run_count;
      }
    }
    return run_count >= kMinRandomRunCount &&
           stripe_count * -std::log(run_count / (arrival_count + 1.0)) <
               kMinRunLogOdds + std::log(stripes_.size());
  };
  return is_likely_beside(find_stripes(number, {span.end, kNever})) ||
         is_likely_beside(std::views::reverse(find_stripes(number, {Picoseconds{0}, span.start})));
}

bool DeliveryLog::has_independent_losses(std::uint32_t number) const {
  const PlaneMask planes = components_->get_planes(number);
  DeliveryCounts counts;        // From the first loss on.
  DeliveryCounts fault_counts;  // Up to the last.
  double run_count = 0.0;
  bool follows_loss = false;
  for (const std::uint32_t index : find_stripes(number)) {
    const StripeDelivery& stripe = stripes_[index];
    const bool has_loss = (stripe.lost & planes) != 0;
    if ((stripe.sent & planes) != 0 && (has_loss || counts.sent != 0.0)) {
      counts.add_stripe(stripe, planes);
      fault_counts = has_loss ? counts : fault_counts;
      run_count += has_loss && !follows_loss ? 1 : 0;
      follows_loss = has_loss;
    }
  }
  // Independent losses have lost * arrived / sent runs.
  return run_count >= kMinRandomRunCount &&
         2 * run_count * fault_counts.sent >= fault_counts.lost * fault_counts.get_arrived_count();
}

}  // namespace spray::report
