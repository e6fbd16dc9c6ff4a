#pragma once

#include <cstdint>
#include <functional>

#include "net/channel/network.hpp"

namespace spray::cluster {

inline constexpr const char* kSweepInjectionError =
    "a sweep takes no injected fault: its table would label a run with another scenario";

// What a run's coordinator tells its WorkerGroup at every tick.
struct RunState {
  std::uint64_t run_id = 0;
  bool is_running = false;    // An epoch is in progress.
  bool lacks_memory = false;  // The last attempt to start an epoch found too few workers.
  std::uint32_t restart_count = 0;
};

// The workers of one run among several in a process. Their owner accepts their connections, adds
// workers, and decides when to stop waiting for them. The run's thread calls every method.
class WorkerGroup {
 public:
  virtual ~WorkerGroup() = default;

  // Passes each new connection and its JoinRequest to `accept_channel`. Returns whether every
  // worker of the group has now been passed.
  virtual bool poll_workers(const RunState& state,
                            const Network::AcceptHandler& accept_channel) = 0;

  // Between two ticks while an epoch runs. It grows with the number of runs in the process.
  [[nodiscard]] virtual Milliseconds get_min_tick_interval() const = 0;

  // Calls `write_step`, which writes `result_size` bytes of compressed results to the output files,
  // once the other runs leave the CPU time for it. The run needs no worker after `is_last_step`.
  virtual void schedule_output(std::uint64_t result_size, bool is_last_step,
                               const std::function<void()>& write_step) = 0;

  // Returns when no handler of the workers' channels can run any more. May be called repeatedly.
  virtual void release_workers() = 0;
};

}  // namespace spray::cluster
