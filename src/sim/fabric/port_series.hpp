#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/units.hpp"
#include "sim/fabric/link.hpp"

namespace spray::fabric {

// What one watched switch port did in one output bin.
struct PortSample {
  std::int64_t bin = 0;
  std::uint64_t sent_size = 0;        // Wire bytes of the transmissions that start in the bin.
  std::uint32_t peak_queue_size = 0;  // In the data class.
  std::uint32_t marked_count = 0;     // That had no mark before.
  std::uint32_t trimmed_count = 0;
  std::uint32_t dropped_count = 0;  // By a full buffer, of any class.
};

// The bins in which a packet arrived at the port or left it, since the start of the run.
struct PortSeries {
  Link link{};
  std::vector<PortSample> samples{};

  // A packet that waited at a stage's horizon arrives again, at its old time. That counts towards
  // the latest bin, whose queue still has it.
  PortSample& get_sample(Picoseconds time, Picoseconds bin_width) {
    if (const std::int64_t bin = time / bin_width; samples.empty() || bin > samples.back().bin) {
      samples.push_back({.bin = bin});
    }
    return samples.back();
  }

  // A queue that has lost packets was full, whatever the last bytes of its peak.
  [[nodiscard]] auto compute_depth() const {
    std::uint32_t peak_size = 0;
    std::uint64_t lost_count = 0;
    std::uint64_t marked_count = 0;
    for (const PortSample& sample : samples) {
      peak_size = std::max(peak_size, sample.peak_queue_size);
      lost_count += std::uint64_t{sample.trimmed_count} + sample.dropped_count;
      marked_count += sample.marked_count;
    }
    return std::tuple(lost_count, peak_size, marked_count);
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(link.hop, link.plane, link.leaf, link.peer, link.pod, link.core, samples);
  }
};

// Sorts `ports`, the deepest queue first, and keeps at most `count`, or all if that is 0.
void keep_deepest_ports(std::vector<PortSeries>& ports, std::size_t count);

}  // namespace spray::fabric
