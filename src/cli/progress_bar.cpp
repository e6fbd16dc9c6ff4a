#include "cli/progress_bar.hpp"

#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <string>

namespace spray::cli {
namespace {

constexpr std::chrono::milliseconds kRedrawInterval{100};
constexpr std::size_t kBarWidth = 20;
constexpr std::size_t kDefaultTerminalWidth = 80;
constexpr double kMinFractionForEstimate = 0.02;

std::size_t get_terminal_width() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col != 0 ? size.ws_col
                                                                          : kDefaultTerminalWidth;
}

void replace_line(std::string_view line) {
  std::fputs(fmt::format("\r{}\x1b[K", line).c_str(), stderr);
}

}  // namespace

ProgressBar::ProgressBar() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressBar::~ProgressBar() {
  if (last_draw_time_ != start_time_) {
    replace_line("");
  }
}

bool ProgressBar::is_due() const {
  return is_terminal_ && Clock::now() - last_draw_time_ >= kRedrawInterval;
}

void ProgressBar::draw_line(double fraction, std::string_view label) {
  if (!is_due()) {
    return;
  }
  last_draw_time_ = Clock::now();
  fraction = std::clamp(fraction, 0.0, 1.0);
  const std::string bar(static_cast<std::size_t>(fraction * kBarWidth), '#');
  std::string line = fmt::format("[{:.<{}}] {:3.0f}%  {}", bar, kBarWidth, 100 * fraction, label);
  if (fraction >= kMinFractionForEstimate) {
    const std::chrono::duration<double> elapsed = last_draw_time_ - start_time_;
    line += fmt::format(", {:.0f} s left", elapsed.count() * (1 - fraction) / fraction);
  }
  replace_line(std::string_view(line).substr(0, get_terminal_width() - 1));
}

}  // namespace spray::cli
