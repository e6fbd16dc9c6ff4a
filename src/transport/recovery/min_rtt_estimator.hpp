#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// A connection's part of a MinRttEstimator.
struct PeerRtt {
  CompactNumber min_rtt{};  // In picoseconds. Its bits are 0 until the peer has been probed.
};

// Measures min_rtt: the round trip of a full packet and its ACK without queueing, on the median
// route to a peer. The least RTT of the data would be that of the shortest cables, or would include
// a standing queue. Probes bypass the data queues, so they measure it at any load.
//
// The profile's round trip is the starting value. A peer that has not been probed has the mean of
// the probed ones with the same hop count. Times are in picoseconds.
class MinRttEstimator {
 public:
  explicit MinRttEstimator(const Profile& profile);

  // 0 on a host network, where probes have no priority.
  [[nodiscard]] float get_min_rtt(PeerRtt peer, Distance distance) const {
    return peer.min_rtt.bits != 0 ? peer.min_rtt.decode() : get_mean_min_rtt(distance);
  }
  [[nodiscard]] float get_mean_min_rtt(Distance distance) const {
    return mean_min_rtts_[static_cast<std::size_t>(distance)];
  }

  // The mean `rtt` of data packets that reached `peer`, and the `planes` that do.
  struct Sample {
    NicId peer;
    Distance distance;
    PlaneMask planes;
    float rtt;
  };
  // Returns whether start_measurement must take this sample.
  [[nodiscard]] bool count_sample(PeerRtt peer, Distance distance, float rtt) {
    return --samples_until_probe_ == 0 || 2 * rtt < get_min_rtt(peer, distance);
  }
  // Probes the peer unless `sample` confirms its min_rtt.
  [[gnu::noinline]] void start_measurement(NicContext& nic, PeerRtt& peer, const Sample& sample,
                                           Picoseconds now);
  // Ignores the replies to other probes than its own.
  void handle_probe_reply(const NicContext& nic, PeerRtt& peer, Distance distance,
                          const PacketHeader& reply, Picoseconds now);

 private:
  std::uint32_t samples_until_probe_ = 1;
  std::array<float, 3> mean_min_rtts_;  // By Distance.
  std::array<std::uint32_t, 3> measurement_counts_{};
  std::uint32_t probe_interval_ = 0;  // In samples; 0 until the first.
  Picoseconds probe_time_{0};
  NicId probed_peer_ = 0;
  std::uint16_t awaited_reply_count_ = 0;  // Up to the median reply.
  CompactNumber sample_rtt_{};             // That started the measurement.
};

}  // namespace spray::transport
