#pragma once

#include <sys/types.h>

#include <cstdint>
#include <string>
#include <vector>

#include "base/anchored_path.hpp"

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

  void stop_workers();

 private:
  std::vector<pid_t> process_ids_;
};

}  // namespace spray::cluster
