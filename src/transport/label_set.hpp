#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// The entropy labels of one connection in one plane, served in weighted round robin. A label always
// hashes to the same path, so the load on each link is periodic, and weights that follow the
// labels' queueing delays make it equal. Times are in picoseconds.
class LabelSet {
 public:
  // The set grows to one label for each packet in Profile::label_cycle_time.
  std::uint16_t take_label(NicContext& nic);
  // Call once in Profile::label_cycle_time, with the time since the previous call.
  void start_cycle(float elapsed_time);

  void record_delay(NicContext& nic, std::uint16_t label, float delay, bool is_trimmed);
  // Returns whether `label` was in the set.
  bool replace_label(NicContext& nic, std::uint16_t label);
  void replace_slowest_label(NicContext& nic);

  // Replaces `label`, which lost a packet, unless it is no longer in the set. It may hash to a dead
  // link, so it is probed, and returns when that link is repaired.
  void retire_label(NicContext& nic, std::uint16_t label);
  // Call at most once in Profile::probe_interval.
  void probe_retired_labels(NicContext& nic, NicId peer, std::uint32_t plane, Picoseconds now);
  void handle_probe_reply(std::uint16_t label);

  // Whether the plane skips this slot, as it does in at least `idle_share` of the calls.
  bool take_idle_slot(const Profile& profile, float idle_share);

  [[nodiscard]] float get_mean_delay() const { return mean_delay_; }
  [[nodiscard]] std::size_t get_memory_size() const {
    return entries_.get_memory_size() + retired_labels_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(entries_, retired_labels_, virtual_time_, packet_interval_, mean_delay_,
            mean_idle_share_, idle_credit_, cycle_packet_count_);
  }

 private:
  // Virtual time is in rounds: a label of weight 1 has an `interval` of 1.
  struct Entry {
    float due_time;
    float interval;
    std::uint16_t label;
  };

  struct RetiredLabel {
    std::uint16_t label;
    std::uint16_t probe_count;  // Saturates at 2.
  };

  FlatArray<Entry> entries_;
  FlatArray<RetiredLabel> retired_labels_;
  float virtual_time_ = 0;
  float packet_interval_ = 0;  // Mean over the last cycle.
  float mean_delay_ = 0;
  float mean_idle_share_ = 0;
  float idle_credit_ = 0;
  std::uint32_t cycle_packet_count_ = 0;
};

}  // namespace spray::transport
