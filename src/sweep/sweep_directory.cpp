#include "sweep/sweep_directory.hpp"

#include <fmt/core.h>

#include <utility>

#include "base/error.hpp"
#include "scenario/quantity.hpp"
#include "sweep/page.hpp"
#include "sweep/table.hpp"

namespace spray::sweep {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kTableName = "sweep.csv";
constexpr std::string_view kPageName = "sweep.html";
constexpr std::string_view kRunPrefix = "run-";

std::vector<fs::path> list_run_directories(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (const auto& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    if (entry.is_directory() && !entry.is_symlink() && name.starts_with(kRunPrefix) &&
        name.find_first_not_of("0123456789", kRunPrefix.size()) == std::string::npos) {
      paths.push_back(entry.path());
    }
  }
  return paths;
}

fs::path require_sweep(const fs::path& directory) {
  std::error_code error;
  if (!fs::exists(directory / kTableName, error)) {
    throw InputError(
        fmt::format("cannot resume in output directory {}: it holds no sweep", directory.string()));
  }
  return directory;
}

}  // namespace

std::string format_run_name(std::size_t run_index) {
  return fmt::format("{}{}", kRunPrefix, run_index);
}

std::uint64_t measure_directory_size(const fs::path& directory) {
  std::uint64_t size = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error);
       !error && entry != fs::recursive_directory_iterator(); entry.increment(error)) {
    std::error_code size_error;
    const std::uint64_t file_size = entry->file_size(size_error);
    size += size_error ? 0 : file_size;
  }
  return size;
}

SweepDirectory::SweepDirectory(Sweep& sweep, const fs::path& path, cluster::OpenMode mode,
                               const fs::path& scenario_path)
    : sweep_(sweep), lock_(mode == cluster::OpenMode::kResume ? require_sweep(path) : path) {
  try {
    if (mode == cluster::OpenMode::kResume) {
      read_runs();
    } else {
      check_replacement(mode == cluster::OpenMode::kOverwrite, scenario_path);
    }
  } catch (const std::exception& error) {
    throw InputError(error.what());
  }
}

void SweepDirectory::check_replacement(bool overwrites, const fs::path& scenario_path) {
  if (!fs::exists(get_path() / kTableName)) {
    if (fs::exists(fs::symlink_status(get_path() / kPageName))) {
      throw InputError(fmt::format("{} exists and is not a sweep's output; choose another --output",
                                   (get_path() / kPageName).string()));
    }
    return;
  }
  if (!overwrites) {
    throw InputError(fmt::format(
        "{} holds an earlier sweep's results; choose another --output, or add --overwrite or "
        "--resume",
        get_path().string()));
  }
  replaced_runs_ = list_run_directories(get_path());
  for (const fs::path& path : replaced_runs_) {
    if (fs::equivalent(fs::absolute(scenario_path).parent_path(), path)) {
      throw InputError(fmt::format("--overwrite would remove {}; choose another --output",
                                   scenario_path.string()));
    }
  }
}

void SweepDirectory::read_runs() {
  for (const fs::path& path : list_run_directories(get_path())) {
    const auto index = parse_decimal(path.filename().native().substr(kRunPrefix.size()));
    if (index >= sweep_.runs.size() && cluster::contains_run(path)) {
      throw InputError(fmt::format(
          "cannot resume in output directory {}: it holds {}, but --seeds and --set give {} runs",
          get_path().string(), path.filename().string(), sweep_.runs.size()));
    }
  }
  for (SweepRun& run : sweep_.runs) {
    const fs::path path = get_path() / run.name;
    // With neither, the run has no progress, and a crash may have cut its scenario files short.
    if (fs::exists(path / report::kSummaryName) ||
        fs::exists(cluster::get_cluster_directory(path))) {
      run.run_id = cluster::identify_run(sweep_.load_scenario(run), path);
      run.result = read_run_result(path);
    }
  }
}

std::uint64_t SweepDirectory::measure_available_size() const {
  std::uint64_t size = fs::space(get_path()).available;
  for (const fs::path& path : replaced_runs_) {
    size += measure_directory_size(path);
  }
  return size;
}

void SweepDirectory::start_sweep(bool uses_workers) {
  try {
    const bool replaces_attempt =
        fs::exists(get_path() / kTableName) && (!uses_workers || !replaced_runs_.empty());
    write_tables();
    if (replaces_attempt && !cluster::contains_run(get_path())) {
      fs::remove_all(cluster::get_cluster_directory(get_path()));
    }
    for (const fs::path& path : std::exchange(replaced_runs_, {})) {
      report::OutputDirectory(path).remove_run();
      std::error_code has_user_files;
      fs::remove(path, has_user_files);
    }
  } catch (const std::runtime_error& error) {
    throw InputError(error.what());
  }
}

void SweepDirectory::write_tables() const {
  replace_file(get_path() / kTableName, format_sweep_csv(sweep_));
  replace_file(get_path() / kPageName, format_sweep_page(sweep_));
}

}  // namespace spray::sweep
