#include "cluster/sweep/sweep_directory.hpp"

#include <algorithm>

#include "base/error.hpp"

namespace spray::sweep {
namespace {

store::SweepOptions make_store_options(const Sweep& sweep, store::OpenMode mode,
                                       bool uses_workers) {
  // The tables have no results yet, only what identifies the runs.
  const std::vector<store::OutputFile> tables = sweep.format_tables();
  std::vector<std::string> names(tables.size());
  std::ranges::transform(tables, names.begin(), &store::OutputFile::name);
  return {.mode = mode,
          .uses_workers = uses_workers,
          .run_count = sweep.runs.size(),
          .can_grow = sweep.plan_runs != nullptr,
          .load_scenario =
              [&sweep](std::size_t index) { return sweep.load_scenario(sweep.runs[index]); },
          .plan_checksum = store::compute_fingerprint(tables.front().contents).checksum,
          .job_checksum = sweep.job_checksum,
          .holds_other_job = sweep.holds_other_job,
          .table_names = std::move(names),
          .inputs = store::InputFiles(sweep.input_paths)};
}

}  // namespace

SweepDirectory::SweepDirectory(Sweep& sweep, const AnchoredPath& path, store::OpenMode mode,
                               bool uses_workers)
    : sweep_(sweep), store_(path, make_store_options(sweep, mode, uses_workers)) {
  read_resumed_runs();
  // The workers must find the ids of the unfinished runs when they join.
  while (sweep.can_grow()) {
    add_runs(sweep.plan_runs());
  }
  for (const std::size_t index : store_.get_deferred_runs()) {
    if (index < sweep.runs.size()) {
      sweep.deferred_points.insert(sweep.runs[index].point_index);
    }
  }
}

void SweepDirectory::read_resumed_runs() {
  try {
    for (const store::ResumedRun& resumed :
         std::span(store_.get_resumed_runs()).subspan(resumed_count_)) {
      SweepRun& run = sweep_.runs[resumed.index];
      run.run_id = resumed.run_id == 0 ? std::nullopt : std::optional(resumed.run_id);
      if (resumed.is_finished) {
        run.result = read_run_result(get_path() / run.name);
      } else {
        run.stored_size = measure_directory_size(get_path() / run.name);
      }
      ++resumed_count_;
    }
  } catch (const std::exception& error) {
    throw InputError(error.what());
  }
}

void SweepDirectory::add_runs(std::vector<SweepRun> runs) {
  if (runs.empty()) {
    sweep_.plan_runs = nullptr;
    return;
  }
  std::ranges::move(runs, std::back_inserter(sweep_.runs));
  store_.add_runs(sweep_.runs.size());
  read_resumed_runs();
}

void SweepDirectory::save_deferred_points(const std::set<std::size_t>& point_indices) {
  std::set<std::size_t> run_indices;
  for (const std::size_t point_index : point_indices) {
    run_indices.insert(std::ranges::find(sweep_.runs, point_index, &SweepRun::point_index) -
                       sweep_.runs.begin());
  }
  store_.save_deferred_runs(run_indices);
}

void SweepDirectory::write_tables() {
  std::set<std::size_t> finished_runs;
  for (std::size_t index = 0; index < sweep_.runs.size(); ++index) {
    if (sweep_.runs[index].result) {
      finished_runs.insert(index);
    }
  }
  store_.save_tables(sweep_.format_tables(), std::move(finished_runs));
}

}  // namespace spray::sweep
