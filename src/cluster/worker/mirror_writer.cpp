#include "cluster/worker/mirror_writer.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {
namespace {

// An epoch has new groups of leaves, so its mirrors start again at the checkpoint. They advance at
// most this many times as fast as the rounds, which their transfer would otherwise delay.
constexpr std::uint64_t kMaxSpeedRatio = 8;

}  // namespace

MirrorWriter::MirrorWriter(const Plan& plan, std::uint32_t rank) : epoch_(plan.epoch) {
  for (const std::uint32_t owner : plan.leaf_owners) {
    is_own_leaf_.push_back(owner == rank ? 1 : 0);
  }
}

std::optional<ExtendMirror> MirrorWriter::poll_message(const LeafLog& log, std::uint64_t round,
                                                       Clock::time_point now) {
  ++new_round_count_;
  if (now < due_time_) {
    return std::nullopt;
  }
  due_time_ = now + kMinMessageInterval;
  const std::uint64_t max_round_count = kMaxSpeedRatio * std::exchange(new_round_count_, 0);
  ExtendMirror message{epoch_, log.get_leaf_count(), log.get_first_round(), 0, {}};
  if (log.is_recording()) {
    const std::uint64_t start_round = std::max(end_round_, log.get_first_round());
    message.end_round = end_round_ = std::min(round + 1, start_round + max_round_count);
    message.parcels = log.collect_parcels(start_round, end_round_, is_own_leaf_);
  }
  return message;
}

}  // namespace spray::cluster
