#pragma once

#include <sys/types.h>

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

  // Also reaps the children that have exited.
  std::size_t count_running_workers();
  // The reaped ones that a signal has ended, and that are not restarted yet.
  [[nodiscard]] std::size_t get_killed_count() const { return killed_count_; }

  // Call on the main thread. Throws std::system_error.
  void restart_killed_workers();

  void stop_workers();

 private:
  void start_worker();

  std::optional<ProgramCall> call_;
  AnchoredPath working_directory_;
  std::vector<pid_t> process_ids_;
  std::size_t killed_count_ = 0;
};

}  // namespace spray::cluster
