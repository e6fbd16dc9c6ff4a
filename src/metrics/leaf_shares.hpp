#pragma once

#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "metrics/fault_scope.hpp"
#include "metrics/leaf_context.hpp"
#include "metrics/write_record.hpp"

namespace spray::metrics {

struct InboundWrite {
  Picoseconds post_time;
  NicId destination;
  NicId source;
  std::uint64_t message;
  std::uint64_t wire_size;

  auto operator<=>(const InboundWrite&) const = default;
};

// Max-min fair shares of the connections into one leaf, under the surviving capacities of its NICs'
// ports and of its links from the spines. Flaps count as repaired. A result is 0 unless those links
// lower the share that the receiver's ports give.
class LeafShares {
 public:
  // `writes` are all those to the NICs of the leaf. `faults` are of spines or fabric links.
  LeafShares(const LeafContext& context, const FaultList& faults,
             std::span<const InboundWrite> writes);

  // From the post of `write` to its last byte.
  [[nodiscard]] Picoseconds get_duration(const WriteRecord& write) const;

  // Of `wire_size` bytes at the share that the connection of `write` has at `start`, or at its mean
  // until `end` if that is lower. They take at least `port_duration`, at the share of the ports.
  [[nodiscard]] Picoseconds compute_share_duration(const WriteRecord& write, Picoseconds start,
                                                   Picoseconds end, double wire_size,
                                                   Picoseconds port_duration) const;

 private:
  // The highest rate of a connection from another leaf, in bytes per picosecond.
  struct RateLimit {
    Picoseconds start;
    double rate;
  };

  // `writes` are sorted, and their destinations have their ports in `planes`.
  void share_links(const FaultList& faults, PlaneMask planes, std::span<const InboundWrite> writes);

  LeafContext context_;
  // By destination, source and message.
  std::map<std::tuple<NicId, NicId, std::uint64_t>, Picoseconds> durations_;
  std::map<PlaneMask, std::vector<RateLimit>> rate_limits_;  // Each in time order.
};

}  // namespace spray::metrics
