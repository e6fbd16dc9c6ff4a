#pragma once

#include <cstddef>
#include <string>

// The entries of an output directory. scenario/writer.hpp names scenario.toml and its list files.
namespace spray::store {

inline constexpr const char* kSummaryName = "summary.json";
inline constexpr const char* kReportName = "report.html";
inline constexpr const char* kWritesName = "writes.csv";
inline constexpr const char* kThroughputName = "throughput.csv";
inline constexpr const char* kLinksName = "links.csv";
inline constexpr const char* kIterationsName = "iterations.csv";
inline constexpr const char* kNodesName = "nodes.csv";
inline constexpr const char* kSuspectsName = "suspects.csv";
inline constexpr const char* kRunRecordName = ".spray-run";
inline constexpr const char* kControlDirectoryName = ".spray-control";

inline constexpr const char* kSweepTableName = "sweep.csv";
inline constexpr const char* kSweepPageName = "sweep.html";
inline constexpr const char* kSweepRecordName = ".spray-sweep";

inline std::string format_run_name(std::size_t run_index) {
  return "run-" + std::to_string(run_index);
}

// A coordinator's directory, and its entries.
inline constexpr const char* kClusterDirectoryName = ".cluster";
inline constexpr const char* kProgressName = "record";
inline constexpr const char* kContactName = "contact";
inline constexpr const char* kStatusName = "status.txt";
inline constexpr const char* kStateDirectoryName = "state";

}  // namespace spray::store
