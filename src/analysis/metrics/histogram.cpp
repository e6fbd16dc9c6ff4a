#include "analysis/metrics/histogram.hpp"

#include <algorithm>
#include <bit>

namespace spray::metrics {
namespace {

// Each power of two has 2^kMantissaBits buckets; smaller values have one bucket each.
constexpr int kMantissaBits = 8;

std::uint32_t get_bucket_index(std::uint64_t value) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - kMantissaBits - 1);
  return static_cast<std::uint32_t>((static_cast<std::uint64_t>(shift) << kMantissaBits) +
                                    (value >> shift));
}

Picoseconds get_upper_bound(std::uint32_t index) {
  const std::uint32_t shift = std::max(1U, index >> kMantissaBits) - 1;
  const std::uint64_t mantissa = index - (shift << kMantissaBits);
  return Picoseconds{static_cast<std::int64_t>(((mantissa + 1) << shift) - 1)};
}

}  // namespace

void Histogram::add_value(Picoseconds value) {
  add_to_bucket(get_bucket_index(static_cast<std::uint64_t>(value.count())), 1);
  maximum_ = std::max(maximum_, value);
}

void Histogram::merge(const Histogram& other) {
  for (std::uint32_t offset = 0; offset < other.counts_.size(); ++offset) {
    add_to_bucket(other.first_index_ + offset, other.counts_[offset]);
  }
  maximum_ = std::max(maximum_, other.maximum_);
}

std::optional<Picoseconds> Histogram::get_percentile(std::uint32_t percent) const {
  const std::uint64_t rank = (total_count_ * percent + 99) / 100;
  std::uint64_t cumulative_count = 0;
  for (const Bucket& bucket : get_buckets()) {
    cumulative_count += bucket.count;
    if (cumulative_count >= rank) {
      return bucket.upper_bound;
    }
  }
  return std::nullopt;
}

std::vector<Histogram::Bucket> Histogram::get_buckets() const {
  std::vector<Bucket> buckets;
  for (std::uint32_t offset = 0; offset < counts_.size(); ++offset) {
    if (counts_[offset] != 0) {
      buckets.push_back(
          {std::min(get_upper_bound(first_index_ + offset), maximum_), counts_[offset]});
    }
  }
  return buckets;
}

void Histogram::add_to_bucket(std::uint32_t index, std::uint64_t count) {
  if (counts_.empty()) {
    first_index_ = index;
  }
  if (index < first_index_) {
    counts_.insert(counts_.begin(), first_index_ - index, 0);
    first_index_ = index;
  }
  if (index - first_index_ >= counts_.size()) {
    counts_.resize(index - first_index_ + 1);
  }
  counts_[index - first_index_] += count;
  total_count_ += count;
}

}  // namespace spray::metrics
