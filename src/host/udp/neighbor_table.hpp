#pragma once

#include "host/udp/socket_address.hpp"

namespace spray::udp {

// Returns whether the kernel awaits an ARP or NDP reply from `address` on `interface_index`, and
// therefore queues the datagrams to it. Returns false if the lookup fails.
[[nodiscard]] bool is_neighbor_unresolved(std::uint32_t interface_index, const IpAddress& address);

}  // namespace spray::udp
