#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/files.hpp"
#include "scenario/scenario.hpp"

namespace spray::report {

inline constexpr const char* kSummaryName = "summary.json";
inline constexpr const char* kReportName = "report.html";
inline constexpr const char* kWritesName = "writes.csv";
inline constexpr const char* kThroughputName = "throughput.csv";
inline constexpr const char* kSuspectsName = "suspects.csv";
inline constexpr const char* kClusterDirectoryName = ".cluster";  // A coordinator's files.

// The directory of one run, locked against other runs. It knows which files are a run's and which
// the user's: a resolved scenario.toml marks it as a run's, and names the run's list files. Every
// change is on disk when its function returns; a failed system call throws std::system_error.
class OutputDirectory {
 public:
  // Creates `path` if it is missing. Throws InputError if that fails or another run holds it.
  explicit OutputDirectory(std::filesystem::path path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

  // Leaves the files of `scenario` and no results. Throws InputError if that fails, or would
  // replace a file of the user's, or an earlier run's without `overwrites`.
  void start_run(const Scenario& scenario, bool overwrites) const;

  // Removes summary.json and report.html, which must not outlive the rows that they describe.
  void remove_summary() const;
  // Removes those and the CSV files.
  void remove_results() const;
  // Removes every file of a run, if the directory is one's.
  void remove_run() const;

  // The number of failed writes, if summary.json is that of a finished run.
  [[nodiscard]] std::optional<std::uint64_t> read_finished_failure_count() const;

 private:
  void remove_all_but_scenario() const;

  std::filesystem::path path_;
  std::optional<File> lock_;
};

}  // namespace spray::report
