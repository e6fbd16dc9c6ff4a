#include "cluster/worker/owner_loop.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/parallel.hpp"
#include "base/timing_trace.hpp"
#include "cluster/protocol/leaf_result.hpp"
#include "net/channel/log.hpp"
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
  std::uint64_t live_round = 0;  // The highest OwnerState::next_round.
  // Of LeafReplay::get_end_round, in the exchange that follows the replays.
  std::uint64_t min_replayed_round = UINT64_MAX;
  std::uint64_t max_replayed_round = 0;
  std::uint64_t replay_residue = 0;  // See OwnerLoop::replay_residue_.
  SharingSummary sharing;
  bool pipelines_window = false;  // Of the round after the next.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(status, clients, directives, emitted_count, min_history_checksum, max_history_checksum,
            live_round, min_replayed_round, max_replayed_round, replay_residue, sharing,
            pipelines_window);
  }
};

bool can_share_outboxes(const Plan& plan) {
  constexpr std::uint32_t kMaxOwnerCount = 256;  // Each owner maps every other's region.
  return plan.routing.owner_count > 1 && plan.routing.owner_count <= kMaxOwnerCount &&
         !plan.recovers_locally && !plan.logs_leaves && plan.continued_epoch == 0 &&
         plan.has_one_machine() && plan.pipelining_mode != PipeliningMode::kOn;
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
    merged.sharing.merge(summary.sharing);
    merged.pipelines_window |= summary.pipelines_window;
    std::ranges::move(summary.directives, std::back_inserter(merged.directives));
    merged.emitted_count += summary.emitted_count;
    merged.min_history_checksum =
        std::min(merged.min_history_checksum, summary.min_history_checksum);
    merged.max_history_checksum =
        std::max(merged.max_history_checksum, summary.max_history_checksum);
    merged.live_round = std::max(merged.live_round, summary.live_round);
    merged.min_replayed_round = std::min(merged.min_replayed_round, summary.min_replayed_round);
    merged.max_replayed_round = std::max(merged.max_replayed_round, summary.max_replayed_round);
    merged.replay_residue += summary.replay_residue;
  }
  return serialize_values(merged);
}

OwnerLoop::OwnerLoop(OwnerState& state, OwnerContext& context, ImageService& images,
                     std::stop_token stop_token)
    : context_(context),
      plan_(*context.plan),
      images_(images),
      stop_token_(std::move(stop_token)),
      state_(state),
      model_(state.model),
      leaves_(plan_.list_restored_leaves(context.replica.rank)),
      controller_(model_.scenario),
      parcel_writer_(plan_.leaf_owners, plan_.routing.owner_count),
      parcel_reader_(model_, context.thread_count),
      committed_step_count_(plan_.committed_step_count),
      progress_{.round = plan_.replay_point.round,
                .history_checksum = plan_.replay_point.history_checksum},
      live_round_(plan_.continued_epoch == 0 ? 0 : UINT64_MAX),
      is_replaying_(plan_.revision != 0) {
  plan_.validate_shape(model_.topology.get_leaf_count());
  if (can_share_outboxes(plan_)) {
    // A leaf's estimate includes its outboxes.
    std::vector<std::uint64_t> sizes(plan_.routing.owner_count);
    for (std::uint32_t leaf = 0; leaf < plan_.leaf_owners.size(); ++leaf) {
      sizes[plan_.leaf_owners[leaf]] += engine::estimate_leaf_memory_size(model_, leaf);
    }
    shared_outboxes_.emplace(sizes, context_.replica.rank);
  }
  create_partition(state_.preloaded_leaves);
}

void OwnerLoop::create_partition(engine::LeafMap adopted_leaves) {
  pipeline_.reset();
  partition_ = std::make_unique<engine::Partition>(
      model_, leaves_, context_.thread_count, std::bind_front(&OwnerLoop::unpack_batches, this),
      std::move(adopted_leaves));
}

bool OwnerLoop::run_rounds() {
  if (!restore_checkpoint() || (!plan_.log_sources.empty() && !skip_logged_rounds())) {
    return !state_.kept_leaves.empty();
  }
  progress_.setup_seconds = get_seconds_since(start_time_);
  restart_progress();
  if (plan_.serves_clients) {
    controller_.set_min_step_start(plan_.committed_step_count, plan_.min_step_start);
    attached_nics_.emplace(*partition_, controller_, context_.client_orders, plan_.epoch,
                           context_.replica.rank);
  }
  // Leaves are kept only after they have run a round, when none holds a batch of that round.
  while (plan_.logs_leaves || !stop_token_.stop_requested()) {
    const engine::RoundCommand command =
        controller_.plan_round(attached_nics_ ? attached_nics_->get_time_limit() : kNever);
    if (command.kind == engine::RoundKind::kStuck) {
      context_.send_report(
          RunStuck{command, partition_->describe_open_writes(engine::kMaxStuckWriteCount)});
      return false;
    }
    const bool is_finished = command.kind == engine::RoundKind::kFinished;
    const RoundOutcome outcome = is_finished ? RoundOutcome::kStopped : run_round(command);
    if (outcome == RoundOutcome::kFinished) {
      continue;
    }
    const std::uint64_t next_round = progress_.round + (is_finished ? 0 : 1);
    if (outcome == RoundOutcome::kDiverged || !state_.log.is_recording() ||
        (is_log_incomplete_ && !state_.is_catching_up(next_round))) {
      return false;
    }
    keep_leaves(next_round, is_finished);
    return true;
  }
  return false;
}

void OwnerLoop::keep_leaves(std::uint64_t next_round, bool are_finished) {
  if (pipeline_) {
    pipeline_->stop_running_ahead();
  }
  if (next_round < state_.next_round) {
    return;  // Those of the partition have not caught up.
  }
  state_.next_round = next_round;
  if (!are_finished) {
    state_.kept_leaves = partition_->release_leaves();
    return;
  }
  for (const std::uint32_t leaf : leaves_) {
    state_.kept_leaves[leaf] = nullptr;
  }
}

void OwnerLoop::start_log_interval() {
  if (plan_.logs_leaves) {
    log_interval_round_ = progress_.round;
    state_.log.start_interval(progress_.round);
    for (const std::uint32_t leaf : leaves_) {
      state_.log.add_status(leaf, progress_.round, partition_->get_leaf_status(leaf));
    }
  }
}

void OwnerLoop::limit_log() {
  if (!state_.log.is_recording() || state_.is_catching_up(progress_.round)) {
    return;
  }
  state_.log.drop_rounds_before(context_.first_needed_round);
  if (plan_.logs_leaves && state_.log.get_size() > context_.replica.buffer_size) {
    state_.log.drop_rounds_before(log_interval_round_);  // That checkpoint may soon be complete.
  }
  if (!plan_.logs_leaves || is_log_incomplete_ ||
      state_.log.get_size() > context_.replica.buffer_size) {
    state_.log.drop_all_rounds();
    is_log_incomplete_ = false;
  }
}

bool OwnerLoop::restore_checkpoint() {
  if (plan_.checkpoint.sequence == 0) {
    start_log_interval();
    return true;
  }
  const TimingSpan span("restore");
  deserialize_values(plan_.checkpoint.controller_state, controller_);
  const engine::LeafMap preloaded_leaves = std::exchange(state_.preloaded_leaves, {});
  std::atomic<bool> has_failed = false;
  run_in_parallel(leaves_.size(), context_.thread_count, [&](std::size_t index) {
    const std::uint32_t leaf = leaves_[index];
    if (has_failed || stop_token_.stop_requested() || preloaded_leaves.contains(leaf)) {
      return;
    }
    auto [image, unreachable_holders] =
        images_.fetch_image(plan_, context_.replica.member, leaf, stop_token_);
    if (image.empty() && unreachable_holders.empty()) {
      image =
          images_.fetch_relayed_image(plan_.get_image_id(leaf), context_.send_report, stop_token_);
    }
    if (!image.empty()) {
      decode_image(plan_.get_image_id(leaf), image,
                   [&](ArchiveReader& archive) { partition_->restore_leaf(leaf, archive); });
    } else if (!has_failed.exchange(true) && !stop_token_.stop_requested()) {
      context_.send_report(RestoreFailed{leaf, unreachable_holders});
    }
  });
  start_log_interval();
  return !has_failed && !stop_token_.stop_requested();
}

bool OwnerLoop::skip_logged_rounds() {
  RoundSummary summary;
  summary.live_round = state_.next_round;
  std::optional<LeafReplay> replay;
  std::vector<Parcel> last_parcels;
  if (!leaves_.empty()) {
    const double restore_seconds = get_seconds_since(start_time_);
    replay.emplace(plan_, model_, controller_, context_.wait_for_replay_inputs(stop_token_));
    const double input_seconds = get_seconds_since(start_time_);
    last_parcels = replay_leaves(*replay);
    if (stop_token_.stop_requested()) {
      return false;
    }
    summary.min_replayed_round = summary.max_replayed_round = replay->get_end_round();
    log_event(fmt::format(
        "{} leaves were restored after {:.2f} s, had their input after {:.2f} s, and had replayed "
        "{} rounds after {:.2f} s",
        leaves_.size(), restore_seconds, input_seconds, replay->get_end_round() - progress_.round,
        get_seconds_since(start_time_)));
  }
  const std::optional<RoundData> result = exchange_data({serialize_values(summary), {}});
  if (!result) {
    return false;
  }
  deserialize_values(result->summary, summary);
  live_round_ = summary.live_round;
  if (summary.min_replayed_round != summary.max_replayed_round) {
    // An input has not reached every owner, so all rounds run at the barrier.
    if (!replay || replay->get_end_round() == progress_.round) {
      return true;
    }
    for (const std::uint32_t leaf : leaves_) {
      state_.log.drop_leaf(leaf);
    }
    partition_.reset();
    create_partition({});
    return restore_checkpoint();
  }
  progress_.skipped_round_count = summary.min_replayed_round - progress_.round;
  for (; progress_.round < summary.min_replayed_round; ++progress_.round) {
    const engine::RoundStatus& status = replay ? replay->get_merged_status(progress_.round)
                                               : state_.log.get_merged_status(progress_.round);
    if (state_.log.is_recording() && !state_.log.add_merged_status(progress_.round, status)) {
      context_.send_report(HistoryDiverged{progress_.round});
      return false;
    }
    for (const auto& [leaf, pointer] : state_.kept_leaves) {
      replay_residue_ += compute_status_checksum(
          progress_.round, state_.log.replay_leaf(leaf, progress_.round, [](EncodedBatches) {}));
    }
    if (context_.replica.rank == 0) {
      replay_residue_ -= compute_status_checksum(progress_.round, status);
    }
    std::ignore = controller_.plan_round();
    controller_.handle_status(status);
  }
  replay_residue_ += replay ? replay->get_status_checksum() : 0;
  for (const std::uint32_t leaf : parcel_reader_.set_parcels(std::move(last_parcels))) {
    partition_->expect_inbound(leaf);
  }
  return true;
}

std::vector<Parcel> OwnerLoop::replay_leaves(LeafReplay& replay) {
  if (replay.get_end_round() == progress_.round) {
    return {};
  }
  const TimingSpan span("replay");
  engine::LeafMap leaves = partition_->release_leaves();
  std::vector<Parcel> last_parcels = replay.run_leaves(
      leaves, context_.thread_count,
      [this](std::uint32_t leaf, std::uint64_t round, const engine::RoundStatus& status,
             EncodedBatches batches) {
        log_output(leaf, round, status, batches);
        ++context_.replayed_round_count;
      },
      stop_token_);
  create_partition(std::move(leaves));
  return last_parcels;
}

engine::RoundStatus OwnerLoop::run_leaves(const engine::RoundCommand& command) {
  TimingSpan span("leaves");
  const auto start_time = Clock::now();
  const bool runs_halves = is_pipelined(command) || continues_half_window(command);
  engine::RoundStatus status =
      runs_halves ? run_halves(command)
                  : partition_->run_round(command, std::bind_front(&OwnerLoop::pack_batches, this));
  const WindowPipeline::Usage usage =
      runs_halves ? pipeline_->take_usage() : WindowPipeline::Usage{};
  progress_.packed_size += usage.packed_size;
  const double packing_seconds =
      Seconds(Clock::duration{packing_ticks_.exchange(0)} + usage.packing_duration).count() /
      static_cast<double>(std::clamp<std::size_t>(leaves_.size(), 1, context_.thread_count));
  span.set_values({plan_.epoch, progress_.round, static_cast<std::uint64_t>(command.kind),
                   leaves_.size(), context_.thread_count, status.packets.sent,
                   static_cast<std::uint64_t>(packing_seconds * 1e6), progress_.packed_size});
  progress_.packing_seconds += packing_seconds;
  // The first is a pipeline's work, which may have started earlier, and the second its slowest
  // leaf.
  const double busy_seconds = std::max(usage.busy_seconds, get_seconds_since(start_time));
  progress_.compute_seconds += busy_seconds - packing_seconds;
  if (command.kind == engine::RoundKind::kRunWindow) {
    const double change = busy_seconds - last_busy_seconds_.value_or(busy_seconds);
    progress_.busy_variance_sum += change * change / 2;
    last_busy_seconds_ = busy_seconds;
  }
  if (command.kind == engine::RoundKind::kEndStep) {
    compress_results(command.step);
  }
  if (!state_.is_catching_up(progress_.round)) {
    return status;
  }
  for (const auto& [leaf, pointer] : state_.kept_leaves) {
    status.merge(state_.log.replay_leaf(leaf, progress_.round, [this](EncodedBatches batches) {
      send_batches(batches, /*is_local_delivered=*/false);
    }));
  }
  if (state_.needs_input(progress_.round)) {
    state_.kept_leaves.merge(partition_->release_leaves());
    const auto indices = std::views::keys(state_.kept_leaves);
    leaves_.assign(indices.begin(), indices.end());
    create_partition(std::exchange(state_.kept_leaves, {}));
  }
  return status;
}

bool OwnerLoop::continues_half_window(const engine::RoundCommand& command) const {
  // Such a leaf is in round `live_round_` or the one before, and needs the round before its own.
  const bool is_near_live_round = live_round_ == UINT64_MAX || (progress_.round <= live_round_ &&
                                                                progress_.round + 2 >= live_round_);
  return plan_.continued_epoch != 0 && plan_.pipelining_mode != PipeliningMode::kOff &&
         command.kind == engine::RoundKind::kRunWindow && is_near_live_round && !leaves_.empty() &&
         engine::can_split_windows(model_);
}

engine::RoundStatus OwnerLoop::run_halves(const engine::RoundCommand& command) {
  if (!pipeline_) {
    pipeline_.emplace(
        state_, context_, *partition_, leaves_,
        PipelineHandlers{std::bind_front(&ParcelReader::take_batches, &parcel_reader_),
                         [this](std::uint32_t leaf, const engine::RoundStatus& status,
                                EncodedBatches batches, EncodedBatches unsent_batches) {
                           send_batches(unsent_batches, /*is_local_delivered=*/false);
                           log_output(leaf, progress_.round, status, batches);
                         }});
  }
  return pipeline_->run_window({.start_time = command.time,
                                .exchanges_first_halves = pipelines_window_,
                                .has_successor = pipelines_window_ && pipelines_next_window_ &&
                                                 controller_.is_next_window_certain()});
}

bool OwnerLoop::select_pipelining() const {
  return context_.replica.rank == 0 && progress_.round >= live_round_ &&
         plan_.can_pipeline_windows() &&
         (!shared_outboxes_ || shared_outboxes_->is_unavailable()) &&
         engine::can_split_windows(model_) &&
         (plan_.pipelining_mode == PipeliningMode::kOn ||
          pipelining_selector_.selects_pipelining());
}

bool OwnerLoop::load_parcels(std::vector<Parcel> parcels, bool is_pipelined) {
  bool is_usable = true;
  ParcelReader::BatchFilter is_needed;
  if (progress_.round + 1 == state_.next_round) {
    is_needed = [&](std::uint32_t leaf, engine::WindowPart part) {
      const bool is_ahead = state_.first_halves[leaf].has_value();
      is_usable &= !is_ahead || part != engine::WindowPart::kWhole;
      return !is_ahead || part == engine::WindowPart::kSecondHalf;
    };
  }
  const std::span<const std::uint32_t> leaves =
      parcel_reader_.set_parcels(std::move(parcels), is_needed);
  // Any leaf may also have batches of the first halves.
  for (const std::uint32_t leaf : is_pipelined ? std::span<const std::uint32_t>(leaves_) : leaves) {
    if (!state_.kept_leaves.contains(leaf)) {
      partition_->expect_inbound(leaf);
    }
  }
  return is_usable;
}

OwnerLoop::RoundOutcome OwnerLoop::run_round(const engine::RoundCommand& command) {
  const auto start_time = Clock::now();
  if (attached_nics_) {
    attached_nics_->apply_orders(command, stop_token_);
  }
  RoundSummary summary;
  summary.status = run_leaves(command);
  summary.live_round = state_.next_round;
  summary.replay_residue = std::exchange(replay_residue_, 0);
  summary.pipelines_window = select_pipelining();
  if (attached_nics_) {
    summary.clients = attached_nics_->summarize_round();
  }
  if (shared_outboxes_) {
    summary.sharing = shared_outboxes_->summarize_round();
  }
  std::optional<std::vector<Bytes>> directives = issue_directives();
  if (!directives || stop_token_.stop_requested()) {
    return RoundOutcome::kStopped;
  }
  summary.directives = std::move(*directives);
  summary.emitted_count = emitted_count_.exchange(0);
  summary.min_history_checksum = summary.max_history_checksum = progress_.history_checksum;
  RoundData data{serialize_values(summary), parcel_writer_.take_parcels()};
  progress_.packed_size += packed_size_.exchange(0) + sum_parcel_sizes(data.parcels);
  std::optional<RoundData> result = exchange_data(std::move(data));
  if (!result || (pipeline_ && !pipeline_->finish_window(stop_token_))) {
    return RoundOutcome::kStopped;
  }
  deserialize_values(result->summary, summary);
  // Halves can announce another event of the same window.
  engine::RoundStatus logged_status = summary.status;
  logged_status.next_event_time -=
      logged_status.next_event_time % controller_.get_window_duration();
  if (summary.min_history_checksum != summary.max_history_checksum || summary.replay_residue != 0 ||
      (state_.log.is_recording() &&
       !state_.log.add_merged_status(progress_.round, logged_status)) ||
      !load_parcels(std::move(result->parcels), is_pipelined(command))) {
    context_.send_report(HistoryDiverged{progress_.round});
    return RoundOutcome::kDiverged;
  }
  progress_.history_checksum = compute_checksum(result->summary);
  live_round_ = summary.live_round;
  update_sharing(summary.sharing);
  if (command.kind == engine::RoundKind::kRunWindow && progress_.round >= live_round_) {
    pipelining_selector_.add_round(pipelines_window_, get_seconds_since(start_time));
  }
  progress_.pipelined_round_count += is_pipelined(command) ? 1 : 0;
  pipelines_window_ = std::exchange(pipelines_next_window_, summary.pipelines_window);
  controller_.handle_status(summary.status);
  if (auto report = attached_nics_ ? attached_nics_->finish_round(summary.clients) : std::nullopt) {
    context_.send_report(std::move(*report));
  }
  ++progress_.round_count;
  if (++progress_.round == live_round_) {
    restart_progress();  // The rounds of a catch-up say nothing about this owner's speed.
  }
  limit_log();
  update_progress();
  if (is_replaying_ && progress_.round >= context_.leading_round) {
    is_replaying_ = false;
    context_.send_report(ReplayFinished{progress_});
  }

  // The step's results go first, so that a checkpoint never lies beyond uncommitted output.
  if (command.kind == engine::RoundKind::kEndStep) {
    report_step(command.step, command.time);
  }
  for (const Bytes& directive : summary.directives) {
    std::visit([this](const auto& body) { apply_directive(body); },
               decode_message<Directive>(directive));
  }
  return RoundOutcome::kFinished;
}

void OwnerLoop::update_sharing(const SharingSummary& summary) {
  if (!shared_outboxes_) {
    return;
  }
  shared_outboxes_->finish_round(summary);
  if (shared_memory_.empty() && !shared_outboxes_->get_memory().empty()) {
    shared_memory_ = shared_outboxes_->get_memory();
    parcel_reader_.set_shared_memory(shared_memory_);
    partition_->set_outbox_allocator(
        std::bind_front(&SharedOutboxes::allocate_bytes, &*shared_outboxes_));
  }
}

std::optional<std::vector<Bytes>> OwnerLoop::issue_directives() {
  if (context_.replica.rank != 0 || progress_.round < live_round_ ||
      (pipeline_ && !pipeline_->holds_window_boundary()) ||
      (attached_nics_ && !attached_nics_->knows_client_time())) {
    return std::vector<Bytes>{};
  }
  const auto issued = std::ranges::find(plan_.directives, progress_.round, &IssuedDirective::round);
  if (issued != plan_.directives.end()) {
    return std::vector<Bytes>{issued->directive};
  }
  const bool is_round_decided =
      is_replaying_ || (plan_.recovers_locally && progress_.round < context_.leading_round) ||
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

void OwnerLoop::pack_batches(const engine::LeafOutput& output) {
  const auto start_time = Clock::now();
  std::uint64_t element_count = 0;
  for (const engine::Batch& batch : output.remote_batches) {
    element_count += batch.packets.size() + batch.loss_notices.size() + batch.messages.size();
  }
  emitted_count_ += element_count;
  const bool is_logged = state_.log.is_recording();
  const EncodedBatches batches =
      encode_batches(model_, is_logged ? output.batches : output.remote_batches, shared_memory_);
  send_batches(batches, /*is_local_delivered=*/true);
  log_output(output.leaf, progress_.round, output.status, batches);
  packing_ticks_ += (Clock::now() - start_time).count();
}

void OwnerLoop::log_output(std::uint32_t leaf, std::uint64_t round,
                           const engine::RoundStatus& status, EncodedBatches batches) {
  // limit_log cannot act while the log stands in for the kept leaves, or during a LeafReplay.
  if (round < live_round_ && state_.log.get_size() > context_.replica.buffer_size) {
    is_log_incomplete_ = true;
  }
  if (state_.log.is_recording() && plan_.logs_leaves && !is_log_incomplete_) {
    state_.log.add_output(leaf, round, status, batches);
  }
}

void OwnerLoop::send_batches(EncodedBatches batches, bool is_local_delivered) {
  const std::uint64_t round = progress_.round;
  const bool is_catching_up = state_.is_catching_up(round);
  const auto is_sent = [&](std::uint32_t leaf) {
    if (plan_.leaf_owners[leaf] != context_.replica.rank) {
      return state_.may_peers_need_input(round) || !plan_.keeps_leaf(leaf);
    }
    if (!is_catching_up) {
      return !is_local_delivered;
    }
    // The partition's batches are lost if it is replaced after this round.
    return state_.needs_input(round) || !(is_local_delivered || plan_.keeps_leaf(leaf));
  };
  // With a thread for each leaf, no computing follows that could hide a parcel. An exchange sends
  // none ahead to its own rank.
  const bool sends_early =
      !is_catching_up && is_local_delivered && leaves_.size() > context_.thread_count;
  std::vector<Parcel> parcels = parcel_writer_.add_batches(
      batches, std::cref(is_sent), sends_early ? kMinEarlyParcelSize : SIZE_MAX);
  if (!parcels.empty()) {
    packed_size_ += sum_parcel_sizes(parcels);
    context_.submit_parcels(std::move(parcels));
  }
}

std::span<const engine::Batch* const> OwnerLoop::unpack_batches(std::uint32_t leaf,
                                                                std::uint32_t thread) {
  thread_local Clock::duration leaf_duration{0};  // Spares the shared counter.
  const auto start_time = Clock::now();
  std::span<const engine::Batch* const> batches = parcel_reader_.take_batches(leaf, thread);
  if (batches.empty() && pipeline_) {
    batches = pipeline_->take_batches(leaf, thread);
  }
  leaf_duration += Clock::now() - start_time;
  if (batches.empty()) {
    packing_ticks_ += std::exchange(leaf_duration, {}).count();
  }
  return batches;
}

void OwnerLoop::compress_results(std::uint32_t step) {
  std::vector<metrics::ResultChunk> chunks = partition_->take_results();
  if (step < plan_.committed_step_count) {
    return;
  }
  SPRAY_CHECK(chunks.size() == leaves_.size());
  std::vector<LeafResult>& results = state_.step_results[step];
  const std::size_t kept_count = results.size();
  results.resize(kept_count + chunks.size());
  run_in_parallel(chunks.size(), context_.thread_count, [&](std::size_t index) {
    results[kept_count + index] = {leaves_[index], compress_chunk(std::move(chunks[index]))};
  });
}

void OwnerLoop::report_step(std::uint32_t step, Picoseconds next_step_start) {
  flush_timing_trace();  // The coordinator kills its own workers after the last step.
  if (step >= plan_.committed_step_count) {
    std::vector<LeafResult>& results = state_.step_results.at(step);
    context_.send_report(StepFinished{step, get_fault_horizon(),
                                      plan_.logs_leaves ? results : std::move(results), progress_,
                                      next_step_start});
  }
  while (step >= committed_step_count_ + kMaxUncommittedStepCount ||
         !context_.committed_step_counts.is_empty()) {
    const auto step_count = context_.committed_step_counts.wait_for_value(stop_token_);
    if (!step_count) {
      break;
    }
    committed_step_count_ = *step_count;
  }
  std::erase_if(state_.step_results,
                [this](const auto& entry) { return entry.first < committed_step_count_; });
}

void OwnerLoop::apply_directive(const TakeCheckpoint& directive) {
  SPRAY_CHECK(directive.saving_replicas.size() == plan_.routing.owner_count);
  if (directive.saving_replicas[context_.replica.rank] != context_.replica.id) {
    return;
  }
  TimingSpan span("checkpoint");
  span.set_values({directive.sequence});
  const auto start_time = Clock::now();
  start_log_interval();
  CheckpointSaved report;
  report.checkpoint = {directive.sequence,
                       controller_.get_time(),
                       get_fault_horizon(),
                       serialize_values(controller_),
                       {}};
  report.replay_point = {progress_.round, progress_.history_checksum, state_.injected_fault_count};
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
    checkpoint_writer_->copy_leaves(*partition_, leaves_);
  } else {
    checkpoint_writer_->save_leaves(*partition_, leaves_, context_.thread_count);
  }
  progress_.checkpoint_seconds += get_seconds_since(start_time);
}

std::optional<RoundData> OwnerLoop::exchange_data(RoundData data) {
  RoundData own_data{data.summary, {}};
  // Only a catch-up and halves have such parcels, and they send none ahead.
  std::ranges::copy_if(
      data.parcels, std::back_inserter(own_data.parcels),
      [this](const Parcel& parcel) { return parcel.destination == context_.replica.rank; });
  context_.submit_round(std::move(data));
  if (plan_.mirrors_logs && progress_.round >= live_round_) {
    context_.extend_mirror(
        [this] { return mirror_writer_.poll_message(state_.log, progress_.round, Clock::now()); });
  }
  while (checkpoint_writer_ && checkpoint_writer_->compress_slice() &&
         context_.round_results.is_empty()) {
    std::this_thread::yield();
  }
  std::optional<RoundData> result = context_.round_results.wait_for_value(stop_token_);
  if (result && result->lacks_own_data) {
    result->summary = merge_round_summaries({result->summary, own_data.summary});
    std::ranges::move(own_data.parcels, std::back_inserter(result->parcels));
  }
  return result;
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
  Picoseconds delay{0};  // One for the request, so that its faults keep their offsets.
  for (const Fault& fault : directive.faults) {
    delay = std::max(delay, min_start - get_first_effect_time(fault));
  }
  for (Fault& fault : directive.faults) {
    if (fault.start + delay > kMaxRunTime) {
      directive.faults.clear();
      break;
    }
    fault.start += delay;
    fault.end += fault.end == kNever ? Picoseconds{0} : delay;
  }
  for (const Fault& fault : directive.faults) {
    const std::lock_guard lock(state_.shared_model->fault_mutex);
    model_.add_fault(fault);
  }
  if (context_.replica.rank == 0) {
    context_.send_report(FaultsInjected{directive.faults, directive.request_number});
  }
  state_.injected_fault_count += directive.faults.size();
  state_.log.drop_all_rounds();  // A replay from the last checkpoint would lack the directive.
}

void OwnerLoop::restart_progress() {
  progress_ = {.round_count = progress_.round_count == 0 ? 0U : 1U,
               .round = progress_.round,
               .history_checksum = progress_.history_checksum,
               .skipped_round_count = progress_.skipped_round_count,
               .setup_seconds = progress_.setup_seconds};
  start_time_ = Clock::now();
  initial_data_packet_count_ = controller_.get_status().packets.delivered_data;
}

void OwnerLoop::update_progress() {
  const engine::RoundStatus& status = controller_.get_status();
  progress_.time = controller_.get_time();
  progress_.step = controller_.get_step();
  progress_.open_write_count = status.open_count;
  progress_.packets = status.packets;
  progress_.data_packet_count = status.packets.delivered_data - initial_data_packet_count_;
  progress_.first_logged_round = state_.log.get_first_round();
  progress_.is_catching_up = progress_.round < live_round_ ? 1 : 0;
  progress_.elapsed_seconds = get_seconds_since(start_time_);
  context_.publish_progress(progress_);
}

}  // namespace spray::cluster
