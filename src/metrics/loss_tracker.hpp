#pragma once

#include <cstdint>

#include "metrics/result_chunk.hpp"
#include "transport/packet.hpp"

namespace spray::metrics {

// Matches the data packets that faults destroyed with the later placement of their bytes.
class LossTracker {
 public:
  // Returns the number of losses that this adds: 0 for a copy of a loss that is already known.
  std::uint32_t add_loss(const transport::PacketHeader& header, std::uint32_t member_index,
                         std::uint32_t fault_index, Picoseconds loss_time);

  // Adds the repair time of each loss of the packet to `repair_times`, and returns their number.
  std::uint32_t repair_losses(const transport::PacketHeader& header, std::uint32_t member_index,
                              Picoseconds time, Histogram& repair_times);

  [[nodiscard]] WriteLosses get_write_losses(const WriteRecord& record) const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(fault_indexes_, write_losses_);
  }

 private:
  struct PacketKey {
    NicId destination;
    NicId source;
    std::uint32_t incarnation;
    std::uint32_t sequence;

    auto operator<=>(const PacketKey&) const = default;
  };

  struct LossKey {
    PacketKey packet;
    Picoseconds loss_time;

    auto operator<=>(const LossKey&) const = default;
  };

  static PacketKey make_key(const transport::PacketHeader& header, std::uint32_t member_index) {
    return {header.destination, header.source, header.incarnation, header.sequence + member_index};
  }

  KeyedTable<LossKey, std::uint32_t> fault_indexes_;  // Of the losses not yet repaired.
  KeyedTable<PacketKey, WriteLosses> write_losses_;   // By the write's first packet.
};

}  // namespace spray::metrics
