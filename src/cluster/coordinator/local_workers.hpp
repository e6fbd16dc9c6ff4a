#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/anchored_path.hpp"
#include "cluster/system/process.hpp"

namespace spray::cluster {

// Child processes of this executable, which end with this object or this process.
class LocalWorkers {
 public:
  LocalWorkers() = default;
  LocalWorkers(const LocalWorkers&) = delete;
  LocalWorkers& operator=(const LocalWorkers&) = delete;
  ~LocalWorkers() { stop_workers(); }

  // Runs `spray worker` with `arguments`, and `secret` in its environment. Call on the main thread.
  // `working_directory` is the result of open_directory.
  void start_workers(std::uint32_t count, std::vector<std::string> arguments,
                     const std::string& secret, const AnchoredPath& working_directory);

  // Those that run or will be restarted.
  std::size_t count_expected_workers();

  // Replaces the children that a signal has ended, at most four times a second. Call often, on the
  // main thread. Throws std::system_error.
  void restart_killed_workers();

  void stop_workers();

 private:
  void start_worker();
  void reap_workers();

  std::optional<ProgramCall> call_;
  AnchoredPath working_directory_;
  std::vector<pid_t> process_ids_;
  std::size_t killed_count_ = 0;  // Reaped after a signal, and not restarted yet.
  std::chrono::steady_clock::time_point next_restart_time_;
};

}  // namespace spray::cluster
