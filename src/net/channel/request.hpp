#pragma once

#include <stop_token>

#include "net/channel/network.hpp"

namespace spray::cluster {

// Sends `request` on a new connection and returns the first reply. Throws RunError if the
// connection fails, or at `deadline`, or when `stop_token` is triggered.
Bytes send_request(Network& network, const Address& address, const Liveness& liveness,
                   Bytes request, Clock::time_point deadline, const std::stop_token& stop_token);

}  // namespace spray::cluster
