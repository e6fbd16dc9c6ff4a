#pragma once

#include <cstdint>
#include <string_view>

#include "base/hash.hpp"
#include "net/channel/serialization.hpp"
#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"
#include "support/stored_batches.hpp"

namespace spray::cluster {

inline Bytes make_bytes(std::size_t size, std::uint64_t seed) {
  Bytes bytes(size);
  for (std::size_t index = 0; index < size; ++index) {
    bytes[index] = static_cast<std::byte>(hash_values(seed, index));
  }
  return bytes;
}

// Runs `model` with one partition for each leaf, and shows `visit_batch` every batch between them.
template <typename Function>
void visit_remote_batches(const engine::Model& model, Function visit_batch) {
  test::StoredBatches batches(/*reverses_packets=*/false);
  std::vector<std::unique_ptr<engine::Partition>> partitions;
  partitions.reserve(model.topology.get_leaf_count());
  for (std::uint32_t leaf = 0; leaf < model.topology.get_leaf_count(); ++leaf) {
    partitions.push_back(
        std::make_unique<engine::Partition>(model, std::span(&leaf, 1), 1, batches.make_loader()));
  }
  engine::StepController controller(model.scenario);
  for (auto command = controller.plan_round(); command.kind < engine::RoundKind::kFinished;
       command = controller.plan_round()) {
    engine::RoundStatus status;
    for (const auto& partition : partitions) {
      status.merge(partition->run_round(command, batches.make_handler()));
    }
    batches.finish_round([&](const engine::Batch& batch) {
      visit_batch(batch);
      partitions[batch.destination_leaf]->expect_inbound(batch.destination_leaf);
    });
    controller.handle_status(status);
  }
}

}  // namespace spray::cluster
