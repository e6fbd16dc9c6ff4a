#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/anchored_path.hpp"
#include "scenario/scenario.hpp"

// The files that a run has in its output directory. A failed system call throws std::system_error.
namespace spray::report {

inline constexpr const char* kSummaryName = "summary.json";
inline constexpr const char* kReportName = "report.html";
inline constexpr const char* kWritesName = "writes.csv";
inline constexpr const char* kThroughputName = "throughput.csv";
inline constexpr const char* kSuspectsName = "suspects.csv";
inline constexpr const char* kRunManifestName = ".spray-run";
inline constexpr const char* kSweepManifestName = ".spray-sweep";
inline constexpr const char* kControlDirectoryName = ".spray-control";

// In a sweep's directory, beside those of its runs.
inline constexpr const char* kSweepTableName = "sweep.csv";
inline constexpr const char* kSweepTableSignature = "seed,status,slowest_ns,ideal_ns";

// A coordinator's directory, and its entries.
inline constexpr const char* kClusterDirectoryName = ".cluster";
inline constexpr const char* kRecordName = "record";
inline constexpr const char* kInitialFaultsName = "initial-faults";
inline constexpr const char* kLocationName = "location";
inline constexpr const char* kContactName = "contact";
inline constexpr const char* kStatusName = "status.txt";
inline constexpr const char* kStateDirectoryName = "state";
// Identifies a coordinator's directory while it has only the user's files.
inline constexpr const char* kOwnerMarkerName = ".spray-cluster";

// The files that a run of `scenario` writes, apart from hidden ones.
std::vector<std::string> list_output_names(const Scenario& scenario);

// Adds a comment to the `text` of scenario.toml, which marks the run as one of `spray serve`.
// Unlike a hidden file, it is copied, removed and replaced with the rows. No checksum covers it.
void insert_served_comment(std::string& text);
// Whether a run's scenario.toml in `directory` has that comment. Nothing if there is no such file.
std::optional<bool> has_served_comment(const AnchoredPath& directory);

// Reads scenario.toml and its list files through the anchor of `directory`, whose name may be
// another run's by now. Throws InputError.
Scenario load_saved_scenario(const AnchoredPath& directory);

// Of the files that save `scenario`.
std::uint64_t compute_scenario_checksum(const Scenario& scenario);
// The same, of those files as they are in `directory`, but for the last `omitted_fault_count`
// faults.
std::uint64_t compute_saved_scenario_checksum(const AnchoredPath& directory,
                                              std::size_t omitted_fault_count = 0);

// Whether `directory` has a regular file `name` that starts as a run's file of that name does.
bool has_output_signature(const AnchoredPath& directory, const std::string& name);

bool has_sweep_table(const AnchoredPath& directory);

// The existing files in `directory` that a run wrote, apart from hidden ones. `is_sweep_run`: a
// sweep lists the directory, which proves that it is a run's.
std::vector<std::string> find_run_files(const AnchoredPath& directory, bool is_sweep_run = false);

// Removes the temporary files of 0.1.0 and 0.2.0 from a run's directory, unless it has a manifest.
void remove_released_partial_files(const AnchoredPath& directory);

// Whether .cluster in the output directory of a run or a sweep is its coordinator's.
bool has_coordinator_directory(const AnchoredPath& directory);
// Whether .cluster has kOwnerMarkerName and no other entry that remove_coordinator_files changes.
bool has_unused_coordinator_directory(const AnchoredPath& directory);

// Creates kOwnerMarkerName in the existing .cluster, unless it is there.
void mark_coordinator_directory(const AnchoredPath& directory);

// Whether the contents of .cluster show that a run, or a sweep, of 0.1.0 or 0.2.0 wrote it. Those
// releases have no manifest, so nothing else does after `rm -r DIR/*`.
bool has_run_record_signature(const AnchoredPath& directory);
bool has_sweep_coordinator_signature(const AnchoredPath& directory);

// Throws if a directory in .cluster that remove_coordinator_files changes is read-only.
void check_coordinator_write_access(const AnchoredPath& directory);

// Removes the checkpoint images and the spooled results in .cluster. Other runs may share a state
// directory behind a symbolic link, so there it removes only the images of `run_ids`.
void remove_local_images(const AnchoredPath& directory,
                         std::span<const std::uint64_t> run_ids = {});
// Removes every file of a coordinator's, and .cluster unless the user has put files there.
// It then keeps kOwnerMarkerName, so that a later run can use it.
void remove_coordinator_files(const AnchoredPath& directory);

}  // namespace spray::report
