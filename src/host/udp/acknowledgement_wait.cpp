#include "host/udp/acknowledgement_wait.hpp"

#include <algorithm>

namespace spray::udp {
namespace {

// A sender pauses for about 70 ms between its first queries and its probes, and longer under load.
constexpr WallTime::duration kMinQuietTime = std::chrono::milliseconds{250};

bool is_queried_stripe_placed(const transport::Endpoint& endpoint,
                              const transport::PacketHeader& query) {
  const std::uint32_t member_count = std::min(query.query.member_count, transport::kMaxStripeSize);
  for (std::uint32_t index = 0; index < member_count; ++index) {
    if (!endpoint.is_placed(query, index)) {
      return false;
    }
  }
  return true;
}

}  // namespace

// With an `unacknowledged_count` of 0, the oldest packet can be any member of the stripe.
void AcknowledgementWait::record_packet(const transport::Endpoint& endpoint,
                                        const transport::PacketHeader& header,
                                        std::uint32_t member_index, WallTime now) {
  if (header.kind == transport::PacketKind::kData) {
    const std::uint32_t unacknowledged_count = header.data.unacknowledged_count;
    record_cumulative_sequence(header.incarnation, header.sequence - unacknowledged_count, now);
    if (unacknowledged_count == 0 && !endpoint.is_placed(header, member_index)) {
      restart_wait(now);
    }
  } else if (header.kind == transport::PacketKind::kQuery) {
    const std::uint32_t unacknowledged_count = header.query.unacknowledged_count;
    record_cumulative_sequence(header.incarnation, header.sequence - unacknowledged_count, now);
    if (unacknowledged_count == 0 ? is_queried_stripe_placed(endpoint, header)
                                  : is_oldest_packet_placed(endpoint, header.source)) {
      request_time_ = now;
    } else {
      restart_wait(now);
    }
  } else if (header.kind == transport::PacketKind::kProbe &&
             (header.flags & transport::HeaderFlags::kRequestsCopies) != 0 &&
             is_oldest_packet_placed(endpoint, header.source)) {
    request_time_ = now;  // A probe without that flag tests a path, and waits for no ACK.
  }
}

// A peer's probes are at most 3/4 of its stall time and 3/32 of its timeout apart. The quiet time
// allows for the loss of one, and for a delay of the peer's thread.
WallTime AcknowledgementWait::compute_end_time(WallTime::duration timeout) const {
  if (!request_time_) {
    return WallTime::min();
  }
  const WallTime::duration quiet_time =
      std::max(kMinQuietTime, std::min(4 * (*request_time_ - start_time_), timeout / 4));
  return std::min(*request_time_ + quiet_time, start_time_ + timeout);
}

void AcknowledgementWait::record_cumulative_sequence(std::uint32_t incarnation,
                                                     std::uint32_t sequence, WallTime now) {
  if (incarnation != incarnation_ || sequence != sequence_) {
    incarnation_ = incarnation;
    sequence_ = sequence;
    restart_wait(now);
  }
}

void AcknowledgementWait::restart_wait(WallTime now) {
  start_time_ = now;
  request_time_.reset();
}

bool AcknowledgementWait::is_oldest_packet_placed(const transport::Endpoint& endpoint,
                                                  NicId peer) const {
  transport::PacketHeader header{};
  header.source = peer;
  header.incarnation = incarnation_;
  header.sequence = sequence_;
  return endpoint.is_placed(header, 0);
}

}  // namespace spray::udp
