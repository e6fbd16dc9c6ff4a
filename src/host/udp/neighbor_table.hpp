#pragma once

#include "host/udp/socket_address.hpp"

namespace spray::udp {

enum class NeighborState : std::uint8_t {
  kUsable,     // Also if the route needs no neighbor, or the lookup fails.
  kAbsent,     // The next datagram starts a resolution.
  kResolving,  // The kernel awaits an ARP or NDP reply, and queues the datagrams meanwhile.
};

// The state of the next hop from the local address `source` to `destination`.
[[nodiscard]] NeighborState read_neighbor_state(const IpAddress& source,
                                                const IpAddress& destination);

}  // namespace spray::udp
