#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "cluster/sweep/sweep.hpp"
#include "cluster/sweep/worker_pool.hpp"

namespace spray::sweep {

// The simulated steps of this process over wall time. A step in progress counts by its packets.
class RateMeter {
 public:
  // `seconds` is the time since the first run started, and never decreases.
  void add_steps(double seconds, double step_count);

  [[nodiscard]] std::string format_rates() const;

 private:
  struct Sample {
    double seconds = 0.0;
    double step_count = 0.0;
  };

  Sample total_;
  std::deque<Sample> recent_samples_{Sample{}};
};

struct RunStatus {
  RunIndex run;
  std::string_view state;
  double finished_share;
  std::uint32_t restart_count;
  double wall_seconds;
};

struct SweepStatus {
  std::string state;
  double wall_seconds;
  std::uint64_t available_disk_size;
  std::uint64_t required_disk_size;
  std::vector<RunStatus> active_runs;
};

// The text of `spray status`.
std::string format_sweep_status(const SweepStatus& status, const Sweep& sweep,
                                const WorkerPool& pool, const RateMeter& rate_meter);

}  // namespace spray::sweep
