#include "cluster/coordinator/record_publisher.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace spray::cluster {

void RecordPublisher::add_voter(const WorkerDescription& description, ChannelPointer channel,
                                bool is_on_other_machine) {
  if (message_) {
    channel->send_shared_message(message_);
  }
  voters_[description.id] = {description, std::move(channel), is_on_other_machine};
  storage_ids_.insert(description.storage_id);
  voter_count_ = std::max(voter_count_, static_cast<std::uint32_t>(voters_.size()));
  has_seen_other_machine_ |= is_on_other_machine;
  has_seen_several_addresses_ |= description.coordinator_address_count > 1;
}

void RecordPublisher::publish_record(ReplicatedRecord& record) {
  ++record.version.revision;
  record.voter_count = voter_count_ = std::max(voter_count_, record.voter_count);
  message_ = std::make_shared<const Bytes>(encode_message<Order>(StoreRecord{record}));
  for (const auto& [id, voter] : voters_) {
    voter.channel->send_shared_message(message_);
  }
}

void RecordPublisher::handle_reply(std::uint64_t worker_id, const RecordStored& reply) {
  if (const auto entry = voters_.find(worker_id); entry != voters_.end()) {
    entry->second.answered_revision = reply.version.revision;
    if (reply.is_durable != 0) {
      entry->second.durable_revision = reply.version.revision;
    }
  }
}

std::size_t RecordPublisher::count_copies(std::uint64_t revision) const {
  return std::ranges::count_if(
      voters_, [=](const auto& entry) { return entry.second.durable_revision >= revision; });
}

bool RecordPublisher::has_quorum(std::uint64_t revision) const {
  const auto is_remote_copy = [=](const auto& entry) {
    return entry.second.is_on_other_machine && entry.second.durable_revision >= revision;
  };
  return count_copies(revision) >= get_majority_count() &&
         (!has_seen_other_machine_ || std::ranges::any_of(voters_, is_remote_copy));
}

std::uint32_t RecordPublisher::count_replies(std::uint64_t revision) const {
  return static_cast<std::uint32_t>(std::ranges::count_if(
      voters_, [=](const auto& entry) { return entry.second.answered_revision >= revision; }));
}

std::uint32_t RecordPublisher::get_finishing_reply_count() const {
  if (has_seen_several_addresses_) {
    return (voter_count_ + 1) / 2;
  }
  return has_seen_other_machine_ ? 1 : 0;
}

std::uint32_t RecordPublisher::get_majority_count() const {
  return std::min(voter_count_ / 2 + 1, voter_count_);
}

std::uint32_t RecordPublisher::get_finishing_fence_count(std::uint32_t earlier_voter_count) const {
  return earlier_voter_count >= voter_count_ ? (voter_count_ + 1) / 2 : get_majority_count();
}

std::uint32_t RecordPublisher::get_injection_fence_count() const {
  return has_seen_several_addresses_ ? get_majority_count() : voter_count_;
}

std::string RecordPublisher::describe_copies(std::uint64_t revision) const {
  return fmt::format("{} of {} workers", count_copies(revision), voter_count_);
}

bool RecordPublisher::has_all_replies(std::uint64_t revision) const {
  return count_replies(revision) == voters_.size();
}

bool RecordPublisher::has_absent_voter() const {
  std::set<std::uint64_t> absent_ids = storage_ids_;
  for (const auto& [id, voter] : voters_) {
    absent_ids.erase(voter.description.storage_id);
  }
  return !absent_ids.empty() || voters_.size() < voter_count_;
}

}  // namespace spray::cluster
