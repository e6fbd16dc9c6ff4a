#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <span>
#include <tuple>
#include <vector>

#include "udp/plane_sockets.hpp"

namespace spray::udp {

struct ReceivedDatagram {
  std::span<const std::byte> bytes;
  std::chrono::nanoseconds arrival_time;  // On the real-time clock.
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

  // Reads one batch without blocking, from as many of `planes` as its buffers allow, and removes
  // those from `planes`. It takes about 64 KB from a plane for each of `sender_count` senders,
  // whose sends interleave. The result is valid until the next call.
  [[nodiscard]] std::span<const ReceivedDatagram> receive_batch(PlaneMask& planes,
                                                                std::size_t sender_count);

 private:
  static constexpr std::size_t kMessageCount = 64;
  static constexpr std::size_t kSmallMessageSize = 1500;
  // A round takes this much for each of up to kMaxSendCount senders, and more from a plane that
  // lags.
  static constexpr std::size_t kSendSize = 48'000;
  static constexpr std::size_t kMaxSendCount = 6;
  static constexpr std::size_t kCatchUpFactor = 4;

  struct Plane {
    std::chrono::nanoseconds arrival_time{0};  // Of the latest message.
    std::size_t round_size = 0;                // Bytes read in this round.
    std::size_t small_message_count = 0;       // In a row.
  };

  struct MessageControl {
    iovec vector;
    alignas(cmsghdr)
        std::array<std::byte, 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(timespec))> bytes;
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

  // Returns false if the buffers are full before the plane's part of the round is read.
  bool receive_plane(std::uint32_t plane, std::size_t sender_count);
  // One system call. Returns whether another call could read more.
  bool receive_messages(std::uint32_t plane);
  void add_message(mmsghdr& header, std::uint32_t plane);

  const PlaneSockets& sockets_;
  std::vector<pollfd> poll_descriptors_;
  std::unique_ptr<std::array<MessageBuffer, kMessageCount>> buffers_;
  std::array<MessageControl, kMessageCount> controls_{};
  std::array<mmsghdr, kMessageCount> headers_{};
  std::array<Plane, backend::kMaxUdpPlaneCount> planes_;
  // The arrival time of the last message that the round took from its first plane.
  std::optional<std::chrono::nanoseconds> round_end_time_;
  std::vector<Message> messages_;
  std::vector<ReceivedDatagram> datagrams_;
};

}  // namespace spray::udp
