#include "analysis/suspects/arrival_skew.hpp"

#include <algorithm>
#include <map>
#include <tuple>

namespace spray::report {
namespace {

constexpr Picoseconds kMinExcessDelay = std::chrono::nanoseconds{800};
// The median skew of a route's first packets, before queues have grown, is that of its cables.
constexpr std::size_t kCalibrationCount = 5;
// A run has at least this many skewed packets for each other one.
constexpr int kMinSkewedOdds = 3;
// On each side of a step, in one direction.
constexpr std::ptrdiff_t kStepPacketCount = 5;
// Fewer sampled packets refute no delay.
constexpr int kMinUndelayedPacketCount = 16;
// A constant delay starts with this share of its level, whereas a queue grows.
constexpr double kMinConstantDelayShare = 0.8;

using MemberSkews = std::array<Picoseconds, transport::kMaxStripeSize>;

// The lower one of two; 0 for no values.
Picoseconds compute_median(std::vector<Picoseconds> values) {
  std::ranges::sort(values);
  return values.empty() ? Picoseconds{0} : values[(values.size() - 1) / 2];
}

// The time of each member after the median one. The median of few members would depend on which.
MemberSkews compute_skews(const metrics::SampledStripe& stripe, std::uint32_t full_size) {
  MemberSkews skews{};
  skews.fill(kNever);
  const auto arrived_count = static_cast<std::uint32_t>(std::popcount(stripe.arrived));
  if (arrived_count < 2 || 4 * arrived_count < 3 * full_size) {
    return skews;
  }
  visit_planes(stripe.arrived, [&](std::uint32_t member) {
    skews.at(member) = std::chrono::nanoseconds{stripe.arrival_offsets_ns.at(member)};
  });
  MemberSkews sorted_skews = skews;
  std::ranges::sort(sorted_skews);
  visit_planes(stripe.arrived, [&](std::uint32_t member) {
    skews.at(member) -= sorted_skews.at((arrived_count - 1) / 2);
  });
  return skews;
}

// `skews` are of packets that took the same fabric links, in time order.
Picoseconds estimate_cable_skew(std::span<Picoseconds* const> skews, Picoseconds max_skew) {
  if (skews.size() <= kCalibrationCount) {
    return max_skew;
  }
  std::vector<Picoseconds> first_skews(kCalibrationCount);
  std::ranges::transform(skews.first(kCalibrationCount), first_skews.begin(),
                         [](const Picoseconds* skew) { return *skew; });
  return std::clamp(compute_median(std::move(first_skews)), -max_skew, max_skew);
}

}  // namespace

Picoseconds compute_max_cable_skew(const Scenario& scenario) {
  return 2 * (scenario.hardware.fabric_link_delay_spread + scenario.hardware.nic_link_delay_spread);
}

ArrivalSkews::ArrivalSkews(const Scenario& scenario, const ComponentIndex& components,
                           const StripeSample& stripes)
    : components_(&components),
      stripes_(&stripes),
      min_excess_delay_(
          std::max(kMinExcessDelay, scenario.fabric.link_rate.compute_serialization_delay(
                                        2 * (scenario.transport.mtu + kHeaderSize))) +
          scenario.hardware.nic_link_delay_spread) {
  const Topology& topology = components.get_topology();
  const std::uint32_t plane_count = scenario.fabric.plane_count;
  // By the two leaves, in either direction, and the spine.
  std::map<std::tuple<std::uint32_t, std::uint32_t, std::uint16_t>, std::vector<std::uint32_t>>
      stripe_indexes;
  for (std::uint32_t index = 0; const metrics::SampledStripe* stripe : stripes.get_stripes()) {
    const auto [leaf, far_leaf] = std::minmax({topology.get_location(stripe->source).leaf,
                                               topology.get_location(stripe->destination).leaf});
    stripe_indexes[{leaf, far_leaf, stripe->spine}].push_back(index++);
    excess_delays_.push_back(
        compute_skews(*stripe, std::min(plane_count, transport::kMaxStripeSize)));
  }
  const Picoseconds max_skew = compute_max_cable_skew(scenario);
  std::vector<Picoseconds*> skews;
  for (const auto& [key, indexes] : stripe_indexes) {
    const auto [leaf, far_leaf, spine] = key;
    const bool has_known_links = leaf == far_leaf || spine != metrics::kNoSpine;
    for (std::uint32_t plane = 0; plane < plane_count; ++plane) {
      skews.clear();
      for (const std::uint32_t index : indexes) {
        if (find_excess_delay(index, plane)) {
          skews.push_back(
              &excess_delays_[index].at(stripes.get_stripes()[index]->get_member_index(plane)));
        }
      }
      const Picoseconds cable_skew =
          has_known_links ? estimate_cable_skew(skews, max_skew) : max_skew;
      for (Picoseconds* skew : skews) {
        *skew -= cable_skew;
      }
    }
  }
}

std::optional<Picoseconds> ArrivalSkews::find_excess_delay(std::uint32_t stripe_index,
                                                           std::uint32_t plane) const {
  const metrics::SampledStripe& stripe = *stripes_->get_stripes()[stripe_index];
  const Picoseconds delay = stripe.has_arrived(plane)
                                ? excess_delays_[stripe_index].at(stripe.get_member_index(plane))
                                : kNever;
  return delay == kNever ? std::nullopt : std::optional(delay);
}

std::vector<SampledRoute> ArrivalSkews::list_skewed_routes() const {
  std::vector<SampledRoute> routes;
  for (std::uint32_t index = 0; index < excess_delays_.size(); ++index) {
    visit_planes(stripes_->get_stripes()[index]->planes, [&](std::uint32_t plane) {
      const Picoseconds delay = find_excess_delay(index, plane).value_or(Picoseconds{0});
      if (delay > min_excess_delay_) {
        SampledRoute& route = routes.emplace_back(stripes_->get_route(index));
        route.plane = static_cast<std::uint8_t>(plane);
        route.excess_delay_ns = delay / std::chrono::nanoseconds{1};
      }
    });
  }
  return routes;
}

bool ArrivalSkews::is_undelayed(std::uint32_t number, TimeSpan span) const {
  int packet_count = 0;
  for (const std::uint32_t index : stripes_->find_stripes(number, span)) {
    const auto delay = find_excess_delay(index, components_->get_component(number).plane);
    if (delay > min_excess_delay_) {
      return false;
    }
    packet_count += delay ? 1 : 0;
  }
  return packet_count >= kMinUndelayedPacketCount;
}

bool ArrivalSkews::DelayStep::is_constant() const {
  return score > 0 && std::min(rise, level) >= kMinConstantDelayShare * max_level;
}

ArrivalSkews::DelayStep ArrivalSkews::find_delay_step(std::uint32_t number) const {
  struct Packet {
    Picoseconds time;
    Picoseconds excess_delay;
    bool is_outbound;
  };
  const Component component = components_->get_component(number);
  std::vector<Packet> packets;
  for (const std::uint32_t index : stripes_->find_stripes(number, {})) {
    const SampledRoute& route = stripes_->get_route(index);
    if (const auto delay = find_excess_delay(index, component.plane)) {
      packets.push_back({route.first_time, *delay,
                         components_->is_outbound(component, route.observer, route.peer)});
    }
  }
  // Kadane's maximum subarray.
  DelayStep step{.rise = kNever, .level = kNever};
  Picoseconds start_time{0};
  for (int score = 0; const Packet& packet : packets) {
    start_time = score == 0 ? packet.time : start_time;
    score = std::max(score + (packet.excess_delay > min_excess_delay_ ? 1 : -kMinSkewedOdds), 0);
    if (score > step.score) {
      step.score = score;
      step.span = {start_time, packet.time};
    }
  }
  for (const bool is_outbound : {false, true}) {
    std::vector<Picoseconds> earlier_delays(kStepPacketCount);
    std::vector<Picoseconds> delays;
    for (const Packet& packet : packets) {
      if (packet.is_outbound == is_outbound && packet.time <= step.span.end) {
        (packet.time < step.span.start ? earlier_delays : delays).push_back(packet.excess_delay);
      }
    }
    if (std::ssize(delays) < kStepPacketCount) {
      return {};
    }
    const Picoseconds earlier_delay =
        compute_median({earlier_delays.end() - kStepPacketCount, earlier_delays.end()});
    const Picoseconds rise = compute_median({delays.begin(), delays.begin() + kStepPacketCount}) -
                             std::max(earlier_delay, {});
    step.rise = std::min(step.rise, rise);
    const Picoseconds level = compute_median(delays);
    step.level = std::min(step.level, level);
    step.max_level = std::max(step.max_level, level);
  }
  return step;
}

std::vector<EventSource> ArrivalSkews::find_sources(const RouteIndex& routes) const {
  std::vector<std::pair<std::uint32_t, DelayStep>> steps;
  for (std::uint32_t number = 1; number < components_->get_count(); ++number) {
    if (std::ssize(routes.find_routes(number)) >= 2 * kStepPacketCount &&
        !components_->spans_planes(number)) {
      steps.emplace_back(number, find_delay_step(number));
    }
  }
  // `routes` lacks those that known faults explain, which can be a whole run.
  std::erase_if(steps, [&](const auto& entry) {
    return routes.find_routes(entry.first, entry.second.span).empty();
  });
  std::ranges::stable_sort(steps, {}, [](const auto& entry) { return -entry.second.score; });
  std::vector<EventSource> sources;
  std::vector<int> scores;  // By source.
  std::vector<std::uint32_t> owners(routes.get_routes().size(), UINT32_MAX);
  for (const auto& [number, step] : steps) {
    const std::span<const std::uint32_t> indexes = routes.find_routes(number, step.span);
    std::map<std::uint32_t, std::size_t> owned_counts{{UINT32_MAX, 0}};
    for (const std::uint32_t index : indexes) {
      owned_counts[owners[index]] += owners[index] != UINT32_MAX ? 1 : 0;
    }
    const auto [owner, owned_count] =
        *std::ranges::max_element(owned_counts, {}, [](const auto& entry) { return entry.second; });
    if (2 * owned_count < indexes.size()) {
      sources.push_back({{number}, {}});
      for (const std::uint32_t index : indexes) {
        owners[index] = std::min(owners[index], static_cast<std::uint32_t>(scores.size()));
        sources.back().routes.push_back(routes.get_routes()[index]);
      }
      scores.push_back(step.score);
    } else if (step.score >= scores[owner] - 2 * kMinSkewedOdds) {
      sources[owner].candidates.push_back(number);
    }
  }
  return sources;
}

}  // namespace spray::report
