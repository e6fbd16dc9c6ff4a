#pragma once

#include <cmath>
#include <limits>

#include "transport/nic_context.hpp"

namespace spray::transport {

// std::max(`value`, 0) without a branch, which the sign of an excess delay would often mispredict.
inline float compute_positive_part(float value) { return (value + std::abs(value)) / 2; }

// The entropy labels of one connection in one plane that have no packet in flight. They are reused
// in the order in which their last packets arrived. A label keeps its path, so each link gets
// packets at the rate at which it delivers them, and its queue depends only on its label count.
// Replacing slow labels by copies of fast ones makes the queues equal. Delays are in picoseconds.
class LabelQueue {
 public:
  // The outcome of one packet.
  struct Sample {
    std::uint16_t label;
    Picoseconds send_time;
    float delay;      // In queues.
    float hold_time;  // From its arrival to that of the last member in the same ACK.
    bool is_trimmed;
  };

  std::uint16_t take_label(NicContext& nic, Picoseconds now);
  // Queues `sample.label` or its replacement. The label of a lost packet never returns.
  void return_label(NicContext& nic, const Sample& sample);

  // `label` lost a packet, and its copies are dropped. It may hash to a dead link, so it is probed,
  // and returns when that link is repaired.
  void retire_label(const Profile& profile, std::uint16_t label);
  // Call before retire_label. Other labels can share the link of `lost_label`, and a new one finds
  // it empty and is copied. So the queue drops half of its labels, and creates only copies.
  void freeze_labels(std::uint16_t lost_label);
  void unfreeze_labels() { frozen_parity_ = kNotFrozen; }
  // Call at most once in Profile::probe_interval.
  void probe_retired_labels(NicContext& nic, NicId peer, std::uint32_t plane, std::uint8_t flags,
                            Picoseconds now);
  void handle_probe_reply(std::uint16_t label);

  [[nodiscard]] float get_mean_delay() const { return mean_delay_; }
  [[nodiscard]] std::size_t get_memory_size() const {
    return entries_.get_memory_size() + retired_labels_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(entries_, last_send_time_, packet_interval_, mean_delay_, mean_hold_time_,
            average_gain_, replacement_credit_, fastest_delay_, fastest_label_, frozen_parity_,
            lost_label_, returned_label_, retired_labels_);
  }

 private:
  static constexpr std::uint8_t kNotFrozen = 2;
  static constexpr float kNoDelay = std::numeric_limits<float>::infinity();

  // A label, and above it the time of its ACK without a hold time: 48 bits of 1,024 ps, which wrap.
  struct Entry {
    static constexpr int kTimeShift = 6;

    [[nodiscard]] static Entry encode(Picoseconds time, std::uint16_t label) {
      return {(static_cast<std::uint64_t>(time.count()) << kTimeShift & ~std::uint64_t{0xffff}) |
              label};
    }
    [[nodiscard]] std::uint16_t get_label() const { return static_cast<std::uint16_t>(bits); }
    [[nodiscard]] float compute_age(Picoseconds now) const {
      return static_cast<float>(static_cast<std::int64_t>(encode(now, 0).bits - bits) >>
                                kTimeShift);
    }
    [[nodiscard]] bool is_after(Entry other) const {
      return static_cast<std::int64_t>(bits - other.bits) > 0;
    }

    std::uint64_t bits;
  };

  struct RetiredLabel {
    std::uint16_t label;
    std::uint16_t probe_count;  // Saturates at 2.
  };

  std::uint16_t create_label(NicContext& nic);
  [[nodiscard]] bool is_dropped(std::uint16_t label) const {
    return label == lost_label_ || (label & 1U) == frozen_parity_;
  }
  void insert_entry(Entry entry);
  [[nodiscard]] std::size_t compute_max_retired_count(const Profile& profile) const;

  RingQueue<Entry> entries_;  // Oldest first.
  Picoseconds last_send_time_ = kNever;
  // Moving averages.
  float packet_interval_ = 0;
  float mean_delay_ = 0;
  float mean_hold_time_ = 0;
  float average_gain_ = 1;  // Of the last two; falls with the first samples.
  float replacement_credit_ = 0.5F;
  // The best recent sample, or kNoDelay once its label is copied or lost.
  float fastest_delay_ = kNoDelay;
  std::uint16_t fastest_label_ = 0;
  std::uint8_t frozen_parity_ = kNotFrozen;  // Of the labels that are dropped.
  std::uint32_t lost_label_ = kNoIndex;      // The latest; its copies in flight do not return.
  std::uint32_t returned_label_ = kNoIndex;  // The latest.
  FlatArray<RetiredLabel> retired_labels_;
};

}  // namespace spray::transport
