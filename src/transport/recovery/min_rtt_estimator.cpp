#include "transport/recovery/min_rtt_estimator.hpp"

#include <cmath>

namespace spray::transport {
namespace {

// The samples between two measurements double within this range.
constexpr std::uint32_t kMinProbeInterval = 64;
constexpr std::uint32_t kMaxProbeInterval = 4096;
// Measurements over which an estimate is averaged.
constexpr std::uint32_t kAveragedMeasurementCount = 4;

// A data packet is serialized at four ports. A probe is not, but waits for up to one data packet at
// each of eight ports. Its RTT therefore differs from min_rtt by at most this.
float compute_rtt_tolerance(const Profile& profile) {
  return 4 * static_cast<float>(profile.packet_time.count());
}

float get_nominal_rtt(const Profile& profile, Distance distance) {
  return static_cast<float>(profile.get_base_round_trip(distance).count());
}

}  // namespace

MinRttEstimator::MinRttEstimator(const Profile& profile)
    : mean_min_rtts_{get_nominal_rtt(profile, Distance::kLeaf),
                     get_nominal_rtt(profile, Distance::kPod),
                     get_nominal_rtt(profile, Distance::kFabric)} {}

void MinRttEstimator::start_measurement(NicContext& nic, PeerRtt& peer, const Sample& sample,
                                        Picoseconds now) {
  const Profile& profile = *nic.profile;
  float& mean_min_rtt = mean_min_rtts_[static_cast<std::size_t>(sample.distance)];
  const float min_rtt = get_min_rtt(peer, sample.distance);
  const float tolerance = compute_rtt_tolerance(profile);
  const bool is_first_sample = probe_interval_ == 0;
  samples_until_probe_ = probe_interval_ =
      std::clamp(2 * probe_interval_, kMinProbeInterval, kMaxProbeInterval);
  if (!profile.is_fabric() || std::abs(sample.rtt - min_rtt) <= tolerance) {
    return;
  }
  // Until the reply, the NIC's first sample is the best estimate. So is one that refutes it.
  if (is_first_sample || 2 * sample.rtt < min_rtt) {
    mean_min_rtt = std::max(sample.rtt - tolerance, sample.rtt / 2);
    measurement_counts_[static_cast<std::size_t>(sample.distance)] = 0;
    peer = {};
  }
  if (sample.rtt < get_nominal_rtt(profile, sample.distance)) {
    return;
  }
  probe_time_ = now;
  probed_peer_ = sample.peer;
  sample_rtt_ = CompactNumber::encode(sample.rtt);
  const PlaneMask planes = nic.ports.take_in_rotation(sample.planes, kMaxStripeSize);
  awaited_reply_count_ = static_cast<std::uint16_t>((count_bits(planes) + 1) / 2);
  nic.queue_probe(sample.peer, planes, nic.draw_label(), now);
}

void MinRttEstimator::handle_probe_reply(const NicContext& nic, PeerRtt& peer, Distance distance,
                                         const PacketHeader& reply, Picoseconds now) {
  if (reply.source != probed_peer_ || reply.probe.send_time_ps != probe_time_.count() ||
      awaited_reply_count_ == 0) {
    return;
  }
  // A probe passes the queues, so one that is much slower than the data has had a slower route.
  if (--awaited_reply_count_ != 0 ||
      static_cast<float>((now - probe_time_).count()) > 2 * sample_rtt_.decode()) {
    return;
  }
  const Profile& profile = *nic.profile;
  const float tolerance = compute_rtt_tolerance(profile);
  const float nominal_rtt = get_nominal_rtt(profile, distance);
  const auto probe_rtt = static_cast<float>((now - probe_time_).count());
  const float min_rtt = std::abs(probe_rtt - nominal_rtt) <= tolerance ? nominal_rtt : probe_rtt;

  std::uint32_t& count = measurement_counts_[static_cast<std::size_t>(distance)];
  count = std::min(count + 1, kAveragedMeasurementCount);
  float& mean_min_rtt = mean_min_rtts_[static_cast<std::size_t>(distance)];
  mean_min_rtt += (min_rtt - mean_min_rtt) / static_cast<float>(count);
  // A small difference comes from the spine that was drawn. A large one is a change of the path.
  const float estimate = get_min_rtt(peer, distance);
  if (std::abs(min_rtt - estimate) <= estimate / kAveragedMeasurementCount) {
    peer.min_rtt =
        CompactNumber::encode(estimate + (min_rtt - estimate) / kAveragedMeasurementCount);
  } else {
    peer.min_rtt = CompactNumber::encode(min_rtt);
  }
}

}  // namespace spray::transport
