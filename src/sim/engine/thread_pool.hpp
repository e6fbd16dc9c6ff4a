#pragma once

#include <atomic>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <span>
#include <thread>
#include <vector>

namespace spray::engine {

// Returns once `value` differs from `old_value`. Spins for a while first if `has_spare_cores`.
void wait_for_change(const std::atomic<std::uint32_t>& value, std::uint32_t old_value,
                     bool has_spare_cores);

// Runs many short batches of tasks on the calling thread and `thread_count` - 1 others. A batch
// ends when its tasks have, so a thread that the operating system has not scheduled delays nothing.
class ThreadPool {
 public:
  using TaskFunction = std::function<void(std::uint32_t task, std::uint32_t thread)>;
  // Runs step `step` of `task`, from 0 on. Returns whether the task has another.
  using StepFunction =
      std::function<bool(std::uint32_t task, std::uint32_t step, std::uint32_t thread)>;

  explicit ThreadPool(std::uint32_t thread_count);
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;
  ~ThreadPool();

  [[nodiscard]] std::uint32_t get_thread_count() const { return thread_count_; }

  // Queues `task` for the next batch. Thread `home_thread` runs its tasks in this order, and then
  // takes other threads' tasks.
  void add_task(std::uint32_t task, std::uint32_t home_thread);

  // Runs the queued tasks, all on the calling thread unless `is_parallel`. If a task throws, skips
  // what has not started and rethrows the exception.
  void run_tasks(const TaskFunction& function, bool is_parallel);
  // The same for tasks with several steps, which may run on different threads. Once no more tasks
  // are unclaimed than there are threads, a task yields after each step to any that has run fewer,
  // so that the threads finish together.
  void run_task_steps(const StepFunction& function, bool is_parallel);

 private:
  struct TaskProgress {
    std::uint32_t task;
    std::uint32_t step;  // The next.
  };

  struct alignas(64) TaskQueue {
    // The unclaimed tasks are the last `remaining_count`; zero or less between batches.
    std::atomic<std::int64_t> remaining_count{0};
    std::vector<std::uint32_t> tasks;
  };

  void stop_workers();
  void run_worker(std::uint32_t thread);
  void drain_queues(std::uint32_t thread);
  // Returns false if the task is suspended, and true if it has ended.
  bool run_steps(TaskProgress progress, std::uint32_t thread);
  // Returns false if the task should continue instead.
  bool try_suspend_task(TaskProgress progress);
  // The one that has run the fewest steps.
  std::optional<TaskProgress> take_suspended_task();

  std::uint32_t thread_count_;
  bool has_spare_cores_;
  std::vector<TaskQueue> queues_;
  const StepFunction* function_ = nullptr;
  std::mutex suspension_mutex_;
  std::vector<TaskProgress> suspended_tasks_;  // In descending order of `step`.
  std::atomic<std::size_t> suspended_count_{0};
  std::exception_ptr error_;
  std::atomic<bool> has_error_{false};
  std::atomic<bool> is_stopping_{false};
  alignas(64) std::atomic<std::uint32_t> started_batch_count_{0};
  alignas(64) std::atomic<std::uint32_t> finished_batch_count_{0};
  alignas(64) std::atomic<std::uint32_t> unfinished_task_count_{0};
  std::vector<std::jthread> workers_;
};

}  // namespace spray::engine
