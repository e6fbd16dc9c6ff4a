#include "cluster/coordinator/epoch_driver.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "cluster/channel/log.hpp"
#include "cluster/coordinator/status_report.hpp"
#include "engine/simulation.hpp"
#include "scenario/quantity.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint32_t kMaxFruitlessEpochCount = 30;

// Leaves move to late joiners or off slow owners if that shortens the slowest owner's expected time
// to this share or less.
constexpr double kRebalanceThreshold = 0.75;
constexpr double kUrgentRebalanceThreshold = 0.55;  // Overrides the backoff.
constexpr std::uint32_t kMaxRebalanceBackoff = 255;

// Both ends of a failed link, and its neighbors, report within two keepalive intervals.
constexpr int kLinkVerdictInKeepalives = 2;

}  // namespace

EpochDriver::EpochDriver(RunDirectory& directory, Membership& membership, RunDemand demand,
                         PlanPolicy policy, std::optional<Milliseconds> checkpoint_interval)
    : directory_(directory),
      membership_(membership),
      planner_(membership, std::move(demand), directory.get_record().run_id, policy),
      checkpoints_(checkpoint_interval, directory.get_record().checkpoint.sequence),
      injections_(directory) {}

std::optional<Plan> EpochDriver::propose_plan(Clock::time_point now) const {
  return planner_.propose_plan(directory_.get_record().checkpoint, plan_, now);
}

bool EpochDriver::start_epoch(Clock::time_point now) {
  std::optional<Plan> plan = propose_plan(now);
  if (!plan) {
    return false;
  }
  if (++fruitless_epoch_count_ > kMaxFruitlessEpochCount) {
    throw RunError(fmt::format("{} attempts in a row failed before {} of simulated time",
                               kMaxFruitlessEpochCount, format_duration(max_time_)));
  }
  if (plan->checkpoint.sequence != directory_.get_record().checkpoint.sequence) {
    log_event("the workers do not hold every image of the last checkpoint");
  }
  adopt_plan(std::move(*plan), now);
  return true;
}

void EpochDriver::adopt_plan(Plan plan, Clock::time_point now) {
  const bool is_recovery = !is_running_ && plan.checkpoint.sequence != 0;
  plan_ = std::move(plan);
  plan_.serves_clients = serves_clients_;
  plan_.injected_faults = directory_.get_record().injected_faults;
  plan_.committed_step_count = directory_.get_writer().get_finished_step_count();
  is_running_ = true;
  ranks_.clear();
  for (std::uint32_t rank = 0; rank < plan_.members.size(); ++rank) {
    ranks_[plan_.members[rank].id] = rank;
  }
  step_reports_.clear();
  stuck_reports_.clear();
  failed_links_.clear();
  checkpoints_.start_epoch(plan_, is_recovery, now);
  injections_.start_epoch();
  log_event(fmt::format("epoch {} starts at {}: {}", ++epoch_count_,
                        format_duration(plan_.checkpoint.time), describe_roles(plan_)));

  const auto message =
      std::make_shared<const Bytes>(encode_message<Order>(StartEpoch{compress_value(plan_)}));
  for (const WorkerRecord* worker : membership_.list_connected_workers()) {
    membership_.get_worker(worker->description.id).progress = {.time = plan_.checkpoint.time};
    worker->channel->send_shared_message(message);
  }
}

void EpochDriver::end_epoch() {
  is_running_ = false;
  directory_.count_restart();
}

void EpochDriver::handle_tick(Clock::time_point now) {
  if (!failed_links_.empty()) {
    // No lost worker has explained the failures in the meantime.
    if (now >= link_verdict_time_) {
      log_event(fmt::format("{} link failures; the first: {}", failed_links_.size(),
                            first_link_failure_));
      for (const std::uint64_t id : membership_.quarantine_link_ends(failed_links_, now)) {
        log_event(fmt::format("{} is quarantined", membership_.get_worker(id).format_name()));
      }
      end_epoch();
    }
    return;
  }
  if (const auto directive = injections_.poll_directive()) {
    send_directive(*directive);
  }
  // Before the first round, a request would wait for the set-up and count that as its own cost.
  if (get_member(0).progress.round_count != 0) {
    if (const auto directive = checkpoints_.poll_request(now)) {
      send_directive(*directive);
    }
  }
}

void EpochDriver::handle_worker_loss(std::uint64_t worker_id) {
  const auto entry = ranks_.find(worker_id);
  if (entry == ranks_.end()) {
    return;
  }
  if (is_running_ && entry->second < plan_.routing.owner_count) {
    end_epoch();
  }
  ranks_.erase(entry);
}

void EpochDriver::handle_worker_join(Clock::time_point now) {
  checkpoints_until_rebalance_ = 0;
  if (incomplete_checkpoint_.sequence != 0) {
    const std::optional<Plan> plan = planner_.propose_plan(incomplete_checkpoint_, plan_, now);
    if (plan && plan->checkpoint.sequence != 0) {
      directory_.commit_checkpoint(std::exchange(incomplete_checkpoint_, {}));
    }
  }
  if (!is_running_ || directory_.get_record().checkpoint.time <= get_member(0).progress.time) {
    return;
  }
  std::optional<Plan> plan = propose_plan(now);
  if (plan && plan->checkpoint.sequence != 0) {
    adopt_plan(std::move(*plan), now);
  }
}

void EpochDriver::send_directive(const Directive& directive) {
  broadcast_order(ApplyDirective{encode_message(directive)}, 1);
}

void EpochDriver::broadcast_order(const Order& order, std::size_t end_rank) {
  const auto message = std::make_shared<const Bytes>(encode_message(order));
  for (std::uint32_t rank = 0; rank < end_rank; ++rank) {
    if (const ChannelPointer& channel = get_member(rank).channel) {
      channel->send_shared_message(message);
    }
  }
}

WorkerRecord& EpochDriver::get_member(std::uint32_t rank) const {
  SPRAY_CHECK(rank < plan_.members.size());
  return membership_.get_worker(plan_.members[rank].id);
}

void EpochDriver::handle_report(std::uint64_t worker_id, std::uint64_t epoch, ReportBody body) {
  const auto entry = ranks_.find(worker_id);
  if (is_running_ && epoch == plan_.epoch && entry != ranks_.end()) {
    std::visit([this, rank = entry->second](auto& report) { handle_body(rank, std::move(report)); },
               body);
  }
}

void EpochDriver::handle_body(std::uint32_t rank, const WorkerProgress& progress) {
  get_member(rank).progress = progress;
  if (progress.time > max_time_) {
    max_time_ = progress.time;
    fruitless_epoch_count_ = 0;
  }
}

void EpochDriver::handle_body(std::uint32_t rank, StepFinished report) {
  handle_body(rank, report.progress);
  const std::uint32_t step = report.step;
  step_reports_[step].push_back(std::move(report));
  if (step_reports_[step].size() == plan_.routing.owner_count) {
    directory_.commit_step(std::move(step_reports_.extract(step).mapped()));
    broadcast_order(StepsCommitted{step + 1}, plan_.routing.owner_count);
  }
}

void EpochDriver::handle_body(std::uint32_t /*rank*/, CheckpointSaved report) {
  const Clock::time_point now = Clock::now();
  const auto outcome = checkpoints_.add_report(std::move(report), now);
  if (!outcome) {
    return;
  }
  const Checkpoint& checkpoint = outcome->checkpoint;
  if (outcome->min_copy_count == 0) {
    log_event(
        fmt::format("checkpoint {} failed: no disk took one of its images", checkpoint.sequence));
    broadcast_order(RemoveImages{checkpoint.sequence, checkpoint.sequence + 1},
                    plan_.members.size());
    return;
  }
  for (const SavedImage& image : outcome->images) {
    for (const std::uint32_t holder : image.holders) {
      membership_.record_image(get_member(holder).description.storage_id,
                               {plan_.run_id, checkpoint.sequence, image.checksum});
    }
  }
  replace_checkpoint(checkpoint);
  get_member(0).progress.time = std::max(get_member(0).progress.time, checkpoint.time);
  log_event(
      fmt::format("checkpoint {} at {}: paused for {:.2f} s, on disk after {:.2f} s, copies: {}",
                  checkpoint.sequence, format_duration(checkpoint.time), outcome->pause_seconds,
                  outcome->duration_seconds, outcome->min_copy_count));
  if (!serves_clients_) {
    rebalance_leaves(now);
  }
}

void EpochDriver::replace_checkpoint(const Checkpoint& checkpoint) {
  if (directory_.get_record().checkpoint.time > incomplete_checkpoint_.time) {
    incomplete_checkpoint_ = directory_.get_record().checkpoint;
  }
  if (incomplete_checkpoint_.time <= checkpoint.time) {
    incomplete_checkpoint_ = {};
  }
  directory_.commit_checkpoint(checkpoint);
  const std::uint64_t kept_sequence = incomplete_checkpoint_.sequence;
  if (kept_sequence != 0) {
    broadcast_order(RemoveImages{kept_sequence + 1, checkpoint.sequence}, plan_.members.size());
  }
  const std::uint64_t first_sequence = kept_sequence != 0 ? kept_sequence : checkpoint.sequence;
  membership_.forget_images_before(first_sequence);
  broadcast_order(RemoveImages{0, first_sequence}, plan_.members.size());
}

// Just after a checkpoint, a change of roles loses the least work. The backoff bounds the cost of
// changes that do not help, as when one leaf is slow on every owner.
void EpochDriver::rebalance_leaves(Clock::time_point now) {
  const std::vector<double> speeds = planner_.measure_owner_speeds(plan_);
  for (std::uint32_t rank = 0; rank < speeds.size(); ++rank) {
    // Contention comes in bursts, so one good epoch does not outweigh a bad one.
    std::optional<double>& speed = get_member(rank).measured_speed;
    speed = std::min(speeds[rank], std::midpoint(speeds[rank], speed.value_or(speeds[rank])));
  }
  for (std::uint32_t rank = 0; rank < plan_.members.size(); ++rank) {
    WorkerRecord& member = get_member(rank);
    member.description.steal_share = member.progress.steal_share;
  }
  const bool is_backing_off = checkpoints_until_rebalance_ != 0;
  checkpoints_until_rebalance_ -= is_backing_off ? 1 : 0;
  std::optional<Plan> plan = propose_plan(now);
  if (!plan || plan->checkpoint.sequence == 0) {
    return;
  }
  const double ratio = planner_.estimate_makespan(*plan) / planner_.estimate_makespan(plan_);
  if (ratio <= (is_backing_off ? kUrgentRebalanceThreshold : kRebalanceThreshold)) {
    log_event(fmt::format("changing roles: the slowest owner should need {:.0f}% of the time",
                          100 * ratio));
    checkpoints_until_rebalance_ = rebalance_backoff_;
    rebalance_backoff_ = std::min(2 * rebalance_backoff_ + 1, kMaxRebalanceBackoff);
    adopt_plan(std::move(*plan), now);
  }
}

void EpochDriver::handle_body(std::uint32_t /*rank*/, const FaultsInjected& report) {
  incomplete_checkpoint_ = {};  // Its state lacks these faults.
  injections_.commit_faults(report);
}

void EpochDriver::handle_body(std::uint32_t rank, const LinkFailed& report) {
  const WorkerRecord& reporter = get_member(rank);
  const WorkerRecord& peer = get_member(report.peer);
  if (failed_links_.empty()) {
    first_link_failure_ = fmt::format("from {} to {}: {}", reporter.format_name(),
                                      peer.format_name(), report.description);
    link_verdict_time_ =
        Clock::now() + kLinkVerdictInKeepalives * plan_.members[rank].liveness.keepalive_interval;
  }
  failed_links_.emplace(reporter.description.id, peer.description.id);
}

// The checkpoint stays recorded, because a holder that is lost or unreachable may return.
void EpochDriver::handle_body(std::uint32_t rank, const RestoreFailed& report) {
  SPRAY_CHECK(report.leaf < plan_.image_holders.size());
  const WorkerRecord& reporter = get_member(rank);
  const std::vector<std::uint32_t>& unreachable_holders = report.unreachable_holders;
  log_event(
      unreachable_holders.empty()
          ? fmt::format("{} found no intact image of leaf {}", reporter.format_name(), report.leaf)
          : fmt::format("{} cannot reach {} holders of the image of leaf {}",
                        reporter.format_name(), unreachable_holders.size(), report.leaf));
  for (const std::uint32_t holder_rank : plan_.image_holders[report.leaf]) {
    const WorkerRecord& holder = get_member(holder_rank);
    const bool lacks_image = std::ranges::count(unreachable_holders, holder_rank) == 0;
    // A quarantined worker is a member only if the run needs its memory. Another quarantine would
    // then lead to the same plan, and to the same failure.
    const bool is_link_required =
        std::max(reporter.quarantine_end, holder.quarantine_end) > Clock::now();
    if (lacks_image || is_link_required) {
      membership_.forget_image(holder.description.storage_id, plan_.get_image_id(report.leaf));
    } else if (ranks_.contains(holder.description.id)) {  // A lost holder needs no quarantine.
      handle_body(rank, LinkFailed{holder_rank, "no reply to a request for a checkpoint image"});
    }
  }
  if (failed_links_.empty()) {  // Otherwise handle_tick ends the epoch.
    end_epoch();
  }
}

void EpochDriver::handle_body(std::uint32_t /*rank*/, const RunStuck& report) {
  stuck_reports_.push_back(report);
  if (stuck_reports_.size() < plan_.routing.owner_count) {
    return;
  }
  std::vector<std::string> open_writes;
  for (const RunStuck& stuck_report : stuck_reports_) {
    std::ranges::copy(stuck_report.open_writes, std::back_inserter(open_writes));
  }
  open_writes.resize(std::min(open_writes.size(), engine::kMaxStuckWriteCount));
  throw RunError(engine::format_stuck_message(report.command, open_writes));
}

void EpochDriver::handle_body(std::uint32_t rank, const SimulationFailed& report) {
  throw RunError(fmt::format("{}: {}", get_member(rank).format_name(), report.description));
}

}  // namespace spray::cluster
