#include "cluster/worker/leaf_replay.hpp"

#include <algorithm>
#include <iterator>
#include <tuple>
#include <utility>

#include "base/hash.hpp"
#include "base/parallel.hpp"

namespace spray::cluster {

std::uint64_t compute_status_checksum(std::uint64_t round, const engine::RoundStatus& status) {
  const auto& [sent, duplicated, delivered, dropped, lost, delivered_data] = status.packets;
  std::uint64_t checksum = 0;
  std::uint64_t index = 0;
  for (const std::uint64_t count : {static_cast<std::uint64_t>(status.open_count),
                                    static_cast<std::uint64_t>(status.blocked_count), sent,
                                    duplicated, delivered, dropped, lost, delivered_data}) {
    checksum += count * (hash_values(round, index++) | 1);
  }
  return checksum;
}

LeafReplay::LeafReplay(const Plan& plan, const engine::Model& model,
                       engine::StepController controller, std::vector<ReplayInput> inputs)
    : model_(model), first_round_(plan.replay_point.round) {
  std::uint64_t source_leaf_count = 0;
  std::uint64_t end_round = UINT64_MAX;
  for (const ReplayInput& input : inputs) {
    source_leaf_count += input.source_leaf_count;
    end_round = std::min(end_round, input.end_round);
  }
  if (source_leaf_count != plan.leaf_owners.size()) {
    return;
  }
  merged_statuses_ = std::move(inputs.front().merged_statuses);
  SPRAY_CHECK(end_round <= first_round_ + merged_statuses_.size());
  while (get_end_round() < end_round) {
    const engine::RoundCommand command = controller.plan_round();
    if (command.kind == engine::RoundKind::kEndStep && command.step >= plan.committed_step_count) {
      break;
    }
    controller.handle_status(get_merged_status(get_end_round()));
    commands_.push_back(command);
  }
  for (ReplayInput& input : inputs) {
    for (LoggedParcel& parcel : input.parcels) {
      if (parcel.round >= first_round_ && parcel.round < get_end_round()) {
        RoundParcels& parcels = leaf_parcels_[parcel.leaf];
        parcels.resize(commands_.size());
        parcels[parcel.round - first_round_].emplace_back(0, std::move(parcel.contents));
      }
    }
  }
}

std::vector<Parcel> LeafReplay::run_leaves(const engine::LeafMap& leaves,
                                           std::uint32_t thread_count,
                                           const OutputHandler& handle_output,
                                           const std::stop_token& stop_token) {
  SPRAY_CHECK(!commands_.empty());
  std::vector<std::uint32_t> indices;
  for (const auto& [leaf, state] : leaves) {
    indices.push_back(leaf);
    leaf_parcels_[leaf].resize(commands_.size());
  }
  run_in_parallel(indices.size(), thread_count, [&](std::size_t index) {
    const std::uint32_t leaf = indices[index];
    run_leaf(leaf, leaves.at(leaf), leaf_parcels_.at(leaf), handle_output, stop_token);
  });
  std::vector<Parcel> last_parcels;
  for (const std::uint32_t leaf : indices) {
    std::ranges::move(leaf_parcels_.at(leaf).back(), std::back_inserter(last_parcels));
  }
  leaf_parcels_.clear();
  return last_parcels;
}

void LeafReplay::run_leaf(std::uint32_t leaf, std::shared_ptr<engine::Leaf> state,
                          RoundParcels& parcels, const OutputHandler& handle_output,
                          const std::stop_token& stop_token) {
  ParcelReader reader(model_, /*thread_count=*/1);
  engine::Partition partition(model_, {&leaf, 1}, /*thread_count=*/1,
                              std::bind_front(&ParcelReader::take_batches, &reader),
                              {{leaf, std::move(state)}});
  for (std::size_t index = 0; index < commands_.size() && !stop_token.stop_requested(); ++index) {
    if (index != 0 && !reader.set_parcels(std::move(parcels[index - 1])).empty()) {
      partition.expect_inbound(leaf);
    }
    const engine::RoundStatus status =
        partition.run_round(commands_[index], [&](const engine::LeafOutput& output) {
          const EncodedBatches batches = encode_batches(model_, output.batches);
          handle_output(leaf, first_round_ + index, output.status, batches);
          if (index + 1 == commands_.size()) {
            // The partition delivers a leaf's batch for itself, except that of its last round.
            const std::vector<std::uint32_t> leaf_owners(model_.topology.get_leaf_count());
            ParcelWriter writer(leaf_owners, /*owner_count=*/1);
            writer.add_batches(
                batches, [leaf](std::uint32_t destination) { return destination == leaf; },
                SIZE_MAX);
            std::ranges::move(writer.take_parcels(), std::back_inserter(parcels.back()));
          }
        });
    status_checksum_ += compute_status_checksum(first_round_ + index, status);
    std::ignore = partition.take_results();  // Of a committed step.
  }
}

}  // namespace spray::cluster
