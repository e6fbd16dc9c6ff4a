#pragma once

#include <chrono>
#include <condition_variable>
#include <cstdlib>
#include <iostream>
#include <mutex>
#include <thread>

namespace spray::test {

// For a test that blocks in a call without a timeout: aborts the program unless destroyed in time.
class Deadline {
 public:
  // Only a hang reaches the default; no test depends on speed.
  explicit Deadline(std::chrono::seconds timeout = std::chrono::seconds{300})
      : thread_([timeout](const std::stop_token& stop_token) {
          std::mutex mutex;
          std::unique_lock lock(mutex);
          std::condition_variable_any().wait_for(lock, stop_token, timeout, [] { return false; });
          if (!stop_token.stop_requested()) {
            std::cerr << "The test is still blocked after " << timeout.count() << " s\n";
            std::abort();
          }
        }) {}

 private:
  std::jthread thread_;
};

}  // namespace spray::test
