#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "cluster/coordinator/planner.hpp"

namespace spray::cluster {

// The members of the running epoch and the replicas that they run. It starts a replica on a spare
// when a rank has no healthy one or a slow one, and sends the orders for every change of roles.
class ReplicaSet {
 public:
  // Called after `owner` is removed and another replica of its rank has become the owner.
  // `has_failed` is false if `owner` was only slow.
  using TakeoverHandler = std::function<void(const Replica& owner, bool has_failed)>;

  // Called after the other replicas are told of a removal.
  using RemovalHandler = std::function<void(const Replica& replica)>;

  // This object updates the members and replicas of `plan`, and new replicas start from the
  // checkpoint that `plan` has at the time.
  ReplicaSet(Plan& plan, Membership& membership, const Planner& planner,
             TakeoverHandler handle_takeover, RemovalHandler handle_removal)
      : plan_(plan),
        membership_(membership),
        planner_(planner),
        handle_takeover_(std::move(handle_takeover)),
        handle_removal_(std::move(handle_removal)) {}

  // Completes a plan from the planner, and sends it to every connected worker.
  void start_epoch();

  [[nodiscard]] WorkerRecord& get_worker(std::uint32_t member) const;
  // The member that a report is from, unless the report is of an earlier role.
  [[nodiscard]] std::optional<std::uint32_t> find_reporter(std::uint64_t worker_id,
                                                           std::uint64_t report_tag) const;
  [[nodiscard]] bool has_caught_up(const Replica& replica) const {
    return states_.at(replica.id).has_caught_up;
  }
  // Whether its rank could continue after a failed restore or replay: on another replica, or on a
  // new one that starts from a later checkpoint.
  [[nodiscard]] bool is_replaceable(const Replica& replica) const;
  // Whether an owner is suspected or still replays.
  [[nodiscard]] bool is_recovering() const;
  [[nodiscard]] std::vector<Replica> list_replicas(std::uint32_t rank) const;

  void send_to_replicas(const Order& order) const;

  // Makes a worker that has joined during the epoch a spare.
  void add_worker(const WorkerRecord& worker);

  // These return false if a rank would be left without a replica; the epoch must then end.
  [[nodiscard]] bool remove_worker(std::uint64_t worker_id);
  [[nodiscard]] bool remove_replica(Replica replica, bool has_failed = true);

  void handle_silence(const Replica& reporter, const PeerSilence& report);
  // Starts a replay for each rank whose replicas have all fallen silent, and removes the surplus
  // replica where one answers again. Call often.
  void update_suspicions();
  [[nodiscard]] std::vector<std::uint64_t> list_suspected_workers() const;
  // The ids of the workers to treat as lost before their timeout, because replaying their leaves
  // from the others' logs should take less time than the wait.
  [[nodiscard]] std::vector<std::uint64_t> list_abandoned_owners(Clock::time_point now) const;
  void handle_finished_replay(const Replica& replica);
  // Call when `plan` has a new checkpoint.
  void handle_checkpoint();
  // Starts a replay of each of the slowest workers' ranks on a clearly faster spare, which takes
  // the rank over once it has caught up. No round waits for that. Returns whether any has started.
  bool replace_slow_workers(Seconds checkpoint_duration, Clock::time_point now);
  // Removes the replicas of replace_slow_workers that have not caught up in time. Call often.
  void cancel_overdue_handovers(Clock::time_point now);

 private:
  struct ReplicaState {
    std::uint64_t checkpoint_sequence = 0;  // That it started from.
    Clock::time_point start_time;
    bool has_caught_up = false;
    bool is_suspected = false;
    Clock::time_point suspicion_time;
    bool is_slow = false;  // It is removed when another replica of its rank has caught up.
    // For a replica that is to replace a slow one: when it is removed, unless it has taken over.
    Clock::time_point handover_deadline = Clock::time_point::max();
    std::set<std::uint32_t> silence_reporters;  // Replica ids.
  };

  // Connected members without a replica or a quarantine, the fastest first.
  [[nodiscard]] std::vector<std::uint32_t> list_spares() const;
  [[nodiscard]] bool can_run(std::uint32_t member, std::uint32_t rank) const;
  [[nodiscard]] bool is_suspected(std::uint32_t member) const;
  // Lists the connected holders of each image, and returns whether each leaf of `rank` has one.
  bool update_image_holders(std::uint32_t rank);

  void update_suspicion(Replica peer);
  void add_replica(std::uint32_t rank, std::uint32_t member);
  void set_buffer_size(Replica& replica) const;
  // Returns the members that got a replica.
  std::vector<std::uint32_t> add_live_replicas();
  bool start_replay(std::uint32_t rank);
  void send_role(std::uint32_t member);

  Plan& plan_;
  Membership& membership_;
  const Planner& planner_;
  TakeoverHandler handle_takeover_;
  RemovalHandler handle_removal_;

  bool runs_live_replicas_ = false;
  std::map<std::uint64_t, std::uint32_t> member_indices_;  // By worker id.
  std::vector<std::uint64_t> report_tags_;                 // By member.
  std::vector<WorkerCapacity> capacities_;                 // By member.
  std::vector<LeafDemand> rank_demands_;
  std::vector<std::uint32_t> replay_counts_;      // By rank, since the last checkpoint.
  std::map<std::uint32_t, ReplicaState> states_;  // By replica id.
  std::uint32_t next_replica_id_ = 0;
};

}  // namespace spray::cluster
