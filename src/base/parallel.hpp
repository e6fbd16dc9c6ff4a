#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <future>
#include <vector>

namespace spray {

// Calls `function` with each index below `count`, on up to `thread_count` threads.
inline void run_in_parallel(std::size_t count, std::uint32_t thread_count,
                            const std::function<void(std::size_t)>& function) {
  std::atomic<std::size_t> next_index = 0;
  const auto run_share = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) {
      function(index);
    }
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min<std::size_t>(count, thread_count)) {
    // With both policies, a thread that cannot start leaves its share to the others.
    helpers.push_back(std::async(std::launch::async | std::launch::deferred, run_share));
  }
  run_share();
  for (std::future<void>& helper : helpers) {
    helper.get();
  }
}

// Limits the running threads of nested parallel loops to `thread_count`, the first caller included.
class ThreadBudget {
 public:
  explicit ThreadBudget(std::uint32_t thread_count) : idle_count_(std::int64_t{thread_count} - 1) {}

  [[nodiscard]] std::size_t get_idle_count() const {
    return static_cast<std::size_t>(std::max<std::int64_t>(idle_count_, 0));
  }

  // Calls `run_share` once for the calling thread and once for each idle one, at most `max_count`
  // times. A thread that has finished its share counts as idle while it waits for the others.
  void run_on_idle_threads(std::size_t max_count, const std::function<void()>& run_share) {
    const std::size_t count = std::min(get_idle_count() + 1, max_count);
    idle_count_ -= static_cast<std::int64_t>(count) - 1;
    run_in_parallel(count, static_cast<std::uint32_t>(count), [&](std::size_t /*index*/) {
      run_share();
      ++idle_count_;
    });
    --idle_count_;
  }

 private:
  std::atomic<std::int64_t> idle_count_;  // Can be negative for a while.
};

}  // namespace spray
