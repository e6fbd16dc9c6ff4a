#include "cluster/coordinator/checkpoint_retention.hpp"

#include <algorithm>
#include <set>
#include <utility>

namespace spray::cluster {

std::vector<RemoveImages> CheckpointRetention::add_checkpoint(const Checkpoint& checkpoint) {
  const RunRecord& record = directory_.get_record();
  if (record.checkpoint.time > incomplete_checkpoint_.time) {
    incomplete_checkpoint_ = record.checkpoint;
  }
  if (incomplete_checkpoint_.time <= checkpoint.time) {
    incomplete_checkpoint_ = {};
  }
  commit_checkpoint(checkpoint);
  std::vector<RemoveImages> removals;
  std::uint64_t first_sequence = 0;
  for (const std::uint64_t kept_sequence :
       std::set{incomplete_checkpoint_.sequence, record.fallback_checkpoint.sequence,
                checkpoint.sequence}) {
    if (first_sequence < kept_sequence) {
      removals.push_back({first_sequence, kept_sequence});
      membership_.forget_images(first_sequence, kept_sequence);
    }
    first_sequence = kept_sequence + 1;
  }
  return removals;
}

void CheckpointRetention::commit_incomplete_checkpoint() {
  commit_checkpoint(std::exchange(incomplete_checkpoint_, {}));
}

void CheckpointRetention::commit_checkpoint(const Checkpoint& checkpoint) {
  const RunRecord& record = directory_.get_record();
  const Checkpoint& fallback_checkpoint =
      has_two_copies(record.checkpoint) ? record.checkpoint : record.fallback_checkpoint;
  directory_.commit_checkpoint(checkpoint,
                               has_two_copies(checkpoint) ? Checkpoint{} : fallback_checkpoint);
}

bool CheckpointRetention::has_two_copies(const Checkpoint& checkpoint) const {
  return checkpoint.sequence != 0 &&
         std::ranges::all_of(checkpoint.image_checksums, [&](std::uint64_t checksum) {
           return membership_.get_image_storages(checkpoint.make_image_id(checksum)).size() >= 2;
         });
}

}  // namespace spray::cluster
