#pragma once

#include "transport/congestion_feedback.hpp"
#include "transport/packet.hpp"

namespace spray::transport {

// Estimates when a receiver will have placed all posted writes (journal/last-turns.md). Each of
// many senders has one ACK in many round trips, so no grant can make them end together.
class FinishEstimator {
 public:
  // A connection with more missing packets is not told the estimate.
  static constexpr std::uint32_t kMaxPacketCount = 8 * kMaxStripeSize;

  // `measure_backlog` returns the time that the missing packets take. It visits every connection,
  // so it is called again only after half of that time.
  template <typename Function>
  [[nodiscard]] Picoseconds estimate_remaining_time(Picoseconds min_interval,
                                                    Function measure_backlog, Picoseconds now) {
    if (now >= expiry_time_) {
      const Picoseconds backlog = measure_backlog();
      finish_time_ = now + backlog;
      expiry_time_ = now + std::max(backlog / 2, min_interval);
    }
    return std::max(finish_time_ - now, Picoseconds{0});
  }

 private:
  Picoseconds finish_time_{0};
  Picoseconds expiry_time_{0};
};

}  // namespace spray::transport
