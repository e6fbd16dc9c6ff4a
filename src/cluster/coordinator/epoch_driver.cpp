#include "cluster/coordinator/epoch_driver.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/timing_trace.hpp"
#include "cluster/coordinator/status_report.hpp"
#include "net/channel/log.hpp"
#include "scenario/quantity.hpp"
#include "sim/engine/simulation.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint32_t kMaxFruitlessEpochCount = 30;

// Leaves move to late joiners or off slow owners if that should shorten a round to this share or
// less.
constexpr double kRebalanceThreshold = 0.87;
constexpr double kUrgentRebalanceThreshold = 0.6;  // Overrides the backoff.
constexpr std::uint32_t kMaxRebalanceBackoff = 255;

// A move repeats the rounds that ran while its checkpoint was stored, and restores the leaves. It
// waits until the imbalance has cost the epoch as much, because most slow machines recover.
constexpr double kMoveCostInCheckpoints = 2.0;

// With the leaves' logs only the moved leaves repeat those rounds, which takes about 1.5 s. A
// machine stays slow for tens of seconds, so such a move need not wait.
constexpr double kLoggedRebalanceThreshold = 0.9;
constexpr std::uint32_t kMaxLoggedRebalanceBackoff = 3;
constexpr double kMaxMeasurementAgeSeconds = 60.0;

// Both ends of a failed link, and its neighbors, report within two keepalive intervals.
constexpr int kLinkVerdictInKeepalives = 2;

}  // namespace

EpochDriver::EpochDriver(RunDirectory& directory, Membership& membership, RunDemand demand,
                         PlanPolicy policy, std::optional<Milliseconds> checkpoint_interval,
                         RecordListener* listener)
    : directory_(directory),
      membership_(membership),
      listener_(listener),
      planner_(membership, std::move(demand), directory.get_record().run_id, policy),
      checkpoints_(checkpoint_interval,
                   std::max(directory.get_record().checkpoint.sequence,
                            directory.get_record().fallback_checkpoint.sequence)),
      injections_(directory, listener),
      replicas_(plan_, membership, planner_, std::bind_front(&EpochDriver::handle_takeover, this),
                [this](const Replica& replica) { directives_.handle_removal(replica); }) {}

std::optional<Plan> EpochDriver::propose_plan(Clock::time_point now) const {
  const RunRecord& record = directory_.get_record();
  std::optional<Plan> plan = planner_.propose_plan(record.checkpoint, plan_, now);
  if (plan && plan->checkpoint.sequence == 0 && record.fallback_checkpoint.sequence != 0) {
    return planner_.propose_plan(record.fallback_checkpoint, plan_, now);
  }
  return plan;
}

void EpochDriver::judge_losses(Clock::time_point now) {
  // The loss of every member has its cause at the coordinator.
  if (std::ranges::all_of(plan_.members, [this](const PlanMember& member) {
        return lost_worker_ids_.contains(member.id);
      })) {
    membership_.reset_loss_counts();
    has_new_failure_ = false;
    for (const PlanMember& member : plan_.members) {
      membership_.get_worker(member.id).consecutive_timeout_count = 0;
    }
  }
  for (const std::uint64_t id : membership_.quarantine_flapping_workers(now)) {
    log_event(fmt::format("{} is quarantined: it was lost repeatedly between two checkpoints",
                          membership_.get_worker(id).format_name()));
  }
}

bool EpochDriver::start_epoch(Clock::time_point now) {
  judge_losses(now);
  std::optional<Plan> plan = propose_plan(now);
  if (!plan) {
    return false;
  }
  if (!has_new_failure_ && ++fruitless_epoch_count_ > kMaxFruitlessEpochCount) {
    throw RunError(fmt::format("{} attempts in a row failed before {} of simulated time",
                               kMaxFruitlessEpochCount, format_duration(max_time_)));
  }
  if (plan->checkpoint.sequence != directory_.get_record().checkpoint.sequence) {
    log_event("the workers do not hold every image of the last checkpoint");
  }
  // A less even assignment pays only if the catch-up then needs no barrier.
  if (plan_.mirrors_logs && plan->checkpoint.sequence == plan_.checkpoint.sequence) {
    if (std::optional<Plan> pinned_plan = planner_.propose_plan_without({}, plan_, now)) {
      keep_leaves(*pinned_plan);
      if (!pinned_plan->log_sources.empty()) {
        plan = std::move(pinned_plan);
      }
    }
  }
  adopt_plan(std::move(*plan), now);
  return true;
}

void EpochDriver::keep_leaves(Plan& plan) const {
  if (!is_state_sound_ || !plan_.logs_leaves ||
      plan.checkpoint.sequence != plan_.checkpoint.sequence ||
      plan_.injected_faults.size() != directory_.get_record().injected_faults.size() ||
      // A spare makes the next loss cheaper than this one.
      (planner_.has_replay_spare(plan) && is_running_)) {
    return;
  }
  std::vector<std::uint8_t> kept_leaves(plan.leaf_owners.size());
  for (std::uint32_t leaf = 0; leaf < kept_leaves.size(); ++leaf) {
    const std::uint64_t id = get_owner_worker(plan_.leaf_owners[leaf]).description.id;
    const bool has_caught_up = plan_.kept_leaves.empty() || plan_.keeps_leaf(leaf);
    kept_leaves[leaf] = static_cast<std::uint8_t>(
        id == plan.members[plan.get_owner(plan.leaf_owners[leaf]).member].id && has_caught_up &&
        has_leaf_log(plan_.leaf_owners[leaf]));
  }
  if (std::ranges::count(kept_leaves, 1) != 0) {
    plan.continued_epoch = plan_.epoch;
    plan.kept_leaves = std::move(kept_leaves);
    plan.replay_point = plan_.replay_point;
    select_log_sources(plan);
  }
}

bool EpochDriver::has_leaf_log(std::uint32_t rank) const {
  const WorkerRecord& owner = get_owner_worker(rank);
  // Until its first report, an owner that has continued its log still has it.
  return !lost_worker_ids_.contains(owner.description.id) &&
         (owner.progress.round_count == 0
              ? plan_.keeps_any_leaf(rank)
              : owner.progress.first_logged_round <= plan_.replay_point.round);
}

void EpochDriver::select_log_sources(Plan& plan) const {
  // The leaves of an unfinished catch-up have no complete log, and a lone owner has no barrier.
  if (catch_up_start_time_ || plan.routing.owner_count == 1 ||
      std::ranges::count(plan.kept_leaves, 0) == 0) {
    return;
  }
  std::vector<std::uint32_t> sources;  // By rank in the current plan.
  for (std::uint32_t rank = 0; rank < plan_.routing.owner_count; ++rank) {
    const auto member =
        std::ranges::find(plan.members, get_owner_worker(rank).description.id, &PlanMember::id);
    sources.push_back(member != plan.members.end() && has_leaf_log(rank)
                          ? static_cast<std::uint32_t>(member - plan.members.begin())
                          : Plan::kNoMember);
  }
  // A mirror replaces a missing log only as the input of that owner's own leaves.
  if (const auto missing_source = std::ranges::find(sources, Plan::kNoMember);
      missing_source != sources.end()) {
    const auto rank = static_cast<std::uint32_t>(missing_source - sources.begin());
    if (!plan_.mirrors_logs ||
        std::ranges::count(plan.kept_leaves, 0) != std::ranges::count(plan_.leaf_owners, rank)) {
      return;
    }
    plan.mirror_source = sources[plan_.get_mirror_rank(rank)];
    sources.erase(missing_source);
  }
  plan.log_sources = std::move(sources);
}

void EpochDriver::adopt_plan(Plan plan, Clock::time_point now) {
  const bool is_recovery = !is_running_ && plan.checkpoint.sequence != 0;
  plan.min_step_start = plan_.min_step_start;
  keep_leaves(plan);
  plan_ = std::move(plan);
  plan_.serves_clients = serves_clients_;
  plan_.injected_faults = directory_.get_record().injected_faults;
  plan_.committed_step_count = directory_.get_writer().get_finished_step_count();
  is_running_ = is_state_sound_ = true;
  catch_up_start_time_ = plan_.continued_epoch != 0 ? std::optional(now) : std::nullopt;
  pending_move_.reset();
  has_restore_failed_ = has_new_failure_ = false;
  step_reports_.clear();
  stuck_reports_.clear();
  failed_links_.clear();
  lost_worker_ids_.clear();
  image_relay_.drop_requests();
  deadlock_detector_.start_epoch();
  replicas_.start_epoch();
  checkpoints_.predict_pause(planner_.compute_max_thread_memory_size(plan_));
  checkpoints_.start_epoch(plan_, is_recovery, now);
  injections_.start_epoch();
  directives_.start_epoch();
  log_event(fmt::format("epoch {} starts at {}: {}", ++epoch_count_,
                        format_duration(plan_.checkpoint.time),
                        describe_roles(plan_, membership_)));
  if (catch_up_start_time_) {
    log_event(fmt::format("the owners keep {} of {} leaves in memory",
                          std::ranges::count(plan_.kept_leaves, 1), plan_.kept_leaves.size()));
  }
}

// To the user, an epoch is a period with fixed owners. The plan keeps its id and its connections.
void EpochDriver::handle_takeover(const Replica& previous_owner, bool has_failed) {
  const auto leaf = std::ranges::find(plan_.leaf_owners, previous_owner.rank);
  if (leaf != plan_.leaf_owners.end() &&
      checkpoints_.awaits_image(static_cast<std::uint32_t>(leaf - plan_.leaf_owners.begin()))) {
    checkpoints_.abandon_checkpoint();
  }
  if (!has_failed) {
    log_event(fmt::format("{} is slow, and has handed rank {} over",
                          replicas_.get_worker(previous_owner.member).format_name(),
                          previous_owner.rank));
    return;
  }
  Picoseconds time = plan_.checkpoint.time;
  for (const Replica& replica : plan_.replicas) {
    time = std::max(time, replicas_.get_worker(replica.member).progress.time);
  }
  directory_.count_restart();
  log_event(fmt::format("epoch {} starts at {} without a rollback: {}; {} owns rank {}",
                        ++epoch_count_, format_duration(time), describe_roles(plan_, membership_),
                        get_owner_worker(previous_owner.rank).format_name(), previous_owner.rank));
}

void EpochDriver::end_epoch(bool is_state_sound) {
  is_state_sound_ = is_state_sound;
  is_running_ = false;
  directory_.count_restart();
}

void EpochDriver::reload_record(std::uint64_t last_sequence) {
  stop_epoch();
  max_time_ = plan_.min_step_start = {};
  planner_.set_run_id(directory_.get_record().run_id);
  checkpoints_.skip_sequences(last_sequence);
  retention_.drop_incomplete_checkpoint();
}

void EpochDriver::handle_tick(Clock::time_point now) {
  replicas_.update_suspicions();
  preload_suspected_leaves(now);
  replicas_.cancel_overdue_handovers(now);
  image_relay_.handle_tick(now);
  if (!failed_links_.empty() || has_restore_failed_) {
    if (now >= link_verdict_time_ || failed_links_.empty()) {
      judge_failed_links(now);
    }
    return;
  }
  if (deadlock_detector_.poll_deadlock(now)) {
    log_event("every owner waits for another");
    end_epoch();
    return;
  }
  if (pending_move_) {  // A directive would make its checkpoint or its logs useless.
    if (pending_move_->awaited_worker_ids.empty() || now >= pending_move_->deadline) {
      adopt_plan(std::move(pending_move_->plan), now);
    }
    return;
  }
  if (!directives_.poll_readiness()) {
    return;
  }
  if (const auto directive = injections_.poll_directive()) {
    directives_.send_directive(*directive);
    return;
  }
  // A request would wait for a set-up or a replay, and count that as its own cost.
  if (get_owner_worker(0).progress.round_count == 0 || replicas_.is_recovering() ||
      catch_up_start_time_) {
    return;
  }
  if (auto directive = checkpoints_.poll_request(now)) {
    for (std::uint32_t rank = 0; rank < plan_.routing.owner_count; ++rank) {
      directive->saving_replicas.push_back(plan_.get_owner(rank).id);
    }
    directives_.send_directive(*directive);
  }
}

void EpochDriver::preload_suspected_leaves(Clock::time_point now) {
  if (!plan_.logs_leaves) {
    return;
  }
  const std::vector<std::uint64_t> ids = replicas_.list_suspected_workers();
  if (std::exchange(suspected_worker_ids_, ids) == ids || ids.empty()) {
    return;
  }
  pending_move_.reset();
  std::optional<Plan> plan = planner_.propose_plan_without(ids, plan_, now);
  if (plan && plan->checkpoint.sequence != 0) {
    preload_leaves(std::move(*plan));
  }
}

// No lost worker has explained the failures in the meantime.
void EpochDriver::judge_failed_links(Clock::time_point now) {
  pending_move_.reset();
  if (!failed_links_.empty()) {
    log_event(
        fmt::format("{} link failures; the first: {}", failed_links_.size(), first_link_failure_));
  }
  const std::vector<std::uint64_t> ids = membership_.quarantine_link_ends(
      std::exchange(failed_links_, {}), now,
      [&](std::uint64_t id) { return planner_.is_required(id, plan_, now); });
  for (const std::uint64_t id : ids) {
    log_event(fmt::format("{} is quarantined", membership_.get_worker(id).format_name()));
  }
  if (has_restore_failed_ ||
      !std::ranges::all_of(ids, [this](std::uint64_t id) { return replicas_.remove_worker(id); })) {
    end_epoch(/*is_state_sound=*/!has_restore_failed_);
  }
}

void EpochDriver::handle_worker_loss(std::uint64_t worker_id) {
  std::erase_if(failed_links_, [worker_id](const WorkerPair& link) {
    return link.first == worker_id || link.second == worker_id;
  });
  pending_move_.reset();
  const bool is_first_loss = lost_worker_ids_.insert(worker_id).second;
  image_relay_.handle_worker_loss(worker_id);
  WorkerRecord& worker = membership_.get_worker(worker_id);
  // The first of two simultaneous timeouts ends the epoch, but both have stalled its step.
  const bool has_stalled_step = is_first_loss && worker.has_timed_out && !step_reports_.empty();
  if ((is_running_ || has_stalled_step) &&
      std::ranges::any_of(plan_.replicas, [&](const Replica& replica) {
        return plan_.members[replica.member].id == worker_id;
      })) {
    has_new_failure_ |= worker.quarantine_count == 0;
    if (membership_.record_replica_loss(worker, /*has_pending_step=*/!step_reports_.empty(),
                                        Clock::now())) {
      log_event(fmt::format("{} is quarantined: it timed out repeatedly without delivering a step",
                            worker.format_name()));
    }
  }
  if (is_running_ && !replicas_.remove_worker(worker_id)) {
    end_epoch(/*is_state_sound=*/!has_restore_failed_);
  }
}

void EpochDriver::handle_worker_join(Clock::time_point now) {
  // Leaves move to new workers at a checkpoint.
  const std::size_t usable_count =
      std::min(membership_.get_connected_count(), plan_.leaf_owners.size());
  if (plan_.routing.owner_count <= kUrgentRebalanceThreshold * static_cast<double>(usable_count)) {
    checkpoints_.advance_due_time(now);
  }
  checkpoints_until_rebalance_ = 0;
  if (is_running_ && plan_.recovers_locally) {
    for (const WorkerRecord* worker : membership_.list_connected_workers()) {
      replicas_.add_worker(*worker);
    }
  }
  // A jump to a later checkpoint would fail the clients' outstanding writes.
  if (is_running_ && serves_clients_) {
    return;
  }
  if (const Checkpoint& checkpoint = retention_.get_incomplete_checkpoint();
      checkpoint.sequence != 0) {
    const std::optional<Plan> plan = planner_.propose_plan(checkpoint, plan_, now);
    if (plan && plan->checkpoint.sequence != 0) {
      retention_.commit_incomplete_checkpoint();
    }
  }
  if (!is_running_) {
    return;
  }
  const RunRecord& record = directory_.get_record();
  const Picoseconds time = std::max(plan_.checkpoint.time, get_owner_worker(0).progress.time);
  if (std::max(record.checkpoint.time, record.fallback_checkpoint.time) <= time) {
    return;
  }
  std::optional<Plan> plan = propose_plan(now);
  if (plan && plan->checkpoint.time > time) {
    adopt_plan(std::move(*plan), now);
  }
}

void EpochDriver::send_to_members(const Order& order) {
  const auto message = std::make_shared<const Bytes>(encode_message(order));
  for (const PlanMember& member : plan_.members) {
    if (const ChannelPointer channel = membership_.get_channel(member.id)) {
      channel->send_shared_message(message);
    }
  }
}

WorkerRecord& EpochDriver::get_owner_worker(std::uint32_t rank) const {
  return replicas_.get_worker(plan_.get_owner(rank).member);
}

void EpochDriver::handle_report(std::uint64_t worker_id, std::uint64_t report_tag,
                                ReportBody body) {
  membership_.get_worker(worker_id).last_report_time = Clock::now();
  if (auto* const reply = std::get_if<RelayedImage>(&body)) {  // Its holder needs no role.
    image_relay_.handle_image(worker_id, std::move(*reply));
    return;
  }
  if (const auto* const reply = std::get_if<LeavesPreloaded>(&body)) {
    if (pending_move_ && pending_move_->plan.epoch == reply->epoch) {
      pending_move_->awaited_worker_ids.erase(worker_id);
    }
    return;
  }
  const std::optional<std::uint32_t> member = replicas_.find_reporter(worker_id, report_tag);
  if (!is_running_ || !member) {
    return;
  }
  if (const Replica* const replica = plan_.find_member_replica(*member)) {
    // A copy, because a handler may change the plan.
    std::visit(
        [this, reporter = *replica](auto& report) { handle_body(reporter, std::move(report)); },
        body);
  } else if (const auto* const progress = std::get_if<WorkerProgress>(&body)) {
    replicas_.get_worker(*member).progress = *progress;
  }
}

void EpochDriver::handle_body(const Replica& replica, const WorkerProgress& progress) {
  replicas_.get_worker(replica.member).progress = progress;
  if (replica.rank == 0) {
    directives_.handle_progress(progress.round);
    if (catch_up_start_time_ && progress.round_count != 0 && progress.is_catching_up == 0) {
      log_event(fmt::format(
          "the other leaves have caught up after {:.2f} s; {} rounds needed no barrier",
          Seconds(Clock::now() - *catch_up_start_time_).count(), progress.skipped_round_count));
      std::ranges::fill(plan_.kept_leaves, 1);
      catch_up_start_time_.reset();
    }
  }
  if (progress.time > max_time_) {
    max_time_ = progress.time;
    fruitless_epoch_count_ = 0;
  }
}

void EpochDriver::handle_body(const Replica& replica, StepFinished report) {
  handle_body(replica, report.progress);
  replicas_.get_worker(replica.member).consecutive_timeout_count = 0;
  const std::uint32_t step = report.step;
  if (step < plan_.committed_step_count) {
    return;
  }
  std::map<std::uint32_t, StepFinished>& reports = step_reports_[step];
  if (!reports.empty() &&
      reports.begin()->second.progress.history_checksum != report.progress.history_checksum) {
    handle_body(replica, HistoryDiverged{report.progress.round});
    return;
  }
  record_timing_event("result", std::to_string(replica.rank));
  reports.emplace(replica.rank, std::move(report));
  if (reports.size() == plan_.routing.owner_count) {
    std::vector<StepFinished> rank_reports;
    rank_reports.reserve(reports.size());
    for (auto& [rank, rank_report] : reports) {
      rank_reports.push_back(std::move(rank_report));
    }
    step_reports_.erase(step);
    if (step + 1 == directory_.get_scenario().job.step_count) {
      log_event("the last step's results have arrived");
    }
    plan_.min_step_start = rank_reports.front().next_step_start;
    if (listener_ != nullptr) {
      listener_->handle_step(rank_reports);
    }
    directory_.commit_step(std::move(rank_reports));
    plan_.committed_step_count = step + 1;
    replicas_.send_to_replicas(StepsCommitted{step + 1});
  }
}

void EpochDriver::handle_body(const Replica& replica, CheckpointSaved report) {
  if (checkpoints_.is_conflicting(report)) {
    handle_body(replica, HistoryDiverged{report.replay_point.round});
    return;
  }
  const Clock::time_point now = Clock::now();
  report.checkpoint.run_id = plan_.run_id;
  const auto outcome = checkpoints_.add_report(std::move(report), now);
  if (!outcome) {
    return;
  }
  const Checkpoint& checkpoint = outcome->checkpoint;
  if (outcome->min_copy_count == 0) {
    log_event(
        fmt::format("checkpoint {} failed: no disk took one of its images", checkpoint.sequence));
    send_to_members(RemoveImages{checkpoint.sequence, checkpoint.sequence + 1});
    return;
  }
  for (const SavedImage& image : outcome->images) {
    for (const std::uint32_t holder : image.holders) {
      membership_.record_image(replicas_.get_worker(holder).description.storage_id,
                               checkpoint.make_image_id(image.checksum));
    }
  }
  replace_checkpoint(checkpoint);
  plan_.checkpoint = checkpoint;
  plan_.image_holders.assign(plan_.leaf_owners.size(), {});
  plan_.replay_point = outcome->replay_point;
  std::erase_if(plan_.directives, [this](const IssuedDirective& issued) {
    return issued.round < plan_.replay_point.round;
  });
  plan_.injected_faults = directory_.get_record().injected_faults;
  SPRAY_CHECK(plan_.replay_point.injected_fault_count <= plan_.injected_faults.size());
  plan_.injected_faults.resize(plan_.replay_point.injected_fault_count);
  log_event(
      fmt::format("checkpoint {} at {}: paused for {:.2f} s, on disk after {:.2f} s, copies: {}",
                  checkpoint.sequence, format_duration(checkpoint.time), outcome->pause_seconds,
                  outcome->duration_seconds, outcome->min_copy_count));
  measure_speeds();
  if (serves_clients_ || !rebalance_leaves(outcome->duration_seconds, now)) {
    replicas_.handle_checkpoint();
  }
  for (const PlanMember& member : plan_.members) {
    membership_.get_worker(member.id).start_measurement();
  }
}

void EpochDriver::replace_checkpoint(const Checkpoint& checkpoint) {
  const std::vector<RemoveImages> removals = retention_.add_checkpoint(checkpoint);
  if (listener_ != nullptr) {
    listener_->handle_checkpoint();
  }
  for (const RemoveImages& removal : removals) {
    send_to_members(removal);
  }
  if (checkpoint.time > plan_.checkpoint.time) {
    fruitless_epoch_count_ = 0;
    membership_.reset_loss_counts();
  }
  // Another failed jump to the incomplete checkpoint would interrupt the run for nothing.
  if (retention_.get_incomplete_checkpoint().sequence == 0) {
    membership_.reset_failed_transfer_counts();
  }
}

void EpochDriver::measure_speeds() {
  const std::vector<double> speeds = planner_.measure_owner_speeds(plan_);
  for (std::uint32_t rank = 0; rank < speeds.size(); ++rank) {
    // Contention comes in bursts, so one good epoch does not outweigh a bad one.
    std::optional<double>& speed = get_owner_worker(rank).measured_speed;
    speed = std::min(speeds[rank], std::midpoint(speeds[rank], speed.value_or(1.0)));
  }
  for (const PlanMember& member : plan_.members) {
    WorkerRecord& worker = membership_.get_worker(member.id);
    worker.description.steal_share = worker.progress.steal_share;
  }
  // Nothing measures a machine without leaves again, so its benchmark and steal time return.
  if (plan_.logs_leaves &&
      get_owner_worker(0).progress.elapsed_seconds >= kMaxMeasurementAgeSeconds) {
    for (std::uint32_t member = plan_.routing.owner_count; member < plan_.members.size();
         ++member) {
      replicas_.get_worker(member).measured_speed.reset();
    }
  }
}

// Just after a checkpoint, a change of roles loses the least work. The backoff bounds the cost of
// changes that do not help, as when one leaf is slow on every owner.
bool EpochDriver::rebalance_leaves(double checkpoint_seconds, Clock::time_point now) {
  const bool is_backing_off = checkpoints_until_rebalance_ != 0;
  checkpoints_until_rebalance_ -= is_backing_off ? 1 : 0;
  std::optional<Plan> plan = propose_plan(now);
  if (!plan || plan->checkpoint.sequence != plan_.checkpoint.sequence) {
    return false;
  }
  // Unless many more workers would own leaves, spares can give the gain without a rollback.
  if (plan_.routing.owner_count > kRebalanceThreshold * plan->routing.owner_count &&
      replicas_.replace_slow_workers(Seconds(checkpoint_seconds), now)) {
    return false;
  }
  const double ratio = planner_.estimate_round_ratio(plan_, *plan);
  const double lost_seconds = (1.0 - ratio) * get_owner_worker(0).progress.elapsed_seconds;
  // The leaves of an owner whose log has overflowed would roll back.
  const bool has_logs =
      plan_.logs_leaves && std::ranges::all_of(plan_.leaf_owners, [this](std::uint32_t rank) {
        return get_owner_worker(rank).progress.first_logged_round <= plan_.replay_point.round;
      });
  const double threshold = has_logs ? kLoggedRebalanceThreshold : kRebalanceThreshold;
  if (ratio > (is_backing_off ? kUrgentRebalanceThreshold : threshold) ||
      (!has_logs && lost_seconds < kMoveCostInCheckpoints * checkpoint_seconds)) {
    return false;
  }
  log_event(fmt::format("changing roles: a round should need {:.0f}% of the time", 100 * ratio));
  checkpoints_until_rebalance_ = rebalance_backoff_;
  rebalance_backoff_ =
      std::min(2 * rebalance_backoff_ + 1,
               plan_.logs_leaves ? kMaxLoggedRebalanceBackoff : kMaxRebalanceBackoff);
  std::set<std::uint64_t> worker_ids = preload_leaves(*plan);
  if (worker_ids.empty()) {
    adopt_plan(std::move(*plan), now);
    return true;
  }
  const auto deadline = now + plan->members.front().liveness.timeout +
                        std::chrono::duration_cast<Clock::duration>(Seconds(checkpoint_seconds));
  pending_move_ = {std::move(*plan), std::move(worker_ids), deadline};
  return false;
}

std::set<std::uint64_t> EpochDriver::preload_leaves(Plan plan) {
  keep_leaves(plan);
  std::set<std::uint64_t> worker_ids;
  for (std::uint32_t leaf = 0; leaf < plan.kept_leaves.size(); ++leaf) {
    if (!plan.keeps_leaf(leaf)) {
      worker_ids.insert(plan.members[plan.get_owner(plan.leaf_owners[leaf]).member].id);
    }
  }
  plan.injected_faults = plan_.injected_faults;
  const auto message = std::make_shared<const Bytes>(
      encode_message<Order>(PreloadLeaves{compress_value(std::move(plan))}));
  for (const std::uint64_t id : worker_ids) {
    membership_.get_channel(id)->send_shared_message(message);
  }
  return worker_ids;
}

void EpochDriver::handle_body(const Replica& /*replica*/, const FaultsInjected& report) {
  if (!injections_.awaits_report(report)) {
    return;
  }
  if (!report.faults.empty()) {
    retention_.drop_incomplete_checkpoint();  // Its state lacks these faults.
  }
  injections_.commit_faults(report);
}

void EpochDriver::handle_body(const Replica& replica, IssuedDirective report) {
  directives_.handle_report(replica, std::move(report));
}

void EpochDriver::handle_body(const Replica& replica, const LinkClosed& report) {
  directives_.handle_closed_link(replica, report);
}

void EpochDriver::handle_body(const Replica& replica, const PeerSilence& report) {
  replicas_.handle_silence(replica, report);
}

void EpochDriver::handle_body(const Replica& replica, const ReplayFinished& report) {
  handle_body(replica, report.progress);
  replicas_.handle_finished_replay(replica);
}

void EpochDriver::handle_body(const Replica& replica, const ReplayFailed& report) {
  log_event(fmt::format("{} cannot replay rank {}: {}",
                        replicas_.get_worker(replica.member).format_name(), replica.rank,
                        report.description));
  if (!replicas_.is_replaceable(replica) || !replicas_.remove_replica(replica)) {
    end_epoch();
  }
}

void EpochDriver::handle_body(const Replica& /*replica*/, const HistoryDiverged& report) {
  log_event(fmt::format("the replicas of a rank have diverged before round {}", report.round));
  end_epoch();
}

void EpochDriver::handle_body(const Replica& replica, const LinkFailed& report) {
  if (const Replica* const peer = plan_.find_replica(report.peer)) {
    add_failed_link(replica.member, peer->member, report.description);
    replicas_.handle_silence(replica, {report.peer, 1});
  }
}

void EpochDriver::add_failed_link(std::uint32_t member, std::uint32_t peer_member,
                                  const std::string& description) {
  const WorkerRecord& reporter = replicas_.get_worker(member);
  const WorkerRecord& peer = replicas_.get_worker(peer_member);
  if (failed_links_.empty()) {
    first_link_failure_ =
        fmt::format("from {} to {}: {}", reporter.format_name(), peer.format_name(), description);
    link_verdict_time_ =
        Clock::now() + kLinkVerdictInKeepalives * plan_.members[member].liveness.keepalive_interval;
  }
  failed_links_.emplace(reporter.description.id, peer.description.id);
}

void EpochDriver::handle_body(const Replica& replica, const ImageRequest& report) {
  image_relay_.add_request(
      [recipient = replicas_.get_worker(replica.member).channel](RelayedImage reply) {
        recipient->send_message(encode_message<Order>(std::move(reply)));
      },
      report.id);
}

// The checkpoint stays recorded, because a holder that is lost or unreachable may return.
void EpochDriver::handle_body(const Replica& replica, const RestoreFailed& report) {
  SPRAY_CHECK(report.leaf < plan_.image_holders.size());
  if (replicas_.is_replaceable(replica)) {
    handle_body(replica,
                ReplayFailed{fmt::format("no holder sent the image of leaf {}", report.leaf)});
    return;
  }
  const WorkerRecord& reporter = replicas_.get_worker(replica.member);
  const std::vector<std::uint32_t>& unreachable_holders = report.unreachable_holders;
  const bool was_relayed = plan_.image_holders[report.leaf].empty();
  log_event(unreachable_holders.empty()
                ? fmt::format("{} {} image of leaf {}", reporter.format_name(),
                              was_relayed ? "was relayed no" : "found no intact", report.leaf)
                : fmt::format("{} cannot reach {} holders of the image of leaf {}",
                              reporter.format_name(), unreachable_holders.size(), report.leaf));
  for (const std::uint32_t member : plan_.image_holders[report.leaf]) {
    const WorkerRecord& holder = replicas_.get_worker(member);
    if (std::ranges::count(unreachable_holders, member) == 0) {
      membership_.forget_image(holder.description.storage_id, plan_.get_image_id(report.leaf));
    } else if (holder.channel) {  // A lost holder needs no quarantine.
      add_failed_link(replica.member, member, "no reply to a request for a checkpoint image");
    }
  }
  has_restore_failed_ = true;
  if (failed_links_.empty()) {  // Otherwise handle_tick ends the epoch.
    end_epoch();
  }
}

void EpochDriver::handle_body(const Replica& replica, const RunStuck& report) {
  stuck_reports_.emplace(replica.rank, report);
  if (stuck_reports_.size() < plan_.routing.owner_count) {
    return;
  }
  std::vector<std::string> open_writes;
  for (const auto& [rank, stuck_report] : stuck_reports_) {
    std::ranges::copy(stuck_report.open_writes, std::back_inserter(open_writes));
  }
  open_writes.resize(std::min(open_writes.size(), engine::kMaxStuckWriteCount));
  throw RunError(engine::format_stuck_message(report.command, open_writes));
}

void EpochDriver::handle_body(const Replica& replica, const SimulationFailed& report) {
  throw RunError(fmt::format("{}: {}", replicas_.get_worker(replica.member).format_name(),
                             report.description));
}

}  // namespace spray::cluster
