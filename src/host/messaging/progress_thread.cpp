#include "host/messaging/progress_thread.hpp"

#include <algorithm>
#include <chrono>

#include "host/backend/library_thread.hpp"

namespace spray::messaging {
namespace {

// The period doubles whenever the thread handles no completion. A process can have thousands of
// these threads, which would otherwise take the processors from the application.
constexpr std::chrono::microseconds kMinPollPeriod{500};
constexpr std::chrono::microseconds kFirstPollPeriod{20'000};
constexpr std::chrono::microseconds kMaxPollPeriod{500'000};
constexpr std::chrono::microseconds kMaxContinuousPollPeriod{5000};

}  // namespace

ProgressThread::ProgressThread(std::function<bool()> poll, bool is_continuous)
    : is_continuous_(is_continuous),
      thread_(backend::start_library_thread(
          "spray-messaging", [this, function = std::move(poll)] { run_thread(function); })) {}

ProgressThread::~ProgressThread() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  state_change_.notify_one();
  thread_.join();
}

void ProgressThread::request_poll() {
  if (!is_poll_requested_) {
    const std::lock_guard lock(mutex_);
    is_poll_requested_ = true;
    state_change_.notify_one();
  }
}

void ProgressThread::run_thread(const std::function<bool()>& poll) {
  auto period = kFirstPollPeriod;
  std::unique_lock lock(mutex_);
  while (true) {
    if (!is_poll_requested_) {
      period = kFirstPollPeriod;
    }
    state_change_.wait(lock, [this] { return is_poll_requested_ || is_stopping_; });
    period = std::min(period, is_continuous_ ? kMaxContinuousPollPeriod : kMaxPollPeriod);
    if (state_change_.wait_for(lock, period, [this] { return is_stopping_; })) {
      return;
    }
    if (has_application_polled_.exchange(false, std::memory_order_relaxed)) {
      period = std::max(2 * period, kFirstPollPeriod);
      continue;
    }
    is_poll_requested_ = is_continuous_;
    lock.unlock();
    period = poll() ? kMinPollPeriod : 2 * period;
    lock.lock();
  }
}

}  // namespace spray::messaging
