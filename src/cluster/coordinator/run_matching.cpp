#include "cluster/coordinator/run_matching.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/files.hpp"
#include "scenario/quantity.hpp"
#include "scenario/writer.hpp"
#include "store/manifest.hpp"
#include "store/released_rows.hpp"
#include "store/run_files.hpp"

namespace spray::cluster {
namespace {

using report::compute_saved_scenario_checksum;
using report::compute_scenario_checksum;
using report::load_saved_scenario;

// What summary.json says of its run. That of 0.1.0 or 0.2.0 has no checksum.
struct SummaryIdentity {
  bool is_finished = false;
  bool is_served = false;
  std::optional<std::uint64_t> scenario_checksum;  // With the injected faults.
  std::size_t injected_fault_count = 0;
  std::size_t fault_count = 0;                          // With the injected faults.
  std::map<std::string, std::uint64_t> row_file_sizes;  // By name.
  std::uint64_t seed = 0;
  std::size_t step_count = 0;
  std::size_t traffic_count = 0;
};

SummaryIdentity read_summary_identity(const AnchoredPath& output_directory) {
  const auto summary = nlohmann::json::parse(
      read_regular_file(output_directory / report::kSummaryName), nullptr, false);
  SummaryIdentity identity;
  identity.is_finished = summary.contains("status") && summary["status"] == "finished";
  identity.fault_count = summary.contains("faults") ? summary["faults"].size() : 0;
  if (identity.is_finished) {
    identity.seed = summary.value("seed", identity.seed);
    identity.step_count = summary.contains("steps") ? summary["steps"].size() : 0;
    identity.traffic_count = summary.contains("traffic") ? summary["traffic"].size() : 0;
  }
  if (summary.contains("run")) {
    const nlohmann::json& run = summary["run"];
    if (run.contains("scenario_checksum")) {
      identity.scenario_checksum =
          std::strtoull(run["scenario_checksum"].get<std::string>().c_str(), nullptr, 16);
      identity.injected_fault_count = run.value("injected_faults", std::size_t{0});
      identity.is_served = run.value("served", false);
      identity.row_file_sizes = run.value("csv_bytes", identity.row_file_sizes);
    }
  }
  return identity;
}

// A backup that is restored in place leaves a later summary.json beside its rows. A user may remove
// or empty a CSV file, but a shorter one would pass for the results.
void require_complete_rows(const AnchoredPath& output_directory, const SummaryIdentity& summary) {
  if (!summary.scenario_checksum) {
    require_released_rows(output_directory);
  }
  for (const auto& [name, expected_size] : summary.row_file_sizes) {
    const AnchoredPath path = output_directory / name;
    if (read_regular_file(path, 1).empty()) {
      continue;
    }
    if (const std::uint64_t size = File(path, O_RDONLY).get_size(); size < expected_size) {
      throw RunError(fmt::format(
          "{0} has {1} bytes, but the finished run of summary.json wrote {2}; remove summary.json "
          "to compute the missing rows, or rename {0} to keep the run as it is",
          name, size, expected_size));
    }
  }
}

// `scenario` without the faults at its end that were injected. A run's scenario.toml lists them,
// but lacks the last ones if the coordinator died before it confirmed those.
Scenario remove_injected_faults(Scenario scenario, std::span<const Fault> injected_faults) {
  std::vector<Fault>& faults = scenario.faults;
  std::size_t count = std::min(faults.size(), injected_faults.size());
  while (!std::ranges::equal(std::span(faults).last(count), injected_faults.first(count))) {
    --count;
  }
  faults.resize(faults.size() - count);
  return scenario;
}

// Of the faults at the end of `saved_scenario`, for a run whose record is lost. Without evidence
// there are none: a guess would give a user who has removed a fault the results with it.
std::size_t count_injected_faults(const Scenario& saved_scenario,
                                  const AnchoredPath& output_directory) {
  const std::size_t count = saved_scenario.faults.size();
  const std::optional<std::uint64_t> initial_count = parse_decimal(read_regular_file(
      output_directory / report::kClusterDirectoryName / report::kInitialFaultsName));
  return count - std::min(initial_count.value_or(count), count);
}

// Returns nothing unless `checksum` is that of `scenario`, with or without `injected_faults`.
std::optional<MatchedRun> match_checksum(const Scenario& scenario, std::uint64_t checksum,
                                         const std::vector<Fault>& injected_faults) {
  if (compute_scenario_checksum(scenario) == checksum) {
    return MatchedRun{scenario, injected_faults};
  }
  MatchedRun run{remove_injected_faults(scenario, injected_faults), injected_faults};
  if (compute_scenario_checksum(run.initial_scenario) == checksum) {
    return run;
  }
  return std::nullopt;
}

// Whether scenario.toml and the list files are those of the record's run, or are damaged.
bool has_record_scenario(const AnchoredPath& output_directory, const RunInputs& inputs) {
  if (compute_saved_scenario_checksum(output_directory) == inputs.scenario_checksum) {
    return true;
  }
  try {
    const Scenario scenario = load_saved_scenario(output_directory);
    const std::size_t injected_count =
        scenario.faults.size() -
        remove_injected_faults(scenario, inputs.injected_faults).faults.size();
    // Another build may write the same scenario differently.
    return match_checksum(scenario, inputs.scenario_checksum, inputs.injected_faults) ||
           compute_saved_scenario_checksum(output_directory, injected_count) ==
               inputs.scenario_checksum;
  } catch (const InputError&) {
    return true;
  }
}

// An edit of scenario.toml cannot be told from a backup of an unfinished run that was restored in
// place, which leaves another run's summary.json beside its rows.
void require_summary_scenario(const AnchoredPath& output_directory,
                              const SummaryIdentity& summary) {
  try {
    if (summary.scenario_checksum == compute_saved_scenario_checksum(output_directory)) {
      return;
    }
    const Scenario scenario = load_saved_scenario(output_directory);
    if (summary.scenario_checksum
            ? summary.scenario_checksum == compute_scenario_checksum(scenario)
            : summary.seed == scenario.seed && summary.step_count == scenario.job.step_count &&
                  summary.traffic_count == scenario.traffic.size()) {
      return;
    }
  } catch (const InputError&) {
    return;  // The files are damaged, so they show no other scenario.
  }
  throw RunError(
      "summary.json is of another scenario than scenario.toml and its list files. After an edit, "
      "undo it or pass --overwrite; after a restore, remove summary.json and resume the run of "
      "that scenario.toml");
}

// A fault is confirmed once scenario.toml lists it. One that only the record has is unconfirmed, or
// belongs to a later state of the run than the restored files, unless summary.json counts it.
void remove_unlisted_faults(const AnchoredPath& output_directory, const SummaryIdentity& summary,
                            RunInputs& inputs) {
  std::vector<Fault>& faults = inputs.injected_faults;
  if (faults.empty() || summary.is_finished || summary.injected_fault_count == faults.size()) {
    return;
  }
  try {
    const Scenario saved_scenario = load_saved_scenario(output_directory);
    const std::size_t initial_count =
        compute_scenario_checksum(saved_scenario) == inputs.scenario_checksum
            ? saved_scenario.faults.size()
            : remove_injected_faults(saved_scenario, faults).faults.size();
    if (summary.scenario_checksum || summary.fault_count != initial_count + faults.size()) {
      faults.resize(saved_scenario.faults.size() - initial_count);
    }
  } catch (const InputError&) {
    return;  // scenario.toml is damaged, so only the record has the faults.
  }
}

// False after `rm DIR/*`. Rows without scenario.toml may still have the record's faults.
bool has_visible_run_files(const AnchoredPath& output_directory) {
  return has_entry(get_partial_path(output_directory / kResolvedScenarioName)) ||
         has_entry(output_directory / kResolvedScenarioName) ||
         has_entry(output_directory / report::kSummaryName) ||
         has_entry(output_directory / report::kWritesName) ||
         has_entry(output_directory / report::kThroughputName);
}

// Another build may write the same scenario differently, so this compares parsed scenarios.
std::optional<MatchedRun> match_saved_scenario(const Scenario& scenario,
                                               const AnchoredPath& output_directory,
                                               const std::optional<StoredRecord>& record,
                                               const SummaryIdentity& summary) {
  const Scenario saved_scenario = load_saved_scenario(output_directory);
  const auto has_checksum = [&](std::uint64_t checksum) {
    return checksum == compute_saved_scenario_checksum(output_directory) ||
           checksum == compute_scenario_checksum(saved_scenario);
  };
  const bool is_unchanged = summary.scenario_checksum
                                ? has_checksum(*summary.scenario_checksum)
                                : !record || has_record_scenario(output_directory, record->inputs);
  if (summary.is_finished && !is_unchanged) {
    throw RunError(
        "its run has finished with another scenario: scenario.toml or a list file there has "
        "changed since; pass --overwrite to run the new one, or remove .cluster there if you "
        "have restored another run's files");
  }
  std::vector<Fault> injected_faults;
  if (record && !(summary.is_finished && summary.scenario_checksum)) {
    injected_faults = record->inputs.injected_faults;
  } else {
    std::size_t count = 0;
    if (summary.scenario_checksum && is_unchanged) {
      count = std::min(summary.injected_fault_count, saved_scenario.faults.size());
    } else if (!summary.is_finished) {
      count = count_injected_faults(saved_scenario, output_directory);
    }
    std::ranges::copy(std::span(saved_scenario.faults).last(count),
                      std::back_inserter(injected_faults));
  }
  return match_checksum(
      scenario, compute_scenario_checksum(remove_injected_faults(saved_scenario, injected_faults)),
      injected_faults);
}

// The rows and the checkpoint of a served run depend on its clients' writes, which no file records.
// The record decides only without scenario.toml: it outlasts `rm DIR/*` and a restore.
void require_unserved_run(const AnchoredPath& output_directory, const SummaryIdentity& summary,
                          const std::optional<StoredRecord>& record) {
  const auto manifest = report::read_manifest(output_directory / report::kRunManifestName);
  if (summary.is_served || (manifest && manifest->is_served) ||
      report::has_served_comment(output_directory).value_or(record && record->is_served())) {
    throw RunError(
        "spray serve wrote it, so its results depend on the clients' writes; choose another "
        "--output, or pass --overwrite instead of --resume to run the scenario without clients");
  }
}

}  // namespace

MatchedRun match_run(const Scenario& scenario, const AnchoredPath& output_directory,
                     std::optional<StoredRecord> record) {
  const SummaryIdentity summary = read_summary_identity(output_directory);
  require_unserved_run(output_directory, summary, record);
  if (record) {
    remove_unlisted_faults(output_directory, summary, record->inputs);
    // A `scenario` with another checksum may be a copy of scenario.toml, which lists the faults.
    if (!has_visible_run_files(output_directory) &&
        compute_scenario_checksum(scenario) == record->inputs.scenario_checksum) {
      record->inputs.injected_faults.clear();
    }
  }
  const AnchoredPath saved_path = output_directory / kResolvedScenarioName;
  std::optional<MatchedRun> run;
  if (summary.is_finished) {
    require_summary_scenario(output_directory, summary);
    if (summary.scenario_checksum) {
      run = match_checksum(scenario, *summary.scenario_checksum, {});
    }
    if (!run) {
      // This build's record beside an earlier release's summary is another run's.
      const bool is_stale = record && record->progress && !summary.scenario_checksum;
      run = match_saved_scenario(scenario, output_directory, is_stale ? std::nullopt : record,
                                 summary);
    }
  } else if (!record) {
    run = match_saved_scenario(scenario, output_directory, record, summary);
  } else if (has_record_scenario(output_directory, record->inputs)) {
    run =
        match_checksum(scenario, record->inputs.scenario_checksum, record->inputs.injected_faults);
    if (!run && !record->has_usable_progress()) {
      run = match_saved_scenario(scenario, output_directory, record, summary);
    }
  } else if (record->is_served()) {  // It is stale, since scenario.toml is an ordinary run's.
    record->inputs.injected_faults.clear();
    run = match_saved_scenario(scenario, output_directory,
                               summary.scenario_checksum ? std::nullopt : record, summary);
  } else {
    throw RunError(
        fmt::format("{} is not the scenario of its checkpoint; undo the edit, or remove {} there "
                    "to recompute the run",
                    saved_path.to_string(), report::kClusterDirectoryName));
  }
  if (!run) {
    throw ScenarioMismatchError(
        fmt::format("its run has another scenario, seed or --set value, which {} holds",
                    saved_path.to_string()));
  }
  if (summary.is_finished) {
    require_complete_rows(output_directory, summary);
  }
  return std::move(*run);
}

}  // namespace spray::cluster
