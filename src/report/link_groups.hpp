#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/topology.hpp"
#include "metrics/result_chunk.hpp"

namespace spray::report {

// One link, or the links of one NIC, host, switch or plane.
struct LinkGroup {
  std::string name;  // Such as "link (plane 3, leaf 5, spine 9)" or "spine (plane 3, spine 9)".
  std::uint64_t link_count = 0;
  metrics::LinkTotals totals;
};

struct LinkSymptom {
  std::uint64_t metrics::LinkTotals::*count;
  Picoseconds metrics::LinkTotals::*first_time;
};

inline constexpr LinkSymptom kLinkLosses{&metrics::LinkTotals::lost_packets,
                                         &metrics::LinkTotals::first_loss_time};
inline constexpr LinkSymptom kLinkRetirements{&metrics::LinkTotals::retirement_count,
                                              &metrics::LinkTotals::first_retirement_time};

// Locates the links with `symptom`, without looking at the scenario's faults. Where most links of a
// component got it together, they form one group, so that a failed switch does not hide a gray
// link. Sorted by descending count.
std::vector<LinkGroup> group_links(
    const Topology& topology,
    const metrics::HashedTable<metrics::LinkId, metrics::LinkTotals>& links,
    const LinkSymptom& symptom);

}  // namespace spray::report
