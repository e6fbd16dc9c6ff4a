#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "cluster/exchange/exchange.hpp"

namespace spray::cluster {

struct DetourHandlers {
  // Sends on the reliable link to a neighbor.
  std::function<void(std::uint32_t peer, std::shared_ptr<const Bytes> message)> send_on_link;
  // Whether the link holds a message that is overdue for its acknowledgement.
  std::function<bool(std::uint32_t peer)> is_link_stalled;
  // Calls `check` once a message that is sent now would be overdue.
  std::function<void(std::function<void()> check)> schedule_check;
};

// Sends an Exchange's messages, and a copy through a third owner if their link stalls. A round
// waits for the last of thousands of messages, so it would otherwise pay for every retransmission
// timeout and pacing delay in the cluster. A copy may be dropped, since the original is reliable.
class DetourRouter {
 public:
  // A longer message takes long enough on a healthy link to look stalled.
  static constexpr std::size_t kMaxCopiedSize = std::size_t{256} * 1024;

  DetourRouter(Routing routing, std::uint32_t rank, DetourHandlers handlers);

  // This object must outlive the checks that it schedules.
  void send_messages(std::vector<HopMessage> messages);

  // Takes a message from the link to `peer`. Returns it if it is for this owner, else forwards it
  // and returns nothing. Throws RunError if `peer` may not send it.
  std::optional<Bytes> route_inbound_message(std::uint32_t peer, Bytes message);

 private:
  // Sends copies of the messages on stalled links, and returns the other messages.
  std::vector<HopMessage> copy_stalled_messages(std::vector<HopMessage> messages);
  void send_copy(const HopMessage& message);

  Routing routing_;
  std::uint32_t rank_;
  DetourHandlers handlers_;
  std::vector<std::uint32_t> neighbors_;
  std::uint64_t copy_count_ = 0;  // Rotates the choice of the third owner.
};

}  // namespace spray::cluster
