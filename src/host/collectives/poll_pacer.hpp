#pragma once

#include <algorithm>
#include <chrono>

namespace spray::collectives {

// Nothing but a completion ends a poll, so new work or an abort waits for its timeout. A poll
// therefore lasts a fraction of the time since the last step.
class PollPacer {
 public:
  [[nodiscard]] std::chrono::nanoseconds select_timeout(bool has_advanced) {
    const auto now = std::chrono::steady_clock::now();
    if (has_advanced) {
      step_time_ = now;
      return {};
    }
    return std::clamp<std::chrono::nanoseconds>((now - step_time_) / 4, kMinTimeout, kMaxTimeout);
  }

 private:
  static constexpr std::chrono::microseconds kMinTimeout{20};
  static constexpr std::chrono::milliseconds kMaxTimeout{1};

  std::chrono::steady_clock::time_point step_time_ = std::chrono::steady_clock::now();
};

}  // namespace spray::collectives
