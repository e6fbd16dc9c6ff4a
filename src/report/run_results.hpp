#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "analysis/metrics/critical_path.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "report/fault_costs.hpp"

namespace spray::report {

struct StepResult {
  Picoseconds start_time{0};
  Picoseconds slowest_time = metrics::kUnset;  // Of the last completion, even a failed one.
  metrics::IdealBound ideal;
  Picoseconds fault_free_ideal{0};
  std::uint64_t failed_write_count = 0;
  std::vector<Picoseconds> block_slowest_times;   // By traffic block; kNever if a write failed.
  std::vector<metrics::BlockIdeal> block_ideals;  // By traffic block.
  metrics::CriticalPath critical_path{};
  metrics::KeyedTable<std::uint32_t, metrics::GraphTotals> graphs{};  // By traffic block.

  // What orders and summarizes steps: kNever if a write failed, kUnset if the step had none.
  [[nodiscard]] Picoseconds get_duration() const {
    return failed_write_count != 0 ? kNever : slowest_time;
  }
  // Nothing if a write failed or the step had none.
  [[nodiscard]] std::optional<double> get_slowdown() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(start_time, slowest_time, ideal, fault_free_ideal, failed_write_count,
            block_slowest_times, block_ideals, critical_path, graphs);
  }
};

// What is kept of a step that the report draws.
struct StepDetail {
  std::uint32_t step = 0;
  std::uint64_t placed_size = 0;
  std::uint64_t receiver_count = 0;
  std::vector<metrics::ReceiverLoad> busiest_receivers;
  metrics::KeyedTable<std::int64_t, metrics::Counter> goodput;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(step, placed_size, receiver_count, busiest_receivers, goodput);
  }
};

// The results of the finished steps.
struct RunResults {
  std::vector<StepResult> steps;
  metrics::Totals totals;
  FaultCosts fault_costs;
  std::vector<Picoseconds> transfer_durations;  // By traffic block: the sum over the steps.
  std::vector<double> sender_payload_sizes;     // The same for the mean sender of the full groups.
  std::vector<StepDetail> first_steps;
  StepDetail slowest_step;
  std::uint64_t write_row_count = 0;

  // Takes the merged chunk of all leaves, for the next step.
  void add_step(metrics::ResultChunk chunk, metrics::CriticalPath critical_path,
                const Scenario& scenario);

  // StepResult::get_duration of each step that had a write, in ascending order.
  [[nodiscard]] std::vector<Picoseconds> sort_step_times() const;
  // The last step's end. kNever if a step failed, and kUnset if none had a write.
  [[nodiscard]] Picoseconds compute_job_time() const;
  // Over all traffic blocks.
  [[nodiscard]] metrics::WriteTotals sum_writes() const;
  // Over all ports, or those of one tier.
  [[nodiscard]] metrics::PortTotals sum_ports(std::optional<metrics::PortTier> tier = {}) const;
  [[nodiscard]] std::uint64_t sum_fault_losses() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(steps, totals, fault_costs, transfer_durations, sender_payload_sizes, first_steps,
            slowest_step, write_row_count);
  }
};

}  // namespace spray::report
