#pragma once

#include <set>
#include <vector>

#include "cluster/sweep/sweep.hpp"
#include "store/sweep_store.hpp"

namespace spray::sweep {

// Connects a sweep to its store::SweepStore, which describes these functions.
class SweepDirectory {
 public:
  // With OpenMode::kResume, sets the result and the id of each run of `sweep` that has one, and
  // adds the runs that follow from those results.
  SweepDirectory(Sweep& sweep, const AnchoredPath& path, store::OpenMode mode, bool uses_workers);

  [[nodiscard]] const AnchoredPath& get_path() const { return store_.get_path(); }
  [[nodiscard]] std::uint64_t measure_available_size() const {
    return store_.measure_available_size();
  }

  void start_sweep() { store_.start_sweep(sweep_.format_tables()); }

  // Takes the result of Sweep::plan_runs. Throws InputError if another run has one of the names.
  void add_runs(std::vector<SweepRun> runs);

  // For the Sweep::deferred_points of a resume. Requires start_sweep.
  void save_deferred_points(const std::set<std::size_t>& point_indices);

  void write_tables();

 private:
  void read_resumed_runs();

  Sweep& sweep_;
  store::SweepStore store_;
  std::size_t resumed_count_ = 0;  // Of the resumed runs of `store_`: those that `sweep_` has.
};

}  // namespace spray::sweep
