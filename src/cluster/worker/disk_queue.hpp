#pragma once

#include <cstdint>
#include <functional>
#include <stop_token>
#include <thread>

#include "net/channel/mailbox.hpp"

namespace spray::cluster {

// Runs a worker's disk tasks in the background, in the order of their arrival. Destruction waits
// for the queued ones. Thread-safe.
class DiskQueue {
 public:
  // An image's transfer mostly waits, so consecutive reads, or consecutive writes, run together.
  enum class TaskKind : std::uint8_t { kExclusive, kImageRead, kImageWrite };
  static constexpr std::uint32_t kMaxConcurrentTaskCount = 8;

  DiskQueue() : thread_(std::bind_front(&DiskQueue::run_tasks, this)) {}

  void post_task(TaskKind kind, std::function<void()> function) {
    tasks_.push_value({kind, std::move(function)});
  }

 private:
  struct Task {
    TaskKind kind;
    std::function<void()> function;
  };

  void run_tasks(const std::stop_token& stop_token);

  Mailbox<Task> tasks_;
  std::jthread thread_;
};

}  // namespace spray::cluster
