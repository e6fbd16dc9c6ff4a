#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

#include "base/units.hpp"

namespace spray::metrics {

// The largest backlog over surviving capacity among the resources of a set of leaves. The default
// value is the identity of merge.
struct DrainSample {
  static constexpr std::size_t kPostAgeCount = 8;

  Picoseconds time{0};  // The sample holds from here on. 0 if no failure is being judged.
  Picoseconds drain_time{0};
  // A receiver's leaf learns of a post one window late. Entry i is the drain time of the incoming
  // backlogs with the newly noticed posts that precede `time` by at least i / kPostAgeCount round
  // trips; 0 if no post has that age. It is a lower bound from then until `time`.
  std::array<Picoseconds, kPostAgeCount> post_drain_times{};

  void merge(const DrainSample& other) {
    if (other.time > time) {
      post_drain_times = other.post_drain_times;
    } else if (other.time == time) {
      for (std::size_t age = 0; age < kPostAgeCount; ++age) {
        post_drain_times[age] = std::max(post_drain_times[age], other.post_drain_times[age]);
      }
    }
    time = std::max(time, other.time);
    drain_time = std::max(drain_time, other.drain_time);
  }
};

}  // namespace spray::metrics
