#include "analysis/metrics/graph_totals.hpp"

#include <algorithm>
#include <tuple>

namespace spray::metrics {
namespace {

std::uint64_t convert_to_nanoseconds(Picoseconds duration) {
  return std::chrono::floor<std::chrono::nanoseconds>(duration).count();
}

}  // namespace

void IterationTotals::merge(const IterationTotals& other) {
  start = std::min(start, other.start);
  if (other.ended_rank_count != 0 &&
      (ended_rank_count == 0 || std::tie(other.end, last_rank) > std::tie(end, other.last_rank))) {
    end = other.end;
    last_rank = other.last_rank;
  }
  ended_rank_count += other.ended_rank_count;
  duration_ns += other.duration_ns;
  compute_ns += other.compute_ns;
  overlap_ns += other.overlap_ns;
}

void GraphTotals::add_rank(const RankRecord& record) {
  intra_host_size += record.intra_host_size;
  iterations.resize(std::max(iterations.size(), record.iterations.size()));
  for (std::size_t index = 0; index < record.iterations.size(); ++index) {
    const RankIteration& times = record.iterations[index];
    iterations[index].merge(times.end == kNever
                                ? IterationTotals{.start = times.start}
                                : IterationTotals{times.start, times.end, record.rank,
                                                  /*ended_rank_count=*/1,
                                                  convert_to_nanoseconds(times.end - times.start),
                                                  convert_to_nanoseconds(times.compute),
                                                  convert_to_nanoseconds(times.overlap)});
  }
}

void GraphTotals::merge(const GraphTotals& other) {
  intra_host_size += other.intra_host_size;
  iterations.resize(std::max(iterations.size(), other.iterations.size()));
  for (std::size_t index = 0; index < other.iterations.size(); ++index) {
    iterations[index].merge(other.iterations[index]);
  }
}

}  // namespace spray::metrics
