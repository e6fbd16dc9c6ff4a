#include "transport/recovery/backlog_detector.hpp"

#include <bit>
#include <utility>

#include "base/hash.hpp"
#include "transport/bits.hpp"

namespace spray::transport {

bool BacklogDetector::record_arrival(const Profile& profile, NicId source, std::uint32_t plane,
                                     Picoseconds now) {
  constexpr std::int64_t kMinScore = 32;
  // The staggered probes of a few senders are evenly spaced too.
  constexpr int kMinSourceCount = 6;
  // A shorter backlog is gone within two intervals of a silent connection's probes.
  constexpr std::int64_t kMinTrainsPerTimeout = 64;
  // Data does not show a repair here. If the link is still slow, the probes then form a new train.
  constexpr std::int64_t kValidTimeoutCount = 4;
  // Between two packets of a train. Data has the lowest priority.
  constexpr std::int64_t kMaxDataPacketCount = 2;
  ports_.resize(profile.plane_count);
  Port& port = ports_[plane];
  const Picoseconds gap = now - std::exchange(port.arrival_time, now);
  if (gap < port.header_time / 2) {
    port.expiry_time = now;
  }
  const Picoseconds tolerance = port.gap / 4;
  const bool is_back_to_back = gap <= port.gap + tolerance;
  port.score = std::min(port.score + (is_back_to_back ? 2 : -1), 2 * kMinScore);
  const bool was_idle =
      gap / (profile.packet_time / profile.header_time) / kMaxDataPacketCount > port.gap;
  if (gap < port.gap - tolerance || gap < profile.header_time / 2 || was_idle || port.score < 0) {
    port.gap = gap;
    port.train_start_time = now;
    port.score = 0;
    port.source_bits = 0;
  } else if (is_back_to_back) {
    port.gap += (gap - port.gap) / 8;
    port.source_bits |= std::uint64_t{1} << (mix_bits(source) % 64);
  }
  if (port.score < kMinScore || std::popcount(port.source_bits) < kMinSourceCount ||
      now - port.train_start_time < profile.config.timeout / kMinTrainsPerTimeout) {
    return false;
  }
  port.header_time = port.gap;
  port.expiry_time = now + kValidTimeoutCount * profile.config.timeout;
  return true;
}

Picoseconds BacklogDetector::find_header_time(PlaneMask planes, Picoseconds now) const {
  Picoseconds header_time{0};
  bool has_fast_plane = false;
  visit_planes(planes, [&](std::uint32_t plane) {
    has_fast_plane = has_fast_plane || ports_[plane].expiry_time <= now;
    header_time = std::max(header_time, ports_[plane].header_time);
  });
  return has_fast_plane ? Picoseconds{0} : header_time;
}

}  // namespace spray::transport
