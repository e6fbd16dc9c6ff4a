#pragma once

#include <functional>
#include <span>

#include "cluster/coordinator/coordinator.hpp"
#include "cluster/sweep/scheduler.hpp"
#include "cluster/sweep/sweep_directory.hpp"

namespace spray::sweep {

struct SweepOptions {
  // The address, the workers and the output directory are the sweep's; the rest applies to each
  // run.
  cluster::CoordinatorOptions cluster;
  SchedulerPolicy policy;
  std::function<void(std::size_t ended_run_count)> handle_progress;
};

// Computes the runs of `sweep` on workers, sets the result or the error of each, and writes every
// output file. `shapes` is by point. Throws InputError before any work. Returns why the sweep
// stopped before the end of its last run, or nothing; it can then be resumed. Call on the main
// thread.
std::optional<std::string> coordinate_sweep(Sweep& sweep, std::span<const RunShape> shapes,
                                            const SweepOptions& options);

}  // namespace spray::sweep
