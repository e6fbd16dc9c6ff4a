#include "analysis/verdicts/outgoing_sizes.hpp"

namespace spray::metrics {

std::uint64_t OutgoingSizes::get_size(NicId nic) const {
  std::uint64_t entry = sizes_[nic].load(std::memory_order_relaxed);
  if (entry == 0) {
    entry = 1;
    for (std::uint32_t index = 0; index < plan_->get_outgoing_count(nic); ++index) {
      const workload::PlannedWrite write = plan_->get_outgoing_write(step_, nic, index);
      entry += plan_->is_posted(step_, write.traffic_block) ? write.size : 0;
    }
    sizes_[nic].store(entry, std::memory_order_relaxed);
  }
  return entry - 1;
}

std::shared_ptr<const OutgoingSizes> OutgoingSizesCache::get_sizes(const LeafContext& context,
                                                                   std::uint32_t step) const {
  const std::scoped_lock lock(mutex_);
  if (sizes_ == nullptr || sizes_->get_step() != step) {
    sizes_ = std::make_shared<const OutgoingSizes>(context, step);
  }
  return sizes_;
}

}  // namespace spray::metrics
