#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <stop_token>
#include <utility>

#include "net/channel/channel.hpp"

namespace spray::cluster {

// An unbounded queue between threads.
template <typename Value>
class Mailbox {
 public:
  void push_value(Value value) {
    {
      const std::lock_guard lock(mutex_);
      values_.push_back(std::move(value));
    }
    condition_.notify_one();
  }

  // Returns nothing if the queue is still empty at `deadline` or when `stop_token` is triggered.
  std::optional<Value> wait_for_value(const std::stop_token& stop_token,
                                      Clock::time_point deadline = Clock::time_point::max()) {
    std::unique_lock lock(mutex_);
    ++waiter_count_;
    condition_.wait_until(lock, stop_token, deadline, [this] { return !values_.empty(); });
    --waiter_count_;
    if (values_.empty()) {
      return std::nullopt;
    }
    std::optional<Value> value = std::move(values_.front());
    values_.pop_front();
    return value;
  }

  std::deque<Value> take_values() {
    const std::lock_guard lock(mutex_);
    return std::exchange(values_, {});
  }

  [[nodiscard]] bool is_empty() {
    const std::lock_guard lock(mutex_);
    return values_.empty();
  }

  // Whether a thread waits for a value that has not been pushed yet.
  [[nodiscard]] bool is_awaited() {
    const std::lock_guard lock(mutex_);
    return waiter_count_ != 0 && values_.empty();
  }

 private:
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::deque<Value> values_;
  int waiter_count_ = 0;
};

using TaskQueue = Mailbox<std::function<void()>>;

// Returns false, at once, when `stop_token` is triggered.
inline bool sleep_unless_stopped(const std::stop_token& stop_token, Clock::duration duration) {
  Mailbox<bool>().wait_for_value(stop_token, Clock::now() + duration);
  return !stop_token.stop_requested();
}

}  // namespace spray::cluster
