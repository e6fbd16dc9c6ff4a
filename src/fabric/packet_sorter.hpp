#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "fabric/buffer.hpp"
#include "fabric/packet.hpp"
#include "fabric/stripe_table.hpp"

namespace spray::fabric {

// Two lanes for each port: the even one for anything but full-size data, the odd one for that.
struct PortLanes {
  std::uint32_t lane_count;

  [[nodiscard]] static std::uint32_t get_lane(const Packet& packet) {
    static_assert(std::endian::native == std::endian::little && PacketFlags::kFullSize == 0x80 &&
                  offsetof(Packet, port) == offsetof(Packet, plane) + 2 &&
                  offsetof(Packet, flags) == offsetof(Packet, plane) + 1);
    std::uint32_t word = 0;
    std::memcpy(&word, reinterpret_cast<const char*>(&packet) + offsetof(Packet, plane),
                sizeof(word));
    return word >> 15;
  }
};

// The NICs on this many consecutive downlinks take their arrivals together, which keeps the sort
// inside the L2 cache.
inline constexpr std::uint32_t kNicBlockSize = 32;

inline std::uint32_t count_nic_blocks(const FabricConfig& config) {
  return (config.nics_per_leaf + kNicBlockSize - 1) / kNicBlockSize;
}

// One lane for each NIC of a block. `plane_stride` is 0 unless each NIC has one plane.
struct NicLanes {
  std::uint32_t lane_count;
  std::uint32_t plane_stride;

  [[nodiscard]] std::uint32_t get_lane(const Packet& packet) const {
    return packet.port % kNicBlockSize + packet.plane * plane_stride;
  }
};

// The packets of one lane, in order of arrival. One more element is readable after them, whose key
// is 70 s after the time range.
struct Lane {
  std::uint32_t index;
  std::uint32_t count;
  const Packet* packets;
};

// Where most new arrivals of a stage are. Others are sorted correctly, but more slowly.
struct TimeRange {
  Picoseconds begin;
  Picoseconds duration;
};

// The total order of the arrivals at a port.
inline bool arrives_earlier(const Packet& left, const Packet& right, const StripeTable& stripes) {
  return left.key != right.key ? is_key_lower(left.key, right.key)
                               : stripes.has_lower_content(left, right);
}

// Orders the arrivals of a stage. A counting sort by coarse time, then a stable counting sort by
// lane, leave only packets of one lane that are nanoseconds apart for an insertion step to order.
// One sorter serves all the leaves of a thread, so that its buffers stay in the cache.
class PacketSorter {
 public:
  // Merges `held`, which is in order within each lane, and `fresh`, and empties both. Returns the
  // lanes that are not empty, in ascending order; they are valid until the next call. `Layout` is
  // PortLanes or NicLanes.
  template <typename Layout>
  std::span<const Lane> sort_packets(Buffer<Packet>& held, Buffer<Packet>& fresh, Layout layout,
                                     TimeRange range, const StripeTable& stripes);

 private:
  template <typename Layout>
  void sort_by_time(std::span<const Packet> packets, Layout layout, TimeRange range);
  void lay_out_lanes(OrderKey begin_key);
  template <typename Layout>
  void sort_by_lane(std::span<const Packet> held, Layout layout, const StripeTable& stripes);
  template <typename Layout>
  void list_sparse_lanes(std::span<const Packet> held, std::span<const Packet> fresh,
                         Layout layout);

  Buffer<std::uint32_t> bucket_offsets_;
  Buffer<std::uint32_t> lane_sizes_;  // All zero between calls.
  Buffer<Packet*> lane_ends_;
  Buffer<Packet> by_time_;
  Buffer<Packet> by_lane_;
  Buffer<Lane> lanes_;
  Buffer<std::uint32_t> unordered_lanes_;
};

// Appends `packets`, a part of a lane, to `held`, which has room for them and kCopyBlockSize more.
// A loop over whole blocks mostly runs once, so its branch is predictable.
inline constexpr std::size_t kCopyBlockSize = 4;
inline Packet* copy_lane_packets(std::span<const Packet> packets, Packet* held) {
  const Packet* begin = packets.data();
  const Packet* const end = begin + packets.size();
  Packet* const held_end = held + packets.size();
  do {
    std::memcpy(held, begin, kCopyBlockSize * sizeof(Packet));
    begin += kCopyBlockSize;
    held += kCopyBlockSize;
  } while (begin < end);
  return held_end;
}

}  // namespace spray::fabric
