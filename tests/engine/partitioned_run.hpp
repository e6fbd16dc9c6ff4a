#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <memory>
#include <vector>

#include "engine/run_summary.hpp"
#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"

namespace spray::engine {

// Runs a scenario on several partitions in this process, copying the batches between them.
class PartitionedRun {
 public:
  PartitionedRun(const Scenario& scenario, std::uint32_t partition_count);

  // Returns false once the run is over.
  bool run_round();
  // Saves every leaf and the controller, and restores them into `partition_count` new partitions.
  void move_leaves(std::uint32_t partition_count);

  [[nodiscard]] Model& get_model() { return model_; }
  [[nodiscard]] const StepController& get_controller() const { return controller_; }
  [[nodiscard]] const RunSummary& get_summary() const { return summary_; }

 private:
  struct BatchCopy {
    explicit BatchCopy(const Batch& original);

    std::vector<transport::Stripe> stripes;
    std::vector<fabric::Packet> packets;
    std::vector<fabric::Attachment> attachments;
    std::vector<fabric::LossNotice> loss_notices;
    std::vector<nic::LeafMessage> messages;
    Batch batch;
  };

  void create_partitions(std::uint32_t partition_count);
  [[nodiscard]] Partition& get_owner(std::uint32_t leaf) {
    return *partitions_[leaf % partitions_.size()];
  }

  Model model_;
  StepController controller_;
  std::vector<std::unique_ptr<Partition>> partitions_;
  std::deque<BatchCopy> inbound_;
  RunSummary summary_;
};

}  // namespace spray::engine
