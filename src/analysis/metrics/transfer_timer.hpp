#pragma once

#include <cstdint>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/result_chunk.hpp"

namespace spray::metrics {

// Measures, at the senders of one leaf, the time and the payload that a block's bandwidths refer
// to, as docs/outputs.md defines them. The results of a block with a failed write have no meaning.
class TransferTimer {
 public:
  explicit TransferTimer(const LeafContext& context);

  void record_post(std::uint32_t nic_index, const workload::PlannedWrite& write, Picoseconds time);
  void record_completion(std::uint32_t nic_index, std::uint32_t outgoing_index, Picoseconds time);
  void end_step(KeyedTable<std::uint32_t, TransferTime>& times);

  // Includes the NIC's share of the step's TransferTime::rings.
  static std::uint64_t estimate_memory_size(const workload::TrafficPlan& plan, NicId nic) {
    return plan.get_segments(nic).size() * 2 * sizeof(Activity);
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(activities_);
  }

 private:
  // One NIC's outgoing writes in one block.
  struct Activity {
    Picoseconds first_post_time = kNever;
    Picoseconds last_completion_time{0};
    Picoseconds idle_duration{0};  // Without an open write, between those two.
    std::uint64_t open_count = 0;
    std::uint64_t posted_size = 0;
  };

  Activity& get_activity(std::uint32_t nic_index, std::uint32_t outgoing_index);

  LeafContext context_;
  std::vector<std::vector<Activity>> activities_;  // By NIC, then by segment.
};

}  // namespace spray::metrics
