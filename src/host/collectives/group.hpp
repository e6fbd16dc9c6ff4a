#pragma once

#include <condition_variable>
#include <list>
#include <thread>

#include "host/collectives/algorithms.hpp"
#include "host/collectives/lane_worker.hpp"
#include "host/collectives/origin_exchange.hpp"

namespace spray::collectives {

// An operation of the application. Its functions run on the group's thread, and must not block.
struct Job {
  std::string name;  // For error messages. The ranks of a collective must agree on it.
  // Each is called when the schedule of the previous one has run. An exception fails the group.
  std::vector<std::function<Schedule()>> phases;
  // Called with null for a success, when no buffer is in use any more. If that call throws, the
  // group fails and calls it again with an error. A call with an error must not throw.
  std::function<void(std::exception_ptr error)> finish;
  // From the job's start. Its expiry fails the group.
  std::optional<std::chrono::milliseconds> timeout = std::nullopt;
  // Makes the job a send or a receive, which starts at once. Collectives run one after another.
  std::optional<std::uint32_t> tag = std::nullopt;
  CallOrigin origin = {};
  // If it is set, the collective starts only when all other ranks have called theirs, and it
  // returns true for their origins. It is polled, and an exception fails the collective on every
  // rank. The collective must have a message.
  std::function<bool(std::span<const CallOrigin>)> may_start = {};
};

// One rank of a group, with a thread that runs its jobs. Thread-safe. After the first failure on
// any rank, or exception on any thread, every job ends with GroupError, or with that exception if
// there is no memory for the message.
class Group {
 public:
  // Each of the `thread_count` threads has an endpoint, so every rank needs the same count.
  Group(int rank, std::size_t thread_count, const messaging::EndpointSettings& settings,
        const NameExchange& exchange_names);
  Group(const Group&) = delete;
  Group& operator=(const Group&) = delete;
  // As close_group.
  ~Group();

  [[nodiscard]] Membership get_membership() const {
    return {peers_.local_rank, static_cast<int>(peers_.names.size())};
  }

  // It has no effect if it throws.
  void submit_job(Job job);

  // Waits until no collective is left.
  void wait_for_collectives();

  // These fail the unfinished jobs, and return when the endpoints are closed. A close waits until
  // the peers have their last acknowledgements, which can take the timeout unless an abort follows.
  void close_group(std::string cause) { stop_group(StopKind::kClose, std::move(cause)); }
  void abort_group(std::string cause) { stop_group(StopKind::kAbort, std::move(cause)); }

 private:
  using Clock = std::chrono::steady_clock;

  struct RunningJob {
    explicit RunningJob(Peers& peers) : runner(peers) {}

    std::optional<Job> job;
    std::size_t phase_index = 0;
    Clock::time_point start_time;
    ScheduleRunner runner;
  };

  void stop_group(StopKind kind, std::string cause);
  void run_thread();
  // Returns when a stop is requested.
  StopKind run_jobs();
  // These return whether a step has ended.
  bool advance_jobs();
  bool advance_job(RunningJob& running);
  void start_next_collective();
  [[nodiscard]] bool may_start_job(Job& job);
  void start_phase(RunningJob& running);
  [[nodiscard]] bool is_phase_finished(const RunningJob& running);
  void check_waiting_job(const RunningJob& running);
  [[nodiscard]] bool have_all_peers_ended();
  void finish_job(Job& job, const std::exception_ptr& error);
  void fail_jobs(const std::exception_ptr& failure);
  [[nodiscard]] bool has_job() const {
    return collective_.job || !waiting_collectives_.empty() || !transfers_.empty();
  }

  Peers peers_;
  Share share_;

  std::mutex mutex_;  // Guards the members up to `is_closed_`.
  std::condition_variable state_change_;
  std::list<Job> submitted_jobs_;
  std::size_t collective_count_ = 0;  // Those that have not finished.
  StopKind stop_kind_ = StopKind::kNone;
  std::string stop_cause_ = "the group was destroyed";
  std::exception_ptr failure_;  // Once it is set, the endpoints are closed and no job is accepted.
  bool is_closed_ = false;

  std::list<LaneWorker> workers_;  // The list is constant.

  // These belong to the thread.
  std::list<Job> waiting_collectives_;
  RunningJob collective_{peers_};
  OriginExchange origin_exchange_{peers_};
  std::list<RunningJob> transfers_;
  std::uint64_t phase_count_ = 0;  // Of all collectives so far.
  Clock::time_point next_peer_check_time_;

  std::thread thread_;
};

}  // namespace spray::collectives
