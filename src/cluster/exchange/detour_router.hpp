#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "cluster/exchange/exchange.hpp"
#include "net/channel/channel.hpp"

namespace spray::cluster {

struct DetourHandlers {
  // Sends on the reliable link to a neighbor.
  std::function<void(std::uint32_t peer, std::shared_ptr<const Bytes> message)> send_on_link;
  std::function<void(Milliseconds delay, std::function<void()> task)> schedule_task;
  std::function<Clock::time_point()> get_time;
};

// Carries an Exchange's messages, and gets a copy through a third rank if a link stalls. A round
// waits for the last of thousands of messages, so it would otherwise pay for every retransmission
// timeout and pacing delay in the cluster.
//
// A rank that lacks only one message of a hop sends that message's header to a witness: another
// target of the same source. The source is usually just late, and the witness then drops the
// request. If the witness has its own message, it passes the request to the source, and the copy
// back. A stall lasts for several rounds, mostly in both directions, so both ends then send copies
// unasked for a while. Requests and copies may be dropped, since the original is reliable.
class DetourRouter {
 public:
  // Of all parts of a message. A longer one takes long enough on a healthy link to look stalled.
  static constexpr std::size_t kMaxCopiedSize = std::size_t{256} * 1024;
  // Several round trips of a data center's network, with both ends' cores busy.
  static constexpr Milliseconds kStallTimeout{6};
  // For how long a link counts as stalled after a request, or after a copy has arrived first.
  static constexpr Milliseconds kDetourDuration{300};

  // `exchange` must outlive this object, and this object the tasks that it schedules.
  DetourRouter(Exchange& exchange, DetourHandlers handlers);

  // For ExchangeHandlers::send_messages.
  void send_messages(std::vector<HopMessage> messages);

  void submit_round(RoundData data);
  // Takes a message from the link to `peer`. Throws RunError if `peer` may not send it.
  void handle_message(std::uint32_t peer, Bytes message);

 private:
  struct SentMessage {
    Clock::time_point send_time = Clock::time_point::max();  // Of the last part.
    std::size_t size = 0;
    std::vector<std::shared_ptr<const Bytes>> parts{};  // None above kMaxCopiedSize.
  };

  struct Detour {
    std::uint32_t witness = 0;
    Clock::time_point end_time;
  };

  void start_detour(std::uint32_t peer, std::uint32_t witness);
  void watch_missing_message();
  void schedule_request(const HopHeader& header, Milliseconds waited_duration);
  void send_request(const HopHeader& header);
  void send_copy(std::uint32_t witness, const HopHeader& header);

  Exchange& exchange_;
  DetourHandlers handlers_;
  std::vector<std::uint32_t> neighbors_;
  std::map<std::uint32_t, Detour> detours_;         // By the other end of the link.
  std::map<HopHeader, SentMessage> sent_messages_;  // Of the last two rounds.
  std::optional<HopHeader> watched_header_;  // Of the last message that had a request scheduled.
  std::uint64_t request_count_ = 0;          // Rotates the choice of the witness.
};

}  // namespace spray::cluster
