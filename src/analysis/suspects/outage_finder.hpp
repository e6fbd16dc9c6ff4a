#pragma once

#include <cstdint>
#include <vector>

#include "analysis/suspects/delivery_log.hpp"

namespace spray::report {

// A component that delivered next to none of the packets that were sent through it in `span`.
struct Outage {
  std::vector<std::uint32_t> candidates;  // As those of an EventSource.
  TimeSpan span;
};

// Finds the outages that span several planes: of a NIC or a host, or of the switches or links with
// the same coordinates. The losses that senders declare cannot tell those from congestion, which
// also strikes all planes alike. `declared_losses` has the routes of every kind of loss.
std::vector<Outage> find_multi_plane_outages(const ComponentIndex& components,
                                             const DeliveryLog& log,
                                             const RouteIndex& declared_losses, std::uint32_t mtu);

}  // namespace spray::report
