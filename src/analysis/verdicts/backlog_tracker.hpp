#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "analysis/verdicts/failure_period.hpp"
#include "analysis/verdicts/surviving_capacity.hpp"
#include "base/flat_map.hpp"
#include "base/prefetch.hpp"

namespace spray::metrics {

// Counts the wire bytes that the NICs of one leaf have yet to deliver and, during a failure period,
// to receive. Computes how long the surviving capacity needs for them.
class BacklogTracker {
 public:
  // A receiver's senders differ in capacity by whether they are on its leaf (bit 0), and whether a
  // failure of the period covers their own link or leaf (bit 1).
  static constexpr std::size_t kSenderClassCount = 4;
  using ClassSizes = std::array<std::int64_t, kSenderClassCount>;

  explicit BacklogTracker(const LeafContext& context);
  BacklogTracker(BacklogTracker&&) = default;
  BacklogTracker& operator=(BacklogTracker&&) = default;

  // Sets every incoming backlog to 0. `faults` has those that reduce capacity, here and below.
  void begin_period(const FailurePeriod& period, const FaultList& faults);
  // Restores what visit_state omits; a no-op otherwise.
  void restore_period(const FaultList& faults);
  void end_step();

  void record_post(std::uint32_t nic_index, NicId destination, std::int64_t size) {
    nics_[nic_index].unsent_sizes[members_.contains(destination) ? 1 : 0] += size;
  }
  void record_transmission(std::uint32_t nic_index, NicId destination, std::int64_t size,
                           std::uint32_t packet_count) {
    NicBacklog& nic = nics_[nic_index];
    const std::size_t locality = members_.contains(destination) ? 1 : 0;
    nic.unsent_sizes[locality] -= size;
    nic.flight_sizes[locality] += static_cast<float>(size);
    nic.flight_count += packet_count;
    nic.unacknowledged_count += packet_count;
  }
  void set_unacknowledged_count(std::uint32_t nic_index, std::uint32_t count) {
    nics_[nic_index].unacknowledged_count = count;
  }

  // `size` is positive for a post, and negative for a placement. Returns the class of `source`.
  [[gnu::always_inline]] std::size_t add_incoming_size(std::uint32_t nic_index, NicId source,
                                                       std::int64_t size) {
    if (!source_filter_[source >> filter_shift_]) [[likely]] {
      nics_[nic_index].unplaced_sizes[0] += size;
      return 0;
    }
    const std::size_t sender_class = classify_backlog(nic_index, source, size);
    nics_[nic_index].unplaced_sizes[sender_class] += size;
    return sender_class;
  }

  [[nodiscard]] std::size_t get_sender_class(NicId source) const;
  [[nodiscard]] const ClassSizes& get_unplaced_sizes(std::uint32_t nic_index) const {
    return nics_[nic_index].unplaced_sizes;
  }

  // The result is valid until begin_period.
  SurvivingCapacity& get_capacity(const FaultList& faults, Picoseconds time);

  // The largest backlog over the capacity at `time`; kNever if a backlog has no capacity. Call
  // it every half round trip: as many ACKs as came since the previous call are still returning.
  Picoseconds sample_drain_time(const FaultList& faults, Picoseconds time);

  void prefetch_nic(std::uint32_t nic_index) const { prefetch_line(&nics_[nic_index]); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(nics_, source_filter_, period_start_, failed_planes_, covered_leaves_, covered_nics_,
            partial_backlogs_, partial_indexes_, recent_connections_);
    period_capacity_ = nullptr;
    rated_capacity_ = nullptr;
  }

 private:
  struct alignas(64) NicBacklog {
    ClassSizes unplaced_sizes{};
    // To other leaves, and to the NIC's own.
    std::array<std::int64_t, 2> unsent_sizes{};
    // The packets that were unacknowledged at the previous sample, or have been sent since.
    std::array<float, 2> flight_sizes{};
    std::uint32_t flight_count = 0;
    std::uint32_t unacknowledged_count = 0;
  };

  // Picoseconds per byte.
  struct NicByteTimes {
    double inbound;
    double outbound;
    double remote_outbound;  // Without the failed planes in which the leaf has no uplink.
  };

  // The backlog of one resource on the connections that have lost `plane`.
  struct PartialBacklog {
    std::int64_t size;
    double byte_time;  // Without `plane`.
    std::uint32_t index;
    std::uint16_t kind;  // A ResourceKind.
    std::uint16_t plane;
  };

  // Collects the packets of a stripe, so that the partial backlogs are looked up once for all.
  struct RecentConnection {
    NicId source = kNoIndex;
    std::uint32_t nic_index = 0;
    std::uint64_t sender_class = 0;
    std::int64_t pending_size = 0;  // Not in the partial backlogs yet.
  };

  static constexpr std::uint32_t kFilterSize = 2048;
  static constexpr std::uint32_t kRecentConnectionCount = 61;

  void add_to_filter(NicId source);
  void add_failure(const Fault& failure);
  // As classify_backlog, if `connection` is that of another source or NIC.
  std::size_t replace_connection(RecentConnection& connection, std::uint32_t nic_index,
                                 NicId source, std::int64_t size);
  void flush_connection(RecentConnection& connection);
  // Counts `size` towards the partial backlogs, and returns the class of `source`.
  std::size_t classify_backlog(std::uint32_t nic_index, NicId source, std::int64_t size);
  void add_partial_backlog(ResourceKind kind, std::uint32_t index, std::uint32_t plane,
                           std::int64_t size);
  void update_byte_times(const SurvivingCapacity& capacity);

  LeafContext context_;
  LeafMembers members_;
  std::uint32_t filter_shift_;
  std::vector<NicBacklog> nics_;
  // A source whose entry is false has class 0, and no connection that lost a failed plane.
  std::array<bool, kFilterSize> source_filter_{};

  Picoseconds period_start_ = kNever;
  PlaneMask failed_planes_ = 0;                // Those that only some connections can lose.
  std::vector<std::uint32_t> covered_leaves_;  // Sorted.
  std::vector<NicId> covered_nics_;            // Sorted.
  // A sender's part is complete here unless the sender itself has lost the plane, and its own leaf
  // then has the whole backlog over the same capacity.
  std::vector<PartialBacklog> partial_backlogs_;
  FlatMap<std::uint32_t> partial_indexes_;
  std::array<RecentConnection, kRecentConnectionCount> recent_connections_{};

  // By the last start or end of a fault.
  std::map<Picoseconds, SurvivingCapacity> capacities_;
  SurvivingCapacity* period_capacity_ = nullptr;       // At period_start_.
  const SurvivingCapacity* rated_capacity_ = nullptr;  // Of the byte times.
  std::size_t rated_partial_count_ = 0;
  std::vector<NicByteTimes> nic_byte_times_;
  double uplink_byte_time_ = 0.0;
  double downlink_byte_time_ = 0.0;
};

}  // namespace spray::metrics
