#include "udp/send_threads.hpp"

#include <system_error>

#include "backend/library_thread.hpp"

namespace spray::udp {

SendThreads::~SendThreads() {
  unclaimed_count_ = -1;
  unclaimed_count_.notify_all();
  for (std::thread& helper : helpers_) {
    helper.join();
  }
}

void SendThreads::run_tasks(std::uint32_t task_count, const Task& task) {
  try {
    while (helpers_.size() + 1 < thread_count_) {
      helpers_.push_back(backend::start_library_thread("spray-send", [this] { run_helper(); }));
    }
  } catch (const std::system_error&) {
    thread_count_ = helpers_.size() + 1;  // The process has reached its limit of threads.
  }
  task_ = &task;
  task_count_ = task_count;
  unfinished_count_ = static_cast<int>(task_count);
  unclaimed_count_ = static_cast<int>(task_count);
  unclaimed_count_.notify_all();
  run_unclaimed_tasks();
  while (unfinished_count_ != 0) {
    std::this_thread::yield();
  }
}

void SendThreads::run_helper() {
  while (unclaimed_count_ >= 0) {
    run_unclaimed_tasks();
    unclaimed_count_.wait(0);
  }
}

void SendThreads::run_unclaimed_tasks() {
  for (int count = unclaimed_count_; count > 0; count = unclaimed_count_) {
    if (unclaimed_count_.compare_exchange_weak(count, count - 1)) {
      (*task_)(task_count_ - count);
      --unfinished_count_;
    }
  }
}

}  // namespace spray::udp
