#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>

namespace spray::messaging {

// Polls in place of an application that has stopped polling, so that a posted operation needs no
// later call. It sleeps while no poll is requested.
class ProgressThread {
 public:
  // `poll` runs on the thread, must not throw, and returns whether it handled a completion.
  // With `is_continuous`, the first request lasts for ever, and the period is short.
  ProgressThread(std::function<bool()> poll, bool is_continuous);
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread();

  // Causes one call of `poll`, as soon as the application has not polled for a period.
  void request_poll();

  void record_application_poll() { has_application_polled_.store(true, std::memory_order_relaxed); }

 private:
  void run_thread(const std::function<bool()>& poll);

  bool is_continuous_;
  std::atomic<bool> has_application_polled_ = false;
  std::mutex mutex_;  // Guards the changes of the next two members.
  std::atomic<bool> is_poll_requested_ = false;
  bool is_stopping_ = false;
  std::condition_variable state_change_;
  std::thread thread_;
};

}  // namespace spray::messaging
