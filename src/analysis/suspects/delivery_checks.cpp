#include "analysis/suspects/delivery_checks.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "analysis/suspects/arrival_skew.hpp"

namespace spray::report {
namespace {

// A sample that should have fewer lost stripes than this refutes nothing.
constexpr double kMinExpectedLossCount = 6.0;
constexpr double kMinSparsePeriod = 8.0;
// A fault causes at least this share of the losses that are declared on it.
constexpr double kMinUnexplainedShare = 1.0 / 16;
// Without trimming, the marks of a small buffer leave some of its overflows unexplained.
constexpr double kMinUntrimmedUnexplainedShare = 1.0 / 8;
// Of a component's losses, if they are those of one connection.
constexpr double kMinOneConnectionLossShare = 0.9;
// Fewer logged stripes with an unexplained loss name nothing.
constexpr int kMinLossyStripeCount = 6;
constexpr double kMinConsecutiveLossCount = 3.0;
// A faulty component has this many times the logged losses, or the unexplained ones, of the worst
// component of its kind in the median other plane.
constexpr double kMinWorstLossRatio = 4.0;
// Of a receiver's ports around a loss, if unequal cables overflow its queues.
constexpr double kMinMarkedPortShare = 0.45;
// Such overflows leave fewer of a component's losses unexplained than this number or this share.
constexpr double kMaxSkewUnexplainedCount = 32.0;
constexpr double kMaxSkewUnexplainedShare = 0.25;
// They drop this many times the component's packets in the other planes together.
constexpr double kMinSkewOtherLossRatio = 2.0;
// A component with fewer logged packets has the packet sizes of its plane.
constexpr double kMinSizedPacketCount = 32.0;
// A plane whose packets are this much larger than the mean is not avoided for a fault if it has
// this share of its nominal bytes.
constexpr double kMinUnevenSizeRatio = 1.01;
constexpr double kMinBalancedByteShare = 0.85;
// The queues of the planes differ by up to this many times the shortest: at one receiver, and if
// the late packets go to several.
constexpr double kMaxIncastSkewRatio = 2.0;
constexpr double kMaxQueueSkewRatio = 1.0;

}  // namespace

DeliveryChecks::DeliveryChecks(const Scenario& scenario, const ComponentIndex& components,
                               const DeliveryLog& log)
    : components_(&components),
      log_(&log),
      min_unexplained_share_(scenario.fabric.trimming ? kMinUnexplainedShare
                                                      : kMinUntrimmedUnexplainedShare),
      wire_size_(scenario.transport.mtu + kHeaderSize),
      max_skew_(compute_max_cable_skew(scenario)),
      max_latency_(scenario.fabric.get_unloaded_round_trip() / 2 +
                   scenario.fabric.link_rate.compute_serialization_delay(
                       4 * (scenario.transport.mtu + kHeaderSize)) +
                   compute_max_cable_skew(scenario) + scenario.hardware.nic_latency.max) {}

std::vector<std::uint32_t> DeliveryChecks::list_stripes(
    std::uint32_t number, std::span<const SampledRoute> routes) const {
  const FabricConfig& fabric = components_->get_topology().get_config();
  std::set<std::pair<NicId, NicId>> connections;
  for (const SampledRoute& route : routes) {
    connections.emplace(route.observer, route.peer);
  }
  const bool is_sampled =
      std::ranges::any_of(routes, [](const SampledRoute& route) { return route.scale > 1.0; });
  const Picoseconds delay = compute_loss_declaration_delay(fabric);
  std::vector<std::uint32_t> indexes;
  Picoseconds next_time{0};
  for (const std::span<const SampledRoute> burst : split_into_bursts(routes, fabric)) {
    const TimeSpan span{std::max(burst.front().first_time - delay, next_time),
                        burst.back().first_time + 2 * get_detection_time(fabric)};
    next_time = span.end + Picoseconds{1};
    std::ranges::copy_if(log_->find_stripes(number, span), std::back_inserter(indexes),
                         [&](std::uint32_t index) {
                           const SampledRoute& route = log_->get_route(index);
                           return is_sampled || connections.contains({route.observer, route.peer});
                         });
  }
  return indexes;
}

DeliveryCounts DeliveryChecks::count_packets(std::uint32_t number,
                                             std::span<const SampledRoute> routes) const {
  // The losses of a NIC or a host in its other planes can be those of another fault.
  PlaneMask planes = 0;
  for (const SampledRoute& route : routes) {
    planes |= PlaneMask{1} << route.plane;
  }
  DeliveryCounts counts;
  for (const std::uint32_t index : list_stripes(number, routes)) {
    counts.add_stripe(log_->get_stripes()[index], planes);
  }
  return counts;
}

bool DeliveryChecks::is_too_sparse(std::span<const SampledRoute> routes) const {
  return log_->get_period() >= kMinSparsePeriod &&
         sum_events(routes) <
             2 * kMinExpectedLossCount * transport::kMaxStripeSize * log_->get_period();
}

bool DeliveryChecks::has_only_congestion_losses(std::uint32_t number,
                                                std::span<const SampledRoute> routes) const {
  const DeliveryCounts counts = count_packets(number, routes);
  const double expected_count = sum_events(routes) / log_->get_period();
  const double stripe_size =
      routes.front().kind == metrics::EvidenceKind::kStripeLost ? transport::kMaxStripeSize : 1.0;
  return counts.sent > 0.0 &&
         (log_->get_period() == 1.0 || expected_count >= kMinExpectedLossCount * stripe_size) &&
         counts.unexplained <
             kMinUnexplainedShare * std::max(expected_count, components_->spans_planes(number)
                                                                 ? 2 * counts.lost
                                                                 : 0.0);
}

bool DeliveryChecks::has_long_outage(std::uint32_t number,
                                     std::span<const std::uint32_t> indexes) const {
  const Picoseconds min_duration = get_detection_time(components_->get_topology().get_config());
  const PlaneMask planes = components_->get_planes(number);
  Picoseconds start_time{0};
  int loss_count = 0;
  for (const std::uint32_t index : indexes) {
    const StripeDelivery& stripe = log_->get_stripes()[index];
    const Picoseconds time = log_->get_route(index).first_time;
    if ((stripe.lost & planes) != 0) {
      start_time = loss_count++ == 0 ? time : start_time;
      if (loss_count >= kMinLossyStripeCount && time - start_time > min_duration) {
        return true;
      }
    } else if ((stripe.sent & planes) != 0) {
      loss_count = 0;
    }
  }
  return false;
}

bool DeliveryChecks::has_similar_losses_in_other_planes(
    std::uint32_t number, std::span<const SampledRoute> routes) const {
  const std::vector<std::uint32_t> indexes = list_stripes(number, routes);
  if (indexes.empty() || has_long_outage(number, indexes)) {
    return false;
  }
  const TimeSpan span{log_->get_route(indexes.front()).first_time,
                      log_->get_route(indexes.back()).first_time};
  std::set<NicId> receivers;
  for (const SampledRoute& route : routes) {
    receivers.insert(route.peer);
  }
  const Component component = components_->get_component(number);
  std::map<std::uint32_t, DeliveryCounts> losses;  // By component number.
  for (const std::uint32_t index : log_->find_stripes(0, span)) {
    const StripeDelivery& stripe = log_->get_stripes()[index];
    SampledRoute route = log_->get_route(index);
    if (stripe.lost == 0 || !receivers.contains(route.peer)) {
      continue;
    }
    visit_planes(stripe.lost, [&](std::uint32_t plane) {
      route.plane = static_cast<std::uint8_t>(plane);
      components_->visit_components(route, [&](std::uint32_t other) {
        if (!components_->spans_planes(other) &&
            components_->get_component(other).target == component.target) {
          losses[other].add_stripe(stripe, PlaneMask{1} << plane);
        }
      });
    });
  }
  const auto compute_median_maximum = [&](double DeliveryCounts::*field) {
    std::vector<double> maxima(components_->get_topology().get_config().plane_count);
    for (const auto& [other, counts] : losses) {
      double& maximum = maxima[components_->get_component(other).plane];
      maximum = std::max(maximum, counts.*field);
    }
    maxima.erase(maxima.begin() + component.plane);
    std::ranges::sort(maxima);
    return maxima.empty() ? 0.0 : maxima[maxima.size() / 2];
  };
  const DeliveryCounts counts = losses[number];
  return counts.lost < kMinWorstLossRatio * compute_median_maximum(&DeliveryCounts::lost) &&
         counts.unexplained <
             kMinWorstLossRatio * (compute_median_maximum(&DeliveryCounts::unexplained) + 1);
}

bool DeliveryChecks::is_cable_skew_overflow(std::uint32_t number,
                                            std::span<const SampledRoute> routes) const {
  const FabricConfig& fabric = components_->get_topology().get_config();
  const Picoseconds drain_time =
      fabric.link_rate.compute_serialization_delay(fabric.port_buffer_size);
  const FaultTarget target = components_->get_component(number).target;
  if (fabric.trimming || drain_time >= max_skew_ || components_->spans_planes(number) ||
      target == FaultTarget::kPlane || target == FaultTarget::kLeaf) {
    return false;
  }
  const std::vector<std::uint32_t> indexes = list_stripes(number, routes);
  double port_count = 0.0;
  double marked_port_count = 0.0;
  double loss_count = 0.0;
  double unexplained_count = 0.0;
  for (const std::uint32_t index : indexes) {
    if ((log_->get_stripes()[index].lost & components_->get_planes(number)) == 0) {
      continue;
    }
    loss_count += 1;
    unexplained_count +=
        (log_->get_stripes()[index].unexplained & components_->get_planes(number)) != 0 ? 1 : 0;
    const SampledRoute& route = log_->get_route(index);
    PlaneMask sent_planes = 0;
    PlaneMask marked_planes = 0;
    for (const std::uint32_t other_index :
         log_->find_stripes(components_->get_nic_number(route.peer),
                            {route.first_time - max_skew_, route.first_time + max_skew_})) {
      if (log_->get_route(other_index).peer == route.peer) {
        sent_planes |= log_->get_stripes()[other_index].sent;
        marked_planes |= log_->get_stripes()[other_index].marked;
      }
    }
    port_count += std::popcount(sent_planes);
    marked_port_count += std::popcount(marked_planes);
  }
  // Every plane has unequal cables, so the other planes must have lost packets too.
  const double other_loss_count =
      log_->count_packets(0).lost -
      log_->count_packets(number - components_->get_all_planes(number)).lost;
  return marked_port_count > kMinMarkedPortShare * port_count &&
         unexplained_count <
             std::max(kMaxSkewUnexplainedCount, kMaxSkewUnexplainedShare * loss_count) &&
         other_loss_count >= kMinSkewOtherLossRatio * log_->count_packets(number).lost &&
         !has_long_outage(number, indexes);
}

bool DeliveryChecks::has_lossless_planes(std::uint32_t number,
                                         std::span<const SampledRoute> routes) const {
  PlaneMask sent_planes = 0;
  PlaneMask lost_planes = 0;
  int loss_count = 0;
  for (const std::uint32_t index : list_stripes(number, routes)) {
    const StripeDelivery& stripe = log_->get_stripes()[index];
    sent_planes |= stripe.sent;
    lost_planes |= stripe.lost;
    loss_count += std::popcount(stripe.lost);
  }
  return loss_count > 2 * std::popcount(sent_planes) &&
         2 * std::popcount(lost_planes) <= std::popcount(sent_planes);
}

bool DeliveryChecks::has_lossy_receivers(std::uint32_t number,
                                         std::span<const SampledRoute> routes) const {
  const FabricConfig& fabric = components_->get_topology().get_config();
  const Picoseconds margin = log_->get_reaction_time() / 2;
  const auto has_lossy_receiver = [&](const SampledRoute& route) {
    const Picoseconds send_time = route.first_time - get_detection_time(fabric);
    DeliveryCounts counts;
    for (const std::uint32_t index : log_->find_stripes(components_->get_nic_number(route.peer),
                                                        {send_time - margin, send_time + margin})) {
      SampledRoute other = log_->get_route(index);
      other.plane = route.plane;
      if (other.peer == route.peer && !components_->is_on_route(number, other)) {
        counts.add_stripe(log_->get_stripes()[index], PlaneMask{1} << route.plane);
      }
    }
    return counts.lost >= kMinExpectedLossCount && counts.lost > counts.get_arrived_count();
  };
  constexpr std::size_t kSampleSize = 64;
  int majority = 0;
  for (std::size_t index = 0; index < routes.size(); index += routes.size() / kSampleSize + 1) {
    majority += has_lossy_receiver(routes[index]) ? 1 : -1;
  }
  return majority > 0;
}

bool DeliveryChecks::is_lossy(std::uint32_t number, std::span<const SampledRoute> routes) const {
  PlaneMask planes = 0;
  std::set<Picoseconds> times;
  for (const SampledRoute& route : routes) {
    planes |= PlaneMask{1} << route.plane;
    times.insert(route.first_time);
  }
  const DeliveryCounts counts = log_->count_packets(number);
  return times.size() >= kMinLossyStripeCount &&
         (!components_->spans_planes(number) ||
          2 * std::popcount(planes) >
              std::min<int>(components_->get_topology().get_config().plane_count,
                            kMinLossyStripeCount)) &&
         static_cast<double>(routes.size()) >= min_unexplained_share_ * counts.lost &&
         !has_lossy_receivers(number, routes) && !is_cable_skew_overflow(number, routes);
}

bool DeliveryChecks::has_consecutive_losses(std::uint32_t number) const {
  TimeSpan span{kNever, Picoseconds{0}};
  for (const std::uint32_t index : log_->find_stripes(number)) {
    if ((log_->get_stripes()[index].unexplained & components_->get_planes(number)) != 0) {
      span = {std::min(span.start, log_->get_route(index).first_time),
              log_->get_route(index).first_time};
    }
  }
  const DeliveryCounts counts = log_->count_packets(number, span);
  return counts.lost >= kMinConsecutiveLossCount && counts.get_arrived_count() == 0.0;
}

std::optional<std::uint32_t> DeliveryChecks::find_other_end(
    std::uint32_t number, std::span<const SampledRoute> routes) const {
  const Component component = components_->get_component(number);
  const SampledRoute& sample = routes[routes.size() / 2];
  const auto count_routes = [&](NicId sender, NicId receiver) {
    return std::ranges::count_if(routes, [&](const SampledRoute& route) {
      return route.observer == sender && route.peer == receiver;
    });
  };
  // A fault in one direction also drops the ACKs of the reverse connection.
  if (static_cast<double>(count_routes(sample.observer, sample.peer) +
                          count_routes(sample.peer, sample.observer)) <
      kMinOneConnectionLossShare * static_cast<double>(routes.size())) {
    return std::nullopt;
  }
  const NicId other_nic = components_->is_outbound(component, sample.observer, sample.peer)
                              ? sample.peer
                              : sample.observer;
  const std::uint32_t other =
      components_->get_nic_number(other_nic) + (number - components_->get_all_planes(number));
  const Picoseconds delay = get_detection_time(components_->get_topology().get_config());
  const auto can_explain_losses = [&](NicId sender, NicId receiver) {
    double own_count = 0.0;
    double other_count = 0.0;
    for (const std::uint32_t index :
         log_->find_stripes(other, {routes.front().first_time - delay, routes.back().first_time})) {
      const SampledRoute& route = log_->get_route(index);
      if (receiver == other_nic ? route.peer == receiver : route.observer == sender) {
        (route.peer == receiver && route.observer == sender ? own_count : other_count) += 1;
      }
    }
    return count_routes(sender, receiver) != 0 && other_count <= own_count;
  };
  return can_explain_losses(sample.observer, sample.peer) ||
                 can_explain_losses(sample.peer, sample.observer)
             ? std::optional(other)
             : std::nullopt;
}

// Senders balance the planes' bytes, and a slow component would carry fewer.
bool DeliveryChecks::has_larger_packets(std::uint32_t number, double traffic_share) const {
  const double size_ratio = compute_size_ratio(number);
  return size_ratio > kMinUnevenSizeRatio &&
         traffic_share * size_ratio >= std::max(kMinBalancedByteShare, 1 - 2 * (size_ratio - 1));
}

bool DeliveryChecks::is_within_queue_skew(std::uint32_t number,
                                          std::span<const SampledRoute> routes) const {
  std::chrono::duration<double, std::nano> excess_delay{0};
  std::map<NicId, std::size_t> receiver_counts;
  std::size_t max_count = 0;
  for (const SampledRoute& route : routes) {
    excess_delay += route.scale * std::chrono::nanoseconds{route.excess_delay_ns};
    max_count = std::max(max_count, ++receiver_counts[route.peer]);
  }
  const double max_ratio =
      3 * max_count >= 2 * routes.size() ? kMaxIncastSkewRatio : kMaxQueueSkewRatio;
  return excess_delay / sum_events(routes) <
         max_ratio * compute_common_queueing_delay(number, routes);
}

double DeliveryChecks::compute_size_ratio(std::uint32_t number) const {
  const PlaneMask plane = components_->get_planes(number);
  double packet_count = 0.0;
  double size = 0.0;
  double total_packet_count = 0.0;
  double total_size = 0.0;
  for (const std::uint32_t index : log_->find_stripes(number)) {
    const StripeDelivery& stripe = log_->get_stripes()[index];
    total_packet_count += std::popcount(stripe.sent);
    total_size += std::popcount(stripe.sent) * wire_size_ - stripe.missing_size;
    if ((stripe.sent & plane) != 0) {
      packet_count += 1;
      size += wire_size_ - (std::bit_floor(stripe.sent) == plane ? stripe.missing_size : 0);
    }
  }
  if (packet_count >= kMinSizedPacketCount) {
    return size / packet_count / (total_size / total_packet_count);
  }
  return components_->get_all_planes(number) == 0
             ? 1.0
             : compute_size_ratio(number - components_->get_all_planes(number));
}

Picoseconds DeliveryChecks::compute_common_queueing_delay(
    std::uint32_t number, std::span<const SampledRoute> routes) const {
  std::vector<Picoseconds> latencies;
  for (const std::uint32_t index : list_stripes(number, routes)) {
    if (const StripeDelivery& stripe = log_->get_stripes()[index];
        stripe.trimmed == 0 &&
        (stripe.sent & ~stripe.lost & ~components_->get_planes(number)) != 0) {
      latencies.push_back(stripe.arrival_time - log_->get_route(index).first_time);
    }
  }
  std::ranges::sort(latencies);
  return latencies.empty() ? Picoseconds{0}
                           : std::max(latencies[latencies.size() / 2] - max_latency_, {});
}

}  // namespace spray::report
