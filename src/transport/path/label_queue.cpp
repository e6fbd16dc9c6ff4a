#include "transport/path/label_queue.hpp"

#include "transport/congestion_feedback.hpp"

namespace spray::transport {

// Copies alone would leave ever fewer distinct labels, and never find an unused link.
std::uint16_t LabelQueue::create_label(NicContext& nic) {
  constexpr float kRandomShare = 0.125F;
  const bool is_frozen = frozen_parity_ != kNotFrozen;
  if (fastest_delay_ < mean_delay_ && (is_frozen || nic.draw_fraction() >= kRandomShare)) {
    fastest_delay_ = kNoDelay;
    return fastest_label_;
  }
  if (is_frozen && !entries_.is_empty()) {
    return entries_[nic.draw_below(entries_.get_size())].get_label();
  }
  return is_frozen && returned_label_ != kNoIndex ? static_cast<std::uint16_t>(returned_label_)
                                                  : nic.draw_label();
}

void LabelQueue::insert_entry(Entry entry) {
  std::uint32_t index = entries_.get_size();
  entries_.append();
  for (; index > 0 && entries_[index - 1].is_after(entry); --index) {
    entries_[index] = entries_[index - 1];
  }
  entries_[index] = entry;
}

std::uint16_t LabelQueue::take_label(NicContext& nic, Picoseconds now) {
  constexpr float kIntervalGain = 0.125F;
  if (last_send_time_ != kNever) {
    const float interval = convert_to_float(
        std::clamp(now - last_send_time_, Picoseconds{1}, nic.profile->single_label_interval));
    packet_interval_ += (packet_interval_ == 0 ? 1 : kIntervalGain) * (interval - packet_interval_);
  }
  last_send_time_ = now;
  // The label of a packet that arrived earlier may still wait for the other members of its stripe.
  const float min_age = 0.75F * mean_hold_time_ + 0.5F * packet_interval_;
  if (entries_.is_empty() || entries_[0].compute_age(now) < min_age) {
    return create_label(nic);
  }
  const std::uint16_t label = entries_[0].get_label();
  entries_.pop_front();
  return label;
}

// With a replacement gain of 1, the labels of a link would remove its excess queue in a round trip.
void LabelQueue::return_label(NicContext& nic, const Sample& sample) {
  constexpr float kMinAverageGain = 0.15F;
  constexpr float kInitialGainDecay = 0.75F;
  constexpr float kReplacementGain = 0.6F;
  constexpr float kPostponementGain = 0.25F;
  // In packet times: the excess delay that is ignored, and the penalty on a sample for each later
  // one.
  constexpr float kTolerance = 1.5F;
  constexpr float kAgePenalty = 0.75F;
  if (is_dropped(sample.label)) {
    return;
  }
  if (sample.is_trimmed) {
    unfreeze_labels();
  }  // The labels have too few links.
  returned_label_ = sample.label;
  const Profile& profile = *nic.profile;
  const float packet_time = convert_to_float(profile.packet_time);
  const float gain = average_gain_;
  average_gain_ = std::max(kInitialGainDecay * gain, kMinAverageGain);
  mean_delay_ += gain * (sample.delay - mean_delay_);
  fastest_delay_ += kAgePenalty * packet_time;
  if (!sample.is_trimmed) {
    mean_hold_time_ += gain * (std::max(sample.hold_time, 1.0F) - mean_hold_time_);
    fastest_label_ = sample.delay < fastest_delay_ ? sample.label : fastest_label_;
    fastest_delay_ = std::min(sample.delay, fastest_delay_);
  }

  const float excess_delay = sample.delay - mean_delay_;
  replacement_credit_ += kReplacementGain *
                         compute_positive_part(excess_delay - kTolerance * packet_time) /
                         (convert_to_float(profile.round_trip) + sample.delay);
  std::uint16_t label = sample.label;
  if (sample.is_trimmed || replacement_credit_ >= 1) {
    replacement_credit_ -= replacement_credit_ >= 1 ? 1 : 0;
    label = create_label(nic);
  }
  // Packets that took no label from this queue return theirs too.
  if (static_cast<float>(entries_.get_size()) < profile.max_window) {
    const Picoseconds delay =
        convert_to_duration(std::max(sample.delay + kPostponementGain * excess_delay, 0.0F));
    insert_entry(Entry::encode(sample.send_time + profile.round_trip + delay, label));
  }
}

// Keeps the probes below about an eighth of the data packets.
std::size_t LabelQueue::compute_max_retired_count(const Profile& profile) const {
  const float packet_interval = std::max(packet_interval_, convert_to_float(profile.packet_time));
  return 1 +
         static_cast<std::size_t>(convert_to_float(profile.probe_interval) / packet_interval / 8);
}

void LabelQueue::freeze_labels(std::uint16_t lost_label) { frozen_parity_ = lost_label & 1U; }

void LabelQueue::retire_label(const Profile& profile, std::uint16_t label) {
  lost_label_ = label;
  returned_label_ = kNoIndex;
  if (is_dropped(fastest_label_)) {
    fastest_delay_ = kNoDelay;
  }
  for (std::uint32_t count = entries_.get_size(); count != 0; --count) {
    const Entry entry = entries_[0];
    entries_.pop_front();
    if (!is_dropped(entry.get_label())) {
      entries_.append() = entry;
    }
  }
  if (retired_labels_.size() < compute_max_retired_count(profile) &&
      std::ranges::find(retired_labels_, label, &RetiredLabel::label) == retired_labels_.end()) {
    retired_labels_.push_back({.label = label, .probe_count = 0});
  }
}

void LabelQueue::probe_retired_labels(NicContext& nic, NicId peer, std::uint32_t plane,
                                      std::uint8_t flags, Picoseconds now) {
  retired_labels_.resize(std::min(retired_labels_.size(), compute_max_retired_count(*nic.profile)));
  for (RetiredLabel& retired : retired_labels_) {
    retired.probe_count = retired.probe_count == 0 ? 1 : 2;
    if ((nic.up_planes >> plane & 1) != 0) {
      nic.queue_probe(peer, PlaneMask{1} << plane, retired.label, now).flags = flags;
    }
  }
}

void LabelQueue::handle_probe_reply(std::uint16_t label) {
  const auto retired = std::ranges::find(retired_labels_, label, &RetiredLabel::label);
  if (retired == retired_labels_.end()) {
    return;
  }
  // A path that answers its first probe was lossy or congested, and its label does not return.
  if (retired->probe_count > 1 && last_send_time_ != kNever) {
    unfreeze_labels();
    lost_label_ = kNoIndex;
    insert_entry(Entry::encode(last_send_time_, label));
  }
  retired_labels_.erase(retired);
}

}  // namespace spray::transport
