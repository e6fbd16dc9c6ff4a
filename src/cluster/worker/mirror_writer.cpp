#include "cluster/worker/mirror_writer.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

namespace spray::cluster {
namespace {

// An epoch has new groups of leaves, so its mirrors start again at the checkpoint. They advance at
// most this many times as fast as the rounds, which their transfer would otherwise delay.
constexpr std::uint64_t kMaxSpeedRatio = 8;

}  // namespace

MirrorWriter::MirrorWriter(const Plan& plan, std::uint32_t rank)
    : epoch_(plan.epoch),
      // The holder also has its own log, and a message twice while it decodes it.
      max_size_(plan.mirrors_logs ? plan.get_owner(plan.get_mirror_rank(rank)).buffer_size / 2
                                  : 0) {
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
  if (message.first_round != std::exchange(first_round_, message.first_round)) {
    is_full_ = false;
    while (!round_sizes_.empty() && end_round_ - round_sizes_.size() < first_round_) {
      size_ -= round_sizes_.front();
      round_sizes_.pop_front();
    }
  }
  if (!log.is_recording()) {
    return message;
  }
  end_round_ = std::max(end_round_, first_round_);
  const std::uint64_t max_end_round = std::min(round + 1, end_round_ + max_round_count);
  while (!is_full_ && end_round_ < max_end_round) {
    std::vector<LoggedParcel> parcels =
        log.collect_parcels(end_round_, end_round_ + 1, is_own_leaf_);
    std::uint64_t round_size = 0;
    for (const LoggedParcel& parcel : parcels) {
      round_size += sizeof(parcel) + parcel.contents.size();
    }
    is_full_ = round_size > max_size_ - size_;
    if (!is_full_) {
      size_ += round_sizes_.emplace_back(round_size);
      std::ranges::move(parcels, std::back_inserter(message.parcels));
      ++end_round_;
    }
  }
  message.end_round = end_round_;
  return message;
}

}  // namespace spray::cluster
