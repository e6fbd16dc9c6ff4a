#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "report/run_summary.hpp"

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

// The nearest-rank percentile of `sorted_times`; metrics::kUnset if there is none.
Picoseconds get_percentile(std::span<const Picoseconds> sorted_times, std::size_t percent);

// The `limit` indices below `count` with the largest `get_weight`, in ascending order.
std::vector<std::uint32_t> select_largest_indices(
    std::size_t count, std::size_t limit,
    const std::function<std::int64_t(std::uint32_t)>& get_weight);

// For people, such as "the ports into NIC 17".
std::string describe_resource(const metrics::IdealBound& bound);

// For people, such as "1,352.5 us" or "4.810204 s".
std::string format_time(Picoseconds time);
// The same for the time of a step, a block or a run, where kNever means that a write failed.
std::string format_outcome_time(Picoseconds time);
// With thousands separators.
std::string format_count(std::uint64_t count);
// Such as "1.5 GiB".
std::string format_byte_count(double byte_count);

}  // namespace spray::report
