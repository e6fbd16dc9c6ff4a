#include "host/collectives/schedule_runner.hpp"

#include <fmt/core.h>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace spray::collectives {
namespace {

constexpr std::size_t kMaxLaneCount = 8;

}  // namespace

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
      lane.has_posted_send =
          peers_.endpoint.post_send(peers_.names.at(send->peer_rank), first_tag_ + lane.index,
                                    send->buffer, lane.send, compute_message_data(*send));
    }
    if (receive && lane.receive.is_done && share_) {
      check_message(lane);
    }
    if ((send && !lane.send.is_done) || (receive && !lane.receive.is_done)) {
      break;
    }
    if (finish) {
      const bool is_directed = receive && receive->peer_rank != kAnyRank;
      finish(is_directed ? receive->peer_rank : static_cast<int>(lane.receive.remote_data));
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

std::uint32_t ScheduleRunner::compute_message_data(const Message& message) const {
  return static_cast<std::uint32_t>(
      share_ ? mix_bits(mix_bits(schedule_.signature) + message.signature) : peers_.local_rank);
}

void ScheduleRunner::check_message(const Lane& lane) const {
  const Message& message = *lane.step->receive;
  if (lane.receive.remote_data != compute_message_data(message) ||
      lane.receive.size != message.buffer.size()) {
    throw messaging::GroupError(
        fmt::format("rank {} has called another collective than rank {}, or passed another size, "
                    "data type, operator or root",
                    message.peer_rank, peers_.local_rank));
  }
}

int ScheduleRunner::find_awaited_rank() const {
  if (lanes_.empty() || !lanes_.front().step) {
    return kAnyRank;
  }
  const Lane& lane = lanes_.front();
  return lane.step->receive && !lane.receive.is_done ? lane.receive.peer_rank : lane.send.peer_rank;
}

}  // namespace spray::collectives
