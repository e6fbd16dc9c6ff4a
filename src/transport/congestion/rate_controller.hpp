#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/profile.hpp"

namespace spray::transport {

// The feedback loop of one bottleneck, whose flows are paced at their shares of its nominal
// capacity times one multiple. The multiple rises while flows that use their shares leave capacity
// idle, and falls on an excess load, a long queue or drops (journal/rate-grants.md).
class RateController {
 public:
  struct Bottleneck {
    float capacity;  // Wire bytes a picosecond.
    std::uint32_t flow_count;
    float equal_multiple;  // Below this, the NIC has less than an equal share of the fabric.
    float max_multiple;
  };

  // Traffic starts after an idle period.
  void restart(Picoseconds now) {
    sample_ = {.start_time = now};
    multiple_ = base_multiple_ = std::min(base_multiple_, 1.0F);
    is_limiting_ = true;
    mean_short_write_load_ = mean_chained_load_ = 0;
  }

  // `is_limited`: the stripe's flow would have sent it earlier without the pacing.
  void record_stripe(float wire_size, bool is_limited) {
    sample_.offered_size += wire_size;
    sample_.limited_size += is_limited ? wire_size : 0;
    ++sample_.stripe_count;
  }
  // That stripe had no share, and its whole write takes less than a round trip.
  void record_short_write(float wire_size) { sample_.short_write_size += wire_size; }
  // That stripe belongs to a chain, which keeps its share over its pauses.
  void record_chained_write(float wire_size) { sample_.chained_size += wire_size; }
  // `marked_count` and `dropped_count` are disjoint parts of `packet_count`.
  void record_outcomes(std::uint32_t packet_count, std::uint32_t marked_count,
                       std::uint32_t dropped_count) {
    sample_.packet_count += packet_count;
    sample_.marked_count += marked_count;
    sample_.dropped_count += dropped_count;
  }

  [[nodiscard]] bool is_update_due(const Profile& profile, Picoseconds now) const {
    constexpr std::uint32_t kMinPacketCount = 32;
    return 2 * (now - sample_.start_time) >= profile.round_trip &&
           sample_.packet_count >= kMinPacketCount;
  }
  // Requires is_update_due().
  [[gnu::noinline]] void update_multiple(const Profile& profile, const Bottleneck& bottleneck,
                                         Picoseconds now);

  [[nodiscard]] float get_multiple() const { return multiple_; }
  // The rate that the flows would have without the pacing, as a part of `line_rate`.
  [[nodiscard]] float estimate_demand(float line_rate) const {
    return is_limiting_ ? 1 : std::min(smoothed_rate_ / line_rate, 1.0F);
  }

 private:
  struct Sample {
    Picoseconds start_time{0};
    float offered_size = 0;
    float limited_size = 0;
    float short_write_size = 0;
    float chained_size = 0;
    std::uint32_t stripe_count = 0;
    std::uint32_t packet_count = 0;
    std::uint32_t marked_count = 0;
    std::uint32_t dropped_count = 0;
  };

  [[nodiscard]] float estimate_paused_load(float load, float round_trip_count);
  [[nodiscard]] float limit_multiple(const Bottleneck& bottleneck, bool has_short_writes,
                                     float response_share);

  Sample sample_;
  float multiple_ = 1;
  float base_multiple_ = 1;  // Before the reduction that drains the queue.
  float smoothed_rate_ = 0;
  float mean_short_write_load_ = 0;
  float mean_chained_load_ = 0;
  float mean_flow_count_ = 0;  // Over a response time.
  bool is_limiting_ = true;    // Most of the latest sample was limited.
};

}  // namespace spray::transport
