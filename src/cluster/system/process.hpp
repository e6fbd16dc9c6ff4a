#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace spray::cluster {

// A call of this executable, prepared so that it allocates nothing after a fork.
class ProgramCall {
 public:
  // `variable` is NAME=VALUE, and replaces NAME in this process's environment.
  ProgramCall(std::vector<std::string> arguments, const std::string& variable);
  ProgramCall(const ProgramCall&) = delete;
  ProgramCall& operator=(const ProgramCall&) = delete;

  // Replaces this process. Returns only if that fails.
  void execute_program() const;

 private:
  std::vector<std::string> arguments_;
  std::vector<std::string> environment_;
  std::vector<char*> argument_pointers_;
  std::vector<char*> environment_pointers_;
};

// A hung thread cannot be stopped and holds its leaves' memory, so its worker starts over with
// execve, which needs no help from a launcher. Construct on the main thread.
class WorkerRestarter {
 public:
  WorkerRestarter();

  // How often this process has started over.
  [[nodiscard]] std::uint32_t get_restart_count() const { return restart_count_; }

  // On any thread. Returns if the worker has restarted too often, or execve fails.
  void restart_process(const std::string& reason) const;

 private:
  std::uint32_t restart_count_ = 0;
  int parent_death_signal_ = 0;
};

}  // namespace spray::cluster
