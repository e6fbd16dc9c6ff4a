#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "udp/plane_sockets.hpp"

namespace spray::udp {

struct ReceivedDatagram {
  std::span<const std::byte> bytes;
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

  // Returns the planes that have a datagram, without blocking.
  [[nodiscard]] PlaneMask poll_planes() const;

  // Reads one batch without blocking. The result is valid until the next call.
  [[nodiscard]] std::span<const ReceivedDatagram> receive_batch(std::uint32_t plane);

 private:
  static constexpr std::size_t kMessageCount = 32;

  struct MessageBuffer {
    iovec vector;
    alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(int))> control;
    // The offset aligns the first payload with a cache line.
    alignas(64) std::array<std::byte, 128 - kDatagramHeaderSize> alignment_padding;
    std::array<std::byte, 65'536> data;
  };

  void split_message(mmsghdr& message);

  const PlaneSockets& sockets_;
  std::vector<pollfd> poll_descriptors_;
  std::unique_ptr<std::array<MessageBuffer, kMessageCount>> buffers_;
  std::array<mmsghdr, kMessageCount> messages_{};
  std::vector<ReceivedDatagram> datagrams_;
  std::size_t message_limit_ = 1;  // Of the next batch.
};

}  // namespace spray::udp
