#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "cluster/system/machine.hpp"
#include "cluster/system/watchdog.hpp"
#include "cluster/worker/leaf_preloader.hpp"
#include "cluster/worker/log_service.hpp"
#include "cluster/worker/owner_loop.hpp"
#include "cluster/worker/peer_mesh.hpp"
#include "cluster/worker/worker.hpp"

namespace spray::cluster {

// The parts of a worker that outlive its epochs.
struct WorkerServices {
  Network& network;
  ImageService& images;
  LogService& logs;
  StealMeter& steal_meter;
  std::uint32_t thread_count;
  // Ends this worker, on any thread, after an error that is not the simulation's own. If it
  // `lacks_memory`, a sweep's worker may only leave the run.
  std::function<void(const std::string& description, bool lacks_memory)> abort_worker;
  const HangPolicy& hang_policy;
  // An epoch takes it at its start, and may leave another when it stops.
  std::unique_ptr<OwnerState>& kept_state;
};

// One worker's role in one epoch: replica or spare. Destruction stops it.
class WorkerEpoch {
 public:
  WorkerEpoch(const WorkerServices& services, ChannelPointer coordinator,
              std::shared_ptr<const Scenario> scenario, std::shared_ptr<const Plan> plan,
              std::uint32_t member, std::unique_ptr<LeafPreloader> preloader);
  WorkerEpoch(const WorkerEpoch&) = delete;
  WorkerEpoch& operator=(const WorkerEpoch&) = delete;
  ~WorkerEpoch();

  // For use on the network thread. Null for a spare.
  [[nodiscard]] std::shared_ptr<PeerMesh> get_mesh() const { return mesh_; }
  [[nodiscard]] bool runs_first_rank() const { return mesh_ && context_->replica.rank == 0; }
  // Null unless this worker has leaves.
  [[nodiscard]] std::shared_ptr<SharedModel> get_model();

  void handle_order(ApplyDirective order);
  void handle_order(DirectiveVerdict order);
  void handle_order(StepsCommitted order);
  void handle_order(ClientOrder order);  // Ignores one from an earlier epoch.
  void handle_order(RemoveReplica order);
  void handle_order(AvoidHolder order) const;
  void handle_order(TruncateLog order);
  void report_progress();

 private:
  void start_mesh();
  // Returns null after it has reported that `state` cannot continue.
  std::unique_ptr<OwnerState> prepare_state(const Scenario& scenario,
                                            std::unique_ptr<OwnerState> state,
                                            std::unique_ptr<LeafPreloader> preloader,
                                            const std::stop_token& stop_token);
  void simulate_leaves(const Scenario& scenario, std::unique_ptr<OwnerState> state,
                       std::unique_ptr<LeafPreloader> preloader, const std::stop_token& stop_token);
  void probe_machine(const std::stop_token& stop_token) const;
  void start_watchdog();
  [[nodiscard]] bool awaits_other_owners() const;
  ThreadActivity sample_activity();
  void send_report(ReportBody body);

  WorkerServices services_;
  std::function<void(const ReportBody&)> send_to_coordinator_;
  std::shared_ptr<OwnerContext> context_ = std::make_shared<OwnerContext>();
  std::shared_ptr<PeerMesh> mesh_;
  Clock::time_point start_time_ = Clock::now();
  double initial_socket_seconds_;
  std::uint64_t prefault_size_ = 0;
  std::mutex progress_mutex_;
  WorkerProgress progress_;
  std::weak_ptr<SharedModel> model_;  // Guarded by progress_mutex_ too.
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> has_simulation_ended_ = false;
  std::optional<Watchdog> watchdog_;  // Outlives the simulation thread, so it guards the join too.
  std::jthread simulation_thread_;
  std::jthread background_thread_;  // Of a spare or a dedicated relay.
};

}  // namespace spray::cluster
