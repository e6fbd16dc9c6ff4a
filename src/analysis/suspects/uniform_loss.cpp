#include "analysis/suspects/uniform_loss.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "analysis/suspects/event_attribution.hpp"

namespace spray::report {
namespace {

// Fewer sampled losses name no component.
constexpr std::size_t kMinUniformLossCount = 6;
// A fault in each plane is less likely than one fault, so it must explain this many losses as well.
constexpr std::size_t kMinParallelLossCount = 32;
// The cause is on this share of the routes.
constexpr double kMinCommonRouteShare = 0.95;
// Congestion leaves less of its losses unexplained.
constexpr double kMinUniformUnexplainedShare = 0.5;
// Of the groups of routes that should have a loss at an even rate, this share has one.
constexpr double kMinLossyGroupShare = 0.8;
// The groups' relative rates have at most this variance, beyond this many standard errors.
constexpr double kMaxRateVariance = 0.01;
constexpr double kMaxStandardScore = 3.0;
// The log selects stripes by their sequence numbers, so the errors of short connections correlate.
// That adds this many times the relative variance of independent stripes to a group's exposure, up
// to kMaxExposureVariance.
constexpr double kExposureVarianceRatio = 16.0;
constexpr double kMaxExposureVariance = 0.1;
// With fewer sampled losses for each NIC, an even rate must predict kMinLossPairCount pairs of
// losses that share a NIC, and the sample may have kMaxLossPairRatio times the prediction.
constexpr double kMinLossesPerNic = 2.0;
constexpr double kMinLossPairCount = 100.0;
constexpr double kMaxLossPairRatio = 1.2;
// A part of a lossy component is a fault of its own with this many times the component's rate.
// Its routes can have twice the links of the others.
constexpr double kMinPartLossRatio = 2.0;
// Against a run of consecutive losses at that rate, if the part has an outage.
constexpr double kMinPartOutageLogOdds = 12.0;
// A part with this many late packets for each loss is slow, whatever its loss rate.
constexpr double kMinSlowLateShare = 0.125;
// Random loss leaves some packet of at least this share of the stripes that it hits.
constexpr double kMinPartialStripeShare = 0.125;
// From this loss rate on, lost ACKs make senders declare losses of packets that arrived.
constexpr double kMinHeavyLossRate = 0.1;

// Compares the losses of groups of routes with those of one rate on every link. Narrower faults
// leave some connections, pairs of leaves or links with fewer losses, or with none.
class UniformityTest {
 public:
  // `has_all_links` tells whether the component has every link of its routes, as a plane does.
  // The log has one of every `logging_period` stripes.
  UniformityTest(const Topology& topology, bool has_all_links, double logging_period)
      : topology_(&topology),
        has_all_links_(has_all_links),
        unlogged_share_(1 - 1 / logging_period) {}

  // `loss_rate` is that of all the packets. Those of one `stripe` must be added consecutively.
  void add_packet(const SampledRoute& route, const StripeDelivery& stripe, double loss_rate) {
    // A route inside a leaf has half the links, and so the square root of the delivered share.
    const double exposure = has_all_links_ && get_leaf(route.observer) == get_leaf(route.peer)
                                ? 1 / (1 + std::sqrt(std::max(1 - loss_rate, 0.0)))
                                : 1.0;
    exposure_ += exposure;
    visit_groups(route, [&](Group& group) {
      if (std::exchange(group.last_stripe, &stripe) != &stripe) {
        group.stripe_exposure = 0.0;
      }
      group.exposure += exposure;
      group.squared_exposure_sum += (2 * group.stripe_exposure + exposure) * exposure;
      group.stripe_exposure += exposure;
    });
  }

  void add_loss(SampledRoute route) {
    if (route.kind == metrics::EvidenceKind::kCorrupt) {
      std::swap(route.observer, route.peer);  // The receiver observes corruption.
      has_corrupt_packets_ = true;
    }
    const double count = route.estimate_count();
    loss_count_ += count;
    squared_count_sum_ += count * count;
    visit_groups(route, [&](Group& group) { group.loss_count += count; });
  }

  [[nodiscard]] bool is_uniform() const {
    return exposure_ > 0.0 &&
           std::ranges::all_of(groups_, [&](const Groups& groups) { return has_one_rate(groups); });
  }

  // Whether the sample can reveal healthy NICs below a switch. A plane has both ends of its routes
  // below it, and a leaf needs only one.
  [[nodiscard]] bool can_reveal_healthy_nics() const {
    const auto& [lengths, senders, receivers, connections, nic_links, leaf_pairs, fabric_links] =
        groups_;
    return has_all_links_ ? has_sufficient_sample(senders) && has_sufficient_sample(receivers)
                          : has_sufficient_sample(senders) || has_sufficient_sample(receivers);
  }

 private:
  struct Group {
    double exposure = 0.0;  // In logged packets.
    double loss_count = 0.0;
    double squared_exposure_sum = 0.0;  // Over the logged stripes.
    double stripe_exposure = 0.0;       // Of `last_stripe`.
    const StripeDelivery* last_stripe = nullptr;
  };
  using Groups = std::map<std::array<std::uint32_t, 3>, Group>;  // By their coordinates.

  // Whether the sample can reveal healthy NICs among `nics`. With few losses for each NIC, most
  // have none anyway, and only the pairs of losses that share a NIC show how even the rate is.
  [[nodiscard]] bool has_sufficient_sample(const Groups& nics) const {
    const double scale = squared_count_sum_ / loss_count_;
    const double sample_size = loss_count_ / scale;
    if (sample_size >= kMinLossesPerNic * static_cast<double>(nics.size())) {
      return true;
    }
    double pair_count = 0.0;
    double expected_pair_count = 0.0;
    for (const auto& [key, group] : nics) {
      const double count = group.loss_count / scale;
      const double expected_count = sample_size * group.exposure / exposure_;
      pair_count += count * (count - 1) / 2;
      expected_pair_count += expected_count * expected_count / 2;
    }
    // Corrupt packets are sampled apart from the logged ones that `exposure` counts.
    return !has_corrupt_packets_ && expected_pair_count >= kMinLossPairCount &&
           pair_count <= kMaxLossPairRatio * expected_pair_count;
  }

  // The sampling variance of `group.exposure`, relative to its square.
  [[nodiscard]] double estimate_exposure_variance(const Group& group) const {
    const double variance =
        unlogged_share_ * group.squared_exposure_sum / (group.exposure * group.exposure);
    return variance +
           std::min(kExposureVarianceRatio * variance, unlogged_share_ * kMaxExposureVariance);
  }

  // An occupancy test for groups with few losses, and a chi-squared test for those with many.
  [[nodiscard]] bool has_one_rate(const Groups& groups) const {
    const double scale = squared_count_sum_ / loss_count_;
    const double sample_size = loss_count_ / scale;
    double lossy_count = 0.0;
    double expected_lossy_count = 0.0;
    double excess = 0.0;  // Of the chi-squared statistic, over its mean.
    double variance = 0.0;
    for (const auto& [key, group] : groups) {
      const double count = group.loss_count / scale;
      const double expected_count = sample_size * group.exposure / exposure_;
      lossy_count += count > 0.0 ? 1 : 0;
      expected_lossy_count -= std::expm1(-expected_count);
      if (expected_count >= 1) {
        // Corrupt packets are sampled apart from the log, so `expected_count` has an error too.
        const double relative_variance =
            has_corrupt_packets_ ? estimate_exposure_variance(group) : 0.0;
        const double error = count - expected_count;
        excess += (error * error - count - relative_variance * count * (count - 1)) /
                  (expected_count + relative_variance * expected_count * expected_count);
        variance += 2;
      }
    }
    return lossy_count >= kMinLossyGroupShare * expected_lossy_count &&
           excess <= kMaxRateVariance * sample_size + kMaxStandardScore * std::sqrt(variance);
  }

  [[nodiscard]] std::uint32_t get_leaf(NicId nic) const {
    return topology_->get_location(nic).leaf;
  }

  void visit_groups(const SampledRoute& route, auto visit) {
    auto& [lengths, senders, receivers, connections, nic_links, leaf_pairs, fabric_links] = groups_;
    const std::uint32_t leaf = get_leaf(route.observer);
    const std::uint32_t far_leaf = get_leaf(route.peer);
    visit(lengths[{leaf == far_leaf ? 0U : 1U}]);
    visit(senders[{route.observer}]);
    visit(receivers[{route.peer}]);
    visit(connections[{route.observer, route.peer}]);
    visit(nic_links[{route.plane, route.observer, 0}]);
    visit(nic_links[{route.plane, route.peer, 1}]);
    visit(leaf_pairs[{route.plane, std::min(leaf, far_leaf), std::max(leaf, far_leaf)}]);
    if (leaf != far_leaf) {
      visit(fabric_links[{route.plane, leaf, route.spine}]);
      visit(fabric_links[{route.plane, far_leaf, route.spine}]);
    }
  }

  const Topology* topology_;
  bool has_all_links_;
  double unlogged_share_;
  bool has_corrupt_packets_ = false;
  std::array<Groups, 7> groups_;  // By their kind, as in visit_groups.
  double exposure_ = 0.0;
  double loss_count_ = 0.0;
  double squared_count_sum_ = 0.0;  // Over the sampled routes.
};

// Calls `visit` with the route and the stripe of each logged packet of `planes` through `number`.
void visit_logged_packets(const DeliveryLog& log, std::uint32_t number, PlaneMask planes,
                          auto visit) {
  for (const std::uint32_t index : log.find_stripes(number)) {
    const StripeDelivery& stripe = log.get_stripes()[index];
    SampledRoute route = log.get_route(index);
    visit_planes(stripe.sent & planes, [&](std::uint32_t plane) {
      route.plane = static_cast<std::uint8_t>(plane);
      visit(route, stripe);
    });
  }
}

// Whether `loss_count` losses of component `wider` can all have been on its part `narrower`.
bool can_share_losses(const DeliveryLog& log, std::uint32_t wider, std::uint32_t narrower,
                      std::size_t loss_count) {
  const auto count_stripes = [&](std::uint32_t number) {
    return static_cast<double>(log.find_stripes(number).size() + 1);
  };
  return static_cast<double>(loss_count) *
             std::log(count_stripes(wider) / count_stripes(narrower)) <
         kCandidateLogOdds;
}

// The components across all planes that explain `routes` about equally well, the narrowest first.
std::vector<std::uint32_t> list_common_sites(const ComponentIndex& components,
                                             const DeliveryLog& log,
                                             std::span<const SampledRoute> routes) {
  std::vector<std::uint32_t> sites =
      list_common_components(components, routes, kMinCommonRouteShare);
  // A component with nearly all the traffic is also on nearly all routes of a wider fault.
  const auto has_lossy_bypass = [&](std::uint32_t number) {
    const auto bypass_count = static_cast<std::size_t>(std::ranges::count_if(
        routes, [&](const SampledRoute& route) { return !components.is_on_route(number, route); }));
    const std::size_t stripe_count = log.get_stripes().size();
    return 4 * bypass_count * stripe_count >
           routes.size() * (stripe_count - log.find_stripes(number).size());
  };
  std::erase_if(sites, [&](std::uint32_t number) {
    return !components.spans_planes(number) || has_lossy_bypass(number);
  });
  std::ranges::reverse(sites);
  sites.push_back(0);
  std::ranges::stable_sort(sites, {}, [&](std::uint32_t number) {
    return std::pair(log.find_stripes(number).size(),
                     components.get_component(number).target != FaultTarget::kNic);
  });
  std::erase_if(sites, [&, narrowest = sites.front()](std::uint32_t number) {
    return !can_share_losses(log, number, narrowest, routes.size());
  });
  return sites;
}

// The most logged packets of `planes` that component `number` lost consecutively in `span`, in one
// of its directions or in both together.
int find_max_loss_run_length(const ComponentIndex& components, const DeliveryLog& log,
                             std::uint32_t number, PlaneMask planes, TimeSpan span) {
  const Component component = components.get_component(number);
  std::array<int, 3> run_lengths{};  // Inbound, outbound and both.
  int max_run_length = 0;
  for (const std::uint32_t index : log.find_stripes(number, span)) {
    const StripeDelivery& stripe = log.get_stripes()[index];
    const SampledRoute& route = log.get_route(index);
    for (const int direction :
         {components.is_outbound(component, route.observer, route.peer) ? 1 : 0, 2}) {
      int& run_length = run_lengths.at(direction);
      run_length = (stripe.sent & ~stripe.lost & planes) != 0
                       ? 0
                       : run_length + std::popcount(stripe.lost & planes);
      max_run_length = std::max(max_run_length, run_length);
    }
  }
  return max_run_length;
}

// The highest loss rate on a healthy part of a component that has the mean `loss_rate`.
double compute_max_part_rate(double loss_rate) {
  return 1 - std::pow(1 - loss_rate, kMinPartLossRatio);
}

// Whether random loss at `loss_rate` explains `run_length` consecutive losses.
bool is_random_run(double loss_rate, int run_length) {
  return std::pow(loss_rate, run_length) >= std::exp(-kMinPartOutageLogOdds);
}

class UniformLossFinder {
 public:
  UniformLossFinder(const ComponentIndex& components, const DeliveryLog& log,
                    Picoseconds epoch_duration, FaultSet& faults)
      : components_(&components), log_(&log), epoch_duration_(epoch_duration), faults_(&faults) {
    for (const auto& [number, fault] : faults) {
      for (const std::uint32_t candidate : fault.candidates) {
        if (candidate == number || components.get_all_planes(candidate) != 0) {
          suspect_numbers_.insert(candidate);
        }
      }
    }
  }

  void add_faults(std::vector<SampledRoute> routes) {
    std::erase_if(routes, [&](const SampledRoute& route) { return has_suspect(route); });
    if (routes.size() < 2 * kMinUniformLossCount) {
      return;
    }
    std::vector<std::uint32_t> sites = list_common_sites(*components_, *log_, routes);
    const std::uint32_t site = sites.front();
    if (site != 0 && may_be_outage_edge(site, routes)) {
      return;
    }
    std::map<std::uint32_t, std::vector<SampledRoute>> plane_routes;
    PlaneMask planes = 0;
    for (const SampledRoute& route : routes) {
      plane_routes[route.plane].push_back(route);
      if (plane_routes[route.plane].size() >= kMinUniformLossCount) {
        planes |= PlaneMask{1} << route.plane;
      }
    }
    PlaneMask known_planes = 0;
    for (const std::uint32_t number : suspect_numbers_) {
      known_planes |=
          components_->get_all_planes(number) == site ? components_->get_planes(number) : 0;
    }
    if (planes == 0 || std::popcount(planes | known_planes) < 2 ||
        !is_uniform(site, planes, routes)) {
      return;
    }
    if (components_->is_hardware(site) &&
        plane_routes.size() == components_->get_topology().get_config().plane_count) {
      std::erase_if(sites, [&](std::uint32_t number) { return !components_->is_hardware(number); });
      add_fault(sites, routes);
      return;
    }
    // A host has no part in one plane.
    const auto is_host = [&](std::uint32_t number) {
      return components_->get_component(number).target == FaultTarget::kHost;
    };
    if (is_host(site)) {
      return;
    }
    std::erase_if(sites, is_host);
    visit_planes(planes, [&](std::uint32_t plane) {
      std::vector<std::uint32_t> candidates = sites;
      for (std::uint32_t& number : candidates) {
        number += 1 + plane;
      }
      add_fault(candidates, plane_routes[plane]);
    });
    // Heavy loss can have passed for an outage in the other planes.
    const DeliveryCounts counts = count_background(site, planes);
    const double max_rate = compute_max_part_rate(counts.lost / std::max(counts.sent, 1.0));
    for (auto& [number, fault] : *faults_) {
      if (components_->get_all_planes(number) == site && !is_port_event(fault.get_kind()) &&
          !fault.is_delay() && !fault.has_spurious_losses && log_->has_independent_losses(number) &&
          is_random_run(max_rate, find_max_loss_run_length(*components_, *log_, number,
                                                           components_->get_planes(number), {}))) {
        fault.has_uniform_losses = true;
      }
    }
  }

 private:
  [[nodiscard]] bool has_suspect(const SampledRoute& route) const {
    bool is_found = false;
    components_->visit_components(route, [&](std::uint32_t number) {
      is_found = is_found || suspect_numbers_.contains(number);
    });
    return is_found;
  }

  // The logged packets of `planes` that passed `site` and no known fault.
  [[nodiscard]] DeliveryCounts count_background(std::uint32_t site, PlaneMask planes) const {
    DeliveryCounts counts;
    visit_logged_packets(
        *log_, site, planes, [&](const SampledRoute& route, const StripeDelivery& stripe) {
          counts.add_stripe(stripe, has_suspect(route) ? 0 : PlaneMask{1} << route.plane);
        });
    return counts;
  }

  // A brief outage of a wider component takes only the packets that are in flight, which can all be
  // on routes through `site`. Returns whether the packets of `routes` were sent within one round
  // trip, and `site` has too many others without a loss for a constant rate.
  [[nodiscard]] bool may_be_outage_edge(std::uint32_t site,
                                        std::span<const SampledRoute> routes) const {
    const Picoseconds delay = get_detection_time(components_->get_topology().get_config());
    const TimeSpan span{routes.front().first_time - delay, routes.back().first_time - delay};
    if (routes.front().kind == metrics::EvidenceKind::kCorrupt ||
        span.end - span.start > log_->get_reaction_time()) {
      return false;
    }
    const double span_share = static_cast<double>(log_->find_stripes(site, span).size()) /
                              static_cast<double>(log_->find_stripes(site).size());
    return static_cast<double>(routes.size()) * -std::log(span_share) >= kCandidateLogOdds;
  }

  // As in an outage of all of `planes`.
  [[nodiscard]] bool loses_whole_stripes(std::uint32_t site, PlaneMask planes) const {
    double lossy_count = 0.0;
    double partial_count = 0.0;
    for (const std::uint32_t index : log_->find_stripes(site)) {
      const StripeDelivery& stripe = log_->get_stripes()[index];
      if ((stripe.unexplained & planes) != 0 && std::popcount(stripe.sent & planes) > 1) {
        lossy_count += 1;
        partial_count += (stripe.sent & ~stripe.lost & planes) != 0 ? 1 : 0;
      }
    }
    return partial_count < kMinPartialStripeShare * lossy_count;
  }

  [[nodiscard]] bool is_uniform(std::uint32_t site, PlaneMask planes,
                                std::span<const SampledRoute> routes) const {
    const DeliveryCounts counts = count_background(site, planes);
    if (routes.front().kind != metrics::EvidenceKind::kCorrupt &&
        (counts.unexplained < kMinUniformUnexplainedShare * counts.lost ||
         loses_whole_stripes(site, planes))) {
      return false;
    }
    const double loss_rate = sum_events(routes) / (counts.sent * log_->get_period() + 1);
    UniformityTest test(components_->get_topology(), /*has_all_links=*/site == 0,
                        log_->get_period());
    visit_logged_packets(*log_, site, planes,
                         [&](const SampledRoute& route, const StripeDelivery& stripe) {
                           if (!has_suspect(route)) {
                             test.add_packet(route, stripe, loss_rate);
                           }
                         });
    for (const SampledRoute& route : routes) {
      if ((planes >> route.plane & 1) != 0) {
        test.add_loss(route);
      }
    }
    // One NIC or host is a single fault, which is likelier than faults of many of its peers.
    return test.is_uniform() && (components_->is_hardware(site) || test.can_reveal_healthy_nics());
  }

  void add_fault(const std::vector<std::uint32_t>& candidates,
                 const std::vector<SampledRoute>& routes) {
    FaultHypothesis& fault = faults_->add_fault({candidates, routes, sum_events(routes),
                                                 routes.front().first_time, epoch_duration_,
                                                 /*has_outage=*/false});
    fault.has_logged_losses = routes.front().kind != metrics::EvidenceKind::kCorrupt;
    fault.has_uniform_losses = true;
    fault.add_event_times(routes);
  }

  const ComponentIndex* components_;
  const DeliveryLog* log_;
  Picoseconds epoch_duration_;
  FaultSet* faults_;
  std::set<std::uint32_t> suspect_numbers_;  // Of the faults that were known before.
};

// The faults with random loss that have the same coordinates in one or more planes.
struct LossySite {
  PlaneMask planes = 0;
  TimeSpan span{kNever, Picoseconds{0}};
  double event_count = 0.0;
};

// Whether the random losses of `lossy_site`, whose number is `site`, explain those of `part`.
bool is_similar_part(const ComponentIndex& components, const DeliveryLog& log, std::uint32_t site,
                     const LossySite& lossy_site, const FaultHypothesis& part) {
  const std::uint32_t number = part.get_number();
  if (components.get_nominal_traffic(components.get_all_planes(number)) >=
          components.get_nominal_traffic(site) ||
      !std::ranges::all_of(part.routes, [&](const SampledRoute& route) {
        return lossy_site.span.contains(route.first_time) &&
               (lossy_site.planes >> route.plane & 1) != 0 &&
               (site == 0 || components.is_on_route(site, route));
      })) {
    return false;
  }
  const PlaneMask planes = lossy_site.planes & components.get_planes(number);
  DeliveryCounts total;
  for (const std::uint32_t index : log.find_stripes(site, lossy_site.span)) {
    total.add_stripe(log.get_stripes()[index], planes);
  }
  if (part.has_spurious_losses &&
      lossy_site.event_count / std::popcount(lossy_site.planes) <
          kMinHeavyLossRate * total.sent * log.get_period() / std::popcount(planes)) {
    return false;
  }
  DeliveryCounts counts;
  for (const std::uint32_t index : log.find_stripes(number, lossy_site.span)) {
    counts.add_stripe(log.get_stripes()[index], planes);
  }
  const double other_rate =
      std::clamp((total.lost - counts.lost) / std::max(total.sent - counts.sent, 1.0), 0.0, 1.0);
  const double max_rate = compute_max_part_rate(other_rate);
  const double max_count = max_rate * counts.sent;
  return counts.lost <= max_count + kMaxStandardScore * std::sqrt(max_count) &&
         is_random_run(max_rate,
                       find_max_loss_run_length(components, log, number, planes, lossy_site.span));
}

}  // namespace

void remove_similar_parts(const ComponentIndex& components, const DeliveryLog& log,
                          FaultSet& faults) {
  const Picoseconds delay = compute_loss_declaration_delay(components.get_topology().get_config());
  std::map<std::uint32_t, LossySite> sites;  // By their number across all planes.
  for (const auto& [number, fault] : faults) {
    const std::uint32_t all_planes = components.get_all_planes(number);
    if (!components.is_hardware(all_planes) &&
        (fault.has_uniform_losses || fault.get_kind() == metrics::EvidenceKind::kCorrupt ||
         (fault.get_evidence_class() == metrics::EvidenceKind::kLost &&
          !fault.has_spurious_losses && log.has_independent_losses(number)))) {
      LossySite& site = sites[all_planes];
      site.planes |= components.get_planes(number);
      site.span = {std::min(site.span.start, fault.event_times.front() - delay),
                   std::max(site.span.end, fault.event_times.back() + delay)};
      site.event_count += fault.revealing_count;
    }
  }
  std::vector<std::uint32_t> parts;
  for (const FaultHypothesis& fault : faults | std::views::values) {
    if (fault.get_evidence_class() == metrics::EvidenceKind::kLost &&
        fault.event_counts.at(static_cast<std::size_t>(metrics::EvidenceKind::kLate)) <
            kMinSlowLateShare * fault.revealing_count &&
        std::ranges::any_of(sites, [&](const auto& entry) {
          return is_similar_part(components, log, entry.first, entry.second, fault);
        })) {
      parts.push_back(fault.get_number());
    }
  }
  for (const std::uint32_t number : parts) {
    faults.remove_fault(number);
  }
}

void add_uniform_losses(const ComponentIndex& components, const DeliveryLog& log,
                        std::vector<SampledRoute> routes, Picoseconds epoch_duration,
                        FaultSet& faults) {
  UniformLossFinder(components, log, epoch_duration, faults).add_faults(std::move(routes));
}

void add_parallel_candidates(const ComponentIndex& components, const DeliveryLog& log,
                             FaultSet& faults) {
  for (auto& [number, fault] : faults) {
    if (!components.spans_planes(number) ||
        (fault.has_multi_plane_outage && !log.has_independent_losses(number)) ||
        is_port_event(fault.get_kind())) {
      continue;
    }
    std::set<std::uint32_t> planes;
    for (const SampledRoute& route : fault.routes) {
      planes.insert(route.plane);
    }
    for (const std::uint32_t site : list_common_sites(components, log, fault.routes)) {
      if ((site == 0 || components.get_component(site).target == FaultTarget::kLeaf) &&
          can_share_losses(log, site, number,
                           std::max(fault.routes.size(), kMinParallelLossCount))) {
        for (const std::uint32_t plane : planes) {
          fault.add_candidate(site + 1 + plane);
        }
      }
    }
  }
}

}  // namespace spray::report
