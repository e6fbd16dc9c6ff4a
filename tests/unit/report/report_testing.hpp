#pragma once

#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "report/output_writer.hpp"
#include "support/temporary_directory.hpp"

namespace spray::test {

// Writes the summary, and returns every file's contents without the cost of the run.
inline std::vector<std::string> finish_run(report::OutputWriter& writer,
                                           const TemporaryDirectory& directory) {
  writer.write_summary(report::RunStatus::kFinished, {});
  auto summary = nlohmann::json::parse(directory.read_file("summary.json"));
  summary.erase("run");
  return {summary.dump(), directory.read_file("writes.csv"), directory.read_file("throughput.csv"),
          directory.read_file("report.html")};
}

}  // namespace spray::test
