#include "cli/interrupt.hpp"

#include <unistd.h>

#include <chrono>
#include <csignal>

#include "cli/command.hpp"

namespace spray::cli {
namespace {

using Clock = std::chrono::steady_clock;

std::atomic<bool> is_interrupted{false};
std::atomic<int> first_signal_number{0};
std::atomic<Clock::time_point> forced_exit_time{Clock::time_point::max()};

// timeout(1) and batch systems signal both a process and its group, so a quick repeat is ignored.
void handle_signal(int signal_number) {
  if (int unset_number = 0;
      first_signal_number.compare_exchange_strong(unset_number, signal_number)) {
    is_interrupted = true;
    forced_exit_time = Clock::now() + std::chrono::seconds{1};
  } else if (Clock::now() >= forced_exit_time.load()) {
    _exit(static_cast<int>(ExitStatus::kRunFailed));
  }
}

}  // namespace

const std::atomic<bool>& install_interrupt_handler() {
  std::signal(SIGINT, handle_signal);
  std::signal(SIGTERM, handle_signal);
  return is_interrupted;
}

bool is_interrupted_by_sigterm() { return first_signal_number == SIGTERM; }

}  // namespace spray::cli
