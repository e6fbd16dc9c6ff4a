#pragma once

#include "sim/fabric/leaf_links.hpp"

namespace spray::fabric {

// A drop fault on every link of a stage, such as that of a plane. The ports run as healthy ones,
// and only the packets that its draws hit take the path of a faulty link.
class BackgroundLoss {
 public:
  BackgroundLoss() = default;
  // Selects the first such fault of `faults`, which are those of one hop and plane in this window.
  // It must have no Crossing to record: those count only before its start and after its end.
  BackgroundLoss(const LeafLinks& links, FaultSpan faults) {
    for (const std::uint32_t index : faults) {
      const Fault& fault = links.network->faults.get_faults()[index];
      if (fault.kind == FaultKind::kDrop &&
          (fault.target == FaultTarget::kPlane || fault.target == FaultTarget::kLeaf) &&
          fault.start <= links.window_faults.begin && fault.end >= links.window_faults.end) {
        fault_index_ = index;
        max_draw_ = fault.probability < 0.5
                        ? static_cast<std::uint64_t>(fault.probability * 0x1p64) + (1U << 11)
                        : UINT64_MAX;
        return;
      }
    }
  }

  // kNoFault if there is none.
  [[nodiscard]] std::uint32_t get_fault_index() const { return fault_index_; }
  // False only if the fault spares the transmission that starts at `start`. `hash_offset` is
  // get_hash_offset of the link's seed.
  [[nodiscard]] bool may_hit(std::uint64_t hash_offset, Picoseconds start) const {
    return mix_bits(hash_offset + static_cast<std::uint64_t>(start.count())) <= max_draw_;
  }
  // For a vector form of may_hit.
  [[nodiscard]] std::uint64_t get_max_draw() const { return max_draw_; }

 private:
  std::uint32_t fault_index_ = kNoFault;
  std::uint64_t max_draw_ = 0;
};

}  // namespace spray::fabric
