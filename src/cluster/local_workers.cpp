#include "cluster/local_workers.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>
#include <system_error>

#include "cluster/authentication.hpp"

namespace spray::cluster {
namespace {

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  pointers.reserve(strings.size() + 1);
  for (std::string& string : strings) {
    pointers.push_back(string.data());
  }
  pointers.push_back(nullptr);
  return pointers;
}

}  // namespace

void LocalWorkers::start_workers(std::uint32_t count, std::vector<std::string> arguments,
                                 const std::string& secret) {
  arguments.insert(arguments.begin(), {std::filesystem::read_symlink("/proc/self/exe"), "worker"});
  // getenv returns the first match.
  std::vector<std::string> environment{fmt::format("{}={}", kSecretVariable, secret)};
  for (char** variable = environ; *variable != nullptr; ++variable) {
    environment.emplace_back(*variable);
  }
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  const std::vector<char*> environment_pointers = make_pointer_array(environment);
  const pid_t parent_id = getpid();
  for (std::uint32_t index = 0; index < count; ++index) {
    const pid_t process_id = fork();
    if (process_id < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot start a worker process");
    }
    if (process_id == 0) {
      // Its own process group keeps a terminal's interrupt for the coordinator alone.
      if (setpgid(0, 0) == 0 && prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent_id) {
        execve(argument_pointers.front(), argument_pointers.data(), environment_pointers.data());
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
