#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"
#include "base/topology.hpp"

namespace spray::report {

// One link, or the links of one NIC, host, switch or plane.
struct LinkGroup {
  std::string name;  // Such as "link (plane 3, leaf 5, spine 9)" or "spine (plane 3, spine 9)".
  std::uint64_t link_count = 0;
  metrics::LinkTotals totals;
};

// Lists the links that lost packets. Where most links of a component began to lose together, they
// form one group, so that a failed switch does not hide a gray link. Sorted by descending losses.
std::vector<LinkGroup> group_links(
    const Topology& topology,
    const metrics::HashedTable<metrics::LinkId, metrics::LinkTotals>& links);

}  // namespace spray::report
