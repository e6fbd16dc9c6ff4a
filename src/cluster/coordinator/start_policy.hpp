#pragma once

#include <cstdint>
#include <optional>

#include "net/channel/channel.hpp"

namespace spray::cluster {

enum class StartDecision : std::uint8_t {
  kWait,
  kStartIfPossible,  // Keep waiting if the workers lack the memory.
  kStartOrFail
};

// How long a coordinator without a running epoch waits for more workers. It counts the ticks that
// it is given, so time for which the process was stopped or busy does not count.
class StartPolicy {
 public:
  StartPolicy(Milliseconds worker_timeout, Milliseconds join_timeout)
      : worker_timeout_(worker_timeout), join_timeout_(join_timeout) {}

  // `connected_count` includes the new worker.
  void handle_join(std::size_t connected_count);
  void handle_loss() { last_loss_time_ = time_; }
  void handle_start();

  // `is_complete`: every worker that can be expected is connected.
  StartDecision advance_time(Milliseconds tick, bool is_complete);

 private:
  Milliseconds worker_timeout_;
  Milliseconds join_timeout_;
  bool has_started_ = false;
  std::size_t last_join_count_ = 0;  // The connected workers at `last_join_time_`.
  Milliseconds time_{0};             // Since an epoch last ran.
  std::optional<Milliseconds> last_join_time_;
  std::optional<Milliseconds> last_loss_time_;
};

}  // namespace spray::cluster
