#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace spray::udp {

// Shares the bursts of one batch between the calling thread and helper threads. The caller takes
// whatever no helper has begun, so it never waits for a helper to wake up.
class SendThreads {
 public:
  using Task = std::function<void(std::uint32_t index)>;
  // Other work of the caller. It returns whether there was any.
  using SideTask = std::function<bool()>;

  // `thread_count` includes the caller. The helpers start in the first run_tasks.
  explicit SendThreads(std::uint32_t thread_count) : thread_count_(thread_count) {}
  SendThreads(const SendThreads&) = delete;
  SendThreads& operator=(const SendThreads&) = delete;
  ~SendThreads();

  // Returns when `task`, which must not throw, has run for every index below `task_count`. If there
  // are helpers, the caller runs `side_task` after each of its tasks, and while it waits for
  // theirs.
  // It wakes helpers only until `max_helper_count` are awake.
  void run_tasks(std::uint32_t task_count, const Task& task, const SideTask& side_task = {},
                 std::size_t max_helper_count = SIZE_MAX);

 private:
  void run_helper();
  // Returns false if there is none.
  bool run_unclaimed_task();

  std::size_t thread_count_;
  const Task* task_ = nullptr;
  std::uint32_t task_count_ = 0;
  std::atomic<int> unclaimed_count_ = 0;  // Negative once the helpers must stop.
  std::atomic<int> unfinished_count_ = 0;
  std::atomic<std::size_t> sleeping_count_ = 0;
  std::vector<std::thread> helpers_;
};

}  // namespace spray::udp
