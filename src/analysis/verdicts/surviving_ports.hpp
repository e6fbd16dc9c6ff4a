#pragma once

#include <functional>
#include <span>
#include <vector>

#include "analysis/metrics/fault_scope.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/write_record.hpp"
#include "analysis/verdicts/path_outage.hpp"

namespace spray::metrics {

// The ports of one NIC in one direction, at the capacity that survives at each instant.
class SurvivingPorts {
 public:
  // Faults count only until `end_time`.
  SurvivingPorts(const LeafContext& context, const FaultList& faults, NicId nic,
                 FaultDirection direction, Picoseconds end_time);

  [[nodiscard]] bool has_degraded_port() const;

  // When `size` wire bytes that start at `time` have crossed.
  [[nodiscard]] Picoseconds compute_finish_time(Picoseconds time, double size) const;
  // The same for one packet, which has only the fastest port.
  [[nodiscard]] Picoseconds compute_packet_finish_time(Picoseconds time, double size) const;

  // For each of `writes`, which are sorted by post time: how long it takes from its post to its
  // last byte, if the connections with posted bytes share the ports equally. A connection gets
  // no share during its `outages`, and their time is left out of its writes' durations.
  [[nodiscard]] std::vector<Picoseconds> compute_fair_durations(std::span<const WriteRecord> writes,
                                                                const OutageTable& outages) const;

  // The same for one ACK that completes all open writes of its connection.
  [[nodiscard]] std::vector<Picoseconds> compute_ack_durations(std::span<const WriteRecord> writes,
                                                               const OutageTable& outages) const;

 private:
  // The wire bytes for a write. `is_queued`: an earlier one of its connection was open at its post.
  using SizeFunction = std::function<std::uint64_t(const WriteRecord& write, bool is_queued)>;

  [[nodiscard]] std::vector<Picoseconds> share_ports(std::span<const WriteRecord> writes,
                                                     const OutageTable& outages,
                                                     const SizeFunction& compute_size) const;

  // Carries up to `size` bytes before `deadline`. Advances `time`, and returns the bytes left.
  double carry_bytes(Picoseconds& time, Picoseconds deadline, double size,
                     bool is_one_packet = false) const;

  LeafContext context_;
  FaultList faults_;
  NicId nic_;
  FaultDirection direction_;
  Picoseconds end_time_;
};

}  // namespace spray::metrics
