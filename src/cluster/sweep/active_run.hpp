#pragma once

#include <atomic>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "cluster/coordinator/coordinator.hpp"
#include "cluster/sweep/leased_channel.hpp"
#include "cluster/sweep/sweep.hpp"
#include "net/channel/mailbox.hpp"

namespace spray::sweep {

// Limits how many runs do one kind of heavy work at once, so that the network thread keeps its
// share of the coordinator's cores, and their temporary memory does not add up.
class ConcurrencyLimit {
 public:
  explicit ConcurrencyLimit(std::uint32_t max_count);

  // Waits for a permit, which the result holds until it is destroyed.
  [[nodiscard]] std::shared_ptr<void> acquire_permit();

 private:
  cluster::Mailbox<bool> permits_;
};

struct RunSnapshot {
  cluster::RunState state;
  std::uint64_t delivered_packet_count = 0;
};

struct RunOutcome {
  std::optional<RunResult> result;
  std::uint64_t run_id = 0;  // If there is a result. A copied run has changed its id.
  std::uint64_t directory_size = 0;
  std::string error;          // If there is no result.
  bool is_fatal = false;      // The coordinator's machine failed, as it would for any other run.
  bool lacks_thread = false;  // The run has not started, and has changed no file.
};

// What the runs of a sweep share. The functions are called on a run's thread.
struct RunServices {
  ConcurrencyLimit& model_limit;
  ConcurrencyLimit& output_limit;
  const std::atomic<std::size_t>& active_run_count;
  std::function<Scenario()> load_scenario;
  std::function<void()> handle_release;        // Once, before handle_end.
  std::function<void(RunOutcome)> handle_end;  // The thread's last action.
};

// One run of a sweep: a thread with the coordinator of `spray run`, and the group of workers that
// the sweep lends to it.
class ActiveRun final : private cluster::WorkerGroup {
 public:
  ActiveRun(cluster::CoordinatorOptions options, RunServices services);
  ActiveRun(const ActiveRun&) = delete;
  ActiveRun& operator=(const ActiveRun&) = delete;
  ~ActiveRun() override { interrupt_run(); }

  void add_worker(std::shared_ptr<LeasedChannel> channel, const cluster::JoinRequest& request);
  void remove_worker(std::shared_ptr<LeasedChannel> channel, cluster::CloseReason reason,
                     std::string description);
  // Whether add_worker has been called for every worker that is leased to the run.
  void set_group_complete(bool is_complete);

  // The run saves its finished steps, and ends with an error.
  void interrupt_run() { interrupt_flag_ = true; }
  [[nodiscard]] bool is_interrupted() const { return interrupt_flag_; }

  [[nodiscard]] RunSnapshot get_snapshot() const;

 private:
  using Event = std::function<void(const cluster::Network::AcceptHandler&)>;

  bool poll_workers(const cluster::RunState& state,
                    const cluster::Network::AcceptHandler& accept_channel) override;
  [[nodiscard]] cluster::Milliseconds get_min_tick_interval() const override;
  void schedule_output(std::uint64_t result_size, bool is_last_step,
                       const std::function<void()>& write_step) override;
  void release_workers() override;

  RunOutcome coordinate_run();

  cluster::CoordinatorOptions options_;
  RunServices services_;
  std::atomic<bool> interrupt_flag_ = false;

  mutable std::mutex mutex_;  // Guards the next three.
  std::vector<Event> events_;
  bool is_group_complete_ = false;
  RunSnapshot snapshot_;

  // For the run's thread alone.
  std::vector<std::shared_ptr<LeasedChannel>> channels_;
  std::shared_ptr<void> output_permit_;
  bool has_released_workers_ = false;

  std::jthread thread_;
};

}  // namespace spray::sweep
