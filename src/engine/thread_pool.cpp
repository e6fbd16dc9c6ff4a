#include "engine/thread_pool.hpp"

#include <chrono>
#include <utility>

#include "base/machine.hpp"

namespace spray::engine {
namespace {

// The threads of a window finish about this close, and a virtual core that has slept wakes slowly.
constexpr std::chrono::microseconds kSpinDuration{2000};

}  // namespace

ThreadPool::ThreadPool(std::uint32_t thread_count)
    : thread_count_(thread_count),
      has_spare_cores_(thread_count <= get_usable_core_count()),
      queues_(thread_count) {
  for (std::uint32_t thread = 1; thread < thread_count; ++thread) {
    workers_.emplace_back([this, thread] { run_worker(thread); });
  }
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  ++started_batch_count_;
  started_batch_count_.notify_all();
}

void ThreadPool::add_task(std::uint32_t task, std::uint32_t home_thread) {
  queues_[home_thread].tasks.push_back(task);
}

void ThreadPool::run_tasks(const TaskFunction& function, bool is_parallel) {
  std::uint32_t task_count = 0;
  for (const TaskQueue& queue : queues_) {
    task_count += static_cast<std::uint32_t>(queue.tasks.size());
  }
  if (task_count == 0) {
    return;
  }
  const std::uint32_t finished_count = finished_batch_count_;
  function_ = &function;
  unfinished_task_count_ = task_count;
  for (TaskQueue& queue : queues_) {
    if (!queue.tasks.empty()) {
      queue.remaining_count = static_cast<std::int64_t>(queue.tasks.size());
    }
  }
  if (is_parallel && task_count > 1) {
    ++started_batch_count_;
    started_batch_count_.notify_all();
  }
  drain_queues(0);
  wait_for_change(finished_batch_count_, finished_count);
  for (TaskQueue& queue : queues_) {
    queue.tasks.clear();
  }
  if (has_error_.exchange(false)) {
    std::rethrow_exception(std::exchange(error_, nullptr));
  }
}

void ThreadPool::run_worker(std::uint32_t thread) {
  for (std::uint32_t batch_count = 0;;) {
    wait_for_change(started_batch_count_, batch_count);
    batch_count = started_batch_count_;
    if (is_stopping_) {
      return;
    }
    drain_queues(thread);
  }
}

std::uint32_t ThreadPool::TaskQueue::claim_unstarted_task() {
  const std::int64_t count = remaining_count > 0 ? remaining_count-- : 0;
  return count > 0 ? tasks.end()[-count] : kNoTask;
}

std::uint32_t ThreadPool::TaskQueue::claim_suspended_task() {
  return suspended_task != kNoTask ? suspended_task.exchange(kNoTask) : kNoTask;
}

std::uint32_t ThreadPool::claim_task(std::uint32_t thread) {
  std::uint32_t task = queues_[thread].claim_unstarted_task();
  task = task != kNoTask ? task : queues_[thread].claim_suspended_task();
  for (const auto claim : {&TaskQueue::claim_unstarted_task, &TaskQueue::claim_suspended_task}) {
    for (std::uint32_t offset = 1; offset < thread_count_ && task == kNoTask; ++offset) {
      task = (queues_[(thread + offset) % thread_count_].*claim)();
    }
  }
  return task;
}

bool ThreadPool::run_phase(std::uint32_t task, std::uint32_t thread) {
  try {
    return has_error_ || (*function_)(task, thread);
  } catch (...) {
    if (!has_error_.exchange(true)) {
      error_ = std::current_exception();
    }
    return true;
  }
}

void ThreadPool::drain_queues(std::uint32_t thread) {
  TaskQueue& queue = queues_[thread];
  std::uint32_t task_count = 0;
  for (std::uint32_t task = claim_task(thread); task != kNoTask;) {
    if (run_phase(task, thread)) {
      ++task_count;
      task = kNoTask;
    } else if (thread_count_ > 1 &&
               (queue.remaining_count == 1 || queue.suspended_task != kNoTask)) {
      task = queue.suspended_task.exchange(task);
    }
    task = task != kNoTask ? task : claim_task(thread);
  }
  if (task_count != 0 && unfinished_task_count_.fetch_sub(task_count) == task_count) {
    ++finished_batch_count_;
    finished_batch_count_.notify_one();
  }
}

void ThreadPool::wait_for_change(const std::atomic<std::uint32_t>& value,
                                 std::uint32_t old_value) const {
  if (has_spare_cores_ && value == old_value) {
    const auto deadline = std::chrono::steady_clock::now() + kSpinDuration;
    while (value == old_value && std::chrono::steady_clock::now() < deadline) {
#if defined(__x86_64__)
      // Leaves the core to its other hardware thread; reading the clock does not.
      for (int count = 0; count < 16 && value == old_value; ++count) {
        __builtin_ia32_pause();
      }
#endif
    }
  }
  value.wait(old_value);
}

}  // namespace spray::engine
