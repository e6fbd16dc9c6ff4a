#include "cluster/worker/disk_queue.hpp"

#include <deque>
#include <optional>
#include <utility>

#include "base/parallel.hpp"

namespace spray::cluster {

void DiskQueue::run_tasks(const std::stop_token& stop_token) {
  while (std::optional<Task> first_task = tasks_.wait_for_value(stop_token)) {
    std::deque<Task> tasks = tasks_.take_values();
    tasks.push_front(std::move(*first_task));
    while (!tasks.empty()) {
      const TaskKind kind = tasks.front().kind;
      std::size_t count = 1;
      while (kind != TaskKind::kExclusive && count < tasks.size() && tasks[count].kind == kind) {
        ++count;
      }
      run_in_parallel(count, kMaxConcurrentTaskCount,
                      [&](std::size_t index) { std::exchange(tasks[index].function, {})(); });
      tasks.erase(tasks.begin(), tasks.begin() + static_cast<std::ptrdiff_t>(count));
    }
  }
}

}  // namespace spray::cluster
