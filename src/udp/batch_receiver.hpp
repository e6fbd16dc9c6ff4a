#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>
#include <tuple>
#include <vector>

#include "udp/plane_sockets.hpp"

namespace spray::udp {

struct ReceivedDatagram {
  std::span<const std::byte> bytes;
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

  // Returns the planes that have a datagram, without blocking.
  [[nodiscard]] PlaneMask poll_planes() const;

  // Reads one batch without blocking, from as many of `planes` as its buffers allow, and removes
  // those from `planes`. It takes about 64 KB from a plane for each of `sender_count` senders,
  // whose sends interleave. The result is valid until the next call.
  [[nodiscard]] std::span<const ReceivedDatagram> receive_batch(PlaneMask& planes,
                                                                std::size_t sender_count);

 private:
  static constexpr std::size_t kMessageCount = 64;

  struct MessageControl {
    iovec vector;
    alignas(cmsghdr) std::array<std::byte, 2 * CMSG_SPACE(sizeof(int))> bytes;
  };

  struct MessageBuffer {
    // The offset aligns the first payload with a cache line.
    alignas(64) std::array<std::byte, 128 - kDatagramHeaderSize> alignment_padding;
    std::array<std::byte, 65'536> data;
  };

  // One or more datagrams of `segment_size` bytes; the last may be shorter.
  struct Message {
    ReceivedDatagram content;
    std::size_t segment_size;
    std::tuple<Identity, std::uint32_t, std::size_t> sort_key;
  };

  void receive_messages(std::uint32_t plane, std::size_t max_count);
  void add_message(mmsghdr& header, std::uint32_t plane);

  const PlaneSockets& sockets_;
  std::vector<pollfd> poll_descriptors_;
  std::unique_ptr<std::array<MessageBuffer, kMessageCount>> buffers_;
  std::array<MessageControl, kMessageCount> controls_{};
  std::array<mmsghdr, kMessageCount> headers_{};
  std::vector<Message> messages_;
  std::vector<ReceivedDatagram> datagrams_;
  std::size_t largest_size_ = kMaxDatagramSize;  // Of the messages of the latest call that had any.
};

}  // namespace spray::udp
