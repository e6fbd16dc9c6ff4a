#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/control_messages.hpp"

namespace spray::cluster {

struct WorkerRecord {
  WorkerDescription description;
  std::uint32_t number = 0;  // In the order of first joins.
  ChannelPointer channel;    // Null while the worker is lost.
  std::uint32_t timeout_count = 0;
  bool has_timed_out = false;  // At its last loss.
  // While it ran a replica, since it last delivered a step's results.
  std::uint32_t consecutive_timeout_count = 0;
  std::uint32_t quarantine_count = 0;
  Clock::time_point quarantine_end;
  bool is_flapping = false;      // The last quarantine was for its losses, not for a link.
  std::uint32_t loss_count = 0;  // While it ran a replica, since the last checkpoint.
  std::uint32_t failed_transfer_count = 0;  // Of images to the coordinator.
  bool has_successor = false;               // A later process has taken over its history.
  bool has_presumed_successor = false;      // The same, but with another state directory.
  Clock::time_point last_report_time;
  WorkerProgress progress;
  WorkerProgress earlier_progress;  // See start_measurement.
  // As an owner, relative to the median worker. It replaces the benchmark's speed.
  std::optional<double> measured_speed;

  // `progress`, with the durations and the round count since start_measurement, if that is long
  // enough ago. A host's contention changes within a minute.
  [[nodiscard]] WorkerProgress get_recent_progress() const;
  void start_measurement();

  [[nodiscard]] std::string format_name() const;
  // False once it has failed twice to send one, so that the run does not wait for it for ever.
  [[nodiscard]] bool offers_images() const { return failed_transfer_count < 2; }
};

using WorkerPair = std::pair<std::uint64_t, std::uint64_t>;

// For the coordinator's end of a worker's connection. A member of an epoch reports once in each
// keepalive interval, and the silence since its last report must not count towards a stop.
Liveness compute_coordinator_liveness(const Liveness& worker_liveness);

// Every worker that has joined, what went wrong with it, and which images its disk holds.
class Membership {
 public:
  explicit Membership(Milliseconds worker_timeout) : worker_timeout_(worker_timeout) {}

  // A worker that joins again keeps its number and its history. A new one counts as the restart of
  // a lost one, preferably with its state directory, and takes over the history of its losses.
  WorkerRecord& add_worker(const JoinRequest& request, ChannelPointer channel);
  void remove_worker(std::uint64_t id, CloseReason reason);

  [[nodiscard]] WorkerRecord& get_worker(std::uint64_t id) { return workers_.at(id); }
  [[nodiscard]] const WorkerRecord& get_worker(std::uint64_t id) const { return workers_.at(id); }

  // Null if the worker is unknown or lost.
  [[nodiscard]] ChannelPointer get_channel(std::uint64_t id) const;

  // In the order of their numbers.
  [[nodiscard]] std::vector<const WorkerRecord*> list_connected_workers() const;
  [[nodiscard]] std::size_t get_connected_count() const { return connected_count_; }

  // The timeout doubles each time that the worker has exceeded it, so that a slow worker is not
  // evicted again and again.
  [[nodiscard]] Liveness get_liveness(const WorkerRecord& worker) const;

  [[nodiscard]] PlanMember make_plan_member(const WorkerRecord& worker) const;

  // Quarantines few workers that together are an end of each of `failed_links`, each for twice as
  // long as the last time. A worker that `is_required` is chosen only if its peer is required too.
  // Returns their ids.
  std::vector<std::uint64_t> quarantine_link_ends(
      std::set<WorkerPair> failed_links, Clock::time_point now,
      const std::function<bool(std::uint64_t id)>& is_required = {});
  // Whether a link between the two has caused a quarantine that still lasts.
  [[nodiscard]] bool has_failed_link(std::uint64_t id, std::uint64_t other_id,
                                     Clock::time_point now) const;

  // Quarantines the workers with a high `loss_count`, and returns their ids.
  std::vector<std::uint64_t> quarantine_flapping_workers(Clock::time_point now);
  // For a lost worker that ran a replica. Each timeout stalls the run for twice as long, so several
  // consecutive ones quarantine it for a multiple of the next stall. Returns whether they do.
  // A timeout counts only if `has_pending_step`: some owners have delivered a step, but not all.
  bool record_replica_loss(WorkerRecord& worker, bool has_pending_step, Clock::time_point now);
  void reset_loss_counts();
  void reset_failed_transfer_counts();

  void record_image(std::uint64_t storage_id, const ImageId& image);
  void forget_image(std::uint64_t storage_id, const ImageId& image);
  void forget_images(std::uint64_t first_sequence, std::uint64_t end_sequence);
  // The storage ids of the disks that hold `image`, whether or not a worker can reach them now.
  [[nodiscard]] const std::set<std::uint64_t>& get_image_storages(const ImageId& image) const;

 private:
  // Null if there is none.
  WorkerRecord* find_predecessor(const WorkerRecord& worker);
  void inherit_history(WorkerRecord& worker);
  void quarantine_worker(WorkerRecord& worker, bool is_flapping, Clock::time_point now);

  Milliseconds worker_timeout_;
  std::map<std::uint64_t, WorkerRecord> workers_;
  std::size_t connected_count_ = 0;
  std::map<WorkerPair, Clock::time_point> link_quarantine_ends_;  // The lower id first.
  std::map<ImageId, std::set<std::uint64_t>> image_storages_;
};

}  // namespace spray::cluster
