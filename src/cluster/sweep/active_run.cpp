#include "cluster/sweep/active_run.hpp"

#include <utility>

#include "net/channel/log.hpp"
#include "net/channel/thread_start.hpp"
#include "store/cluster_files.hpp"

namespace spray::sweep {

ConcurrencyLimit::ConcurrencyLimit(std::uint32_t max_count) {
  for (std::uint32_t index = 0; index < max_count; ++index) {
    permits_.push_value(true);
  }
}

std::shared_ptr<void> ConcurrencyLimit::acquire_permit() {
  permits_.wait_for_value({});
  return {this, [](ConcurrencyLimit* limit) { limit->permits_.push_value(true); }};
}

ActiveRun::ActiveRun(cluster::CoordinatorOptions options, RunServices services)
    : options_(std::move(options)), services_(std::move(services)) {
  options_.worker_group = this;
  options_.interrupt_flag = &interrupt_flag_;
  options_.handle_progress = [this](const engine::Progress& progress) {
    const std::lock_guard lock(mutex_);
    // A new epoch reports 0 at first, and repeats work after a rollback.
    snapshot_.delivered_packet_count =
        std::max<std::uint64_t>(snapshot_.delivered_packet_count, progress.packets.delivered_data);
  };
  thread_ = cluster::start_thread<std::jthread>("the thread of a run", [this] {
    cluster::set_thread_log_prefix(options_.output_directory.get_path().filename().string() + ": ");
    RunOutcome outcome = coordinate_run();
    output_permit_.reset();
    release_workers();
    services_.handle_end(std::move(outcome));
  });
}

RunOutcome ActiveRun::coordinate_run() {
  RunOutcome outcome;
  std::optional<engine::Model> model;
  try {
    {
      const auto permit = services_.model_limit.acquire_permit();
      model.emplace(services_.load_scenario());
    }
    outcome.run_id = cluster::run_coordinator(*model, options_).run_id;
    outcome.result = read_run_result(options_.output_directory);
    SPRAY_CHECK(outcome.result);
    store::remove_progress(options_.output_directory);
    outcome.directory_size = measure_directory_size(options_.output_directory);
  } catch (const RunError& error) {
    outcome.error = error.what();
  } catch (const cluster::ThreadStartError& error) {
    outcome.error = error.what();
    outcome.lacks_thread = true;
  } catch (const std::bad_alloc&) {  // A smaller run may fit.
    outcome.error = "the coordinator lacks the memory for this run";
  } catch (const std::exception& error) {
    outcome.error = error.what();
    outcome.is_fatal = model.has_value();  // Otherwise this seed's scenario is invalid.
  }
  return outcome;
}

void ActiveRun::add_worker(std::shared_ptr<LeasedChannel> channel,
                           const cluster::JoinRequest& request) {
  const std::lock_guard lock(mutex_);
  snapshot_.state.lacks_memory = false;
  events_.emplace_back([this, channel = std::move(channel),
                        message = cluster::encode_message<cluster::CoordinatorRequest>(request)](
                           const cluster::Network::AcceptHandler& accept_channel) {
    accept_channel(channels_.emplace_back(channel), message);
  });
}

// The queue keeps a worker's loss behind its join.
void ActiveRun::remove_worker(std::shared_ptr<LeasedChannel> channel, cluster::CloseReason reason,
                              std::string description) {
  const std::lock_guard lock(mutex_);
  events_.emplace_back([this, channel = std::move(channel), reason,
                        description = std::move(description)](const auto& /*accept_channel*/) {
    channel->deliver_close(reason, description);
    std::erase(channels_, channel);
  });
}

void ActiveRun::set_group_complete(bool is_complete) {
  const std::lock_guard lock(mutex_);
  is_group_complete_ = is_complete;
}

RunSnapshot ActiveRun::get_snapshot() const {
  const std::lock_guard lock(mutex_);
  RunSnapshot snapshot = snapshot_;
  snapshot.state.lacks_memory = snapshot.state.lacks_memory && is_group_complete_;
  return snapshot;
}

bool ActiveRun::poll_workers(const cluster::RunState& state,
                             const cluster::Network::AcceptHandler& accept_channel) {
  std::unique_lock lock(mutex_);
  const std::vector<Event> events = std::exchange(events_, {});
  const bool is_complete = is_group_complete_;
  snapshot_.state = state;
  snapshot_.state.lacks_memory = state.lacks_memory && events.empty();
  lock.unlock();
  for (const Event& event : events) {
    event(accept_channel);
  }
  return is_complete;
}

// At a run's usual 50 ticks a second, the wake-ups of 1,000 runs would take a whole core.
cluster::Milliseconds ActiveRun::get_min_tick_interval() const {
  constexpr std::size_t kTotalTicksPerMillisecond = 2;
  return cluster::Milliseconds(services_.active_run_count / kTotalTicksPerMillisecond);
}

// The workers keep their images until the results are on disk, so they need not wait for that.
void ActiveRun::schedule_output(std::uint64_t result_size, bool is_last_step,
                                const std::function<void()>& write_step) {
  // A smaller step takes milliseconds, most of them in waits for the disk, which should overlap.
  constexpr std::uint64_t kMinLimitedSize = std::uint64_t{1} << 20;
  if (is_last_step) {
    release_workers();
  }
  const auto permit =
      result_size >= kMinLimitedSize ? services_.output_limit.acquire_permit() : nullptr;
  write_step();
  output_permit_ = is_last_step ? permit : nullptr;  // It also covers the summary.
}

void ActiveRun::release_workers() {
  for (const auto& channel : std::exchange(channels_, {})) {
    channel->end_lease();
  }
  if (!std::exchange(has_released_workers_, true)) {
    services_.handle_release();
  }
}

}  // namespace spray::sweep
