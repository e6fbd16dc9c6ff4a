#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.hpp"
#include "scenario/scenario.hpp"

// The faults of [[fault]] and [[fault_process]] tables, drawn one at a time.
namespace spray {

class TargetSet;

// The failure of one component.
struct Incident {
  Fault fault;
  std::uint32_t lane_count = 1;  // Of a transceiver: `fault` repeats on this many next spines.

  void append_faults(std::vector<Fault>& faults) const;
};

class DrawStream {
 public:
  explicit DrawStream(std::uint64_t key) : key_(key) {}

  std::uint64_t draw_below(std::uint64_t bound) {
    return static_cast<std::uint64_t>(static_cast<__uint128_t>(draw_bits()) * bound >> 64);
  }

  // An exponential variate with mean 1.
  double draw_exponential();

 private:
  std::uint64_t draw_bits() { return hash_values(key_, draw_count_++); }

  std::uint64_t key_;
  std::uint64_t draw_count_ = 0;
};

// An independent Poisson process on each of a set of targets. A copy repeats the draws.
class FaultProcess {
 public:
  struct Parameters {
    Fault prototype;
    std::shared_ptr<const TargetSet> targets;
    double rate_per_hour;  // Of each target; positive.
    DurationRange repair_time;
    Picoseconds end_time;  // No fault starts later.
  };

  FaultProcess(Parameters parameters, DrawStream stream);

  [[nodiscard]] const Parameters& get_parameters() const { return parameters_; }

  // Of the remaining incidents.
  [[nodiscard]] double get_expected_count() const;

  // In the order of their start times. Do not call again after it has returned nothing.
  std::optional<Incident> draw_incident();

 private:
  Parameters parameters_;
  DrawStream stream_;
  double mean_interval_;
  Picoseconds time_;
  double interval_ = 0.0;  // Carries fractions of a picosecond over to the next arrival.
};

// One [[fault]] or [[fault_process]] table.
struct FaultClass {
  std::string table;                // As --set names it, such as "fault_process.2".
  std::string name;                 // Its `name`, or such as "down on spine".
  std::vector<Incident> incidents;  // Of a [[fault]] table, in the order of their start times.
  std::optional<FaultProcess> process;
};

}  // namespace spray
