#pragma once

#include <bitset>
#include <deque>
#include <span>
#include <unordered_map>
#include <vector>

#include "host/udp/datagram.hpp"
#include "host/udp/protocol_clock.hpp"

// A packet that exceeds its path's MTU travels as fragments. Unlike those of IP they are UDP
// datagrams of equal size, so segmentation offload applies, and no router or firewall drops them.
namespace spray::udp {

// Replaces the NIC ids in the packet's header, which every fragment repeats.
struct FragmentFields {
  DatagramKind kind;
  std::uint8_t index;
  std::uint16_t count;
  std::uint32_t payload_size;  // Of the packet.

  // The last fragment overlaps its predecessor if `count` does not divide the payload.
  [[nodiscard]] std::uint32_t get_size() const { return (payload_size - 1) / count + 1; }
  [[nodiscard]] std::uint32_t get_offset() const {
    return std::min(index * get_size(), payload_size - get_size());
  }
};
static_assert(sizeof(FragmentFields) == 2 * sizeof(NicId));

inline constexpr std::uint32_t kMaxFragmentCount = 256;

class Reassembler {
 public:
  // A partial packet is discarded after `timeout`. Beyond `max_size` bytes of them, a peer's new
  // packet replaces its newest, so that its older ones can complete.
  explicit Reassembler(Picoseconds timeout, std::size_t max_size = 64 << 20)
      : timeout_(std::chrono::ceil<WallTime::duration>(timeout)), max_size_(max_size) {}

  // Requires at least kDatagramHeaderSize bytes.
  [[nodiscard]] static bool is_valid_fragment(std::span<const std::byte> datagram);

  // Returns the packet's datagram if the valid fragment `datagram` completes it, and otherwise
  // nothing. The result is valid until the next call, and its checksums are not verified.
  [[nodiscard]] std::span<const std::byte> add_fragment(std::span<const std::byte> datagram,
                                                        WallTime now);

 private:
  // Of one peer. A packet's fragments take one route in succession, so with more partial packets
  // than routes the oldest has lost one.
  static constexpr std::size_t kMaxPacketCount = 128;

  struct PartialPacket {
    std::vector<std::byte> datagram;  // With the header of fragment 0.
    std::bitset<kMaxFragmentCount> received;
    WallTime start_time;
  };
  using PacketQueue = std::deque<PartialPacket>;  // Newest first.

  // Removes `packet`, and returns its datagram.
  std::vector<std::byte> take_packet(PacketQueue& packets, const PacketQueue::iterator& packet);
  void discard_expired_packets(WallTime now);

  WallTime::duration timeout_;
  std::size_t max_size_;
  std::unordered_map<Identity, PacketQueue> packets_by_source_;
  std::size_t size_ = 0;  // Of the partial packets' buffers.
  WallTime next_expiry_time_ = WallTime::min();
  std::vector<std::byte> completed_datagram_;
};

}  // namespace spray::udp
