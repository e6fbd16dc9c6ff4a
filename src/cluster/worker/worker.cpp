#include "cluster/worker/worker.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <map>

#include "base/machine.hpp"
#include "cluster/checkpoint/state_directory.hpp"
#include "cluster/protocol/memory_shares.hpp"
#include "cluster/system/machine.hpp"
#include "cluster/worker/fencing_notifier.hpp"
#include "cluster/worker/leaf_preloader.hpp"
#include "cluster/worker/record_holder.hpp"
#include "cluster/worker/worker_epoch.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

constexpr Liveness kJoinLiveness{Milliseconds{1000}, Milliseconds{8000}};
constexpr Milliseconds kBenchmarkDuration{2000};  // Contention on shared hosts comes in bursts.
constexpr Milliseconds kMinJoinDelay{10};
constexpr Milliseconds kMaxJoinDelay{1000};
constexpr Milliseconds kLeaderReportInterval{200};  // Rank 0 feeds the progress bar.

std::filesystem::path choose_state_directory(const WorkerOptions& options) {
  return options.state_directory.empty()
             ? std::filesystem::temp_directory_path() / fmt::format("spray-state-{}", geteuid())
             : options.state_directory;
}

bool joins_through_loopback(const WorkerOptions& options) {
  return std::ranges::all_of(options.coordinator_addresses, is_loopback_host, &Address::host);
}

// The coordinator publishes the source address of the worker's connection, and the resolver chooses
// its family, so a worker listens on both families if the kernel has them.
Address choose_listen_address(const WorkerOptions& options) {
  const bool is_local = options.secret.empty() ||
                        (options.advertised_host.empty() && joins_through_loopback(options));
  return options.listen_address.value_or(Address{is_local ? "127.0.0.1" : get_wildcard_host(), 0});
}

// A single further thread would only add its wake-up to each message.
std::uint32_t count_socket_threads(std::uint32_t thread_count) {
  constexpr std::uint32_t kMinThreadCount = 4;
  return thread_count < kMinThreadCount ? 0 : thread_count / 2;
}

class Worker {
 public:
  explicit Worker(const WorkerOptions& options)
      : options_(options),
        network_(make_credentials(options.secret), has_free_memory,
                 count_socket_threads(options.thread_count)),
        images_(network_, choose_state_directory(options)),
        logs_(network_),
        records_(choose_state_directory(options), images_, options.coordinator_addresses),
        notifier_(std::in_place, network_, options.coordinator_addresses) {
    description_.id = generate_id();
    description_.machine_id = get_machine_id();
    description_.storage_id = images_.get_store().get_storage_id();
    description_.zone_id = compute_checksum(serialize_values(options.zone));
    description_.process_id = static_cast<std::uint32_t>(getpid());
    description_.parent_process_id = static_cast<std::uint32_t>(getppid());
    description_.coordinator_address_count =
        static_cast<std::uint32_t>(options.coordinator_addresses.size());
    description_.thread_count = options.thread_count;
    description_.memory_size = get_machine_memory_size();
    description_.memory_groups = list_memory_groups();
    description_.address_space_limit = get_address_space_limit();
    if (!joins_through_loopback(options)) {
      description_.thread_speed = measure_thread_speed(kBenchmarkDuration);
      steal_meter_.add_sample();
      description_.steal_share = steal_meter_.get_share();
    }
    listen_for_peers(choose_listen_address(options));
  }
  Worker(const Worker&) = delete;
  Worker& operator=(const Worker&) = delete;
  ~Worker() {
    preloader_.reset();
    epoch_.reset();
    notifier_.reset();
    network_.stop_thread();
  }

  void serve_run() {
    while (!is_finished_) {
      if (Clock::now() >= timer_deadline_) {
        handle_timer();
      } else if (const auto task = tasks_.wait_for_value({}, timer_deadline_)) {
        run_task(*task);
      }
    }
  }

 private:
  void run_task(const std::function<void()>& task) {
    try {
      task();
    } catch (const std::exception& error) {
      if (!serves_sweep_ || !coordinator_ || !is_resource_error(error)) {
        throw;
      }
      handle_memory_failure(error.what());
    }
  }

  void listen_for_peers(const Address& address) {
    description_.address = network_.listen_at(
        address,
        [this](const ChannelPointer& channel, Bytes message) {
          accept_peer(channel, std::move(message));
        },
        /*max_first_message_size=*/SIZE_MAX);
    can_leave_loopback_ = !options_.listen_address && is_loopback_host(address.host) ? 1 : 0;
    std::string& host = description_.address.host;
    if (!options_.advertised_host.empty() || is_wildcard_host(host)) {
      host = options_.advertised_host;
    }
  }

  // On the network thread.
  void accept_peer(const ChannelPointer& channel, Bytes message) {
    auto request = decode_message<PeerRequest>(std::exchange(message, {}));
    if (const auto* link = std::get_if<OpenLink>(&request)) {
      const auto mesh = current_mesh_.lock();
      if (!mesh) {
        throw RunError("no epoch is running");
      }
      mesh->accept_link(channel, *link);
    } else if (auto* store = std::get_if<StoreImage>(&request)) {
      images_.serve_request(channel, std::move(*store));
    } else if (auto* mirror = std::get_if<ExtendMirror>(&request)) {
      logs_.serve_request(channel, std::move(*mirror));
    } else if (auto* input = std::get_if<ReplayInput>(&request)) {
      logs_.serve_request(channel, std::move(*input));
    } else {
      images_.serve_request(channel, std::get<FetchImage>(request));
    }
  }

  void handle_timer() {
    timer_deadline_ = Clock::time_point::max();
    if (!coordinator_) {
      join_coordinator();
    } else if (epoch_) {
      epoch_->report_progress();
      timer_deadline_ =
          Clock::now() + (epoch_->runs_first_rank() ? kLeaderReportInterval
                                                    : liveness_.keepalive_interval * 9 / 10);
    }
  }

  // The tasks of a channel that leave_run has closed are dropped.
  void join_coordinator() {
    const auto queue_order = [this, session = session_](const Bytes& message) {
      tasks_.push_value([this, session, order = decode_message<Order>(message)]() mutable {
        if (session == session_) {
          std::visit([this](auto& body) { handle_order(std::move(body)); }, order);
        }
      });
    };
    const auto queue_close = [this, session = session_](CloseReason reason,
                                                        const std::string& description) {
      tasks_.push_value([=, this] {
        if (session == session_) {
          handle_close(reason, description);
        }
      });
    };
    coordinator_ = network_.connect_to(options_.coordinator_addresses[address_index_],
                                       kJoinLiveness, {queue_order, queue_close});
    coordinator_->send_message(encode_message<CoordinatorRequest>(
        JoinRequest{description_, images_.get_store().list_images(), can_leave_loopback_,
                    Bytes(kJoinPaddingSize), records_.offer_records()}));
  }

  void handle_close(CloseReason reason, const std::string& description) {
    const std::string message =
        fmt::format("coordinator {}: {}",
                    format_address(options_.coordinator_addresses[address_index_]), description);
    const std::size_t address_count = options_.coordinator_addresses.size();
    refusal_count_ = reason == CloseReason::kRefused ? refusal_count_ + 1 : 0;
    if (refusal_count_ == address_count) {
      throw InputError(message);
    }
    // A coordinator that has closed the connection may be alive, so its address is tried first.
    if (!is_accepted_ || reason == CloseReason::kTimeout) {
      address_index_ = (address_index_ + 1) % address_count;
    }
    leave_run();
    run_id_ = 0;  // The next coordinator may end another run, and this one's images must stay.
    if (Clock::now() >= join_deadline_) {
      throw RunError(fmt::format("{}; --join-timeout of {:g} s has passed", message,
                                 Seconds(options_.join_timeout).count()));
    }
    if (attempt_count_++ < address_count) {
      log_event(fmt::format("{}; trying again", message));
    }
    timer_deadline_ = Clock::now() + join_delay_ / static_cast<int>(address_count);
    join_delay_ = std::min(2 * join_delay_, kMaxJoinDelay);
  }

  // A sweep's other runs may fit, so the worker joins again. The sweep defers a run that has lost
  // two workers; the exit keeps it from returning to this one for ever.
  void handle_memory_failure(const std::string& description) {
    constexpr std::uint32_t kMaxFailuresPerRun = 3;
    if (++memory_failure_counts_[run_id_] == kMaxFailuresPerRun) {
      throw RunError(description);
    }
    log_event(fmt::format("{}; leaving this run of the sweep", description));
    handle_order(LeaveRun{});
    release_free_memory();  // The stacks of the next run's threads cannot use the heap's free
                            // memory.
  }

  void leave_run() {
    if (std::exchange(is_accepted_, false)) {
      join_deadline_ = Clock::now() + options_.join_timeout;
      join_delay_ = kMinJoinDelay;
      attempt_count_ = refusal_count_ = 0;
    }
    ++session_;
    notifier_->clear_notices();
    scenario_.reset();
    preloader_.reset();
    epoch_.reset();
    kept_state_.reset();
    logs_.leave_run();
    if (options_.thread_count > 1) {
      release_free_memory();  // The next run's threads may allocate from other arenas.
    }
    std::exchange(coordinator_, nullptr)->close();  // Last, so that keepalives cover the above.
  }

  void handle_order(LeaveRun /*order*/) {
    leave_run();
    timer_deadline_ = Clock::now();
  }

  void handle_order(LeaveLoopback /*order*/) {
    listen_for_peers({get_wildcard_host(), 0});
    handle_order(LeaveRun{});
  }

  void handle_order(const AwaitRun& order) {
    serves_sweep_ = true;
    inherit_memory_sizes(description_, order.description);
    is_accepted_ = true;
    set_liveness(order.liveness);
  }

  void set_liveness(const Liveness& liveness) {
    liveness_ = liveness;
    coordinator_->set_liveness(liveness);
  }

  void handle_order(RemoveRunImages order) {
    images_.remove_images(order.run_id, 0, UINT64_MAX);
    records_.remove_records(order.run_id,
                            [](const ReplicatedRecord& record) { return !record.role.empty(); });
  }

  void handle_order(RemoveRecord order) {
    records_.remove_records(order.key.run_id, [order](const ReplicatedRecord& record) {
      return record.key == order.key;
    });
  }

  void handle_order(const RequestVote& order) { records_.request_vote(coordinator_, order); }

  void handle_order(StoreRecord order) {
    notifier_->add_notice(address_index_, order.record, liveness_.timeout / 2);
    records_.store_record(coordinator_, std::move(order.record));
  }

  void handle_order(StoreResults order) { images_.store_results(std::move(order)); }

  void handle_order(const Welcome& order) {
    is_accepted_ = true;
    run_id_ = order.run_id;  // First: a memory failure below counts for this run.
    inherit_memory_sizes(description_, order.description);
    auto scenario = std::make_shared<Scenario>();
    deserialize_values(decompress_bytes(order.compressed_scenario), *scenario);
    scenario_ = std::move(scenario);
    set_liveness(order.liveness);
  }

  // Returns the plan and this worker's index among its members, or null if it is not a member.
  std::pair<std::shared_ptr<const Plan>, std::uint32_t> decode_plan(ByteSpan compressed_plan) {
    const auto plan = std::make_shared<Plan>();
    deserialize_values(decompress_bytes(compressed_plan), *plan);
    plan->validate_roles();
    const auto member = std::ranges::find(plan->members, description_.id, &PlanMember::id);
    if (member == plan->members.end()) {
      return {};
    }
    SPRAY_CHECK(scenario_ && plan->run_id == run_id_);
    // A worker that the coordinator sees on loopback is on the coordinator's machine.
    for (PlanMember& peer : plan->members) {
      if (is_loopback_host(peer.address.host) &&
          !is_loopback_host(coordinator_->get_remote_host())) {
        peer.address.host = coordinator_->get_remote_host();
      }
    }
    return {plan, static_cast<std::uint32_t>(member - plan->members.begin())};
  }

  void handle_order(const PreloadLeaves& order) {
    preloader_.reset();
    const auto [plan, member] = decode_plan(order.compressed_plan);
    SPRAY_CHECK(plan != nullptr);
    preloader_ = std::make_unique<LeafPreloader>(
        scenario_, plan, member, epoch_ ? epoch_->get_model() : nullptr, images_,
        options_.thread_count, [coordinator = coordinator_, epoch = plan->epoch] {
          coordinator->send_message(
              encode_message<ReportBody>(LeavesPreloaded{epoch}, std::uint64_t{0}));
        });
  }

  void handle_order(const StartEpoch& order) {
    epoch_.reset();
    const auto [plan, member] = decode_plan(order.compressed_plan);
    if (!plan) {
      preloader_.reset();
      kept_state_.reset();
      logs_.leave_run();
      return;
    }
    const auto abort_worker = [this, session = session_](const std::string& description,
                                                         bool lacks_memory) {
      tasks_.push_value([=, this] {
        if (!lacks_memory || !serves_sweep_) {
          throw RunError(description);
        }
        if (session == session_) {
          handle_memory_failure(description);
        }
      });
    };
    epoch_ = std::make_unique<WorkerEpoch>(
        WorkerServices{network_, images_, logs_, steal_meter_, options_.thread_count, abort_worker,
                       options_.hang_policy, kept_state_},
        coordinator_, scenario_, plan, member, std::move(preloader_));
    network_.post_task([this, mesh = epoch_->get_mesh()] { current_mesh_ = mesh; });
    timer_deadline_ = Clock::now() + kLeaderReportInterval;
  }

  void handle_order(const RemoveImages& order) {
    if (preloader_ && order.first_sequence <= preloader_->get_sequence() &&
        preloader_->get_sequence() < order.end_sequence) {
      preloader_.reset();
    }
    images_.remove_images(run_id_, order.first_sequence, order.end_sequence);
  }

  void handle_order(const SendImage& order) { images_.serve_request(coordinator_, order); }
  void handle_order(RelayedImage order) { images_.handle_relayed_image(std::move(order)); }

  void handle_order(const EndRun& order) {
    coordinator_->close();
    if (!order.error.empty()) {
      throw RunError(fmt::format("the coordinator stopped the run: {}", order.error));
    }
    epoch_.reset();
    handle_order(RemoveRunImages{run_id_});
    records_.log_unfinished_runs();
    is_finished_ = true;
  }

  void handle_order(ApplyDirective order) { forward_to_epoch(std::move(order)); }
  void handle_order(DirectiveVerdict order) { forward_to_epoch(order); }
  void handle_order(StepsCommitted order) { forward_to_epoch(order); }
  void handle_order(RemoveReplica order) { forward_to_epoch(order); }
  void handle_order(TruncateLog order) { forward_to_epoch(order); }

  void handle_order(AvoidHolder order) {
    forward_to_epoch(order);
    if (order.worker_id == description_.id) {
      epoch_->report_progress();
    }
  }

  void handle_order(ClientOrder order) {
    if (epoch_) {
      epoch_->handle_order(std::move(order));
    }
  }

  template <typename EpochOrder>
  void forward_to_epoch(EpochOrder order) {
    SPRAY_CHECK(epoch_ != nullptr);
    epoch_->handle_order(std::move(order));
  }

  const WorkerOptions& options_;
  TaskQueue tasks_;
  Network network_;
  ImageService images_;
  LogService logs_;
  RecordHolder records_;
  std::optional<FencingNotifier> notifier_;  // Unset only before the network stops.
  StealMeter steal_meter_;
  WorkerDescription description_;
  std::uint8_t can_leave_loopback_ = 0;
  std::weak_ptr<PeerMesh> current_mesh_;  // Used on the network thread only.

  ChannelPointer coordinator_;
  std::uint64_t session_ = 0;         // Counts the connections to the coordinator.
  bool is_accepted_ = false;          // The coordinator has answered on this connection.
  Clock::time_point timer_deadline_;  // Of the next attempt to join, or the next progress report.
  Clock::time_point join_deadline_ = Clock::now() + options_.join_timeout;
  Milliseconds join_delay_ = kMinJoinDelay;  // Between two attempts at one address.
  std::size_t address_index_ = 0;            // Into WorkerOptions::coordinator_addresses.
  std::size_t attempt_count_ = 0;            // Failed ones, since a coordinator last answered.
  std::size_t refusal_count_ = 0;            // Consecutive ones.

  std::shared_ptr<const Scenario> scenario_;  // Set while this worker is a member of a run.
  std::uint64_t run_id_ = 0;
  Liveness liveness_;                       // Of the connection to the coordinator.
  std::unique_ptr<OwnerState> kept_state_;  // Used by `epoch_` while that exists.
  std::unique_ptr<WorkerEpoch> epoch_;
  std::unique_ptr<LeafPreloader> preloader_;
  bool is_finished_ = false;
  bool serves_sweep_ = false;
  std::map<std::uint64_t, std::uint32_t> memory_failure_counts_;  // By run id.
};

}  // namespace

void run_worker(const WorkerOptions& options) {
  check_state_directory(choose_state_directory(options));
  Worker(options).serve_run();
}

}  // namespace spray::cluster
