#include "cluster/sweep/sweep_directory.hpp"

#include "base/error.hpp"
#include "cluster/sweep/page.hpp"
#include "cluster/sweep/table.hpp"
#include "store/names.hpp"

namespace spray::sweep {

SweepDirectory::SweepDirectory(Sweep& sweep, const AnchoredPath& path, store::OpenMode mode,
                               bool uses_workers)
    : sweep_(sweep),
      store_(path,
             {.mode = mode,
              .uses_workers = uses_workers,
              .run_count = sweep.runs.size(),
              .load_scenario =
                  [&sweep](std::size_t index) { return sweep.load_scenario(sweep.runs[index]); },
              // The table has no results yet, only each run's values and seed.
              .plan_checksum = store::compute_fingerprint(format_sweep_csv(sweep)).checksum,
              .table_names = {store::kSweepTableName, store::kSweepPageName},
              .input_paths = sweep.input_paths}) {
  try {
    for (const store::ResumedRun& resumed : store_.get_resumed_runs()) {
      SweepRun& run = sweep.runs[resumed.index];
      run.run_id = resumed.run_id == 0 ? std::nullopt : std::optional(resumed.run_id);
      if (resumed.is_finished) {
        run.result = read_run_result(get_path() / run.name);
      } else {
        run.stored_size = measure_directory_size(get_path() / run.name);
      }
    }
  } catch (const std::exception& error) {
    throw InputError(error.what());
  }
  for (const std::size_t index : store_.get_deferred_runs()) {
    if (index < sweep.runs.size()) {
      sweep.deferred_points.insert(sweep.runs[index].point_index);
    }
  }
}

void SweepDirectory::save_deferred_points(const std::set<std::size_t>& point_indices) {
  std::set<std::size_t> run_indices;
  for (const std::size_t point_index : point_indices) {
    run_indices.insert(sweep_.get_point_runs(point_index).data() - sweep_.runs.data());
  }
  store_.save_deferred_runs(run_indices);
}

std::vector<store::OutputFile> SweepDirectory::format_tables() const {
  return {{store::kSweepTableName, format_sweep_csv(sweep_)},
          {store::kSweepPageName, format_sweep_page(sweep_)}};
}

void SweepDirectory::write_tables() {
  std::set<std::size_t> finished_runs;
  for (std::size_t index = 0; index < sweep_.runs.size(); ++index) {
    if (sweep_.runs[index].result) {
      finished_runs.insert(index);
    }
  }
  store_.save_tables(format_tables(), std::move(finished_runs));
}

}  // namespace spray::sweep
