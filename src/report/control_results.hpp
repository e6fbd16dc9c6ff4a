#pragma once

#include <optional>
#include <vector>

#include "base/anchored_path.hpp"
#include "scenario/scenario.hpp"

namespace spray::report {

// `scenario` without its faults and its rows, to be judged at the times of those faults.
Scenario make_control_scenario(Scenario scenario);

// What a run is compared with. A time that was not measured is metrics::kUnset.
struct ControlResults {
  struct FaultResult {
    Picoseconds isolated_recovery_time;
    std::optional<double> pace_score;
  };

  std::vector<Picoseconds> slowest_times;  // By step.
  Picoseconds job_time{0};                 // The last step's end; kNever if a step failed.
  std::vector<FaultResult> faults;
};

// Reads the summary.json of a finished run of make_control_scenario.
ControlResults read_control_results(const AnchoredPath& output_directory);

}  // namespace spray::report
