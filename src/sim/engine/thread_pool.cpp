#include "sim/engine/thread_pool.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <system_error>
#include <utility>

#include "base/machine.hpp"
#include "base/timing_trace.hpp"

namespace spray::engine {
namespace {

// The threads of a window finish about this close, and a virtual core that has slept wakes slowly.
constexpr std::chrono::microseconds kSpinDuration{2000};

}  // namespace

ThreadPool::ThreadPool(std::uint32_t thread_count)
    : thread_count_(thread_count),
      has_spare_cores_(thread_count <= get_usable_core_count()),
      queues_(thread_count) {
  // The destructor does not run after an exception, but that of workers_ joins the threads.
  try {
    for (std::uint32_t thread = 1; thread < thread_count; ++thread) {
      workers_.emplace_back([this, thread] { run_worker(thread); });
    }
  } catch (const std::system_error& error) {
    stop_workers();
    throw std::system_error(error.code(),
                            fmt::format("cannot start thread {} of {}; pass a lower --threads",
                                        workers_.size() + 2, thread_count));
  } catch (...) {
    stop_workers();
    throw;
  }
}

ThreadPool::~ThreadPool() { stop_workers(); }

void ThreadPool::stop_workers() {
  is_stopping_ = true;
  ++started_batch_count_;
  started_batch_count_.notify_all();
}

void ThreadPool::add_task(std::uint32_t task, std::uint32_t home_thread) {
  queues_[home_thread].tasks.push_back(task);
}

void ThreadPool::run_tasks(const TaskFunction& function, bool is_parallel) {
  run_task_steps(
      [&](std::uint32_t task, std::uint32_t /*step*/, std::uint32_t thread) {
        function(task, thread);
        return false;
      },
      is_parallel);
}

void ThreadPool::run_task_steps(const StepFunction& function, bool is_parallel) {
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
  wait_for_change(finished_batch_count_, finished_count, has_spare_cores_);
  for (TaskQueue& queue : queues_) {
    queue.tasks.clear();
  }
  if (has_error_.exchange(false)) {
    std::rethrow_exception(std::exchange(error_, nullptr));
  }
}

void ThreadPool::run_worker(std::uint32_t thread) {
  for (std::uint32_t batch_count = 0;;) {
    wait_for_change(started_batch_count_, batch_count, has_spare_cores_);
    batch_count = started_batch_count_;
    if (is_stopping_) {
      return;
    }
    drain_queues(thread);
  }
}

void ThreadPool::drain_queues(std::uint32_t thread) {
  const TimingSpan span("tasks");
  std::uint32_t task_count = 0;
  for (std::uint32_t offset = 0; offset < thread_count_; ++offset) {
    TaskQueue& queue = queues_[(thread + offset) % thread_count_];
    while (queue.remaining_count > 0) {
      const std::int64_t remaining_count = queue.remaining_count--;
      if (remaining_count <= 0) {
        break;
      }
      task_count += run_steps({queue.tasks.end()[-remaining_count], 0}, thread) ? 1 : 0;
    }
  }
  while (const std::optional<TaskProgress> progress = take_suspended_task()) {
    task_count += run_steps(*progress, thread) ? 1 : 0;
  }
  if (task_count != 0 && unfinished_task_count_.fetch_sub(task_count) == task_count) {
    ++finished_batch_count_;
    finished_batch_count_.notify_one();
  }
}

bool ThreadPool::run_steps(TaskProgress progress, std::uint32_t thread) {
  try {
    while (!has_error_ && (*function_)(progress.task, progress.step++, thread)) {
      if (try_suspend_task(progress)) {
        return false;
      }
    }
  } catch (...) {
    if (!has_error_.exchange(true)) {
      error_ = std::current_exception();
    }
  }
  return true;
}

bool ThreadPool::try_suspend_task(TaskProgress progress) {
  std::int64_t unclaimed_count = 0;
  for (const TaskQueue& queue : queues_) {
    unclaimed_count += std::max<std::int64_t>(queue.remaining_count, 0);
    if (unclaimed_count > thread_count_) {
      return false;
    }
  }
  const std::lock_guard lock(suspension_mutex_);
  if (unclaimed_count == 0 &&
      (suspended_tasks_.empty() || suspended_tasks_.back().step >= progress.step)) {
    return false;
  }
  suspended_tasks_.insert(std::ranges::lower_bound(suspended_tasks_, progress.step,
                                                   std::ranges::greater{}, &TaskProgress::step),
                          progress);
  ++suspended_count_;
  return true;
}

std::optional<ThreadPool::TaskProgress> ThreadPool::take_suspended_task() {
  if (suspended_count_ == 0) {
    return std::nullopt;
  }
  const std::lock_guard lock(suspension_mutex_);
  if (suspended_tasks_.empty()) {
    return std::nullopt;
  }
  const TaskProgress progress = suspended_tasks_.back();
  suspended_tasks_.pop_back();
  --suspended_count_;
  return progress;
}

void wait_for_change(const std::atomic<std::uint32_t>& value, std::uint32_t old_value,
                     bool has_spare_cores) {
  if (has_spare_cores && value == old_value) {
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
