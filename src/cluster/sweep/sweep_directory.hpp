#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/run_directory.hpp"
#include "cluster/sweep/sweep.hpp"
#include "store/manifest.hpp"
#include "store/output_directory.hpp"

namespace spray::sweep {

std::string format_run_name(std::size_t run_index);

// A sweep's output directory, locked against other sweeps. Its manifest names the tables and the
// runs. A run is finished once its summary.json says so, and the tables are derived from those.
class SweepDirectory {
 public:
  // With OpenMode::kResume, sets the result and the id of each run of `sweep` that has one. Changes
  // no existing file. Throws InputError if the directory is unusable, or holds another sweep that
  // `mode` does not replace, or if the sweep would replace one of its inputs or a file that no
  // sweep wrote.
  SweepDirectory(Sweep& sweep, const AnchoredPath& path, cluster::OpenMode mode);

  // For every access to the directory: its name may be another sweep's by now.
  [[nodiscard]] const AnchoredPath& get_path() const { return path_; }

  // The bytes that are free on the disk, and those that start_sweep will free.
  [[nodiscard]] std::uint64_t measure_available_size() const;

  // Removes what this sweep replaces, and writes its tables. Unless `uses_workers`, that includes
  // the status and the images of an earlier attempt with workers. Throws InputError if that fails
  // before the first change, and RunError after it.
  void start_sweep(bool uses_workers);

  // For the Sweep::deferred_points of a resume. Requires start_sweep.
  void save_deferred_points(const std::set<std::size_t>& point_indices);

  // Replaces sweep.csv and sweep.html.
  void write_tables() const;

 private:
  [[nodiscard]] report::Manifest make_manifest() const;
  void check_tables() const;
  void check_replacement(bool overwrites);
  void check_replaced_runs() const;
  [[nodiscard]] bool is_resumable_run(const std::string& name) const;
  // The runs that a resume removes to complete an interrupted --overwrite.
  [[nodiscard]] std::set<std::string> find_replaced_runs(const report::Manifest& manifest) const;
  // Returns the names of the runs whose stored scenario is the planned one.
  std::set<std::string> read_runs();
  void check_rows_without_runs(const std::set<std::string>& matched_names) const;
  void check_unfinished_runs() const;
  // Writes the partial files of both tables, and then the manifest. Changes nothing if it throws.
  void prepare_tables(std::string_view table, std::string_view page) const;
  void remove_replaced_runs();

  Sweep& sweep_;
  AnchoredPath path_;
  std::set<std::string> earlier_names_;  // The existing tables and runs of an earlier sweep.
  std::vector<std::string> replaced_runs_;
  std::set<std::size_t> deferred_points_;  // Those of the manifest.
};

}  // namespace spray::sweep
