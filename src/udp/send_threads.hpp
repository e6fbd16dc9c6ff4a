#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace spray::udp {

// Shares the planes of one batch between the calling thread and sleeping helpers. The caller takes
// whatever no helper has begun, so it never waits for a helper to wake up.
class SendThreads {
 public:
  using Task = std::function<void(std::uint32_t index)>;

  // `thread_count` includes the caller. The helpers start in the first run_tasks.
  explicit SendThreads(std::uint32_t thread_count) : thread_count_(thread_count) {}
  SendThreads(const SendThreads&) = delete;
  SendThreads& operator=(const SendThreads&) = delete;
  ~SendThreads();

  // Returns when `task`, which must not throw, has run for every index below `task_count`.
  void run_tasks(std::uint32_t task_count, const Task& task);

 private:
  void run_helper();
  void run_unclaimed_tasks();

  std::size_t thread_count_;
  const Task* task_ = nullptr;
  std::uint32_t task_count_ = 0;
  std::atomic<int> unclaimed_count_ = 0;  // Negative once the helpers must stop.
  std::atomic<int> unfinished_count_ = 0;
  std::vector<std::thread> helpers_;
};

}  // namespace spray::udp
