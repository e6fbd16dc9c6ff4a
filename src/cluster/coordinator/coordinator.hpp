#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "cluster/coordinator/client_service.hpp"
#include "cluster/coordinator/local_workers.hpp"
#include "cluster/coordinator/planner.hpp"
#include "cluster/coordinator/run_directory.hpp"
#include "cluster/worker/worker.hpp"
#include "net/channel/network.hpp"
#include "sim/engine/simulation.hpp"

namespace spray::cluster {

inline constexpr Milliseconds kDefaultWorkerTimeout = std::chrono::seconds{6};

struct CoordinatorOptions {
  AnchoredPath output_directory;
  OpenMode open_mode = OpenMode::kCreate;
  // The user has passed --resume, so an empty directory continues the run that the workers hold.
  bool resumes = false;
  bool is_single_coordinator = false;  // See ConsensusOptions.
  // Workers on other machines may join, and keep the run's record.
  bool replicates_record = false;
  // Optional: returns the output directory instead. Is called once the address is bound.
  std::function<AnchoredPath()> prepare_output;
  std::optional<Address> listen_address;  // Unset: any loopback port, with a secret drawn here.
  std::string secret;
  std::uint32_t expected_worker_count = 1;  // The local ones included.
  std::uint32_t local_worker_count = 0;
  std::uint32_t local_thread_count = 1;
  PlanPolicy plan_policy;
  std::optional<Milliseconds> checkpoint_interval;  // 0: no checkpoints. Unset: adaptive.
  Milliseconds worker_timeout = kDefaultWorkerTimeout;
  Milliseconds join_timeout = kDefaultJoinTimeout;
  std::function<void(const engine::Progress&)> handle_progress;  // Optional.
  const std::atomic<bool>* interrupt_flag = nullptr;             // Optional.
  // After an interrupt: whether the workers should wait for the next coordinator, and not exit.
  std::function<bool()> expects_successor = [] { return false; };
  // Optional, and together. The run then serves attached clients until it is interrupted.
  std::function<std::unique_ptr<ClientService>(Network&)> make_client_service;
  std::function<void(const Address&)> announce_address;
  // Optional. Supplies every worker, and takes them back at the end. The run then waits for enough
  // workers until it is interrupted.
  WorkerGroup* worker_group = nullptr;
  // A control run refuses injected faults, and its workers join again once it has finished.
  bool is_control = false;
  const report::ControlResults* control = nullptr;  // Optional: the results of that run.
  std::uint64_t control_run_id = 0;

  [[nodiscard]] bool is_self_contained() const {
    return local_worker_count >= expected_worker_count;
  }
  [[nodiscard]] std::uint32_t count_remote_workers() const {
    return is_self_contained() ? 0 : expected_worker_count - local_worker_count;
  }
  // How long a finished run or sweep waits for the workers of an earlier coordinator, which try to
  // join once a second.
  [[nodiscard]] Milliseconds get_rejoin_timeout() const {
    return std::max(worker_timeout, kDefaultWorkerTimeout);
  }
};

// The first steps of a run or a sweep that has bound `address` and locked `directory`.
void publish_contact(const CoordinatorOptions& options, const AnchoredPath& directory,
                     const Address& address, const std::string& secret);
void start_local_workers(const CoordinatorOptions& options, const AnchoredPath& directory,
                         const Address& address, const std::string& secret, LocalWorkers& workers);

// Sends LeaveLoopback, and returns true, if other machines can join at `listen_address` but could
// not reach the worker of `request`.
bool redirect_loopback_worker(const ChannelPointer& channel, const JoinRequest& request,
                              const Address& listen_address);

// Whether start_local_workers has started `worker`, whose state is then in the output directory.
bool is_local_worker(const WorkerDescription& worker);

struct CoordinatorResult {
  std::uint64_t failed_write_count;
  std::string result_table;
  Address address;  // At which the coordinator listened.
  std::uint64_t run_id = 0;
};

// Runs `model` on workers and writes every output file. Throws InputError before any work, and
// RunError if the run is interrupted or cannot finish; it can then be resumed. With local workers,
// call on the main thread.
CoordinatorResult run_coordinator(const engine::Model& model, const CoordinatorOptions& options);

}  // namespace spray::cluster
