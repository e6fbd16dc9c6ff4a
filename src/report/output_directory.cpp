#include "report/output_directory.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <nlohmann/json.hpp>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "report/summary_json.hpp"
#include "scenario/writer.hpp"

namespace spray::report {
namespace {

namespace fs = std::filesystem;

constexpr std::array kResultNames{kSummaryName, kSuspectsName,   kReportName,
                                  kWritesName,  kThroughputName, kClusterDirectoryName};

[[noreturn]] void throw_directory_error(const fs::path& path, std::string_view reason) {
  throw InputError(fmt::format("cannot use output directory {}: {}", path.string(), reason));
}

void require_absent(const fs::path& path) {
  if (fs::exists(fs::symlink_status(path))) {
    throw InputError(
        fmt::format("{} exists and is not a run's output; choose another --output", path.string()));
  }
}

void remove_files(const fs::path& directory, const std::vector<std::string>& names) {
  std::size_t removed_count = 0;
  for (const std::string& name : names) {
    removed_count += fs::remove(directory / name) ? 1 : 0;
  }
  if (removed_count != 0) {
    sync_directory(directory);
  }
}

}  // namespace

OutputDirectory::OutputDirectory(fs::path path) : path_(std::move(path)) {
  try {
    create_directory_tree(path_);
    lock_.emplace(path_, O_RDONLY | O_DIRECTORY);
  } catch (const std::system_error& error) {
    throw_directory_error(path_, error.code().message());
  }
  if (!lock_->try_lock()) {
    throw_directory_error(path_, "another run is using it");
  }
}

void OutputDirectory::start_run(const Scenario& scenario, bool overwrites) const {
  try {
    std::vector<std::string> old_names = list_saved_scenario_files(path_);
    if (old_names.empty()) {
      for (const char* name : kResultNames) {
        require_absent(path_ / name);
      }
    } else if (!overwrites) {
      throw InputError(fmt::format(
          "output directory {} holds an earlier run; choose another directory or pass --overwrite",
          path_.string()));
    }
    const std::vector<ScenarioFile> files = format_scenario_files(scenario);
    for (const ScenarioFile& file : files) {
      // A file that both runs have is replaced, not removed: it may be this run's only input.
      if (std::erase(old_names, file.name) == 0) {
        require_absent(path_ / file.name);
      }
    }
    remove_all_but_scenario();
    remove_files(path_, old_names);
    save_scenario_files(files, path_);
  } catch (const std::system_error& error) {
    throw_directory_error(path_, error.what());
  }
}

void OutputDirectory::remove_summary() const {
  remove_files(path_, {kSummaryName, kReportName, kSuspectsName});
}

void OutputDirectory::remove_results() const {
  remove_summary();
  remove_files(path_, {kWritesName, kThroughputName});
}

void OutputDirectory::remove_all_but_scenario() const {
  if (fs::remove_all(path_ / kClusterDirectoryName) != 0) {
    sync_directory(path_);
  }
  remove_results();
}

void OutputDirectory::remove_run() const {
  std::vector<std::string> names = list_saved_scenario_files(path_);
  if (!names.empty()) {
    remove_all_but_scenario();
    std::ranges::reverse(names);  // scenario.toml goes last, since it names the others.
    remove_files(path_, names);
  }
}

std::optional<std::uint64_t> OutputDirectory::read_finished_failure_count() const {
  const Json summary =
      Json::parse(std::ifstream(path_ / kSummaryName), nullptr, /*allow_exceptions=*/false);
  if (!summary.contains("status") || summary["status"] != "finished") {
    return std::nullopt;
  }
  return summary.at("writes").at("failed").get<std::uint64_t>();
}

}  // namespace spray::report
