#pragma once

#include <cstdint>
#include <ctime>
#include <functional>
#include <optional>
#include <string>
#include <thread>

#include "net/channel/channel.hpp"

// Finds a simulation thread that hangs while its worker still answers keepalives.
namespace spray::cluster {

struct ThreadActivity {
  std::uint64_t round_count = 0;
  bool is_waiting = false;   // For another process, which has timeouts of its own.
  double cpu_seconds = 0.0;  // Of the simulation's threads.
};

// A slow thread uses the processor and a blocked one does not, so the second has the shorter limit.
// Both limits double with each restart, so a worker that is merely slow soon has enough time.
class HangDetector {
 public:
  HangDetector(const Liveness& liveness, std::uint32_t leaves_per_thread,
               std::uint32_t restart_count);

  [[nodiscard]] Milliseconds get_sample_interval() const { return sample_interval_; }

  // Returns a description if the thread hangs. Counts samples, not wall time, so time for which
  // the whole process was stopped does not count.
  std::optional<std::string> add_sample(const ThreadActivity& activity);

 private:
  Milliseconds sample_interval_;
  Milliseconds max_blocked_time_;
  Milliseconds max_round_time_;
  Milliseconds blocked_time_{0};
  Milliseconds round_time_{0};
  std::uint64_t round_count_ = 0;
  double cpu_seconds_ = 0.0;
};

// Feeds a HangDetector from a thread of its own, since the worker's main thread blocks when it
// joins a hung one. Construct on the main thread.
class Watchdog {
 public:
  // `sample_activity` returns the CPU time of the network thread in `cpu_seconds`.
  Watchdog(const HangDetector& detector, std::function<ThreadActivity()> sample_activity,
           std::function<void(const std::string& description)> handle_hang);

 private:
  std::jthread thread_;
};

}  // namespace spray::cluster
