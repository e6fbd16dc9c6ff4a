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
#include "transport/wire_format.hpp"

namespace spray::udp {

struct ReceivedDatagram {
  std::span<const std::byte> bytes;
  std::chrono::nanoseconds arrival_time;  // On the real-time clock.
  const SocketAddress* source;
  std::uint32_t plane;
  bool has_congestion_mark;
  const transport::DecodedPacket* first_packet = nullptr;  // If it has been decoded already.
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

  // Reads from `plane` with one call that does not block. The result is valid until the next call
  // with `thread_index`. Calls that differ in both arguments may be concurrent.
  [[nodiscard]] std::span<ReceivedDatagram> receive_batch(std::uint32_t plane,
                                                          std::uint32_t thread_index = 0);
  // False once `plane` is empty or has had its part of the round.
  [[nodiscard]] bool needs_batch(std::uint32_t plane) const {
    return !planes_[plane].is_drained && planes_[plane].round_size < kRoundSize;
  }
  // Returns the bytes that the round has read.
  std::size_t finish_round();

  // After a round: the planes that may still hold a datagram which arrived before the round and
  // before `arrival_time`.
  [[nodiscard]] PlaneMask find_lagging_planes(std::chrono::nanoseconds arrival_time) const;

 private:
  static constexpr std::size_t kMessageCount = 32;
  static constexpr std::size_t kSmallMessageSize = 1500;
  // A round ends for a plane after this many bytes. A longer one would delay the ACKs.
  static constexpr std::size_t kRoundSize = 500'000;

  struct alignas(64) Plane {
    std::chrono::nanoseconds arrival_time{0};  // Of the latest message.
    std::size_t round_size = 0;                // Bytes read in this round.
    std::size_t round_message_count = 0;
    std::size_t small_message_count = 0;  // In a row.
    bool is_drained = true;               // It was empty at some time in this round.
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

  // The arguments and the result of one thread's recvmmsg.
  struct ReceiveCall {
    ReceiveCall();
    ReceiveCall(const ReceiveCall&) = delete;
    ReceiveCall& operator=(const ReceiveCall&) = delete;

    std::array<MessageBuffer, kMessageCount> buffers;
    std::array<MessageControl, kMessageCount> controls{};
    std::array<mmsghdr, kMessageCount> headers{};
    std::vector<ReceivedDatagram> datagrams;
  };

  // Fills the datagrams of `call`, and returns the number of messages.
  std::size_t read_messages(ReceiveCall& call, std::uint32_t plane, std::size_t max_count);
  void add_message(ReceiveCall& call, mmsghdr& header, std::uint32_t plane);

  const PlaneSockets& sockets_;
  std::vector<pollfd> poll_descriptors_;
  std::array<std::unique_ptr<ReceiveCall>, backend::kMaxUdpPlaneCount> calls_;  // By thread.
  std::array<Plane, backend::kMaxUdpPlaneCount> planes_;
  PlanePredictor predictor_;
};

}  // namespace spray::udp
