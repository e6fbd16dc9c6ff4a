#pragma once

#include <sys/socket.h>

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "host/udp/helper_threads.hpp"
#include "host/udp/path_mtu.hpp"
#include "host/udp/peer_table.hpp"
#include "host/udp/plane_sockets.hpp"
#include "transport/packet.hpp"
#include "transport/profile.hpp"

namespace spray::udp {

// Collects stripes in bursts, and sends each burst with one sendmmsg and segmentation offload. A
// burst has one peer, plane and source port. Its control packets share datagrams.
class BatchSender {
 public:
  // The references must outlive the sender. `thread_count` threads share a large batch.
  BatchSender(const PlaneSockets& sockets, PathMtuDiscovery& path_mtu, std::uint32_t thread_count);

  // Adds all members of `stripe` to one burst, and returns its plane. A burst with
  // `burst_packet_count` packets is complete. A new one takes the least used of the stripe's
  // planes. `peer` and the payload must stay valid until send_batch.
  std::uint32_t add_data_stripe(const transport::Stripe& stripe, Peer& peer,
                                std::uint32_t burst_packet_count);
  // Returns `size` bytes for the payload of the next stripe, which are valid until send_batch.
  [[nodiscard]] std::span<std::byte> allocate_payload(std::size_t size);
  // Adds a packet on each plane of `header`, and one on a route of Peer::working_routes if none of
  // them takes such a route.
  void add_control_stripe(const transport::PacketHeader& header, Peer& peer);

  [[nodiscard]] bool is_full() const { return is_full_; }
  [[nodiscard]] bool is_empty() const { return bursts_.empty(); }
  [[nodiscard]] bool has_only_acks() const;

  // Sends and empties the batch, and returns the planes whose socket buffer was full. A packet that
  // the kernel refuses is dropped, and the transport recovers it like any other loss. The caller
  // runs `side_task` while other threads send; it must not use this object.
  PlaneMask send_batch(Picoseconds now, const HelperThreads::SideTask& side_task = {});

  [[nodiscard]] HelperThreads& get_threads() { return threads_; }
  [[nodiscard]] std::uint64_t get_error_count() const { return error_count_; }

 private:
  // The limit of segments in one message, on every kernel that has UDP_SEGMENT.
  static constexpr std::size_t kMaxSegmentCount = 64;

  // With this much after its first packet, a datagram of control packets passes the least MTU of
  // IPv6. A receiver sees no losses, so it could not discover a black hole.
  static constexpr std::uint32_t kMaxAppendedSize = 18 * kHeaderSize;

  // A batch ends at this many bytes or bursts. A longer one would delay the ACKs.
  static constexpr std::size_t kBatchSize = 8 * transport::HostNetwork::kBurstSize;
  static constexpr std::size_t kMaxBurstCount = 64;

  // A smaller batch has left before a helper thread has woken up.
  static constexpr std::size_t kMinParallelSize = 192 << 10;
  // Further helpers would delay a short batch, which ends with its slowest thread.
  static constexpr std::size_t kSizePerHelper = 300 << 10;

  using HeaderBytes = std::array<std::byte, kHeaderSize>;

  struct Datagram {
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
    Introduction introduction;

    msghdr& add_message(const SocketAddress& destination, std::size_t vector_count);
  };

  struct alignas(64) Burst {
    Burst() = default;
    Burst(const Burst&) = delete;
    Burst& operator=(const Burst&) = delete;

    Peer* peer = nullptr;
    std::uint32_t plane = 0;
    std::uint32_t port_index = 0;
    bool has_data = false;
    bool has_only_acks = false;       // They may take any route.
    bool needs_introduction = false;  // A copy, since a side task may change the peer's.
    std::size_t size = 0;             // Of its packets.
    std::vector<Datagram> datagrams;
    // The payloads of control datagrams point into it.
    std::deque<std::array<HeaderBytes, kMaxAppendedSize / kHeaderSize>> appended_headers;
    SendCall call;
    std::vector<SendError> errors;
  };

  // The latest burst to `peer` that satisfies `is_match`; null if there is none or it is complete.
  Burst* find_open_burst(const Peer& peer, auto is_match);
  [[nodiscard]] std::uint32_t select_port_index(const transport::PacketHeader& header) const;
  void add_control_packet(const transport::PacketHeader& header, std::uint32_t member_index,
                          Peer& peer, Route route);
  Burst& open_burst(Peer& peer, Route route, const transport::PacketHeader& header);
  Datagram& add_datagram(Burst& burst, std::span<const std::byte> payload) const;
  void record_packet(Burst& burst, std::size_t size);

  // Replaces each datagram that exceeds its path's MTU by fragments.
  void fragment_datagrams(Burst& burst);
  // Moves a datagram of ACKs into the burst of a single data packet to the same peer.
  void piggyback_acks();
  // Changes only `burst`, so that several threads can call it.
  void send_burst(Burst& burst) const;
  // Adds one message with a prefix of `datagrams`, and returns the length of that prefix.
  std::size_t add_segmented_message(Burst& burst, std::span<Datagram> datagrams) const;
  // Leaves in `burst` the refused datagrams that may succeed in another form.
  void handle_send_errors(Burst& burst);
  // Returns whether the datagrams of `error` may succeed in another form.
  bool handle_send_error(const Burst& burst, const SendError& error);

  const PlaneSockets& sockets_;
  PathMtuDiscovery& path_mtu_;
  const std::uint32_t mtu_;
  const spray_address local_address_;
  // For each plane: no segmentation offload before this time.
  std::array<Picoseconds, backend::kMaxUdpPlaneCount> offload_retry_times_{};
  // A burst is never relocated, since it points into itself.
  std::deque<Burst> burst_pool_;
  std::vector<std::reference_wrapper<Burst>> bursts_;  // Of the batch.
  std::unique_ptr<std::byte[]> payloads_;              // Of allocate_payload.
  std::size_t payloads_size_ = 0;
  std::uint64_t batch_count_ = 0;
  std::size_t batch_size_ = 0;
  bool is_full_ = false;
  std::uint64_t error_count_ = 0;

  // The state of one send_batch.
  Picoseconds now_{0};
  PlaneMask blocked_planes_ = 0;

  HelperThreads threads_;
};

}  // namespace spray::udp
