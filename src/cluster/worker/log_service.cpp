#include "cluster/worker/log_service.hpp"

#include <algorithm>
#include <iterator>
#include <optional>
#include <utility>

#include "base/parallel.hpp"
#include "base/timing_trace.hpp"

namespace spray::cluster {
namespace {

// The last round of an owner's leaves runs at the barrier, which delivers its batches to the kept
// leaves. So does the one before it, whose merged status checks the restored leaves' state.
constexpr std::uint64_t kBarrierRoundCount = 2;

// The receiver's network thread sends no heartbeat while it decodes a ReplayInput. Only a cluster
// of few owners has larger inputs, and its barrier is short.
constexpr std::uint64_t kMaxInputSize = std::uint64_t{128} << 20;

// Returns the parcels of [first_round, end_round) for the leaves that `plan` does not keep.
std::vector<LoggedParcel> collect_restored_parcels(const Plan& plan, const LeafLog& log,
                                                   std::uint64_t first_round,
                                                   std::uint64_t end_round,
                                                   std::uint32_t thread_count) {
  std::vector<std::uint8_t> is_restored(plan.kept_leaves.size());
  std::ranges::transform(plan.kept_leaves, is_restored.begin(), std::logical_not{});
  const auto get_share_start = [&](std::size_t index) {
    return first_round + (end_round - first_round) * index / thread_count;
  };
  std::vector<std::vector<LoggedParcel>> shares(thread_count);
  run_in_parallel(shares.size(), thread_count, [&](std::size_t index) {
    shares[index] =
        log.collect_parcels(get_share_start(index), get_share_start(index + 1), is_restored);
  });
  std::vector<LoggedParcel> parcels;
  for (std::vector<LoggedParcel>& share : shares) {
    std::ranges::move(share, std::back_inserter(parcels));
  }
  return parcels;
}

// Returns the first round in which `parcels` exceed one source's share of a new owner's buffer, or
// LeafLog::kNoRound. The owner holds every source's input at once, and twice while it decodes it.
std::uint64_t find_first_excess_round(const Plan& plan, std::vector<LoggedParcel>& parcels) {
  std::ranges::stable_sort(parcels, {}, &LoggedParcel::round);
  std::vector<std::uint64_t> free_sizes;  // By rank.
  free_sizes.reserve(plan.routing.owner_count);
  for (std::uint32_t rank = 0; rank < plan.routing.owner_count; ++rank) {
    free_sizes.push_back(
        std::min(kMaxInputSize, plan.get_owner(rank).buffer_size / (2 * plan.log_sources.size())));
  }
  for (const LoggedParcel& parcel : parcels) {
    std::uint64_t& free_size = free_sizes.at(plan.leaf_owners.at(parcel.leaf));
    if (parcel.contents.size() > free_size) {
      return parcel.round;
    }
    free_size -= parcel.contents.size();
  }
  return LeafLog::kNoRound;
}

}  // namespace

void LogService::serve_request(const ChannelPointer& channel, ExtendMirror request) {
  const auto handle_message = [this](const Bytes& message) {
    auto next_request = decode_message<PeerRequest>(message);
    SPRAY_CHECK(std::holds_alternative<ExtendMirror>(next_request));
    add_mirror_rounds(std::get<ExtendMirror>(std::move(next_request)));
  };
  channel->set_handlers({handle_message, {}});
  add_mirror_rounds(std::move(request));
}

void LogService::serve_request(const ChannelPointer& channel, ReplayInput request) {
  channel->close();
  add_input(std::move(request));
}

void LogService::add_mirror_rounds(ExtendMirror request) {
  const std::lock_guard lock(mutex_);
  if (ended_epochs_.contains(request.epoch)) {
    return;
  }
  Mirror& mirror = epochs_[request.epoch].mirror;
  mirror.leaf_count = request.leaf_count;
  mirror.first_round = request.first_round;
  mirror.end_round = request.end_round;
  std::ranges::move(request.parcels, std::back_inserter(mirror.parcels));
  while (!mirror.parcels.empty() && mirror.parcels.front().round < mirror.first_round) {
    mirror.parcels.pop_front();
  }
}

void LogService::add_input(ReplayInput input) {
  const std::lock_guard lock(mutex_);
  if (ended_epochs_.contains(input.epoch)) {
    return;
  }
  if (const auto& inputs = epochs_[input.epoch].inputs) {
    inputs->push_value(std::move(input));
  }
}

LogService::Mirror LogService::replace_epoch(std::uint64_t epoch) {
  const std::lock_guard lock(mutex_);
  if (epoch == epoch_) {
    return {};
  }
  for (const ChannelPointer& channel : std::exchange(channels_, {})) {
    channel->close();
  }
  mirror_channel_.reset();
  is_mirror_queued_ = false;
  ended_epochs_.insert(epoch_);
  auto node = epochs_.extract(std::exchange(epoch_, epoch));
  return node ? std::move(node.mapped().mirror) : Mirror{};
}

void LogService::start_epoch(const Plan& plan, std::uint32_t member, const OwnerState* state,
                             std::uint32_t thread_count) {
  Mirror mirror = replace_epoch(plan.epoch);
  if (std::ranges::count(plan.log_sources, member) != 0) {
    send_inputs(plan, member, state, std::move(mirror), thread_count);
  }
}

void LogService::leave_run() {
  replace_epoch(0);
  const std::lock_guard lock(mutex_);
  epochs_.clear();
}

ChannelPointer LogService::connect_to_peer(const Plan& plan, std::uint32_t member,
                                           std::uint32_t peer, ChannelHandlers handlers) {
  const PlanMember& target = plan.members[peer];
  return channels_.emplace_back(network_.connect_to(
      target.address, compute_link_liveness(plan.members[member].liveness, target.liveness),
      std::move(handlers)));
}

void LogService::extend_mirror(const Plan& plan, const Replica& replica,
                               const MirrorSource& make_request) {
  std::optional<ExtendMirror> request = is_mirror_queued_ ? std::nullopt : make_request();
  if (!request) {
    return;
  }
  Bytes message = encode_message<PeerRequest>(std::move(*request));
  const std::lock_guard lock(mutex_);
  is_mirror_queued_ = true;
  if (!mirror_channel_) {
    ChannelHandlers handlers = make_refusing_handlers();
    handlers.handle_drain = [this] { is_mirror_queued_ = false; };
    mirror_channel_ = connect_to_peer(plan, replica.member,
                                      plan.get_owner(plan.get_mirror_rank(replica.rank)).member,
                                      std::move(handlers));
  }
  mirror_channel_->send_message(std::move(message));
}

void LogService::send_inputs(const Plan& plan, std::uint32_t member, const OwnerState* state,
                             Mirror mirror, std::uint32_t thread_count) {
  const TimingSpan span("send_log");
  const std::uint64_t first_round = plan.replay_point.round;
  const bool sends_mirror = member == plan.mirror_source;
  ReplayInput header{.epoch = plan.epoch, .source = member};
  std::vector<LoggedParcel> parcels;
  if (state != nullptr && state->has_log_for(plan) &&
      state->next_round > first_round + kBarrierRoundCount &&
      (!sends_mirror || (mirror.first_round <= first_round && first_round < mirror.end_round))) {
    header.source_leaf_count = state->log.get_leaf_count();
    header.end_round = state->next_round - kBarrierRoundCount;
    if (sends_mirror) {
      header.source_leaf_count += mirror.leaf_count;
      header.end_round = std::min(header.end_round, mirror.end_round);
    }
    for (std::uint64_t round = first_round;
         round < header.end_round && member == plan.log_sources.front(); ++round) {
      header.merged_statuses.push_back(state->log.get_merged_status(round));
    }
    parcels =
        collect_restored_parcels(plan, state->log, first_round, header.end_round, thread_count);
    if (sends_mirror) {
      std::ranges::move(mirror.parcels, std::back_inserter(parcels));
    }
    std::erase_if(parcels, [=](const LoggedParcel& parcel) { return parcel.round < first_round; });
    header.end_round = std::min(header.end_round, find_first_excess_round(plan, parcels));
  }

  std::map<std::uint32_t, ReplayInput> rank_inputs;
  for (std::uint32_t leaf = 0; leaf < plan.leaf_owners.size(); ++leaf) {
    if (!plan.keeps_leaf(leaf)) {
      rank_inputs.try_emplace(plan.leaf_owners[leaf], header);
    }
  }
  for (LoggedParcel& parcel : parcels) {
    if (parcel.round < header.end_round) {
      SPRAY_CHECK(parcel.leaf < plan.leaf_owners.size() && !plan.keeps_leaf(parcel.leaf));
      rank_inputs.at(plan.leaf_owners[parcel.leaf]).parcels.push_back(std::move(parcel));
    }
  }
  for (auto& [rank, input] : rank_inputs) {
    const std::uint32_t target = plan.get_owner(rank).member;
    if (target == member) {
      add_input(std::move(input));
      continue;
    }
    Bytes message = encode_message<PeerRequest>(std::move(input));
    const std::lock_guard lock(mutex_);
    connect_to_peer(plan, member, target, make_refusing_handlers())
        ->send_message(std::move(message));
  }
}

std::vector<ReplayInput> LogService::wait_for_inputs(const Plan& plan, Clock::time_point deadline,
                                                     const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Mailbox<ReplayInput>> mailbox = epochs_[plan.epoch].inputs;
  SPRAY_CHECK(mailbox != nullptr);
  lock.unlock();
  std::vector<ReplayInput> inputs(plan.log_sources.size());
  for (std::size_t missing_count = inputs.size(); missing_count != 0;) {
    std::optional<ReplayInput> input = mailbox->wait_for_value(stop_token, deadline);
    if (!input) {
      inputs.clear();
      break;
    }
    const auto index = static_cast<std::size_t>(std::ranges::find(plan.log_sources, input->source) -
                                                plan.log_sources.begin());
    if (index == inputs.size() || inputs[index].source_leaf_count != 0) {
      continue;
    }
    if (input->source_leaf_count == 0) {
      inputs.clear();
      break;
    }
    inputs[index] = std::move(*input);
    --missing_count;
  }
  lock.lock();
  epochs_[plan.epoch].inputs.reset();
  return inputs;
}

}  // namespace spray::cluster
