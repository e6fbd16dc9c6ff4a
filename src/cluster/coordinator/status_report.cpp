#include "cluster/coordinator/status_report.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spray::cluster {
namespace {

constexpr double kMebibyte = 1 << 20;

// Percentages of a worker's time in the epoch.
struct TimeShares {
  double compute = 0.0;
  double network = 0.0;
  double checkpoint = 0.0;
  double wait = 0.0;

  [[nodiscard]] std::string format_columns() const {
    return fmt::format("{:6.1f}% {:6.1f}% {:9.1f}% {:5.1f}%", compute, network, checkpoint, wait);
  }
};

TimeShares compute_time_shares(const WorkerProgress& progress) {
  if (progress.elapsed_seconds <= 0.0) {
    return {};
  }
  const double scale = 100.0 / progress.elapsed_seconds;
  TimeShares shares{scale * progress.compute_seconds,
                    scale * (progress.packing_seconds + progress.socket_seconds),
                    scale * progress.checkpoint_seconds};
  shares.wait = std::max(0.0, 100.0 - shares.compute - shares.network - shares.checkpoint);
  return shares;
}

double convert_to_microseconds(Picoseconds time) {
  return std::chrono::duration<double, std::micro>(time).count();
}

std::string format_progress_lines(const WorkerProgress& leader) {
  std::string text =
      fmt::format("simulated time: {:.3f} us\n", convert_to_microseconds(leader.time));
  if (leader.round_count != 0) {
    text += fmt::format(
        "rate: {:.2f} M data packets/s, {:.2f} ms a round, over {} rounds, {} pipelined\n",
        1e-6 * static_cast<double>(leader.data_packet_count) / leader.elapsed_seconds,
        1e3 * leader.elapsed_seconds / static_cast<double>(leader.round_count), leader.round_count,
        leader.pipelined_round_count);
  }
  return text;
}

std::string format_worker_table(const Membership& membership, const Plan& plan) {
  std::string text = fmt::format(
      "\nworker role        leaves compute network checkpoint   wait  steal  setup  sent_MiB   "
      "rss_MiB  "
      "speed address\n");
  WorkerProgress owner_total;
  for (const WorkerRecord* worker : membership.list_connected_workers()) {
    const auto member = static_cast<std::uint32_t>(
        std::ranges::find(plan.members, worker->description.id, &PlanMember::id) -
        plan.members.begin());
    std::string_view role = worker->quarantine_end > Clock::now() ? "quarantined" : "spare";
    const WorkerProgress& progress = worker->progress;
    const Replica* const replica = plan.find_member_replica(member);
    if (replica != nullptr) {
      const std::string_view first_role = plan.routing.is_owner(replica->rank) ? "owner" : "relay";
      role = plan.get_owner(replica->rank).id == replica->id ? first_role : "replica";
    }
    if (role == "owner") {
      owner_total.elapsed_seconds += progress.elapsed_seconds;
      owner_total.compute_seconds += progress.compute_seconds;
      owner_total.packing_seconds += progress.packing_seconds;
      owner_total.socket_seconds += progress.socket_seconds;
      owner_total.checkpoint_seconds += progress.checkpoint_seconds;
    }
    text += fmt::format(
        "{:6} {:11} {:6} {} {:5.1f}% {:5.1f}s {:9.1f} {:9.1f} {:6.0f} {}, pid {}\n", worker->number,
        role, replica == nullptr ? 0 : std::ranges::count(plan.leaf_owners, replica->rank),
        compute_time_shares(progress).format_columns(), 100 * progress.steal_share,
        progress.setup_seconds, static_cast<double>(progress.packed_size) / kMebibyte,
        static_cast<double>(progress.peak_rss_size) / kMebibyte, worker->description.thread_speed,
        format_address(worker->description.address), worker->description.process_id);
  }
  return text + fmt::format("  mean owner              {}\n",
                            compute_time_shares(owner_total).format_columns());
}

std::string describe_routing(const Routing& routing) {
  if (routing.is_dragonfly()) {
    return fmt::format("dragonfly routing ({} groups with {} relays each, {} dedicated relays)",
                       routing.group_relays.size(), routing.radices.front(),
                       routing.dedicated_relay_count);
  }
  return routing.get_hop_count() == 1
             ? "direct routing"
             : fmt::format("{} routing ({})", routing.get_hop_count() == 2 ? "grid" : "cube",
                           fmt::join(routing.radices, " x "));
}

}  // namespace

std::string describe_roles(const Plan& plan, const Membership& membership) {
  const Routing& routing = plan.routing;
  std::size_t spare_count = 0;
  for (std::uint32_t member = 0; member < plan.members.size(); ++member) {
    spare_count += membership.get_channel(plan.members[member].id) &&
                           plan.find_member_replica(member) == nullptr
                       ? 1
                       : 0;
  }
  const std::size_t replica_count = plan.replicas.size() - routing.get_rank_count();
  return fmt::format("{} owners, {}{} spares, {}", routing.owner_count,
                     replica_count == 0 ? "" : fmt::format("{} replicas, ", replica_count),
                     spare_count, describe_routing(routing));
}

std::string format_status_report(std::string_view state, const RunDirectory& directory,
                                 const Membership& membership, const Plan& plan) {
  const RunRecord& record = directory.get_record();
  std::string text = fmt::format(
      "state: {}\nwall time: {:.1f} s\nfinished steps: {} of {}\nrestarts: {}\ninjected faults: "
      "{}\n",
      state, directory.get_wall_seconds(), directory.get_writer().get_finished_step_count(),
      directory.get_scenario().job.step_count, record.restart_count, record.injected_faults.size());
  text += record.checkpoint.sequence == 0
              ? "last checkpoint: none\n"
              : fmt::format("last checkpoint: {} at {:.3f} us\n", record.checkpoint.sequence,
                            convert_to_microseconds(record.checkpoint.time));
  text += fmt::format("workers: {}\n", membership.get_connected_count());
  if (!plan.members.empty()) {
    text += fmt::format("roles: {}\n", describe_roles(plan, membership));
    text += format_progress_lines(
        membership.get_worker(plan.members[plan.get_owner(0).member].id).progress);
  }
  return membership.get_connected_count() == 0 ? text
                                               : text + format_worker_table(membership, plan);
}

}  // namespace spray::cluster
