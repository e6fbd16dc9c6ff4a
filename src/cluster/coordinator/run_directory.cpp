#include "cluster/coordinator/run_directory.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <system_error>
#include <utility>

#include "base/machine.hpp"
#include "base/timing_trace.hpp"
#include "cluster/coordinator/result_spool.hpp"
#include "cluster/protocol/leaf_result.hpp"
#include "net/channel/log.hpp"
#include "scenario/parser.hpp"
#include "store/cluster_files.hpp"
#include "store/names.hpp"

namespace spray::cluster {
namespace {

AnchoredPath get_record_path(const AnchoredPath& output_directory) {
  return get_cluster_directory(output_directory) / store::kProgressName;
}

// Lets other threads load the parts of the next large results while the caller, which must ask for
// the leaves in order, uses one.
template <typename Part>
std::function<Part(std::uint32_t leaf)> load_ahead(Part (*decompress_part)(ByteSpan),
                                                   const std::vector<LeafResult>& results) {
  constexpr std::size_t kMaxThreadCount = 4;
  constexpr std::uint64_t kMinChunkSize = std::uint64_t{64} << 10;  // Repays a thread's start.
  static const std::size_t thread_count =
      std::min<std::size_t>(get_usable_core_count() - 1, kMaxThreadCount);
  auto futures = std::make_shared<std::vector<std::future<Part>>>();
  return [decompress_part, &results, futures](std::uint32_t leaf) {
    SPRAY_CHECK(leaf < results.size());
    while (futures->size() < std::min(leaf + 1 + thread_count, results.size())) {
      const auto next_leaf = static_cast<std::uint32_t>(futures->size());
      // With both policies, a thread that cannot start leaves the work to the caller.
      const bool uses_thread =
          next_leaf != leaf && get_chunk_size(results[next_leaf]) >= kMinChunkSize;
      futures->push_back(std::async(
          uses_thread ? std::launch::async | std::launch::deferred : std::launch::deferred,
          decompress_part, ByteSpan(results[next_leaf].compressed_chunk)));
    }
    return (*futures)[leaf].get();
  };
}

}  // namespace

AnchoredPath get_cluster_directory(const AnchoredPath& output_directory) {
  return output_directory / store::kClusterDirectoryName;
}

AnchoredPath get_local_state_directory(const AnchoredPath& output_directory) {
  return get_cluster_directory(output_directory) / store::kStateDirectoryName;
}

RunDirectory::RunDirectory(Scenario scenario, const AnchoredPath& output_directory, OpenMode mode,
                           WorkerGroup* worker_group, bool is_served)
    : store_(std::move(scenario), output_directory,
             {.mode = mode,
              .is_sweep_run = worker_group != nullptr,
              .is_served = is_served,
              .uses_workers = true}),
      worker_group_(worker_group) {
  const store::Record& stored = store_.get_record();
  static_cast<RunInputs&>(record_) = {stored.run_id, stored.scenario_checksum,
                                      stored.injected_faults};
  if (get_earlier_failure_count()) {
    if (store::can_change_cluster_files(get_path())) {
      store::remove_local_images(get_path());
    }
    return;
  }
  validate_faults(record_.injected_faults, get_scenario().fabric);
  const std::optional<RunProgress> progress = store_.is_resumed() ? read_progress() : std::nullopt;
  store_.prepare_files(/*keeps_progress=*/progress.has_value());
  create_private_directory(get_cluster_directory(get_path()));
  if (!progress || !restore_progress(*progress)) {
    store::remove_local_images(get_path());
    start_at_time_zero();
  }
  save_record();
}

std::optional<RunProgress> RunDirectory::read_progress() const {
  const AnchoredPath path = get_record_path(get_path());
  std::string reason = "the run has no checkpoint";
  try {
    if (has_entry(path)) {
      RunRecord record = decode_run_record(read_file(path));
      if (static_cast<const RunInputs&>(record) != record_) {
        throw RunError("it is of another run, or has other injected faults");
      }
      return static_cast<RunProgress&&>(record);
    }
  } catch (const RunError& error) {
    reason = fmt::format("ignoring {}: {}", path.to_string(), error.what());
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot resume in output directory {}: {}", get_path().to_string(),
                                 error.what()));
  }
  log_event(fmt::format("{}; recomputing every step from time 0, with its {} injected faults",
                        reason, record_.injected_faults.size()));
  return std::nullopt;
}

void RunDirectory::start_at_time_zero() {
  writer_.reset();
  store_.discard_rows();
  writer_.emplace(get_scenario(), store_.get_directory(), get_optional_thread_count());
}

bool RunDirectory::restore_progress(const RunProgress& progress) {
  try {
    deserialize_values(
        progress.writer_state,
        writer_.emplace(get_scenario(), store_.get_directory(), get_optional_thread_count()));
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
  return cluster::get_local_state_directory(get_path());
}

void RunDirectory::remove_local_images() const {
  store::remove_local_images(get_path(), {&record_.run_id, 1});
}

void RunDirectory::save_record() {
  handle_save_();
  record_.wall_seconds = get_wall_seconds();
  record_.writer_state = Bytes();
  record_.writer_state = serialize_values(*writer_);
  record_.writer_state.shrink_to_fit();
  replace_private_file(get_record_path(get_path()), encode_run_record(record_));
}

double RunDirectory::get_wall_seconds() const {
  return earlier_wall_seconds_ + Seconds(Clock::now() - start_time_).count();
}

void RunDirectory::commit_step(std::vector<StepFinished> reports) {
  const TimingSpan span("rows");
  const std::uint32_t step = writer_->get_finished_step_count();
  std::vector<LeafResult> results;
  for (StepFinished& report : reports) {
    SPRAY_CHECK(report.step == step);
    record_.min_fault_start = report.fault_horizon;
    record_.peak_rss_size = std::max(record_.peak_rss_size, report.progress.peak_rss_size);
    std::ranges::move(report.results, std::back_inserter(results));
  }
  std::ranges::sort(results, {}, &LeafResult::leaf);
  if (worker_group_ == nullptr) {
    writer_->add_step(load_ahead(decompress_chunk_without_write_rows, results),
                      load_ahead(decompress_write_rows, results));
    return;
  }
  const auto load_chunk = [&](std::uint32_t leaf) {
    SPRAY_CHECK(leaf < results.size());
    const Bytes bytes = take_chunk(results[leaf]);
    metrics::ResultChunk chunk = decompress_chunk_without_write_rows(bytes);
    chunk.rows.front().write_rows = decompress_write_rows(bytes);
    return chunk;
  };
  std::uint64_t result_size = 0;
  for (const LeafResult& result : results) {
    result_size += get_chunk_size(result);
  }
  worker_group_->schedule_output(result_size, step + 1 == get_scenario().job.step_count,
                                 [&] { writer_->add_step(load_chunk); });
}

void RunDirectory::commit_checkpoint(Checkpoint checkpoint, Checkpoint fallback_checkpoint) {
  record_.checkpoint = std::move(checkpoint);
  record_.fallback_checkpoint = std::move(fallback_checkpoint);
  save_record();
  writer_->record_rows();
}

void RunDirectory::commit_faults(const std::vector<Fault>& faults) {
  std::ranges::copy(faults, std::back_inserter(record_.injected_faults));
  // Only an epoch that started before the checkpoint can inject a fault before it.
  for (Checkpoint* checkpoint : {&record_.checkpoint, &record_.fallback_checkpoint}) {
    if (get_first_effect_time(std::ranges::min(faults, {}, get_first_effect_time)) <
        checkpoint->fault_horizon) {
      *checkpoint = {};
    }
  }
  save_record();
  store_.save_injected_faults(record_.injected_faults);
}

void RunDirectory::restart_with_faults(std::vector<Fault> injected_faults, std::uint64_t run_id) {
  validate_faults(injected_faults, get_scenario().fabric);
  store_.get_directory()->get_record().run_id = record_.run_id = run_id;
  record_.injected_faults = std::move(injected_faults);
  store_.save_injected_faults(record_.injected_faults);
  record_.min_fault_start = Picoseconds{0};
  record_.checkpoint = record_.fallback_checkpoint = {};
  start_at_time_zero();
  save_record();
}

void RunDirectory::write_summary(report::RunStatus status, std::uint32_t worker_count,
                                 const report::ControlResults* control) {
  const TimingSpan span("summary");
  // After a failure the writer may hold part of a step, so the last record stays the valid one.
  if (status == report::RunStatus::kInterrupted) {
    save_record();
  } else if (status == report::RunStatus::kFinished) {
    store_.finalize_faults();
  }
  writer_->write_summary(
      status,
      {get_wall_seconds(), worker_count, record_.restart_count, record_.peak_rss_size,
       record_.injected_faults.size(), store_.get_record().is_served},
      control);
  if (status == report::RunStatus::kFinished) {
    record_.checkpoint = record_.fallback_checkpoint = {};
    save_record();
  }
}

}  // namespace spray::cluster
