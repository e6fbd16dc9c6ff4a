#include "net/channel/log.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>
#include <utility>

#include "base/terminal.hpp"
#include "base/timing_trace.hpp"
#include "net/channel/channel.hpp"

namespace spray::cluster {
namespace {

const Clock::time_point kProcessStartTime = Clock::now();
thread_local std::string thread_log_prefix;

}  // namespace

void set_thread_log_prefix(std::string prefix) { thread_log_prefix = std::move(prefix); }

void log_event(std::string_view description) {
  record_timing_event("log", description);
  const std::string_view erase_progress_bar = isatty(STDERR_FILENO) != 0 ? "\r\033[K" : "";
  const std::string line = fmt::format("{}[{:7.2f}] {}{}\n", erase_progress_bar,
                                       Seconds(Clock::now() - kProcessStartTime).count(),
                                       thread_log_prefix, escape_control_characters(description));
  // A log on a full disk must not end the run.
  static_cast<void>(std::fputs(line.c_str(), stderr));
}

}  // namespace spray::cluster
