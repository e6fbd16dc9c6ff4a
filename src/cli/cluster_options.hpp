#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cli/command.hpp"
#include "cluster/coordinator/coordinator.hpp"

namespace spray::cli {

// Returns `default_value` if `text` is empty. Throws InputError, which names `option`.
cluster::Milliseconds parse_wall_duration(std::string_view option, const std::string& text,
                                          cluster::Milliseconds default_value);

Option declare_token_file_option(std::filesystem::path& token_file);
Option declare_run_argument(std::string& run);

// The options with which `spray run` coordinates worker processes.
struct ClusterOptions {
  // Returns `options`, followed by these.
  std::vector<Option> declare_options(std::vector<Option> options);

  [[nodiscard]] bool uses_workers() const;

  // Leaves the output and progress members unset. Throws InputError.
  [[nodiscard]] cluster::CoordinatorOptions make_coordinator_options(
      std::optional<std::uint32_t> thread_count, bool overwrites) const;

  std::uint32_t local_worker_count = 0;
  std::uint32_t expected_worker_count = 0;
  std::string listen_address;
  bool resumes = false;
  bool is_single_coordinator = false;
  std::filesystem::path token_file;
  std::string routing;
  std::string pipelining;
  std::string recovery;
  std::optional<std::uint32_t> spare_count;
  bool uses_all_workers = false;
  std::string checkpoint_interval;
  std::string worker_timeout;
  std::string join_timeout;
};

}  // namespace spray::cli
