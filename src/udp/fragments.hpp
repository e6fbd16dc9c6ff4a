#pragma once

#include <bitset>
#include <deque>
#include <span>
#include <vector>

#include "udp/datagram.hpp"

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
  // Requires at least kDatagramHeaderSize bytes.
  [[nodiscard]] static bool is_valid_fragment(std::span<const std::byte> datagram);

  // Returns the packet's datagram if the valid fragment `datagram` completes it, and otherwise
  // nothing. The result is valid until the next call, and its checksums are not verified.
  [[nodiscard]] std::span<const std::byte> add_fragment(std::span<const std::byte> datagram);

 private:
  // A packet's fragments are sent in succession, so an older packet has lost one.
  static constexpr std::size_t kMaxPacketCount = 64;

  struct PartialPacket {
    std::vector<std::byte> datagram;  // With the header of fragment 0.
    std::bitset<kMaxFragmentCount> received;
  };

  std::deque<PartialPacket> packets_;  // Newest first.
  std::vector<std::byte> completed_datagram_;
};

}  // namespace spray::udp
