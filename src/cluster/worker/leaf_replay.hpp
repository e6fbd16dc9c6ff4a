#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <stop_token>
#include <vector>

#include "cluster/protocol/peer_messages.hpp"
#include "sim/engine/partition.hpp"
#include "sim/engine/step_controller.hpp"

namespace spray::cluster {

// Linear in the counts of `status`, so the leaves' checksums of a round add up to that of their
// merged status.
std::uint64_t compute_status_checksum(std::uint64_t round, const engine::RoundStatus& status);

// Runs restored leaves through the rounds after the checkpoint, on input that is all logged. No
// leaf waits for another, so such a round costs one leaf's computing and no barrier.
// journal/replay-without-barrier.md has the reasons.
class LeafReplay {
 public:
  // For each round in which a leaf has run. Called concurrently for different leaves.
  using OutputHandler = std::function<void(std::uint32_t leaf, std::uint64_t round,
                                           const engine::RoundStatus&, EncodedBatches)>;

  // `controller` is at the plan's checkpoint. The replay has no round unless `inputs` cover every
  // leaf of the run. It ends before the results of an uncommitted step, which must not leave an
  // owner before a merged status has been checked. `model` must outlive it.
  LeafReplay(const Plan& plan, const engine::Model& model, engine::StepController controller,
             std::vector<ReplayInput> inputs);

  [[nodiscard]] std::uint64_t get_end_round() const { return first_round_ + commands_.size(); }
  [[nodiscard]] const engine::RoundStatus& get_merged_status(std::uint64_t round) const {
    return merged_statuses_.at(round - first_round_);
  }

  // Takes `leaves` from the checkpoint to get_end_round(), and returns their input of the last
  // round. If `stop_token` is triggered, they can only be destroyed. Call once.
  std::vector<Parcel> run_leaves(const engine::LeafMap& leaves, std::uint32_t thread_count,
                                 const OutputHandler& handle_output,
                                 const std::stop_token& stop_token);

  // The sum of compute_status_checksum over the leaves and rounds that have run.
  [[nodiscard]] std::uint64_t get_status_checksum() const { return status_checksum_; }

 private:
  using RoundParcels = std::vector<std::vector<Parcel>>;  // By round, from `first_round_`.

  void run_leaf(std::uint32_t leaf, std::shared_ptr<engine::Leaf> state, RoundParcels& parcels,
                const OutputHandler& handle_output, const std::stop_token& stop_token);

  const engine::Model& model_;
  std::uint64_t first_round_;
  std::vector<engine::RoundStatus> merged_statuses_;
  std::vector<engine::RoundCommand> commands_;
  std::map<std::uint32_t, RoundParcels> leaf_parcels_;
  std::atomic<std::uint64_t> status_checksum_ = 0;
};

}  // namespace spray::cluster
