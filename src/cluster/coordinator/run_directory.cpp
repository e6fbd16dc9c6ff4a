#include "cluster/coordinator/run_directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "cluster/coordinator/result_spool.hpp"
#include "cluster/coordinator/run_location.hpp"
#include "cluster/coordinator/run_matching.hpp"
#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"
#include "scenario/writer.hpp"
#include "store/manifest.hpp"

namespace spray::cluster {
namespace {

using report::compute_scenario_checksum;

AnchoredPath get_record_path(const AnchoredPath& output_directory) {
  return get_cluster_directory(output_directory) / report::kRecordName;
}

std::optional<StoredRecord> read_record(const AnchoredPath& output_directory) {
  const AnchoredPath path = get_record_path(output_directory);
  try {
    return has_entry(path) ? std::optional(decode_run_record(read_file(path))) : std::nullopt;
  } catch (const RunError& error) {
    log_event(fmt::format("ignoring {}: {}", path.to_string(), error.what()));
    return std::nullopt;
  }
}

void require_no_injected_faults(const MatchedRun& run) {
  if (!run.injected_faults.empty()) {
    throw RunError(fmt::format(
        "its run has {} injected faults, so the sweep's table would mislabel it; move that "
        "directory, and the sweep recomputes the run",
        run.injected_faults.size()));
  }
}

void log_displaced_files(std::span<const AnchoredPath> paths) {
  for (const AnchoredPath& path : paths) {
    log_event(fmt::format("a CSV file without its header is now {}", path.to_string()));
  }
}

}  // namespace

AnchoredPath get_cluster_directory(const AnchoredPath& output_directory) {
  return output_directory / report::kClusterDirectoryName;
}

AnchoredPath get_local_state_directory(const AnchoredPath& output_directory) {
  return get_cluster_directory(output_directory) / report::kStateDirectoryName;
}

bool contains_run(const AnchoredPath& output_directory) {
  return has_entry(get_record_path(output_directory)) ||
         report::contains_name(report::find_run_files(output_directory), kResolvedScenarioName);
}

AnchoredPath require_run(const AnchoredPath& output_directory) {
  std::string problem = "it holds no run";
  try {
    if (contains_run(output_directory)) {
      return output_directory;
    }
  } catch (const std::system_error& error) {
    problem = error.what();
  }
  throw InputError(fmt::format("cannot resume in output directory {}: {}",
                               output_directory.to_string(), problem));
}

std::optional<StoredRunIds> identify_run(const Scenario& scenario,
                                         const AnchoredPath& output_directory, bool is_sweep_run) {
  try {
    const std::optional<StoredRecord> record = read_record(output_directory);
    const MatchedRun run = match_run(scenario, output_directory, record);
    if (is_sweep_run) {
      require_no_injected_faults(run);
    }
    if (!record) {
      return std::nullopt;
    }
    return StoredRunIds{record->inputs.run_id,
                        record->progress ? record->progress->checkpoint.run_id : 0};
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format("cannot resume in output directory {}: {}",
                                 output_directory.to_string(), error.what()));
  }
}

bool has_other_scenario(const Scenario& scenario, const AnchoredPath& output_directory) {
  try {
    match_run(scenario, output_directory, read_record(output_directory));
    return false;
  } catch (const ScenarioMismatchError&) {
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

RunDirectory::RunDirectory(Scenario scenario, const AnchoredPath& output_directory, OpenMode mode,
                           WorkerGroup* worker_group, bool is_served)
    : scenario_(std::move(scenario)),
      directory_(mode == OpenMode::kResume ? require_run(output_directory) : output_directory,
                 /*is_sweep_run=*/worker_group != nullptr, is_served),
      worker_group_(worker_group) {
  record_.is_served = is_served ? 1 : 0;
  try {
    if (mode == OpenMode::kResume) {
      resume_run();
    } else {
      start_run(mode == OpenMode::kOverwrite);
    }
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    if (mode == OpenMode::kOverwrite || may_have_removed_results_) {
      throw;  // The earlier results may be removed already, so this is no refusal.
    }
    throw InputError(fmt::format("cannot {} output directory {}: {}",
                                 mode == OpenMode::kResume ? "resume in" : "use",
                                 output_directory.to_string(), error.what()));
  }
}

void RunDirectory::start_run(bool overwrites) {
  directory_.start_run(scenario_, overwrites);
  create_private_directory(get_cluster_directory(directory_.get_path()));
  create_record();
  save_initial_fault_count();
}

void RunDirectory::create_record() {
  writer_.emplace(scenario_, directory_.get_path());
  save_run_location(get_path());
  record_.run_id = generate_id();
  record_.scenario_checksum = compute_scenario_checksum(get_initial_scenario());
  save_record();
}

void RunDirectory::save_initial_fault_count() const {
  const std::string fault_count =
      std::to_string(scenario_.faults.size() - record_.injected_faults.size());
  replace_private_file(get_cluster_directory(get_path()) / report::kInitialFaultsName,
                       std::as_bytes(std::span(fault_count)));
}

void RunDirectory::resume_run() {
  const std::optional<StoredRecord> stored = read_record(directory_.get_path());
  MatchedRun run = match_run(scenario_, directory_.get_path(), stored);
  if (worker_group_ != nullptr) {
    require_no_injected_faults(run);
  }
  directory_.inherit_sweep_membership();
  scenario_ = std::move(run.initial_scenario);
  record_.scenario_checksum = compute_scenario_checksum(scenario_);
  record_.injected_faults = std::move(run.injected_faults);
  std::ranges::copy(record_.injected_faults, std::back_inserter(scenario_.faults));
  // The run keeps its id, so the workers remove another build's images at its end too.
  record_.run_id = stored ? stored->inputs.run_id : 0;
  earlier_failure_count_ = report::read_finished_failure_count(get_path());
  if (earlier_failure_count_) {
    report::remove_local_images(get_path());  // The record's id may be another directory's.
    return;
  }
  if (!stored) {
    log_event(fmt::format(
        "the run has no checkpoint; recomputing it from time 0, with its {} injected faults",
        record_.injected_faults.size()));
    log_displaced_files(directory_.prepare_restart(scenario_));
    may_have_removed_results_ = true;
    create_private_directory(get_cluster_directory(get_path()));
    save_initial_fault_count();  // Before the removal of summary.json, which also counts them.
    report::remove_local_images(get_path());
    directory_.restart_run(scenario_);
    create_record();
    return;
  }
  if (stored->has_usable_progress()) {
    directory_.check_row_access(scenario_);
  }
  directory_.check_write_access();
  const bool is_record_stale = stored->inputs.injected_faults != record_.injected_faults;
  const RunOrigin origin = find_run_origin(get_path(), record_.run_id);
  const bool has_progress = !is_record_stale && stored->has_usable_progress();
  may_have_removed_results_ = true;
  log_displaced_files(directory_.reopen_run(
      scenario_, /*copies_linked_rows=*/has_progress && origin != RunOrigin::kSameDirectory));
  if (is_record_stale) {
    log_event(fmt::format(
        "the checkpoint has {} injected faults, but scenario.toml lists {}; recomputing every step "
        "from time 0, with the listed ones",
        stored->inputs.injected_faults.size(), record_.injected_faults.size()));
  } else if (stored->is_served()) {
    log_event(
        "the checkpoint is that of an earlier spray serve; recomputing every step from time 0");
  } else if (!stored->progress) {
    log_event(fmt::format(
        "another build of spray started the run, and its checkpoint is of no use to this one; "
        "recomputing every step from time 0, with the scenario and its {} injected faults",
        record_.injected_faults.size()));
  }
  if (!has_progress || !restore_progress(*stored->progress)) {
    directory_.remove_rows(scenario_);
    report::remove_local_images(get_path());
    writer_.emplace(scenario_, directory_.get_path());
  }
  // Workers remove images by the run's id.
  if (origin == RunOrigin::kCopy) {
    log_event(fmt::format(
        "the directory is a copy, so the run leaves the original's checkpoint images; if the "
        "original is gone, remove {:016x}-*.leaf from each --state-dir after this run",
        record_.run_id));
    record_.run_id = generate_id();
  }
  save_record();
  if (!has_progress) {
    save_initial_fault_count();  // The replaced record may have been another run's.
  }
  save_run_location(get_path());  // Last: it would hide a copy that still had the original's id.
}

bool RunDirectory::restore_progress(const RunProgress& progress) {
  try {
    deserialize_values(progress.writer_state, writer_.emplace(scenario_, directory_.get_path()));
  } catch (const RunError& error) {
    log_event(fmt::format("{}; recomputing every step from time 0", error.what()));
    return false;
  }
  static_cast<RunProgress&>(record_) = progress;
  record_.restart_count += is_finished() ? 0 : 1;
  earlier_wall_seconds_ = record_.wall_seconds;
  return true;
}

AnchoredPath RunDirectory::get_local_state_directory() const {
  return cluster::get_local_state_directory(directory_.get_path());
}

void RunDirectory::remove_local_images() const {
  report::remove_local_images(get_path(), {&record_.run_id, 1});
}

void RunDirectory::save_record() {
  record_.wall_seconds = get_wall_seconds();
  record_.writer_state = serialize_values(*writer_);
  replace_private_file(get_record_path(directory_.get_path()), encode_run_record(record_));
}

Scenario RunDirectory::get_initial_scenario() const {
  Scenario scenario = scenario_;
  scenario.faults.resize(scenario.faults.size() - record_.injected_faults.size());
  return scenario;
}

double RunDirectory::get_wall_seconds() const {
  return earlier_wall_seconds_ + Seconds(Clock::now() - start_time_).count();
}

void RunDirectory::commit_step(std::vector<StepFinished> reports) {
  const std::uint32_t step = writer_->get_finished_step_count();
  std::vector<LeafResult> results;
  for (StepFinished& report : reports) {
    SPRAY_CHECK(report.step == step);
    record_.min_fault_start = report.fault_horizon;
    record_.peak_rss_size = std::max(record_.peak_rss_size, report.progress.peak_rss_size);
    std::ranges::move(report.results, std::back_inserter(results));
  }
  std::ranges::sort(results, {}, &LeafResult::leaf);
  const auto load_chunk = [&](std::uint32_t leaf) {
    SPRAY_CHECK(leaf < results.size() && results[leaf].leaf == leaf);
    metrics::ResultChunk chunk;
    deserialize_values(decompress_bytes(take_chunk(results[leaf])), chunk);
    return chunk;
  };
  if (worker_group_ == nullptr) {
    writer_->add_step(load_chunk);
    return;
  }
  std::uint64_t result_size = 0;
  for (const LeafResult& result : results) {
    result_size += get_chunk_size(result);
  }
  worker_group_->schedule_output(result_size, step + 1 == scenario_.job.step_count,
                                 [&] { writer_->add_step(load_chunk); });
}

void RunDirectory::commit_checkpoint(Checkpoint checkpoint, Checkpoint fallback_checkpoint) {
  record_.checkpoint = std::move(checkpoint);
  record_.fallback_checkpoint = std::move(fallback_checkpoint);
  save_record();
}

void RunDirectory::commit_faults(const std::vector<Fault>& faults) {
  for (std::vector<Fault>* list : {&record_.injected_faults, &scenario_.faults}) {
    list->insert(list->end(), faults.begin(), faults.end());
  }
  // Only an epoch that started before the checkpoint can inject a fault before it.
  for (Checkpoint* checkpoint : {&record_.checkpoint, &record_.fallback_checkpoint}) {
    if (get_first_effect_time(std::ranges::min(faults, {}, get_first_effect_time)) <
        checkpoint->fault_horizon) {
      *checkpoint = {};
    }
  }
  save_record();
  directory_.save_injected_faults(scenario_);
}

void RunDirectory::write_summary(report::RunStatus status, std::uint32_t worker_count,
                                 const report::ControlResults* control) {
  // After a failure the writer may hold part of a step, so the last record stays the valid one.
  if (status == report::RunStatus::kInterrupted) {
    save_record();
  }
  writer_->write_summary(
      status,
      {get_wall_seconds(), worker_count, record_.restart_count, record_.peak_rss_size,
       record_.injected_faults.size(), record_.is_served != 0},
      control);
  if (status == report::RunStatus::kFinished) {
    commit_checkpoint({});
  }
}

}  // namespace spray::cluster
