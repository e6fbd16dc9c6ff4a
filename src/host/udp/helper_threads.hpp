#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <thread>
#include <vector>

namespace spray::udp {

// Shares the bursts of one batch, or the planes of one round of receive calls, between the calling
// thread and helper threads. The caller takes whatever no helper has begun, so it never waits for a
// helper to wake up.
class HelperThreads {
 public:
  using Task = std::function<void(std::uint32_t index)>;
  // Other work of the caller. It returns whether there was any.
  using SideTask = std::function<bool()>;

  // `thread_count` includes the caller. The helpers start in the first run_tasks.
  explicit HelperThreads(std::uint32_t thread_count) : thread_count_(thread_count) {}
  HelperThreads(const HelperThreads&) = delete;
  HelperThreads& operator=(const HelperThreads&) = delete;
  ~HelperThreads();

  [[nodiscard]] std::size_t get_thread_count() const { return thread_count_; }
  // False in a side task, and without helpers.
  [[nodiscard]] bool can_share_tasks() const { return thread_count_ > 1 && task_ == nullptr; }
  // In a task: 0 for the caller, and from 1 for the helpers.
  [[nodiscard]] static std::uint32_t get_thread_index();

  // Returns when `task` has run for every index below `task_count`. If there are helpers, the
  // caller runs `side_task` after each of its tasks, and while it waits for theirs. After an
  // exception on any thread neither starts again, and the call throws it once all have ended.
  // It wakes helpers only until `max_helper_count` are awake.
  void run_tasks(std::uint32_t task_count, const Task& task, const SideTask& side_task = {},
                 std::size_t max_helper_count = SIZE_MAX);

 private:
  void run_helper(std::size_t index);
  // Returns false if there is none.
  bool run_unclaimed_task();
  // Calls `function` unless a task has failed, and keeps the first exception.
  void run_unless_failed(auto function);

  std::size_t thread_count_;
  const Task* task_ = nullptr;
  std::uint32_t task_count_ = 0;
  std::atomic<int> unclaimed_count_ = 0;  // Negative once the helpers must stop.
  std::atomic<int> unfinished_count_ = 0;
  std::atomic<std::size_t> sleeping_count_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::exception_ptr
      failure_;  // Belongs to the thread that sets `has_failed_`, until its task ends.
  std::vector<std::thread> helpers_;
};

}  // namespace spray::udp
