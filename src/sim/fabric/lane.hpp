#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>

#include "sim/fabric/buffer.hpp"
#include "sim/fabric/packet.hpp"
#include "sim/fabric/stripe_table.hpp"

// A lane is the sequence of packets that arrive at one queue or NIC.
namespace spray::fabric {

// Two lanes for each port: the even one for anything but full-size data, the odd one for that.
struct PortLanes {
  static constexpr std::uint32_t kGroupSize = 2;  // Lanes that are listed together.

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
  static constexpr std::uint32_t kGroupSize = 1;

  std::uint32_t lane_count;
  std::uint32_t plane_stride;

  [[nodiscard]] std::uint32_t get_lane(const Packet& packet) const {
    // The compiler takes this branch out of the loops over packets.
    if (plane_stride == 0) {
      return packet.port % kNicBlockSize;
    }
    return packet.port % kNicBlockSize + packet.plane * plane_stride;
  }
};

// The packets of one lane, in order of arrival. Two sentinels surround them, whose keys are 70 s
// before and after the stage's time range, and kLanePadding more packets are readable either way.
struct Lane {
  std::uint32_t index;
  std::uint32_t count;
  Packet* packets;
};
inline constexpr std::size_t kLanePadding = 16;
inline constexpr OrderKey kSentinelDistance = OrderKey{1} << 62;

// Vector instructions and prefetching do not repay their set-up in a run of fewer packets.
inline constexpr std::size_t kMinVectorPacketCount = 16;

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

// Calls `visit` with each of `packets`, a cache line at a time.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_packets(std::span<const Packet> packets, Visitor visit) {
  constexpr std::size_t kLineSize = kCacheLineSize / sizeof(Packet);
  const Packet* packet = packets.data();
  for (const Packet* const end = packet + packets.size() / kLineSize * kLineSize; packet != end;
       packet += kLineSize) {
    prefetch_ahead(packet);
    for (std::size_t index = 0; index < kLineSize; ++index) {
      visit(packet[index]);
    }
  }
  std::for_each(packet, packets.data() + packets.size(), visit);
}

// Copies `packets` to `output` in whole blocks of kBlockSize, at least one, so that the loop's
// branch is predictable. Returns the end of the copy of `packets`.
template <std::size_t kBlockSize>
[[gnu::always_inline]] inline Packet* copy_packet_blocks(std::span<const Packet> packets,
                                                         Packet* output) {
  // Moves with AVX2 if the calling function has it; memcpy would not.
  using Vector [[gnu::vector_size(32), gnu::aligned(1), gnu::may_alias]] = std::uint64_t;
  const Packet* const end = packets.data() + packets.size();
  Packet* destination = output;
  const Packet* source = packets.data();
  do {
    for (std::size_t index = 0; index < kBlockSize * sizeof(Packet) / sizeof(Vector); ++index) {
      reinterpret_cast<Vector*>(destination)[index] =
          reinterpret_cast<const Vector*>(source)[index];
    }
    source += kBlockSize;
    destination += kBlockSize;
  } while (source < end);
  return output + packets.size();
}

// The packets that a stage keeps for its next run, lane after lane.
class HeldLanes {
 public:
  static constexpr std::size_t kMinBlockSize = 4;
  static constexpr std::size_t kMaxBlockSize = 16;

  struct Segment {
    std::uint32_t lane;
    std::uint32_t count;
  };

  // Appends lanes through pointers that stay in registers. Nothing else may use the HeldLanes
  // during its lifetime.
  class Writer {
   public:
    // For at most `lane_count` lanes.
    Writer(HeldLanes& held, std::size_t lane_count)
        : held_(&held),
          packet_(held.packets_.end()),
          packets_limit_(held.packets_.get_limit()),
          segment_(held.segments_.reserve_tail(lane_count)) {}
    Writer(const Writer&) = delete;
    Writer& operator=(const Writer&) = delete;
    ~Writer() {
      held_->packets_.set_end(packet_);
      held_->segments_.set_end(segment_);
    }

    // Makes room for `count` packets.
    [[gnu::always_inline]] void reserve_packets(std::size_t count) {
      if (packets_limit_ - packet_ < static_cast<std::ptrdiff_t>(count + kMaxBlockSize))
          [[unlikely]] {
        held_->packets_.set_end(packet_);
        packet_ = held_->packets_.reserve_tail(count + kMaxBlockSize);
        packets_limit_ = held_->packets_.get_limit();
      }
    }

    // Adds `packets`, the end of a Lane or equally ordered and padded. `lane` must be above that of
    // the last call. kBlockSize should exceed the usual number of packets.
    template <std::size_t kBlockSize = kMaxBlockSize>
    [[gnu::always_inline]] void append_lane(std::uint32_t lane, std::span<const Packet> packets) {
      packet_ = copy_packet_blocks<kBlockSize>(packets, packet_);
      *segment_ = {lane, static_cast<std::uint32_t>(packets.size())};
      segment_ += packets.empty() ? 0 : 1;
    }

   private:
    HeldLanes* held_;
    Packet* packet_;
    const Packet* packets_limit_;
    Segment* segment_;
  };

  void clear() {
    packets_.clear();
    segments_.clear();
  }
  void release_storage() {
    packets_.release_storage();
    segments_.release_storage();
  }

  // kMaxBlockSize more packets are readable after these, if there are any.
  [[nodiscard]] std::span<const Packet> get_packets() const { return packets_; }
  [[nodiscard]] std::span<const Segment> get_segments() const { return segments_; }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(packets_, segments_);
    if (!packets_.empty()) {
      packets_.reserve_tail(kMaxBlockSize);
    }
  }

 private:
  Buffer<Packet> packets_;
  Buffer<Segment> segments_;
};

}  // namespace spray::fabric
