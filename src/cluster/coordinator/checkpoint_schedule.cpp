#include "cluster/coordinator/checkpoint_schedule.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {
namespace {

// A loss costs the detection timeout, the restore and up to one interval of repeated work.
constexpr Milliseconds kMinInterval = std::chrono::seconds{16};
// Every owner waits for a replay, which takes about a third of the time since the checkpoint.
constexpr Milliseconds kMinReplayInterval = std::chrono::seconds{8};

// Leaves move only at a checkpoint, and a run's first assignment rests on a short benchmark.
constexpr Milliseconds kFirstInterval = std::chrono::seconds{4};

// The pause is lost entirely. The transfers that follow it overlap the run and cost a part.
constexpr double kIntervalPerPause = 20.0;
constexpr double kIntervalPerDuration = 3.0;

constexpr double kSavedBytesPerSecond = 1200e6;

constexpr int kDegradedIntervalDivisor = 2;

}  // namespace

CheckpointSchedule::CheckpointSchedule(std::optional<Milliseconds> fixed_interval,
                                       std::uint64_t last_sequence)
    : fixed_interval_(fixed_interval),
      interval_(fixed_interval.value_or(kFirstInterval)),
      last_sequence_(last_sequence) {}

void CheckpointSchedule::predict_pause(std::uint64_t thread_memory_size) {
  if (!fixed_interval_ && !has_timed_checkpoint_) {
    const Seconds pause(static_cast<double>(thread_memory_size) / kSavedBytesPerSecond);
    interval_ = std::chrono::duration_cast<Clock::duration>(
        std::max<Seconds>(kFirstInterval, kIntervalPerPause * pause));
  }
}

void CheckpointSchedule::advance_due_time(Clock::time_point now) {
  if (!fixed_interval_) {
    due_time_ = std::min(due_time_, now + kFirstInterval);
  }
}

void CheckpointSchedule::start_epoch(const Plan& plan, bool is_degraded, Clock::time_point now) {
  outcome_.reset();
  min_interval_ = plan.recovers_locally || plan.logs_leaves ? kMinReplayInterval : kMinInterval;
  leaf_count_ = plan.leaf_owners.size();
  due_time_ = now + interval_ / (is_degraded ? kDegradedIntervalDivisor : 1);
}

std::optional<TakeCheckpoint> CheckpointSchedule::poll_request(Clock::time_point now) {
  if (outcome_ || now < due_time_ || fixed_interval_ == Milliseconds{0}) {
    return std::nullopt;
  }
  outcome_ = Outcome{};
  request_time_ = now;
  return TakeCheckpoint{++last_sequence_, {}};
}

void CheckpointSchedule::skip_sequences(std::uint64_t last_sequence) {
  last_sequence_ = std::max(last_sequence_, last_sequence);
}

void CheckpointSchedule::abandon_checkpoint() { outcome_.reset(); }

bool CheckpointSchedule::awaits_image(std::uint32_t leaf) const {
  return outcome_ && std::ranges::count(outcome_->images, leaf, &SavedImage::leaf) == 0;
}

bool CheckpointSchedule::is_conflicting(const CheckpointSaved& report) const {
  return outcome_ && outcome_->checkpoint.sequence == report.checkpoint.sequence &&
         outcome_->replay_point.history_checksum != report.replay_point.history_checksum;
}

std::optional<CheckpointSchedule::Outcome> CheckpointSchedule::add_report(CheckpointSaved report,
                                                                          Clock::time_point now) {
  if (!outcome_ || report.checkpoint.sequence != last_sequence_) {
    return std::nullopt;
  }
  outcome_->replay_point = report.replay_point;
  outcome_->checkpoint = std::move(report.checkpoint);
  outcome_->pause_seconds = std::max(outcome_->pause_seconds, report.pause_seconds);
  std::ranges::move(report.images, std::back_inserter(outcome_->images));
  if (outcome_->images.size() < leaf_count_) {
    return std::nullopt;
  }

  Outcome outcome = *std::exchange(outcome_, std::nullopt);
  std::ranges::sort(outcome.images, {}, &SavedImage::leaf);
  outcome.min_copy_count = SIZE_MAX;
  for (const SavedImage& image : outcome.images) {
    SPRAY_CHECK(image.leaf == outcome.checkpoint.image_checksums.size());
    outcome.checkpoint.image_checksums.push_back(image.checksum);
    outcome.min_copy_count = std::min(outcome.min_copy_count, image.holders.size());
  }
  outcome.duration_seconds = Seconds(now - request_time_).count();
  if (fixed_interval_) {
    due_time_ = now + interval_;
  } else {
    has_timed_checkpoint_ = true;
    interval_ = std::chrono::duration_cast<Clock::duration>(
        std::max<Seconds>({min_interval_, Seconds(kIntervalPerPause * outcome.pause_seconds),
                           Seconds(kIntervalPerDuration * outcome.duration_seconds)}));
    due_time_ = request_time_ + interval_;
  }
  return outcome;
}

}  // namespace spray::cluster
