#pragma once

#include <sys/socket.h>

#include <array>
#include <span>
#include <vector>

#include "transport/packet.hpp"
#include "udp/path_mtu.hpp"
#include "udp/peer_table.hpp"
#include "udp/plane_sockets.hpp"
#include "udp/send_threads.hpp"

namespace spray::udp {

// Collects stripes and sends them with one sendmmsg for each socket, in which the consecutive
// datagrams to one peer form one message for segmentation offload. Consecutive control packets to
// one peer share a datagram.
class BatchSender {
 public:
  // The references must outlive the sender. `thread_count` threads share a large batch.
  BatchSender(const PlaneSockets& sockets, PathMtuDiscovery& path_mtu, std::uint32_t thread_count);

  // Adds every member of `stripe`. `peer` and the payload must stay valid until send_batch.
  void add_stripe(const transport::Stripe& stripe, Peer& peer);

  // Whether another stripe would make a plane's batch longer than one offloaded message for each
  // peer.
  [[nodiscard]] bool is_full() const { return is_full_; }

  // Sends and empties the batch, and returns the planes whose socket buffer was full. A packet that
  // the kernel refuses is dropped, and the transport recovers it like any other loss.
  PlaneMask send_batch(Picoseconds now);

  [[nodiscard]] std::uint64_t get_error_count() const { return error_count_; }

 private:
  // The limit of segments in one message, on every kernel that has UDP_SEGMENT.
  static constexpr std::size_t kMaxSegmentCount = 64;

  // With this much after its first packet, a datagram of control packets passes the least MTU of
  // IPv6. A receiver sees no losses, so it could not discover a black hole.
  static constexpr std::uint32_t kMaxAppendedSize = 18 * kHeaderSize;

  // The peers take turns by stripe, so a batch grows with their number to keep its messages long.
  // A still longer batch would delay the ACKs.
  static constexpr std::size_t kMaxPeerCount = 4;

  // A smaller batch has left before a helper thread has woken up.
  static constexpr std::size_t kMinParallelSize = 128 << 10;

  using HeaderBytes = std::array<std::byte, kHeaderSize>;

  struct Datagram {
    Peer* peer;
    std::uint32_t port_index;
    std::span<const std::byte> payload;  // After a control packet: further control packets.
    Envelope envelope;
    HeaderBytes header;  // Follows `envelope`, in one iovec.
    // If set, `header` is still a PacketHeader: the sending thread computes the checksums.
    std::optional<std::uint32_t> unencoded_member_index = std::nullopt;

    void encode_header();
  };

  struct alignas(cmsghdr) ControlBuffer {
    std::array<std::byte, CMSG_SPACE(sizeof(std::uint16_t))> bytes;
  };

  // A message that the kernel refused.
  struct SendError {
    std::span<const Datagram> datagrams;
    int number;
  };

  // The arguments of one sendmmsg. Their capacity is reserved, so pointers into them stay valid.
  struct SendCall {
    std::vector<mmsghdr> messages;
    std::vector<std::span<const Datagram>> message_datagrams;  // Of each of `messages`.
    std::vector<iovec> vectors;
    std::vector<ControlBuffer> controls;
    std::vector<Introduction> introductions;

    msghdr& add_message(const SocketAddress& destination, std::size_t vector_count);
  };

  struct alignas(64) Plane {
    std::vector<Datagram> datagrams;
    std::vector<HeaderBytes> appended_headers;  // Never reallocated: payloads point into it.
    bool ends_with_control = false;             // The last of `datagrams` has control packets.
    std::size_t size = 0;
    Picoseconds offload_retry_time{0};  // No segmentation offload before this.
    SendCall call;
    std::vector<SendError> errors;
  };

  // Returns the space for the header of a packet, in the plane's last datagram or in a new one.
  HeaderBytes& add_packet(Plane& plane, const transport::PacketHeader& header, Peer& peer,
                          std::span<const std::byte> payload);
  // Replaces each datagram that exceeds its path's MTU by fragments.
  void fragment_datagrams(std::uint32_t plane);
  void send_planes();
  // Changes only that plane's state, so that several threads can call it.
  void send_plane(std::uint32_t plane);
  // Sends `datagrams`, which share a socket.
  void send_datagrams(std::uint32_t plane, std::span<Datagram> datagrams);
  // `datagrams` formed one message. Adds them to `refused_datagrams_` if another form may succeed.
  void handle_send_error(std::uint32_t plane, std::span<const Datagram> datagrams, int error);
  // Adds one message with a prefix of `datagrams`, and returns the length of that prefix.
  std::size_t add_segmented_message(std::uint32_t plane, std::span<Datagram> datagrams);

  const PlaneSockets& sockets_;
  PathMtuDiscovery& path_mtu_;
  const std::uint32_t mtu_;
  const spray_address local_address_;
  std::array<Plane, backend::kMaxUdpPlaneCount> planes_;
  std::vector<const Peer*> data_peers_;  // Those with data in the batch, up to kMaxPeerCount.
  bool is_full_ = false;
  std::uint64_t error_count_ = 0;

  // The state of one send_batch.
  Picoseconds now_{0};
  PlaneMask blocked_planes_ = 0;
  std::vector<Datagram> refused_datagrams_;

  SendThreads threads_;
};

}  // namespace spray::udp
