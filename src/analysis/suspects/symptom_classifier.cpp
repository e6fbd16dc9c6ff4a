#include "analysis/suspects/symptom_classifier.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

namespace spray::report {
namespace {

using metrics::EvidenceKind;

// Shares of a component's nominal traffic. Senders avoid a faulty one, which overloads others.
constexpr double kMinOverloadedTrafficShare = 1.015;
constexpr double kMaxAvoidedTrafficShare = 0.9;
// Senders avoid a long route that loses packets at its receivers too, but less than a faulty one.
constexpr double kMinSkewedTrafficShare = 0.5;
// A suspect has this many times the events of the same component in the median other plane.
constexpr double kMinPlaneRatio = 5.0;
constexpr double kMinAvoidedPlaneRatio = 3.0;
// One overflow of a queue can cause fewer events than this.
constexpr double kBurstEventCount = 16.0;
constexpr std::size_t kMinIndependentRouteCount = 3;
constexpr std::size_t kMinDeadSwitchHostCount = 4;  // That its lost packets went to.
// Queues and long cables make some packets late, and a queue delays one direction. A suspect has
// this share of its packets late if it is avoided or delays both directions, or else most of one.
constexpr double kMinLateShare = 0.05;
constexpr double kMinOneWayLateShare = 0.3;
// Late packets are those of one connection if it has this share; congestion adds a few others.
constexpr double kMinOneConnectionShare = 0.9;
// A NIC paces its own ports, so less suffices there: packets of several connections that
// are late by about a round trip, and far fewer in the other planes.
constexpr double kMinPortLateRoundTrips = 0.75;
constexpr double kMinPortLatePlaneRatio = 40.0;
// A component with fewer ECN marks than this share of its packets was not congested.
constexpr double kMinCongestedMarkShare = 0.01;
// A slow link has this many times the share of ECN marks that it has across all planes.
constexpr double kMinSlowMarkRatio = 1.5;
// The shares of a link's losses that fall into outages, if it is flapping and if it is down.
constexpr double kMinFlappingOutageShare = 0.05;
constexpr double kMinDownOutageShare = 0.3;
// A lossy link that most senders have retired is silent too, but then loses single packets.
constexpr std::uint64_t kMinOutageLossCount = 4;
// ECN marks on the packets of a lasting queue, and on those around an overflow.
constexpr double kMinStandingQueueMarkShare = 0.5;
constexpr double kMinOverflowMarkShare = 0.35;
// In units of the least excess delay. A queue can rise by a small step too, but then the other
// planes have queues as well.
constexpr double kMinSmallStep = 1.25;
constexpr double kMinConstantStep = 2.0;
constexpr double kMinLargeStep = 3.0;
constexpr double kMinSkewPlaneRatio = 15.0;
constexpr double kSkewSamplingError = 6.0;  // In sampled packets of another plane.
// Losses and duplicates have separate samples. A component that senders prefer must have more real
// losses than this share of its connections' declared ones.
constexpr double kLossSamplingError = 0.125;
// Fewer sampled packets give no share.
constexpr double kMinSampledPacketCount = 4;

double divide_counts(std::uint64_t count, std::uint64_t total_count) {
  return static_cast<double>(count) / static_cast<double>(std::max<std::uint64_t>(total_count, 1));
}

bool has_one_receiver(std::span<const SampledRoute> routes) {
  return std::ranges::all_of(
      routes, [&](const SampledRoute& route) { return route.peer == routes.front().peer; });
}

// Whether `routes` lead from several senders to one receiver. The last packet of a write is short,
// and takes the highest plane of its stripe, so small writes can fill that receiver's queue in the
// lowest plane alone.
bool is_fan_in(std::span<const SampledRoute> routes) {
  return has_one_receiver(routes) && std::ranges::any_of(routes, [&](const SampledRoute& route) {
           return route.observer != routes.front().observer;
         });
}

}  // namespace

SymptomClassifier::SymptomClassifier(const Scenario& scenario, const ComponentIndex& components,
                                     const StripeSample& stripes, const ArrivalSkews& skews,
                                     const RouteIndex& duplicates, const LossBalance& balance,
                                     const DeliveryChecks& checks)
    : components_(&components),
      topology_(&components.get_topology()),
      stripes_(&stripes),
      skews_(&skews),
      duplicates_(&duplicates),
      balance_(&balance),
      checks_(&checks),
      max_skew_(compute_max_cable_skew(scenario) + scenario.hardware.nic_latency.max -
                scenario.hardware.nic_latency.min),
      full_queue_delay_(scenario.fabric.link_rate.compute_serialization_delay(
          scenario.fabric.port_buffer_size + 2 * (scenario.transport.mtu + kHeaderSize))) {}

double SymptomClassifier::compute_traffic_share(std::uint32_t number) const {
  return static_cast<double>(
             components_->sum_traffic(components_->get_component(number)).data_packets) /
         components_->get_nominal_traffic(number);
}

double SymptomClassifier::compute_mark_share(std::uint32_t number) const {
  const metrics::LinkTraffic traffic = components_->sum_traffic(components_->get_component(number));
  return divide_counts(traffic.marked_packets, traffic.data_packets);
}

bool SymptomClassifier::has_excess_marks(std::uint32_t number) const {
  const double usual_share =
      std::max(compute_mark_share(components_->get_all_planes(number)), kMinCongestedMarkShare);
  return compute_mark_share(number) >= kMinSlowMarkRatio * usual_share;
}

double SymptomClassifier::compute_usual_count(std::uint32_t number, std::span<const TimeSpan> spans,
                                              const RouteIndex& index) const {
  const std::uint32_t all_planes = components_->get_all_planes(number);
  std::vector<double> counts;
  for (std::uint32_t plane = 0; plane < topology_->get_config().plane_count; ++plane) {
    if (number != all_planes && number != all_planes + 1 + plane) {
      double& count = counts.emplace_back();
      for (const TimeSpan& span : spans) {
        count += index.count_events(all_planes + 1 + plane, span);
      }
    }
  }
  std::ranges::sort(counts);
  return counts.empty() ? 0.0 : counts[counts.size() / 2];
}

std::vector<TimeSpan> SymptomClassifier::list_burst_spans(std::span<const SampledRoute> routes,
                                                          Picoseconds margin) const {
  std::vector<TimeSpan> spans;
  for (const std::span<const SampledRoute> burst :
       split_into_bursts(routes, topology_->get_config())) {
    spans.push_back({burst.front().first_time - margin, burst.back().first_time + margin});
  }
  return spans;
}

// A wide component has events before its fault too: about as many as in the other planes.
Picoseconds SymptomClassifier::find_onset_time(std::uint32_t number,
                                               std::span<const SampledRoute> routes,
                                               const RouteIndex& index) const {
  if (routes.front().kind == EvidenceKind::kSkewed) {
    return routes.front().first_time;
  }
  // The minimum of a cumulative sum, among the events 0, 1, 2, 4 and so on.
  std::size_t onset = 0;
  double min_surplus = 0.0;
  for (std::size_t count = 1; 2 * count < routes.size(); count *= 2) {
    const double surplus =
        static_cast<double>(count) -
        kMinAvoidedPlaneRatio *
            compute_usual_count(number, list_burst_spans(routes.first(count + 1), Picoseconds{0}),
                                index);
    if (surplus < min_surplus) {
      min_surplus = surplus;
      onset = count;
    }
  }
  return routes[onset].first_time;
}

bool SymptomClassifier::is_faulty(std::uint32_t number, std::span<const SampledRoute> routes,
                                  const RouteIndex& index) const {
  const EvidenceKind kind = routes.front().kind;
  if (!components_->is_hardware(number) || is_port_event(kind) || kind == EvidenceKind::kCorrupt) {
    return components_->is_hardware(number);
  }
  const double count = sum_events(routes);
  const FabricConfig& fabric = topology_->get_config();
  const std::uint32_t all_planes = components_->get_all_planes(number);
  const Component component = components_->get_component(number);
  const double traffic_share = compute_traffic_share(number);
  if (is_refuted(number, routes, traffic_share)) {
    return false;
  }
  if (number == all_planes || fabric.plane_count == 1 || fabric.nic_ports == NicPorts::kOnePlane) {
    // No other plane carries the same traffic.
    return (kind == EvidenceKind::kLost || kind == EvidenceKind::kStripeLost) &&
           has_losses_without_congestion(number, routes, index) &&
           (number != all_planes || !checks_->has_lossless_planes(number, routes));
  }
  if (kind == EvidenceKind::kStripeLost ||
      (component.nic == Component::kAny && has_common_receiver(routes, count, index))) {
    return false;
  }
  const Picoseconds margin = kCongestionDetectionTimes * get_detection_time(fabric);
  const double usual_count = compute_usual_count(number, list_burst_spans(routes, margin), index);
  if (kind == EvidenceKind::kSkewed) {
    const double plane_ratio = count / (usual_count + kSkewSamplingError * routes.front().scale);
    return has_delay_step(number, routes, plane_ratio, traffic_share);
  }
  if (kind == EvidenceKind::kLate) {
    // Senders also find the packets of long cables late, which the sampled arrivals allow for.
    const TimeSpan span{routes.front().first_time - compute_loss_declaration_delay(fabric), kNever};
    return traffic_share < kMinOverloadedTrafficShare && count >= kMinPlaneRatio * usual_count &&
           !skews_->is_undelayed(number, span) &&
           is_delaying(component, routes, usual_count, traffic_share < kMaxAvoidedTrafficShare);
  }
  return has_excess_losses(number, routes, usual_count, traffic_share);
}

bool SymptomClassifier::has_excess_losses(std::uint32_t number,
                                          std::span<const SampledRoute> routes, double usual_count,
                                          double traffic_share) const {
  const EvidenceKind kind = routes.front().kind;
  const double count = sum_events(routes);
  const FabricConfig& fabric = topology_->get_config();
  const Component component = components_->get_component(number);
  // A few losses on one or two routes are one late ACK or one overflow.
  if (routes.size() < kMinIndependentRouteCount && count < kBurstEventCount) {
    return false;
  }
  if (is_caused_by_late_acks(routes, traffic_share) ||
      is_receiver_overflow(component, routes, traffic_share < kMaxAvoidedTrafficShare)) {
    return false;
  }
  // The queue of a slow link overflows too, but again and again, although senders avoid it.
  if (!fabric.trimming && (traffic_share >= kMaxAvoidedTrafficShare || count < kBurstEventCount) &&
      find_concurrent_mark_share(number, routes) >= kMinOverflowMarkShare) {
    return false;
  }
  if (!fabric.trimming &&
      ((count < kBurstEventCount && checks_->has_similar_losses_in_other_planes(number, routes)) ||
       (traffic_share >= kMinSkewedTrafficShare &&
        checks_->is_cable_skew_overflow(number, routes)))) {
    return false;
  }
  if (traffic_share < kMaxAvoidedTrafficShare) {
    return count >= kMinAvoidedPlaneRatio * usual_count;
  }
  // Duplicates show that the packets were only late.
  const bool has_queue = compute_mark_share(number) >= kMinCongestedMarkShare ||
                         2 * duplicates_->count_events(number) >= count;
  const bool is_overloaded = traffic_share >= kMinOverloadedTrafficShare;
  const bool may_be_overflow = count < kBurstEventCount + duplicates_->count_events(number)
                                   ? has_queue || is_overloaded
                                   : has_queue && is_overloaded && !fabric.trimming;
  return kind == EvidenceKind::kLost &&
         count >= kMinPlaneRatio * (fabric.trimming ? usual_count : 2 * usual_count) &&
         !may_be_overflow;
}

PlaneMask SymptomClassifier::find_dead_planes(std::uint32_t number,
                                              std::span<const SampledRoute> routes) const {
  const EvidenceKind kind = routes.front().kind;
  const double count = sum_events(routes);
  if (components_->is_hardware(number) ||
      (kind != EvidenceKind::kLost && kind != EvidenceKind::kStripeLost) ||
      !checks_->is_too_sparse(routes)) {
    return 0;
  }
  std::map<std::uint32_t, double> plane_counts;
  std::map<NicId, double> receiver_counts;
  std::set<std::uint32_t> hosts;
  double congested_count = 0.0;
  double duplicate_count = 0.0;
  for (const SampledRoute& route : routes) {
    plane_counts[route.plane] += route.estimate_count();
    receiver_counts[route.peer] += route.estimate_count();
    hosts.insert(route.peer / topology_->get_config().nics_per_host);
  }
  for (const auto& [receiver, receiver_count] : receiver_counts) {
    // A retransmission takes another route.
    duplicate_count += duplicates_->count_events(
        components_->get_nic_number(receiver),
        {routes.front().first_time,
         routes.back().first_time + compute_loss_declaration_delay(topology_->get_config())});
    // With trimming, only an incast loses packets.
    const bool may_overflow =
        !topology_->get_config().trimming || kBurstEventCount * receiver_count > count;
    congested_count += may_overflow && !is_uncongested(receiver) ? receiver_count : 0.0;
  }
  // A few stopped hosts also silence the links that lead to them.
  if (hosts.size() < kMinDeadSwitchHostCount || count <= 4 * duplicate_count) {
    return 0;
  }
  const bool is_certain = kind == EvidenceKind::kStripeLost &&
                          std::ranges::all_of(receiver_counts, [&](const auto& entry) {
                            return is_uncongested(entry.first);
                          });
  PlaneMask planes = 0;
  for (const auto& [plane, plane_count] : plane_counts) {
    if (plane_count >=
            std::max(kBurstEventCount, count / 2 / static_cast<double>(plane_counts.size())) &&
        (is_certain ||
         classify_losses(components_->get_component(number + 1 + plane)) != Symptom::kLossy)) {
      planes |= PlaneMask{1} << plane;
    }
  }
  return 2 * congested_count < count && std::popcount(planes) > 1 ? planes : 0;
}

bool SymptomClassifier::is_refuted(std::uint32_t number, std::span<const SampledRoute> routes,
                                   double traffic_share) const {
  const EvidenceKind kind = routes.front().kind;
  const bool is_avoided = traffic_share < kMaxAvoidedTrafficShare;
  const bool is_delay = kind == EvidenceKind::kLate || kind == EvidenceKind::kSkewed;
  if (!is_delay && !checks_->has_only_congestion_losses(number, routes)) {
    return false;
  }
  if (components_->spans_planes(number)) {
    return !is_delay;
  }
  if (checks_->has_larger_packets(number, traffic_share)) {
    return true;
  }
  if (is_delay) {
    // A component that takes over the load of dead ones queues it.
    return traffic_share > kMinFailoverTrafficShare ||
           (!is_avoided && checks_->is_within_queue_skew(number, routes));
  }
  // An incast's control packets can hold back the data of some of its routes for a moment.
  if (kind == EvidenceKind::kOutage && topology_->get_config().trimming && is_fan_in(routes) &&
      sum_events(routes) < kBurstEventCount) {
    return true;
  }
  // Senders avoid a delayed link and declare its packets lost. A slow one has a standing queue.
  const double spurious_count = balance_->sum_connections(routes).spurious;
  const bool is_late =
      2 * checks_->estimate_loss_count(number, routes) <= sum_events(routes) &&
      8 * std::max(spurious_count, duplicates_->count_events(number)) >= sum_events(routes);
  // One overflow can take a whole window from one or two routes, which looks like an outage.
  return !is_avoided || (!is_late && !has_excess_marks(number) &&
                         (routes.size() < kMinIndependentRouteCount ||
                          classify_losses(components_->get_component(number)) == Symptom::kLossy));
}

bool SymptomClassifier::has_losses_without_congestion(std::uint32_t number,
                                                      std::span<const SampledRoute> routes,
                                                      const RouteIndex& index) const {
  const double count = sum_events(routes);
  const double duplicate_count = duplicates_->count_events(number);
  const auto uncongested_count = std::ranges::count_if(
      routes, [&](const SampledRoute& route) { return is_uncongested(route.peer); });
  if (2 * uncongested_count <= std::ssize(routes)) {
    return count > 4 * duplicate_count && topology_->get_config().trimming &&
           (is_silent(number, routes) || has_lossy_sender(number, routes, index) ||
            classify_losses(components_->get_component(number)) == Symptom::kDown) &&
           !has_common_receiver(routes, count, index);
  }
  if (routes.front().kind == EvidenceKind::kStripeLost) {
    // An outage in one direction drops the ACKs of a window that arrived, but then nothing arrives.
    return count > 4 * duplicate_count ||
           (2 * count > 3 * duplicate_count && is_silent(number, routes));
  }
  // A fault that drops single packets drops ACKs too, and each of those duplicates a whole stripe.
  // That gives about as many duplicates as losses.
  return 4 * count > duplicate_count && 2 * balance_->sum_connections(routes).spurious < count;
}

// Congestion drops the packets of all senders to one receiver, and not those of one sender to
// several receivers.
bool SymptomClassifier::has_lossy_sender(std::uint32_t number, std::span<const SampledRoute> routes,
                                         const RouteIndex& index) const {
  const Component component = components_->get_component(number);
  if (!components_->spans_planes(number)) {
    return false;
  }
  std::set<NicId> receivers;
  double sent_count = 0.0;
  for (const SampledRoute& route : routes) {
    if (route.observer == component.nic ||
        route.observer / topology_->get_config().nics_per_host == component.host) {
      receivers.insert(route.peer);
      sent_count += route.estimate_count();
    }
  }
  const double expected_count = (sum_events(index.get_routes()) - index.count_events(number)) *
                                components_->get_nominal_traffic(number) /
                                components_->get_nominal_traffic(0);
  return receivers.size() >= kMinIndependentRouteCount &&
         sent_count >=
             kBurstEventCount + kMinPlaneRatio * expected_count + duplicates_->count_events(number);
}

bool SymptomClassifier::is_caused_by_late_acks(std::span<const SampledRoute> routes,
                                               double traffic_share) const {
  const double count = sum_events(routes);
  // Senders avoid a route whose own packets are late.
  if (traffic_share < kMaxAvoidedTrafficShare && !is_fan_in(routes)) {
    return false;
  }
  const auto [declared_count, spurious_count] = balance_->sum_connections(routes);
  const double error =
      traffic_share >= kMinOverloadedTrafficShare ? kLossSamplingError * declared_count : 0.0;
  return 2 * (declared_count - spurious_count - error) < count;
}

bool SymptomClassifier::is_receiver_overflow(const Component& component,
                                             std::span<const SampledRoute> routes,
                                             bool is_avoided) const {
  if (!has_one_receiver(routes) || classify_losses(component) != Symptom::kLossy) {
    return false;
  }
  const FabricConfig& fabric = topology_->get_config();
  const NicId receiver = routes.front().peer;
  // One overflow can take a window of one connection from one plane.
  if (!fabric.trimming && !is_avoided && !is_fan_in(routes) && !is_uncongested(receiver) &&
      routes.back().first_time - routes.front().first_time < get_detection_time(fabric)) {
    return true;
  }
  // With trimming, a full queue can still delay every answer, which looks like a short outage.
  return (!fabric.trimming || routes.front().kind == EvidenceKind::kOutage) &&
         has_full_queue(receiver, component.plane);
}

bool SymptomClassifier::has_common_receiver(std::span<const SampledRoute> routes, double count,
                                            const RouteIndex& index) const {
  return index.count_events(components_->get_nic_number(routes.front().peer)) >
             kMinPlaneRatio * count &&
         has_one_receiver(routes);
}

bool SymptomClassifier::has_full_queue(NicId receiver, std::uint32_t plane) const {
  const std::uint32_t nic_number = components_->get_nic_number(receiver);
  return compute_mark_share(nic_number + 1 + plane) >=
         std::clamp(kMinSlowMarkRatio * compute_mark_share(nic_number), kMinCongestedMarkShare,
                    kMinOverflowMarkShare);
}

bool SymptomClassifier::is_silent(std::uint32_t number,
                                  std::span<const SampledRoute> routes) const {
  const Picoseconds detection_time = get_detection_time(topology_->get_config());
  double arrived_count = 0.0;
  for (const std::span<const SampledRoute> burst :
       split_into_bursts(routes, topology_->get_config())) {
    // The first half of the losses can be of packets that were sent while others still arrived,
    // and the last tenth can be declared after the component works again.
    const TimeSpan span{burst[burst.size() / 2].first_time - detection_time,
                        burst[burst.size() * 9 / 10].first_time - detection_time / 2};
    for (const std::uint32_t index : stripes_->find_stripes(number, span)) {
      // A trimmed header has crossed the component too.
      const metrics::SampledStripe& stripe = *stripes_->get_stripes()[index];
      arrived_count += stripes_->get_route(index).scale *
                       std::popcount<transport::MemberMask>(stripe.arrived | stripe.marked);
    }
  }
  // A few single losses prove nothing if too few stripes were sampled.
  const double count = sum_events(routes);
  return routes.front().kind != EvidenceKind::kCorrupt && 4 * arrived_count < count &&
         (routes.front().kind == EvidenceKind::kStripeLost ||
          count >=
              std::min(stripes_->get_mean_scale(), components_->get_nominal_traffic(number) / 4));
}

bool SymptomClassifier::is_uncongested(NicId receiver) const {
  const metrics::LinkTraffic traffic =
      components_->sum_traffic({.target = FaultTarget::kNic, .nic = receiver});
  return divide_counts(traffic.marked_packets, traffic.data_packets) < kMinCongestedMarkShare;
}

std::optional<double> SymptomClassifier::find_concurrent_mark_share(
    std::uint32_t number, std::span<const SampledRoute> routes) const {
  const Component component = components_->get_component(number);
  const Picoseconds detection_time = get_detection_time(topology_->get_config());
  std::array<Picoseconds, 2> next_times{};  // By direction; each stripe counts once.
  double packet_count = 0.0;
  double marked_count = 0.0;
  for (const SampledRoute& route : routes) {
    const bool direction = components_->is_outbound(component, route.observer, route.peer);
    const Picoseconds next_time =
        std::exchange(next_times.at(direction ? 1 : 0), route.first_time + Picoseconds{1});
    for (const std::uint32_t index : stripes_->find_stripes(
             number, {std::max(route.first_time - detection_time, next_time), route.first_time})) {
      const metrics::SampledStripe& stripe = *stripes_->get_stripes()[index];
      if (stripe.has_arrived(component.plane) &&
          components_->is_outbound(component, stripe.source, stripe.destination) == direction) {
        packet_count += 1;
        marked_count += stripe.marked >> stripe.get_member_index(component.plane) & 1;
      }
    }
  }
  return packet_count < kMinSampledPacketCount ? std::nullopt
                                               : std::optional(marked_count / packet_count);
}

bool SymptomClassifier::has_delay_step(std::uint32_t number, std::span<const SampledRoute> routes,
                                       double plane_ratio, double traffic_share) const {
  const bool is_avoided = traffic_share < kMaxAvoidedTrafficShare;
  if (plane_ratio < kMinAvoidedPlaneRatio ||
      (!is_avoided && find_concurrent_mark_share(number, routes) >= kMinStandingQueueMarkShare)) {
    return false;
  }
  const ArrivalSkews::DelayStep step = skews_->find_delay_step(number);
  const std::chrono::duration<double> unit = skews_->get_min_excess_delay();
  const double level = step.level / unit;
  const double rise = std::min(step.rise / unit, level);
  // At full load any excess traffic builds a queue, whereas a slow component with a queue carries
  // less than its nominal traffic.
  const bool is_overloaded =
      traffic_share >= (has_excess_marks(number) ? 1.0 : kMinOverloadedTrafficShare);
  if (plane_ratio >= kMinSkewPlaneRatio) {
    // The queues that a brief delay leaves behind have marks too.
    if (step.is_constant() && traffic_share < kMinOverloadedTrafficShare &&
        level >= kMinConstantStep) {
      return true;
    }
    return is_overloaded ? rise >= kMinLargeStep
                         : level >= kMinLargeStep || (level >= kMinSmallStep && rise >= 1);
  }
  return !is_overloaded && rise >= (is_avoided ? kMinSmallStep : kMinLargeStep);
}

bool SymptomClassifier::is_delaying(const Component& component,
                                    std::span<const SampledRoute> routes, double usual_count,
                                    bool is_avoided) const {
  EventTotals events;
  double outbound_count = 0.0;
  std::map<std::pair<NicId, NicId>, double> connections;  // Their events.
  for (const SampledRoute& route : routes) {
    events.add_route(route);
    connections[{route.observer, route.peer}] += route.estimate_count();
    outbound_count += components_->is_outbound(component, route.observer, route.peer)
                          ? route.estimate_count()
                          : 0.0;
  }
  const double count = events.get_count(EvidenceKind::kLate);
  const auto packet_count = static_cast<double>(components_->sum_traffic(component).data_packets);
  // One connection that does not avoid the component keeps whatever queue it once had there.
  const bool has_one_connection = std::ranges::any_of(connections, [&](const auto& entry) {
    return entry.second >= kMinOneConnectionShare * count;
  });
  const FabricConfig& fabric = topology_->get_config();
  const Picoseconds max_queueing_delay =
      is_fan_in(routes) ? full_queue_delay_
                        : fabric.link_rate.compute_serialization_delay(
                              has_one_connection && !is_avoided ? fabric.port_buffer_size / 2 : 0);
  const std::chrono::duration<double, std::nano> excess_delay{events.get_mean_excess_delay_ns()};
  if (excess_delay <= max_skew_ + max_queueing_delay) {
    return false;
  }
  const bool is_one_way = (component.nic != Component::kAny || component.leaf != Component::kAny) &&
                          std::min(outbound_count, count - outbound_count) < kBurstEventCount;
  // A port also carries less if a fault at its peers is avoided.
  const bool is_link_avoided = is_avoided && component.spine != Component::kAny;
  return count >= (is_one_way && !is_link_avoided ? kMinOneWayLateShare : kMinLateShare) *
                      packet_count ||
         (component.nic != Component::kAny && connections.size() > 2 &&
          outbound_count >= kBurstEventCount &&
          count >= kMinPortLatePlaneRatio * std::max(usual_count, 1.0) &&
          excess_delay >= kMinPortLateRoundTrips * fabric.get_unloaded_round_trip());
}

Symptom SymptomClassifier::classify_losses(const Component& component) const {
  metrics::LinkOutages sum;
  std::uint64_t link_count = 0;
  const std::vector<metrics::LinkId> links = components_->list_links(component);
  for (const metrics::LinkId& link : links) {
    const metrics::LinkOutages& outages = components_->get_outages(link);
    sum.merge(outages);
    link_count += outages.outage_count != 0 ? 1 : 0;
  }
  const double outage_share = divide_counts(sum.outage_loss_count, sum.loss_count);
  // The outage of one plane is none of a NIC or a host.
  if (sum.outage_loss_count < kMinOutageLossCount * sum.outage_count ||
      (component.plane == Component::kAny && 2 * link_count <= links.size())) {
    return Symptom::kLossy;
  }
  if (outage_share >= kMinDownOutageShare && 2 * sum.outage_count < 3 * link_count) {
    return Symptom::kDown;
  }
  return outage_share >= kMinFlappingOutageShare ? Symptom::kFlapping : Symptom::kLossy;
}

Symptom SymptomClassifier::classify_events(std::uint32_t number,
                                           std::span<const SampledRoute> routes,
                                           const EventTotals& events) const {
  if (events.get_count(EvidenceKind::kPortDown) > 0) {
    return events.has_repeated_port_outage ? Symptom::kFlapping : Symptom::kDown;
  }
  if (events.get_count(EvidenceKind::kPortSlow) > 0) {
    return Symptom::kSlow;
  }
  // The queue of a slow link overflows too, but causes no outage.
  const Component component = components_->get_component(number);
  // The links' own counts include the outages of wider faults.
  const bool has_own_outage =
      component.plane == Component::kAny || events.get_count(EvidenceKind::kOutage) > 0;
  const Symptom loss_symptom = has_own_outage ? classify_losses(component) : Symptom::kLossy;
  // Only losses reveal a component that spans the planes.
  if (component.plane == Component::kAny) {
    return loss_symptom == Symptom::kLossy && is_silent(number, routes) ? Symptom::kDown
                                                                        : loss_symptom;
  }
  if (routes.front().kind == EvidenceKind::kCorrupt ||
      events.get_loss_count() >
          events.get_count(EvidenceKind::kDuplicate) +
              (loss_symptom == Symptom::kLossy ? events.get_count(EvidenceKind::kLate) : 0.0)) {
    return loss_symptom;
  }
  return has_excess_marks(number) ? Symptom::kSlow : Symptom::kDelayed;
}

}  // namespace spray::report
