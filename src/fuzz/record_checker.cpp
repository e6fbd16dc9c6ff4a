#include "fuzz/record_checker.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/error.hpp"
#include "fuzz/posting_checker.hpp"
#include "fuzz/reachability.hpp"
#include "fuzz/run_limits.hpp"
#include "sim/workload/traffic_plan.hpp"

namespace spray::fuzz {
namespace {

class RecordChecker {
 public:
  explicit RecordChecker(const Scenario& scenario)
      : scenario_(&scenario),
        topology_(scenario.fabric),
        allowance_(compute_completion_allowance(scenario)) {}

  // Throws RunError on a violation.
  void check_rows(const std::vector<WriteRow>& rows) const {
    check_completeness(rows);
    // A crash also ends a rank of a graph that has no write in flight.
    const bool has_error =
        (scenario_->has_graph_pattern() &&
         std::ranges::count(scenario_->faults, FaultKind::kCrash, &Fault::kind) != 0) ||
        std::ranges::any_of(
            rows, [](const WriteRow& row) { return !row.is_ok() && row.status != "cancelled"; });
    std::map<std::uint64_t, std::vector<const WriteRow*>> connections;
    for (const WriteRow& row : rows) {
      if (row.status == "cancelled") {
        require_row(has_error, row, "a write was cancelled although none failed");
      } else {
        check_times(row);
      }
      connections[row.connection].push_back(&row);
    }
    for (auto& [connection, messages] : connections) {
      std::ranges::sort(messages, {}, &WriteRow::message);
      for (std::size_t index = 0; index < messages.size(); ++index) {
        require_row(messages[index]->message == index, *messages[index],
                    "the connection's message numbers have a gap or a duplicate");
        check_message(*messages[index], index == 0 ? nullptr : messages[index - 1]);
      }
    }
  }

 private:
  void check_completeness(const std::vector<WriteRow>& rows) const {
    const workload::TrafficPlan plan(*scenario_, topology_);
    std::map<std::tuple<std::uint32_t, NicId, NicId, std::uint64_t>, std::int64_t> counts;
    std::uint64_t planned_count = 0;
    for (std::uint32_t step = 0; step < scenario_->job.step_count; ++step) {
      for (NicId nic = 0; nic < scenario_->fabric.get_nic_count(); ++nic) {
        for (std::uint32_t index = 0; index < plan.get_outgoing_count(nic); ++index) {
          const workload::PlannedWrite write = plan.get_outgoing_write(step, nic, index);
          if (plan.is_posted(step, write.traffic_block)) {
            ++counts[{step, nic, write.destination, write.size}];
            ++planned_count;
          }
        }
      }
    }
    for (const WriteRow& row : rows) {
      require_row(--counts[{row.step, row.source, row.destination, row.size}] >= 0, row,
                  "a row is not a planned write");
    }
    if (rows.size() != planned_count) {
      throw RunError(fmt::format("rows are missing: {} of {} writes", rows.size(), planned_count));
    }
  }

  void check_times(const WriteRow& row) const {
    require_row(row.post_time <= row.first_placement_time &&
                    row.first_placement_time <= row.placement_time &&
                    row.placement_time <= row.delivery_time && row.completion_time != kNever,
                row, "a write's times are out of order");
    require_row(row.delivery_time == kNever || row.is_ok() || row.status == "timeout" ||
                    row.status == "host_crashed",
                row, "a rejected or flushed write was delivered");
    if (row.is_ok()) {
      require_row(row.delivery_time <= row.completion_time, row,
                  "a write succeeded before its delivery");
      require_row(
          !has_crash_within(row.destination, row.post_time + kRowResolution, row.placement_time),
          row, "a write succeeded although its receiver crashed before the placement");
    }

    // A transport that backs off may wait about as long again as the faults lasted.
    Picoseconds quiet_time = row.post_time;
    Picoseconds first_fault_time = kNever;
    for (const Fault& fault : scenario_->faults) {
      if (fault.start <= row.completion_time) {
        quiet_time = std::max(quiet_time, compute_effect_end(*scenario_, fault));
        first_fault_time = std::min(first_fault_time, fault.start);
      }
    }
    const Picoseconds backoff =
        std::clamp(quiet_time - first_fault_time, Picoseconds{0}, scenario_->transport.timeout);
    require_row(row.completion_time - allowance_ - backoff <= quiet_time, row,
                "a write stalled although no fault was active");
  }

  void check_message(const WriteRow& row, const WriteRow* previous) const {
    if (previous != nullptr) {
      require_row(previous->source == row.source && previous->destination == row.destination, row,
                  "two pairs of NICs share a connection id");
      require_row(previous->post_time <= row.post_time &&
                      previous->delivery_time <= row.delivery_time &&
                      previous->completion_time <= row.completion_time,
                  row, "a message was posted, delivered or completed out of order");
      if (!previous->is_ok()) {
        require_row(!row.is_ok() && row.post_time <= previous->completion_time, row,
                    "a connection was used after its error");
        return;
      }
    }
    if (!row.is_ok() && row.status != "cancelled") {
      check_first_error(row);
    }
  }

  void check_first_error(const WriteRow& row) const {
    if (row.status == "host_crashed") {
      require_row(
          has_crash_within(row.source, row.completion_time, row.completion_time + kRowResolution) ||
              has_crash_within(row.destination, row.post_time,
                               row.completion_time + kRowResolution),
          row, "a write ended as host_crashed between running hosts");
    } else {
      require_row(row.status == "timeout", row, "no fault explains the connection's first error");
      check_timeout(row);
    }
  }

  void check_timeout(const WriteRow& row) const {
    const Picoseconds timeout = scenario_->transport.timeout;
    require_row(row.completion_time + kRowResolution >= row.post_time + timeout, row,
                "a write timed out early");
    // Congestion alone can delay every answer for a few round trips.
    constexpr std::int64_t kMinRoundTripCount = 100;
    if (timeout < kMinRoundTripCount * compute_loaded_round_trip(*scenario_)) {
      return;
    }
    for (const int quarter : {0, 1, 2}) {
      const Picoseconds begin = row.completion_time - timeout + quarter * timeout / 4;
      require_row(!is_reachable(*scenario_, topology_, row.source, row.destination, begin,
                                begin + timeout / 2),
                  row, "a write timed out although its peer was reachable for half the timeout");
    }
  }

  // Whether the host of `nic` is crashed at some instant in [`begin`, `end`).
  [[nodiscard]] bool has_crash_within(NicId nic, Picoseconds begin, Picoseconds end) const {
    return std::ranges::any_of(scenario_->faults, [&](const Fault& fault) {
      return fault.kind == FaultKind::kCrash &&
             fault.host == nic / scenario_->fabric.nics_per_host && fault.start < end &&
             fault.end > begin;
    });
  }

  const Scenario* scenario_;
  Topology topology_;
  Picoseconds allowance_;
};

}  // namespace

std::optional<std::string> check_record(const Scenario& scenario, const RunRecord& record) {
  try {
    RecordChecker(scenario).check_rows(record.writes);
    check_post_times(scenario, record);
  } catch (const RunError& error) {
    return error.what();
  }
  return std::nullopt;
}

void Coverage::merge(const Coverage& other) {
  write_count += other.write_count;
  error_count += other.error_count;
  data_packet_count += other.data_packet_count;
  retransmission_count += other.retransmission_count;
}

Verdict check_scenario(const Scenario& scenario) {
  try {
    const RunRecord record = record_run(scenario);
    return {.violation = check_record(scenario, record),
            .coverage = {.write_count = record.writes.size(),
                         .error_count = static_cast<std::uint64_t>(
                             std::ranges::count(record.writes, false, &WriteRow::is_ok)),
                         .data_packet_count = record.totals.counters.data_packets,
                         .retransmission_count = record.totals.counters.retransmitted_packets}};
  } catch (const RunError& error) {
    return {.violation = error.what(), .coverage = {}};
  }
}

}  // namespace spray::fuzz
