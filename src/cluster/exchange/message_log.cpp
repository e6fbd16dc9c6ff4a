#include "cluster/exchange/message_log.hpp"

#include <algorithm>

namespace spray::cluster {

void MessageLog::add_message(const HopMessage& message) {
  entries_.push_back({read_hop_header(*message.contents).round, message});
  size_ += message.contents->size();
}

std::vector<std::shared_ptr<const Bytes>> MessageLog::list_messages(
    std::uint32_t target, std::uint64_t first_round) const {
  std::vector<std::shared_ptr<const Bytes>> messages;
  for (const auto& [round, message] : entries_) {
    if (message.target == target && round >= first_round) {
      messages.push_back(message.contents);
    }
  }
  return messages;
}

void MessageLog::drop_rounds_before(std::uint64_t round) {
  first_round_ = std::max(first_round_, round);
  for (; !entries_.empty() && entries_.front().round < first_round_; entries_.pop_front()) {
    size_ -= entries_.front().message.contents->size();
  }
}

void MessageLog::limit_size(std::uint64_t max_size) {
  while (size_ > max_size) {
    drop_rounds_before(entries_.front().round + 1);
  }
}

}  // namespace spray::cluster
