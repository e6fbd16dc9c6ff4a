#pragma once

#include <cstdint>
#include <memory>

#include "cluster/checkpoint/record_store.hpp"

namespace spray::cluster {

// One vote on one run: a worker's, or the output directory's. Under one id it never forgets a
// promise or a record, so an empty or restored disk gives a new id. Each method waits for the disk.
class Voter {
 public:
  // Continues as a voter of `key` in `store` whose process has ended, if there is one.
  Voter(RecordStore store, const RecordKey& key, std::uint64_t join_checksum);

  // From now on it refuses the epochs below `fencing_epoch`. Epoch 0 only asks for its vote.
  Vote promise_epoch(std::uint64_t fencing_epoch);
  // The vote's version says whether it has accepted `record`.
  Vote accept_record(ReplicatedRecord record);

  // Of version 0 until it has accepted one.
  [[nodiscard]] const ReplicatedRecord& get_record() const { return state_.record; }

 private:
  Vote save_state();

  RecordStore store_;
  VoterState state_;
  std::unique_ptr<File> lock_;
  bool is_saved_ = false;
};

}  // namespace spray::cluster
