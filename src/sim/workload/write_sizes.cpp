#include "sim/workload/write_sizes.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/hash.hpp"
#include "base/portable_math.hpp"
#include "scenario/graph/collective_algorithms.hpp"

namespace spray::workload {
namespace {

std::vector<double> compute_zipf_weights(std::uint32_t count, double exponent) {
  std::vector<double> weights(count);
  for (std::uint32_t rank = 0; rank < count; ++rank) {
    weights[rank] = compute_exp(-exponent * compute_log(rank + 1));
  }
  const double scale = count / std::accumulate(weights.begin(), weights.end(), 0.0);
  for (double& weight : weights) {
    weight *= scale;
  }
  return weights;
}

// A random permutation of [0, `count`) without a table: a Feistel network with cycle walking.
std::uint32_t permute_index(std::uint32_t index, std::uint32_t count, std::uint64_t seed) {
  constexpr int kRoundCount = 6;
  const int half_width = (static_cast<int>(std::bit_width(count - 1)) + 1) / 2;
  const std::uint32_t half_mask = (1U << half_width) - 1;
  while (true) {
    for (int round = 0; round < kRoundCount; ++round) {
      const std::uint32_t low = index & half_mask;
      const auto round_key = static_cast<std::uint32_t>(hash_values(seed, round, low));
      index = low << half_width | (((index >> half_width) ^ round_key) & half_mask);
    }
    if (index < count) {
      return index;
    }
  }
}

}  // namespace

WriteSizes::WriteSizes(const TrafficBlock& block, const PeerLayout& layout, std::uint64_t seed)
    : is_collective_(block.is_collective()),
      is_transposed_(block.is_transposed()),
      seed_(seed),
      min_size_(block.min_size),
      max_size_(block.max_size) {
  if (min_size_ != max_size_) {
    min_size_ = std::max<std::uint64_t>(min_size_, 1);
    log_ratio_ = compute_log(static_cast<double>(max_size_) / static_cast<double>(min_size_));
  }
  if (block.pattern == TrafficPattern::kAllToAll && block.skew != 0.0) {
    full_group_weights_ = compute_zipf_weights(layout.get_group(0).size, block.skew);
    last_group_weights_ =
        compute_zipf_weights(layout.get_group(layout.get_host_count() - 1).size, block.skew);
  }
}

std::uint64_t WriteSizes::draw_size(std::uint64_t step, const PeerLayout& layout,
                                    const PeerEdge& edge, std::uint32_t ordinal) const {
  if (is_collective_) {
    const HostGroup group = layout.get_group(edge.position);
    return RingSchedule::get_chunk_size(min_size_, group.size, edge.position - group.begin,
                                        ordinal);
  }
  if (is_fixed()) {
    return min_size_;
  }
  auto size = static_cast<double>(min_size_);
  if (min_size_ != max_size_) {
    const std::uint64_t draw =
        is_transposed_ ? hash_values(seed_, step, edge.destination, edge.source, ordinal)
                       : hash_values(seed_, step, edge.source, edge.destination, ordinal);
    size *= compute_exp(log_ratio_ * convert_to_unit_interval(draw));
  }
  if (!full_group_weights_.empty()) {
    const HostGroup group = layout.get_group(edge.position);
    const std::vector<double>& weights =
        group.size == full_group_weights_.size() ? full_group_weights_ : last_group_weights_;
    // Edge k of an all-to-all goes from rank r to rank r + 1 + k.
    const std::uint32_t destination = edge.position - group.begin;
    const std::uint32_t weighted_rank =
        is_transposed_ ? (destination + group.size - 1 - edge.outgoing_index) % group.size
                       : destination;
    size *=
        weights[permute_index(weighted_rank, group.size, hash_values(seed_, step, group.begin))];
  }
  return std::min(static_cast<std::uint64_t>(std::llround(size)), transport::kMaxWriteSize);
}

double WriteSizes::get_mean_size() const {
  return min_size_ == max_size_ ? static_cast<double>(min_size_)
                                : static_cast<double>(max_size_ - min_size_) / log_ratio_;
}

double WriteSizes::compute_mean_packet_count(std::uint32_t mtu) const {
  // The last packet of a write of random size is half full on average.
  return is_fixed() ? static_cast<double>(count_packets(min_size_, mtu))
                    : std::max(1.0, get_mean_size() / mtu + 0.5);
}

}  // namespace spray::workload
