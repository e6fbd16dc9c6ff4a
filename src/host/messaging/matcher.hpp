#pragma once

#include <list>
#include <map>
#include <vector>

#include "host/messaging/operation.hpp"

namespace spray::messaging {

// The peer from which a receive accepts messages; none stands for every peer.
using SourceFilter = std::optional<spray_peer>;

// A message that arrived before a matching receive was posted.
struct UnexpectedMessage {
  spray_peer source;
  std::uint64_t sequence;  // Among the messages of `source`.
  RecordHeader header;
  std::vector<std::byte> payload;
};

// An endpoint's posted receives and unexpected messages. A message matches the oldest receive that
// accepts it, and a receive the oldest message. Both are indexed by peer, so that a search does not
// visit the entries of other peers.
class Matcher {
 public:
  void add_receive(const Operation& receive, SourceFilter source);
  void add_message(UnexpectedMessage message);

  [[nodiscard]] std::optional<Operation> take_receive(spray_peer source,
                                                      const RecordHeader& message);
  [[nodiscard]] std::optional<Operation> take_receive_by_context(const void* context);

  // These concern the receives that were posted with exactly the filter `source`.
  [[nodiscard]] std::vector<Operation> take_receives(SourceFilter source);
  [[nodiscard]] bool has_receive(SourceFilter source) const;

  [[nodiscard]] bool has_any_receive() const { return !receives_.empty(); }

  // The sum of compute_buffered_size over the unexpected messages.
  [[nodiscard]] std::size_t get_buffered_size() const { return buffered_size_; }

  // Returns null if no message matches.
  [[nodiscard]] const UnexpectedMessage* find_message(const Operation& receive,
                                                      SourceFilter source) const;
  // `message` is a result of find_message.
  [[nodiscard]] UnexpectedMessage take_message(const UnexpectedMessage& message);

 private:
  // The second part of a key is the posting order.
  using ReceiveMap = std::map<std::pair<SourceFilter, std::uint64_t>, Operation>;
  using MessageList = std::list<UnexpectedMessage>;

  ReceiveMap::iterator find_receive(SourceFilter filter, const RecordHeader& message);

  ReceiveMap receives_;
  std::uint64_t next_receive_number_ = 0;
  std::size_t buffered_size_ = 0;
  MessageList messages_;  // In the order of arrival.
  std::map<std::pair<spray_peer, std::uint64_t>, MessageList::iterator> messages_by_source_;
};

}  // namespace spray::messaging
