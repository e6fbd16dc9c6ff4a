#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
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

  // Returns false once the run is over.
  bool run_round();
  // Of every leaf and the controller.
  std::vector<std::byte> save_state();
  // Saves the state, and restores it into `partition_count` new partitions.
  void move_leaves(std::uint32_t partition_count);

  [[nodiscard]] Model& get_model() { return model_; }
  [[nodiscard]] const StepController& get_controller() const { return controller_; }
  [[nodiscard]] const RunSummary& get_summary() const { return summary_; }

 private:
  void create_partitions(std::uint32_t partition_count);
  [[nodiscard]] Partition& get_owner(std::uint32_t leaf) {
    return *partitions_[leaf % partitions_.size()];
  }

  Model model_;
  StepController controller_;
  test::StoredBatches batches_{/*reverses_packets=*/true};
  std::vector<std::unique_ptr<Partition>> partitions_;
  RunSummary summary_;
};

}  // namespace spray::engine
