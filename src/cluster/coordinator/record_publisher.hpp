#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

// A connected worker whose state directory is outside the output directory.
struct RecordVoter {
  WorkerDescription description;
  ChannelPointer channel;
  bool is_on_other_machine = false;
  Vote vote{};  // The last one.
  std::uint32_t unanswered_count = 0;
  Clock::time_point silence_start{};  // Of the wait for its next answer.
};

// Sends each request about the run's record to every such worker, and keeps their votes.
class RecordPublisher {
 public:
  // A worker that owes an answer for `answer_timeout` is overdue: its disk may hang.
  explicit RecordPublisher(Milliseconds answer_timeout) : answer_timeout_(answer_timeout) {}

  // It gets the last request.
  void add_voter(const WorkerDescription& description, ChannelPointer channel,
                 bool is_on_other_machine);
  void remove_voter(std::uint64_t worker_id) { voters_.erase(worker_id); }
  [[nodiscard]] const std::map<std::uint64_t, RecordVoter>& get_voters() const { return voters_; }

  // A RequestVote or a StoreRecord.
  void send_request(const Order& request);
  void handle_vote(std::uint64_t worker_id, const Vote& vote);

  [[nodiscard]] bool is_overdue(const RecordVoter& voter, int timeout_count = 1) const;
  // Whether a worker that is not overdue owes an answer.
  [[nodiscard]] bool awaits_votes() const;

  // The sorted ids in the votes on `key`.
  [[nodiscard]] std::vector<std::uint64_t> list_voter_ids(
      const RecordKey& key, const std::function<bool(const RecordVoter&)>& is_selected) const;

 private:
  void send_last_request(RecordVoter& voter) const;

  Milliseconds answer_timeout_;
  std::map<std::uint64_t, RecordVoter> voters_;  // By worker id.
  std::shared_ptr<const Bytes> request_;
};

}  // namespace spray::cluster
