#include "report/write_overlap.hpp"

#include <algorithm>
#include <map>
#include <set>

#include "analysis/metrics/capacity.hpp"
#include "analysis/metrics/path_latency.hpp"
#include "analysis/verdicts/recovery_tracker.hpp"

namespace spray::report {
namespace {

// The writes that one NIC posts at one time.
struct PlannedPosts {
  double wire_size = 0.0;
  bool has_other_destination = false;
};

// When a sender has sent all that it has posted, at a constant rate.
struct SenderQueue {
  double bytes_per_picosecond;
  double end_time = 0.0;

  [[nodiscard]] double get_backlog(double time) const {
    return std::max(end_time - time, 0.0) * bytes_per_picosecond;
  }
  void add_bytes(double time, double size) {
    end_time = std::max(end_time, time) + size / bytes_per_picosecond;
  }
};

bool has_sender_overlap(const RunSummary& summary, std::uint32_t step, const Fault& failure,
                        const DipWindow& window, NicId sender) {
  const Picoseconds step_start = summary.results.steps[step].start_time;
  std::map<Picoseconds, PlannedPosts> posts_by_time;
  for (std::uint32_t index = 0; index < summary.plan.get_outgoing_count(sender); ++index) {
    const workload::PlannedWrite write = summary.plan.get_outgoing_write(step, sender, index);
    PlannedPosts& posts = posts_by_time[step_start + write.start];
    posts.wire_size +=
        static_cast<double>(metrics::get_wire_size(write.size, summary.scenario.transport.mtu));
    posts.has_other_destination |= write.destination != window.receiver;
  }
  const auto compute_rate = [&](const metrics::FaultList& faults) {
    return summary.scenario.fabric.link_rate.get_bytes_per_picosecond() *
           metrics::sum_capacities(metrics::compute_connection_capacities(
               summary.topology, faults, sender, window.receiver, failure.start));
  };
  SenderQueue healthy_queue{compute_rate({})};
  // At the least rate that keeps the promise.
  SenderQueue degraded_queue{metrics::RecoveryTracker::kRequiredShare * compute_rate({&failure})};
  if (degraded_queue.bytes_per_picosecond == 0.0) {
    return false;
  }
  bool has_other_destination = false;
  for (const auto& [post_time, posts] : posts_by_time) {
    if (post_time >= window.end_time) {
      break;
    }
    const auto time = static_cast<double>(post_time.count());
    const double backlog = degraded_queue.get_backlog(time);
    has_other_destination = posts.has_other_destination || (has_other_destination && backlog > 0.0);
    // The failure causes most of the backlog that these posts find.
    const bool is_new = post_time > failure.start && backlog > 2 * healthy_queue.get_backlog(time);
    healthy_queue.add_bytes(time, posts.wire_size);
    degraded_queue.add_bytes(time, posts.wire_size);
    // A smaller overlap cannot take the share of the window that the tests tolerate.
    const bool is_large = std::min(backlog, posts.wire_size) >
                          (1 - metrics::RecoveryTracker::kRequiredShare) *
                              degraded_queue.bytes_per_picosecond *
                              static_cast<double>((window.end_time - window.start_time).count());
    if (is_new && is_large && has_other_destination &&
        degraded_queue.end_time > static_cast<double>(window.start_time.count())) {
      return true;
    }
  }
  return false;
}

}  // namespace

bool has_new_overlap(const RunSummary& summary, std::uint32_t step, const Fault& failure,
                     const DipWindow& window) {
  std::set<NicId> senders;
  for (std::uint32_t index = 0; index < summary.plan.get_incoming_count(window.receiver); ++index) {
    senders.insert(summary.plan.get_incoming_write(step, window.receiver, index).source);
  }
  return std::ranges::any_of(senders, [&](NicId sender) {
    return has_sender_overlap(summary, step, failure, window, sender);
  });
}

}  // namespace spray::report
