#include "unit/engine/partitioned_run.hpp"

#include <ranges>
#include <utility>

namespace spray::engine {

PartitionedRun::PartitionedRun(const Scenario& scenario, std::uint32_t partition_count)
    : model_(scenario), controller_(model_.scenario) {
  create_partitions(partition_count);
}

void PartitionedRun::create_partitions(std::uint32_t partition_count) {
  partitions_.clear();
  for (std::uint32_t index = 0; index < partition_count; ++index) {
    std::vector<std::uint32_t> leaves;
    for (std::uint32_t leaf = index; leaf < model_.topology.get_leaf_count();
         leaf += partition_count) {
      leaves.push_back(leaf);
    }
    partitions_.push_back(
        std::make_unique<Partition>(model_, leaves, /*thread_count=*/1, batches_.make_loader()));
  }
}

bool PartitionedRun::run_round() {
  const RoundCommand command = controller_.plan_round();
  if (command.kind >= RoundKind::kFinished) {
    summary_.is_stuck = command.kind == RoundKind::kStuck;
    return false;
  }
  RoundStatus status;
  for (const auto& partition : partitions_) {
    status.merge(partition->run_round(command, batches_.make_handler()));
    for (const metrics::ResultChunk& chunk : partition->take_results()) {
      summary_.add_chunk(model_, chunk);
    }
  }
  batches_.finish_round([this](const Batch& batch) {
    get_owner(batch.destination_leaf).expect_inbound(batch.destination_leaf);
  });
  controller_.handle_status(status);
  summary_.packets = status.packets;
  ++summary_.round_count;
  return true;
}

std::vector<std::byte> PartitionedRun::save_state() {
  std::vector<std::byte> state;
  state.reserve(sizeof(controller_));  // Avoids a false -Wstringop-overflow of GCC 12.
  ArchiveWriter writer(state);
  writer(controller_);
  for (std::uint32_t leaf = 0; leaf < model_.topology.get_leaf_count(); ++leaf) {
    get_owner(leaf).save_leaf(leaf, writer);
  }
  return state;
}

void PartitionedRun::move_leaves(std::uint32_t partition_count) {
  const std::vector<std::byte> state = save_state();
  create_partitions(partition_count);
  controller_ = StepController(model_.scenario);
  ArchiveReader reader(state);
  reader(controller_);
  for (std::uint32_t leaf = 0; leaf < model_.topology.get_leaf_count(); ++leaf) {
    get_owner(leaf).restore_leaf(leaf, reader);
  }
  SPRAY_CHECK(reader.get_remaining_size() == 0);
}

}  // namespace spray::engine
