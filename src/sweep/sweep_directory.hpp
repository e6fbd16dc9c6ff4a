#pragma once

#include <filesystem>
#include <string>

#include "cluster/coordinator/run_directory.hpp"
#include "report/output_directory.hpp"
#include "sweep/sweep.hpp"

namespace spray::sweep {

std::string format_run_name(std::size_t run_index);

// A sweep's output directory, locked against other sweeps. It has no record of its own: a run is
// finished once its summary.json says so, and sweep.csv and sweep.html are derived from those.
class SweepDirectory {
 public:
  // With OpenMode::kResume, sets the result and the id of each run of `sweep` that has one. Changes
  // no existing file. Throws InputError if the directory is unusable, or holds another sweep that
  // `mode` does not replace, or if replacing it would remove `scenario_path`.
  SweepDirectory(Sweep& sweep, const std::filesystem::path& path, cluster::OpenMode mode,
                 const std::filesystem::path& scenario_path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return lock_.get_path(); }

  // The bytes that are free on the disk, and those that start_sweep will free.
  [[nodiscard]] std::uint64_t measure_available_size() const;

  // Removes what this sweep replaces, and writes its tables. Unless `uses_workers`, that includes
  // the status and the images of an earlier attempt with workers. Throws InputError.
  void start_sweep(bool uses_workers);

  // Replaces sweep.csv and sweep.html.
  void write_tables() const;

 private:
  void check_replacement(bool overwrites, const std::filesystem::path& scenario_path);
  void read_runs();

  Sweep& sweep_;
  report::OutputDirectory lock_;
  std::vector<std::filesystem::path> replaced_runs_;
};

// The bytes of the files in and below `directory`.
std::uint64_t measure_directory_size(const std::filesystem::path& directory);

}  // namespace spray::sweep
