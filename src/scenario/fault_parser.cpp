#include "scenario/fault_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <unordered_set>

#include "base/hash.hpp"
#include "scenario/fault_keys.hpp"
#include "scenario/limits.hpp"
#include "scenario/target_set.hpp"
#include "scenario/writer.hpp"

namespace spray {
namespace {

using namespace std::chrono_literals;

enum class DrawDomain : std::uint32_t { kFault = 0x6661756c, kProcess };

constexpr Picoseconds kMinDuration{1};
constexpr double kMaxRatePerHour = 1e12;

template <typename... Keys>
constexpr auto make_fault_keys(Keys... keys) {
  return make_names("target", "kind", "plane", "leaf", "spine", "nic", "host", "at", "direction",
                    "silent", "period", "down_time", "probability", "rate", "extra_delay", "name",
                    "index", "lanes", "pod", "core", "notice", keys...);
}

// Of the links of `target`, in bits per second.
std::uint64_t get_max_rate(FaultTarget target, const FabricConfig& fabric) {
  const std::uint64_t nic_rate = fabric.link_rate.get_bits_per_second();
  const std::uint64_t uplink_rate = fabric.get_rate(LinkTier::kUplink).get_bits_per_second();
  const std::uint64_t core_rate = fabric.get_rate(LinkTier::kCore).get_bits_per_second();
  switch (target) {
    case FaultTarget::kFabricLink:
      return uplink_rate;
    case FaultTarget::kLeaf:
      return std::max(nic_rate, uplink_rate);
    case FaultTarget::kSpine:
      return std::max(uplink_rate, core_rate);
    case FaultTarget::kPlane:
      return std::max({nic_rate, uplink_rate, core_rate});
    case FaultTarget::kCoreLink:
    case FaultTarget::kCore:
      return core_rate;
    default:
      return nic_rate;
  }
}

void parse_kind_parameters(const TableReader& table, const FabricConfig& fabric, Fault& fault) {
  const auto find_parameter = [&](std::string_view key,
                                  bool is_applicable) -> std::optional<ValueReader> {
    if (is_applicable) {
      return table.require_value(key);
    }
    if (table.find_value(key)) {
      table.throw_error(key, fmt::format("does not apply to kind {}", get_enum_name(fault.kind)));
    }
    return std::nullopt;
  };
  if (const auto value = find_parameter("period", fault.kind == FaultKind::kFlap)) {
    fault.period = value->read_duration(1ns, kMaxRunTime);
  }
  if (const auto value = find_parameter("down_time", fault.kind == FaultKind::kFlap)) {
    fault.down_time = value->read_duration(kMinDuration, fault.period);
  }
  if (const auto value = find_parameter("probability", has_probability(fault.kind))) {
    fault.probability = value->read_number(0.0, 1.0);
  }
  if (const auto value = find_parameter("rate", fault.kind == FaultKind::kDegrade)) {
    fault.bits_per_second = value->read_rate(kMinLinkRate, get_max_rate(fault.target, fabric));
  }
  if (fault.kind == FaultKind::kDuplicate ||
      find_parameter("extra_delay", fault.kind == FaultKind::kDelay)) {
    table.read_duration("extra_delay", fault.extra_delay, 0ns, kMaxDelay);
  }
  if (fault.kind == FaultKind::kDrain || find_parameter("notice", false)) {
    if (fault.target == FaultTarget::kNic) {
      table.throw_error("kind", "does not apply to target nic, which has no other route");
    }
    fault.kind = FaultKind::kDown;
    fault.notice = 1s;
    table.read_duration("notice", fault.notice, kMinDuration, kMaxRunTime);
  }
}

// A process draws faults until the job's last step, and the resolved scenario lists them.
Picoseconds get_job_end_time(const JobConfig& job) {
  return job.start_time + job.step_count * job.get_min_step_interval();
}

Picoseconds get_max_start_time(const JobConfig& job) {
  return std::max(kMaxRunTime, get_job_end_time(job));
}

// Reads the keys that both kinds of table have, apart from the coordinates.
Fault parse_common_keys(const TableReader& table, const Scenario& scenario, FaultTarget target) {
  const FabricConfig& fabric = scenario.fabric;
  Fault fault;
  fault.target = target;
  fault.has_pod = has_pod_coordinate(target, fabric);
  fault.kind = table.require_value("kind").read_enum<FaultKind>();
  const bool is_host_kind = fault.kind == FaultKind::kCrash || fault.kind == FaultKind::kPause;
  if (is_host_kind != (fault.target == FaultTarget::kHost)) {
    table.throw_error("kind", is_host_kind ? "applies only to target host"
                                           : "expected crash or pause for target host");
  }
  table.read_enum("direction", fault.direction);
  if (fault.direction != FaultDirection::kBoth && !has_direction(fault.target)) {
    table.throw_error("direction",
                      "applies only to targets fabric-link, nic-link and nic, and to core-link");
  }
  table.read_boolean("silent", fault.is_silent);
  table.read_duration("at", fault.start, 0ns, get_max_start_time(scenario.job));
  parse_kind_parameters(table, fabric, fault);
  return fault;
}

std::string parse_class_name(const TableReader& table, const Fault& fault,
                             const TargetSet& targets) {
  const std::optional<ValueReader> name = table.find_value("name");
  return name ? name->read_name()
              : fmt::format("{} on {}", describe_fault_kind(fault),
                            targets.is_transceiver() ? "transceiver" : get_enum_name(fault.target));
}

// The indices in `targets` that a [[fault]] table selects: all in order, or `count` drawn ones.
std::vector<std::uint64_t> select_targets(const TableReader& table, const TargetSet& targets,
                                          DrawStream stream) {
  const std::optional<ValueReader> value = table.find_value("count");
  std::vector<std::uint64_t> indices;
  if (value ? value->is_word("all") : targets.has_range()) {
    if (targets.get_size() > kMaxFaultCount) {
      table.throw_error("count", fmt::format("{} targets exceed the limit of {} faults",
                                             targets.get_size(), kMaxFaultCount));
    }
    indices.resize(targets.get_size());
    std::iota(indices.begin(), indices.end(), 0);
    return indices;
  }
  const std::uint32_t count = value ? value->read_integer(0, kMaxFaultCount) : 1;
  if (count > targets.get_size()) {
    table.throw_error("count", fmt::format("only {} such targets exist", targets.get_size()));
  }
  std::unordered_set<std::uint64_t> drawn_indices;
  while (indices.size() < count) {
    const std::uint64_t index = stream.draw_below(targets.get_size());
    if (drawn_indices.insert(index).second) {
      indices.push_back(index);
    }
  }
  return indices;
}

}  // namespace

void FaultParser::add_incident(const Incident& incident, const TableReader& table,
                               std::string_view key) {
  incident.append_faults(faults_);
  if (scenario_->faults.size() + faults_.size() > kMaxFaultCount) {
    table.throw_error(key, fmt::format("exceeds the limit of {} faults", kMaxFaultCount));
  }
}

void FaultParser::add_fault(const ValueReader& value) {
  const TableReader table(value, make_fault_keys("count", "duration", "stagger", "batch_size"));
  const TargetSet targets(table, *topology_);
  Fault prototype = parse_common_keys(table, *scenario_, targets.get_target());
  if (const auto duration = table.find_value("duration");
      duration && !duration->is_word("forever")) {
    prototype.end = prototype.start + duration->read_duration(kMinDuration, kMaxRunTime);
  }
  // Peers cannot tell the two apart, and only a crash gives the host's own writes a status.
  if (prototype.kind == FaultKind::kPause && prototype.end == kNever) {
    prototype.kind = FaultKind::kCrash;
  }
  FaultClass& fault_class = classes_.emplace_back();
  fault_class.table = fmt::format("fault.{}", fault_table_index_);
  fault_class.name = parse_class_name(table, prototype, targets);
  const std::vector<std::uint64_t> indices = select_targets(
      table, targets,
      DrawStream(hash_values(scenario_->seed, DrawDomain::kFault, fault_table_index_++)));

  if (table.find_value("batch_size") && !table.find_value("stagger")) {
    table.throw_error("batch_size", R"(requires "stagger")");
  }
  std::uint32_t batch_size = 1;
  table.read_integer("batch_size", batch_size, 1, kMaxFaultCount);
  Picoseconds stagger{0};
  table.read_duration("stagger", stagger, 0ns, kMaxRunTime);
  for (std::size_t position = 0; position < indices.size(); ++position) {
    if (position != 0 && position % batch_size == 0) {
      prototype.start += stagger;
      prototype.end = prototype.end == kNever ? kNever : prototype.end + stagger;
    }
    if (prototype.start > get_max_start_time(scenario_->job)) {
      table.throw_error("stagger", fmt::format("the last of {} targets would start after {} days",
                                               indices.size(), kMaxRunTime / 24h));
    }
    Incident& incident = fault_class.incidents.emplace_back(Incident{prototype});
    incident.lane_count = targets.assign_target(indices[position], incident.fault);
    add_incident(incident, table, "count");
  }
}

void FaultParser::add_process(const ValueReader& value) {
  const TableReader table(value, make_fault_keys("per_hour", "repair_time", "until"));
  const auto targets = std::make_shared<const TargetSet>(table, *topology_);
  const Fault prototype = parse_common_keys(table, *scenario_, targets->get_target());
  const double rate_per_hour = table.require_value("per_hour").read_number(0.0, kMaxRatePerHour);
  const auto [low, high] = table.require_value("repair_time").read_bounds();
  DurationRange repair_time{.min = low.read_duration(kMinDuration, kMaxRunTime)};
  repair_time.max = high.read_duration(repair_time.min, kMaxRunTime);
  if (!streamed_duration_ && !table.find_value("until") &&
      std::ranges::count(scenario_->traffic, TrafficPattern::kGraph, &TrafficBlock::pattern) != 0) {
    table.throw_error("per_hour",
                      R"(requires "until" with a graph, whose duration is unknown before the run; )"
                      "set it to a time after the job's end");
  }
  const JobConfig& job = scenario_->job;
  Picoseconds end_time = streamed_duration_.value_or(get_job_end_time(job));
  table.read_duration("until", end_time, 0ns, kMaxRunTime);
  if (end_time <= prototype.start && (!streamed_duration_ || table.find_value("until"))) {
    table.throw_error("until", fmt::format(R"(must be later than "at"; the default is {})",
                                           streamed_duration_ ? "--duration"
                                           : job.compute_time ? "steps * compute_time"
                                                              : "steps * step_period"));
  }
  FaultClass& fault_class = classes_.emplace_back();
  fault_class.table = fmt::format("fault_process.{}", process_table_index_);
  fault_class.name = parse_class_name(table, prototype, *targets);
  const DrawStream stream(
      hash_values(scenario_->seed, DrawDomain::kProcess, process_table_index_++));
  end_time = std::min(end_time, streamed_duration_.value_or(kNever));
  if (rate_per_hour == 0.0 || end_time <= prototype.start) {
    return;
  }

  FaultProcess process = fault_class.process.emplace(
      FaultProcess::Parameters{prototype, targets, rate_per_hour, repair_time, end_time}, stream);
  const double expected_count = process.get_expected_count() + streamed_incident_count_;
  if (const std::uint32_t limit = streamed_duration_ ? kMaxStreamedFaultCount : kMaxFaultCount;
      expected_count > limit) {
    table.throw_error("per_hour", fmt::format("gives about {:.0f} faults, above the limit of {}",
                                              expected_count, limit));
  }
  if (streamed_duration_) {
    streamed_incident_count_ = expected_count;
    return;
  }
  while (const std::optional<Incident> incident = process.draw_incident()) {
    add_incident(*incident, table, "per_hour");
  }
}

}  // namespace spray
