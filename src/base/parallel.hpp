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

}  // namespace spray
