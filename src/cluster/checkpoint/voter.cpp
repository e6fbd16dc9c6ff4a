#include "cluster/checkpoint/voter.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>

#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {

Voter::Voter(RecordStore store, const RecordKey& key, std::uint64_t join_checksum)
    : store_(std::move(store)) {
  if (auto state = store_.claim_file(key, lock_)) {
    state_ = std::move(*state);
  } else {
    state_.record.key = key;
    state_.voter_id = generate_id() | 1;
  }
  state_.join_checksum = join_checksum;
}

Vote Voter::promise_epoch(std::uint64_t fencing_epoch) {
  if (fencing_epoch > state_.promised_epoch) {
    state_.promised_epoch = fencing_epoch;
    is_saved_ = false;
  }
  return save_state();
}

Vote Voter::accept_record(ReplicatedRecord record) {
  // An end only repeats what a majority has sealed, so no promise excludes it.
  const bool is_end = record.stage == RunStage::kEnded;
  if (record.version > state_.record.version &&
      (is_end || record.version.fencing_epoch >= state_.promised_epoch)) {
    state_.promised_epoch = std::max(state_.promised_epoch, record.version.fencing_epoch);
    if (state_.record.stage == RunStage::kEnded && record.stage == RunStage::kSealed) {
      record.stage = RunStage::kEnded;
    }
    record.accepted_epoch = std::max(record.accepted_epoch, state_.record.accepted_epoch);
    state_.record = std::move(record);
    is_saved_ = false;
  }
  const Vote vote = save_state();
  if (is_end && is_saved_) {
    store_.remove_files(vote.key.run_id, [&](const ReplicatedRecord& other) {
      return other.key == vote.key && other.stage != RunStage::kEnded &&
             other.version < vote.version;
    });
  }
  return vote;
}

// On a full disk the voter continues from memory, once no later process can take its id from the
// outdated file.
Vote Voter::save_state() {
  Vote vote{state_.record.key, state_.voter_id, state_.promised_epoch, state_.record.version};
  try {
    if (!is_saved_) {
      store_.write_file(state_, lock_);
    }
    is_saved_ = true;
    vote.is_durable = 1;
  } catch (const std::system_error& error) {
    log_event(fmt::format("cannot write the run's record: {}", error.what()));
    try {
      store_.abandon_file(state_);
    } catch (const std::system_error&) {
      vote.voter_id = 0;
    }
  }
  return vote;
}

}  // namespace spray::cluster
