#include "analysis/suspects/suspects.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <ranges>
#include <set>
#include <tuple>

#include "analysis/suspects/link_subset.hpp"
#include "analysis/suspects/model_errors.hpp"
#include "analysis/suspects/model_search.hpp"
#include "analysis/suspects/symptoms.hpp"
#include "base/parallel.hpp"
#include "base/portable_math.hpp"

namespace spray::suspects {
namespace {

constexpr double kMinListedGain = 2.0;
// Further margins for each event. The first is against one other component, or if the exposure is
// an estimate. The second is added if both hold, since each estimate can be wrong by a common
// factor.
constexpr double kMisfitMargin = 0.04;
constexpr double kEstimateMargin = 0.1;
// With estimates, against fewer links that have the events of several.
constexpr double kParsimonyMargin = 0.5;
// The costs are asymptotic, so a suspect needs a further margin for each event that it lacks of
// this count.
constexpr double kMinSampleSize = 10.0;
constexpr double kSmallSampleMargin = 0.5;
// The log odds that a switch is faulty, once its set is confirmed.
constexpr double kMemberBonus = 4.0;
// About what a link pays for its choice and its interval.
constexpr double kLinkCost = 12.0;
constexpr double kMaxSmallPartShare = 0.3;
constexpr std::size_t kMaxRivalCount = 32;
constexpr std::size_t kMaxSharedRivalCount = 2;

// Another explanation of a component's events.
struct Rival {
  double deficit;  // What its score lacks to be within the margin.
  std::vector<ComponentId> components;
};

// How one component compares with the other explanations of its events.
struct Assessment {
  ComponentId component = 0;
  std::vector<Hypothesis> hypotheses;
  double gain = 0.0;
  bool is_certain = true;  // No cause outside the model can explain it.
  std::vector<Rival> rivals{};

  [[nodiscard]] bool is_confirmed() const {
    return is_certain && gain > 0 &&
           std::ranges::all_of(rivals, [](const Rival& rival) { return rival.deficit > 0; });
  }
};

bool has_port_signal(std::span<const Hypothesis> hypotheses) {
  return std::ranges::any_of(
      hypotheses, [](const Hypothesis& entry) { return is_port_signal(entry.population.signal); });
}

// Decides which components of the model are suspects, and which of those are confirmed.
class SuspectFinder {
 public:
  SuspectFinder(const Scenario& scenario, const ObservationTable& table, std::uint32_t thread_count)
      : scenario_(scenario),
        table_(table),
        components_(table.get_components()),
        thread_count_(table.get_events().size() < kMinParallelEventCount ? 1 : thread_count),
        search_(table, thread_count_),
        errors_(scenario, table, search_.get_model(), thread_count_) {}

  std::vector<Suspect> list_suspects() {
    assess_model();
    test_shared_rivals();
    discount_known_rivals();
    discount_common_failures();
    remove_explained_candidates();
    std::vector<Suspect> suspects(assessments_.size());
    run_in_parallel(suspects.size(), thread_count_, [&](std::size_t index) {
      const Assessment& assessment = assessments_[index];
      suspects[index] = describe_fault(scenario_, table_, assessment.hypotheses);
      suspects[index].is_confirmed = assessment.is_confirmed();
      suspects[index].candidates = list_candidates(assessment);
    });
    return suspects;
  }

 private:
  // The switches of a set that have any of `events`, or else the component itself.
  [[nodiscard]] std::vector<ComponentId> list_members(ComponentId id,
                                                      std::span<const EventId> events) const {
    if (!components_.is_switch_set(id)) {
      return {id};
    }
    PlaneMask planes = 0;
    for (const EventId event : events) {
      planes |= PlaneMask{1} << table_.get_events()[event].plane;
    }
    // One link index in all planes stands for congestion.
    const SiteId site = components_.get_site(id);
    std::vector<ComponentId> members;
    visit_planes(components_.is_link(site) ? 0 : planes,
                 [&](std::uint32_t plane) { members.push_back(components_.get_id(site, plane)); });
    return members;
  }

  // The cores of a spine are one site. Returns the one that the labels of nearly all `events` on
  // the routes of `id` name, if chance does not explain that.
  [[nodiscard]] std::uint32_t find_common_core(ComponentId id,
                                               std::span<const EventId> events) const {
    constexpr double kMaxChance = 1e-3;
    const std::uint32_t core_count = scenario_.fabric.core_count;
    std::vector<double> counts(core_count);
    for (const EventId event_id : events) {
      const Event& event = table_.get_events()[event_id];
      if (event.core_code != 0 && components_.find_sides(id, event.route, event.plane) != 0) {
        ++counts[event.core_code - 1];
      }
    }
    const auto most = std::ranges::max_element(counts);
    const bool is_common = *most >= kMinCoveredShare * std::reduce(counts.begin(), counts.end()) &&
                           (1 - *most) * compute_log(core_count) < compute_log(kMaxChance);
    return core_count == 1 || is_common ? static_cast<std::uint32_t>(most - counts.begin())
                                        : Component::kAny;
  }

  [[nodiscard]] std::vector<Component> list_candidates(const Assessment& assessment) const {
    std::vector<ComponentId> ids{assessment.component};
    for (const Rival& rival : assessment.rivals) {
      if (rival.deficit <= 0) {
        ids.insert(ids.end(), rival.components.begin(), rival.components.end());
      }
    }
    const std::vector<EventId> events = list_events(assessment.hypotheses);
    std::vector<Component> candidates;
    for (const ComponentId id : ids | std::views::take(kMaxRivalCount + 1)) {
      for (const ComponentId member : list_members(id, events)) {
        Component& candidate = candidates.emplace_back(components_.get_component(member));
        if (candidate.target == FaultTarget::kCore || candidate.target == FaultTarget::kCoreLink) {
          candidate.core = find_common_core(member, events);
        }
      }
    }
    return candidates;
  }

  // What `rivals` pay for being several, where that is no evidence for `component`. The size cost
  // only keeps a wide component whole. And if it had little traffic but that of a few links,
  // nothing tells its outage from theirs.
  [[nodiscard]] double compute_split_cost(ComponentId component, const Model& rivals) const {
    double covered_share = 0.0;
    bool are_outages = true;
    for (const auto& [rival, hypotheses] : rivals) {
      covered_share += components_.count_peers(component) / components_.count_peers(rival);
      are_outages &=
          std::ranges::max(hypotheses, {}, &Hypothesis::probability).probability == kMaxProbability;
    }
    const bool is_link = components_.is_link(components_.get_site(component));
    const bool is_small_part = !is_link && covered_share < kMaxSmallPartShare;
    double sum = 0.0;
    double maximum = 0.0;
    for (const auto& [rival, hypotheses] : rivals) {
      double cost = is_small_part && are_outages ? search_.compute_cost(rival) : 0.0;
      for (const Hypothesis& hypothesis : hypotheses) {
        cost += ((is_link && !components_.contains(component, rival)) || is_small_part
                     ? hypothesis.size_cost
                     : 0.0) +
                (is_small_part && are_outages ? hypothesis.interval_cost : 0.0);
      }
      sum += cost;
      maximum = std::max(maximum, cost);
    }
    return sum - maximum;
  }

  // Requires that `likelihood` lacks `hypotheses`. `cost` is that of choosing the component.
  Assessment assess_component(ComponentId component, std::vector<Hypothesis> hypotheses,
                              double cost, Likelihood& likelihood) const {
    const Explainer explainer = search_.make_explainer(likelihood);
    const std::vector<EventId> events = list_events(hypotheses);
    Assessment assessment{component, std::move(hypotheses),
                          explainer.fit_component(component, events).gain - cost};
    if (assessment.gain <= 0) {
      return assessment;
    }
    const auto estimate_count = static_cast<double>(std::ranges::count_if(
        events, [&](EventId id) { return table_.is_estimated(table_.get_events()[id].signal); }));
    const auto event_count = static_cast<double>(events.size());
    // The members of a set have the events of all.
    const double margin = kConfirmationMargin +
                          (has_port_signal(assessment.hypotheses) || cost < 0
                               ? 0.0
                               : kSmallSampleMargin * std::max(kMinSampleSize - event_count, 0.0));
    const double min_gain = assessment.gain - margin - kMisfitMargin * estimate_count;
    const double min_single_gain =
        assessment.gain - margin - kMisfitMargin * event_count - kEstimateMargin * estimate_count;
    // No rival of a switch has its site in another plane, and no switch keeps a host from sending.
    const SiteId site = components_.get_site(component);
    const bool is_stopped = search_.get_stopped_hosts().contains(component);
    const auto is_allowed = [&](ComponentId other) {
      if (is_stopped && !components_.is_endpoint(components_.get_site(other))) {
        return false;
      }
      return components_.is_link(site) ? other != component : components_.get_site(other) != site;
    };
    for (Explanation& explanation : explainer.explain_at_each_depth(
             component, events, {is_allowed, std::nullopt, min_single_gain})) {
      std::ranges::stable_sort(explanation.single_gains, std::greater{},
                               &std::pair<ComponentId, double>::second);
      for (const auto& [rival, gain] : explanation.single_gains) {
        assessment.rivals.push_back({min_single_gain - gain, {rival}});
      }
      const auto keys = std::views::keys(explanation.model);
      const std::vector rivals(keys.begin(), keys.end());
      if (components_.is_covered(component, rivals)) {
        continue;
      }
      const bool is_single = std::ranges::count_if(rivals, [&](ComponentId rival) {
                               return !search_.get_model().contains(rival);
                             }) == 1;
      assessment.rivals.push_back({(is_single ? min_single_gain : min_gain) - explanation.gain -
                                       compute_split_cost(component, explanation.model),
                                   rivals});
    }
    return assessment;
  }

  // No route tells a spine from all its links to leaves. Where many links are dead, a few of them
  // can be by chance.
  [[nodiscard]] std::optional<Rival> find_dead_link_rival(const Assessment& assessment) const {
    const ComponentId spine = assessment.component;
    if (components_.get_component(spine).target != FaultTarget::kSpine ||
        components_.spans_planes(spine)) {
      return std::nullopt;
    }
    Rival rival{-search_.compute_cost(spine) - kConfirmationMargin, {}};
    for (const SiteId site : components_.list_inner_links(components_.get_site(spine))) {
      if (!components_.is_core_link(site)) {
        rival.components.push_back(components_.get_id_like(site, spine));
        rival.deficit +=
            search_.compute_cost(rival.components.back()) - compute_log(kUsualFaultCount);
      }
    }
    return search_.get_discount(rival.components.front()) != 0 &&
                   has_outage(table_, assessment.hypotheses)
               ? std::optional(rival)
               : std::nullopt;
  }

  // One event in each plane says nothing about any switch of a set.
  [[nodiscard]] bool is_set_of_stray_events(const Assessment& assessment) const {
    const std::vector<EventId> events = list_events(assessment.hypotheses);
    return components_.is_switch_set(assessment.component) &&
           events.size() == list_members(assessment.component, events).size();
  }

  // An event has the time of its departure, which on a route between pods is long before it reaches
  // the last links, so a brief fault that only such routes show does not fit the model. Nor do
  // entropy labels, which select links twice, tell many of those from their plane or spine. Brief
  // faults of a leaf in all planes resemble a NIC's.
  [[nodiscard]] bool is_blurred_by_pods(const Assessment& assessment) const {
    constexpr int kMinRoundTripCount = 2;
    const FaultTarget target = components_.get_component(assessment.component).target;
    const bool has_spines = count_named_spines(scenario_) != 0;
    const bool resembles_parts =
        target == FaultTarget::kNic || target == FaultTarget::kHost ||
        (!has_spines && (target == FaultTarget::kPlane || target == FaultTarget::kSpine));
    const auto is_in_one_pod = [&](EventId id) {
      const Route& route = table_.get_events()[id].route;
      return components_.get_topology().get_distance(route.source, route.destination) !=
             Distance::kFabric;
    };
    const auto is_exact = [&](const Hypothesis& hypothesis) {
      return is_port_signal(hypothesis.population.signal) ||
             (!resembles_parts && std::ranges::any_of(hypothesis.events, is_in_one_pod)) ||
             (has_spines && hypothesis.intervals.back().end - hypothesis.intervals.front().begin >=
                                kMinRoundTripCount * scenario_.fabric.get_unloaded_round_trip());
    };
    return scenario_.fabric.has_pods() && std::ranges::none_of(assessment.hypotheses, is_exact);
  }

  // Each switch of a confirmed set is a suspect, and is confirmed only by its own events.
  std::vector<Assessment> assess_members(const Assessment& set, Likelihood& likelihood) const {
    const std::vector<EventId> events = list_events(set.hypotheses);
    const std::vector<ComponentId> members = list_members(set.component, events);
    std::vector<Assessment> assessments(members.size());
    likelihood.run_tasks(
        members.size(), events.size(), [&](std::size_t index, Likelihood& own_likelihood) {
          std::vector<Hypothesis> hypotheses = set.hypotheses;
          for (Hypothesis& hypothesis : hypotheses) {
            hypothesis.population.component = members[index];
            std::erase_if(hypothesis.events, [&](EventId id) {
              return (components_.get_planes(members[index]) >> table_.get_events()[id].plane &
                      1) == 0;
            });
          }
          std::erase_if(hypotheses, [](const Hypothesis& entry) { return entry.events.empty(); });
          assessments[index] = assess_component(members[index], std::move(hypotheses),
                                                -kMemberBonus, own_likelihood);
        });
    return assessments;
  }

  void assess_model() {
    const auto keys = std::views::keys(search_.get_model());
    const std::vector components(keys.begin(), keys.end());
    std::vector<std::vector<Assessment>> results(components.size());
    // A component with many events has the threads to itself.
    std::vector<ComponentId> small_components;
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < components.size(); ++index) {
      if (count_events(search_.get_model(), {&components[index], 1}) < kMinParallelEventCount) {
        small_components.push_back(components[index]);
        indexes.push_back(index);
      } else {
        results[index] = assess_model_component(components[index], search_.get_likelihood());
      }
    }
    search_.get_likelihood().run_tasks(
        indexes.size(), count_events(search_.get_model(), small_components),
        [&](std::size_t index, Likelihood& likelihood) {
          results[indexes[index]] = assess_model_component(small_components[index], likelihood);
        });
    std::ranges::move(std::views::join(results), std::back_inserter(assessments_));
  }

  std::vector<Assessment> assess_model_component(ComponentId component,
                                                 Likelihood& likelihood) const {
    const std::span<const Hypothesis> hypotheses = search_.get_model().at(component);
    std::vector<Hypothesis> faults;
    std::vector<Hypothesis> own_faults;  // Without the late reports that congestion can explain.
    bool is_certain = false;
    for (const Hypothesis& hypothesis : hypotheses) {
      if (const Cause cause = classify_cause(scenario_, table_, hypothesis);
          cause != Cause::kCongestion) {
        faults.push_back(hypothesis);
        is_certain |= cause == Cause::kFault;
        if (cause == Cause::kFault || hypothesis.population.signal != Signal::kReportedLate) {
          own_faults.push_back(hypothesis);
        }
      }
    }
    if (faults.empty()) {
      return {};
    }
    // Those reports do not show that the other events are the component's own.
    is_certain = is_certain && (own_faults.size() == faults.size() ||
                                !errors_.is_behind_other_faults(component, own_faults));
    const bool has_congestion = faults.size() < hypotheses.size();
    std::vector<Assessment> assessments =
        assess_faults(component, std::move(faults), is_certain, likelihood);
    // A sample can have too few events for a suspect, but enough to put congestion in doubt.
    if (assessments.empty() && is_certain && has_congestion &&
        !components_.spans_planes(component)) {
      return assess_faults(component, {hypotheses.begin(), hypotheses.end()}, /*is_certain=*/false,
                           likelihood);
    }
    return assessments;
  }

  // `faults` are some of the component's hypotheses in the model.
  std::vector<Assessment> assess_faults(ComponentId component, std::vector<Hypothesis> faults,
                                        bool is_certain, Likelihood& likelihood) const {
    const std::span<const Hypothesis> hypotheses = search_.get_model().at(component);
    const Likelihood::Restorer restorer(likelihood, list_events(hypotheses));
    for (const Hypothesis& hypothesis : hypotheses) {
      likelihood.remove_hypothesis(hypothesis);
    }
    for (const EventId id : list_events(faults)) {
      likelihood.set_survival(
          id, std::min(likelihood.get_survival(id), errors_.bound_survival(component, id)));
    }
    // The outages of other links make no other fault of this one likelier.
    const double discount = search_.get_discount(component);
    const double cost = search_.compute_cost(component) +
                        (discount == 0 || has_outage(table_, faults) ? 0.0 : discount);
    Assessment assessment = assess_component(component, std::move(faults), cost, likelihood);
    assessment.is_certain = is_certain && !is_blurred_by_pods(assessment) &&
                            !is_absent_from_logs(table_, assessment.hypotheses) &&
                            !errors_.is_behind_other_faults(component, assessment.hypotheses) &&
                            !errors_.is_behind_pooled_faults(component, assessment.hypotheses);
    const bool is_outage =
        count_outages(scenario_, table_, get_largest_hypothesis(assessment.hypotheses)) != 0;
    if (auto links = find_lossy_subset(table_, assessment.hypotheses, is_outage);
        links && !has_port_signal(assessment.hypotheses)) {
      assessment.rivals.push_back({0.0, std::move(*links)});
    }
    if (auto cover = find_covering_links(table_, likelihood, assessment.hypotheses)) {
      assessment.rivals.push_back({0.0, std::move(cover->links)});
    }
    if (std::optional<Rival> rival = find_dead_link_rival(assessment)) {
      assessment.rivals.push_back(std::move(*rival));
    }
    if (std::vector hosts = search_.get_stopped_hosts().list_silent_hosts(
            component, list_events(assessment.hypotheses));
        !hosts.empty()) {
      assessment.rivals.push_back({0.0, std::move(hosts)});
    }
    if (assessment.is_confirmed() && components_.is_switch_set(component)) {
      return assess_members(assessment, likelihood);
    }
    if (assessment.gain <= kMinListedGain || is_set_of_stray_events(assessment)) {
      return {};
    }
    return {std::move(assessment)};
  }

  // Rivals that are too costly for one suspect can replace two together.
  void test_shared_rivals() {
    constexpr std::size_t kMaxGroupSize = 4;
    std::map<std::vector<ComponentId>, std::set<Assessment*>> groups;
    for (Assessment& assessment : assessments_) {
      for (const Rival& rival : assessment.rivals) {
        if (!rival.components.empty() && rival.components.size() <= kMaxSharedRivalCount &&
            std::ranges::all_of(
                rival.components,
                [&](ComponentId id) { return components_.is_link(components_.get_site(id)); }) &&
            search_.get_model().contains(assessment.component)) {
          groups[rival.components].insert(&assessment);
        }
      }
    }
    for (const auto& [rivals, group] : groups) {
      const bool has_confirmed = std::ranges::any_of(group, &Assessment::is_confirmed);
      if (!has_confirmed || group.size() < 2 || group.size() > kMaxGroupSize) {
        continue;
      }
      std::vector<ComponentId> components;
      double margin = kConfirmationMargin;
      for (const Assessment* assessment : group) {
        components.push_back(assessment->component);
        for (const EventId id : list_events(assessment->hypotheses)) {
          const bool is_estimated = table_.is_estimated(table_.get_events()[id].signal);
          margin += is_estimated && rivals.size() < group.size() ? kParsimonyMargin : kMisfitMargin;
        }
      }
      const double deficit = search_.compute_replacement_loss(components, rivals) - margin;
      for (Assessment* assessment : group) {
        assessment->rivals.push_back({deficit, rivals});
      }
    }
  }

  // A link that can replace one suspect costs nothing more if it also helps to replace another.
  void discount_known_rivals() {
    std::set<ComponentId> known_links;
    for (const Assessment& assessment : assessments_) {
      for (const Rival& rival : assessment.rivals) {
        for (const ComponentId component : rival.components) {
          if (rival.deficit <= 0 && rival.components.size() <= kMaxSharedRivalCount &&
              components_.is_link(components_.get_site(component)) &&
              !search_.get_model().contains(component)) {
            known_links.insert(component);
          }
        }
      }
    }
    for (Assessment& assessment : assessments_) {
      const bool is_confirmed = assessment.is_confirmed();
      for (Rival& rival : assessment.rivals) {
        for (const ComponentId component : rival.components) {
          rival.deficit -= is_confirmed && known_links.contains(component) ? kLinkCost : 0.0;
        }
      }
    }
  }

  // NICs and hosts often fail together. Once one has, two more of its kind cost no more than one.
  void discount_common_failures() {
    const auto get_kind = [&](ComponentId id) {
      const FaultTarget target = components_.get_component(id).target;
      return target == FaultTarget::kNic || target == FaultTarget::kHost ? std::optional(target)
                                                                         : std::nullopt;
    };
    std::map<std::optional<FaultTarget>, int> confirmed_counts;
    for (const Assessment& assessment : assessments_) {
      confirmed_counts[get_kind(assessment.component)] += assessment.is_confirmed() ? 1 : 0;
    }
    for (Assessment& assessment : assessments_) {
      const bool is_confirmed = assessment.is_confirmed();
      for (Rival& rival : assessment.rivals) {
        const auto kind =
            rival.components.size() == 2 ? get_kind(rival.components[0]) : std::nullopt;
        const int own_count = kind == get_kind(assessment.component) ? 1 : 0;
        if (is_confirmed && kind && kind == get_kind(rival.components[1]) &&
            confirmed_counts[kind] > own_count) {
          rival.deficit -= (2 - own_count) * kLinkCost;
        }
      }
    }
  }

  // Those that confirmed components can replace.
  void remove_explained_candidates() {
    std::set<ComponentId> confirmed_components;
    for (const Assessment& assessment : assessments_) {
      if (assessment.is_confirmed()) {
        confirmed_components.insert(assessment.component);
      }
    }
    std::erase_if(assessments_, [&](const Assessment& assessment) {
      return std::ranges::any_of(assessment.rivals, [&](const Rival& rival) {
        return rival.deficit <= 0 && !rival.components.empty() &&
               std::ranges::all_of(rival.components, [&](ComponentId id) {
                 return confirmed_components.contains(id);
               });
      });
    });
  }

  const Scenario& scenario_;
  const ObservationTable& table_;
  const ComponentIndex& components_;
  std::uint32_t thread_count_;
  ModelSearch search_;
  ModelErrors errors_;
  std::vector<Assessment> assessments_;
};

}  // namespace

std::vector<Suspect> find_suspects(const Scenario& scenario, const Topology& topology,
                                   const Evidence& evidence, std::uint32_t thread_count) {
  const ObservationTable table(scenario, topology, evidence, thread_count);
  std::vector<Suspect> suspects = SuspectFinder(scenario, table, thread_count).list_suspects();
  std::ranges::stable_sort(suspects, {}, [](const Suspect& suspect) {
    return std::tuple(!suspect.is_confirmed, -suspect.severity);
  });
  // A component has one row, in its worst suspect. A candidate that then has no rival left joins
  // them.
  std::map<Component, Suspect*> owners;
  for (Suspect& suspect : suspects) {
    Suspect* owner = nullptr;
    std::erase_if(suspect.candidates, [&](const Component& component) {
      const auto [entry, is_new] = owners.try_emplace(component, &suspect);
      owner = owner == nullptr && entry->second != &suspect && !entry->second->is_confirmed
                  ? entry->second
                  : owner;
      return !is_new;
    });
    if (owner != nullptr && suspect.candidates.size() == 1 && !suspect.is_confirmed) {
      owners[suspect.candidates.front()] = owner;
      owner->candidates.push_back(suspect.candidates.front());
      suspect.candidates.clear();
    }
  }
  std::erase_if(suspects, [](const Suspect& suspect) { return suspect.candidates.empty(); });
  return suspects;
}

}  // namespace spray::suspects
