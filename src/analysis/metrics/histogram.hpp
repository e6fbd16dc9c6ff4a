#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/units.hpp"

namespace spray::metrics {

// A distribution of durations in buckets of at most 0.4% relative width, with an exact maximum.
class Histogram {
 public:
  struct Bucket {
    Picoseconds upper_bound;  // Inclusive, and at most the maximum.
    std::uint64_t count;
  };

  // Requires `value` >= 0.
  void add_value(Picoseconds value);
  void merge(const Histogram& other);

  [[nodiscard]] std::uint64_t get_count() const { return total_count_; }
  // The upper bound of the bucket that holds the nearest-rank percentile; nothing if empty.
  // `percent` = 100 gives the exact maximum.
  [[nodiscard]] std::optional<Picoseconds> get_percentile(std::uint32_t percent) const;
  // The non-empty buckets, in ascending order.
  [[nodiscard]] std::vector<Bucket> get_buckets() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(first_index_, total_count_, maximum_, counts_);
  }

 private:
  void add_to_bucket(std::uint32_t index, std::uint64_t count);

  std::uint32_t first_index_ = 0;  // Bucket index of counts_[0].
  std::uint64_t total_count_ = 0;
  Picoseconds maximum_{0};
  std::vector<std::uint64_t> counts_;
};

}  // namespace spray::metrics
