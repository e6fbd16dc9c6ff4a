#include "fabric/packet_sorter.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/prefetch.hpp"

namespace spray::fabric {
namespace {

// Below one packet for this many lanes, a scan of all lanes costs more than a comparison sort.
constexpr std::size_t kLanesPerSparsePacket = 16;
constexpr std::size_t kMaxBucketCount = 2048;
// A lane with a packet further than this from its position is sorted by comparison afterwards.
constexpr int kMaxInsertionDistance = 16;

// The keys before and after a lane are this far from the time range.
constexpr OrderKey kSentinelDistance = OrderKey{1} << 62;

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

// Calls `visit` with each of `packets`. On the way it loads as many packets from `output` on, in
// address order, which a later pass writes at random.
template <typename Visitor>
[[gnu::always_inline]] inline void visit_packets(std::span<const Packet> packets,
                                                 const Packet* output, Visitor visit) {
  constexpr std::size_t kLineSize = kCacheLineSize / sizeof(Packet);
  const Packet* packet = packets.data();
  for (const Packet* const end = packet + packets.size() / kLineSize * kLineSize; packet != end;
       packet += kLineSize, output += kLineSize) {
    prefetch_ahead(packet);
    prefetch_line(output);
    for (std::size_t index = 0; index < kLineSize; ++index) {
      visit(packet[index]);
    }
  }
  std::for_each(packet, packets.data() + packets.size(), visit);
}

}  // namespace

template <typename Layout>
std::span<const Lane> PacketSorter::sort_packets(Buffer<Packet>& held, Buffer<Packet>& fresh,
                                                 Layout layout, TimeRange range,
                                                 const StripeTable& stripes) {
  const std::size_t packet_count = held.size() + fresh.size();
  const std::size_t max_used_count = std::min<std::size_t>(packet_count, layout.lane_count);
  by_lane_.resize(packet_count + 2 * max_used_count + kCopyBlockSize);
  lane_sizes_.resize(layout.lane_count);
  lane_ends_.resize(layout.lane_count);
  std::uint32_t* const lane_sizes = lane_sizes_.begin();
  visit_packets(held, by_lane_.end() - held.size(),
                [=](const Packet& packet) { ++lane_sizes[layout.get_lane(packet)]; });
  sort_by_time(fresh, layout, range);

  lanes_.clear();
  Lane* lane = lanes_.reserve_tail(max_used_count + 1);
  if (packet_count * kLanesPerSparsePacket < layout.lane_count) {
    list_sparse_lanes(held, fresh, layout);
  } else {
    for (std::uint32_t index = 0; index < layout.lane_count; ++index) {
      lane->index = index;
      lane += lane_sizes[index] != 0 ? 1 : 0;
    }
    lanes_.set_end(lane);
  }
  lay_out_lanes(make_order_key(range.begin, 0));
  sort_by_lane(held, layout, stripes);
  held.clear();
  fresh.clear();
  return lanes_;
}

// Fills `by_time_`, and adds the packets to `lane_sizes_`.
template <typename Layout>
void PacketSorter::sort_by_time(std::span<const Packet> packets, Layout layout, TimeRange range) {
  const auto duration = static_cast<std::uint64_t>(range.duration.count());
  const int time_shift = static_cast<int>(
      std::bit_width(duration / std::clamp<std::size_t>(packets.size() / 2, 1, kMaxBucketCount)));
  const std::uint64_t last_bucket = (duration >> time_shift) + 1;
  const auto get_bucket = [begin_key = make_order_key(range.begin, 0), last_bucket,
                           shift = time_shift + kSaltBitCount](const Packet& packet) {
    return std::min((packet.key - begin_key) >> shift, last_bucket);
  };

  bucket_offsets_.resize(last_bucket + 1);
  std::ranges::fill(bucket_offsets_, 0);
  by_time_.resize(packets.size());
  std::uint32_t* const bucket_offsets = bucket_offsets_.begin();
  std::uint32_t* const lane_sizes = lane_sizes_.begin();
  Packet* const by_time = by_time_.begin();
  visit_packets(packets, by_time, [=](const Packet& packet) {
    const std::uint32_t lane = layout.get_lane(packet);
    ++bucket_offsets[get_bucket(packet)];
    ++lane_sizes[lane];
  });
  std::exclusive_scan(bucket_offsets, bucket_offsets_.end(), bucket_offsets, 0U);
  visit_packets(packets, by_lane_.begin(), [=](const Packet& packet) {
    by_time[bucket_offsets[get_bucket(packet)]++] = packet;
  });
}

template <typename Layout>
void PacketSorter::list_sparse_lanes(std::span<const Packet> held, std::span<const Packet> fresh,
                                     Layout layout) {
  for (const std::span<const Packet> packets : {held, fresh}) {
    for (const Packet& packet : packets) {
      lanes_.push_back({.index = layout.get_lane(packet), .count = 0, .packets = nullptr});
    }
  }
  std::ranges::sort(lanes_, {}, &Lane::index);
  lanes_.set_end(std::ranges::unique(lanes_, {}, &Lane::index).begin());
}

void PacketSorter::lay_out_lanes(OrderKey begin_key) {
  Packet* position = by_lane_.begin();
  for (Lane& lane : lanes_) {
    lane.count = std::exchange(lane_sizes_[lane.index], 0);
    (position++)->key = begin_key - kSentinelDistance;
    lane.packets = position;
    lane_ends_[lane.index] = position;
    position += lane.count;
    (position++)->key = begin_key + kSentinelDistance;
  }
}

template <typename Layout>
void PacketSorter::sort_by_lane(std::span<const Packet> held, Layout layout,
                                const StripeTable& stripes) {
  Packet** const lane_ends = lane_ends_.begin();
  for (const Packet& packet : held) {
    *lane_ends[layout.get_lane(packet)]++ = packet;
  }
  unordered_lanes_.clear();
  for (const Packet& packet : by_time_) {
    Packet* const position = lane_ends[layout.get_lane(packet)]++;
    const bool is_in_order = is_key_lower(position[-1].key, packet.key);
    *position = packet;
    if (!is_in_order && !insert_packet(position, stripes)) [[unlikely]] {
      unordered_lanes_.push_back(layout.get_lane(packet));
    }
  }

  std::ranges::sort(unordered_lanes_);
  unordered_lanes_.set_end(std::ranges::unique(unordered_lanes_).begin());
  for (const std::uint32_t index : unordered_lanes_) {
    const std::uint32_t count = std::ranges::lower_bound(lanes_, index, {}, &Lane::index)->count;
    std::stable_sort(lane_ends[index] - count, lane_ends[index],
                     [&](const Packet& left, const Packet& right) {
                       return arrives_earlier(left, right, stripes);
                     });
  }
}

template std::span<const Lane> PacketSorter::sort_packets(Buffer<Packet>&, Buffer<Packet>&,
                                                          PortLanes, TimeRange, const StripeTable&);
template std::span<const Lane> PacketSorter::sort_packets(Buffer<Packet>&, Buffer<Packet>&,
                                                          NicLanes, TimeRange, const StripeTable&);

}  // namespace spray::fabric
