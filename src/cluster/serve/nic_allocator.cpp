#include "cluster/serve/nic_allocator.hpp"

#include <algorithm>
#include <numeric>
#include <tuple>

namespace spray::serve {

NicAllocator::NicAllocator(const Topology& topology)
    : nics_(topology.get_config().get_nic_count()), ranks_(nics_.size()) {
  std::iota(nics_.begin(), nics_.end(), 0);
  std::ranges::sort(nics_, {}, [&](NicId nic) {
    const NicLocation& location = topology.get_location(nic);
    return std::tuple(nic % topology.get_config().nics_per_host, location.index, location.leaf);
  });
  for (std::uint32_t rank = 0; rank < nics_.size(); ++rank) {
    ranks_[nics_[rank]] = rank;
    free_ranks_.insert(free_ranks_.end(), rank);
  }
}

std::optional<NicId> NicAllocator::find_free_nic() const {
  return free_ranks_.empty() ? std::nullopt : std::optional(nics_[*free_ranks_.begin()]);
}

}  // namespace spray::serve
