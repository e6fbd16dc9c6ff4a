#include "analysis/suspects/event_attribution.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <queue>
#include <unordered_map>
#include <utility>

namespace spray::report {
namespace {

// In units of log-likelihood.
constexpr double kEvidenceMargin = 7.0;
// A slow port reports only the packets that wait, so a few do not show that other ports are
// healthy.
constexpr double kMaxSlowPacketWeight = 4.0;
// A wide component is on more than one of this many routes.
constexpr std::size_t kWideRouteDivisor = 256;
constexpr int kMaxPassCount = 6;
// For each event. The links of one faulty switch differ a little, which is no reason to split it.
constexpr double kMinSplitGain = 0.1;
// Events outside a burst that are less than this share of it would be a second fault.
constexpr double kMaxSeparateFaultShare = 1.0 / 8;
// A fault can affect one direction only, so between components of one kind a difference in traffic
// below this proves nothing.
constexpr double kSimilarTrafficRatio = 1.4;

constexpr TimeSpan kEmptySpan{kNever, Picoseconds{0}};

// The events of a route, as evidence.
struct RouteWeight {
  double weight;        // Scaled up from the sample.
  float sample_weight;  // In independent observations.
  std::uint32_t epoch;
};

std::vector<RouteWeight> compute_weights(std::span<const SampledRoute> routes,
                                         const Exposure& exposure) {
  const metrics::EvidenceKind kind = routes.front().kind;
  std::map<std::pair<NicId, std::uint8_t>, double> port_counts;
  for (const SampledRoute& route : routes.first(is_port_event(kind) ? routes.size() : 0)) {
    port_counts[{route.observer, route.plane}] += route.count;
  }
  std::vector<RouteWeight> weights;
  for (std::uint32_t index = 0; index < routes.size(); ++index) {
    const SampledRoute& route = routes[index];
    double weight = route.count;
    if (is_port_event(kind)) {
      const double port_count = port_counts[{route.observer, route.plane}];
      weight *= kind == metrics::EvidenceKind::kPortSlow
                    ? std::min(kPortEventWeight / port_count, kMaxSlowPacketWeight)
                    : kPortEventWeight / port_count;
    } else if (kind == metrics::EvidenceKind::kStripeLost) {
      weight /= transport::kMaxStripeSize;  // Its packets are one event.
    }
    weights.push_back(
        {weight * route.scale, static_cast<float>(weight), exposure.get_epoch(index)});
  }
  return weights;
}

class EventAttribution {
 public:
  EventAttribution(const ComponentIndex& components, const RouteIndex& routes,
                   const Exposure& exposure)
      : components_(&components),
        routes_(&routes),
        exposure_(&exposure),
        weights_(compute_weights(routes.get_routes(), exposure)),
        owners_(weights_.size()),
        route_sources_(weights_.size()),
        is_source_(components.get_count()) {
    std::vector<SourceModel::Change> changes;
    for (const RouteWeight& route : weights_) {
      append_change(changes, {route.epoch, route.weight});
    }
    models_.try_emplace(0, exposure, 0).first->second.apply_changes(changes);
  }

  std::vector<EventSource> find_sources() {
    // Beside a wide fault that is not a source yet, each of its parts would look promising.
    std::vector<std::uint32_t> components = list_components();
    const auto is_wide = [&](std::uint32_t component) {
      return routes_->find_routes(component).size() > owners_.size() / kWideRouteDivisor;
    };
    add_sources({components.begin(), std::ranges::stable_partition(components, is_wide).begin()},
                SIZE_MAX);
    std::erase_if(components, [&](std::uint32_t component) {
      if (is_wide(component)) {
        return false;
      }
      const double max_gain = plan_moves(component);
      return max_gain < kEvidenceMargin * compute_scale(moves_);
    });
    // Each source lowers the whole fabric's rate, and so reveals weaker ones.
    for (int pass = 0;
         pass < kMaxPassCount && (add_sources(components, SIZE_MAX) > 0.0 || pass == 0); ++pass) {
      revise_sources();
    }
    std::vector<EventSource> results;
    for (const std::uint32_t source : sources_) {
      if (const std::vector<Move> removal = plan_removal(source); !removal.empty()) {
        results.push_back({list_candidates(source, removal), {}});
        for (const Move& move : removal) {
          results.back().routes.push_back(routes_->get_routes()[move.route_index]);
        }
      }
    }
    return results;
  }

 private:
  // A list of these is in the order of its routes.
  struct Move {
    std::uint32_t route_index;
    std::uint32_t owner;
  };
  // The sources on one route.
  struct RouteSources {
    std::int32_t count = 0;
    std::uint32_t numbers = 0;  // Their exclusive or.
  };
  using ChangesBySource = std::map<std::uint32_t, std::vector<SourceModel::Change>>;

  [[nodiscard]] bool has_several_events(std::span<const std::uint32_t> route_indexes) const {
    float weight = 0.0F;
    return std::ranges::any_of(route_indexes, [&](std::uint32_t index) {
      weight += weights_[index].sample_weight;
      return weight > 1.0F;
    });
  }

  // Those with several events.
  [[nodiscard]] std::vector<std::uint32_t> list_components() const {
    std::vector<std::uint32_t> components;
    for (std::uint32_t component = 1; component < components_->get_count(); ++component) {
      const std::span<const std::uint32_t> indexes = routes_->find_routes(component);
      if (has_several_events(indexes)) {
        components.push_back(component);
      }
    }
    return components;
  }

  void revise_sources() {
    for (const std::uint32_t source : std::vector(sources_)) {
      if (!components_->spans_planes(source)) {
        split_source(source);
      }
    }
    std::erase_if(sources_, [&](std::uint32_t source) { return try_remove_source(source); });
    std::vector<Move> moves;
    for (std::uint32_t index = 0; index < owners_.size(); ++index) {
      if (const std::uint32_t source = find_best_source(index, /*excluded_source=*/0);
          source != owners_[index]) {
        moves.push_back({index, source});
      }
    }
    apply_moves(std::move(moves));
  }

  void set_source(std::uint32_t component, bool is_source) {
    is_source_[component] = is_source;
    active_spans_[component] = {};
    for (const std::uint32_t index : routes_->find_routes(component)) {
      route_sources_[index].count += is_source ? 1 : -1;
      route_sources_[index].numbers ^= component;
    }
  }

  static void append_change(std::vector<SourceModel::Change>& changes, SourceModel::Change change) {
    if (changes.empty() || changes.back().epoch != change.epoch) {
      changes.push_back(change);
    } else {
      changes.back().weight += change.weight;
    }
  }

  [[nodiscard]] ChangesBySource list_changes(std::span<const Move> moves) const {
    ChangesBySource changes;
    for (const auto& [index, owner] : moves) {
      if (owner != owners_[index]) {
        append_change(changes[owners_[index]], {weights_[index].epoch, -weights_[index].weight});
        append_change(changes[owner], {weights_[index].epoch, weights_[index].weight});
      }
    }
    return changes;
  }

  // The change of the log-likelihood.
  [[nodiscard]] double evaluate_moves(std::span<const Move> moves) const {
    double gain = 0.0;
    for (const auto& [source, changes] : list_changes(moves)) {
      const auto model = models_.find(source);
      gain += model == models_.end() ? SourceModel(*exposure_, source).evaluate_changes(changes)
                                     : model->second.evaluate_changes(changes);
    }
    return gain;
  }

  // Returns the moves that undo it.
  std::vector<Move> apply_moves(std::vector<Move> moves) {
    for (const auto& [source, changes] : list_changes(moves)) {
      models_.try_emplace(source, *exposure_, source).first->second.apply_changes(changes);
    }
    for (Move& move : moves) {
      std::swap(owners_[move.route_index], move.owner);
    }
    return moves;
  }

  // The events that each sampled one of `moves` stands for. Scaling up a sample multiplies the
  // log-likelihood by this, but adds no evidence.
  [[nodiscard]] double compute_scale(std::span<const Move> moves) const {
    double weight = 0.0;
    double scaled_weight = 0.0;
    for (const Move& move : moves) {
      const RouteWeight& route = weights_[move.route_index];
      weight += route.weight;
      scaled_weight += route.weight * route.weight / route.sample_weight;
    }
    return moves.empty() ? 1.0 : scaled_weight / weight;
  }

  // The cost of `component` as the source of the routes of `moves`.
  [[nodiscard]] double compute_penalty(std::uint32_t component, std::span<const Move> moves) const {
    return (kEvidenceMargin + std::log(components_->count_alternatives(component))) *
           compute_scale(moves);
  }

  // The weight of one of a route's events. No event is evidence for its own rate.
  [[nodiscard]] double get_event_weight(std::uint32_t route_index) const {
    return weights_[route_index].weight / std::max(weights_[route_index].sample_weight, 1.0F);
  }

  // Sets moves_ to the routes that `component` would take from sources with lower rates. Returns an
  // optimistic estimate of the gain.
  double plan_moves(std::uint32_t component) {
    moves_.clear();
    const std::span<const std::uint32_t> indexes = routes_->find_routes(component);
    epoch_weights_.clear();
    double weight = 0.0;
    for (const std::uint32_t index : indexes) {
      append_change(epoch_weights_, {weights_[index].epoch, weights_[index].weight});
      weight += weights_[index].weight;
    }
    const double exposure = exposure_->get_total(component);
    double max_gain = 0.0;
    auto index = indexes.begin();
    for (const auto& [epoch, epoch_weight] : epoch_weights_) {
      const double other_weight = epoch_weight - get_event_weight(*index);
      const double burst_weight =
          other_weight > 0.0 ? other_weight / exposure_->get_share(component, epoch) : 0.0;
      const double rate = std::min(std::max(burst_weight, weight) / exposure, 1.0);
      std::uint32_t owner = UINT32_MAX;
      double gain_per_event = 0.0;
      for (; index != indexes.end() && weights_[*index].epoch == epoch; ++index) {
        if (owner != owners_[*index]) {
          owner = owners_[*index];
          const double rate_ratio = rate / models_.at(owner).predict_rate(epoch);
          const bool is_nested =
              !components_->spans_planes(owner) && exposure < exposure_->get_total(owner);
          gain_per_event =
              rate_ratio > (is_nested ? kMinNestedRateRatio : 1.0) ? std::log(rate_ratio) : 0.0;
        }
        if (gain_per_event > 0.0) {
          moves_.push_back({*index, component});
          max_gain += weights_[*index].weight * gain_per_event;
        }
      }
    }
    return max_gain;
  }

  // As plan_moves, but returns the net gain.
  double plan_source(std::uint32_t component) {
    if (is_source_[component]) {
      return 0.0;
    }
    const double max_gain = plan_moves(component);
    const double penalty = compute_penalty(component, moves_);
    return max_gain > penalty ? evaluate_moves(moves_) - penalty : 0.0;
  }

  // Adds up to `max_count` of `components`, greedily and with lazy evaluation. Returns the net
  // gain, and sets undo_moves_.
  double add_sources(std::span<const std::uint32_t> components, std::size_t max_count) {
    undo_moves_.clear();
    std::priority_queue<std::pair<double, std::uint32_t>> queue;
    for (const std::uint32_t component : components) {
      if (const double gain = plan_source(component); gain > 0.0) {
        queue.emplace(gain, component);
      }
    }
    double total_gain = 0.0;
    while (!queue.empty() && undo_moves_.size() < max_count) {
      const std::uint32_t component = queue.top().second;
      queue.pop();
      const double gain = plan_source(component);
      if (gain > 0.0 && !queue.empty() && gain < queue.top().first) {
        queue.emplace(gain, component);
      } else if (gain > 0.0) {
        undo_moves_.push_back(apply_moves(moves_));
        sources_.push_back(component);
        set_source(component, true);
        total_gain += gain;
      }
    }
    return total_gain;
  }

  [[nodiscard]] bool is_active(std::uint32_t source, std::uint32_t route_index) const {
    return active_spans_.at(source).contains(routes_->get_routes()[route_index].first_time);
  }

  // The source on the route with the highest rate.
  [[nodiscard]] std::uint32_t find_best_source(std::uint32_t route_index,
                                               std::uint32_t excluded_source) const {
    const auto predict_rate = [&](std::uint32_t source) {
      return models_.at(source).predict_rate(
          weights_[route_index].epoch,
          source == owners_[route_index] ? get_event_weight(route_index) : 0.0);
    };
    std::uint32_t best_source = 0;
    const auto compare_component = [&](std::uint32_t component) {
      if (is_source_[component] && component != excluded_source &&
          is_active(component, route_index) &&
          predict_rate(component) > predict_rate(best_source)) {
        best_source = component;
      }
    };
    if (route_sources_[route_index].count > 1) {
      components_->visit_components(routes_->get_routes()[route_index], compare_component);
    } else {
      compare_component(route_sources_[route_index].numbers);
    }
    return best_source;
  }

  // Moves of the routes of `source` outside `kept_span`, to the whole fabric.
  [[nodiscard]] std::vector<Move> list_owned_routes(std::uint32_t source,
                                                    TimeSpan kept_span) const {
    const std::span<const std::uint32_t> indexes = routes_->find_routes(source);
    const std::span<const std::uint32_t> kept_indexes = routes_->find_routes(source, kept_span);
    std::vector<Move> moves;
    for (const auto part : {std::span(indexes.begin(), kept_indexes.begin()),
                            std::span(kept_indexes.end(), indexes.end())}) {
      for (const std::uint32_t index : part) {
        if (owners_[index] == source) {
          moves.push_back({index, 0});
        }
      }
    }
    return moves;
  }

  // The moves that leave `source` without a route outside `kept_span`.
  [[nodiscard]] std::vector<Move> plan_removal(std::uint32_t source,
                                               TimeSpan kept_span = kEmptySpan) const {
    std::vector<Move> moves = list_owned_routes(source, kept_span);
    for (Move& move : moves) {
      move.owner = find_best_source(move.route_index, source);
    }
    return moves;
  }

  bool try_remove_source(std::uint32_t source) {
    const std::vector<Move> moves = plan_removal(source);
    if (evaluate_moves(moves) + compute_penalty(source, moves) <= 0.0) {
      return false;
    }
    apply_moves(moves);
    set_source(source, false);
    return true;
  }

  // The components with about `min_share` of the weight of `moves`, or more.
  [[nodiscard]] std::vector<std::uint32_t> find_common_components(std::span<const Move> moves,
                                                                  double min_share) const {
    constexpr std::size_t kSampleSize = 512;
    std::map<std::uint32_t, double> weights;
    double total_weight = 0.0;
    for (std::size_t index = 0; index < moves.size(); index += moves.size() / kSampleSize + 1) {
      const double weight = weights_[moves[index].route_index].weight;
      total_weight += weight;
      components_->visit_components(
          routes_->get_routes()[moves[index].route_index], [&](std::uint32_t component) {
            if (static_cast<double>(2 * routes_->find_routes(component).size()) >=
                min_share * static_cast<double>(moves.size())) {
              weights[component] += weight;
            }
          });
    }
    std::vector<std::uint32_t> components;
    for (const auto& [component, weight] : weights) {
      if (weight >= min_share * total_weight) {
        components.push_back(component);
      }
    }
    return components;
  }

  // Confines `source` to `span`, if the other sources and up to kMaxPartCount narrower ones explain
  // its other routes better. Returns whether it did.
  bool try_confine_source(std::uint32_t source, TimeSpan span, double peak_weight) {
    std::vector<Move> moves = list_owned_routes(source, span);
    double weight = 0.0;
    for (const Move& move : moves) {
      weight += weights_[move.route_index].weight;
    }
    std::vector<std::uint32_t> parts;
    for (const std::uint32_t part : find_common_components(moves, 0.25 / kMaxPartCount)) {
      if (exposure_->get_total(part) < exposure_->get_total(source)) {
        parts.push_back(part);
      }
    }
    const bool is_minor = weight < kMaxSeparateFaultShare * peak_weight;
    if (moves.empty() || (parts.empty() && !is_minor)) {
      return false;
    }
    moves = plan_removal(source, span);
    const bool saves_fault = is_minor || span.start > span.end;
    const double removal_gain =
        evaluate_moves(moves) + (saves_fault ? compute_penalty(source, moves) : 0.0);
    const std::vector<Move> restoration = apply_moves(std::move(moves));
    const double gain = removal_gain + add_sources(parts, kMaxPartCount);
    double part_exposure = 0.0;
    for (const std::uint32_t part : std::span(sources_).last(undo_moves_.size())) {
      part_exposure += exposure_->get_total(part);
    }
    if (gain > kMinSplitGain * weight &&
        part_exposure < kMaxPartShare * exposure_->get_total(source)) {
      TimeSpan& active_span = active_spans_.at(source);
      active_span = {std::max(active_span.start, span.start), std::min(active_span.end, span.end)};
      return true;
    }
    for (; !undo_moves_.empty(); undo_moves_.pop_back(), sources_.pop_back()) {
      apply_moves(undo_moves_.back());
      set_source(sources_.back(), false);
    }
    apply_moves(restoration);
    return false;
  }

  // Several faulty links of one switch first look like that switch, and no single one beats it. A
  // switch that fails also takes the earlier and later events of its links.
  void split_source(std::uint32_t source) {
    const std::span<const double> weights = models_.at(source).get_epoch_weights();
    const double peak_weight = std::ranges::max(weights);
    std::vector<TimeSpan> spans;
    // Around the largest burst, and around all that are comparable.
    for (const double min_weight : {peak_weight, peak_weight / kMinNestedRateRatio}) {
      const auto is_burst = [&](double weight) { return weight >= min_weight; };
      const auto first = std::ranges::find_if(weights, is_burst) - weights.begin();
      const auto last =
          weights.rend() - std::find_if(weights.rbegin(), weights.rend(), is_burst) - 1;
      const auto [last_start, last_end] = exposure_->get_span(static_cast<std::uint32_t>(last));
      spans.push_back({.start = exposure_->get_span(static_cast<std::uint32_t>(first)).start});
      spans.push_back({.end = last_end + (last_end - last_start)});
    }
    if (!try_confine_source(source, kEmptySpan, peak_weight)) {
      for (const TimeSpan& span : spans) {
        try_confine_source(source, span, peak_weight);
      }
    }
  }

  // `removal` is the result of plan_removal.
  [[nodiscard]] std::vector<std::uint32_t> list_candidates(std::uint32_t source,
                                                           const std::vector<Move>& removal) const {
    std::vector<std::uint32_t> candidates{source};
    double best_gain = 0.0;
    for (const std::uint32_t component : find_common_components(removal, 0.5)) {
      if (is_source_[component]) {
        continue;
      }
      // The component takes the routes that it has, and the other sources take the rest.
      std::vector<Move> moves = removal;
      std::vector<Move> remaining_moves;
      double weight = 0.0;
      for (Move& move : moves) {
        if (std::ranges::binary_search(routes_->find_routes(component), move.route_index)) {
          move.owner = component;
          weight += weights_[move.route_index].weight;
        } else {
          remaining_moves.push_back(move);
        }
      }
      const bool is_same_kind =
          components_->get_component(component).target == components_->get_component(source).target;
      const double traffic_ratio = exposure_->get_total(component) / exposure_->get_total(source);
      const double tolerance =
          is_same_kind ? weight * std::log(std::clamp(traffic_ratio, 1.0, kSimilarTrafficRatio))
                       : 0.0;
      // The traffic of each epoch is an estimate, which alone rules out nothing.
      const double gain = std::max(evaluate_moves(moves), evaluate_moves(remaining_moves) -
                                                              weight * std::log(traffic_ratio));
      if (gain + tolerance > -kCandidateLogOdds * compute_scale(removal)) {
        candidates.push_back(component);
        // The greedy search keeps a source that another beats by less than a whole penalty.
        const double net_gain = evaluate_moves(moves) + compute_penalty(source, moves) -
                                compute_penalty(component, moves);
        if (net_gain > best_gain) {
          best_gain = net_gain;
          std::swap(candidates.front(), candidates.back());
        }
      }
    }
    return candidates;
  }

  const ComponentIndex* components_;
  const RouteIndex* routes_;
  const Exposure* exposure_;
  std::vector<RouteWeight> weights_;   // By route.
  std::vector<std::uint32_t> owners_;  // By route.
  std::vector<RouteSources> route_sources_;
  std::vector<bool> is_source_;  // By component.
  std::unordered_map<std::uint32_t, SourceModel> models_;
  std::unordered_map<std::uint32_t, TimeSpan> active_spans_;  // By source.
  std::vector<std::uint32_t> sources_;
  std::vector<Move> moves_;
  std::vector<SourceModel::Change> epoch_weights_;
  std::vector<std::vector<Move>> undo_moves_;  // For each source of the latest add_sources.
};

}  // namespace

std::vector<EventSource> attribute_events(const ComponentIndex& components,
                                          const RouteIndex& routes, const Exposure& exposure) {
  return EventAttribution(components, routes, exposure).find_sources();
}

}  // namespace spray::report
