#include "analysis/suspects/suspects.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <tuple>

#include "analysis/suspects/arrival_skew.hpp"
#include "analysis/suspects/burst_localization.hpp"
#include "analysis/suspects/common_causes.hpp"
#include "analysis/suspects/delivery_checks.hpp"
#include "analysis/suspects/event_attribution.hpp"
#include "analysis/suspects/fault_set.hpp"
#include "analysis/suspects/outage_finder.hpp"
#include "analysis/suspects/source_parts.hpp"
#include "analysis/suspects/symptom_classifier.hpp"
#include "analysis/suspects/uniform_loss.hpp"
#include "analysis/suspects/unmarked_overflows.hpp"

namespace spray::report {
namespace {

using metrics::EvidenceKind;

// Two candidates with less than this ratio of traffic may carry the same routes.
constexpr double kMinWiderTrafficRatio = 1.25;
// A wider candidate is ruled out if it lacks nearly all of at least this many late packets.
constexpr double kMinMissingLateCount = 16.0;
// The log refutes no suspect of which it should have fewer losses.
constexpr double kMinRefutableLossCount = 4.0;
// Of the nominal traffic of its live spines, on a component that senders do not avoid.
constexpr double kMinUnavoidedTrafficShare = 0.95;
// In units of the least excess delay.
constexpr int kMaxResidualQueueStep = 3;
constexpr int kMaxLowTrafficQueueStep = 2;

// The least ambiguous evidence goes first. Each kind sees only the routes that no suspect explains.
constexpr std::array kSearchOrder{EvidenceKind::kPortSlow, EvidenceKind::kPortDown,
                                  EvidenceKind::kCorrupt,  EvidenceKind::kStripeLost,
                                  EvidenceKind::kLost,     EvidenceKind::kOutage,
                                  EvidenceKind::kSkewed,   EvidenceKind::kLate};

class SuspectFinder {
 public:
  SuspectFinder(const Scenario& scenario, const Topology& topology,
                const metrics::PathEvidence& evidence)
      : scenario_(&scenario),
        evidence_(&evidence),
        components_(scenario, topology, evidence),
        stripes_(components_, evidence),
        log_(scenario, components_, evidence),
        checks_(scenario, components_, log_),
        skews_(scenario, components_, stripes_),
        duplicates_(components_, list_sampled_routes(topology, evidence, EvidenceKind::kDuplicate)),
        balance_(topology, evidence),
        classifier_(scenario, components_, stripes_, skews_, duplicates_, balance_, checks_),
        faults_(components_, stripes_) {
    for (const EvidenceKind kind : kSearchOrder) {
      routes_[kind] = kind == EvidenceKind::kSkewed ? skews_.list_skewed_routes()
                                                    : list_sampled_routes(topology, evidence, kind);
    }
    routes_[EvidenceKind::kDuplicate].assign(duplicates_.get_routes().begin(),
                                             duplicates_.get_routes().end());
  }

  std::vector<Suspect> find_suspects() {
    for (const EvidenceKind kind : kSearchOrder) {
      if (kind == EvidenceKind::kStripeLost) {
        add_multi_plane_outages();
      }
      add_faults(kind);
      if (kind == EvidenceKind::kOutage) {
        add_logged_losses();
        remove_unmarked_overflows(*scenario_, components_, log_, faults_);
      }
    }
    add_delayed_leaves(components_, stripes_, skews_, faults_);
    remove_redundant_faults();
    if (merge_common_causes(components_, stripes_, log_, faults_)) {
      remove_redundant_faults();
    }
    merge_nic_ports(components_, log_, faults_);
    add_background_losses();
    if (faults_.empty()) {
      return {};
    }
    remove_similar_parts(components_, log_, faults_);
    add_other_ends();
    add_parallel_candidates(components_, log_, faults_);
    add_port_candidates(components_, faults_);
    share_leaf_candidates(components_, faults_);
    for (const auto& [kind, routes] : routes_) {
      for (const SampledRoute& route : routes) {
        if (FaultHypothesis* const fault = find_fault(route)) {
          add_to_totals(route, *fault);
        }
      }
    }
    const RouteIndex late_routes(components_, std::move(routes_[EvidenceKind::kLate]));
    std::vector<Suspect> suspects;
    suspects.reserve(faults_.size());
    for (const auto& [number, fault] : faults_) {
      suspects.push_back(summarize_fault(fault, late_routes));
    }
    std::ranges::stable_sort(suspects, {}, [](const Suspect& suspect) {
      return std::tuple(suspect.symptom, -suspect.lost_packets, -suspect.late_packets);
    });
    return suspects;
  }

 private:
  // Of two faults on one route, the narrower takes the events, until an outage of the wider hides
  // it.
  [[nodiscard]] bool takes_precedence(const FaultHypothesis& fault,
                                      const FaultHypothesis& other) const {
    const auto hides_fault = [](const FaultHypothesis& wider, const FaultHypothesis& narrower) {
      return wider.has_outage && wider.first_time > narrower.first_time;
    };
    return components_.get_nominal_traffic(fault.get_number()) <
                   components_.get_nominal_traffic(other.get_number())
               ? !hides_fault(other, fault)
               : hides_fault(fault, other);
  }

  // The fault that explains the events of `route`, or null.
  FaultHypothesis* find_fault(const SampledRoute& route) {
    FaultHypothesis* best_fault = nullptr;
    components_.visit_components(route, [&](std::uint32_t number) {
      if (faults_.contains(number) &&
          (route.kind != EvidenceKind::kStripeLost || components_.spans_planes(number) ||
           faults_.get_fault(number).has_multi_plane_outage)) {
        FaultHypothesis& fault = faults_.get_fault(number);
        if ((best_fault == nullptr || takes_precedence(fault, *best_fault)) &&
            faults_.is_active(fault, route.first_time, /*ignored_number=*/0)) {
          best_fault = &fault;
        }
      }
    });
    return best_fault;
  }

  void add_to_totals(const SampledRoute& route, FaultHypothesis& fault) const {
    fault.totals.add_route(route);
    if (route.kind == EvidenceKind::kLost || route.kind == EvidenceKind::kStripeLost) {
      fault.uncounted_loss_count +=
          route.estimate_count() *
          components_.compute_uncounted_share(components_.get_component(fault.get_number()), route);
    }
  }

  [[nodiscard]] std::uint32_t find_epoch_shift(EvidenceKind kind) const {
    std::uint32_t epoch_shift = 0;
    for (const auto& [leaf, evidence] : *evidence_) {
      epoch_shift = std::max(epoch_shift, evidence.get_events(kind).get_epoch_shift());
    }
    return epoch_shift;
  }

  void add_multi_plane_outages() {
    std::vector<SampledRoute> routes;
    std::ranges::merge(routes_[EvidenceKind::kStripeLost], routes_[EvidenceKind::kLost],
                       std::back_inserter(routes), {}, &SampledRoute::first_time,
                       &SampledRoute::first_time);
    const RouteIndex losses(components_, std::move(routes));
    const Picoseconds delay =
        compute_loss_declaration_delay(components_.get_topology().get_config());
    const Picoseconds epoch_duration{std::int64_t{1} << find_epoch_shift(EvidenceKind::kLost)};
    for (const Outage& outage :
         find_multi_plane_outages(components_, log_, losses, scenario_->transport.mtu)) {
      EventSource source{outage.candidates, {}};
      for (const std::uint32_t index : losses.find_routes(
               select_candidate(source), {outage.span.start, outage.span.end + delay})) {
        source.routes.push_back(losses.get_routes()[index]);
      }
      if (!source.routes.empty()) {
        add_outage(source, epoch_duration);
      }
    }
  }

  // A known fault among the candidates of `source`, or else the first.
  [[nodiscard]] std::uint32_t select_candidate(const EventSource& source) const {
    const auto known = std::ranges::find_if(
        source.candidates, [&](std::uint32_t candidate) { return faults_.contains(candidate); });
    return known == source.candidates.end() ? source.candidates.front() : *known;
  }

  // `source` has the losses of an outage that spans several planes, or of its part in one.
  void add_outage(const EventSource& source, Picoseconds epoch_duration) {
    const std::uint32_t number = select_candidate(source);
    if (!faults_.contains(number)) {
      faults_.add_fault({source.candidates, source.routes, sum_events(source.routes), kNever,
                         epoch_duration, /*has_outage=*/true});
    }
    FaultHypothesis& fault = faults_.get_fault(number);
    fault.first_time = std::min(fault.first_time, source.routes.front().first_time);
    fault.has_multi_plane_outage = true;
    fault.add_event_times(source.routes);
  }

  // Congestion hides a fault's losses among those that senders declare, but not among
  // the logged ones.
  void add_logged_losses() {
    std::set<std::uint32_t> suspect_numbers;
    for (const auto& [number, fault] : faults_) {
      suspect_numbers.insert(fault.candidates.begin(), fault.candidates.end());
    }
    std::vector<SampledRoute> routes = log_.list_unexplained_losses();
    std::erase_if(routes, [&](const SampledRoute& route) {
      bool has_suspect = false;
      components_.visit_components(route, [&](std::uint32_t number) {
        has_suspect = has_suspect || suspect_numbers.contains(number);
      });
      return has_suspect;
    });
    if (routes.empty()) {
      return;
    }
    const std::uint32_t epoch_shift = find_epoch_shift(EvidenceKind::kLost);
    const RouteIndex index(components_, std::move(routes));
    for (EventSource& source : find_sources(index, epoch_shift)) {
      const std::uint32_t number = source.candidates.front();
      std::erase_if(source.candidates,
                    [&](std::uint32_t candidate) { return !components_.is_hardware(candidate); });
      if (components_.is_hardware(number) && !faults_.contains(number) &&
          checks_.is_lossy(number, source.routes)) {
        faults_
            .add_fault({source.candidates, source.routes, sum_events(source.routes),
                        source.routes.front().first_time,
                        Picoseconds{std::int64_t{1} << epoch_shift},
                        /*has_outage=*/false, /*has_multi_plane_outage=*/false,
                        /*has_logged_losses=*/true})
            .add_event_times(source.routes);
      }
    }
  }

  // These go last, since a lossy plane is on the routes of every other fault.
  void add_background_losses() {
    const auto add_losses = [&](std::vector<SampledRoute> routes, EvidenceKind kind) {
      add_uniform_losses(components_, log_, std::move(routes),
                         Picoseconds{std::int64_t{1} << find_epoch_shift(kind)}, faults_);
    };
    add_losses(routes_[EvidenceKind::kCorrupt], EvidenceKind::kCorrupt);
    if (!allows_unmarked_overflows(*scenario_)) {
      add_losses(log_.list_unexplained_losses(), EvidenceKind::kLost);
    }
  }

  // Either end of a connection can have dropped or corrupted its packets.
  void add_other_ends() {
    for (auto& [number, fault] : faults_) {
      if ((components_.spans_planes(number) ||
           components_.get_component(number).target == FaultTarget::kNicLink) &&
          !fault.has_multi_plane_outage &&
          (fault.get_evidence_class() == EvidenceKind::kLost ||
           fault.get_kind() == EvidenceKind::kCorrupt)) {
        std::vector<SampledRoute> routes = fault.routes;
        const bool is_corrupt = fault.get_kind() == EvidenceKind::kCorrupt;
        if (is_corrupt) {
          // The receiver observes corruption, and find_other_end takes `observer` as the sender.
          for (SampledRoute& route : routes) {
            std::swap(route.observer, route.peer);
          }
        }
        // One connection's corrupt packets can be attributed to each end in different epochs.
        if (const auto other = checks_.find_other_end(number, routes);
            other && (is_corrupt || !faults_.contains(*other))) {
          fault.add_candidate(*other);
        }
      }
    }
  }

  void add_faults(EvidenceKind kind) {
    std::vector<SampledRoute> routes;
    std::ranges::copy_if(routes_[kind], std::back_inserter(routes), [&](const SampledRoute& route) {
      // Corruption explains neither an outage nor a delay.
      const FaultHypothesis* const fault = find_fault(route);
      return fault == nullptr || (fault->get_kind() == EvidenceKind::kCorrupt &&
                                  kind != EvidenceKind::kLost && kind != EvidenceKind::kStripeLost);
    });
    if (routes.empty()) {
      return;
    }
    const std::uint32_t epoch_shift = find_epoch_shift(kind);
    const RouteIndex index(components_, std::move(routes));
    for (EventSource& source : kind == EvidenceKind::kSkewed ? skews_.find_sources(index)
                                                             : find_sources(index, epoch_shift)) {
      const Picoseconds epoch_duration{std::int64_t{1} << epoch_shift};
      if (!try_add_parallel_outages(source, epoch_duration)) {
        add_source(std::move(source), index, epoch_duration);
      }
    }
  }

  [[nodiscard]] std::vector<EventSource> find_sources(const RouteIndex& index,
                                                      std::uint32_t epoch_shift) const {
    const Exposure exposure(components_, stripes_, index.get_routes(), epoch_shift);
    std::vector<EventSource> sources = attribute_events(components_, index, exposure);
    // Queues make the packets of one link late in bursts too.
    if (index.get_routes().front().kind == EvidenceKind::kLate) {
      return sources;
    }
    std::vector<EventSource> parts;
    for (EventSource& source : sources) {
      for (EventSource& part : localize_bursts(components_, exposure, std::move(source))) {
        std::ranges::move(split_into_parts(components_, stripes_, log_, std::move(part)),
                          std::back_inserter(parts));
      }
    }
    return parts;
  }

  // A long run logs too few stripes to show a brief outage of one switch index in several planes.
  // The senders' own counts of unanswered packets then tell it from congestion.
  bool try_add_parallel_outages(const EventSource& source, Picoseconds epoch_duration) {
    const PlaneMask planes = classifier_.find_dead_planes(source.candidates.front(), source.routes);
    visit_planes(planes, [&](std::uint32_t plane) {
      EventSource part;
      for (const std::uint32_t number : source.candidates) {
        if (!components_.is_hardware(number)) {
          part.candidates.push_back(number + 1 + plane);
        }
      }
      std::ranges::copy_if(source.routes, std::back_inserter(part.routes),
                           [&](const SampledRoute& route) { return route.plane == plane; });
      add_outage(part, epoch_duration);
    });
    return planes != 0;
  }

  // A source is more evidence for a known fault, a new fault, or congestion.
  void add_source(EventSource source, const RouteIndex& index, Picoseconds epoch_duration) {
    auto number = std::ranges::find_if(
        source.candidates, [&](std::uint32_t candidate) { return faults_.contains(candidate); });
    if (number == source.candidates.end()) {
      if (!classifier_.is_faulty(source.candidates.front(), source.routes, index)) {
        return;
      }
      std::erase_if(source.candidates,
                    [&](std::uint32_t candidate) { return !components_.is_hardware(candidate); });
      number = source.candidates.begin();
      const bool has_outage =
          source.routes.front().kind == EvidenceKind::kPortDown ||
          classifier_.classify_losses(components_.get_component(*number)) != Symptom::kLossy;
      faults_.add_fault(FaultHypothesis{source.candidates, source.routes, sum_events(source.routes),
                                        classifier_.find_onset_time(*number, source.routes, index),
                                        epoch_duration, has_outage});
      FaultHypothesis& fault = faults_.get_fault(*number);
      fault.has_spurious_losses = fault.get_evidence_class() == EvidenceKind::kLost &&
                                  checks_.has_only_congestion_losses(*number, source.routes);
    }
    faults_.get_fault(*number).add_event_times(source.routes);
  }

  // Whether `other` can have caused the events of `route`, which revealed `fault`.
  [[nodiscard]] bool is_cause(const FaultHypothesis& other, const FaultHypothesis& fault,
                              const SampledRoute& route) const {
    const EvidenceKind kind = fault.get_kind();
    const auto count_events = [&](const FaultHypothesis& hypothesis) {
      const auto get_count = [&](EvidenceKind counted_kind) {
        return hypothesis.event_counts.at(static_cast<std::size_t>(counted_kind));
      };
      // The routes of a logged outage have both kinds of loss.
      return fault.has_multi_plane_outage && fault.get_evidence_class() == EvidenceKind::kLost
                 ? get_count(EvidenceKind::kLost) + get_count(EvidenceKind::kStripeLost)
                 : get_count(kind);
    };
    const double count = count_events(fault);
    const double other_count = count_events(other);
    const auto has_similar_rate = [&](EvidenceKind exposure_kind) {
      return count / components_.get_exposure(fault.get_number(), exposure_kind) <
             kMinNestedRateRatio * (other_count - fault.revealing_count) /
                 components_.get_exposure(other.get_number(), exposure_kind);
    };
    // A busy port logs more signals of one fault, but one without data can log a signal too.
    const bool is_alike = has_similar_rate(EvidenceKind::kLost) || has_similar_rate(kind) ||
                          std::ranges::count(other.candidates, fault.get_number()) != 0 ||
                          std::ranges::count(fault.candidates, other.get_number()) != 0;
    // A fault that ends leaves queues behind, which last while their links are fully loaded.
    if (fault.is_delay() &&
        (is_alike || faults_.is_active(other, fault.first_time, fault.get_number()))) {
      return true;
    }
    // Nothing can be observed behind an outage, which a sender that starts late finds by itself.
    const bool is_certain = is_port_event(kind) || kind == EvidenceKind::kCorrupt;
    return (is_alike || (other.has_outage && !is_certain)) &&
           faults_.is_active(other, route.first_time, fault.get_number());
  }

  // Whether other faults explain most routes of `fault`.
  [[nodiscard]] bool is_redundant(const FaultHypothesis& fault) const {
    const auto explained_count =
        std::ranges::count_if(fault.routes, [&](const SampledRoute& route) {
          bool is_explained = false;
          components_.visit_components(route, [&](std::uint32_t number) {
            is_explained =
                is_explained || (faults_.contains(number) && number != fault.get_number() &&
                                 is_cause(faults_.get_fault(number), fault, route));
          });
          return is_explained;
        });
    return 4 * explained_count > 3 * std::ssize(fault.routes);
  }

  // A NIC's link carries less once its peers in that plane are behind an outage, so its overflows
  // and late declarations pass for a fault that senders avoid. Returns whether the log has too few
  // losses of such a link that neither a queue nor another suspect's outage explains.
  [[nodiscard]] bool is_side_effect(const FaultHypothesis& fault) const {
    const std::uint32_t number = fault.get_number();
    const double expected_count = fault.revealing_count / log_.get_period();
    if (components_.get_component(number).target != FaultTarget::kNicLink ||
        fault.get_evidence_class() != EvidenceKind::kLost ||
        expected_count < kMinRefutableLossCount ||
        4 * duplicates_.count_events(number) > fault.revealing_count) {
      return false;
    }
    const Picoseconds delay = get_detection_time(components_.get_topology().get_config());
    double own_count = 0.0;
    double other_count = 0.0;
    for (const std::uint32_t index : log_.find_stripes(number)) {
      if ((log_.get_stripes()[index].unexplained & components_.get_planes(number)) == 0) {
        continue;
      }
      SampledRoute route = log_.get_route(index);
      route.plane = fault.routes.front().plane;
      bool has_outage = false;
      components_.visit_components(route, [&](std::uint32_t other) {
        has_outage =
            has_outage ||
            (other != number && faults_.contains(other) && faults_.get_fault(other).has_outage &&
             faults_.is_active(faults_.get_fault(other), route.first_time + delay, number));
      });
      (has_outage ? other_count : own_count) += 1;
    }
    return other_count > own_count && 4 * own_count < expected_count;
  }

  // The share of the spines of `fault`'s routes that the outages of other suspects leave usable.
  [[nodiscard]] double compute_live_spine_share(const FaultHypothesis& fault) const {
    const Component component = components_.get_component(fault.get_number());
    if (component.spine != Component::kAny) {
      return 1.0;
    }
    double dead_path_count = 0.0;
    for (const auto& [number, other] : faults_) {
      const Component dead = components_.get_component(number);
      if (!other.has_outage || dead.plane != component.plane || dead.spine == Component::kAny) {
        continue;
      }
      for (SampledRoute route : fault.routes) {
        route.spine = static_cast<decltype(route.spine)>(dead.spine);
        if (components_.is_on_route(number, route) &&
            faults_.is_active(other, route.first_time, /*ignored_number=*/0)) {
          dead_path_count += 1;
        }
      }
    }
    const double path_count = static_cast<double>(fault.routes.size()) *
                              components_.get_topology().get_config().spine_count;
    return dead_path_count > 0.0 ? 1 - dead_path_count / path_count : 1.0;
  }

  // Whether `fault` is a delay of a plane, a leaf or a NIC link with more traffic than its routes'
  // remaining spines would nominally carry, given the outages of other suspects.
  [[nodiscard]] bool is_failover_queue(const FaultHypothesis& fault) const {
    const double live_share = fault.is_delay() ? compute_live_spine_share(fault) : 1.0;
    return live_share < 1.0 && classifier_.compute_traffic_share(fault.get_number()) >
                                   kMinFailoverTrafficShare * live_share;
  }

  // A fault displaces traffic within its plane, and at full load the resulting queues never drain.
  // Returns whether `fault` is a later delay in such a plane, which senders do not avoid and which
  // the sampled arrivals show to have risen gradually. A faulty NIC or host displaces no traffic.
  [[nodiscard]] bool is_residual_queue(const FaultHypothesis& fault) const {
    const std::uint32_t number = fault.get_number();
    const auto is_earlier_in_plane = [&](const auto& entry) {
      return !components_.spans_planes(entry.first) &&
             entry.second.first_time + entry.second.epoch_duration < fault.first_time &&
             (components_.get_planes(entry.first) & components_.get_planes(number)) != 0;
    };
    const double traffic_share = classifier_.compute_traffic_share(number);
    if (!fault.is_delay() || components_.get_component(number).target == FaultTarget::kPlane ||
        traffic_share < kMinUnavoidedTrafficShare * compute_live_spine_share(fault) ||
        std::ranges::none_of(faults_, is_earlier_in_plane)) {
      return false;
    }
    const ArrivalSkews::DelayStep step = skews_.find_delay_step(number);
    // If only dead spines explain a low `traffic_share`, senders may avoid the component as well.
    const int max_step =
        traffic_share < kMinUnavoidedTrafficShare ? kMaxLowTrafficQueueStep : kMaxResidualQueueStep;
    return step.score > 0 && !step.is_constant() &&
           std::min(step.rise, step.level) < max_step * skews_.get_min_excess_delay();
  }

  // Senders avoid a fault at different times, and each kind of evidence sees a part of it.
  void remove_redundant_faults() {
    if (faults_.empty()) {
      return;
    }
    for (auto& [number, fault] : faults_) {
      fault.event_counts = {};
    }
    for (const auto& [kind, routes] : routes_) {
      for (const SampledRoute& route : routes) {
        components_.visit_components(route, [&](std::uint32_t number) {
          if (faults_.contains(number)) {
            faults_.get_fault(number).event_counts.at(static_cast<std::size_t>(route.kind)) +=
                route.estimate_count();
          }
        });
      }
    }
    std::vector<std::tuple<double, std::size_t, std::uint32_t>> weakest_first;
    for (const auto& [number, fault] : faults_) {
      weakest_first.emplace_back(std::reduce(fault.event_counts.begin(), fault.event_counts.end()),
                                 fault.candidates.size(), number);
    }
    std::ranges::sort(weakest_first);
    for (const auto& [event_count, candidate_count, number] : weakest_first) {
      const FaultHypothesis& fault = faults_.get_fault(number);
      if (is_redundant(fault) || is_side_effect(fault) || is_failover_queue(fault) ||
          is_residual_queue(fault)) {
        faults_.remove_fault(number);
      }
    }
  }

  // A few losses can reveal a slow link. A wider candidate would then have many more late packets.
  [[nodiscard]] bool is_ruled_out(std::uint32_t candidate, std::uint32_t first_candidate,
                                  const RouteIndex& late_routes) const {
    const double traffic_ratio = components_.get_nominal_traffic(candidate) /
                                 components_.get_nominal_traffic(first_candidate);
    const double late_count = late_routes.count_events(first_candidate);
    const double expected_excess = late_count * (traffic_ratio - 1);
    return traffic_ratio >= kMinWiderTrafficRatio && expected_excess >= kMinMissingLateCount &&
           late_routes.count_events(candidate) - late_count <
               expected_excess / kMinNestedRateRatio &&
           components_.get_component(candidate).target !=
               components_.get_component(first_candidate).target;
  }

  [[nodiscard]] Suspect summarize_fault(const FaultHypothesis& fault,
                                        const RouteIndex& late_routes) const {
    std::vector<Component> candidates;
    for (const std::uint32_t number : fault.candidates) {
      if (!is_ruled_out(number, fault.get_number(), late_routes)) {
        candidates.push_back(components_.get_component(number));
      }
    }
    const EventTotals& events = fault.totals;
    Symptom symptom = classifier_.classify_events(fault.get_number(), fault.routes, events);
    if ((fault.has_multi_plane_outage && symptom >= Symptom::kLossy &&
         fault.get_kind() != EvidenceKind::kPortSlow) ||
        (symptom == Symptom::kLossy && fault.get_evidence_class() == EvidenceKind::kLost &&
         checks_.has_consecutive_losses(fault.get_number()))) {
      symptom = Symptom::kDown;
    }
    // Lost ACKs cause duplicates, which make real losses look like a delay. Heavy random loss
    // silences a link for a while, like an outage.
    if (fault.has_uniform_losses ||
        (fault.has_logged_losses &&
         (symptom == Symptom::kDelayed || log_.has_independent_losses(fault.get_number())))) {
      symptom = Symptom::kLossy;
    }
    const double lost_count =
        std::max(events.get_loss_count(), fault.has_logged_losses ? fault.revealing_count : 0.0);
    const double declared_count =
        events.get_count(EvidenceKind::kLost) + events.get_count(EvidenceKind::kStripeLost);
    const double data_count =
        std::ceil(static_cast<double>(components_.sum_traffic(candidates.front()).data_packets) +
                  (lost_count - events.get_count(EvidenceKind::kCorrupt)) *
                      fault.uncounted_loss_count / std::max(declared_count, 1.0));
    return {.candidates = candidates,
            .symptom = symptom,
            .first_time = std::min(fault.first_time,
                                   symptom >= Symptom::kSlow ? events.first_late_time : kNever),
            .data_packets = static_cast<std::uint64_t>(data_count),
            .lost_packets = std::min(lost_count, data_count),
            .late_packets = events.get_count(events.get_late_kind()),
            .excess_delay_ns = events.get_mean_excess_delay_ns(),
            .port_events = events.get_count(EvidenceKind::kPortDown) +
                           events.get_count(EvidenceKind::kPortSlow),
            .observer_count = events.observers.size()};
  }

  const Scenario* scenario_;
  const metrics::PathEvidence* evidence_;
  ComponentIndex components_;
  StripeSample stripes_;
  DeliveryLog log_;
  DeliveryChecks checks_;
  ArrivalSkews skews_;
  RouteIndex duplicates_;
  LossBalance balance_;
  SymptomClassifier classifier_;
  std::map<EvidenceKind, std::vector<SampledRoute>> routes_;
  FaultSet faults_;
};

}  // namespace

std::string_view get_symptom_name(Symptom symptom) {
  constexpr std::array kNames{"down", "flapping", "lossy", "slow", "delayed"};
  return kNames.at(static_cast<std::size_t>(symptom));
}

std::vector<Suspect> find_suspects(const Scenario& scenario, const Topology& topology,
                                   const metrics::PathEvidence& evidence) {
  return evidence.empty() ? std::vector<Suspect>{}
                          : SuspectFinder(scenario, topology, evidence).find_suspects();
}

}  // namespace spray::report
