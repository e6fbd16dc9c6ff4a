#pragma once

#include <map>
#include <span>
#include <vector>

#include "analysis/metrics/fault_scope.hpp"
#include "analysis/metrics/write_record.hpp"

// Which faults met a write between its post and its completion.
namespace spray::metrics {

// Those of `faults` that cover a path of `write`, which was posted, while it was open.
FaultList select_write_faults(const Topology& topology, const FaultList& faults,
                              const WriteRecord& write);

// For how long, while `write` was open, `faults` of any kind together covered every path of its
// data or of its ACKs.
Picoseconds compute_covered_duration(const Topology& topology, const FaultList& faults,
                                     const WriteRecord& write);

// The times in which faults leave one connection no path for its data or for its ACKs. A flap whose
// outages are shorter than a round trip only lowers the capacity, and is left out.
class PathOutages {
 public:
  struct Outage {
    Picoseconds start;
    Picoseconds end;
  };

  // Covers the times at which one of `writes` was open. They are of one connection, not empty, and
  // sorted by post time.
  PathOutages(const Topology& topology, const FaultList& faults,
              std::span<const WriteRecord> writes);

  // Disjoint, in time order.
  [[nodiscard]] std::span<const Outage> get_outages() const { return outages_; }

  // The time without a path in [`start`, `end`).
  [[nodiscard]] Picoseconds sum_durations(Picoseconds start, Picoseconds end) const;

  // What outages add to `write` if it needs a path for `duration`: all those in that time, or the
  // longest that starts before it has had a path for `max_duration`, whichever is more.
  [[nodiscard]] Picoseconds compute_delay(const WriteRecord& write, Picoseconds duration,
                                          Picoseconds max_duration) const;

 private:
  std::vector<Outage> outages_;
};

using OutageTable = std::map<NicId, PathOutages>;  // Of one receiver, by source.

}  // namespace spray::metrics
