#pragma once

#include <set>
#include <vector>

#include "cluster/sweep/sweep.hpp"
#include "store/sweep_store.hpp"

namespace spray::sweep {

// Connects a sweep to its store::SweepStore, which describes these functions.
class SweepDirectory {
 public:
  // With OpenMode::kResume, sets the result and the id of each run of `sweep` that has one.
  SweepDirectory(Sweep& sweep, const AnchoredPath& path, store::OpenMode mode, bool uses_workers);

  [[nodiscard]] const AnchoredPath& get_path() const { return store_.get_path(); }
  [[nodiscard]] std::uint64_t measure_available_size() const {
    return store_.measure_available_size();
  }

  void start_sweep() { store_.start_sweep(format_tables()); }

  // For the Sweep::deferred_points of a resume. Requires start_sweep.
  void save_deferred_points(const std::set<std::size_t>& point_indices);

  // Replaces sweep.csv and sweep.html.
  void write_tables();

 private:
  [[nodiscard]] std::vector<store::OutputFile> format_tables() const;

  Sweep& sweep_;
  store::SweepStore store_;
};

}  // namespace spray::sweep
