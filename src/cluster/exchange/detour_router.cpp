#include "cluster/exchange/detour_router.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

DetourRouter::DetourRouter(Routing routing, std::uint32_t rank, DetourHandlers handlers)
    : routing_(std::move(routing)),
      rank_(rank),
      handlers_(std::move(handlers)),
      neighbors_(routing_.list_neighbors(rank)) {}

void DetourRouter::send_messages(std::vector<HopMessage> messages) {
  for (const HopMessage& message : messages) {
    handlers_.send_on_link(message.target, message.contents);
  }
  std::erase_if(messages, [](const HopMessage& message) {
    return message.contents->size() > kMaxCopiedSize;
  });
  // A stall can outlast several rounds, so a link may be stalled already.
  messages = copy_stalled_messages(std::move(messages));
  if (!messages.empty()) {
    handlers_.schedule_check(
        [this, messages = std::move(messages)] { copy_stalled_messages(messages); });
  }
}

std::vector<HopMessage> DetourRouter::copy_stalled_messages(std::vector<HopMessage> messages) {
  const auto stalled_messages = std::ranges::partition(messages, [this](const HopMessage& message) {
    return !handlers_.is_link_stalled(message.target);
  });
  // If most links look stalled, this machine or the whole network is slow, and copies add load.
  if (2 * stalled_messages.size() <= messages.size()) {
    for (const HopMessage& message : stalled_messages) {
      send_copy(message);
    }
    messages.erase(stalled_messages.begin(), messages.end());
  }
  return messages;
}

void DetourRouter::send_copy(const HopMessage& message) {
  for (std::size_t offset = 0; offset < neighbors_.size(); ++offset) {
    const std::uint32_t peer = neighbors_[(rank_ + copy_count_ + offset) % neighbors_.size()];
    if (routing_.share_line(peer, message.target) && !handlers_.is_link_stalled(peer)) {
      handlers_.send_on_link(peer, message.contents);
      ++copy_count_;
      return;
    }
  }
}

std::optional<Bytes> DetourRouter::route_inbound_message(std::uint32_t peer, Bytes message) {
  const HopHeader header = read_hop_header(message);
  if (header.target == rank_) {
    return message;
  }
  SPRAY_CHECK(header.source == peer && std::ranges::binary_search(neighbors_, header.target));
  // If this link is stalled too, the target is slow, and a copy would add to its load.
  if (!handlers_.is_link_stalled(header.target)) {
    handlers_.send_on_link(header.target, std::make_shared<const Bytes>(std::move(message)));
  }
  return std::nullopt;
}

}  // namespace spray::cluster
