#pragma once

#include <optional>
#include <vector>

#include "base/anchored_path.hpp"
#include "base/error.hpp"
#include "cluster/coordinator/run_record.hpp"

namespace spray::cluster {

struct MatchedRun {
  Scenario initial_scenario;
  std::vector<Fault> injected_faults;
};

// The directory's files agree with each other, and are of another scenario.
class ScenarioMismatchError : public RunError {
 public:
  using RunError::RunError;
};

// Throws RunError unless `scenario` is the one that the run in `output_directory` started with,
// with or without the injected faults. The visible files decide where they can: a copy or a restore
// may lack the hidden ones, or leave another run's.
MatchedRun match_run(const Scenario& scenario, const AnchoredPath& output_directory,
                     std::optional<StoredRecord> record);

}  // namespace spray::cluster
