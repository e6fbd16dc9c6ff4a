#include "forecast/ideal_tracker.hpp"

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "sim/fabric/fault_schedule.hpp"

namespace spray::forecast {
namespace {

using metrics::add_saturating;
using metrics::Demand;
using metrics::ResourceKind;

constexpr std::size_t kKeptIncidentCount = 128;

// A step stalls if faults add more than this many fault-free ideal times.
constexpr int kMinStallRatio = 2;

std::int64_t count_nanoseconds(Picoseconds time) {
  return std::chrono::ceil<std::chrono::nanoseconds>(time).count();
}

}  // namespace

void select_worst_incidents(std::vector<IncidentCost>& costs, std::size_t limit) {
  std::ranges::sort(costs, {}, [](const IncidentCost& cost) {
    return std::pair(-cost.lost_time, cost.incident.id);
  });
  costs.resize(std::min(costs.size(), limit));
}

bool IdealTracker::CompareRanks::operator()(const ActiveIncident* left,
                                            const ActiveIncident* right) const {
  const auto get_key = [](const ActiveIncident* incident) {
    return std::tuple(incident->solitary_overrun, incident->get_fault().is_silent,
                      incident->resources.size(), incident->cost.incident.fault_class,
                      incident->cost.incident.id);
  };
  return get_key(left) > get_key(right);
}

StepState IdealTracker::evaluate_step(const StepLoads& loads, Picoseconds start,
                                      Picoseconds previous_end, std::optional<Picoseconds> tail) {
  loads_ = &loads;
  start_ = start;
  step_incidents_.clear();
  for (ActiveIncident* incident : std::exchange(transient_incidents_, {})) {
    schedule_incident(*incident);
  }
  if (std::exchange(loads_step_, loads.step) != loads.step) {
    for (auto& [id, incident] : incidents_) {
      mark_incident(incident);
    }
    for (auto& [key, resource] : resources_) {
      resource.connections.reset();
    }
  }
  // The faults that prolong the step expose it to further ones.
  for (Picoseconds end = start + loads.ideal_time; true;
       end = start + loads.ideal_time + get_max_overrun().time) {
    window_end_ = end;
    admit_incidents(end, tail);
    apply_changes(end);
    update_overruns();
    if (start + loads.ideal_time + get_max_overrun().time <= end) {
      return classify_step(previous_end);
    }
  }
}

void IdealTracker::admit_incidents(Picoseconds window_end, std::optional<Picoseconds> tail) {
  const Picoseconds round_trip = job_->get_scenario().fabric.get_unloaded_round_trip();
  while (stream_.get_next_start() < window_end + tail.value_or(Picoseconds{0})) {
    ClassifiedIncident next = stream_.pop_incident();
    if (next.fault.end <= start_) {
      continue;
    }
    ActiveIncident& incident = incidents_[next.id];
    incident.cost.incident = next;
    // The bound's last bytes leave a round trip before its end, and stand for the tail's packets.
    if (tail && next.fault.start >= window_end - round_trip) {
      next.fault.start = std::max(next.fault.start - *tail - round_trip, start_);
    }
    next.append_faults(incident.faults);
    for (const metrics::Resource resource :
         metrics::list_covered_resources(next.fault, job_->get_topology())) {
      resources_[incident.resources.emplace_back(get_resource_key(resource))].incidents.push_back(
          &incident);
    }
    changes_.emplace(next.fault.start, next.id);
  }
}

void IdealTracker::apply_changes(Picoseconds window_end) {
  while (!changes_.empty() && changes_.top().first < window_end) {
    const auto [time, id] = changes_.top();
    changes_.pop();
    ActiveIncident& incident = incidents_.at(id);
    if (time <= start_) {
      schedule_incident(incident);
    } else {
      mark_incident(incident);
      transient_incidents_.push_back(&incident);
    }
  }
}

// Every step then meets a whole period, and its phase has little effect.
bool IdealTracker::is_fast_flap(const Fault& fault) const {
  return fault.kind == FaultKind::kFlap && fault.period <= loads_->ideal_time;
}

void IdealTracker::schedule_incident(ActiveIncident& incident) {
  const Fault& fault = incident.get_fault();
  if (fault.end <= start_) {
    remove_incident(incident);
    return;
  }
  mark_incident(incident);
  changes_.emplace(is_fast_flap(fault) && fault.start <= start_
                       ? fault.end
                       : std::min(fault.end, fabric::find_next_change(fault, start_)),
                   incident.cost.incident.id);
}

void IdealTracker::remove_incident(ActiveIncident& incident) {
  mark_resources(incident);
  unrank_incident(incident);
  for (const ResourceKey key : incident.resources) {
    std::erase(resources_.at(key).incidents, &incident);
  }
  if (incident.cost.lost_time > 0.0) {
    worst_incidents_.push_back(incident.cost);
  }
  if (worst_incidents_.size() == 8 * kKeptIncidentCount) {
    select_worst_incidents(worst_incidents_, kKeptIncidentCount);
  }
  incidents_.erase(std::uint64_t{incident.cost.incident.id});
}

void IdealTracker::mark_incident(ActiveIncident& incident) {
  if (!std::exchange(incident.is_changed, true)) {
    changed_incidents_.push_back(incident.cost.incident.id);
    mark_resources(incident);
  }
}

void IdealTracker::mark_resources(const ActiveIncident& incident) {
  for (const ResourceKey key : incident.resources) {
    if (!std::exchange(resources_.at(key).is_changed, true)) {
      changed_resources_.push_back(key);
    }
  }
}

void IdealTracker::update_overruns() {
  for (const ResourceKey key : changed_resources_) {
    CoveredResource& resource = resources_.at(key);
    if (resource.overrun != Overrun{}) {
      overruns_.erase(overruns_.find(resource.overrun));
    }
    set_lost_planes(key, resource);
    if (resource.incidents.empty()) {
      resources_.erase(key);
      continue;
    }
    resource.is_changed = false;
    resource.overrun = compute_overrun(loads_->find_load(key), resource.incidents);
    if (resource.overrun != Overrun{}) {
      overruns_.insert(resource.overrun);
    }
  }
  changed_resources_.clear();
  if (std::exchange(has_changed_ports_, false)) {
    update_connections();
  }
  for (const std::uint64_t id : changed_incidents_) {
    if (const auto entry = incidents_.find(id); entry != incidents_.end()) {
      entry->second.is_changed = false;
      unrank_incident(entry->second);
      rank_incident(entry->second);
      step_incidents_.push_back(id);
    }
  }
  changed_incidents_.clear();
}

void IdealTracker::set_lost_planes(ResourceKey key, CoveredResource& resource) {
  const auto nic = static_cast<NicId>(key);
  const bool is_source = key == get_resource_key({ResourceKind::kNicOutbound, nic});
  if (!is_source && key != get_resource_key({ResourceKind::kNicInbound, nic})) {
    return;
  }
  has_changed_ports_ = true;
  auto& nics = is_source ? impaired_sources_ : impaired_destinations_;
  if (const auto entry = nics.find(std::exchange(resource.lost_planes, 0));
      entry != nics.end() && entry->second.erase(nic) != 0 && entry->second.empty()) {
    nics.erase(entry);
  }
  for (const ActiveIncident* incident : resource.incidents) {
    const Fault& fault = incident->get_fault();
    if (metrics::reduces_capacity(fault, is_source ? FaultDirection::kUp : FaultDirection::kDown) &&
        metrics::compute_link_capacity(fault, job_->get_scenario().fabric.link_rate) <= 0.5) {
      resource.lost_planes |= metrics::get_covered_ports(fault, job_->get_topology(), nic);
    }
  }
  if (resource.lost_planes != 0) {
    nics[resource.lost_planes].insert(nic);
  }
}

void IdealTracker::update_connections() {
  connection_overrun_ = {};
  connection_incident_ = nullptr;
  const auto plane_count = static_cast<int>(job_->get_scenario().fabric.plane_count);
  for (const auto& [source_planes, sources] : impaired_sources_) {
    for (const auto& [destination_planes, destinations] : impaired_destinations_) {
      const PlaneMask planes = source_planes | destination_planes;
      if (planes != source_planes && planes != destination_planes &&
          job_->can_connection_overrun(*loads_, plane_count - std::popcount(planes))) {
        for (const NicId source : sources) {
          evaluate_connections(source, destinations);
        }
      }
    }
  }
}

void IdealTracker::evaluate_connections(NicId source, const std::set<NicId>& destinations) {
  CoveredResource& ports = resources_.at(get_resource_key({ResourceKind::kNicOutbound, source}));
  if (!ports.connections) {
    ports.connections = job_->compute_connection_loads(*loads_, source);
  }
  const auto evaluate_connection = [&](const metrics::ResourceLoad& load) {
    std::vector<ActiveIncident*> incidents = ports.incidents;
    for (ActiveIncident* incident :
         resources_.at(get_resource_key({ResourceKind::kNicInbound, load.resource.destination}))
             .incidents) {
      if (std::ranges::count(ports.incidents, incident) == 0) {
        incidents.push_back(incident);
      }
    }
    if (const Overrun overrun = compute_overrun(&load, incidents); overrun > connection_overrun_) {
      connection_overrun_ = overrun;
      connection_incident_ = std::ranges::max(
          incidents, {}, [](const ActiveIncident* incident) { return incident->cost.incident.id; });
    }
  };
  // Either list can be long, so each skips ahead to the other's next element.
  const std::span<const metrics::ResourceLoad> loads = *ports.connections;
  const auto get_destination = [](const auto& load) { return load.resource.destination; };
  for (auto load = loads.begin(); load != loads.end();) {
    const auto destination = destinations.lower_bound(get_destination(*load));
    if (destination == destinations.end()) {
      return;
    }
    if (*destination == get_destination(*load)) {
      evaluate_connection(*load++);
    } else {
      load = std::ranges::lower_bound(load, loads.end(), *destination, {}, get_destination);
    }
  }
}

void IdealTracker::unrank_incident(ActiveIncident& incident) {
  if (!std::exchange(incident.is_ranked, false)) {
    return;
  }
  const std::int64_t weight = count_nanoseconds(incident.solitary_overrun.time);
  incident.cost.lost_time += static_cast<double>(weight) * (charge_rate_ - incident.charged_rate);
  ranking_.erase(&incident);
  const auto share = shares_.find(incident.cost.incident.fault_class);
  share->second.solitary_overrun -= weight;
  if (--share->second.incident_count == 0) {
    shares_.erase(share);
  }
}

void IdealTracker::rank_incident(ActiveIncident& incident) {
  if (!is_fast_flap(incident.get_fault()) &&
      find_outage_start(incident.get_fault(), start_) >= window_end_) {
    return;
  }
  incident.solitary_overrun = {};
  ActiveIncident* const self = &incident;
  for (const ResourceKey key : incident.resources) {
    // More faults never give a lower overrun.
    if (const CoveredResource& resource = resources_.at(key);
        resource.overrun > incident.solitary_overrun) {
      incident.solitary_overrun = std::max(
          incident.solitary_overrun, resource.incidents.size() == 1
                                         ? resource.overrun
                                         : compute_overrun(loads_->find_load(key), {&self, 1}));
    }
  }
  incident.is_ranked = true;
  incident.charged_rate = charge_rate_;
  ranking_.insert(&incident);
  ClassShare& share = shares_[incident.cost.incident.fault_class];
  ++share.incident_count;
  share.solitary_overrun += count_nanoseconds(incident.solitary_overrun.time);
}

IdealTracker::Overrun IdealTracker::compute_overrun(const metrics::ResourceLoad* load,
                                                    std::span<ActiveIncident* const> incidents) {
  if (load == nullptr) {
    return {};
  }
  ++evaluation_count_;
  const Scenario& scenario = job_->get_scenario();
  const Picoseconds timeout = scenario.transport.timeout;
  metrics::StepFaults faults{{}, start_, start_ + 2 * (loads_->ideal_time + timeout)};
  for (const ActiveIncident* incident : incidents) {
    for (const Fault& fault : incident->faults) {
      faults.faults.push_back(&fault);
    }
  }
  const Picoseconds delay = load->compute_delay(scenario, job_->get_topology(), faults);
  const Picoseconds overrun =
      std::max(add_saturating(delay, load->fault_free_end - loads_->ideal_time),
               load->compute_chain_delay(scenario, job_->get_topology(), faults));
  const std::optional<Picoseconds> remaining_time = find_fatal_outage(*load, faults, delay);
  if (overrun == kNever || remaining_time) {
    // A paused host runs no timer, so its writes and their step end only after the pause.
    Picoseconds pause_time{0};
    for (const Fault* const fault : faults.faults) {
      if (fault->kind == FaultKind::kPause && fault->start - start_ < load->fault_free_end &&
          load->resource.kind == ResourceKind::kNicOutbound) {
        pause_time = std::max(pause_time, std::min(fault->end, job_->get_duration()) - start_);
      }
    }
    if (pause_time > timeout) {
      return {true, pause_time};
    }
    // The timeout of an early busy period expires while the step computes.
    return {true, remaining_time >= timeout ? Picoseconds{0} : std::min(overrun, timeout)};
  }
  return {false, overrun};
}

// A crash ends the host's open writes. Any other fault must stop the resource for a whole timeout.
std::optional<Picoseconds> IdealTracker::find_fatal_outage(const metrics::ResourceLoad& load,
                                                           const metrics::StepFaults& faults,
                                                           Picoseconds delay) const {
  const Scenario& scenario = job_->get_scenario();
  const Picoseconds timeout = scenario.transport.timeout;
  const Picoseconds end = add_saturating(delay, load.fault_free_end);
  const auto is_crash = [&](const Fault* fault) {
    return fault->kind == FaultKind::kCrash && fault->start - start_ < end &&
           fault->end - start_ > load.periods.front().start;
  };
  // `delay` is that of the last busy period.
  if (delay < timeout && load.periods.size() == 1 &&
      std::ranges::none_of(faults.faults, is_crash)) {
    return std::nullopt;
  }
  const metrics::StepFaults no_faults;
  metrics::ResourceTimeline fault_free(scenario, job_->get_topology(), no_faults, load.resource);
  metrics::ResourceTimeline timeline(scenario, job_->get_topology(), faults, load.resource);
  std::optional<Picoseconds> remaining_time;
  for (const Fault* const fault : faults.faults) {
    const Picoseconds outage_start = find_outage_start(*fault, start_) - start_;
    if (!is_crash(fault) && fault->end - start_ - std::max(outage_start, {}) < timeout) {
      continue;
    }
    // The first busy period that the outage can reach. Other faults can prolong the last one.
    const auto period = std::ranges::partition_point(
        load.periods.begin(), load.periods.end() - 1, [&](const Demand& demand) {
          return fault_free.compute_finish_time(demand) <= outage_start;
        });
    // A round trip later, what was on the wire has passed.
    const Demand byte{
        .start = std::max(outage_start, period->start) + scenario.fabric.get_unloaded_round_trip(),
        .wire_size = 1,
        .forwarding_delay = Picoseconds{0},
        .distance = scenario.fabric.get_max_distance()};
    if (is_crash(fault) ||
        (byte.start < end && timeline.compute_finish_time(byte) - byte.start >= timeout)) {
      remaining_time = std::max(remaining_time.value_or(Picoseconds{0}),
                                loads_->ideal_time - load.fault_free_end +
                                    fault_free.compute_finish_time(load.periods.back()) -
                                    fault_free.compute_finish_time(*period));
    }
  }
  return remaining_time;
}

// An overrun that no incident gives alone belongs to the latest one on its connection, and such a
// failure also to the latest one on its resource.
IdealTracker::ActiveIncident* IdealTracker::find_leader(Overrun overrun) const {
  ActiveIncident* const costliest = *ranking_.begin();
  if (costliest->solitary_overrun < overrun && connection_overrun_ == overrun) {
    return connection_incident_;
  }
  if (!overrun.fails || costliest->solitary_overrun.fails) {
    return costliest;
  }
  ActiveIncident* latest = nullptr;
  for (const auto& [key, resource] : resources_) {
    for (ActiveIncident* const incident : resource.incidents) {
      if (resource.overrun.fails && incident->is_ranked &&
          (latest == nullptr || incident->cost.incident.id > latest->cost.incident.id)) {
        latest = incident;
      }
    }
  }
  return latest != nullptr ? latest : costliest;
}

StepState IdealTracker::classify_step(Picoseconds previous_end) {
  leader_ = nullptr;
  const Overrun overrun = get_max_overrun();
  StepState state{.overrun = overrun.time, .next_change = start_};
  if (transient_incidents_.empty()) {
    state.next_change =
        std::min(stream_.get_next_start(), changes_.empty() ? kNever : changes_.top().first);
  }
  if (ranking_.empty()) {
    if (!incidents_.empty()) {
      state.event = StepEvent::kAftermath;
      state.leading_class = incidents_.begin()->second.cost.incident.fault_class;
    }
    return state;
  }
  leader_ = find_leader(overrun);
  state.event = overrun.fails                                        ? StepEvent::kFailure
                : overrun.time > kMinStallRatio * loads_->ideal_time ? StepEvent::kStall
                                                                     : StepEvent::kSteady;
  for (const std::uint64_t id : step_incidents_) {
    ActiveIncident& incident = incidents_.at(id);
    const Fault& fault = incident.get_fault();
    const Picoseconds outage_start =
        is_fast_flap(fault) ? fault.start : find_outage_start(fault, start_);
    const StepEvent event = outage_start > start_          ? StepEvent::kOnset
                            : outage_start >= previous_end ? StepEvent::kUnnoticed
                                                           : StepEvent::kSteady;
    if (incident.is_ranked && event > state.event) {
      state.event = event;
      leader_ = &incident;
    }
  }
  state.leading_class = leader_->cost.incident.fault_class;
  return state;
}

void IdealTracker::charge_overrun(double lost_time) {
  std::int64_t total_weight = 0;
  for (const auto& [fault_class, share] : shares_) {
    total_weight += share.solitary_overrun;
  }
  if (total_weight != 0) {
    charge_rate_ += lost_time / static_cast<double>(total_weight);
  } else if (leader_ != nullptr) {
    leader_->cost.lost_time += lost_time;
  }
}

std::vector<IncidentCost> IdealTracker::take_worst_incidents() {
  while (!incidents_.empty()) {
    remove_incident(incidents_.begin()->second);
  }
  select_worst_incidents(worst_incidents_, kKeptIncidentCount);
  return std::move(worst_incidents_);
}

}  // namespace spray::forecast
