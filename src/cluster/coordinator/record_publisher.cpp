#include "cluster/coordinator/record_publisher.hpp"

#include <algorithm>

namespace spray::cluster {

void RecordPublisher::add_voter(const WorkerDescription& description, ChannelPointer channel,
                                bool is_on_other_machine) {
  RecordVoter& voter = voters_[description.id];
  voter = {description, std::move(channel), is_on_other_machine};
  if (request_) {
    send_last_request(voter);
  }
}

void RecordPublisher::send_request(const Order& request) {
  request_ = std::make_shared<const Bytes>(encode_message(request));
  for (auto& [id, voter] : voters_) {
    send_last_request(voter);
  }
}

void RecordPublisher::send_last_request(RecordVoter& voter) const {
  if (voter.unanswered_count++ == 0) {
    voter.silence_start = Clock::now();
  }
  voter.channel->send_shared_message(request_);
}

void RecordPublisher::handle_vote(std::uint64_t worker_id, const Vote& vote) {
  if (const auto entry = voters_.find(worker_id); entry != voters_.end()) {
    RecordVoter& voter = entry->second;
    voter.vote = vote;
    voter.unanswered_count -= std::min(voter.unanswered_count, 1U);
    voter.silence_start = Clock::now();
  }
}

bool RecordPublisher::is_overdue(const RecordVoter& voter, int timeout_count) const {
  return voter.unanswered_count != 0 &&
         Clock::now() >= voter.silence_start + timeout_count * answer_timeout_;
}

bool RecordPublisher::awaits_votes() const {
  return std::ranges::any_of(voters_, [this](const auto& entry) {
    return entry.second.unanswered_count != 0 && !is_overdue(entry.second);
  });
}

std::vector<std::uint64_t> RecordPublisher::list_voter_ids(
    const RecordKey& key, const std::function<bool(const RecordVoter&)>& is_selected) const {
  std::vector<std::uint64_t> ids;
  for (const auto& [id, voter] : voters_) {
    if (voter.vote.key == key && voter.vote.voter_id != 0 && is_selected(voter)) {
      ids.push_back(voter.vote.voter_id);
    }
  }
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

}  // namespace spray::cluster
