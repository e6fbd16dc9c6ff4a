#include "cluster/system/process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <utility>

#include "net/channel/log.hpp"
#include "scenario/quantity.hpp"

namespace spray::cluster {
namespace {

constexpr const char* kRestartCountVariable = "SPRAY_WORKER_RESTARTS";
constexpr std::uint64_t kMaxRestartCount = 6;

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) {
    pointers.push_back(string.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> read_own_arguments() {
  std::ifstream file("/proc/self/cmdline");
  std::vector<std::string> arguments;
  std::string argument;
  for (std::getline(file, argument, '\0'); std::getline(file, argument, '\0');) {
    arguments.push_back(argument);
  }
  return arguments;
}

// Asio opens its sockets without the flag, and the peers must see them close.
void set_close_on_exec_flags() {
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored_error)) {
    if (const int descriptor = std::stoi(entry.path().filename()); descriptor > STDERR_FILENO) {
      fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    }
  }
}

}  // namespace

ProgramCall::ProgramCall(std::vector<std::string> arguments, const std::string& variable)
    : arguments_(std::move(arguments)), environment_{variable} {
  arguments_.insert(arguments_.begin(), std::filesystem::read_symlink("/proc/self/exe"));
  const std::string prefix = variable.substr(0, variable.find('=') + 1);
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!std::string_view(*entry).starts_with(prefix)) {
      environment_.emplace_back(*entry);
    }
  }
  argument_pointers_ = make_pointer_array(arguments_);
  environment_pointers_ = make_pointer_array(environment_);
}

void ProgramCall::execute_program() const {
  // The link leads to this process's executable even after an installation has replaced the file.
  execve("/proc/self/exe", argument_pointers_.data(), environment_pointers_.data());
}

WorkerRestarter::WorkerRestarter() {
  if (const char* text = std::getenv(kRestartCountVariable)) {  // NOLINT(concurrency-mt-unsafe)
    restart_count_ =
        static_cast<std::uint32_t>(std::min(parse_decimal(text).value_or(0), kMaxRestartCount));
  }
  prctl(PR_GET_PDEATHSIG, &parent_death_signal_);
}

void WorkerRestarter::restart_process(const std::string& reason) const {
  if (restart_count_ < kMaxRestartCount) {
    log_event(fmt::format("{}; restarting worker process {}", reason, getpid()));
    const ProgramCall call(read_own_arguments(),
                           fmt::format("{}={}", kRestartCountVariable, restart_count_ + 1));
    set_close_on_exec_flags();
    prctl(PR_SET_PDEATHSIG, parent_death_signal_);  // It belongs to a thread, not to the process.
    call.execute_program();
  }
  log_event(fmt::format("{}; exiting after {} restarts", reason, restart_count_));
}

}  // namespace spray::cluster
