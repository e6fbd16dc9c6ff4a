#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "cluster/sweep/run_result.hpp"
#include "scenario/writer.hpp"

namespace spray::sweep {

// One combination of the swept values.
struct SweepPoint {
  std::vector<std::string> overrides;     // Every --set, each with one value.
  std::vector<std::string> swept_values;  // One for each of SweepPlan::swept_keys.
};

struct SweepPlan {
  std::vector<std::string> swept_keys;     // The keys with more than one value.
  std::vector<std::size_t> swept_indices;  // Of those keys, in SweepPoint::overrides.
  std::vector<SweepPoint> points;          // The last key varies fastest.
  std::vector<std::uint64_t> seeds;        // Empty: the scenario's own seed.
};

struct SweepRun {
  std::string name;  // Of its output directory.
  std::size_t point_index;
  std::uint64_t seed;
  std::optional<RunResult> result{};
  std::optional<std::uint64_t> run_id{};  // Set once it has a record, from which workers resume it.
  std::uint64_t stored_size = 0;          // Of its directory, if it was unfinished at the resume.
  std::size_t ordinal = 0;  // For Sweep::load_scenario, if the seed does not identify the run.
  std::string error{};      // Why it failed in this process.
};

struct Sweep {
  SweepPlan plan;
  std::vector<SweepRun> runs;  // Ordered by point, then by seed; those of plan_runs follow.
  // Thread-safe. Throws InputError.
  std::function<Scenario(const SweepRun&)> load_scenario;
  // The files that are derived from the runs' results. The first identifies the plan.
  std::function<std::vector<ScenarioFile>()> format_tables{};
  // Optional. Returns the runs that follow from the results of all earlier ones, or none at the
  // end. It can take long, and another thread may read `runs` meanwhile.
  std::function<std::vector<SweepRun>()> plan_runs{};
  std::set<std::size_t> deferred_points{};      // By an earlier coordinator: see Scheduler.
  std::set<std::filesystem::path> input_paths;  // The scenario file and every list file.
  // See store::SweepOptions.
  std::string job_checksum{};
  std::function<bool(const AnchoredPath&)> holds_other_job{};

  [[nodiscard]] bool has_all_results() const {
    return std::ranges::all_of(runs, [](const SweepRun& run) { return run.result.has_value(); });
  }
  [[nodiscard]] bool can_grow() const { return plan_runs && has_all_results(); }

  // Requires the same number of runs for each point.
  [[nodiscard]] std::span<const SweepRun> get_point_runs(std::size_t point_index) const {
    const std::size_t seed_count = runs.size() / plan.points.size();
    return std::span(runs).subspan(point_index * seed_count, seed_count);
  }

  // The releases that computed the finished runs.
  [[nodiscard]] std::set<std::string> list_versions() const {
    std::set<std::string> versions;
    for (const SweepRun& run : runs) {
      if (run.result) {
        versions.insert(run.result->version);
      }
    }
    return versions;
  }
};

}  // namespace spray::sweep
