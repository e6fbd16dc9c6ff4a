#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "report/run_results.hpp"
#include "scenario/scenario.hpp"

// Figures that follow from the merged results. docs/outputs.md defines them.
namespace spray::report {

// From a fault's end until its target carries half of its earlier data rate; nothing if it carried
// no data before the fault, or did not reach that rate.
std::optional<Picoseconds> compute_reuse_time(const metrics::FaultTotals& fault);

// For each sender that lost a packet on the fault's link: from its first loss until it retired the
// link or last sent data on it, whichever came first.
metrics::Histogram compute_departure_times(const metrics::FaultTotals& fault);

// Bandwidths of one NIC in bytes per second, as nccl-tests computes them for `collective`.
struct BlockBandwidth {
  std::string_view collective;
  double algorithm_bandwidth;
  double bus_bandwidth;
};

// Nothing if a write of the block failed.
std::optional<BlockBandwidth> compute_bandwidth(const Scenario& scenario, const RunResults& results,
                                                std::uint32_t block_index);

// For people, such as "the ports into NIC 17".
std::string describe_resource(const metrics::IdealBound& bound);

// For people, such as "1,352.5 us".
std::string format_time(Picoseconds time);
// With thousands separators.
std::string format_count(std::uint64_t count);

}  // namespace spray::report
