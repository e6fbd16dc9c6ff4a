#include "cluster/coordinator/local_workers.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <system_error>
#include <utility>

#include "cluster/channel/authentication.hpp"
#include "cluster/system/process.hpp"

namespace spray::cluster {

void LocalWorkers::start_workers(std::uint32_t count, std::vector<std::string> arguments,
                                 const std::string& secret, const AnchoredPath& working_directory) {
  arguments.insert(arguments.begin(), "worker");
  const ProgramCall call(std::move(arguments), fmt::format("{}={}", kSecretVariable, secret));
  const pid_t parent_id = getpid();
  for (std::uint32_t index = 0; index < count; ++index) {
    const pid_t process_id = fork();
    if (process_id < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot start a worker process");
    }
    if (process_id == 0) {
      // Its own process group keeps a terminal's interrupt for the coordinator alone.
      if (setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id &&
          fchdir(working_directory.get_anchor_descriptor()) == 0) {
        call.execute_program();
      }
      _exit(EXIT_FAILURE);
    }
    process_ids_.push_back(process_id);
  }
}

std::size_t LocalWorkers::count_running_workers() {
  std::erase_if(process_ids_,
                [](pid_t process_id) { return waitpid(process_id, nullptr, WNOHANG) != 0; });
  return process_ids_.size();
}

void LocalWorkers::stop_workers() {
  for (const pid_t process_id : process_ids_) {
    kill(process_id, SIGKILL);
  }
  for (const pid_t process_id : process_ids_) {
    waitpid(process_id, nullptr, 0);
  }
  process_ids_.clear();
}

}  // namespace spray::cluster
