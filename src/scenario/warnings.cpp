#include "scenario/warnings.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "scenario/quantity.hpp"

namespace spray {

std::vector<std::string> find_warnings(const Scenario& scenario) {
  std::vector<std::string> warnings;
  const Picoseconds step_period = scenario.job.step_period;
  for (std::size_t index = 0; index < scenario.traffic.size(); ++index) {
    for (const std::string& warning : scenario.traffic[index].graph.get_warnings()) {
      warnings.push_back(fmt::format("traffic.{}: {}", index, warning));
    }
    const std::vector<ListedWrite>& writes = scenario.traffic[index].listed_writes;
    const auto late_count = std::ranges::count_if(
        writes, [&](const ListedWrite& write) { return write.start > step_period; });
    // With a period of 0 the steps run back to back, and have no expected length.
    if (late_count != 0 && step_period != Picoseconds{0}) {
      warnings.push_back(fmt::format(
          "traffic.{}: {} of {} writes start after job.step_period = {}, the last at {}. Check the "
          "unit of the start times: uet-htsim's generators can write picoseconds, which need "
          R"(start_unit = "ps")",
          index, late_count, writes.size(), format_duration(step_period),
          format_duration(std::ranges::max(writes, {}, &ListedWrite::start).start)));
    }
  }
  return warnings;
}

}  // namespace spray
