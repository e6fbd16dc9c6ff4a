#include "cluster/sweep/sweep_coordinator.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <utility>

#include "base/machine.hpp"
#include "cluster/coordinator/client.hpp"
#include "cluster/coordinator/start_policy.hpp"
#include "cluster/sweep/disk_budget.hpp"
#include "cluster/sweep/status.hpp"
#include "cluster/sweep/sweep_fence.hpp"
#include "cluster/sweep/thread_budget.hpp"
#include "cluster/sweep/worker_gateway.hpp"
#include "net/channel/log.hpp"
#include "net/channel/thread_start.hpp"
#include "store/cluster_files.hpp"

namespace spray::sweep {
namespace {

using cluster::Clock;
using cluster::log_event;
using cluster::Milliseconds;
using cluster::StartDecision;

constexpr Milliseconds kTickInterval{20};

// A run polls for its workers, which it gets once the tick's other runs have started.
constexpr int kMaxStartsPerTick = 16;

// How long a run keeps too few workers, in case the lost ones return.
constexpr int kStarvationLimitInTimeouts = 5;

// How long a worker must stay connected for its earlier losses not to count.
constexpr int kStableTimeInTimeouts = 2;

// Runs that may wait for their output, however few have had workers at once.
constexpr std::size_t kMinOutputBacklog = 4;

double get_seconds_since(Clock::time_point time) {
  return cluster::Seconds(Clock::now() - time).count();
}

// Every method runs on the main thread. Timeouts count ticks, so that the time for which the
// process was stopped does not count.
class SweepCoordinator {
 public:
  SweepCoordinator(Sweep& sweep, std::span<const RunShape> shapes, const SweepOptions& options)
      : sweep_(sweep),
        shapes_(shapes),
        options_(options),
        secret_(options.cluster.listen_address ? options.cluster.secret
                                               : cluster::generate_secret()),
        gateway_(options.cluster.listen_address.value_or(cluster::Address{"127.0.0.1", 0}), secret_,
                 options.cluster.worker_timeout, tasks_,
                 {std::bind_front(&SweepCoordinator::handle_join, this),
                  std::bind_front(&SweepCoordinator::handle_loss, this),
                  [this] { return format_status(describe_state()); },
                  [this](const cluster::FencingNotice& notice) {
                    check_fence([&] { fence_.handle_notice(notice); });
                  }}),
        fence_(sweep, options.cluster.output_directory.get_path(), options.cluster.resumes),
        directory_(sweep, options.cluster.output_directory, options.cluster.open_mode,
                   /*uses_workers=*/true),
        disk_budget_(sweep, shapes),
        scheduler_(sweep, shapes, pool_, options.policy),
        start_policy_(options.cluster.worker_timeout, options.cluster.join_timeout) {
    const std::uint64_t available_size = directory_.measure_available_size();
    if (disk_budget_.compute_required_size() > available_size) {
      // --resume refuses another --set value.
      throw InputError(
          disk_budget_.describe_shortage(available_size) +
          (options.cluster.open_mode == cluster::OpenMode::kResume
               ? ""
               : ", or keep fewer rows of writes.csv, as with --set output.writes=0.001"));
    }
    index_run_ids();
    directory_.start_sweep();
  }

  std::optional<std::string> run_to_end() {
    try {
      create_private_directory(cluster::get_cluster_directory(directory_.get_path()));
      publish_contact(options_.cluster, directory_.get_path(), gateway_.get_address(), secret_);
      if (count_remaining_runs() != 0) {
        start_local_workers(options_.cluster, directory_.get_path(), gateway_.get_address(),
                            secret_, local_workers_);
      }
    } catch (const std::system_error& error) {
      stop_sweep(error.what());
    }
    while (stop_reason_ ? !runs_.empty() : count_remaining_runs() != 0) {
      process_event();
      while (!stop_reason_ && count_remaining_runs() == 0 && sweep_.can_grow()) {
        grow_sweep();
      }
    }
    const std::string status =
        format_status(stop_reason_ ? "stopped: " + *stop_reason_ : "finished");
    dismiss_workers();
    directory_.write_tables();
    cluster::write_final_status(directory_.get_path(), status);
    return stop_reason_;
  }

 private:
  struct RunEntry {
    std::unique_ptr<ActiveRun> run;
    Clock::time_point start_time = Clock::now();
    // Unset until the first report of a resumed run, whose earlier work is not this process's.
    std::optional<double> finished_share;
    std::set<WorkerId> awaited_workers;  // Leased, but not yet connected.
    Milliseconds starved_time{0};
    std::size_t released_worker_count = 0;
    bool is_released = false;
    bool is_deferred = false;
    bool is_starting = true;  // Its coordinator has not reported yet.
  };

  [[nodiscard]] std::size_t count_remaining_runs() const {
    return scheduler_.get_queued_count() + runs_.size();
  }

  void index_run_ids() {
    for (RunIndex index = 0; index < sweep_.runs.size(); ++index) {
      if (const auto run_id = sweep_.runs[index].run_id) {
        run_indices_[*run_id] = index;
      }
    }
  }

  // The workers need their ticks while the next runs are planned.
  void grow_sweep() {
    try {
      std::future<std::vector<SweepRun>> runs = std::async(std::launch::async, sweep_.plan_runs);
      while (runs.wait_for(Milliseconds{0}) != std::future_status::ready) {
        process_event();
      }
      directory_.add_runs(runs.get());
    } catch (const std::runtime_error& error) {
      stop_sweep(error.what());
      return;
    }
    index_run_ids();
    disk_budget_ = DiskBudget(sweep_, shapes_);
    scheduler_.queue_unfinished_runs();
    has_unwritten_results_ = true;
  }

  void process_event() {
    try {
      if (const auto task = tasks_.wait_for_value({}, next_tick_time_)) {
        (*task)();
      }
      if (Clock::now() >= next_tick_time_) {
        next_tick_time_ = Clock::now() + kTickInterval;
        handle_tick();
        // A slow tick must not leave one task to each tick.
        next_tick_time_ = std::max(next_tick_time_, Clock::now() + kTickInterval / 2);
      }
    } catch (const std::system_error& error) {
      stop_sweep(error.what());
    }
  }

  void handle_tick() {
    gateway_.advance_time(kTickInterval);
    if (pool_.advance_time(kTickInterval,
                           kStableTimeInTimeouts * options_.cluster.worker_timeout)) {
      needs_assignment_ = true;
    }
    const auto is_starting = [](const auto& run) { return run.second.is_starting; };
    if (thread_budget_.advance_time(kTickInterval, std::ranges::any_of(runs_, is_starting))) {
      needs_assignment_ = true;
    }
    if (*options_.cluster.interrupt_flag) {
      stop_sweep("interrupted");
    }
    if (stop_reason_ || count_remaining_runs() == 0) {
      return;
    }
    // The kernel kills the workers of a run that exhausts the memory, and the other runs may fit.
    local_workers_.restart_killed_workers();
    for (auto& [index, entry] : runs_) {
      poll_run(index, entry);
    }
    if (runs_.empty()) {
      start_first_runs();
    } else if (std::exchange(needs_assignment_, false)) {
      assign_workers();
    }
    active_run_count_ = runs_.size();
    directory_.save_deferred_points(scheduler_.get_next_deferred_points());
    write_tables_if_due();
    options_.handle_progress(sweep_.runs.size() - count_remaining_runs());
  }

  void handle_join(const cluster::JoinRequest& request) {
    const WorkerId id = request.worker.id;
    ++join_count_;
    std::set<RunIndex> image_runs;
    for (const cluster::ImageId& image : request.stored_images) {
      if (const auto entry = run_indices_.find(image.run_id); entry != run_indices_.end()) {
        image_runs.insert(entry->second);
      }
    }
    // After the loss of the directory, only a run's record says whose images the worker holds.
    for (const cluster::RecordCopy& copy : request.records) {
      if (const auto entry = run_indices_.find(copy.record.key.run_id);
          entry != run_indices_.end()) {
        image_runs.insert(entry->second);
      } else if (const auto run = std::ranges::find(sweep_.runs, copy.record.role, &SweepRun::name);
                 options_.cluster.resumes && run != sweep_.runs.end() && !run->result) {
        image_runs.insert(run - sweep_.runs.begin());
      }
    }
    std::erase_if(image_runs, [&](RunIndex index) {
      const SweepRun& run = sweep_.runs[index];
      if (run.result) {
        gateway_.send_order(id, cluster::RemoveRunImages{*run.run_id});
      }
      return run.result.has_value();
    });
    const std::size_t known_count = pool_.get_worker_count();
    pool_.add_worker(request.worker, std::move(image_runs));
    if (pool_.get_worker_count() != known_count) {
      start_policy_.handle_join(pool_.get_worker_count());
    }
    needs_assignment_ = true;
    check_fence([&] { fence_.add_worker(request); });
    send_fence(request.worker);
  }

  void check_fence(const std::function<void()>& check) {
    try {
      check();
    } catch (const cluster::FencedError& error) {
      is_fenced_ = true;
      stop_reason_ = error.what();
      stop_sweep(error.what());
    }
  }

  // Once the sweep has finished, the worker removes the record instead.
  void send_fence(const cluster::WorkerDescription& worker) {
    const cluster::ReplicatedRecord* const record = fence_.find_record();
    if (record == nullptr || is_fenced_ || cluster::is_local_worker(worker)) {
      return;
    }
    gateway_.send_order(worker.id,
                        has_finished_ ? cluster::Order{cluster::RemoveRunImages{record->key.run_id}}
                                      : cluster::Order{cluster::StoreRecord{*record}});
  }

  void send_fence_to_all_workers() {
    for (const PoolWorker* worker : pool_.list_workers()) {
      send_fence(worker->description);
    }
  }

  void handle_loss(WorkerId id, cluster::CloseReason reason) {
    const std::optional<RunIndex> index = pool_.get_run(id);
    pool_.remove_worker(id);
    needs_assignment_ = true;
    if (index) {
      RunEntry& entry = runs_.at(*index);
      entry.awaited_workers.erase(id);
      if (scheduler_.record_worker_loss(*index)) {
        entry.is_deferred = true;
        entry.run->interrupt_run();
        return;  // The messages of the other combinations may fit.
      }
    }
    // That failure is this process's, so the worker joins again and repeats the message.
    constexpr std::uint32_t kMaxMemoryFailureCount = 10;
    if (reason == cluster::CloseReason::kOutOfMemory &&
        ++memory_failure_counts_[id] == kMaxMemoryFailureCount) {
      stop_sweep("the coordinator lacks the memory for its workers' messages");
    }
  }

  // While no run is in progress, the sweep waits for workers as a run does between two epochs.
  void start_first_runs() {
    const std::size_t worker_count = pool_.get_worker_count();
    const bool is_complete = worker_count >= (options_.cluster.is_self_contained()
                                                  ? local_workers_.count_expected_workers()
                                                  : options_.cluster.expected_worker_count);
    const StartDecision decision = start_policy_.advance_time(kTickInterval, is_complete);
    if (decision == StartDecision::kWait) {
      return;
    }
    if (worker_count != 0 && fence_.choose_epoch()) {
      send_fence_to_all_workers();
    }
    const auto has_pending_run = [this] { return !runs_.empty() || !thread_budget_.admits_run(0); };
    assign_workers();
    if (!has_pending_run() && pool_.end_quarantines()) {  // A remaining run may need those workers.
      assign_workers();
    }
    if (has_pending_run()) {
      return;
    }
    if (lacks_disk_space_) {
      stop_sweep(disk_budget_.describe_shortage(directory_.measure_available_size()));
    } else if (decision == StartDecision::kStartOrFail) {
      stop_sweep(
          worker_count == 0
              ? "no worker is connected"
              : fmt::format("the {} connected workers lack the memory for the {} remaining runs",
                            worker_count, count_remaining_runs()));
    }
  }

  void assign_workers() {
    lacks_disk_space_ = false;
    tick_start_count_ = 0;
    for (const WorkerId id :
         scheduler_.assign_workers(std::bind_front(&SweepCoordinator::start_run, this))) {
      runs_.at(*pool_.get_run(id)).awaited_workers.insert(id);
    }
    for (auto& [index, entry] : runs_) {
      ActiveRun& run = *entry.run;
      run.set_group_complete(entry.awaited_workers.empty());
      std::erase_if(entry.awaited_workers,
                    [&](WorkerId id) { return gateway_.lend_worker(id, run); });
      run.set_group_complete(entry.awaited_workers.empty());
    }
  }

  // The bytes that the runs in progress have yet to write.
  [[nodiscard]] std::uint64_t sum_reserved_sizes() const {
    std::uint64_t size = 0;
    for (const auto& [index, entry] : runs_) {
      const std::size_t point_index = sweep_.runs[index].point_index;
      const std::uint32_t step_count = shapes_[point_index].step_count;
      const std::uint32_t written_count =
          std::min(step_count - 1,
                   static_cast<std::uint32_t>(entry.finished_share.value_or(0.0) * step_count));
      size += std::min(
          disk_budget_.get_run_size(point_index) / step_count * (step_count - written_count),
          disk_budget_.get_remaining_size(sweep_.runs[index]));
    }
    return size;
  }

  // Returns false if the coordinator cannot take another run yet.
  bool start_run(RunIndex index) {
    if (!thread_budget_.admits_run(runs_.size())) {
      return false;
    }
    if (++tick_start_count_ > kMaxStartsPerTick) {
      needs_assignment_ = true;
      return false;
    }
    const SweepRun& run = sweep_.runs[index];
    lacks_disk_space_ = sum_reserved_sizes() + disk_budget_.get_remaining_size(run) +
                            disk_budget_.get_margin_size() >
                        directory_.measure_available_size();
    if (lacks_disk_space_) {
      warn_of_disk_shortage();
    }
    if (lacks_disk_space_ || released_count_ > max_output_backlog_) {
      return false;
    }
    cluster::CoordinatorOptions options = options_.cluster;
    options.output_directory = directory_.get_path() / run.name;
    options.open_mode = cluster::OpenMode::kResume;
    options.listen_address.reset();
    options.expected_worker_count = options.local_worker_count = 0;
    RunServices services{
        model_limit_,
        output_limit_,
        active_run_count_,
        [this, run] { return sweep_.load_scenario(run); },
        [this, index] { tasks_.push_value([this, index] { handle_release(index); }); },
        [this, index](RunOutcome outcome) {
          tasks_.push_value([this, index, outcome = std::move(outcome)]() mutable {
            handle_end(index, std::move(outcome));
          });
        }};
    RunEntry entry;
    try {
      entry.run = std::make_unique<ActiveRun>(std::move(options), std::move(services));
    } catch (const cluster::ThreadStartError& error) {
      handle_thread_refusal(error.what());
      return false;
    }
    started_runs_.insert(index);
    entry.finished_share = run.run_id ? std::nullopt : std::optional(0.0);
    first_start_time_ = first_start_time_.value_or(entry.start_time);
    runs_[index] = std::move(entry);
    max_output_backlog_ = std::max(max_output_backlog_, runs_.size() - released_count_);
    return true;
  }

  void handle_thread_refusal(const std::string& error) {
    if (!std::exchange(has_warned_of_threads_, true)) {
      log_event(error + "; starting fewer runs at once");
    }
    if (!thread_budget_.record_refusal(runs_.size())) {
      stop_sweep(error);
    }
  }

  void record_run_id(RunIndex index, std::uint64_t run_id) {
    if (run_id != 0 && std::exchange(sweep_.runs[index].run_id, run_id) != run_id) {
      run_indices_[run_id] = index;
    }
  }

  void record_progress(RunIndex index, RunEntry& entry, double finished_share) {
    const double added_share = finished_share - entry.finished_share.value_or(finished_share);
    rate_meter_.add_steps(get_seconds_since(*first_start_time_),
                          added_share * shapes_[sweep_.runs[index].point_index].step_count);
    if (finished_share != 0.0) {
      entry.finished_share = finished_share;
    }
  }

  void poll_run(RunIndex index, RunEntry& entry) {
    const auto [state, packet_count] = entry.run->get_snapshot();
    const double finished_share =
        std::min(1.0, static_cast<double>(packet_count) /
                          shapes_[sweep_.runs[index].point_index].packet_count);
    entry.is_starting = state.run_id == 0;
    record_run_id(index, state.run_id);
    record_progress(index, entry, finished_share);
    scheduler_.update_run(index, finished_share, state.lacks_memory);
    needs_assignment_ = needs_assignment_ || state.lacks_memory;
    entry.starved_time = state.lacks_memory ? entry.starved_time + kTickInterval : Milliseconds{0};
    if (entry.starved_time >= kStarvationLimitInTimeouts * options_.cluster.worker_timeout) {
      entry.run->interrupt_run();
    }
  }

  void handle_release(RunIndex index) {
    RunEntry& entry = runs_.at(index);
    record_run_id(index, entry.run->get_snapshot().state.run_id);
    entry.is_released = true;
    entry.awaited_workers.clear();
    ++released_count_;
    for (const PoolWorker* worker : scheduler_.release_run(index)) {
      gateway_.recall_worker(worker->description.id);
      ++entry.released_worker_count;
    }
    needs_assignment_ = true;
  }

  void handle_end(RunIndex index, RunOutcome outcome) {
    RunEntry entry = std::move(runs_.extract(index).mapped());
    --released_count_;
    needs_assignment_ = true;
    start_policy_.handle_start();  // Its waits count from the end of the last run.
    if (outcome.lacks_thread) {
      scheduler_.requeue_run(index);
      handle_thread_refusal(outcome.error);
      return;
    }
    thread_budget_.record_ended_run();
    SweepRun& run = sweep_.runs[index];
    if (outcome.result) {
      record_run_id(index, outcome.run_id);
      run.result = std::move(outcome.result);
      has_unwritten_results_ = true;
      memory_failure_counts_.clear();
      record_progress(index, entry, 1.0);
      disk_budget_.record_finished_run(run.point_index, outcome.directory_size);
      for (const PoolWorker* worker : pool_.forget_images(index)) {
        gateway_.send_order(worker->description.id, cluster::RemoveRunImages{*run.run_id});
      }
      log_event(fmt::format("{}: finished in {:.1f} s on {} workers; {} runs remain", run.name,
                            get_seconds_since(entry.start_time), entry.released_worker_count,
                            count_remaining_runs()));
    } else if (outcome.is_fatal) {
      stop_sweep(fmt::format("{}: {}", run.name, outcome.error));
    } else if (!entry.run->is_interrupted()) {
      run.error = outcome.error;
      disk_budget_.record_failed_run(run.point_index);
      log_event(fmt::format("{}: failed: {}", run.name, run.error));
    } else if (!stop_reason_) {
      log_event(entry.is_deferred
                    ? fmt::format("{}: queued again after the other combinations, because it keeps "
                                  "losing workers",
                                  run.name)
                    : fmt::format("{}: queued again, because its {} workers lack the memory",
                                  run.name, entry.released_worker_count));
      scheduler_.requeue_run(index);
    }
  }

  void warn_of_disk_shortage() {
    if (!std::exchange(has_warned_of_disk_, true)) {
      log_event(disk_budget_.describe_shortage(directory_.measure_available_size()));
    }
  }

  // The tables grow with the sweep, so they get a fixed share of the time.
  void write_tables_if_due() {
    constexpr int kIntervalPerDuration = 30;
    constexpr std::chrono::seconds kMinInterval{1};
    const Clock::time_point start_time = Clock::now();
    if (start_time >= next_table_time_ && std::exchange(has_unwritten_results_, false)) {
      directory_.write_tables();
      next_table_time_ =
          start_time + kMinInterval + kIntervalPerDuration * (Clock::now() - start_time);
    }
  }

  void stop_sweep(const std::string& reason) {
    if (!stop_reason_) {
      stop_reason_ = reason + "; continue the sweep with --resume";
    }
    for (const auto& [index, entry] : runs_) {
      entry.run->interrupt_run();
    }
  }

  // Returns when the workers have closed their connections, or are overdue.
  void dismiss_workers() {
    const bool is_complete = sweep_.has_all_results() && !sweep_.plan_runs;
    local_workers_.stop_workers();
    if (is_complete) {
      std::vector<std::uint64_t> run_ids;
      run_ids.reserve(started_runs_.size());
      for (const RunIndex index : started_runs_) {
        run_ids.push_back(sweep_.runs[index].run_id.value_or(0));
      }
      store::remove_local_images(directory_.get_path(), run_ids);
    }
    if (!is_complete && (is_fenced_ || options_.cluster.expects_successor())) {
      return;
    }
    has_finished_ = is_complete;
    send_fence_to_all_workers();
    gateway_.dismiss_workers(is_complete ? "" : stop_reason_.value_or("a run of the sweep failed"));
    // If a resumed sweep has no run left, its workers still wait for the coordinator that died.
    const std::size_t expected_count =
        is_complete && !first_start_time_ ? options_.cluster.count_remote_workers() : 0;
    const Clock::time_point deadline =
        Clock::now() + (expected_count == 0 ? options_.cluster.worker_timeout
                                            : options_.cluster.get_rejoin_timeout());
    while (options_.cluster.listen_address &&
           (pool_.get_worker_count() != 0 || join_count_ < expected_count) &&
           Clock::now() < deadline) {
      if (const auto task = tasks_.wait_for_value({}, deadline)) {
        (*task)();
      }
    }
  }

  [[nodiscard]] std::string describe_state() const {
    if (stop_reason_ || count_remaining_runs() == 0) {
      return !stop_reason_ && sweep_.plan_runs ? "planning the next runs" : "stopping";
    }
    if (lacks_disk_space_) {
      return "running, but the disk has no space for a further run";
    }
    return runs_.empty() ? "waiting for workers" : "running";
  }

  [[nodiscard]] std::string format_status(std::string state) const {
    SweepStatus status{std::move(state),
                       get_seconds_since(start_time_),
                       directory_.measure_available_size(),
                       disk_budget_.compute_required_size(),
                       {}};
    for (const auto& [index, entry] : runs_) {
      const cluster::RunState run_state = entry.run->get_snapshot().state;
      const std::string_view idle_state = run_state.lacks_memory         ? "needs workers"
                                          : run_state.restart_count != 0 ? "recovering"
                                                                         : "starting";
      status.active_runs.push_back(
          {index, entry.is_released ? "writing" : (run_state.is_running ? "running" : idle_state),
           entry.finished_share.value_or(0.0), run_state.restart_count,
           get_seconds_since(entry.start_time)});
    }
    return format_sweep_status(status, sweep_, pool_, rate_meter_);
  }

  Sweep& sweep_;
  std::span<const RunShape> shapes_;
  const SweepOptions& options_;
  Clock::time_point start_time_ = Clock::now();
  std::string secret_;
  cluster::TaskQueue tasks_;
  WorkerGateway gateway_;  // What can refuse the sweep goes before what changes its directory.
  SweepFence fence_;
  SweepDirectory directory_;
  std::map<WorkerId, std::uint32_t> memory_failure_counts_;  // Since a run last finished.
  DiskBudget disk_budget_;
  ThreadBudget thread_budget_;
  WorkerPool pool_;
  Scheduler scheduler_;
  cluster::StartPolicy start_policy_;
  cluster::LocalWorkers local_workers_;
  ConcurrencyLimit model_limit_{get_usable_core_count()};
  ConcurrencyLimit output_limit_{get_usable_core_count() + 1};  // One more may wait for the disk.
  std::atomic<std::size_t> active_run_count_ = 0;
  RateMeter rate_meter_;
  std::map<std::uint64_t, RunIndex> run_indices_;  // By run id.
  std::set<RunIndex> started_runs_;

  Clock::time_point next_tick_time_;
  Clock::time_point next_table_time_;
  std::optional<Clock::time_point> first_start_time_;
  std::size_t released_count_ = 0;  // Of `runs_`: those that only have their output left.
  std::size_t max_output_backlog_ = kMinOutputBacklog;
  std::size_t join_count_ = 0;
  int tick_start_count_ = 0;
  bool is_fenced_ = false;
  bool has_finished_ = false;
  bool needs_assignment_ = false;
  bool has_unwritten_results_ = false;
  bool lacks_disk_space_ = false;
  bool has_warned_of_disk_ = false;
  bool has_warned_of_threads_ = false;
  std::optional<std::string> stop_reason_;
  std::map<RunIndex, RunEntry> runs_;  // Last, because their threads use the other members.
};

}  // namespace

std::optional<std::string> coordinate_sweep(Sweep& sweep, std::span<const RunShape> shapes,
                                            const SweepOptions& options) {
  return SweepCoordinator(sweep, shapes, options).run_to_end();
}

}  // namespace spray::sweep
