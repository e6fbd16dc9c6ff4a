#include "cluster/run_directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "cluster/authentication.hpp"
#include "cluster/log.hpp"
#include "report/output_file.hpp"
#include "scenario/writer.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kScenarioFileName = "scenario.toml";

fs::path get_record_path(const fs::path& output_directory) {
  return get_cluster_directory(output_directory) / "record";
}

std::uint64_t compute_scenario_checksum(const Scenario& scenario) {
  std::string text;
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    text += file.contents;
  }
  return compute_checksum(std::as_bytes(std::span(text)));
}

void write_scenario_files_durably(const Scenario& scenario, const fs::path& output_directory) {
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    report::replace_file(output_directory / file.name, file.contents);
    report::OutputFile(output_directory / file.name).sync_data();
  }
}

// Without a record, only scenario.toml tells whose results a resume would replace.
void require_same_scenario_file(const Scenario& scenario, const fs::path& output_directory) {
  const fs::path path = output_directory / kScenarioFileName;
  const std::string text = format_scenario(scenario);
  if (!std::ranges::equal(read_file(path), std::as_bytes(std::span(text)))) {
    throw RunError(fmt::format("{} is another scenario", path.string()));
  }
}

}  // namespace

fs::path get_cluster_directory(const fs::path& output_directory) {
  return output_directory / ".cluster";
}

Bytes encode_run_record(const RunRecord& record) {
  const Bytes body = serialize_values(record);
  return serialize_values(kRunRecordVersion, get_build_id(), compute_checksum(body), body);
}

RunRecord decode_run_record(ByteSpan bytes) {
  std::uint32_t version = 0;
  std::uint64_t build_id = 0;
  std::uint64_t checksum = 0;
  Bytes body;
  deserialize_values(bytes, version, build_id, checksum, body);
  if (version != kRunRecordVersion || build_id != get_build_id()) {
    throw RunError("a different build of spray started the run");
  }
  if (checksum != compute_checksum(body)) {
    throw RunError("the run's record fails its checksum");
  }
  RunRecord record;
  deserialize_values(body, record);
  return record;
}

RunDirectory::RunDirectory(Scenario scenario, const fs::path& output_directory,
                           report::OpenMode mode, const OutputOpener& open_output)
    : scenario_(std::move(scenario)), output_directory_(output_directory) {
  const bool is_resumed = mode == report::OpenMode::kResume;
  try {
    const bool has_record = is_resumed && fs::exists(get_record_path(output_directory));
    if (is_resumed && !has_record && !fs::exists(output_directory / kScenarioFileName)) {
      throw RunError("it holds no run");
    }
    fs::create_directories(output_directory);
    lock_.emplace(output_directory);
    if (has_record) {
      load_record();
      // A power loss can have emptied the file by which `open_output` recognizes a run's directory.
      write_scenario_files_durably(scenario_, output_directory);
      writer_.emplace(open_output(scenario_, mode));
      deserialize_values(record_.writer_state, *writer_);
      record_.restart_count += is_finished() ? 0 : 1;
    } else {
      if (is_resumed) {
        require_same_scenario_file(scenario_, output_directory);
        log_event("the run had no workers, and so no checkpoint");
      }
      writer_.emplace(open_output(scenario_, is_resumed ? report::OpenMode::kOverwrite : mode));
      fs::remove_all(get_cluster_directory(output_directory));
      create_private_directory(get_cluster_directory(output_directory));
      record_.run_id = generate_id();
      record_.scenario_checksum = compute_scenario_checksum(scenario_);
    }
    write_scenario_files_durably(scenario_, output_directory);
    save_record();
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    throw InputError(fmt::format("cannot {} output directory {}: {}",
                                 is_resumed ? "resume in" : "use", output_directory.string(),
                                 error.what()));
  }
}

void RunDirectory::load_record() {
  record_ = decode_run_record(read_file(get_record_path(output_directory_)));
  const std::vector<Fault>& injected_faults = record_.injected_faults;
  if (compute_scenario_checksum(scenario_) == record_.scenario_checksum) {
    scenario_.faults.insert(scenario_.faults.end(), injected_faults.begin(), injected_faults.end());
  } else if (scenario_.faults.size() < injected_faults.size() ||
             !std::equal(injected_faults.rbegin(), injected_faults.rend(),
                         scenario_.faults.rbegin()) ||
             compute_scenario_checksum(get_initial_scenario()) != record_.scenario_checksum) {
    // The directory's own scenario.toml, which lists the injected faults, is accepted too.
    throw RunError("its run has another scenario, seed or --set value");
  }
  earlier_wall_seconds_ = record_.wall_seconds;
}

void RunDirectory::save_record() {
  record_.wall_seconds = get_wall_seconds();
  record_.writer_state = serialize_values(*writer_);
  write_file_durably(get_record_path(output_directory_), encode_run_record(record_));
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
  for (std::uint32_t leaf = 0; leaf < results.size(); ++leaf) {
    SPRAY_CHECK(results[leaf].leaf == leaf);
    metrics::ResultChunk chunk;
    deserialize_values(decompress_bytes(std::exchange(results[leaf].compressed_chunk, {})), chunk);
    writer_->add_chunk(std::move(chunk));
  }
  SPRAY_CHECK(writer_->get_finished_step_count() == step + 1);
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
  if (std::ranges::min(faults, {}, &Fault::start).start < record_.checkpoint.fault_horizon) {
    record_.checkpoint = {};
  }
  save_record();
  write_scenario_files_durably(scenario_, output_directory_);
}

void RunDirectory::write_summary(report::RunStatus status, std::uint32_t worker_count) {
  // After a failure the writer may hold part of a step, so the last record stays the valid one.
  if (status == report::RunStatus::kInterrupted) {
    save_record();
  }
  writer_->write_summary(
      status, {get_wall_seconds(), worker_count, record_.restart_count, record_.peak_rss_size});
  if (status == report::RunStatus::kFinished) {
    commit_checkpoint({});
  }
}

}  // namespace spray::cluster
