#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/channel/serialization.hpp"

namespace spray::cluster {

using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::milliseconds;
using Seconds = std::chrono::duration<double>;

inline double read_clock_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

enum class CloseReason : std::uint8_t {
  kDisconnected,  // Not reachable, closed by the peer, or an invalid frame or message.
  kTimeout,       // Nothing arrived for Liveness::timeout.
  kOutOfMemory,   // An allocation failed on this end's network thread.
  kRefused        // Another secret, user, build or program: connecting again cannot succeed.
};

struct Liveness {
  Milliseconds keepalive_interval{1000};
  // Counted in keepalive intervals, so time for which this process was stopped does not count.
  Milliseconds timeout{20'000};
};

// Returns whether this process can allocate and touch `size` more bytes.
using MemoryCheck = bool (*)(std::uint64_t size);

// The functions run on the network thread, and none runs once the channel is closed.
struct ChannelHandlers {
  // A RunError from it closes the channel. See Network for other exceptions.
  std::function<void(Bytes message)> handle_message;
  // Not called for Channel::close.
  std::function<void(CloseReason reason, const std::string& description)> handle_close;
  // The socket has taken every queued message.
  std::function<void()> handle_drain{};

  // A longer message closes the channel, at the latest a frame after this size. So does one that
  // this process lacks the memory to decode.
  std::size_t max_message_size = SIZE_MAX;
  // The channel reads nothing while its own messages queue beyond this size, so a peer that only
  // sends is lost as silent. At most one end may set it.
  std::size_t max_queued_size = SIZE_MAX;
  // The channel reads nothing while this returns true, and that time is not the peer's silence.
  std::function<bool()> is_congested{};
  // A message that is sent on the network thread is in the socket when send_message returns, unless
  // the socket is full. It costs a system call for each message.
  bool writes_synchronously = false;
  // Follows the messages of each read from the socket. A RunError from it closes the channel.
  std::function<void()> handle_read_end{};
  // Lets the socket move to another thread once a large message has passed. Only handle_message and
  // handle_close may be set, the handlers must not be replaced, and only the network thread may use
  // the channel. Its methods then take effect later, but in order.
  bool is_bulk = false;
};

// For a peer that has nothing more to send: any message closes the channel.
inline ChannelHandlers make_refusing_handlers() {
  return {.handle_message = [](const Bytes&) { throw RunError("unexpected message"); },
          .handle_close = {},
          .max_message_size = 0};
}

// An authenticated TCP connection that carries messages in order and detects a silent peer. Every
// method may be called on any thread; on the network thread it takes effect at once.
class Channel {
 public:
  virtual ~Channel() = default;

  // Queues `message`, which must not be empty. Does nothing on a closed channel.
  virtual void send_shared_message(std::shared_ptr<const Bytes> message) = 0;
  void send_message(Bytes message) {
    send_shared_message(std::make_shared<const Bytes>(std::move(message)));
  }

  // Like send_message for each, but small messages share a system call and a TCP segment.
  virtual void send_messages(std::vector<Bytes> messages) {
    for (Bytes& message : messages) {
      send_message(std::move(message));
    }
  }

  virtual void set_liveness(const Liveness& liveness) = 0;
  virtual void set_handlers(ChannelHandlers handlers) = 0;

  // Discards the messages that are still queued.
  virtual void close() = 0;

  // The peer's IP address, once a message has arrived.
  [[nodiscard]] virtual std::string get_remote_host() const = 0;
};

using ChannelPointer = std::shared_ptr<Channel>;

}  // namespace spray::cluster
