#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"
#include "support/stored_batches.hpp"
#include "unit/engine/run_summary.hpp"

namespace spray::engine {

// Runs a scenario on several partitions in this process, copying the batches between them.
class PartitionedRun {
 public:
  PartitionedRun(const Scenario& scenario, std::uint32_t partition_count);

  // Returns false once the run is over. If `splits_window`, a first half gets no batch of a second
  // half.
  bool run_round(bool splits_window = false);
  // Of every leaf and the controller.
  std::vector<std::byte> save_state();
  // Saves the state, and restores it into `partition_count` new partitions.
  void move_leaves(std::uint32_t partition_count);

  [[nodiscard]] Model& get_model() { return model_; }
  [[nodiscard]] const StepController& get_controller() const { return controller_; }
  [[nodiscard]] const RunSummary& get_summary() const { return summary_; }

 private:
  void create_partitions(std::uint32_t partition_count);
  RoundStatus run_halves(Picoseconds start_time);
  [[nodiscard]] InboundLoader make_loader(bool has_first_halves, bool has_others);
  [[nodiscard]] Partition& get_owner(std::uint32_t leaf) {
    return *partitions_[leaf % partitions_.size()];
  }

  Model model_;
  StepController controller_;
  test::StoredBatches batches_{/*reverses_packets=*/true};
  test::StoredBatches first_half_batches_{/*reverses_packets=*/true};
  bool has_split_window_ = false;                 // In the last round.
  std::optional<Picoseconds> next_window_start_;  // If the last round has made it certain.
  std::vector<std::unique_ptr<Partition>> partitions_;
  RunSummary summary_;
};

}  // namespace spray::engine
