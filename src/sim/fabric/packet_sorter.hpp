#pragma once

#include <cstdint>
#include <span>

#include "base/instruction_set.hpp"
#include "sim/fabric/buffer.hpp"
#include "sim/fabric/lane.hpp"
#include "sim/fabric/lane_matrix.hpp"

namespace spray::fabric {

// Orders the arrivals of a stage. A counting sort by coarse time and one by lane leave only packets
// that are nanoseconds apart for an insertion step to order. With AVX2 or AVX-512, the lanes of a
// busy block of NICs go through sorting networks instead.
// One sorter serves all the leaves of a thread, so that its buffers stay in the cache.
class PacketSorter {
 public:
  explicit PacketSorter(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // Merges `held` and `fresh`, and empties both. Returns the lanes of the groups that are not
  // empty, in ascending order; they are valid until the next call. `Layout` is PortLanes or
  // NicLanes.
  template <typename Layout>
  std::span<const Lane> sort_packets(HeldLanes& held, Buffer<Packet>& fresh, Layout layout,
                                     TimeRange range, const StripeTable& stripes);

 private:
  template <typename Layout>
  struct Input {
    const HeldLanes* held;
    std::span<const Packet> fresh;
    Layout layout;
    TimeRange range;
    const StripeTable* stripes;
  };

  template <typename Layout>
  void list_groups(const HeldLanes& held, std::span<const Packet> fresh, Layout layout);
  template <typename Layout>
  void dispatch_sort(const Input<Layout>& input);
  template <typename Layout>
  [[gnu::always_inline]] inline void sort_by_counting(const Input<Layout>& input);
#if defined(SPRAY_TARGET_AVX512)
  template <typename Layout>
  [[SPRAY_TARGET_AVX2]] void sort_by_counting_avx2(const Input<Layout>& input) {
    sort_by_counting(input);
  }
#endif
  // Returns false, with `fresh` unchanged, if the counting sorts suit the input better.
  bool try_sort_with_networks(const HeldLanes& held, Buffer<Packet>& fresh, NicLanes layout,
                              TimeRange range, const StripeTable& stripes);
  template <std::uint32_t kGroupSize>
  void lay_out_lanes(const HeldLanes& held, OrderKey begin_key);
  [[gnu::always_inline]] inline std::span<const Packet> sort_by_time(
      std::span<const Packet> packets, TimeRange range);
  template <typename Layout>
  [[gnu::always_inline]] inline void insert_in_lanes(std::span<const Packet> packets, Layout layout,
                                                     const StripeTable& stripes);
  void sort_unordered_lanes(const StripeTable& stripes);

  InstructionSet instruction_set_;
  Buffer<std::uint32_t> bucket_offsets_;
  Buffer<std::uint32_t> held_counts_;   // By lane; all zero between calls.
  Buffer<std::uint32_t> fresh_counts_;  // The same.
  Buffer<std::uint32_t> groups_;        // The first lane of each that is not empty.
  Buffer<Packet*> lane_ends_;
  Buffer<Packet> by_time_;
  Buffer<Packet> by_lane_;
  Buffer<Lane> lanes_;
  Buffer<std::span<const Packet>> prefixes_;  // As in MatrixSort.
  Buffer<std::uint32_t> unordered_lanes_;
  LaneMatrix matrix_;
};

}  // namespace spray::fabric
