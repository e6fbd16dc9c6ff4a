#include "host/collectives/schedule_runner.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace spray::collectives {
namespace {

constexpr std::size_t kMaxLaneCount = 8;

// Outside a collective, the sender's rank is above these bits of a message's data.
constexpr int kTransferSignatureBitCount = 8;

// In a collective, these bits hash the signature and the layout, and are 0 after a mismatch of
// layouts. The other bits hash only the signature.
constexpr std::uint32_t kLayoutMask = 0xff'ffff;

// A receive from any rank then fails once a message to this rank is lost.
messaging::EndpointSettings enable_directed_receive(messaging::EndpointSettings settings) {
  settings.has_directed_receive = true;
  return settings;
}

}  // namespace

Peers::Peers(int rank, const messaging::EndpointSettings& settings,
             const NameExchange& exchange_names)
    : endpoint(enable_directed_receive(settings)),
      names(exchange_names(endpoint.get_name())),
      local_rank(rank) {}

std::size_t Share::find_next_lane(const Schedule& schedule, std::size_t lane) const {
  const std::size_t run = lane / schedule.run_length;
  const std::size_t next_run = run + (index + count - run % count) % count;
  return std::min(std::max(lane, next_run * schedule.run_length), schedule.lane_count);
}

void ScheduleRunner::start_schedule(Schedule schedule, std::uint64_t first_tag,
                                    std::optional<Share> share) {
  SPRAY_CHECK(is_finished());
  schedule_ = std::move(schedule);
  first_tag_ = first_tag;
  share_ = share;
  next_lane_index_ = share_.value_or(Share{}).find_next_lane(schedule_, 0);
}

bool ScheduleRunner::advance_lanes() {
  bool has_advanced = false;
  while (lanes_.size() < kMaxLaneCount && next_lane_index_ < schedule_.lane_count) {
    if (free_lanes_.empty()) {
      free_lanes_.emplace_back();
    }
    lanes_.splice(lanes_.end(), free_lanes_, free_lanes_.begin());
    Lane& lane = lanes_.back();
    lane.index = next_lane_index_;
    next_lane_index_ = share_.value_or(Share{}).find_next_lane(schedule_, lane.index + 1);
    lane.step_index = 0;
    lane.scratch.resize(std::max(lane.scratch.size(), schedule_.scratch_size));
    has_advanced = true;
  }
  for (auto next = lanes_.begin(); next != lanes_.end();) {
    const auto lane = next++;
    has_advanced |= advance_lane(*lane);
    if (lane->step_index == schedule_.step_count) {
      free_lanes_.splice(free_lanes_.begin(), lanes_, lane);
    }
  }
  return has_advanced;
}

bool ScheduleRunner::advance_lane(Lane& lane) {
  const std::size_t first_step_index = lane.step_index;
  for (; lane.step_index < schedule_.step_count; ++lane.step_index) {
    if (!lane.step) {
      start_step(lane);
    }
    const auto& [send, receive, finish] = *lane.step;
    if (send && !lane.has_posted_send) {
      lane.has_posted_send = post_send(lane);
    }
    // The request is read once, since the endpoint's thread can complete it at any time.
    const bool has_received = receive && lane.receive.is_done;
    if (has_received) {
      check_message(lane);
    }
    if ((send && !lane.send.is_done) || (receive && !has_received)) {
      break;
    }
    if (finish) {
      finish(receive ? get_source_rank(lane) : kAnyRank);
    }
    lane.step.reset();
  }
  return lane.step_index != first_step_index;
}

void ScheduleRunner::start_step(Lane& lane) {
  const Step& step =
      lane.step.emplace(schedule_.make_step(lane.index, lane.step_index, lane.scratch));
  lane.has_posted_send = false;
  if (step.send) {
    lane.send.peer_rank = step.send->peer_rank;
  }
  if (step.receive) {
    const int rank = lane.receive.peer_rank = step.receive->peer_rank;
    peers_.endpoint.post_receive(rank == kAnyRank ? nullptr : &peers_.names.at(rank),
                                 first_tag_ + lane.index, step.receive->buffer, lane.receive);
  }
}

bool ScheduleRunner::post_send(Lane& lane) {
  const Message& message = *lane.step->send;
  const bool has_mismatch = schedule_.has_mismatch && *schedule_.has_mismatch;
  return peers_.endpoint.post_send(
      peers_.names.at(message.peer_rank), first_tag_ + lane.index, message.buffer, lane.send,
      compute_message_data(message, peers_.local_rank) & ~(has_mismatch ? kLayoutMask : 0));
}

std::uint32_t ScheduleRunner::compute_message_data(const Message& message, int source_rank) const {
  if (!share_) {
    return static_cast<std::uint32_t>(source_rank << kTransferSignatureBitCount) |
           static_cast<std::uint8_t>(message.signature);
  }
  const std::uint64_t signature = hash_values(schedule_.signature, message.signature);
  return static_cast<std::uint32_t>((signature & ~kLayoutMask) |
                                    (hash_values(signature, schedule_.layout) % kLayoutMask + 1));
}

int ScheduleRunner::get_source_rank(const Lane& lane) {
  const int rank = lane.step->receive->peer_rank;
  return rank == kAnyRank ? static_cast<int>(lane.receive.remote_data >> kTransferSignatureBitCount)
                          : rank;
}

void ScheduleRunner::check_message(const Lane& lane) const {
  const Message& message = *lane.step->receive;
  const int source_rank = get_source_rank(lane);
  const bool has_equal_size = lane.receive.size == message.buffer.size();
  const std::uint32_t difference =
      lane.receive.remote_data ^ compute_message_data(message, source_rank);
  if (has_equal_size && difference == 0) {
    return;
  }
  if (has_equal_size && schedule_.has_mismatch && difference <= kLayoutMask) {
    *schedule_.has_mismatch = true;
    return;
  }
  throw messaging::GroupError(
      share_
          ? fmt::format("rank {} has called another collective than rank {}, or passed another "
                        "size, data type, operator or root",
                        source_rank, peers_.local_rank)
          : fmt::format("rank {} has sent {} bytes to a receive of {} bytes on rank {}; their "
                        "sizes and data types must be equal",
                        source_rank, lane.receive.size, message.buffer.size(), peers_.local_rank));
}

bool ScheduleRunner::is_receiving() const {
  return !lanes_.empty() && lanes_.front().step && lanes_.front().step->receive &&
         !lanes_.front().receive.is_done;
}

int ScheduleRunner::find_awaited_rank() const {
  if (lanes_.empty() || !lanes_.front().step) {
    return kAnyRank;
  }
  return is_receiving() ? lanes_.front().receive.peer_rank : lanes_.front().send.peer_rank;
}

}  // namespace spray::collectives
