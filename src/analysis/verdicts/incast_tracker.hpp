#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/index_set.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"
#include "transport/packet.hpp"

namespace spray::metrics {

// Measures promise 4 at the receivers of incast blocks on one leaf, as verdicts/README.md defines
// it.
class IncastTracker {
 public:
  explicit IncastTracker(const LeafContext& context);

  [[nodiscard]] bool is_receiver(NicId nic) const { return receivers_.contains(nic); }

  // These take every first placement and every write whose destination is_receiver.
  void record_placement(const transport::PacketHeader& header, Picoseconds time);
  void record_write(const WriteRecord& record) {
    receivers_[record.destination].connections[record.source].writes.push_back(record);
  }

  // Adds how long each incast block had an open write. Call before end_step.
  void add_transfer_times(KeyedTable<std::uint32_t, TransferTime>& times) const;
  void end_step(Totals& totals);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(receivers_);
  }

  // The time between two consecutive placements on a connection.
  struct Gap {
    Picoseconds start{0};
    Picoseconds end{0};

    [[nodiscard]] Picoseconds get_duration() const { return end - start; }
  };

  struct Connection {
    Picoseconds last_placement_time = kUnset;
    // In time order: those that end in a write's first placement, the longest between two of
    // those, and all that can exceed the limit of a stall.
    std::vector<Gap> gaps;
    bool can_replace_last_gap = false;
    std::vector<WriteRecord> writes;

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(last_placement_time, gaps, can_replace_last_gap, writes);
    }
  };

  struct Receiver {
    IndexSet started_writes;
    HashedTable<NicId, Connection> connections;  // By source.

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(started_writes, connections);
    }
  };

 private:
  LeafContext context_;
  KeyedTable<NicId, Receiver> receivers_;
};

}  // namespace spray::metrics
