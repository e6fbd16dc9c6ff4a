#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "analysis/metrics/packet_key.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "base/prefetch.hpp"
#include "transport/packet.hpp"

namespace spray::metrics {

// Matches the data packets that faults destroyed with the later placement of their bytes.
class LossTracker {
 public:
  // Returns false if the packet is already missing; its first loss counts.
  bool add_loss(const transport::PacketHeader& header, std::uint32_t member_index,
                std::uint32_t fault_index, Picoseconds loss_time);

  // If the packet is missing, adds its repair time to `repair_times` and returns it.
  // Requires an earlier add_loss.
  std::optional<FaultDelay> repair_loss(const transport::PacketHeader& header,
                                        std::uint32_t member_index, Picoseconds time,
                                        Histogram& repair_times);

  // False only if no member of the stripe `header` is missing. Requires an earlier add_loss.
  [[nodiscard]] bool may_have_loss(const transport::PacketHeader& header) const;

  // Starts loading what repair_loss reads first. Requires an earlier add_loss.
  void prefetch_filter(const transport::PacketHeader& header) const {
    prefetch_line(&filter_counts_[get_filter_index(make_packet_key(header, 0))]);
  }

  // Scans the losses of the whole step.
  [[nodiscard]] WriteLosses get_write_losses(const WriteRecord& record) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(filter_counts_, missing_packets_, write_losses_);
  }

 private:
  struct Loss {
    Picoseconds time;
    std::uint64_t fault_index;

    auto operator<=>(const Loss&) const = default;
  };

  static std::size_t get_filter_index(const PacketKey& packet);

  // A counting filter over missing_packets_, which spares most placements a lookup there. Empty
  // until the first loss.
  std::vector<std::uint16_t> filter_counts_;
  HashedTable<PacketKey, Loss> missing_packets_;
  HashedTable<PacketKey, WriteLosses> write_losses_;  // By the write's first packet.
};

}  // namespace spray::metrics
