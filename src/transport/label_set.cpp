#include "transport/label_set.hpp"

#include "transport/congestion_feedback.hpp"

namespace spray::transport {
namespace {

constexpr std::size_t kMinLabelCount = 4;
constexpr std::size_t kMaxLabelCount = 256;

}  // namespace

std::uint16_t LabelSet::take_label(NicContext& nic) {
  const std::size_t target_count =
      std::clamp<std::size_t>(++cycle_packet_count_, kMinLabelCount, kMaxLabelCount);
  if (entries_.size() < target_count) {
    // Scaling keeps the due times evenly spaced, and the new label is the last of the round.
    const float scale = 1 - 1 / static_cast<float>(entries_.size() + 1);
    for (Entry& entry : entries_) {
      entry.due_time = virtual_time_ + scale * (entry.due_time - virtual_time_);
    }
    entries_.push_back({.due_time = virtual_time_ + 1, .interval = 1, .label = nic.draw_label()});
    return entries_.back().label;
  }
  Entry& entry = *std::ranges::min_element(entries_, {}, &Entry::due_time);
  virtual_time_ = entry.due_time;
  entry.due_time += entry.interval;
  return entry.label;
}

void LabelSet::start_cycle(float elapsed_time) {
  packet_interval_ = elapsed_time / static_cast<float>(std::max(cycle_packet_count_, 1U));
  // A larger set would respond more slowly. One cycle with few packets removes only a quarter.
  if (entries_.size() > std::max(2 * std::size_t{cycle_packet_count_}, kMinLabelCount)) {
    entries_.resize(entries_.size() - entries_.size() / 4);
  }
  cycle_packet_count_ = 0;
  // Normalizes the mean weight to 1 and the virtual time to 0.
  float weight_sum = 0;
  for (const Entry& entry : entries_) {
    weight_sum += 1 / entry.interval;
  }
  for (Entry& entry : entries_) {
    const float mean_weight = weight_sum / static_cast<float>(entries_.size());
    entry.due_time = (entry.due_time - virtual_time_) * mean_weight;
    entry.interval *= mean_weight;
  }
  virtual_time_ = 0;
}

// A proportional-integral controller of the label's rate. With a proportional gain of 1, all labels
// of a link together remove its excess queue in one `response_time`.
void LabelSet::record_delay(NicContext& nic, std::uint16_t label, float delay, bool is_trimmed) {
  constexpr float kProportionalGain = 1.2F;
  constexpr float kIntegralGain = 0.2F;
  constexpr float kMinInterval = 0.25F;
  constexpr float kMaxInterval = 3;
  const Profile& profile = *nic.profile;
  const auto entry = std::ranges::find(entries_, label, &Entry::label);
  if (entry == entries_.end()) {
    return;
  }
  const auto label_count = static_cast<float>(entries_.size());
  const float round_time =
      std::max(convert_to_float(profile.label_cycle_time), packet_interval_ * label_count);
  const float response_time =
      std::max(convert_to_float(profile.round_trip) + mean_delay_, round_time);
  // The inverse of the label's sample count in `response_time`.
  const float sample_weight = round_time / response_time;
  const float error = std::clamp((delay - mean_delay_) / response_time, -0.5F, 1.0F);
  // The average covers a third of `response_time`, and at least ten samples.
  mean_delay_ += std::min(3 * sample_weight / label_count, 0.1F) * (delay - mean_delay_);

  entry->due_time += kProportionalGain * error * entry->interval;
  entry->interval =
      std::max(entry->interval * (1 + kIntegralGain * sample_weight * error), kMinInterval);
  // The delay of a full queue does not show the overload, but the share of trimmed packets does.
  if (entry->interval > kMaxInterval || (is_trimmed && nic.draw_fraction() < sample_weight)) {
    replace_label(nic, label);
  }
}

bool LabelSet::replace_label(NicContext& nic, std::uint16_t label) {
  const auto entry = std::ranges::find(entries_, label, &Entry::label);
  if (entry != entries_.end()) {
    entry->label = nic.draw_label();
    entry->interval = 1;
  }
  return entry != entries_.end();
}

void LabelSet::retire_label(NicContext& nic, std::uint16_t label) {
  // The limit keeps the probes below a quarter of the data packets.
  if (replace_label(nic, label) && retired_labels_.size() < entries_.size() / 4) {
    retired_labels_.push_back({.label = label, .probe_count = 0});
  }
}

void LabelSet::probe_retired_labels(NicContext& nic, NicId peer, std::uint32_t plane,
                                    Picoseconds now) {
  retired_labels_.resize(std::min(retired_labels_.size(), entries_.size() / 4));
  for (RetiredLabel& retired : retired_labels_) {
    retired.probe_count = retired.probe_count == 0 ? 1 : 2;
    if ((nic.up_planes >> plane & 1) != 0) {
      nic.queue_probe(peer, PlaneMask{1} << plane, retired.label, now);
    }
  }
}

void LabelSet::handle_probe_reply(std::uint16_t label) {
  const auto retired = std::ranges::find(retired_labels_, label, &RetiredLabel::label);
  if (retired == retired_labels_.end()) {
    return;
  }
  // A path that answers its first probe was lossy or congested, and its label does not return.
  if (retired->probe_count > 1) {
    Entry& entry = *std::ranges::max_element(entries_, {}, &Entry::interval);
    entry.label = label;
    entry.interval = 1;
  }
  retired_labels_.erase(retired);
}

bool LabelSet::take_idle_slot(const Profile& profile, float idle_share) {
  constexpr float kAveragedRoundTripCount = 8;
  constexpr float kMaxSlowGain = 8;
  const float round_trip = convert_to_float(profile.round_trip);
  const float slots_per_round_trip = (round_trip + mean_delay_) *
                                     static_cast<float>(entries_.size()) /
                                     convert_to_float(profile.label_cycle_time);
  mean_idle_share_ += (std::max(idle_share, kMinShare) - mean_idle_share_) /
                      (kAveragedRoundTripCount * std::max(slots_per_round_trip, 10.0F));
  // A queue that drains in a small part of a round trip overflows at a small `idle_share`. A higher
  // gain is stable only on the average over several round trips.
  const float slow_gain = std::min(round_trip / convert_to_float(profile.drain_time), kMaxSlowGain);
  idle_credit_ += 1 - (1 - idle_share) / (1 + slow_gain * mean_idle_share_);
  const bool is_idle = idle_credit_ >= 1;
  idle_credit_ -= is_idle ? 1 : 0;
  return is_idle;
}

void LabelSet::replace_slowest_label(NicContext& nic) {
  if (!entries_.empty()) {
    replace_label(nic, std::ranges::max(entries_, {}, &Entry::interval).label);
  }
}

}  // namespace spray::transport
