#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>

// Facts about this machine and process.
namespace spray::cluster {

// Equal for the processes that would fail together with this machine's kernel.
std::uint64_t get_machine_id();

// Runs a benchmark on one thread for `duration`, with sleeps as between rounds, and returns its
// mean rate. Only ratios between machines have a meaning.
double measure_thread_speed(std::chrono::milliseconds duration);

// The time since boot for which a hypervisor withheld the mean core; 0 on a physical machine.
double get_steal_seconds();

// Estimates the share of the last few seconds for which a hypervisor withheld the mean core.
// Thread-safe.
class StealMeter {
 public:
  // Accounts the time since the last sample, in which the caller kept the machine at work.
  void add_sample() { end_interval(1.0); }

  // An idle machine has no steal time, however contended. This works and sleeps in turns for
  // `duration`, as an owner does, and accounts that time alone. Returns at once on a physical
  // machine.
  void run_probe(std::chrono::milliseconds duration);

  [[nodiscard]] double get_share() const;

 private:
  // Starts the next interval. `weight`: 0 to leave out the one that ends, else 1.
  void end_interval(double weight);

  mutable std::mutex mutex_;
  std::chrono::steady_clock::time_point sample_time_ = std::chrono::steady_clock::now();
  double sample_steal_seconds_ = get_steal_seconds();
  // Sums that decay with wall time.
  double observed_seconds_ = 0.0;
  double steal_seconds_ = 0.0;
};

}  // namespace spray::cluster
