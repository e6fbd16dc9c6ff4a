#pragma once

#include <cstdint>
#include <vector>

#include "scenario/scenario.hpp"
#include "sim/workload/peer_layout.hpp"

namespace spray::workload {

// The size distribution of one traffic block: fixed or log-uniform, times the Zipf weight of the
// destination host. Draws use IEEE basic operations alone, so every processor gives the same size.
class WriteSizes {
 public:
  WriteSizes(const TrafficBlock& block, const PeerLayout& layout, std::uint64_t seed);

  // The size of write `ordinal` of `edge`. A collective sends one chunk of its buffer in each
  // round.
  [[nodiscard]] std::uint64_t draw_size(std::uint64_t step, const PeerLayout& layout,
                                        const PeerEdge& edge, std::uint32_t ordinal) const;

  // These require a block that is not a collective.
  [[nodiscard]] double get_mean_size() const;
  [[nodiscard]] double compute_mean_packet_count(std::uint32_t mtu) const;

 private:
  [[nodiscard]] bool is_fixed() const {
    return min_size_ == max_size_ && full_group_weights_.empty();
  }

  bool is_collective_;
  bool is_transposed_;  // Each write has the size that is drawn for the opposite direction.
  std::uint64_t seed_;
  std::uint64_t min_size_;
  std::uint64_t max_size_;
  double log_ratio_ = 0.0;  // ln(max_size_ / min_size_).
  // Zipf weights by rank, with mean 1. Empty without skew.
  std::vector<double> full_group_weights_;
  std::vector<double> last_group_weights_;
};

// Data packets of a write of `size` bytes; a 0-byte write has one.
constexpr std::uint64_t count_packets(std::uint64_t size, std::uint32_t mtu) {
  return size == 0 ? 1 : (size + mtu - 1) / mtu;
}

}  // namespace spray::workload
