#pragma once

#include "host/udp/protocol_clock.hpp"
#include "transport/endpoint.hpp"

namespace spray::udp {

// Infers from a peer's packets that it lacks the acknowledgement of data that is placed here. A
// closing endpoint keeps answering such a peer, whose write would otherwise time out.
class AcknowledgementWait {
 public:
  // Takes each packet of the peer, before `endpoint` does.
  void record_packet(const transport::Endpoint& endpoint, const transport::PacketHeader& header,
                     std::uint32_t member_index, WallTime now);

  // If no further request arrives by this time, the peer has its acknowledgement or has given up.
  // Returns WallTime::min() if it has not asked for one.
  [[nodiscard]] WallTime compute_end_time(WallTime::duration timeout) const;

 private:
  void record_cumulative_sequence(std::uint32_t incarnation, std::uint32_t sequence, WallTime now);
  void restart_wait(WallTime now);
  [[nodiscard]] bool is_oldest_packet_placed(const transport::Endpoint& endpoint, NicId peer) const;

  // The oldest packet that is unacknowledged at the peer, as of its latest data or query.
  std::uint32_t incarnation_ = 0;
  std::uint32_t sequence_ = 0;
  WallTime start_time_;                   // That packet was placed or reported at about this time.
  std::optional<WallTime> request_time_;  // Of the latest query or probe since then.
};

}  // namespace spray::udp
