#include "cluster/worker/worker_epoch.hpp"

#include <algorithm>
#include <utility>

#include "base/machine.hpp"
#include "base/timing_trace.hpp"
#include "cluster/system/heap.hpp"
#include "net/channel/thread_start.hpp"

namespace spray::cluster {
namespace {

// At most 80 MiB for each thread, which is its traffic of about 13 s.
constexpr std::uint64_t kPrefaultPerLogByte = 6;

}  // namespace

WorkerEpoch::WorkerEpoch(const WorkerServices& services, ChannelPointer coordinator,
                         std::shared_ptr<const Scenario> scenario, std::shared_ptr<const Plan> plan,
                         std::uint32_t member, std::unique_ptr<LeafPreloader> preloader)
    : services_(services),
      send_to_coordinator_([coordinator = std::move(coordinator),
                            tag = plan->get_report_tag()](const ReportBody& body) {
        coordinator->send_message(encode_message(body, tag));
      }),
      initial_socket_seconds_(services.network.get_cpu_seconds()) {
  std::unique_ptr<OwnerState> state = std::move(services_.kept_state);
  context_->plan = std::move(plan);
  services_.logs.start_epoch(*context_->plan, member, state.get(), services_.thread_count);
  const Replica* const replica = context_->plan->find_member_replica(member);
  // Every owner waits for a replay. Workers on loopback leave the memory to their machine's user.
  if (context_->plan->revision == 0 && context_->plan->continued_epoch == 0 &&
      !is_loopback_host(context_->plan->members[member].address.host)) {
    prefault_size_ = context_->plan->members[member].prefault_size;
  }
  if (replica == nullptr) {
    if (context_->plan->members[member].machine_id != context_->plan->members[0].machine_id) {
      background_thread_ =
          start_optional_thread(std::bind_front(&WorkerEpoch::probe_machine, this));
    }
    return;
  }
  context_->replica = *replica;
  context_->thread_count = services_.thread_count;
  context_->send_report = [this](ReportBody body) { send_report(std::move(body)); };
  context_->publish_progress = [this](const WorkerProgress& progress) {
    const std::lock_guard lock(progress_mutex_);
    progress_ = progress;
  };
  context_->extend_mirror = std::bind_front(&LogService::extend_mirror, &services_.logs,
                                            std::cref(*context_->plan), *replica);
  context_->wait_for_replay_inputs = [this, member](const std::stop_token& stop_token) {
    const Plan& epoch_plan = *context_->plan;
    return services_.logs.wait_for_inputs(
        epoch_plan, Clock::now() + epoch_plan.members[member].liveness.timeout, stop_token);
  };
  start_mesh();
  if (!context_->plan->routing.is_owner(replica->rank)) {
    background_thread_ = start_optional_thread(std::bind_front(prefault_heap, prefault_size_));
    return;
  }
  start_watchdog();
  simulation_thread_ =
      std::jthread([this, scenario = std::move(scenario), state = std::move(state),
                    preloader = std::move(preloader)](const std::stop_token& stop_token) mutable {
        simulate_leaves(*scenario, std::move(state), std::move(preloader), stop_token);
      });
}

void WorkerEpoch::start_mesh() {
  // The mesh can outlive this object on the network thread, so its handlers do not refer to it.
  MeshHandlers handlers{
      merge_round_summaries,
      [context = context_](RoundData result) {
        context->round_results.push_value(std::move(result));
      },
      [context = context_](std::uint64_t round) { context->leading_round = round; },
      send_to_coordinator_,
      merge_first_half_summaries,
      [context = context_](RoundData result) {
        context->first_half_results.push_value(std::move(result));
        context->wake_pipeline();
      }};
  mesh_ = std::make_shared<PeerMesh>(services_.network, context_->plan, context_->replica,
                                     std::move(handlers));
  services_.network.post_task([mesh = mesh_] { mesh->connect_links(); });
  context_->submit_parcels = [this](std::vector<Parcel> parcels) {
    services_.network.post_task([mesh = mesh_, parcels = std::move(parcels)]() mutable {
      mesh->submit_parcels(std::move(parcels));
    });
  };
  const auto submit_data = [this](void (PeerMesh::*submit)(RoundData), RoundData data) {
    services_.network.post_task(
        [mesh = mesh_, submit, send = send_to_coordinator_, data = std::move(data)]() mutable {
          try {
            std::invoke(submit, *mesh, std::move(data));
          } catch (const RunError& error) {
            send(SimulationFailed{error.what()});
          }
        });
  };
  context_->submit_first_halves = std::bind_front(submit_data, &PeerMesh::submit_first_halves);
  context_->submit_round = [this, submit_data](RoundData data) {
    if (context_->plan->routing.owner_count == 1) {  // Saves two thread wake-ups.
      context_->round_results.push_value(std::move(data));
      return;
    }
    submit_data(&PeerMesh::submit_round, std::move(data));
  };
}

WorkerEpoch::~WorkerEpoch() {
  is_stopping_ = true;
  if (mesh_) {
    services_.network.post_task([mesh = mesh_] { mesh->close_links(); });
  }
}

std::unique_ptr<OwnerState> WorkerEpoch::prepare_state(const Scenario& scenario,
                                                       std::unique_ptr<OwnerState> state,
                                                       std::unique_ptr<LeafPreloader> preloader,
                                                       const std::stop_token& stop_token) {
  const Plan& plan = *context_->plan;
  PreloadedLeaves preloaded =
      preloader ? preloader->take_leaves(plan, context_->replica.rank) : PreloadedLeaves{};
  preloader.reset();
  if (!plan.keeps_any_leaf(context_->replica.rank)) {
    state.reset();
    // Several threads have a heap each, and touch their leaves in parallel as they create them.
    prefault_heap(services_.thread_count == 1 ? prefault_size_ : 0, stop_token);
    state = preloaded.model ? std::make_unique<OwnerState>(preloaded.model, plan)
                            : std::make_unique<OwnerState>(scenario, plan);
    if (plan.logs_leaves) {
      state->log.reserve_memory(
          std::min(prefault_size_ / kPrefaultPerLogByte, context_->replica.buffer_size),
          services_.thread_count);
    }
  } else if (!state || !state->continue_in_epoch(plan, context_->replica.rank)) {
    send_report(ReplayFailed{"its leaves or their log are not in its memory"});
    return nullptr;
  }
  if (state->shared_model == preloaded.model) {
    state->preloaded_leaves = std::move(preloaded.leaves);
  }
  const std::lock_guard lock(progress_mutex_);
  model_ = state->shared_model;
  return state;
}

void WorkerEpoch::simulate_leaves(const Scenario& scenario, std::unique_ptr<OwnerState> state,
                                  std::unique_ptr<LeafPreloader> preloader,
                                  const std::stop_token& stop_token) {
  try {
    state = prepare_state(scenario, std::move(state), std::move(preloader), stop_token);
    if (state && OwnerLoop(*state, *context_, services_.images, stop_token).run_rounds()) {
      services_.kept_state = std::move(state);
    }
  } catch (const RunError& error) {
    send_report(SimulationFailed{error.what()});
  } catch (const std::exception& error) {  // Out of memory or threads: another worker may not be.
    services_.abort_worker(error.what(), is_resource_error(error));
  }
  has_simulation_ended_ = true;
}

std::shared_ptr<SharedModel> WorkerEpoch::get_model() {
  const std::lock_guard lock(progress_mutex_);
  return model_.lock();
}

void WorkerEpoch::probe_machine(const std::stop_token& stop_token) const {
  constexpr Milliseconds kProbeDuration{100};
  constexpr Milliseconds kProbeInterval{400};
  prefault_heap(prefault_size_, stop_token);
  do {
    services_.steal_meter.run_probe(kProbeDuration);
  } while (sleep_unless_stopped(stop_token, kProbeInterval));
}

void WorkerEpoch::start_watchdog() {
  const HangPolicy& policy = services_.hang_policy;
  if (policy.handle_hang) {
    const Plan& plan = *context_->plan;
    const auto leaf_count =
        static_cast<std::uint32_t>(std::ranges::count(plan.leaf_owners, context_->replica.rank));
    watchdog_.emplace(
        HangDetector(plan.members[context_->replica.member].liveness,
                     leaf_count / services_.thread_count, policy.restart_count),
        [this] { return sample_activity(); }, policy.handle_hang);
  }
}

bool WorkerEpoch::awaits_other_owners() const {
  return context_->round_results.is_awaited() || context_->committed_step_counts.is_awaited() ||
         context_->directive_verdicts.is_awaited() || context_->first_half_results.is_awaited();
}

ThreadActivity WorkerEpoch::sample_activity() {
  const bool awaits_peer = awaits_other_owners() || services_.images.is_fetching();
  const std::lock_guard lock(progress_mutex_);
  return {progress_.round_count + context_->replayed_round_count,
          has_simulation_ended_ || (awaits_peer && !is_stopping_),
          services_.network.get_cpu_seconds()};
}

void WorkerEpoch::handle_order(ApplyDirective order) {
  context_->directives.push_value(std::move(order.directive));
}

void WorkerEpoch::handle_order(DirectiveVerdict order) {
  context_->directive_verdicts.push_value(order.is_accepted != 0);
}

void WorkerEpoch::handle_order(StepsCommitted order) {
  context_->committed_step_counts.push_value(order.step_count);
}

void WorkerEpoch::handle_order(ClientOrder order) {
  if (order.epoch == context_->plan->epoch) {
    context_->client_orders.push_value(std::move(order));
  }
}

void WorkerEpoch::handle_order(RemoveReplica order) {
  SPRAY_CHECK(mesh_ != nullptr);
  services_.network.post_task([mesh = mesh_, order] { mesh->remove_peer(order.replica); });
}

void WorkerEpoch::handle_order(AvoidHolder order) const {
  const Plan& plan = *context_->plan;
  services_.images.avoid_holder(plan.epoch, order.worker_id);
  for (const std::uint32_t source : plan.log_sources) {
    if (plan.members[source].id == order.worker_id) {
      services_.logs.cancel_input(plan.epoch, source);
    }
  }
}

void WorkerEpoch::handle_order(TruncateLog order) {
  SPRAY_CHECK(mesh_ != nullptr);
  context_->first_needed_round = order.first_round;
  services_.network.post_task([mesh = mesh_, order] { mesh->truncate_log(order.first_round); });
}

void WorkerEpoch::report_progress() {
  // Under the lock, so that this report cannot overtake a newer one in a StepFinished.
  const std::lock_guard lock(progress_mutex_);
  if (progress_.round_count == 0) {
    progress_.elapsed_seconds = Seconds(Clock::now() - start_time_).count();
  }
  progress_.is_waiting = awaits_other_owners() ? 1 : 0;
  send_report(progress_);
}

void WorkerEpoch::send_report(ReportBody body) {
  auto* const step = std::get_if<StepFinished>(&body);
  if (auto* progress = step != nullptr ? &step->progress : std::get_if<WorkerProgress>(&body)) {
    if (mesh_) {
      services_.steal_meter.add_sample();
    }
    progress->steal_share = services_.steal_meter.get_share();
    progress->peak_rss_size = get_peak_rss_size();
    record_timing_event("sockets", std::to_string(services_.network.get_cpu_seconds()));
    progress->socket_seconds =
        (services_.network.get_cpu_seconds() - initial_socket_seconds_) / services_.thread_count;
  }
  send_to_coordinator_(body);
}

}  // namespace spray::cluster
