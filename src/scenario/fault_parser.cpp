#include "scenario/fault_parser.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <unordered_set>

#include "base/hash.hpp"
#include "base/portable_math.hpp"
#include "scenario/fault_keys.hpp"
#include "scenario/limits.hpp"
#include "scenario/target_set.hpp"

namespace spray {
namespace {

using namespace std::chrono_literals;

enum class DrawDomain : std::uint32_t { kFault = 0x6661756c, kProcess };

constexpr Picoseconds kMinDuration{1};
constexpr double kMaxRatePerHour = 1e12;

template <typename... Keys>
constexpr auto make_fault_keys(Keys... keys) {
  return make_names("target", "kind", "plane", "leaf", "spine", "nic", "host", "at", "direction",
                    "silent", "period", "down_time", "probability", "rate", "extra_delay", keys...);
}

class DrawStream {
 public:
  DrawStream(std::uint64_t seed, DrawDomain domain, std::uint64_t table_index)
      : key_(hash_values(seed, domain, table_index)) {}

  std::uint64_t draw_below(std::uint64_t bound) {
    return static_cast<std::uint64_t>(static_cast<__uint128_t>(draw_bits()) * bound >> 64);
  }

  // An exponential variate with mean 1.
  double draw_exponential() { return -compute_log(1.0 - convert_to_unit_interval(draw_bits())); }

 private:
  std::uint64_t draw_bits() { return hash_values(key_, draw_count_++); }

  std::uint64_t key_;
  std::uint64_t draw_count_ = 0;
};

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
    fault.bits_per_second = value->read_rate(kMinLinkRate, fabric.link_rate.get_bits_per_second());
  }
  if (fault.kind == FaultKind::kDuplicate ||
      find_parameter("extra_delay", fault.kind == FaultKind::kDelay)) {
    table.read_duration("extra_delay", fault.extra_delay, 0ns, kMaxDelay);
  }
}

// Reads the keys that both kinds of table have, apart from the coordinates.
Fault parse_common_keys(const TableReader& table, const FabricConfig& fabric) {
  Fault fault;
  fault.target = table.require_value("target").read_enum<FaultTarget>();
  fault.kind = table.require_value("kind").read_enum<FaultKind>();
  const bool is_host_kind = fault.kind == FaultKind::kCrash || fault.kind == FaultKind::kPause;
  if (is_host_kind != (fault.target == FaultTarget::kHost)) {
    table.throw_error("kind", is_host_kind ? "applies only to target host"
                                           : "expected crash or pause for target host");
  }
  table.read_enum("direction", fault.direction);
  if (fault.direction != FaultDirection::kBoth && !has_direction(fault.target)) {
    table.throw_error("direction", "applies only to targets fabric-link, nic-link and nic");
  }
  table.read_boolean("silent", fault.is_silent);
  table.read_duration("at", fault.start, 0ns, kMaxRunTime);
  parse_kind_parameters(table, fabric, fault);
  return fault;
}

}  // namespace

void FaultParser::check_capacity(const TableReader& table, std::string_view key) const {
  if (scenario_->faults.size() + faults_.size() >= kMaxFaultCount) {
    table.throw_error(key, fmt::format("exceeds the limit of {} faults", kMaxFaultCount));
  }
}

void FaultParser::add_fault(const ValueReader& value) {
  const TableReader table(value, make_fault_keys("count", "duration"));
  Fault fault = parse_common_keys(table, scenario_->fabric);
  if (const auto duration = table.find_value("duration");
      duration && !duration->is_word("forever")) {
    fault.end = fault.start + duration->read_duration(kMinDuration, kMaxRunTime);
  }
  // Peers cannot tell the two apart, and only a crash gives the host's own writes a status.
  if (fault.kind == FaultKind::kPause && fault.end == kNever) {
    fault.kind = FaultKind::kCrash;
  }
  const TargetSet targets(table, fault.target, *topology_);
  std::uint32_t count = 1;
  table.read_integer("count", count, 0, kMaxFaultCount);
  if (count > targets.get_size()) {
    table.throw_error("count", fmt::format("only {} such targets exist", targets.get_size()));
  }

  DrawStream stream(scenario_->seed, DrawDomain::kFault, fault_table_index_++);
  std::unordered_set<std::uint64_t> drawn_indices;
  while (drawn_indices.size() < count) {
    const std::uint64_t index = stream.draw_below(targets.get_size());
    if (drawn_indices.insert(index).second) {
      check_capacity(table, "count");
      targets.assign_target(index, fault);
      faults_.push_back(fault);
    }
  }
}

void FaultParser::add_process(const ValueReader& value) {
  const TableReader table(value, make_fault_keys("per_hour", "repair_time", "until"));
  const Fault prototype = parse_common_keys(table, scenario_->fabric);
  const TargetSet targets(table, prototype.target, *topology_);
  const double rate_per_hour = table.require_value("per_hour").read_number(0.0, kMaxRatePerHour);
  const auto [low, high] = table.require_value("repair_time").read_bounds();
  const Picoseconds min_repair_time = low.read_duration(kMinDuration, kMaxRunTime);
  const Picoseconds max_repair_time = high.read_duration(min_repair_time, kMaxRunTime);
  Picoseconds end_time = scenario_->job.step_count * scenario_->job.step_period;
  table.read_duration("until", end_time, 0ns, kMaxRunTime);
  if (end_time <= prototype.start) {
    table.throw_error("until", R"(must be later than "at"; the default is steps * step_period)");
  }
  DrawStream stream(scenario_->seed, DrawDomain::kProcess, process_table_index_++);
  if (rate_per_hour == 0.0) {
    return;
  }

  // The targets' processes merge into one, which starts a repair time early so that the fabric is
  // in its steady state at "at".
  const double mean_interval = static_cast<double>(Picoseconds{1h}.count()) /
                               (rate_per_hour * static_cast<double>(targets.get_size()));
  Picoseconds time = prototype.start - max_repair_time;
  const double expected_count = static_cast<double>((end_time - time).count()) / mean_interval;
  if (expected_count > kMaxFaultCount) {
    table.throw_error("per_hour", fmt::format("gives about {:.0f} faults, above the limit of {}",
                                              expected_count, kMaxFaultCount));
  }
  double interval = 0.0;  // Carries fractions of a picosecond over to the next arrival.
  while (true) {
    interval += stream.draw_exponential() * mean_interval;
    if (!(interval < static_cast<double>((end_time - time).count()))) {
      return;
    }
    time += Picoseconds{static_cast<std::int64_t>(interval)};
    interval -= std::floor(interval);
    Fault fault = prototype;
    targets.assign_target(stream.draw_below(targets.get_size()), fault);
    fault.start = std::max(time, prototype.start);
    fault.end = time + min_repair_time +
                Picoseconds{stream.draw_below((max_repair_time - min_repair_time).count() + 1)};
    if (fault.end > fault.start) {
      check_capacity(table, "per_hour");
      faults_.push_back(fault);
    }
  }
}

}  // namespace spray
