#include "forecast/failure_survey.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <queue>
#include <ranges>

#include "base/hash.hpp"

namespace spray::forecast {
namespace {

enum class SurveyDraw : std::uint32_t { kOrder = 0x7375'7201, kPhase, kRate, kFails, kModel, kEnd };

// Probes of a type without a known failure: they find one with 95% if 5% of its incidents fail.
constexpr std::size_t kScreeningCount = 60;
constexpr std::size_t kMaxOrderSize = 30'000;
// A type with a known failure gets this many probes for each one of another type.
constexpr std::size_t kFailingTypeWeight = 4;
// The bisection for a span's end stops at this part of the incident.
constexpr std::int64_t kSpanResolution = 8;

double divide_times(Picoseconds time, Picoseconds total) {
  return static_cast<double>(time.count()) / static_cast<double>(std::max(total.count(), 1L));
}

Picoseconds scale_time(Picoseconds time, double factor) {
  return Picoseconds{static_cast<std::int64_t>(factor * static_cast<double>(time.count()))};
}

bool is_between_leaves(const Fault& fault) {
  return fault.target == FaultTarget::kFabricLink || fault.target == FaultTarget::kSpine ||
         fault.is_in_core_tier();
}

}  // namespace

std::optional<std::pair<Picoseconds, Picoseconds>> FailureSurvey::ProbedIncident::find_failure_end()
    const {
  Picoseconds success_time = kNever;
  for (auto outcome = outcomes.rbegin(); outcome != outcomes.rend(); ++outcome) {
    if (outcome->second) {
      return std::pair(outcome->first, success_time);
    }
    success_time = outcome->first;
  }
  return std::nullopt;
}

FailureSurvey::FailureSurvey(const Job& job, BlockPattern pattern)
    : job_(&job),
      pattern_(pattern),
      loads_(&job.get_pattern_loads(pattern)),
      ideal_time_(loads_->ideal_time),
      job_period_(std::max(job.get_scenario().job.get_next_start({}, ideal_time_), ideal_time_)),
      probe_period_(job_period_ *
                    ((ideal_time_ + 2 * job.get_scenario().transport.timeout) / job_period_ + 1)) {
  find_route_risks();
  draw_orders();
}

// The ideal times cover the NICs' ports and each leaf's links. Adaptive paths fail beyond that only
// while a plane has a fault for each of its spines; the baselines can fail on any link.
void FailureSurvey::find_route_risks() {
  const Scenario& scenario = job_->get_scenario();
  const bool is_adaptive = scenario.transport.path_selection == transport::PathSelection::kAdaptive;
  using EndQueue = std::priority_queue<Picoseconds, std::vector<Picoseconds>, std::greater<>>;
  std::vector<EndQueue> plane_ends(scenario.fabric.plane_count);
  for (IncidentStream stream(job_->get_classes());
       stream.get_next_start() < job_->get_duration();) {
    const ClassifiedIncident incident = stream.pop_incident();
    const Fault& fault = incident.fault;
    const bool can_stop_packets =
        (fault.kind == FaultKind::kDown || is_lossy(fault)) &&
        (fault.kind == FaultKind::kFlap ? fault.down_time : fault.end - fault.start) >=
            scenario.transport.timeout;
    bool has_cut_plane = false;
    if (can_stop_packets && is_adaptive) {
      for (std::uint32_t lane = 0; is_between_leaves(fault) && lane < incident.lane_count; ++lane) {
        plane_ends[fault.plane].push(fault.end);
      }
      for (EndQueue& ends : plane_ends) {
        while (!ends.empty() && ends.top() <= fault.start) {
          ends.pop();
        }
        has_cut_plane |= ends.size() >= scenario.fabric.spine_count;
      }
    }
    route_risks_.push_back(can_stop_packets && fault.target != FaultTarget::kNic &&
                           (!is_adaptive || has_cut_plane));
  }
}

bool FailureSurvey::is_eligible(const ClassifiedIncident& incident) const {
  const auto type = types_.find(job_->get_fault_type(incident.fault_class));
  return incident.id < route_risks_.size() &&
         (route_risks_[incident.id] || (type != types_.end() && type->second.includes_all));
}

void FailureSurvey::draw_orders() {
  const auto get_key = [this](const ClassifiedIncident& incident) {
    return hash_values(job_->get_scenario().seed, SurveyDraw::kOrder, incident.id);
  };
  const auto sort_order = [&](std::vector<ClassifiedIncident>& order) {
    std::ranges::sort(order, {}, get_key);
    order.resize(std::min(order.size(), kMaxOrderSize));
  };
  for (auto& [index, type] : types_) {
    type.order.clear();
    type.drawn_count = 0;
  }
  for (IncidentStream stream(job_->get_classes());
       stream.get_next_start() < job_->get_duration();) {
    if (const ClassifiedIncident incident = stream.pop_incident(); is_eligible(incident)) {
      std::vector<ClassifiedIncident>& order =
          types_[job_->get_fault_type(incident.fault_class)].order;
      order.push_back(incident);
      if (order.size() == 2 * kMaxOrderSize) {
        sort_order(order);
      }
    }
  }
  for (auto& [index, type] : types_) {
    sort_order(type.order);
  }
}

void FailureSurvey::add_failed_step(const StepRecord& step) { failed_steps_.push_back({step}); }

void FailureSurvey::list_incidents_of_failed_steps() {
  std::vector<FailedStep*> new_steps;
  for (FailedStep& failed : failed_steps_) {
    if (!failed.incidents) {
      failed.incidents.emplace();
      new_steps.push_back(&failed);
    }
  }
  for (IncidentStream stream(job_->get_classes());
       !new_steps.empty() && stream.get_next_start() < job_->get_duration();) {
    const ClassifiedIncident incident = stream.pop_incident();
    for (FailedStep* const failed : new_steps) {
      const StepRecord& step = failed->step;
      if (failed->incidents && incident.fault.start < step.start + step.ideal_time + step.overrun &&
          incident.fault.end > step.start) {
        failed->incidents->push_back(incident);
      }
    }
  }
}

void FailureSurvey::explain_failed_steps(bool is_final) {
  list_incidents_of_failed_steps();
  std::erase_if(failed_steps_, [&](const FailedStep& failed) {
    const ClassifiedIncident* unprobed = nullptr;
    if (!failed.incidents || failed.incidents->empty()) {
      return true;
    }
    const auto charge_failure = [&](ProbedIncident& probed) {
      probed.has_joint_failure |= !job_->can_fail_step(
          probed.incident.fault, *loads_, failed.step.start, failed.step.start + ideal_time_);
    };
    for (const ClassifiedIncident& incident : *failed.incidents) {
      const auto entry = probed_incidents_.find(incident.id);
      if (entry == probed_incidents_.end() || !entry->second.has_start_probe) {
        unprobed = &incident;
      } else if (const auto range = entry->second.find_failure_end();
                 range && failed.step.start < range->second) {
        charge_failure(entry->second);
        return true;
      }
    }
    if (unprobed != nullptr && !is_final) {
      return false;
    }
    const ClassifiedIncident& cause = unprobed != nullptr ? *unprobed : failed.incidents->back();
    ProbedIncident& probed =
        probed_incidents_.try_emplace(cause.id, ProbedIncident{cause}).first->second;
    probed.outcomes[failed.step.start] = true;
    charge_failure(probed);
    return true;
  });
  count_failures();
}

void FailureSurvey::count_failures() {
  bool has_wider_type = false;
  for (auto& [index, type] : types_) {
    type.failing_ids.clear();
  }
  for (const auto& [id, probed] : probed_incidents_) {
    if (probed.find_failure_end()) {
      FaultType& type = types_[job_->get_fault_type(probed.incident.fault_class)];
      type.failing_ids.push_back(id);
      has_wider_type |= !route_risks_[id] && !std::exchange(type.includes_all, true);
    }
  }
  if (has_wider_type) {
    draw_orders();
  }
  // An incident that was probed for a failed step counts only once the random order reaches it.
  for (auto& [index, type] : types_) {
    type.probed_count = type.failing_count = 0;
    for (type.drawn_count = 0; type.drawn_count < type.order.size(); ++type.drawn_count) {
      const auto entry = probed_incidents_.find(type.order[type.drawn_count].id);
      if (entry == probed_incidents_.end()) {
        break;
      }
      type.probed_count += entry->second.has_start_probe ? 1 : 0;
      type.failing_count += entry->second.fails_at_start ? 1 : 0;
    }
  }
}

bool FailureSurvey::has_failures() const {
  return std::ranges::any_of(types_,
                             [](const auto& entry) { return !entry.second.failing_ids.empty(); });
}

Picoseconds FailureSurvey::get_failure_duration() const {
  return failure_count_ == 0.0 ? job_->get_scenario().transport.timeout
                               : Picoseconds{std::llround(failure_duration_sum_ / failure_count_)};
}

bool FailureSurvey::has_required_probes() const {
  const std::optional<Probe> probe = find_next_probe();
  return probe && probe->is_required;
}

Picoseconds FailureSurvey::get_last_start(const Fault& fault) const {
  // A write fails some time after its timeout, and the fault must last until then.
  return std::min(fault.end - job_->get_scenario().transport.timeout * 5 / 4 - ideal_time_,
                  job_->get_duration());
}

std::optional<FailureSurvey::Probe> FailureSurvey::find_follow_up(
    const ProbedIncident& probed) const {
  if (!probed.has_start_probe) {
    return Probe{probed.incident, std::nullopt};
  }
  const auto range = probed.find_failure_end();
  if (!range) {
    return std::nullopt;
  }
  const Fault& fault = probed.incident.fault;
  const auto [failure_time, success_time] = *range;
  const Picoseconds last_start = get_last_start(fault);
  Picoseconds time = last_start;
  if (probed.has_end_probe || last_start <= failure_time + probe_period_) {
    if (success_time == kNever ||
        success_time - failure_time <=
            std::max(probe_period_, (last_start - fault.start) / kSpanResolution)) {
      return std::nullopt;
    }
    time = failure_time + (success_time - failure_time) / 2;
  }
  // A step that meets an outage of a flap by then.
  if (fault.kind == FaultKind::kFlap) {
    time =
        find_scheduled_step(fault, time, -1).value_or(time - (time - fault.start) % fault.period);
  }
  return time <= failure_time ? std::nullopt : std::optional(Probe{probed.incident, time});
}

std::optional<FailureSurvey::Probe> FailureSurvey::find_next_probe() const {
  for (const auto& [id, probed] : probed_incidents_) {
    if (std::optional<Probe> probe = probed.is_pending ? std::nullopt : find_follow_up(probed)) {
      return probe;
    }
  }
  for (const FailedStep& failed : failed_steps_) {
    for (std::size_t count = failed.incidents ? failed.incidents->size() : 0; count != 0; --count) {
      if (const ClassifiedIncident& incident = (*failed.incidents)[count - 1];
          !probed_incidents_.contains(incident.id)) {
        return Probe{incident, std::nullopt};
      }
    }
  }
  std::optional<Probe> probe;
  std::size_t min_cost = SIZE_MAX;
  bool is_screening = false;
  for (const auto& [type_index, type] : types_) {
    std::size_t index = type.drawn_count;
    while (index < type.order.size() && probed_incidents_.contains(type.order[index].id)) {
      ++index;
    }
    const bool has_failure = !type.failing_ids.empty();
    if (index == type.order.size() || (!has_failure && index >= kScreeningCount)) {
      continue;
    }
    is_screening |= !has_failure;
    if (const std::size_t cost = index * (has_failure ? 1 : kFailingTypeWeight); cost < min_cost) {
      min_cost = cost;
      probe = Probe{type.order[index], std::nullopt};
    }
  }
  if (probe) {
    probe->is_required = is_screening;
  }
  return probe;
}

std::optional<Picoseconds> FailureSurvey::find_scheduled_step(const Fault& fault, Picoseconds time,
                                                              int direction) const {
  constexpr int kMaxDistance = 16;
  for (int distance = 0; distance < kMaxDistance && !job_->get_scenario().job.compute_time;
       ++distance) {
    const Picoseconds start =
        (time / job_period_ + std::int64_t{direction} * distance) * job_period_;
    if (start.count() >= 0 && job_->can_fail_step(fault, *loads_, start, start + ideal_time_)) {
      return start;
    }
  }
  return std::nullopt;
}

Picoseconds FailureSurvey::draw_first_start(const ClassifiedIncident& incident) const {
  constexpr int kMaxDrawCount = 256;
  const Fault& fault = incident.fault;
  if (const std::optional<Picoseconds> start = find_scheduled_step(fault, fault.start, 1)) {
    return *start;
  }
  for (int index = 0; index < kMaxDrawCount; ++index) {
    const double phase = convert_to_unit_interval(
        hash_values(job_->get_scenario().seed, SurveyDraw::kPhase, incident.id, index));
    const Picoseconds start = fault.start - ideal_time_ + scale_time(job_period_, phase);
    if (start.count() >= 0 && job_->can_fail_step(fault, *loads_, start, start + ideal_time_)) {
      return start;
    }
  }
  return fault.start;
}

std::optional<std::uint64_t> FailureSurvey::find_middle_step(Picoseconds time) const {
  constexpr std::uint64_t kMaxDistance = 16;
  const std::uint64_t first = std::max<std::uint64_t>(time / job_period_, 1);
  for (std::uint64_t step = first; step < first + kMaxDistance; ++step) {
    if (std::ranges::all_of(std::array{step - 1, step, step + 1}, [this](std::uint64_t other) {
          return job_->get_pattern(other) == pattern_;
        })) {
      return step;
    }
  }
  return std::nullopt;
}

// If the pattern's steps are never consecutive, the step before the incident is a probe of its own.
Sample FailureSurvey::make_sample(const Probe& probe, const ProbedIncident& probed) const {
  const Picoseconds start = probe.time ? *probe.time : draw_first_start(probe.incident);
  const std::optional<std::uint64_t> middle_step = find_middle_step(start);
  const std::int64_t warm_up_count =
      !probe.time && !probed.has_earlier_step && start >= probe_period_ ? 1 : 0;
  const std::int64_t step_count = middle_step && !probe.time ? 2 : 1 - warm_up_count;
  const std::uint64_t index = middle_step.value_or(loads_->step + warm_up_count);
  Sample sample{.warm_up_count = static_cast<std::size_t>(warm_up_count),
                .probed_incident = probe.incident.id,
                .is_isolated = probed.is_masked};
  for (std::int64_t offset = -warm_up_count; offset < step_count; ++offset) {
    sample.steps.push_back({index + offset,
                            start + offset * probe_period_,
                            ideal_time_,
                            {},
                            {pattern_, offset < 0 ? StepEvent::kHealthy : StepEvent::kSteady}});
  }
  return sample;
}

std::optional<Sample> FailureSurvey::draw_probe(std::uint64_t step_budget) {
  const std::optional<Probe> probe = find_next_probe();
  if (!probe) {
    return std::nullopt;
  }
  const auto earlier = probed_incidents_.find(probe->incident.id);
  Sample sample =
      make_sample(*probe, earlier != probed_incidents_.end() ? earlier->second
                                                             : ProbedIncident{probe->incident});
  if (sample.steps.size() > step_budget) {
    return std::nullopt;
  }
  ProbedIncident& probed =
      probed_incidents_.try_emplace(probe->incident.id, ProbedIncident{probe->incident})
          .first->second;
  probed.is_pending = true;
  probed.has_end_probe |= probe->time.has_value();
  return sample;
}

void FailureSurvey::add_results(const Sample& probe, std::span<const sweep::StepResult> results) {
  SPRAY_CHECK(probe.probed_incident.has_value());
  ProbedIncident& probed = probed_incidents_.at(*probe.probed_incident);
  probed.is_pending = false;
  if (probe.warm_up_count != 0) {
    probed.has_earlier_step = true;
    probed.is_masked = results.front().has_failed;
    if (probed.is_masked || results.size() == 1) {
      return;
    }
  }
  for (std::size_t index = probe.warm_up_count; index < results.size(); ++index) {
    const Picoseconds start = probe.steps[index].start;
    // A success while a flapping link is up, or after the fault, says nothing of it.
    if (results[index].has_failed || index == probe.warm_up_count ||
        job_->can_fail_step(probed.incident.fault, *loads_, start, start + ideal_time_)) {
      probed.outcomes[start] = results[index].has_failed;
    }
    if (results[index].has_failed) {
      probed.fails_at_start |= !probed.has_start_probe;
      failure_duration_sum_ += static_cast<double>(results[index].slowest_time.count());
      ++failure_count_;
    }
  }
  probed.has_start_probe = true;
}

FailureSpan FailureSurvey::compute_span(const ProbedIncident& probed, double quantile) const {
  const auto range = probed.find_failure_end();
  if (!range) {
    return {};
  }
  const auto [failure_time, success_time] = *range;
  double step_count = 0;
  double failure_count = 0;
  for (const auto& [time, has_failed] : probed.outcomes) {
    step_count += time <= failure_time ? 1 : 0;
    failure_count += has_failed ? 1 : 0;
  }
  if (success_time == kNever) {
    return {std::min(probed.incident.fault.end, job_->get_duration()), failure_count / step_count};
  }
  // An incident that fails only the first step that meets it does so at any phase. The job's steps
  // can start at any time between two other probes.
  const Picoseconds gap = std::max(
      success_time - failure_time - (step_count == 1 ? probe_period_ : Picoseconds{0}), {});
  return {failure_time + scale_time(gap, quantile) + Picoseconds{1}, failure_count / step_count,
          gap.count() != 0};
}

FailureSpan FailureSurvey::draw_span(const ClassifiedIncident& incident,
                                     std::uint64_t course_index) const {
  const std::uint32_t type_index = job_->get_fault_type(incident.fault_class);
  const auto type_entry = types_.find(type_index);
  if (type_entry == types_.end() || type_entry->second.failing_ids.empty()) {
    return {};
  }
  const auto draw_bits = [&](SurveyDraw purpose, std::uint64_t key) {
    return hash_values(job_->get_scenario().seed, purpose, course_index, key);
  };
  const double end_quantile = convert_to_unit_interval(draw_bits(SurveyDraw::kEnd, incident.id));
  if (const auto entry = probed_incidents_.find(incident.id);
      entry != probed_incidents_.end() && !entry->second.outcomes.empty()) {
    FailureSpan span = compute_span(entry->second, end_quantile);
    span.is_joint = entry->second.has_joint_failure;
    return span;
  }
  if (!is_eligible(incident)) {
    return {};
  }
  // The median and the variance of the share of failing incidents, with a weak prior.
  const FaultType& type = type_entry->second;
  const double share = (type.failing_count + 1.0 / 3) / (type.probed_count + 2.0 / 3);
  const double rate = Estimate{share, share * (1 - share) / (type.probed_count + 1)}.get_quantile(
      draw_course_quantile(course_index, job_->get_scenario().seed, SurveyDraw::kRate, type_index));
  if (convert_to_unit_interval(draw_bits(SurveyDraw::kFails, incident.id)) >= rate) {
    return {.is_drawn = true};
  }
  // It fails for the same part of its duration as a probed one.
  const ProbedIncident& model = probed_incidents_.at(
      type.failing_ids[draw_bits(SurveyDraw::kModel, incident.id) % type.failing_ids.size()]);
  const FailureSpan span = compute_span(model, end_quantile);
  const auto get_duration = [this](const Fault& fault) {
    return std::min(fault.end, job_->get_duration()) - fault.start;
  };
  const Fault& model_fault = model.incident.fault;
  return {incident.fault.start +
              scale_time(get_duration(incident.fault),
                         divide_times(span.end - model_fault.start, get_duration(model_fault))),
          span.probability, true};
}

}  // namespace spray::forecast
