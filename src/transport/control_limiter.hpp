#pragma once

#include "base/flat_map.hpp"
#include "transport/nic_context.hpp"

namespace spray::transport {

// Shares the backlogged ports of a degraded NIC among its peers. A port is a FIFO, which would fill
// with the repeats for some peers while others time out.
class ControlLimiter {
 public:
  // Returns the planes on which the control packet `header` is sent, or 0 if it is dropped.
  [[nodiscard]] PlaneMask admit_packet(const NicContext& nic, const PacketHeader& header,
                                       Picoseconds now) {
    const Picoseconds max_backlog =
        header.kind == PacketKind::kAck ? nic.profile->loss_deadline : nic.profile->probe_interval;
    const PlaneMask planes = nic.ports.find_ready_ports(header.plane_mask, now, max_backlog).planes;
    return planes == header.plane_mask ? planes : admit_behind_backlog(nic, header, planes, now);
  }

  [[nodiscard]] std::size_t get_memory_size() const { return departures_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(departures_);
  }

 private:
  // By PacketKind and priority: from when the next packet is admitted behind a backlog.
  using Departures =
      std::array<std::array<Picoseconds, 2>, static_cast<std::size_t>(PacketKind::kProbeReply) + 1>;

  [[gnu::noinline]] PlaneMask admit_behind_backlog(const NicContext& nic,
                                                   const PacketHeader& header,
                                                   PlaneMask ready_planes, Picoseconds now);

  FlatMap<Departures> departures_;  // By peer.
};

}  // namespace spray::transport
