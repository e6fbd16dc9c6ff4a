#include "analysis/suspects/link_counters.hpp"

#include <algorithm>

namespace spray::suspects {

LinkCounters::LinkCounters(const Scenario& scenario, const ComponentIndex& components,
                           const Evidence& evidence)
    : scenario_(scenario),
      components_(components),
      packet_counts_(components.get_id(components.get_site_count())) {
  const std::uint32_t plane_count = scenario.fabric.plane_count;
  for (const auto& [leaf, leaf_evidence] : evidence) {
    for (std::size_t index = 0; index < leaf_evidence.traffic.size(); ++index) {
      const auto packet_count = static_cast<double>(leaf_evidence.traffic[index]);
      const auto plane = static_cast<std::uint32_t>(index % plane_count);
      const auto add_traffic = [&](SiteId site, double share) {
        for (const ComponentId id : {components.get_id(site), components.get_id(site, plane)}) {
          packet_counts_[id] += share * packet_count;
        }
      };
      components.visit_containing_sites(components.get_link_site(leaf, index / plane_count),
                                        add_traffic);
    }
    if (scenario.fabric.has_pods()) {
      add_core_traffic(leaf_evidence.data_log);
    }
  }
}

void LinkCounters::add_core_traffic(const PacketLog& log) {
  const std::uint32_t spine_count = std::max(count_named_spines(scenario_), 1U);
  const double period = static_cast<double>(PacketLog::kHashCount) /
                        static_cast<double>(std::max<std::uint64_t>(log.threshold, 1));
  // Few stripes are logged on each spine of a large run, so each then counts on all of them.
  const bool is_spread = period > spine_count;
  for (const Departure& departure : log.departures) {
    for (std::uint32_t spine = 0; spine < (is_spread ? spine_count : 1); ++spine) {
      for (const SiteId link : components_.list_links(
               {departure.source, departure.destination, is_spread ? spine : departure.spine})) {
        if (!components_.is_core_link(link)) {
          continue;
        }
        components_.visit_containing_sites(link, [&](SiteId site, double share) {
          const double count = share * period / (is_spread ? spine_count : 1);
          visit_planes(departure.planes, [&](std::uint32_t plane) {
            packet_counts_[components_.get_id(site)] += count;
            packet_counts_[components_.get_id(site, plane)] += count;
          });
        });
      }
    }
  }
}

}  // namespace spray::suspects
