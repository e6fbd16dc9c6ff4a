#pragma once

#include <cstdint>
#include <span>

#include "fabric/buffer.hpp"
#include "fabric/packet.hpp"
#include "fabric/stripe_table.hpp"

namespace spray::fabric {

// Maps a packet to the queue in which its order matters: a port and a class, or a NIC.
struct LaneLayout {
  std::uint32_t lane_count;
  std::uint32_t port_stride;
  std::uint32_t plane_stride;
  std::uint32_t control_offset;  // 0 or 1.

  [[nodiscard]] std::uint32_t get_lane(const Packet& packet) const {
    return packet.port * port_stride + packet.plane * plane_stride +
           (packet.flags / PacketFlags::kControl & control_offset);
  }
};

// The packets of one lane, in order of arrival.
struct Lane {
  std::uint32_t index;
  std::uint32_t count;
  const Packet* packets;
};

// Orders the arrivals of a stage. A counting sort by coarse time, then a stable counting sort by
// lane, leave only packets of one lane that are nanoseconds apart for an insertion step to order.
// One sorter serves all the leaves of a thread, so that its buffers stay in the cache.
class PacketSorter {
 public:
  // Sorts the packets of `held` and `fresh` that arrive before `horizon`, most of them within
  // `period` of it. Leaves the later packets in `held`, and `fresh` empty. Returns the lanes that
  // are not empty, in ascending order; they are valid until the next call.
  std::span<const Lane> sort_packets(Buffer<Packet>& held, Buffer<Packet>& fresh,
                                     const LaneLayout& layout, Picoseconds horizon,
                                     Picoseconds period, const StripeTable& stripes);

 private:
  void sort_by_time(Buffer<Packet>& held, const Buffer<Packet>& fresh, const LaneLayout& layout,
                    Picoseconds horizon, Picoseconds period);
  void sort_by_lane(const LaneLayout& layout, Picoseconds horizon, const StripeTable& stripes);
  void sort_by_comparison(Buffer<Packet>& held, const Buffer<Packet>& fresh,
                          const LaneLayout& layout, Picoseconds horizon,
                          const StripeTable& stripes);

  Buffer<std::uint32_t> bucket_offsets_;
  Buffer<std::uint32_t> lane_offsets_;
  Buffer<Packet> by_time_;
  Buffer<Packet> by_lane_;
  Buffer<Lane> lanes_;
  Buffer<std::uint32_t> unordered_lanes_;
};

}  // namespace spray::fabric
