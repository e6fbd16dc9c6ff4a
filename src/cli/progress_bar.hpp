#pragma once

#include <chrono>
#include <string_view>

namespace spray::cli {

// One line on standard error, redrawn in place and erased on destruction. Draws nothing unless
// standard error is a terminal. Not thread-safe.
class ProgressBar {
 public:
  ProgressBar();
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  // Whether draw_line would draw now, so that a caller can skip formatting its label.
  [[nodiscard]] bool is_due() const;

  // `fraction` is the finished share of the work.
  void draw_line(double fraction, std::string_view label);

 private:
  using Clock = std::chrono::steady_clock;

  bool is_terminal_;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point last_draw_time_ = start_time_;
};

}  // namespace spray::cli
