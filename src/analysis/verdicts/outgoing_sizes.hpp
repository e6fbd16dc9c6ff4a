#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "analysis/metrics/leaf_context.hpp"

namespace spray::metrics {

// The payload bytes that each NIC sends in one step, as drawn. A NIC's are summed on first use.
// Thread-safe.
class OutgoingSizes {
 public:
  OutgoingSizes(const LeafContext& context, std::uint32_t step)
      : plan_(context.plan), step_(step), sizes_(context.scenario->fabric.get_nic_count()) {}

  [[nodiscard]] std::uint32_t get_step() const { return step_; }
  [[nodiscard]] std::uint64_t get_size(NicId nic) const;

 private:
  const workload::TrafficPlan* plan_;
  std::uint32_t step_;
  mutable std::vector<std::atomic<std::uint64_t>> sizes_;  // One more than the size; 0 if unknown.
};

// Lets the leaves of one run share the OutgoingSizes of the current step. Thread-safe.
class OutgoingSizesCache {
 public:
  [[nodiscard]] std::shared_ptr<const OutgoingSizes> get_sizes(const LeafContext& context,
                                                               std::uint32_t step) const;

 private:
  mutable std::mutex mutex_;
  mutable std::shared_ptr<const OutgoingSizes> sizes_;
};

}  // namespace spray::metrics
