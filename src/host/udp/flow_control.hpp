#pragma once

#include "host/udp/admission_queue.hpp"
#include "host/udp/peer_table.hpp"
#include "host/udp/plane_sockets.hpp"
#include "host/udp/window_limiter.hpp"

namespace spray::udp {

// Joins an endpoint's AdmissionQueue to the WindowLimiters of its peers, by notices.
class FlowControl {
 public:
  // The arguments must outlive this object.
  FlowControl(const PlaneSockets& sockets, PeerTable& peers, transport::Endpoint& endpoint,
              const transport::TransportConfig& config);

  void record_data(const transport::PacketHeader& header, std::uint32_t plane, std::size_t size);
  // Follows the endpoint's handling of a query. A full queue passes queries and drops data, so a
  // sender of which only queries arrive waits for a turn too, while other senders' data arrives.
  void record_query(const transport::PacketHeader& header, std::uint32_t plane, Picoseconds now,
                    WallTime wall_time);
  void handle_notice(NicId source, const Notice& notice, Picoseconds now);

  // Whether to drop a control packet that arrived at `arrival_time`. An answer costs many times a
  // read, so thousands of senders' queries and probes could sustain the queue that causes them.
  [[nodiscard]] bool is_stale_request(const transport::PacketHeader& header,
                                      std::chrono::nanoseconds arrival_time) const;
  // The same, for a RouteProbe.
  [[nodiscard]] bool is_stale_datagram(std::chrono::nanoseconds arrival_time) const;
  // Follows each such drop. A few times in a timeout, it tells `source` that this end is running.
  void send_keepalive(NicId source, std::uint32_t plane, WallTime now);

  // Pauses and admits senders. Follows each round of receive calls, and precedes its ACKs.
  void finish_round(Picoseconds now);

  [[nodiscard]] Picoseconds get_next_deadline() const {
    return std::min(admission_queue_.get_next_deadline(), window_limiter_.get_next_deadline());
  }
  [[nodiscard]] std::size_t get_admitted_count() const {
    return admission_queue_.get_admitted_count();
  }
  [[nodiscard]] WindowLimiter& get_window_limiter() { return window_limiter_; }

 private:
  void record_demand(const transport::PacketHeader& header, std::uint32_t plane, std::size_t size);
  void send_command(const FlowCommand& command);

  const PlaneSockets& sockets_;
  PeerTable& peers_;
  transport::Endpoint& endpoint_;
  WallTime::duration keepalive_interval_;
  WallTime::duration max_data_wait_;
  WallTime last_data_time_ = WallTime::min();  // Of any sender.
  AdmissionQueue admission_queue_;
  WindowLimiter window_limiter_;
  std::vector<NicId> data_sources_;  // Of this round.
};

}  // namespace spray::udp
