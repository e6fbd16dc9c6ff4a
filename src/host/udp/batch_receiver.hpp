#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <chrono>
#include <memory>
#include <span>
#include <vector>

#include "host/udp/plane_predictor.hpp"
#include "host/udp/plane_sockets.hpp"

namespace spray::udp {

struct ReceivedDatagram {
  std::span<const std::byte> bytes;
  std::chrono::nanoseconds arrival_time;  // On the real-time clock.
  const SocketAddress* source;
  std::uint32_t plane;
  bool has_congestion_mark;
};

// Reads an endpoint's sockets with recvmmsg, and splits what receive offload has merged.
class BatchReceiver {
 public:
  // `sockets` must outlive the receiver.
  explicit BatchReceiver(const PlaneSockets& sockets);

  // One for each plane, to wait for POLLIN. Constant. An epoll instance would cost the kernel a
  // wake-up callback for every datagram, also while nobody waits.
  [[nodiscard]] std::span<const pollfd> get_poll_descriptors() const { return poll_descriptors_; }

  // Starts a round of receive_batch calls. Returns the planes that have a datagram, without
  // blocking.
  [[nodiscard]] PlaneMask poll_planes();

  [[nodiscard]] bool has_prediction() const { return predictor_.has_prediction(); }
  // In place of a round, and of its poll: reads one message from the predicted plane, if there is
  // one. The result is valid until the next call.
  [[nodiscard]] std::span<const ReceivedDatagram> receive_predicted_message();

  // Reads from the first of `planes` with one call that does not block, and removes that plane once
  // it is empty or has had its part of the round. The result is valid until the next call.
  [[nodiscard]] std::span<const ReceivedDatagram> receive_batch(PlaneMask& planes);

  // After a round: the planes that may still hold a datagram which arrived before the round and
  // before `arrival_time`.
  [[nodiscard]] PlaneMask find_lagging_planes(std::chrono::nanoseconds arrival_time) const;

 private:
  static constexpr std::size_t kMessageCount = 32;
  static constexpr std::size_t kSmallMessageSize = 1500;
  // A round ends for a plane after this many bytes. A longer one would delay the ACKs.
  static constexpr std::size_t kRoundSize = 500'000;

  struct Plane {
    std::chrono::nanoseconds arrival_time{0};  // Of the latest message.
    std::size_t round_size = 0;                // Bytes read in this round.
    std::size_t small_message_count = 0;       // In a row.
    bool is_drained = true;                    // It was empty at some time in this round.
  };

  struct MessageControl {
    iovec vector;
    SocketAddress source;
    alignas(cmsghdr)
        std::array<std::byte, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> bytes;
  };

  struct MessageBuffer {
    // The offset aligns the first payload with a cache line.
    alignas(64) std::array<std::byte, 128 - kDatagramHeaderSize> alignment_padding;
    std::array<std::byte, 65'536> data;
  };

  // Fills `datagrams_`, and returns the number of messages.
  std::size_t read_messages(std::uint32_t plane, std::size_t max_count);
  void add_message(mmsghdr& header, std::uint32_t plane);

  const PlaneSockets& sockets_;
  std::vector<pollfd> poll_descriptors_;
  std::unique_ptr<std::array<MessageBuffer, kMessageCount>> buffers_;
  std::array<MessageControl, kMessageCount> controls_{};
  std::array<mmsghdr, kMessageCount> headers_{};
  std::array<Plane, backend::kMaxUdpPlaneCount> planes_;
  std::vector<ReceivedDatagram> datagrams_;
  PlanePredictor predictor_;
  std::size_t round_message_count_ = 0;
};

}  // namespace spray::udp
