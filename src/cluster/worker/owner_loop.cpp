#include "cluster/worker/owner_loop.hpp"

#include <algorithm>
#include <utility>

#include "cluster/system/parallel.hpp"
#include "scenario/limits.hpp"
#include "sim/engine/estimate.hpp"
#include "sim/engine/simulation.hpp"

namespace spray::cluster {
namespace {

// How far an owner may run ahead of the coordinator's output, which bounds the latter's memory.
constexpr std::uint32_t kMaxUncommittedStepCount = 4;

// A parcel of this size leaves while the round runs. A smaller message costs more than it hides.
constexpr std::size_t kMinEarlyParcelSize = std::size_t{32} << 10;

struct RoundSummary {
  engine::RoundStatus status;
  ClientSummary clients;
  std::vector<Bytes> directives;  // From rank 0 alone, so the merge order does not affect them.
  // These detect replicas of a rank that differ: their neighbors merge different summaries, and
  // disagree about the history in the next round.
  std::uint64_t emitted_count = 0;  // Elements of the batches for other ranks.
  std::uint64_t min_history_checksum = UINT64_MAX;
  std::uint64_t max_history_checksum = 0;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(status, clients, directives, emitted_count, min_history_checksum, max_history_checksum);
  }
};

std::vector<std::uint32_t> list_owned_leaves(const Plan& plan, std::uint32_t rank) {
  std::vector<std::uint32_t> leaves;
  for (std::uint32_t leaf = 0; leaf < plan.leaf_owners.size(); ++leaf) {
    if (plan.leaf_owners[leaf] == rank) {
      leaves.push_back(leaf);
    }
  }
  return leaves;
}

Scenario append_faults(Scenario scenario, const std::vector<Fault>& faults) {
  scenario.faults.insert(scenario.faults.end(), faults.begin(), faults.end());
  return scenario;
}

std::uint64_t sum_parcel_sizes(const std::vector<Parcel>& parcels) {
  std::uint64_t size = 0;
  for (const Parcel& parcel : parcels) {
    size += parcel.contents.size();
  }
  return size;
}

double get_seconds_since(Clock::time_point time) { return Seconds(Clock::now() - time).count(); }

}  // namespace

Bytes merge_round_summaries(const std::vector<Bytes>& summaries) {
  RoundSummary merged;
  for (const Bytes& bytes : summaries) {
    RoundSummary summary;
    deserialize_values(bytes, summary);
    merged.status.merge(summary.status);
    merged.clients.merge(summary.clients);
    std::ranges::move(summary.directives, std::back_inserter(merged.directives));
    merged.emitted_count += summary.emitted_count;
    merged.min_history_checksum =
        std::min(merged.min_history_checksum, summary.min_history_checksum);
    merged.max_history_checksum =
        std::max(merged.max_history_checksum, summary.max_history_checksum);
  }
  return serialize_values(merged);
}

OwnerLoop::OwnerLoop(const Scenario& scenario, OwnerContext& context, ImageService& images,
                     std::stop_token stop_token)
    : context_(context),
      plan_(*context.plan),
      images_(images),
      stop_token_(std::move(stop_token)),
      leaves_(list_owned_leaves(plan_, context.replica.rank)),
      model_(append_faults(scenario, plan_.injected_faults)),
      controller_(model_.scenario),
      parcel_writer_(model_, plan_.leaf_owners, plan_.routing.owner_count),
      parcel_reader_(model_, context.thread_count),
      partition_(model_, leaves_, context.thread_count,
                 std::bind_front(&OwnerLoop::unpack_batches, this)),
      committed_step_count_(plan_.committed_step_count),
      progress_{.round = plan_.replay_point.round,
                .history_checksum = plan_.replay_point.history_checksum},
      injected_fault_count_(plan_.injected_faults.size()),
      is_replaying_(plan_.revision != 0) {}

void OwnerLoop::run_rounds() {
  plan_.validate_shape(model_.topology.get_leaf_count());
  if (plan_.checkpoint.sequence != 0 && !restore_checkpoint()) {
    return;
  }
  initial_data_packet_count_ = controller_.get_status().packets.delivered_data;
  progress_.setup_seconds = get_seconds_since(std::exchange(start_time_, Clock::now()));
  if (plan_.serves_clients) {
    controller_.set_min_step_start(plan_.committed_step_count, plan_.min_step_start);
    attached_nics_.emplace(partition_, controller_, context_.client_orders, plan_.epoch,
                           context_.replica.rank);
  }
  while (!stop_token_.stop_requested()) {
    const engine::RoundCommand command =
        controller_.plan_round(attached_nics_ ? attached_nics_->get_time_limit() : kNever);
    if (command.kind == engine::RoundKind::kStuck) {
      context_.send_report(
          RunStuck{command, partition_.describe_open_writes(engine::kMaxStuckWriteCount)});
      return;
    }
    if (command.kind == engine::RoundKind::kFinished || !run_round(command)) {
      return;
    }
  }
}

bool OwnerLoop::restore_checkpoint() {
  deserialize_values(plan_.checkpoint.controller_state, controller_);
  std::atomic<bool> has_failed = false;
  run_in_parallel(leaves_.size(), context_.thread_count, [&](std::size_t index) {
    if (has_failed || stop_token_.stop_requested()) {
      return;
    }
    const std::uint32_t leaf = leaves_[index];
    auto [image, unreachable_holders] =
        images_.fetch_image(plan_, context_.replica.member, leaf, stop_token_);
    if (image.empty() && unreachable_holders.empty()) {
      image =
          images_.fetch_relayed_image(plan_.get_image_id(leaf), context_.send_report, stop_token_);
    }
    if (!image.empty()) {
      decode_image(plan_.get_image_id(leaf), image,
                   [&](ArchiveReader& archive) { partition_.restore_leaf(leaf, archive); });
    } else if (!has_failed.exchange(true) && !stop_token_.stop_requested()) {
      context_.send_report(RestoreFailed{leaf, unreachable_holders});
    }
  });
  return !has_failed;
}

bool OwnerLoop::run_round(const engine::RoundCommand& command) {
  if (attached_nics_) {
    attached_nics_->apply_orders(command, stop_token_);
  }
  const auto compute_start_time = Clock::now();
  RoundSummary summary;
  summary.status = partition_.run_round(
      command, [this](std::span<const engine::Batch> batches) { pack_batches(batches); });
  const double packing_seconds =
      Seconds(Clock::duration{packing_ticks_.exchange(0)}).count() /
      std::min<double>(context_.thread_count, static_cast<double>(leaves_.size()));
  progress_.packing_seconds += packing_seconds;
  progress_.compute_seconds += get_seconds_since(compute_start_time) - packing_seconds;

  if (attached_nics_) {
    summary.clients = attached_nics_->summarize_round();
  }
  std::optional<std::vector<Bytes>> directives = issue_directives();
  if (!directives) {
    return false;
  }
  summary.directives = std::move(*directives);
  summary.emitted_count = emitted_count_.exchange(0);
  summary.min_history_checksum = summary.max_history_checksum = progress_.history_checksum;
  RoundData data{serialize_values(summary), parcel_writer_.take_parcels()};
  progress_.packed_size += packed_size_.exchange(0) + sum_parcel_sizes(data.parcels);
  context_.submit_round(std::move(data));
  std::optional<RoundData> result = wait_for_result();
  if (!result) {
    return false;
  }
  deserialize_values(result->summary, summary);
  if (summary.min_history_checksum != summary.max_history_checksum) {
    context_.send_report(HistoryDiverged{progress_.round});
    return false;
  }
  progress_.history_checksum = compute_checksum(result->summary);
  for (const std::uint32_t leaf : parcel_reader_.set_parcels(std::move(result->parcels))) {
    partition_.expect_inbound(leaf);
  }
  controller_.handle_status(summary.status);
  if (auto report = attached_nics_ ? attached_nics_->finish_round(summary.clients) : std::nullopt) {
    context_.send_report(std::move(*report));
  }
  ++progress_.round_count;
  ++progress_.round;
  update_progress();
  if (is_replaying_ && progress_.round >= context_.leading_round) {
    is_replaying_ = false;
    context_.send_report(ReplayFinished{progress_});
  }

  // The step's results go first, so that a checkpoint never lies beyond uncommitted output.
  if (command.kind == engine::RoundKind::kEndStep && !report_step(command.step, command.time)) {
    return false;
  }
  for (const Bytes& directive : summary.directives) {
    std::visit([this](const auto& body) { apply_directive(body); },
               decode_message<Directive>(directive));
  }
  return true;
}

std::optional<std::vector<Bytes>> OwnerLoop::issue_directives() {
  if (context_.replica.rank != 0 || (attached_nics_ && !attached_nics_->knows_client_time())) {
    return std::vector<Bytes>{};
  }
  const auto issued = std::ranges::find(plan_.directives, progress_.round, &IssuedDirective::round);
  if (issued != plan_.directives.end()) {
    return std::vector<Bytes>{issued->directive};
  }
  const bool is_round_decided =
      is_replaying_ || progress_.round < context_.leading_round ||
      (!plan_.directives.empty() && progress_.round < plan_.directives.back().round);
  if (is_round_decided) {
    return std::vector<Bytes>{};
  }
  std::deque<Bytes> directives = context_.directives.take_values();
  if (directives.empty()) {
    return std::vector<Bytes>{};
  }
  SPRAY_CHECK(directives.size() == 1);
  // Before the round's messages, so that a later replica of this rank can repeat the decision.
  context_.send_report(IssuedDirective{progress_.round, directives.front()});
  // Only the coordinator knows whether another replica may run this round without the directive.
  const std::optional<bool> is_accepted =
      plan_.recovers_locally ? context_.directive_verdicts.wait_for_value(stop_token_) : true;
  if (!is_accepted) {
    return std::nullopt;
  }
  return *is_accepted ? std::vector<Bytes>{std::move(directives.front())} : std::vector<Bytes>{};
}

void OwnerLoop::pack_batches(std::span<const engine::Batch> batches) {
  const auto start_time = Clock::now();
  std::uint64_t element_count = 0;
  for (const engine::Batch& batch : batches) {
    element_count += batch.packets.size() + batch.loss_notices.size() + batch.messages.size();
  }
  emitted_count_ += element_count;
  // With a thread for each leaf, no computing follows that could hide a parcel.
  const std::size_t min_size =
      leaves_.size() > context_.thread_count ? kMinEarlyParcelSize : SIZE_MAX;
  if (auto parcels = parcel_writer_.add_batches(batches, min_size); !parcels.empty()) {
    packed_size_ += sum_parcel_sizes(parcels);
    context_.submit_parcels(std::move(parcels));
  }
  packing_ticks_ += (Clock::now() - start_time).count();
}

std::span<const engine::Batch* const> OwnerLoop::unpack_batches(std::uint32_t leaf,
                                                                std::uint32_t thread) {
  thread_local Clock::duration leaf_duration{0};  // Spares the shared counter.
  const auto start_time = Clock::now();
  const std::span<const engine::Batch* const> batches = parcel_reader_.take_batches(leaf, thread);
  leaf_duration += Clock::now() - start_time;
  if (batches.empty()) {
    packing_ticks_ += std::exchange(leaf_duration, {}).count();
  }
  return batches;
}

bool OwnerLoop::report_step(std::uint32_t step, Picoseconds next_step_start) {
  std::vector<metrics::ResultChunk> chunks = partition_.take_results();
  if (step < plan_.committed_step_count) {
    return true;
  }
  SPRAY_CHECK(chunks.size() == leaves_.size());
  StepFinished report{step, get_fault_horizon(), {}, {}, next_step_start};
  report.results.resize(chunks.size());
  run_in_parallel(chunks.size(), context_.thread_count, [&](std::size_t index) {
    report.results[index] = {leaves_[index], compress_value(std::move(chunks[index]))};
  });
  report.progress = progress_;
  context_.send_report(std::move(report));
  while (step >= committed_step_count_ + kMaxUncommittedStepCount) {
    const auto step_count = context_.committed_step_counts.wait_for_value(stop_token_);
    if (!step_count) {
      return false;
    }
    committed_step_count_ = *step_count;
  }
  return true;
}

void OwnerLoop::apply_directive(const TakeCheckpoint& directive) {
  SPRAY_CHECK(directive.saving_replicas.size() == plan_.routing.owner_count);
  if (directive.saving_replicas[context_.replica.rank] != context_.replica.id) {
    return;
  }
  const auto start_time = Clock::now();
  CheckpointSaved report;
  report.checkpoint = {directive.sequence,
                       controller_.get_time(),
                       get_fault_horizon(),
                       serialize_values(controller_),
                       {}};
  report.replay_point = {progress_.round, progress_.history_checksum, injected_fault_count_};
  // The coordinator asks for one checkpoint at a time, so the previous one is complete or
  // abandoned.
  checkpoint_writer_.emplace(plan_, context_.replica.member, images_, std::move(report),
                             context_.send_report);
  std::uint64_t memory_size = 0;
  for (const std::uint32_t leaf : leaves_) {
    memory_size += engine::estimate_leaf_memory_size(model_, leaf);
  }
  // Only one thread compresses during the waits, and a lone owner never waits.
  if (plan_.routing.owner_count > 1 &&
      std::min<std::size_t>(context_.thread_count, leaves_.size()) == 1 &&
      2 * memory_size <= context_.replica.buffer_size) {
    checkpoint_writer_->copy_leaves(partition_, leaves_);
  } else {
    checkpoint_writer_->save_leaves(partition_, leaves_, context_.thread_count);
  }
  progress_.checkpoint_seconds += get_seconds_since(start_time);
}

std::optional<RoundData> OwnerLoop::wait_for_result() {
  while (checkpoint_writer_ && checkpoint_writer_->compress_slice() &&
         context_.round_results.is_empty()) {
    std::this_thread::yield();
  }
  return context_.round_results.wait_for_value(stop_token_);
}

Picoseconds OwnerLoop::get_fault_horizon() const {
  // The results of a step depend on every fault before the next step's start. Clients run in the
  // idle time before that start, so their faults cannot wait for it.
  return std::max(controller_.get_fault_horizon(),
                  attached_nics_ ? Picoseconds{0} : controller_.get_step_start());
}

void OwnerLoop::apply_directive(InjectFaults directive) {
  // After a rollback, the clients have seen a later time than the controller's.
  const Picoseconds min_start = std::chrono::ceil<std::chrono::microseconds>(
      std::max({directive.min_start, get_fault_horizon(),
                attached_nics_ ? attached_nics_->get_client_time() : Picoseconds{0}}));
  for (Fault& fault : directive.faults) {
    const Picoseconds delay = std::max(min_start - get_first_effect_time(fault), Picoseconds{0});
    if (fault.start + delay > kMaxRunTime) {
      directive.faults.clear();
      break;
    }
    fault.start += delay;
    fault.end += fault.end == kNever ? Picoseconds{0} : delay;
  }
  for (const Fault& fault : directive.faults) {
    model_.add_fault(fault);
  }
  if (context_.replica.rank == 0) {
    context_.send_report(FaultsInjected{directive.faults, directive.request_number});
  }
  injected_fault_count_ += directive.faults.size();
}

void OwnerLoop::update_progress() {
  const engine::RoundStatus& status = controller_.get_status();
  progress_.time = controller_.get_time();
  progress_.step = controller_.get_step();
  progress_.open_write_count = status.open_count;
  progress_.packets = status.packets;
  progress_.data_packet_count = status.packets.delivered_data - initial_data_packet_count_;
  progress_.elapsed_seconds = get_seconds_since(start_time_);
  context_.publish_progress(progress_);
}

}  // namespace spray::cluster
