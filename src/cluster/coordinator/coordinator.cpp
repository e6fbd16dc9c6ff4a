#include "cluster/coordinator/coordinator.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <thread>

#include "base/machine.hpp"
#include "cluster/coordinator/client.hpp"
#include "cluster/coordinator/epoch_driver.hpp"
#include "cluster/coordinator/local_workers.hpp"
#include "cluster/coordinator/result_spool.hpp"
#include "cluster/coordinator/run_replication.hpp"
#include "cluster/coordinator/start_policy.hpp"
#include "cluster/coordinator/status_report.hpp"
#include "cluster/system/heap.hpp"
#include "cluster/system/machine.hpp"
#include "net/channel/log.hpp"
#include "net/channel/mailbox.hpp"
#include "net/channel/network.hpp"
#include "store/cluster_files.hpp"

namespace spray::cluster {
namespace {

constexpr Milliseconds kTickInterval{20};

// How long a coordinator without a majority waits after the last join, if further waiting is
// futile. Its exit frees its workers for the coordinator that has the others.
constexpr int kElectionLimitInTimeouts = 10;
constexpr Milliseconds kMinElectionLimit{20'000};

// Estimates of a step's compressed results, which the coordinator holds in memory.
constexpr std::uint64_t kLeafBytesPerResultByte = 8;
constexpr std::uint64_t kMaxResultSize = std::uint64_t{512} << 20;

ReplicationOptions make_replication_options(const CoordinatorOptions& options,
                                            const std::filesystem::path& directory) {
  ReplicationOptions replication;
  replication.consensus = {options.count_remote_workers(), options.resumes,
                           options.is_single_coordinator, options.worker_timeout};
  // The directory id covers the name that the user gave to --output.
  if (options.worker_group != nullptr) {
    replication.role = directory.filename();
    replication.directory_id = compute_directory_id(directory.parent_path());
    return replication;
  }
  replication.role = options.is_control ? "control" : "";
  replication.directory_id =
      compute_directory_id(options.is_control ? directory.parent_path().parent_path() : directory);
  replication.copies_results = options.checkpoint_interval != Milliseconds{0};
  return replication;
}

class Coordinator {
 public:
  Coordinator(const engine::Model& model, const CoordinatorOptions& options)
      : options_(options),
        secret_(options.listen_address ? options.secret : generate_secret()),
        network_(make_credentials(secret_)),
        client_service_(options.make_client_service ? options.make_client_service(network_)
                                                    : nullptr),
        membership_(options.worker_timeout),
        start_policy_(options.worker_timeout, options.join_timeout) {
    // What can refuse the run goes before what changes the output directory.
    try {
      address_ = network_.listen_at(options.listen_address.value_or(Address{"127.0.0.1", 0}),
                                    [this](const ChannelPointer& channel, const Bytes& message) {
                                      accept_channel(channel, message);
                                    });
      directory_.emplace(
          model.scenario,
          options.prepare_output ? options.prepare_output() : options.output_directory,
          options.open_mode, options.worker_group, /*is_served=*/client_service_ != nullptr);
      if (options.replicates_record && !client_service_ &&
          !directory_->get_earlier_failure_count()) {
        replication_.emplace(*directory_, membership_,
                             make_replication_options(options, directory_->get_path().get_path()),
                             std::bind_front(&Coordinator::reload_record, this));
      }
      PlanPolicy policy = options.plan_policy;
      policy.has_memory_for_logs = options.worker_group == nullptr;
      driver_.emplace(*directory_, membership_, estimate_run_demand(model), policy,
                      options.checkpoint_interval, replication_ ? &*replication_ : nullptr);
      initial_run_id_ = directory_->get_record().run_id;
      compressed_scenario_ = compress_value(directory_->get_initial_scenario());
    } catch (...) {
      network_.stop_thread();
      throw;
    }
  }
  Coordinator(const Coordinator&) = delete;
  Coordinator& operator=(const Coordinator&) = delete;
  ~Coordinator() {
    if (options_.worker_group != nullptr) {
      options_.worker_group->release_workers();
    }
    network_.stop_thread();
  }

  CoordinatorResult run_to_end() {
    if (const auto failure_count = directory_->get_earlier_failure_count()) {
      dismiss_workers("");
      // The coordinator may have died after summary.json.
      if (store::can_change_cluster_files(directory_->get_path()) &&
          has_contact_file(directory_->get_path())) {
        write_final_status(directory_->get_path(),
                           fmt::format("state: finished\nfinished steps: {0} of {0}\n",
                                       directory_->get_scenario().job.step_count));
      }
      return {*failure_count, directory_->describe_finished_run(), address_,
              directory_->get_record().run_id};
    }
    try {
      start_accepting_workers();
      if (client_service_) {
        serve_clients();
      }
      while (!client_service_ && !(directory_->is_finished() && confirm_finish())) {
        process_event();
      }
      // Workers delete their images when they hear of success, so the results are saved first.
      write_results(directory_->is_finished() ? report::RunStatus::kFinished
                                              : report::RunStatus::kInterrupted,
                    format_status("finished"));
    } catch (const std::exception& error) {
      if (!directory_->has_writer()) {  // The workers wait for the next coordinator.
        throw;
      }
      const std::string status_text = format_status(fmt::format("stopped: {}", error.what()));
      is_fenced_ = dynamic_cast<const FencedError*>(&error) != nullptr;
      dismiss_workers(error.what());
      try {
        write_results(
            is_interrupted_ ? report::RunStatus::kInterrupted : report::RunStatus::kFailed,
            status_text);
      } catch (const std::exception& second_error) {
        log_event(second_error.what());
      }
      throw;
    }
    dismiss_workers("");
    directory_->remove_local_images();
    const report::OutputWriter& writer = directory_->get_writer();
    return {writer.get_failed_write_count(), writer.format_result_table(), address_,
            directory_->get_record().run_id};
  }

 private:
  // Returns after an interrupt.
  void serve_clients() {
    driver_->enable_clients();
    options_.announce_address(address_);
    bool was_running = false;
    std::ptrdiff_t fault_count = 0;
    for (std::uint64_t epoch = 0; !is_interrupted_; process_event()) {
      if (const auto& faults = directory_->get_record().injected_faults;
          std::ssize(faults) > fault_count) {
        const std::vector new_faults(faults.begin() + fault_count, faults.end());
        network_.post_task([this, new_faults] { client_service_->add_faults(new_faults); });
        fault_count = std::ssize(faults);
      }
      if (std::exchange(was_running, driver_->is_running()) && !driver_->is_running()) {
        network_.post_task([this] { client_service_->end_epoch(); });
      }
      const Plan& plan = driver_->get_plan();
      if (std::exchange(epoch, plan.epoch) == plan.epoch) {
        continue;
      }
      std::vector<ChannelPointer> owners;
      for (std::uint32_t rank = 0; rank < plan.routing.owner_count; ++rank) {
        owners.push_back(membership_.get_channel(plan.members[rank].id));
      }
      network_.post_task([this, plan, owners] { client_service_->start_epoch(plan, owners); });
    }
  }

  // Returns false if a worker has brought a fault, so that the run has restarted.
  bool confirm_finish() {
    if (!replication_) {
      return true;
    }
    driver_->stop_epoch();
    const auto is_waiting = [this] {
      return directory_->is_finished() && !replication_->seal_run() && directory_->is_finished();
    };
    const std::string problem =
        "too few workers answer, and the others may follow a coordinator that has "
        "further injected faults";
    const Clock::time_point start_time = Clock::now();
    for (bool has_logged = false; is_waiting(); run_tasks_while(is_waiting, kTickInterval)) {
      const Clock::duration duration = Clock::now() - start_time;
      if ((options_.interrupt_flag != nullptr && *options_.interrupt_flag) ||
          duration >= std::max(options_.join_timeout, options_.worker_timeout)) {
        throw RunError(fmt::format("{}; {}", problem, kMissingQuorumRemedy));
      }
      if (duration >= options_.worker_timeout && !std::exchange(has_logged, true)) {
        log_event(problem + "; waiting for --join-timeout");
      }
      replication_->handle_tick(Clock::now());
    }
    start_local_workers_once();
    return directory_->is_finished();
  }

  void start_local_workers_once() {
    if (!directory_->is_finished() && !std::exchange(has_started_local_workers_, true)) {
      start_local_workers(options_, directory_->get_path(), address_, secret_, local_workers_);
    }
  }

  void start_accepting_workers() {
    publish_contact(options_, directory_->get_path(), address_, secret_);
    start_local_workers_once();
    if (!options_.is_self_contained() && options_.worker_group == nullptr) {
      const std::uint64_t size =
          std::min({driver_->get_planner().sum_leaf_memory_sizes() / kLeafBytesPerResultByte,
                    kMaxResultSize, get_available_memory_size() / 4});
      prefault_thread_ = std::jthread(std::bind_front(prefault_heap, size));
    }
  }

  // On the network thread, which decodes messages so that a malformed one only closes its channel.
  void accept_channel(const ChannelPointer& channel, const Bytes& message) {
    if (client_service_ && client_service_->accept_client(channel, message)) {
      return;
    }
    auto request = decode_message<CoordinatorRequest>(message);
    ChannelHandlers handlers = make_refusing_handlers();
    if (const auto* join = std::get_if<JoinRequest>(&request)) {
      SPRAY_CHECK(join->worker.thread_count >= 1 && std::isfinite(join->worker.thread_speed) &&
                  join->worker.steal_share >= 0.0);
      if (options_.listen_address &&
          redirect_loopback_worker(channel, *join, *options_.listen_address)) {
        return;
      }
      const std::uint64_t id = join->worker.id;
      handlers.max_message_size = SIZE_MAX;  // A report holds a step's results.
      handlers.handle_message = [this, id, channel](const Bytes& bytes) {
        std::uint64_t epoch = 0;
        ArchiveReader{bytes}(epoch);
        auto decoded = decode_message<ReportBody>(ByteSpan(bytes).subspan(sizeof(epoch)));
        if (auto* events = std::get_if<ClientReport>(&decoded);
            events != nullptr && client_service_) {
          client_service_->handle_report(epoch, std::move(*events));
          return;
        }
        if (auto* step = std::get_if<StepFinished>(&decoded);
            step != nullptr && options_.worker_group != nullptr) {
          spool_results(*step, directory_->get_local_state_directory());
        }
        tasks_.push_value([this, id, channel, epoch, body = std::move(decoded)]() mutable {
          if (membership_.get_channel(id) == channel &&
              !(replication_ && replication_->handle_report(id, body))) {
            driver_->handle_report(id, epoch, std::move(body));
          }
        });
      };
      handlers.handle_close = [this, id, channel](CloseReason reason, const std::string& text) {
        tasks_.push_value([=, this] { handle_close(id, channel, reason, text); });
      };
    }
    channel->set_handlers(std::move(handlers));
    if (refuse_misdirected_request(channel, request)) {
      return;
    }
    tasks_.push_value([this, channel, request = std::move(request)]() mutable {
      std::visit([&](auto& body) { handle_request(channel, std::move(body)); }, request);
    });
  }

  void handle_request(const ChannelPointer& channel, JoinRequest request) {
    if (is_ending_ && !dismisses_joining_workers_) {
      channel->close();
      return;
    }
    if (const ChannelPointer old_channel = membership_.get_channel(request.worker.id)) {
      handle_close(request.worker.id, old_channel, CloseReason::kTimeout, "it has connected again");
    }
    if (request.worker.address.host.empty()) {
      request.worker.address.host = channel->get_remote_host();
    }
    if (request.worker.machine_id == machine_id_) {
      request.worker.thread_speed = 0.0;  // It shares its cores with every worker's reports.
    }
    const WorkerRecord& worker = membership_.add_worker(request, channel);
    if (is_ending_) {
      if (directory_->get_earlier_failure_count()) {
        if (auto record = make_missing_end_record(*directory_, request.records)) {
          channel->send_message(encode_message<Order>(StoreRecord{std::move(*record)}));
        }
      }
      send_final_orders(channel);
      return;
    }
    send_welcome(worker);
    if (options_.control_run_id != 0) {  // The worker may have missed the end of that run.
      channel->send_message(encode_message<Order>(RemoveRunImages{options_.control_run_id}));
    }
    if (has_started()) {  // First, since the worker's records can stop the run.
      log_event(fmt::format("{} has joined", worker.format_name()));
    }
    const bool may_be_local = options_.local_worker_count != 0 || options_.worker_group != nullptr;
    if (replication_ && !(may_be_local && is_local_worker(request.worker))) {
      replication_->handle_join(request, channel, request.worker.machine_id != machine_id_);
    }
    election_duration_ = {};
    start_policy_.handle_join(membership_.get_connected_count());
    max_worker_count_ = std::max(max_worker_count_, membership_.get_connected_count());
    if (has_started()) {
      driver_->handle_worker_join(Clock::now());
    }
  }

  void send_welcome(const WorkerRecord& worker) {
    // The worker waits longer, because it gains nothing from noticing a lost coordinator early.
    const Liveness liveness = membership_.get_liveness(worker);
    worker.channel->set_liveness(compute_coordinator_liveness(liveness));
    worker.channel->send_message(
        encode_message<Order>(Welcome{directory_->get_record().run_id,
                                      {liveness.keepalive_interval, 2 * liveness.timeout},
                                      compressed_scenario_,
                                      worker.description}));
  }

  void reload_record(std::uint64_t last_sequence) {
    driver_->reload_record(last_sequence);
    if (initial_run_id_ != directory_->get_record().run_id && !has_started()) {
      for (const WorkerRecord* worker : membership_.list_connected_workers()) {
        send_welcome(*worker);
      }
    }
  }

  void handle_request(const ChannelPointer& channel, const FencingNotice& notice) {
    send_client_reply(channel, ReplyKind::kSuccess, "");
    if (replication_) {
      replication_->handle_notice(notice);
    }
  }

  void handle_request(const ChannelPointer& channel, StatusRequest /*request*/) {
    if (directory_->get_earlier_failure_count()) {
      send_client_reply(channel, ReplyKind::kSuccess, "state: finished\n");
      return;
    }
    const std::string_view state =
        driver_->is_running() ? "running" : (has_started() ? "recovering" : "waiting for workers");
    send_client_reply(channel, ReplyKind::kSuccess, format_status(state));
  }

  void handle_request(const ChannelPointer& channel, InjectRequest request) {
    if (options_.worker_group != nullptr) {
      send_client_reply(channel, ReplyKind::kInputError, kSweepInjectionError);
      return;
    }
    if (is_ending_) {
      send_client_reply(channel, ReplyKind::kRunError, "the run has ended");
      return;
    }
    if (options_.is_control) {
      send_client_reply(channel, ReplyKind::kRunError,
                        "the control run takes no fault; inject it once that run has finished");
      return;
    }
    driver_->get_injections().add_request(channel, std::move(request));
  }

  void handle_close(std::uint64_t id, const ChannelPointer& channel, CloseReason reason,
                    const std::string& description) {
    if (membership_.get_channel(id) != channel) {
      return;
    }
    channel->close();
    membership_.remove_worker(id, reason);
    if (replication_) {
      replication_->handle_loss(id);
    }
    if (!is_ending_) {
      log_event(
          fmt::format("{} is lost: {}", membership_.get_worker(id).format_name(), description));
      driver_->handle_worker_loss(id);
      start_policy_.handle_loss();
    }
  }

  void process_event() {
    if (const auto task = tasks_.wait_for_value({}, next_tick_time_)) {
      (*task)();
    }
    const Clock::time_point now = Clock::now();
    if (now < next_tick_time_ || (directory_->is_finished() && !client_service_)) {
      return;
    }
    next_tick_time_ = now + kTickInterval;
    // A sweep queues a worker's loss before it sets the flag, so this poll logs that loss.
    const bool has_interrupt = options_.interrupt_flag != nullptr && *options_.interrupt_flag;
    if (options_.worker_group != nullptr) {
      poll_worker_group();
      if (directory_->is_finished()) {
        return;
      }
    }
    if (has_interrupt) {
      is_interrupted_ = true;
      if (client_service_) {
        return;
      }
      throw RunError(fmt::format("interrupted after {} of {} steps; continue the run with --resume",
                                 directory_->get_writer().get_finished_step_count(),
                                 directory_->get_scenario().job.step_count));
    }
    local_workers_.restart_killed_workers();
    if (replication_) {
      replication_->handle_tick(now);
    }
    if (!driver_->is_running()) {
      start_epoch_if_ready(now);
      return;
    }
    driver_->handle_tick(now);
    // A queued report may end the silence. A sweep judges its workers itself.
    if (driver_->is_running() && tasks_.is_empty() && options_.worker_group == nullptr) {
      for (const std::uint64_t id : driver_->list_abandoned_owners(now)) {
        handle_close(id, membership_.get_channel(id), CloseReason::kTimeout,
                     "it is silent, and the others can replay its leaves");
      }
    }
    if (options_.handle_progress) {
      const WorkerProgress& progress = driver_->get_owner_worker(0).progress;
      options_.handle_progress({static_cast<std::uint32_t>(progress.step), progress.time,
                                progress.open_write_count, progress.packets});
    }
  }

  void poll_worker_group() {
    const RunRecord& record = directory_->get_record();
    is_group_complete_ = options_.worker_group->poll_workers(
        {record.run_id, driver_->is_running(), lacks_memory_, record.restart_count},
        std::bind_front(&Coordinator::accept_channel, this));
    for (const auto& task : tasks_.take_values()) {  // Those workers join before an epoch starts.
      task();
    }
    if (driver_->is_running()) {
      next_tick_time_ =
          std::max(next_tick_time_, Clock::now() + options_.worker_group->get_min_tick_interval());
    }
  }

  void start_epoch_if_ready(Clock::time_point now) {
    const std::size_t connected_count = membership_.get_connected_count();
    const bool is_complete = options_.worker_group != nullptr
                                 ? is_group_complete_
                                 : connected_count >= (options_.is_self_contained()
                                                           ? local_workers_.count_expected_workers()
                                                           : options_.expected_worker_count);
    const StartDecision decision = start_policy_.advance_time(kTickInterval, is_complete);
    if (decision == StartDecision::kWait ||
        (replication_ && !take_over_run(is_complete, decision == StartDecision::kStartOrFail))) {
      return;
    }
    lacks_memory_ = !driver_->start_epoch(now);
    if (!lacks_memory_) {
      start_policy_.handle_start();
      return;
    }
    if (decision == StartDecision::kStartIfPossible || options_.worker_group != nullptr) {
      return;
    }
    std::string problem =
        connected_count == 0
            ? "no worker is connected"
            : fmt::format("the {} connected workers lack the memory for {} MiB of leaves",
                          connected_count, driver_->get_planner().sum_leaf_memory_sizes() >> 20);
    if (!has_started() && is_complete && connected_count != 0) {
      throw RunError(problem + "; add workers, and pass --resume");
    }
    if (!is_complete) {
      problem = fmt::format("--join-timeout of {:g} s has passed, and {}",
                            Seconds(options_.join_timeout).count(), problem);
    }
    throw RunError(client_service_ ? problem : problem + "; continue the run with --resume");
  }

  // Returns whether an epoch may start.
  bool take_over_run(bool is_complete, bool is_last_attempt) {
    if (membership_.get_connected_count() == 0) {
      return true;  // The attempt fails.
    }
    const bool has_taken_over = replication_->take_over_run();
    const RecordConsensus& consensus = replication_->get_consensus();
    if (consensus.is_elected() || replication_->awaits_replies()) {
      return has_taken_over;
    }
    const std::string problem = fmt::format(
        "only {} are connected, and the others may hold faults that were injected into this run",
        consensus.describe_connected_voters());
    election_duration_ += kTickInterval;
    const Milliseconds limit =
        std::min(std::max(options_.join_timeout, options_.worker_timeout),
                 std::max(kElectionLimitInTimeouts * options_.worker_timeout, kMinElectionLimit));
    if (consensus.is_waiting_futile() && election_duration_ >= limit) {
      throw FencedError(fmt::format("{}; {}", problem, kMissingQuorumRemedy));
    }
    if (is_last_attempt && !is_complete) {
      throw RunError(fmt::format("--join-timeout of {:g} s has passed; {}; {}",
                                 Seconds(options_.join_timeout).count(), problem,
                                 kMissingQuorumRemedy));
    }
    if (election_duration_ > kTickInterval && !std::exchange(has_logged_missing_quorum_, true)) {
      log_event(problem + "; waiting for a majority");
    }
    return false;
  }

  [[nodiscard]] bool has_started() const { return !driver_->get_plan().members.empty(); }

  [[nodiscard]] std::string format_status(std::string_view state) const {
    return (client_service_ ? client_service_->format_status() : "") +
           format_status_report(state, *directory_, membership_, driver_->get_plan());
  }

  void write_results(report::RunStatus status, const std::string& status_text) {
    directory_->write_summary(status, static_cast<std::uint32_t>(max_worker_count_),
                              options_.control);
    write_final_status(directory_->get_path(), status_text);
  }

  // Returns when the workers have closed their connections, or are overdue.
  void dismiss_workers(const std::string& error) {
    is_ending_ = true;
    driver_->stop_epoch();
    driver_->get_injections().refuse_requests("the run ended before the fault took effect");
    if (replication_) {
      replication_->end_run(is_fenced_      ? RunEnd::kFenced
                            : error.empty() ? RunEnd::kFinished
                                            : RunEnd::kStopped);
    }
    if (options_.worker_group != nullptr) {
      options_.worker_group->release_workers();
      return;
    }
    local_workers_.stop_workers();
    run_tasks_while([this] { return replication_ && replication_->awaits_replies(); },
                    error.empty() ? options_.worker_timeout : options_.worker_timeout / 2);
    if (is_fenced_ || (!error.empty() && options_.expects_successor())) {
      return;
    }
    final_orders_ = list_final_orders(error);
    for (const WorkerRecord* worker : membership_.list_connected_workers()) {
      send_final_orders(worker->channel);
    }
    dismisses_joining_workers_ = error.empty() && !options_.is_control;
    // If a resumed run has no step left, its workers still wait for the coordinator that died.
    const std::size_t expected_count =
        dismisses_joining_workers_ && !has_started() && !client_service_
            ? options_.count_remote_workers()
            : 0;
    run_tasks_while(
        [&] { return membership_.get_connected_count() != 0 || dismissed_count_ < expected_count; },
        expected_count == 0 ? options_.worker_timeout / 2 : options_.get_rejoin_timeout());
  }

  [[nodiscard]] std::vector<Order> list_final_orders(const std::string& error) const {
    if (!error.empty()) {
      return {EndRun{error}};
    }
    std::vector<Order> orders{RemoveRunImages{directory_->get_record().run_id}};
    if (replication_) {
      std::ranges::move(replication_->list_final_orders(), std::back_inserter(orders));
    }
    orders.push_back(options_.is_control ? Order{LeaveRun{}} : Order{EndRun{}});
    return orders;
  }

  void run_tasks_while(const std::function<bool()>& condition, Milliseconds timeout) {
    const Clock::time_point deadline = Clock::now() + timeout;
    while (condition() && Clock::now() < deadline) {
      if (const auto task = tasks_.wait_for_value({}, deadline)) {
        (*task)();
      }
    }
  }

  void send_final_orders(const ChannelPointer& channel) {
    for (const Order& order : final_orders_) {
      channel->send_message(encode_message(order));
    }
    ++dismissed_count_;
  }

  const CoordinatorOptions& options_;
  std::uint64_t machine_id_ = get_machine_id();
  std::string secret_;
  Network network_;
  std::unique_ptr<ClientService> client_service_;
  TaskQueue tasks_;
  Membership membership_;
  StartPolicy start_policy_;
  Address address_;
  std::optional<RunDirectory> directory_;
  std::optional<RunReplication> replication_;
  std::optional<EpochDriver> driver_;
  std::uint64_t initial_run_id_ = 0;  // A takeover replaces it.
  Bytes compressed_scenario_;
  LocalWorkers local_workers_;
  std::jthread prefault_thread_;

  Clock::time_point next_tick_time_;
  Milliseconds election_duration_{0};  // In ticks since the last join.
  std::size_t max_worker_count_ = 0;
  bool is_interrupted_ = false;
  bool is_fenced_ = false;
  bool has_started_local_workers_ = false;
  bool has_logged_missing_quorum_ = false;
  bool is_ending_ = false;
  std::vector<Order> final_orders_;  // Set once `is_ending_`.
  std::size_t dismissed_count_ = 0;
  bool dismisses_joining_workers_ = false;  // Otherwise they wait for the next coordinator.
  bool is_group_complete_ = false;
  bool lacks_memory_ = false;
};

Address get_local_address(Address address) {
  if (is_wildcard_host(address.host)) {
    address.host = address.host == "::" ? "::1" : "127.0.0.1";
  }
  return address;
}

}  // namespace

void publish_contact(const CoordinatorOptions& options, const AnchoredPath& directory,
                     const Address& address, const std::string& secret) {
  write_contact_file(directory, {get_local_address(address), options.listen_address ? "" : secret});
}

void start_local_workers(const CoordinatorOptions& options, const AnchoredPath& directory,
                         const Address& address, const std::string& secret, LocalWorkers& workers) {
  // --state-dir is relative to the locked directory, which may be renamed during the run.
  std::vector<std::string> arguments{"--join",      format_address(get_local_address(address)),
                                     "--threads",   std::to_string(options.local_thread_count),
                                     "--state-dir", get_local_state_directory({}).to_string()};
  // They end with this process, so they wait for it however long it is suspended.
  arguments.insert(arguments.end(), {"--join-timeout", "2400h"});
  if (options.listen_address) {  // Workers on other machines may join at any time.
    arguments.insert(arguments.end(), {"--listen", format_address({address.host, 0})});
  }
  if (!options.is_self_contained()) {
    log_event(fmt::format("listening at {} for {} workers", format_address(address),
                          options.expected_worker_count));
  }
  workers.start_workers(options.local_worker_count, arguments, secret, directory);
}

bool redirect_loopback_worker(const ChannelPointer& channel, const JoinRequest& request,
                              const Address& listen_address) {
  if (request.can_leave_loopback == 0 || !is_wildcard_host(listen_address.host)) {
    return false;
  }
  channel->set_handlers(make_refusing_handlers());
  channel->send_message(encode_message<Order>(LeaveLoopback{}));
  return true;
}

bool is_local_worker(const WorkerDescription& worker) {
  static const std::uint64_t machine_id = get_machine_id();
  return worker.machine_id == machine_id &&
         worker.parent_process_id == static_cast<std::uint32_t>(getpid());
}

CoordinatorResult run_coordinator(const engine::Model& model, const CoordinatorOptions& options) {
  if (options.worker_group == nullptr) {
    retain_freed_memory(1);
  }
  return Coordinator(model, options).run_to_end();
}

}  // namespace spray::cluster
