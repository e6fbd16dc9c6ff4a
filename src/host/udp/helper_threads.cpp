#include "host/udp/helper_threads.hpp"

#include <utility>

#include "host/backend/library_thread.hpp"
#include "host/udp/spin_policy.hpp"

namespace spray::udp {
namespace {

thread_local std::uint32_t current_thread_index = 0;

}  // namespace

std::uint32_t HelperThreads::get_thread_index() { return current_thread_index; }

HelperThreads::~HelperThreads() {
  unclaimed_count_ = -1;
  unclaimed_count_.notify_all();
  for (std::thread& helper : helpers_) {
    helper.join();
  }
}

void HelperThreads::run_unless_failed(auto function) {
  try {
    if (!has_failed_) {
      function();
    }
  } catch (...) {
    if (!has_failed_.exchange(true)) {
      failure_ = std::current_exception();
    }
  }
}

void HelperThreads::run_tasks(std::uint32_t task_count, const Task& task, const SideTask& side_task,
                              std::size_t max_helper_count) {
  try {
    helpers_.reserve(thread_count_ - 1);  // A failed growth would destroy a running thread.
    while (helpers_.size() + 1 < thread_count_ && helpers_.size() < max_helper_count) {
      helpers_.push_back(backend::start_library_thread(
          "spray-helper", [this, index = helpers_.size() + 1] { run_helper(index); }));
    }
  } catch (const std::exception&) {
    thread_count_ = helpers_.size() + 1;  // The process has reached its limit of threads or memory.
  }
  task_ = &task;
  task_count_ = task_count;
  unfinished_count_ = static_cast<int>(task_count);
  unclaimed_count_ = static_cast<int>(task_count);
  for (std::size_t awake_count = helpers_.size() - sleeping_count_;
       awake_count < std::min(helpers_.size(), max_helper_count); ++awake_count) {
    unclaimed_count_.notify_one();
  }
  // The helpers use `task` until the last has finished, so an exception must wait.
  while (unfinished_count_ != 0) {
    bool has_worked = run_unclaimed_task();
    if (side_task && !helpers_.empty() && unfinished_count_ != 0) {
      run_unless_failed([&] { has_worked |= side_task(); });
    }
    if (!has_worked) {
      std::this_thread::yield();
    }
  }
  task_ = nullptr;
  if (has_failed_.exchange(false)) {
    std::rethrow_exception(std::exchange(failure_, nullptr));
  }
}

// A wake-up takes half as long as a burst, so a helper polls through the short gaps of a
// collective.
void HelperThreads::run_helper(std::size_t index) {
  current_thread_index = static_cast<std::uint32_t>(index);
  SpinPolicy spin_policy;
  while (unclaimed_count_ >= 0) {
    const WallTime now = std::chrono::steady_clock::now();
    if (run_unclaimed_task()) {
      spin_policy.record_activity(now);
    } else if (spin_policy.record_idle_poll(now)) {
      std::this_thread::yield();
      spin_policy.record_yield(now, std::chrono::steady_clock::now());
    } else {
      ++sleeping_count_;
      unclaimed_count_.wait(0);
      --sleeping_count_;
    }
  }
}

bool HelperThreads::run_unclaimed_task() {
  for (int count = unclaimed_count_; count > 0;) {
    if (unclaimed_count_.compare_exchange_weak(count, count - 1)) {
      run_unless_failed([&] { (*task_)(task_count_ - count); });
      --unfinished_count_;
      return true;
    }
  }
  return false;
}

}  // namespace spray::udp
