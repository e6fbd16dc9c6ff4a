#include "sim/nic/simulated_nic.hpp"

#include <vector>

namespace spray::nic {

std::uint32_t count_sources(const workload::TrafficPlan& plan, NicId nic) {
  std::vector<NicId> sources(plan.get_incoming_count(nic));
  for (std::uint32_t index = 0; index < sources.size(); ++index) {
    sources[index] = plan.get_incoming_write(0, nic, index).source;
  }
  std::ranges::sort(sources);
  return static_cast<std::uint32_t>(std::unique(sources.begin(), sources.end()) - sources.begin());
}

}  // namespace spray::nic
