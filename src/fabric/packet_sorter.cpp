#include "fabric/packet_sorter.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace spray::fabric {
namespace {

// Below one packet for this many lanes, the counting sorts would spend their time on empty lanes.
constexpr std::size_t kLanesPerSparsePacket = 16;
constexpr std::size_t kMaxBucketCount = 4096;
// A lane with a packet further than this from its position is sorted by comparison afterwards.
constexpr int kMaxInsertionDistance = 16;

// Less than the key of every packet: the value before the first packet of a lane.
constexpr OrderKey make_sentinel_key(Picoseconds horizon) {
  return make_order_key(horizon, 0) - (OrderKey{1} << 63) + 1;
}

bool arrives_earlier(const Packet& left, const Packet& right, const StripeTable& stripes) {
  return left.key != right.key ? is_key_lower(left.key, right.key)
                               : stripes.has_lower_content(left, right);
}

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

}  // namespace

std::span<const Lane> PacketSorter::sort_packets(Buffer<Packet>& held, Buffer<Packet>& fresh,
                                                 const LaneLayout& layout, Picoseconds horizon,
                                                 Picoseconds period, const StripeTable& stripes) {
  lanes_.clear();
  if ((held.size() + fresh.size()) * kLanesPerSparsePacket < layout.lane_count) {
    sort_by_comparison(held, fresh, layout, horizon, stripes);
  } else {
    sort_by_time(held, fresh, layout, horizon, period);
    sort_by_lane(layout, horizon, stripes);
  }
  fresh.clear();
  return lanes_;
}

// Fills `by_time_`, and `lane_offsets_` with the size of each lane.
void PacketSorter::sort_by_time(Buffer<Packet>& held, const Buffer<Packet>& fresh,
                                const LaneLayout& layout, Picoseconds horizon, Picoseconds period) {
  const std::size_t packet_count = held.size() + fresh.size();
  const auto period_size = static_cast<std::uint64_t>(period.count());
  const int time_shift = static_cast<int>(
      std::bit_width(period_size / std::clamp<std::size_t>(packet_count / 2, 1, kMaxBucketCount)));
  // Bucket 0 also takes every older packet, and `late_bucket` those from the horizon on.
  const auto late_bucket = static_cast<std::int64_t>(period_size >> time_shift) + 1;
  const OrderKey horizon_key = make_order_key(horizon, 0);
  const auto get_bucket = [=, shift = time_shift + kSaltBitCount](const Packet& packet) {
    const std::int64_t bucket = static_cast<std::int64_t>(packet.key - horizon_key) >> shift;
    return std::clamp<std::int64_t>(bucket + late_bucket, 0, late_bucket);
  };

  bucket_offsets_.resize(late_bucket + 1);
  lane_offsets_.resize(layout.lane_count);
  std::ranges::fill(bucket_offsets_, 0);
  std::ranges::fill(lane_offsets_, 0);
  std::uint32_t* const bucket_offsets = bucket_offsets_.begin();
  std::uint32_t* const lane_sizes = lane_offsets_.begin();
  const std::array<std::span<const Packet>, 2> sources = {held, fresh};
  for (const LaneLayout lanes = layout; const std::span<const Packet> source : sources) {
    for (const Packet& packet : source) {
      const std::int64_t bucket = get_bucket(packet);
      lane_sizes[lanes.get_lane(packet)] += bucket != late_bucket ? 1 : 0;
      ++bucket_offsets[bucket];
    }
  }
  std::exclusive_scan(bucket_offsets, bucket_offsets_.end(), bucket_offsets, 0U);

  const std::size_t early_count = bucket_offsets[late_bucket];
  by_time_.resize(packet_count);
  Packet* const by_time = by_time_.begin();
  for (const std::span<const Packet> source : sources) {
    for (const Packet& packet : source) {
      by_time[bucket_offsets[get_bucket(packet)]++] = packet;
    }
  }
  held.clear();
  held.append({by_time + early_count, by_time_.end()});
  by_time_.resize(early_count);
}

void PacketSorter::sort_by_lane(const LaneLayout& layout, Picoseconds horizon,
                                const StripeTable& stripes) {
  by_lane_.resize(by_time_.size() + std::min<std::size_t>(by_time_.size(), layout.lane_count) + 1);
  Packet* const by_lane = by_lane_.begin();
  std::uint32_t* const lane_offsets = lane_offsets_.begin();
  Lane* lane = lanes_.reserve_tail(layout.lane_count + 1);
  const OrderKey sentinel_key = make_sentinel_key(horizon);
  for (std::uint32_t index = 0, offset = 0, end = layout.lane_count; index < end; ++index) {
    const std::uint32_t count = lane_offsets[index];
    const std::uint32_t is_used = count != 0 ? 1 : 0;
    by_lane[offset].key = sentinel_key;
    lane_offsets[index] = offset + 1;
    *lane = {.index = index, .count = count, .packets = by_lane + offset + 1};
    lane += is_used;
    offset += count + is_used;
  }
  lanes_.set_end(lane);

  unordered_lanes_.clear();
  for (const LaneLayout lanes = layout; const Packet& packet : by_time_) {
    const std::uint32_t index = lanes.get_lane(packet);
    Packet* const position = by_lane + lane_offsets[index]++;
    const bool is_in_order = is_key_lower(position[-1].key, packet.key);
    *position = packet;
    if (!is_in_order && !insert_packet(position, stripes)) [[unlikely]] {
      unordered_lanes_.push_back(index);
    }
  }

  std::ranges::sort(unordered_lanes_);
  unordered_lanes_.set_end(std::unique(unordered_lanes_.begin(), unordered_lanes_.end()));
  for (const std::uint32_t index : unordered_lanes_) {
    const std::uint32_t count = std::ranges::lower_bound(lanes_, index, {}, &Lane::index)->count;
    Packet* const end = by_lane + lane_offsets[index];
    std::sort(end - count, end, [&](const Packet& left, const Packet& right) {
      return arrives_earlier(left, right, stripes);
    });
  }
}

void PacketSorter::sort_by_comparison(Buffer<Packet>& held, const Buffer<Packet>& fresh,
                                      const LaneLayout& layout, Picoseconds horizon,
                                      const StripeTable& stripes) {
  held.append(fresh);
  Packet* const early = std::partition(held.begin(), held.end(), [&](const Packet& packet) {
    return !is_key_lower(packet.key, make_order_key(horizon, 0));
  });
  by_lane_.clear();
  by_lane_.append({early, held.end()});
  held.set_end(early);
  std::ranges::sort(by_lane_, [&](const Packet& left, const Packet& right) {
    const std::uint32_t left_lane = layout.get_lane(left);
    const std::uint32_t right_lane = layout.get_lane(right);
    return left_lane != right_lane ? left_lane < right_lane : arrives_earlier(left, right, stripes);
  });
  for (const Packet& packet : by_lane_) {
    const std::uint32_t index = layout.get_lane(packet);
    if (lanes_.empty() || lanes_.end()[-1].index != index) {
      lanes_.push_back({.index = index, .count = 0, .packets = &packet});
    }
    ++lanes_.end()[-1].count;
  }
}

}  // namespace spray::fabric
