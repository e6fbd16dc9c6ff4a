#include "host/messaging/matcher.hpp"

#include <algorithm>

#include "host/messaging/limits.hpp"

namespace spray::messaging {
namespace {

bool accepts_message(const Operation& receive, const RecordHeader& message) {
  return receive.is_tagged == ((message.flags & RecordHeader::kIsTagged) != 0) &&
         ((receive.tag ^ message.tag) & ~receive.ignored_tag_bits) == 0;
}

}  // namespace

void Matcher::add_receive(const Operation& receive, SourceFilter source) {
  receives_.emplace(std::pair{source, next_receive_number_++}, receive);
}

void Matcher::add_message(UnexpectedMessage message) {
  buffered_size_ += compute_buffered_size(message.payload.size());
  const auto position = messages_.insert(messages_.end(), std::move(message));
  messages_by_source_[{position->source, position->sequence}] = position;
}

Matcher::ReceiveMap::iterator Matcher::find_receive(SourceFilter filter,
                                                    const RecordHeader& message) {
  for (auto entry = receives_.lower_bound({filter, 0});
       entry != receives_.end() && entry->first.first == filter; ++entry) {
    if (accepts_message(entry->second, message)) {
      return entry;
    }
  }
  return receives_.end();
}

std::optional<Operation> Matcher::take_receive(spray_peer source, const RecordHeader& message) {
  auto oldest = find_receive(source, message);
  const auto undirected = find_receive(std::nullopt, message);
  if (oldest == receives_.end() ||
      (undirected != receives_.end() && undirected->first.second < oldest->first.second)) {
    oldest = undirected;
  }
  if (oldest == receives_.end()) {
    return std::nullopt;
  }
  return receives_.extract(oldest).mapped();
}

std::optional<Operation> Matcher::take_receive_by_context(const void* context) {
  const auto entry = std::ranges::find_if(
      receives_, [&](const auto& candidate) { return candidate.second.context == context; });
  if (entry == receives_.end()) {
    return std::nullopt;
  }
  return receives_.extract(entry).mapped();
}

bool Matcher::has_receive(SourceFilter source) const {
  const auto entry = receives_.lower_bound({source, 0});
  return entry != receives_.end() && entry->first.first == source;
}

std::vector<Operation> Matcher::take_receives(SourceFilter source) {
  std::vector<Operation> result;
  for (auto entry = receives_.lower_bound({source, 0});
       entry != receives_.end() && entry->first.first == source; entry = receives_.erase(entry)) {
    result.push_back(entry->second);
  }
  return result;
}

const UnexpectedMessage* Matcher::find_message(const Operation& receive,
                                               SourceFilter source) const {
  if (!source) {
    const auto message = std::ranges::find_if(messages_, [&](const UnexpectedMessage& candidate) {
      return accepts_message(receive, candidate.header);
    });
    return message == messages_.end() ? nullptr : &*message;
  }
  for (auto entry = messages_by_source_.lower_bound({*source, 0});
       entry != messages_by_source_.end() && entry->first.first == *source; ++entry) {
    if (accepts_message(receive, entry->second->header)) {
      return &*entry->second;
    }
  }
  return nullptr;
}

UnexpectedMessage Matcher::take_message(const UnexpectedMessage& message) {
  const auto position = messages_by_source_.extract({message.source, message.sequence}).mapped();
  UnexpectedMessage result = std::move(*position);
  messages_.erase(position);
  buffered_size_ -= compute_buffered_size(result.payload.size());
  return result;
}

}  // namespace spray::messaging
