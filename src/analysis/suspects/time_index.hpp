#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/units.hpp"

namespace spray::suspects {

// Ascending times, in about as many buckets of equal duration, so that a search covers one bucket.
class TimeIndex {
 public:
  TimeIndex() = default;
  explicit TimeIndex(std::vector<Picoseconds> times) : times_(std::move(times)) {
    if (times_.empty()) {
      return;
    }
    shift_ = static_cast<int>(std::bit_width(
        static_cast<std::uint64_t>((times_.back() - times_.front()).count()) / times_.size()));
    for (std::uint32_t index = 0; index < times_.size(); ++index) {
      offsets_.resize(get_bucket(times_[index]) + 1, index);
    }
    offsets_.push_back(static_cast<std::uint32_t>(times_.size()));
  }

  [[nodiscard]] std::size_t get_size() const { return times_.size(); }
  [[nodiscard]] std::uint32_t count_before(Picoseconds time) const {
    if (times_.empty() || time <= times_.front()) {
      return 0;
    }
    const std::size_t bucket = get_bucket(std::min(time, times_.back()));
    return static_cast<std::uint32_t>(std::lower_bound(times_.begin() + offsets_[bucket],
                                                       times_.begin() + offsets_[bucket + 1],
                                                       time) -
                                      times_.begin());
  }

 private:
  [[nodiscard]] std::size_t get_bucket(Picoseconds time) const {
    return static_cast<std::size_t>((time - times_.front()).count() >> shift_);
  }

  std::vector<Picoseconds> times_;
  std::vector<std::uint32_t> offsets_;  // By bucket, into `times_`.
  int shift_ = 0;
};

}  // namespace spray::suspects
