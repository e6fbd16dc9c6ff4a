#pragma once

#include <algorithm>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "analysis/metrics/leaf_recorder.hpp"
#include "sim/nic/simulated_nic.hpp"
#include "sim/nic/write_join.hpp"
#include "transport/endpoint.hpp"

namespace spray::nic {

// The NICs of one leaf index. Between two calls of handle_messages they are independent of each
// other. Not thread-safe; movable.
//
// A step is: start_step; drive the NICs and move the outbox's messages until the open counts of all
// leaves sum to 0; cancel_blocked_writes; move the last messages; finish_step. While writes are
// blocked, the late delivery of a failed write can still release one, so the driver runs until
// exactly one unloaded round trip after the last completion before it cancels.
template <typename Endpoint, typename Recorder>
class BasicLeafNics {
 public:
  using Nic = BasicSimulatedNic<Endpoint, Recorder>;

  // `environment` and `recorder` must outlive the NICs.
  BasicLeafNics(const Environment& environment, std::uint32_t leaf, Recorder& recorder)
      : state_(std::make_unique<LeafState>(environment, leaf)), recorder_(&recorder) {
    const std::span<const NicId> ids = environment.topology->get_leaf_nics(leaf);
    nics_.reserve(ids.size());
    for (const NicId id : ids) {
      nics_.emplace_back(*state_, recorder, id);
    }
  }

  [[nodiscard]] std::uint32_t get_nic_count() const {
    return static_cast<std::uint32_t>(nics_.size());
  }
  // `index` is NicLocation::index.
  [[nodiscard]] Nic& get_nic(std::uint32_t index) { return nics_[index]; }
  [[nodiscard]] const Nic& get_nic(std::uint32_t index) const { return nics_[index]; }

  // Schedules the writes of `step`, which changes deadlines. `start_time` may be in the future.
  void start_step(std::uint32_t step, Picoseconds start_time) {
    state_->step = step;
    state_->step_start_time = start_time;
    state_->progress = {.last_completion_time = start_time};
    state_->triggers.reset_counts();
    for (Nic& nic : nics_) {
      nic.get_memory().start_step(step);
      nic.get_ledger().start_step();
    }
  }

  [[nodiscard]] const StepProgress& get_progress() const { return state_->progress; }

  // The driver takes these messages to their leaves, this one included, and clears the vector.
  [[nodiscard]] std::vector<LeafMessage>& get_outbox() { return state_->outbox; }

  // Takes every message of one time window for this leaf, in any order, once the NICs have run to
  // the window's end. Reorders `messages`. Returns whether a NIC's deadline changed.
  bool handle_messages(std::span<LeafMessage> messages) {
    const auto events = std::ranges::partition(messages, [](const LeafMessage& message) {
      return message.kind == LeafMessage::Kind::kSenderHalf;
    });
    const std::span<const LeafMessage> halves(messages.begin(), events.begin());
    for (std::size_t index = 0; index < halves.size(); ++index) {
      constexpr std::size_t kPrefetchDistance = 8;
      const LeafMessage& later = halves[std::min(index + kPrefetchDistance, halves.size() - 1)];
      get_receiver(later).get_memory().prefetch_write(later.half.incoming_index);
      Nic& receiver = get_receiver(halves[index]);
      const WriteRecord record =
          join_write(*state_, halves[index], receiver.get_ledger().get_block_progress(),
                     receiver.get_memory());
      if (record.outcome == WriteOutcome::kOk || record.outcome == WriteOutcome::kCancelled) {
        record_write(receiver, record);
      } else {
        failed_halves_.push_back(halves[index]);
      }
    }
    std::ranges::sort(events, {}, &LeafMessage::time);
    for (const LeafMessage& event : events) {
      if (event.kind == LeafMessage::Kind::kActivation) {
        handle_activation(event);
      } else {
        get_receiver(event).get_ledger().add_intra_host_transfer(event);
      }
    }
    return !events.empty();
  }

  // Ends the blocked writes that were never released. Adds to the outbox.
  void cancel_blocked_writes() {
    for (Nic& nic : nics_) {
      nic.get_ledger().cancel_blocked_writes();
    }
  }

  // Checks that every incoming write was joined, and gives the recorder the failed ones and the
  // endpoints' totals.
  void finish_step() {
    for (const LeafMessage& message : std::exchange(failed_halves_, {})) {
      Nic& receiver = get_receiver(message);
      record_write(receiver,
                   make_final_record(*state_, message, receiver.get_ledger().get_block_progress(),
                                     receiver.get_memory()));
    }
    for (Nic& nic : nics_) {
      SPRAY_CHECK(std::ranges::all_of(nic.get_memory().get_halves(), [](const auto& half) {
        return half.has_flag(workload::ReceiverHalf::kJoined);
      }));
      nic.record_endpoint();
      record_write_times(nic);
      for (const SendLedger::FirstPost& post : nic.get_ledger().list_first_posts()) {
        recorder_->record_first_post(post.nic, post.traffic_block, post.time);
      }
      for (metrics::RankRecord& record : nic.get_ledger().take_rank_records()) {
        recorder_->record_rank(std::move(record));
      }
    }
  }

  // One line for each of the first `limit` writes that are scheduled or posted.
  [[nodiscard]] std::vector<std::string> describe_open_writes(std::size_t limit) const {
    std::vector<std::string> descriptions;
    for (const Nic& nic : nics_) {
      nic.get_ledger().describe_open_writes(limit, descriptions);
    }
    return descriptions;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(*state_, failed_halves_);
    for (Nic& nic : nics_) {
      archive(nic);
    }
  }

 private:
  Nic& get_receiver(const LeafMessage& message) {
    return nics_[state_->environment->topology->get_location(message.half.destination).index];
  }

  void record_write(Nic& receiver, const WriteRecord& record) {
    recorder_->record_write(record);
    receiver.get_memory().store_post_time(record.incoming_index, record.post_time);
  }

  void record_write_times(Nic& receiver) {
    const workload::SimulatedMemory& memory = receiver.get_memory();
    const auto nic_index = static_cast<std::uint32_t>(&receiver - nics_.data());
    for (std::uint32_t index = 0; index < memory.get_halves().size(); ++index) {
      const workload::ReceiverHalf& half = memory.get_halves()[index];
      recorder_->record_write_times(nic_index, index,
                                    {memory.get_post_time(index),
                                     half.is_placed() ? half.get_last_placement_time() : kNever});
    }
  }

  void handle_activation(const LeafMessage& activation) {
    --state_->progress.open_count;
    for (const TriggerCounters::Release& release : state_->triggers.count_remote_activation(
             {activation.time, activation.get_trigger_id(), activation.get_activation_source()})) {
      nics_[state_->environment->topology->get_location(release.nic).index]
          .get_ledger()
          .release_write(release.outgoing_index, release.time);
    }
  }

  std::unique_ptr<LeafState> state_;  // The NICs point to it.
  Recorder* recorder_;
  std::vector<Nic> nics_;
  std::vector<LeafMessage> failed_halves_;  // Their packets can still arrive during the step.
};

using LeafNics = BasicLeafNics<transport::Endpoint, metrics::LeafRecorder>;
using SimulatedNic = LeafNics::Nic;

}  // namespace spray::nic
