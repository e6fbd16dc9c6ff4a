#include "sim/fabric/packet_sorter.hpp"

#include <algorithm>
#include <cstring>
#include <type_traits>
#include <utility>

#include "base/instruction_set.hpp"
#include "base/prefetch.hpp"
#include "sim/fabric/matrix_sort.hpp"

namespace spray::fabric {
namespace {

// Below one packet for this many lanes, a scan of all lanes costs more than a comparison sort.
constexpr std::size_t kLanesPerSparsePacket = 16;
constexpr std::size_t kMaxBucketCount = 2048;
// A lane with a packet further than this from its position is sorted by comparison afterwards.
constexpr int kMaxInsertionDistance = 16;

// Moves `*position` towards the front of its lane. Returns false if it is still out of order.
[[gnu::noinline]] bool insert_packet(Packet* position, const StripeTable& stripes) {
  const Packet packet = *position;
  int distance = 0;
  for (; distance < kMaxInsertionDistance && arrives_earlier(packet, position[-1], stripes);
       ++distance, --position) {
    *position = position[-1];
  }
  *position = packet;
  return distance < kMaxInsertionDistance;
}

// Replaces each of `counts` by `offset` plus the counts before it. Returns the next offset.
inline std::uint32_t convert_to_offsets(std::span<std::uint32_t> counts, std::uint32_t offset) {
  using Vector [[gnu::vector_size(16)]] = std::uint32_t;
  Vector offsets = Vector{} + offset;
  for (; counts.size() >= 4; counts = counts.subspan(4)) {
    Vector values;
    std::memcpy(&values, counts.data(), sizeof(values));
    Vector sums = values + __builtin_shufflevector(Vector{}, values, 3, 4, 5, 6);
    sums += __builtin_shufflevector(Vector{}, sums, 2, 3, 4, 5) + offsets;
    values = sums - values;
    std::memcpy(counts.data(), &values, sizeof(values));
    offsets = __builtin_shufflevector(sums, sums, 3, 3, 3, 3);
  }
  offset = offsets[0];
  for (std::uint32_t& count : counts) {
    offset += std::exchange(count, offset);
  }
  return offset;
}

}  // namespace

template <typename Layout>
std::span<const Lane> PacketSorter::sort_packets(HeldLanes& held, Buffer<Packet>& fresh,
                                                 Layout layout, TimeRange range,
                                                 const StripeTable& stripes) {
  if constexpr (std::is_same_v<Layout, NicLanes>) {
    if (try_sort_with_networks(held, fresh, layout, range, stripes)) {
      held.clear();
      fresh.clear();
      return lanes_;
    }
  }
  list_groups(held, fresh, layout);
  by_lane_.resize(held.get_packets().size() + fresh.size() +
                  2 * (Layout::kGroupSize * groups_.size() + kLanePadding));
  lane_ends_.resize(layout.lane_count);
  dispatch_sort<Layout>({&held, fresh, layout, range, &stripes});
  held.clear();
  fresh.clear();
  return lanes_;
}

template <typename Layout>
void PacketSorter::dispatch_sort(const Input<Layout>& input) {
#if defined(SPRAY_TARGET_AVX512)
  if (instruction_set_ >= InstructionSet::kAvx2) {
    sort_by_counting_avx2(input);
    return;
  }
#endif
  sort_by_counting(input);
}

template <typename Layout>
void PacketSorter::sort_by_counting(const Input<Layout>& input) {
  lay_out_lanes<Layout::kGroupSize>(*input.held, make_order_key(input.range.begin, 0));
  insert_in_lanes(input.fresh.size() <= kMaxInsertionDistance
                      ? input.fresh
                      : sort_by_time(input.fresh, input.range),
                  input.layout, *input.stripes);
}

bool PacketSorter::try_sort_with_networks(const HeldLanes& held, Buffer<Packet>& fresh,
                                          NicLanes layout, TimeRange range,
                                          const StripeTable& stripes) {
  // A network costs as much for an empty lane as for the longest one beside it. Lanes vary, so
  // their mean must be well below the limit.
  const std::size_t fresh_count = fresh.size();
  if (instruction_set_ < InstructionSet::kAvx2 || fresh_count < 4 * layout.lane_count ||
      fresh_count > layout.lane_count * LaneMatrix::kMaxRowCount * 3 / 4) {
    return false;
  }
  prefetch_elements(held.get_packets());
  by_lane_.resize(fresh_count + held.get_packets().size() + 2 * (layout.lane_count + kLanePadding));
  prefixes_.resize(layout.lane_count);
  std::ranges::fill(prefixes_, std::span<const Packet>());
  const Packet* end = held.get_packets().data();
  for (const HeldLanes::Segment& segment : held.get_segments()) {
    const Packet* const begin = std::exchange(end, end + segment.count);
    // Fresh packets can overtake the held ones that are in the time range.
    const Packet* const later = std::find_if(begin, end, [&](const Packet& packet) {
      return !is_key_lower(packet.key, make_order_key(range.begin, 0));
    });
    prefixes_[segment.lane] = {begin, later};
    fresh.set_end(copy_packet_blocks<HeldLanes::kMaxBlockSize>(
        {later, end}, fresh.reserve_tail(segment.count + HeldLanes::kMaxBlockSize)));
  }
  lanes_.clear();
  unordered_lanes_.clear();
  if (!try_sort_in_matrix(instruction_set_,
                          {&fresh, prefixes_.begin(), layout, range, &matrix_,
                           by_lane_.begin() + kLanePadding, &lanes_, &unordered_lanes_})) {
    fresh.resize(fresh_count);
    return false;
  }
  sort_unordered_lanes(stripes);
  return true;
}

// Fills `held_counts_`, `fresh_counts_` and `groups_`.
template <typename Layout>
void PacketSorter::list_groups(const HeldLanes& held, std::span<const Packet> fresh,
                               Layout layout) {
  held_counts_.resize(layout.lane_count);
  fresh_counts_.resize(layout.lane_count);
  std::uint32_t* const held_counts = held_counts_.begin();
  std::uint32_t* const fresh_counts = fresh_counts_.begin();
  for (const HeldLanes::Segment& segment : held.get_segments()) {
    held_counts[segment.lane] = segment.count;
  }
  visit_packets(fresh, [=](const Packet& packet) { ++fresh_counts[layout.get_lane(packet)]; });

  constexpr std::uint32_t kGroupSize = Layout::kGroupSize;
  groups_.clear();
  if ((held.get_segments().size() + fresh.size()) * kLanesPerSparsePacket >= layout.lane_count) {
    std::uint32_t* group = groups_.reserve_tail(layout.lane_count + 1);
    for (std::uint32_t first_lane = 0; first_lane < layout.lane_count; first_lane += kGroupSize) {
      std::uint32_t counts = 0;
      for (std::size_t lane = first_lane; lane < std::size_t{first_lane} + kGroupSize; ++lane) {
        counts |= held_counts[lane] | fresh_counts[lane];
      }
      *group = first_lane;
      group += counts != 0 ? 1 : 0;
    }
    groups_.set_end(group);
    return;
  }
  for (const HeldLanes::Segment& segment : held.get_segments()) {
    groups_.push_back(segment.lane & -kGroupSize);
  }
  for (const Packet& packet : fresh) {
    groups_.push_back(layout.get_lane(packet) & -kGroupSize);
  }
  std::ranges::sort(groups_);
  groups_.set_end(std::ranges::unique(groups_).begin());
}

// Puts each lane's held packets in `by_lane_`, and points `lane_ends_` at the room after them.
template <std::uint32_t kGroupSize>
[[gnu::always_inline]] inline void PacketSorter::lay_out_lanes(const HeldLanes& held,
                                                               OrderKey begin_key) {
  std::uint32_t* const held_counts = held_counts_.begin();
  std::uint32_t* const fresh_counts = fresh_counts_.begin();
  Packet** const lane_ends = lane_ends_.begin();
  lanes_.resize(kGroupSize * groups_.size());
  Lane* lane = lanes_.begin();
  // Even a copy of no packets reads a block.
  const Packet* held_packet =
      held.get_packets().empty() ? by_lane_.begin() : held.get_packets().data();
  Packet* position = by_lane_.begin() + kLanePadding;
  for (const std::uint32_t first_lane : groups_) {
#pragma GCC unroll 2
    for (std::uint32_t offset = 0; offset < kGroupSize; ++offset) {
      const std::size_t index = std::size_t{first_lane} + offset;
      const std::uint32_t held_count = std::exchange(held_counts[index], 0);
      const std::uint32_t fresh_count = std::exchange(fresh_counts[index], 0);
      (position++)->key = begin_key - kSentinelDistance;
      *lane++ = {first_lane + offset, held_count + fresh_count, position};
      position =
          offset + 1 < kGroupSize
              ? copy_packet_blocks<HeldLanes::kMinBlockSize>({held_packet, held_count}, position)
              : copy_packet_blocks<HeldLanes::kMaxBlockSize>({held_packet, held_count}, position);
      held_packet += held_count;
      lane_ends[index] = position;
      position += fresh_count;
      (position++)->key = begin_key + kSentinelDistance;
    }
  }
}

// The buckets form a ring, so that a bucket's index is a bit field of the key. A packet outside
// `range` wraps around. The result is valid until the next call.
std::span<const Packet> PacketSorter::sort_by_time(std::span<const Packet> packets,
                                                   TimeRange range) {
  const auto duration = static_cast<std::uint64_t>(range.duration.count());
  const int time_shift = static_cast<int>(
      std::bit_width(duration / std::clamp<std::size_t>(packets.size() / 2, 1, kMaxBucketCount)));
  const std::size_t bucket_count = std::bit_ceil((duration >> time_shift) + 2);
  const auto get_bucket = [mask = bucket_count - 1, shift = time_shift + kSaltBitCount](
                              OrderKey key) { return key >> shift & mask; };

  bucket_offsets_.resize(bucket_count);
  std::ranges::fill(bucket_offsets_, 0);
  by_time_.resize(packets.size());
  std::uint32_t* const offsets = bucket_offsets_.begin();
  visit_packets(packets, [=](const Packet& packet) { ++offsets[get_bucket(packet.key)]; });
  std::uint32_t* const first_bucket = offsets + get_bucket(make_order_key(range.begin, 0));
  convert_to_offsets({offsets, first_bucket},
                     convert_to_offsets({first_bucket, bucket_offsets_.end()}, 0));
  visit_packets(packets, [=, by_time = by_time_.begin()](const Packet& packet) {
    by_time[offsets[get_bucket(packet.key)]++] = packet;
  });
  return by_time_;
}

// Appends `packets`, which are few or nearly in order, to their lanes.
template <typename Layout>
void PacketSorter::insert_in_lanes(std::span<const Packet> packets, Layout layout,
                                   const StripeTable& stripes) {
  Packet** const lane_ends = lane_ends_.begin();
  unordered_lanes_.clear();
  visit_packets(packets, [&, layout, lane_ends](const Packet& packet) {
    Packet* const position = lane_ends[layout.get_lane(packet)]++;
    const bool is_in_order = is_key_lower(position[-1].key, packet.key);
    *position = packet;
    if (!is_in_order && !insert_packet(position, stripes)) [[unlikely]] {
      unordered_lanes_.push_back(layout.get_lane(packet));
    }
  });
  if (!unordered_lanes_.empty()) {
    sort_unordered_lanes(stripes);
  }
}

void PacketSorter::sort_unordered_lanes(const StripeTable& stripes) {
  std::ranges::sort(unordered_lanes_);
  unordered_lanes_.set_end(std::ranges::unique(unordered_lanes_).begin());
  for (const std::uint32_t index : unordered_lanes_) {
    const Lane& lane = *std::ranges::lower_bound(lanes_, index, {}, &Lane::index);
    std::stable_sort(lane.packets, lane.packets + lane.count,
                     [&](const Packet& left, const Packet& right) {
                       return arrives_earlier(left, right, stripes);
                     });
  }
}

template std::span<const Lane> PacketSorter::sort_packets(HeldLanes&, Buffer<Packet>&, PortLanes,
                                                          TimeRange, const StripeTable&);
template std::span<const Lane> PacketSorter::sort_packets(HeldLanes&, Buffer<Packet>&, NicLanes,
                                                          TimeRange, const StripeTable&);

}  // namespace spray::fabric
