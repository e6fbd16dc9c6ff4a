#include "analysis/suspects/model_search.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <ranges>

#include "analysis/suspects/link_subset.hpp"
#include "analysis/suspects/symptoms.hpp"
#include "base/hash.hpp"
#include "base/portable_math.hpp"

namespace spray::suspects {
namespace {

constexpr double kMinImprovement = 0.5;
constexpr int kMaxRoundCount = 3;
constexpr std::size_t kMinPortCount = 4;
constexpr std::size_t kMinorIntervalRatio = 3;
constexpr double kMaxMisfit = 0.7;  // For each event.
// A parent that alone loses more for each event cannot replace its children.
constexpr double kMaxMergeLoss = 1.0;
// By which an established component's score exceeds that of any explanation without it.
constexpr double kEstablishedMargin = 100.0;

// Those of `ids` whose events overlap in time with those of the one that has the most.
std::vector<ComponentId> list_concurrent_components(const Model& model,
                                                    std::span<const ComponentId> ids) {
  std::map<ComponentId, Interval> spans;
  for (const ComponentId component : ids) {
    Interval& span = spans[component] = {kNever, Picoseconds{0}, 0};
    for (const Hypothesis& hypothesis : model.at(component)) {
      span = {std::min(span.begin, hypothesis.intervals.front().begin),
              std::max(span.end, hypothesis.intervals.back().end),
              span.event_count + hypothesis.events.size()};
    }
  }
  const Interval largest = std::ranges::max(std::views::values(spans), {}, &Interval::event_count);
  std::vector<ComponentId> components;
  for (const auto& [component, span] : spans) {
    if (span.begin <= largest.end && span.end >= largest.begin) {
      components.push_back(component);
    }
  }
  return components;
}

// Whether `parent` is a leaf, and `ids` have as many NICs or NIC links as it has, or nearly.
bool covers_leaf_ports(const ComponentIndex& components, ComponentId parent,
                       std::span<const ComponentId> ids) {
  if (components.get_component(parent).target != FaultTarget::kLeaf) {
    return false;
  }
  const auto count = static_cast<std::size_t>(std::ranges::count_if(ids, [&](ComponentId id) {
    return components.is_endpoint(components.get_site(id)) &&
           components.is_link(components.get_site(id)) &&
           components.spans_planes(id) == components.spans_planes(parent);
  }));
  return count >= kMinPortCount &&
         8 * count >= 7 * components.list_inner_links(components.get_site(parent)).size();
}

}  // namespace

ModelSearch::ModelSearch(const ObservationTable& table, std::uint32_t thread_count)
    : table_(table),
      likelihood_(table, thread_count),
      stopped_hosts_(table),
      are_in_model_(table.get_components().get_id(table.get_components().get_site_count())) {
  std::vector<EventId> events(table.get_events().size());
  std::iota(events.begin(), events.end(), 0);
  bool has_changed = true;
  bool has_merged = false;
  for (int round = 0; round < kMaxRoundCount && has_changed; ++round) {
    add_model(get_explainer().explain_events(events, {}).model);
    has_changed = update_costs();
    has_changed |= replace_components();
    has_merged = merge_components();
    has_changed |= has_merged;
  }
  // The last merge can have absorbed faults that only share a site, and left their events.
  if (has_merged) {
    add_model(get_explainer().explain_events(events, {}).model);
  }
  split_spines();
  assign_stopped_hosts();
}

bool ModelSearch::update_costs() {
  constexpr double kMinChange = 1.0;
  const ComponentIndex& components = table_.get_components();
  Likelihood::Discounts discounts{};
  for (const auto& [component, hypotheses] : model_) {
    if (components.is_link_component(component) && !components.spans_planes(component) &&
        has_outage(table_, hypotheses)) {
      ++discounts.at(components.get_kind(component));
    }
  }
  bool has_changed = false;
  for (std::size_t kind = 0; kind < discounts.size(); ++kind) {
    discounts.at(kind) = compute_log(std::max(discounts.at(kind) / kUsualFaultCount, 1.0));
    has_changed |= std::abs(discounts.at(kind) - likelihood_.get_discounts().at(kind)) > kMinChange;
  }
  if (has_changed) {
    likelihood_.set_discounts(discounts);
    kept_components_.clear();
    rejected_merges_.clear();
  }
  return has_changed;
}

void ModelSearch::add_model(Model model) {
  for (auto& [component, hypotheses] : model) {
    for (Hypothesis& hypothesis : hypotheses) {
      likelihood_.add_hypothesis(hypothesis);
      model_[component].push_back(std::move(hypothesis));
      are_in_model_[component] = true;
    }
  }
}

double ModelSearch::remove_component(ComponentId component, Model& removed) {
  are_in_model_[component] = false;
  double gain = -compute_cost(component);
  for (const Hypothesis& hypothesis : removed.insert(model_.extract(component)).position->second) {
    gain -= likelihood_.remove_hypothesis(hypothesis);
  }
  return gain;
}

bool ModelSearch::replace_components() {
  const auto keys = std::views::keys(model_);
  const std::vector components(keys.begin(), keys.end());
  // The widest go first, since a part of a component has an excess only over what that explains.
  const auto first_link = std::ranges::find_if(
      components, [&](ComponentId id) { return table_.get_components().is_link_component(id); });
  bool has_changed = false;
  for (const ComponentId component : std::span(components.begin(), first_link)) {
    has_changed |= replace_component(component, nullptr);
  }
  // Few of the others share events, so their replacements are found at once.
  const std::span others(first_link, components.end());
  std::vector<Replacement> replacements(others.size());
  likelihood_.run_tasks(others.size(), count_events(model_, others),
                        [&](std::size_t index, Likelihood& likelihood) {
                          if (model_.contains(others[index])) {
                            replacements[index] = find_replacement(others[index], likelihood);
                          }
                        });
  for (std::size_t index = 0; index < others.size(); ++index) {
    has_changed |= replace_component(others[index], &replacements[index]);
  }
  return has_changed;
}

bool ModelSearch::replace_component(ComponentId component, Replacement* known) {
  if (!model_.contains(component)) {
    return false;
  }
  if (extend_known_links(component)) {
    return true;
  }
  Replacement replacement = find_replacement(component, likelihood_, known);
  Model removed;
  remove_component(component, removed);
  add_model(std::move(replacement.model));
  if (!replacement.has_others) {
    kept_components_.insert(replacement.key);
  }
  if (replacement.is_established) {
    established_components_.insert(component);
  }
  return replacement.has_others;
}

ModelSearch::Replacement ModelSearch::find_replacement(ComponentId component,
                                                       Likelihood& likelihood,
                                                       Replacement* known) const {
  Replacement result{hash_values(component, whole_components_.contains(component)),
                     {{component, model_.at(component)}}};
  std::vector<Hypothesis>& hypotheses = result.model[component];
  const std::vector<EventId> events = list_events(hypotheses);
  const Likelihood::Restorer restorer(likelihood, events);
  double gain = -compute_cost(component);
  for (const Hypothesis& hypothesis : hypotheses) {
    gain -= likelihood.remove_hypothesis(hypothesis);
  }
  for (const EventId id : events) {
    result.key += likelihood.hash_event(id);
  }
  if (known != nullptr && known->key == result.key) {
    return std::move(*known);
  }
  if (kept_components_.contains(result.key)) {
    return result;
  }
  const auto is_other = [&](ComponentId other) { return other != component; };
  const bool is_whole = whole_components_.contains(component);
  const ComponentIndex& components = table_.get_components();
  std::vector<Explanation> explanations(1);
  std::optional<Explanation> split;
  Explanation released;
  const std::array<std::function<void(const Explainer&)>, 3> tasks{
      [&](const Explainer& explainer) {
        if (!is_whole && !established_components_.contains(component)) {
          explanations = explainer.explain_at_each_depth(component, events, {is_other});
        }
      },
      [&](const Explainer& explainer) {
        // A wide component can have the events of a link beside its own.
        if (components.spans_planes(component) || !components.is_link_component(component)) {
          const auto is_link = [&](ComponentId other) {
            return is_other(other) && components.is_link_component(other);
          };
          split = explainer.explain_events(events, {is_link, component});
        }
      },
      [&](const Explainer& explainer) {
        // A refit also joins the hypotheses that were added one by one.
        if (Likelihood::Fit fit = explainer.fit_component(component, events); fit.gain > 0) {
          gain = fit.gain - compute_cost(component);
          hypotheses = std::move(fit.hypotheses);
        }
        released = release_minor_intervals(explainer, hypotheses);
      }};
  likelihood.run_tasks(tasks.size(), events.size(), [&](std::size_t index, Likelihood& own) {
    tasks.at(index)(make_explainer(own, component));
  });
  result.is_established = std::ranges::all_of(explanations, [&](const Explanation& explanation) {
    return explanation.gain + kEstablishedMargin < gain;
  });
  if (split && (!is_whole || split->model.contains(component))) {
    explanations.push_back(std::move(*split));
  }
  explanations.push_back(std::move(released));
  Explanation& best = *std::ranges::max_element(explanations, {}, &Explanation::gain);
  if (best.gain > gain + kMinImprovement) {
    result.model = std::move(best.model);
    result.has_others = true;
  }
  return result;
}

Explanation ModelSearch::release_minor_intervals(const Explainer& explainer,
                                                 std::span<const Hypothesis> hypotheses) const {
  const ComponentId component = hypotheses.front().population.component;
  std::size_t largest_count = 0;
  for (const Hypothesis& hypothesis : hypotheses) {
    largest_count =
        std::max(largest_count,
                 std::ranges::max(hypothesis.intervals, {}, &Interval::event_count).event_count);
  }
  std::vector<EventId> minor_events;
  for (const Hypothesis& hypothesis : hypotheses) {
    auto event = hypothesis.events.begin();
    for (const Interval& interval : hypothesis.intervals) {
      const auto end = event + static_cast<std::ptrdiff_t>(interval.event_count);
      if (kMinorIntervalRatio * interval.event_count < largest_count) {
        minor_events.insert(minor_events.end(), event, end);
      }
      event = end;
    }
  }
  std::ranges::sort(minor_events);
  minor_events.erase(std::unique(minor_events.begin(), minor_events.end()), minor_events.end());
  Explanation result = explainer.explain_events(
      minor_events, {[&, &components = table_.get_components()](ComponentId other) {
        return other != component && components.get_depth(components.get_site(other)) >=
                                         components.get_depth(components.get_site(component));
      }});
  if (result.model.empty()) {
    return result;
  }
  const Likelihood::Restorer restorer(explainer.likelihood, minor_events);
  for (const Hypothesis& hypothesis : std::views::join(std::views::values(result.model))) {
    explainer.likelihood.add_hypothesis(hypothesis);
  }
  Likelihood::Fit fit = explainer.fit_component(component, list_events(hypotheses));
  if (fit.gain > compute_cost(component)) {
    result.gain += fit.gain - compute_cost(component);
    result.model[component] = std::move(fit.hypotheses);
  }
  return result;
}

void ModelSearch::split_spines() {
  const auto keys = std::views::keys(model_);
  for (const ComponentId component : std::vector(keys.begin(), keys.end())) {
    // A link that is lossy for only some connections, as with entropy labels, also leaves a pair
    // without events.
    if (table_.get_components().is_link_component(component) ||
        table_.get_components().get_component(component).spine == Component::kAny) {
      continue;
    }
    Model removed;
    remove_component(component, removed);
    const std::optional<CoveringLinks> cover =
        find_covering_links(table_, likelihood_, removed[component]);
    if (!cover || cover->score < kConfirmationMargin) {
      add_model(std::move(removed));
      continue;
    }
    add_model(get_explainer()
                  .explain_events(list_events(removed[component]), {[&](ComponentId id) {
                                    return std::ranges::count(cover->links, id) != 0;
                                  }})
                  .model);
  }
}

void ModelSearch::assign_stopped_hosts() {
  const auto keys = std::views::keys(model_);
  Model removed;
  std::set<ComponentId> silent;
  std::vector<Hypothesis> hypotheses;
  for (const ComponentId component : std::vector(keys.begin(), keys.end())) {
    const std::vector<EventId> own_events = list_events(model_.at(component));
    const std::vector hosts = stopped_hosts_.list_silent_hosts(component, own_events);
    silent.insert(hosts.begin(), hosts.end());
    if (!hosts.empty() || stopped_hosts_.covers_events(own_events)) {
      remove_component(component, removed);
      std::ranges::copy(removed[component], std::back_inserter(hypotheses));
    }
  }
  const std::vector<EventId> events = list_events(hypotheses);
  add_model(get_explainer()
                .explain_events(events, {[&](ComponentId id) {
                                  return stopped_hosts_.contains(id) || silent.contains(id);
                                }})
                .model);
  add_model(get_explainer().explain_events(events, {}).model);
}

bool ModelSearch::extend_known_links(ComponentId component) {
  const ComponentIndex& components = table_.get_components();
  const std::vector<EventId> events = list_events(model_.at(component));
  const auto is_known_link = [&](const RouteComponent& entry) {
    const ComponentId other = table_.get_slot_component(entry.slot);
    return are_in_model_[other] && other != component &&
           (components.is_link_component(other) || components.is_host(components.get_site(other)));
  };
  if (whole_components_.contains(component)) {
    return false;
  }
  for (std::size_t covered_count = events.size(); const EventId id : events) {
    if (std::ranges::none_of(table_.get_route_components(id), is_known_link) &&
        static_cast<double>(--covered_count) <
            kMinCoveredShare * static_cast<double>(events.size())) {
      return false;
    }
  }
  std::map<ComponentId, std::vector<EventId>> link_events;
  for (const EventId id : events) {
    for (const RouteComponent& entry : table_.get_route_components(id)) {
      if (is_known_link(entry)) {
        link_events[table_.get_slot_component(entry.slot)].push_back(id);
      }
    }
  }
  Model removed;
  double gain = -remove_component(component, removed);
  for (const auto& [link, ids] : link_events) {
    gain -= remove_component(link, removed);
  }
  Model added;
  for (const auto& [link, ids] : link_events) {
    std::vector<EventId> all_ids;
    std::ranges::set_union(list_events(removed[link]), ids, std::back_inserter(all_ids));
    if (Likelihood::Fit fit = get_explainer().fit_component(link, all_ids); fit.gain > 0) {
      gain += fit.gain - compute_cost(link);
      add_model({{link, std::move(fit.hypotheses)}});
    }
  }
  if (gain > 0) {
    return true;
  }
  for (const auto& [link, ids] : link_events) {
    if (model_.contains(link)) {
      remove_component(link, added);
    }
  }
  add_model(std::move(removed));
  return false;
}

bool ModelSearch::merge_components() {
  std::map<ComponentId, std::vector<ComponentId>, std::greater<>> children;  // The narrowest first.
  for (const auto& [component, hypotheses] : model_) {
    for (const ComponentId parent : table_.get_components().list_parents(component)) {
      children[parent].push_back(component);
    }
  }
  const auto list_merged_components = [&](ComponentId parent) {
    std::vector<ComponentId> components = children.at(parent);
    std::erase_if(components, [&](ComponentId component) { return !are_in_model_[component]; });
    add_peer_links(parent, components);
    if (are_in_model_[parent]) {
      components.push_back(parent);
    }
    return components;
  };
  const auto keys = std::views::keys(children);
  const std::vector parents(keys.begin(), keys.end());
  // Few merges come close, so the others are rejected at once. The widest take the longest.
  std::vector<std::optional<std::uint64_t>> rejected_keys(parents.size());
  likelihood_.run_tasks(parents.size(), table_.get_events().size(),
                        [&](std::size_t index, Likelihood& likelihood) {
                          const ComponentId parent = parents[parents.size() - 1 - index];
                          const std::vector components = list_merged_components(parent);
                          const std::uint64_t key = hash_merge(parent, components);
                          if (components.size() > 1 && !rejected_merges_.contains(key) &&
                              !assess_merge(parent, components, likelihood)) {
                            rejected_keys[index] = key;
                          }
                        });
  for (const std::optional<std::uint64_t>& key : rejected_keys) {
    if (key) {
      rejected_merges_.insert(*key);
    }
  }
  bool has_changed = false;
  for (const ComponentId parent : parents) {
    const std::vector components = list_merged_components(parent);
    if (components.size() > 1 && !rejected_merges_.contains(hash_merge(parent, components))) {
      has_changed |= merge_children(parent, components);
    }
  }
  return has_changed;
}

std::uint64_t ModelSearch::hash_merge(ComponentId parent,
                                      std::span<const ComponentId> children) const {
  std::uint64_t key = parent;
  for (const ComponentId child : children) {
    for (const Hypothesis& hypothesis : model_.at(child)) {
      key = hash_values(key, child, std::bit_cast<std::uint64_t>(hypothesis.probability),
                        std::bit_cast<std::uint64_t>(hypothesis.cost));
      for (const EventId id : hypothesis.events) {
        key += likelihood_.hash_event(id);
      }
    }
  }
  return key;
}

void ModelSearch::add_peer_links(ComponentId parent, std::vector<ComponentId>& children) const {
  const ComponentIndex& components = table_.get_components();
  if (components.get_component(parent).target != FaultTarget::kLeaf ||
      children.size() < kMinPortCount) {
    return;
  }
  const std::uint32_t leaf = components.get_component(parent).leaf;
  const PlaneMask planes = components.get_planes(parent);
  const auto is_on_parent = [&, &topology = components.get_topology()](EventId id) {
    const Event& event = table_.get_events()[id];
    return (planes >> event.plane & 1) != 0 &&
           (topology.get_location(event.route.source).leaf == leaf ||
            topology.get_location(event.route.destination).leaf == leaf) &&
           components.find_sides(parent, event.route, event.plane) != 0;
  };
  const ComponentId first_nic_link = components.get_id(components.get_nic_site(0));
  for (const auto& [other, hypotheses] :
       std::ranges::subrange(model_.lower_bound(first_nic_link), model_.end())) {
    if (components.is_link_component(other) && (components.get_planes(other) & planes) != 0 &&
        std::ranges::all_of(hypotheses.front().events, is_on_parent) &&
        !components.contains(parent, other)) {
      children.push_back(other);
    }
  }
}

std::optional<ModelSearch::Merge> ModelSearch::assess_merge(ComponentId parent,
                                                            std::span<const ComponentId> children,
                                                            Likelihood& likelihood) const {
  std::vector<EventId> events = list_events(model_, children);
  const Likelihood::Restorer restorer(likelihood, events);
  double old_gain = 0.0;
  for (const ComponentId child : children) {
    double child_gain = -compute_cost(child);
    for (const Hypothesis& hypothesis : model_.at(child)) {
      child_gain -= likelihood.remove_hypothesis(hypothesis);
    }
    old_gain += child_gain;
  }
  const double gain = likelihood.compute_gain(parent, table_.select_events(parent, events),
                                              /*extends_fault=*/false) -
                      compute_cost(parent);
  const std::vector<ComponentId> concurrent_children = list_concurrent_components(model_, children);
  const bool has_all_ports =
      covers_leaf_ports(table_.get_components(), parent, concurrent_children);
  const double max_loss =
      kMaxMergeLoss * (has_all_ports ? 2 : 1) * static_cast<double>(events.size());
  if (gain <= 0 || gain < old_gain - kConfirmationMargin - max_loss) {
    return std::nullopt;
  }
  // If all parts of a component fail together, the component has failed. They gain only from its
  // misfit.
  const bool is_whole =
      has_all_ports || (gain > old_gain - kMaxMisfit * static_cast<double>(events.size()) &&
                        table_.get_components().is_covered(parent, concurrent_children));
  return Merge{std::move(events), old_gain, gain, is_whole};
}

bool ModelSearch::merge_children(ComponentId parent, std::span<const ComponentId> children) {
  const std::optional<Merge> merge = assess_merge(parent, children, likelihood_);
  if (!merge) {
    return false;
  }
  const auto& [events, old_gain, gain, is_whole] = *merge;
  Model removed;
  for (const ComponentId child : children) {
    remove_component(child, removed);
  }
  add_model({{parent, get_explainer().fit_component(parent, events).hypotheses}});
  if (is_whole) {
    whole_components_.insert(parent);
    return true;
  }
  Explanation rest =
      get_explainer().explain_events(events, {[&](ComponentId other) { return other != parent; }});
  if (gain + rest.gain > old_gain + kMinImprovement) {
    add_model(std::move(rest.model));
    return true;
  }
  Model parent_model;
  remove_component(parent, parent_model);
  add_model(std::move(removed));
  return false;
}

double ModelSearch::compute_replacement_loss(std::span<const ComponentId> components,
                                             std::span<const ComponentId> rivals) {
  Model removed;
  double loss = 0.0;
  std::vector<Hypothesis> hypotheses;
  // A switch can be in the model and be a member of a set.
  for (const ComponentId component : std::set(components.begin(), components.end())) {
    loss += remove_component(component, removed);
    std::ranges::copy(removed[component], std::back_inserter(hypotheses));
  }
  loss -= get_explainer()
              .explain_events(list_events(hypotheses),
                              {[&](ComponentId id) { return std::ranges::count(rivals, id) != 0; }})
              .gain;
  add_model(std::move(removed));
  return loss;
}

}  // namespace spray::suspects
