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
        std::make_unique<Partition>(model_, leaves, /*thread_count=*/1,
                                    make_loader(/*has_first_halves=*/true, /*has_others=*/true)));
  }
}

InboundLoader PartitionedRun::make_loader(bool has_first_halves, bool has_others) {
  return [=, this](std::uint32_t leaf, std::uint32_t thread) {
    const auto batches = has_first_halves ? first_half_batches_.make_loader()(leaf, thread)
                                          : std::span<const Batch* const>();
    return batches.empty() && has_others ? batches_.make_loader()(leaf, thread) : batches;
  };
}

RoundStatus PartitionedRun::run_halves(Picoseconds start_time) {
  const Window window(model_, start_time);
  RoundStatus status;
  for (const WindowPart part : {WindowPart::kFirstHalf, WindowPart::kSecondHalf}) {
    const bool is_first = part == WindowPart::kFirstHalf;
    const auto handle_output = [&](const LeafOutput& output) {
      (is_first ? first_half_batches_ : batches_).make_handler()(output);
      status.merge(is_first ? RoundStatus{} : output.status);
      if (!output.batches.empty()) {
        status.mark_emission();
      }
      if (is_first && !output.batches.empty() && controller_.is_next_window_certain()) {
        next_window_start_ = controller_.get_time();
      }
    };
    for (std::uint32_t leaf = 0; leaf < model_.topology.get_leaf_count(); ++leaf) {
      get_owner(leaf).update_faults();
      get_owner(leaf).run_half_window(leaf, /*thread=*/0, window, part,
                                      make_loader(is_first, !is_first || !has_split_window_),
                                      handle_output);
    }
  }
  return status;
}

bool PartitionedRun::run_round(bool splits_window) {
  const RoundCommand command = controller_.plan_round();
  if (const auto start_time = std::exchange(next_window_start_, std::nullopt)) {
    SPRAY_CHECK(command.kind == RoundKind::kRunWindow && command.time == *start_time);
  }
  if (command.kind >= RoundKind::kFinished) {
    summary_.is_stuck = command.kind == RoundKind::kStuck;
    return false;
  }
  splits_window &= command.kind == RoundKind::kRunWindow;
  RoundStatus status = splits_window ? run_halves(command.time) : RoundStatus{};
  has_split_window_ = splits_window;
  for (const auto& partition : partitions_) {
    if (!splits_window) {
      status.merge(partition->run_round(command, batches_.make_handler()));
    }
    for (const metrics::ResultChunk& chunk : partition->take_results()) {
      summary_.add_chunk(model_, chunk);
    }
  }
  for (test::StoredBatches* batches : {&batches_, &first_half_batches_}) {
    batches->finish_round([this](const Batch& batch) {
      get_owner(batch.destination_leaf).expect_inbound(batch.destination_leaf);
    });
  }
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
