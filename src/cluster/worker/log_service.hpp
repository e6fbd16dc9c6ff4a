#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <stop_token>
#include <vector>

#include "cluster/protocol/peer_messages.hpp"
#include "cluster/worker/mirror_writer.hpp"
#include "cluster/worker/owner_state.hpp"
#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"

namespace spray::cluster {

// Moves logged batches between this worker and its peers, outside the exchange: the mirror of
// another owner's log, and the input of a LeafReplay. Thread-safe.
class LogService {
 public:
  explicit LogService(Network& network) : network_(network) {}

  // Either may arrive before the plan of its epoch.
  void serve_request(const ChannelPointer& channel, ExtendMirror request);
  void serve_request(const ChannelPointer& channel, ReplayInput request);

  // Sends this member's ReplayInputs if it is one of the plan's log sources, and frees the data of
  // the previous epoch. `state` is that epoch's, or null.
  void start_epoch(const Plan& plan, std::uint32_t member, const OwnerState* state,
                   std::uint32_t thread_count);
  // Frees the data of every epoch.
  void leave_run();

  // Sends what `make_request` returns to the member that holds the mirror of `replica`. It is not
  // called while an earlier request is queued or after a failed connection, so the mirror lags on a
  // slow link instead of filling the memory.
  void extend_mirror(const Plan& plan, const Replica& replica, const MirrorSource& make_request);

  // Returns one input from each of the plan's log sources, in their order. Returns none at
  // `deadline`, when `stop_token` is triggered, or if a source has no log. Call once in an epoch.
  std::vector<ReplayInput> wait_for_inputs(const Plan& plan, Clock::time_point deadline,
                                           const std::stop_token& stop_token);
  // Ends that wait, unless the input of the member `source` has arrived.
  void cancel_input(std::uint64_t epoch, std::uint32_t source) {
    add_input({.epoch = epoch, .source = source});
  }

 private:
  struct Mirror {
    std::uint64_t leaf_count = 0;
    std::uint64_t first_round = LeafLog::kNoRound;
    std::uint64_t end_round = 0;
    std::deque<LoggedParcel> parcels;  // By round.
  };

  struct EpochData {
    Mirror mirror;
    // Null after wait_for_inputs.
    std::shared_ptr<Mailbox<ReplayInput>> inputs = std::make_shared<Mailbox<ReplayInput>>();
  };

  void add_mirror_rounds(ExtendMirror request);
  void add_input(ReplayInput input);
  // Closes the channels of the current epoch, and returns the mirror that it has received.
  Mirror replace_epoch(std::uint64_t epoch);
  ChannelPointer connect_to_peer(const Plan& plan, std::uint32_t member, std::uint32_t peer,
                                 ChannelHandlers handlers);
  void send_inputs(const Plan& plan, std::uint32_t member, const OwnerState* state, Mirror mirror,
                   std::uint32_t thread_count);

  Network& network_;
  std::atomic<bool> is_mirror_queued_ = false;
  std::mutex mutex_;  // Guards the following members.
  std::uint64_t epoch_ = 0;
  std::map<std::uint64_t, EpochData> epochs_;
  std::set<std::uint64_t> ended_epochs_;
  ChannelPointer mirror_channel_;
  std::vector<ChannelPointer> channels_;  // That this worker has opened in `epoch_`.
};

}  // namespace spray::cluster
