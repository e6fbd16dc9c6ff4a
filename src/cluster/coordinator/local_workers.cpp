#include "cluster/coordinator/local_workers.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <csignal>
#include <utility>

#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"
#include "net/socket/file_descriptor.hpp"

namespace spray::cluster {

void LocalWorkers::start_workers(std::uint32_t count, std::vector<std::string> arguments,
                                 const std::string& secret, const AnchoredPath& working_directory) {
  arguments.insert(arguments.begin(), "worker");
  call_.emplace(std::move(arguments), fmt::format("{}={}", kSecretVariable, secret));
  working_directory_ = working_directory;
  for (std::uint32_t index = 0; index < count; ++index) {
    start_worker();
  }
}

// Returns once the child has closed the descriptors that it inherits: the lock of a run's directory
// must end with that run.
void LocalWorkers::start_worker() {
  constexpr const char* kOperation = "cannot start a worker process";
  std::array<int, 2> descriptors{};
  const int pipe_result = pipe2(descriptors.data(), O_CLOEXEC);
  const FileDescriptor read_end(pipe_result == 0 ? descriptors[0] : -1, kOperation);
  std::optional<FileDescriptor> write_end(std::in_place, descriptors[1], kOperation);
  const pid_t parent_id = getpid();
  const pid_t process_id = check_system_call(fork(), kOperation);
  if (process_id == 0) {
    // Its own process group keeps a terminal's interrupt for the coordinator alone.
    if (setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id &&
        fchdir(working_directory_.get_anchor_descriptor()) == 0) {
      close_range(STDERR_FILENO + 1, descriptors[1] - 1, 0);
      close_range(descriptors[1] + 1, UINT_MAX, 0);
      call_->execute_program();
    }
    _exit(EXIT_FAILURE);
  }
  process_ids_.push_back(process_id);
  write_end.reset();
  for (char byte = 0; read(read_end.get_value(), &byte, 1) < 0 && errno == EINTR;) {
  }
}

void LocalWorkers::reap_workers() {
  std::erase_if(process_ids_, [this](pid_t process_id) {
    int status = 0;
    const pid_t result = waitpid(process_id, &status, WNOHANG);
    killed_count_ += result > 0 && WIFSIGNALED(status) ? 1 : 0;
    return result != 0;
  });
}

std::size_t LocalWorkers::count_expected_workers() {
  reap_workers();
  return process_ids_.size() + killed_count_;
}

void LocalWorkers::restart_killed_workers() {
  constexpr std::chrono::milliseconds kRestartInterval{250};
  const auto now = std::chrono::steady_clock::now();
  if (now < next_restart_time_) {
    return;
  }
  next_restart_time_ = now + kRestartInterval;
  reap_workers();
  if (killed_count_ != 0) {
    log_event(fmt::format("restarting {} local workers that a signal has ended", killed_count_));
  }
  for (; killed_count_ != 0; --killed_count_) {
    start_worker();
  }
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
