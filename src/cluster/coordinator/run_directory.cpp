#include "cluster/coordinator/run_directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "cluster/channel/authentication.hpp"
#include "cluster/channel/log.hpp"
#include "cluster/coordinator/result_spool.hpp"
#include "scenario/parser.hpp"
#include "scenario/writer.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

fs::path get_record_path(const fs::path& output_directory) {
  return get_cluster_directory(output_directory) / "record";
}

fs::path require_run(const fs::path& output_directory) {
  if (!contains_run(output_directory)) {
    throw InputError(fmt::format("cannot resume in output directory {}: it holds no run",
                                 output_directory.string()));
  }
  return output_directory;
}

std::optional<StoredRecord> read_record(const fs::path& output_directory) {
  const fs::path path = get_record_path(output_directory);
  try {
    return fs::exists(path) ? std::optional(decode_run_record(read_file(path))) : std::nullopt;
  } catch (const RunError& error) {
    log_event(fmt::format("ignoring {}: {}", path.string(), error.what()));
    return std::nullopt;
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

// Returns the scenario that the run in `output_directory` started with. Throws RunError unless
// `scenario` is that one, with or without the injected faults.
Scenario match_initial_scenario(const Scenario& scenario, const fs::path& output_directory,
                                const std::optional<StoredRecord>& record) {
  const RunInputs inputs = record ? record->inputs : RunInputs{};
  if (record && compute_scenario_checksum(scenario) == inputs.scenario_checksum) {
    return scenario;
  }
  Scenario initial_scenario = remove_injected_faults(scenario, inputs.injected_faults);
  const std::uint64_t checksum = compute_scenario_checksum(initial_scenario);
  if (record && checksum == inputs.scenario_checksum) {
    return initial_scenario;
  }
  // Another build may write the same scenario differently, so its checksum proves no difference.
  const fs::path saved_path = output_directory / kResolvedScenarioName;
  if ((!record || !record->progress) &&
      checksum == compute_scenario_checksum(
                      remove_injected_faults(load_scenario(saved_path), inputs.injected_faults))) {
    return initial_scenario;
  }
  throw RunError(fmt::format("its run has another scenario, seed or --set value, which {} holds",
                             saved_path.string()));
}

}  // namespace

std::uint64_t compute_scenario_checksum(const Scenario& scenario) {
  std::string text;
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    text += file.contents;
  }
  return compute_checksum(std::as_bytes(std::span(text)));
}

fs::path get_cluster_directory(const fs::path& output_directory) {
  return output_directory / report::kClusterDirectoryName;
}

fs::path get_local_state_directory(const fs::path& output_directory) {
  return get_cluster_directory(output_directory) / "state";
}

bool contains_run(const fs::path& output_directory) {
  std::error_code error;
  return fs::exists(get_record_path(output_directory), error) ||
         !list_saved_scenario_files(output_directory).empty();
}

std::optional<std::uint64_t> identify_run(const Scenario& scenario,
                                          const fs::path& output_directory) {
  try {
    const std::optional<StoredRecord> record = read_record(output_directory);
    match_initial_scenario(scenario, output_directory, record);
    return record ? std::optional(record->inputs.run_id) : std::nullopt;
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format("cannot resume in output directory {}: {}",
                                 output_directory.string(), error.what()));
  }
}

RunDirectory::RunDirectory(Scenario scenario, const fs::path& output_directory, OpenMode mode,
                           WorkerGroup* worker_group)
    : scenario_(std::move(scenario)),
      directory_(mode == OpenMode::kResume ? require_run(output_directory) : output_directory),
      worker_group_(worker_group) {
  try {
    if (mode == OpenMode::kResume) {
      resume_run();
    } else {
      start_run(mode == OpenMode::kOverwrite);
    }
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format("cannot {} output directory {}: {}",
                                 mode == OpenMode::kResume ? "resume in" : "use",
                                 output_directory.string(), error.what()));
  }
}

void RunDirectory::start_run(bool overwrites) {
  directory_.start_run(scenario_, overwrites);
  create_private_directory(get_cluster_directory(directory_.get_path()));
  writer_.emplace(scenario_, directory_.get_path());
  record_.run_id = generate_id();
  record_.scenario_checksum = compute_scenario_checksum(scenario_);
  save_record();
}

void RunDirectory::resume_run() {
  const std::optional<StoredRecord> stored = read_record(directory_.get_path());
  scenario_ = match_initial_scenario(scenario_, directory_.get_path(), stored);
  earlier_failure_count_ = directory_.read_finished_failure_count();
  if (earlier_failure_count_) {
    remove_local_images();
    return;
  }
  if (!stored) {
    log_event("the run has no checkpoint; recomputing it from time 0");
    start_run(/*overwrites=*/true);
    return;
  }
  // The run keeps its id, so the workers remove another build's images at its end too.
  record_.run_id = stored->inputs.run_id;
  record_.scenario_checksum = compute_scenario_checksum(scenario_);
  record_.injected_faults = stored->inputs.injected_faults;
  std::ranges::copy(record_.injected_faults, std::back_inserter(scenario_.faults));
  directory_.remove_summary();
  if (!stored->progress) {
    log_event(fmt::format(
        "another build of spray started the run, and its checkpoint is of no use to this one; "
        "recomputing every step from time 0, with the scenario and its {} injected faults",
        record_.injected_faults.size()));
  }
  if (!stored->progress || !restore_progress(*stored->progress)) {
    directory_.remove_results();
    remove_local_images();
    writer_.emplace(scenario_, directory_.get_path());
  }
  save_scenario_files(format_scenario_files(scenario_), directory_.get_path());
  save_record();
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

fs::path RunDirectory::get_local_state_directory() const {
  return cluster::get_local_state_directory(directory_.get_path());
}

void RunDirectory::remove_local_images() const { fs::remove_all(get_local_state_directory()); }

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

void RunDirectory::commit_checkpoint(Checkpoint checkpoint) {
  record_.checkpoint = std::move(checkpoint);
  save_record();
}

void RunDirectory::commit_faults(const std::vector<Fault>& faults) {
  for (std::vector<Fault>* list : {&record_.injected_faults, &scenario_.faults}) {
    list->insert(list->end(), faults.begin(), faults.end());
  }
  // Only an epoch that started before the checkpoint can inject a fault before it.
  if (get_first_effect_time(std::ranges::min(faults, {}, get_first_effect_time)) <
      record_.checkpoint.fault_horizon) {
    record_.checkpoint = {};
  }
  save_record();
  replace_file(directory_.get_path() / kResolvedScenarioName, format_scenario(scenario_));
}

void RunDirectory::write_summary(report::RunStatus status, std::uint32_t worker_count,
                                 const report::ControlResults* control) {
  // After a failure the writer may hold part of a step, so the last record stays the valid one.
  if (status == report::RunStatus::kInterrupted) {
    save_record();
  }
  writer_->write_summary(
      status, {get_wall_seconds(), worker_count, record_.restart_count, record_.peak_rss_size},
      control);
  if (status == report::RunStatus::kFinished) {
    commit_checkpoint({});
  }
}

}  // namespace spray::cluster
