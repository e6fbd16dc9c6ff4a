#pragma once

#include "transport/congestion/dcqcn_rate.hpp"
#include "transport/congestion/dctcp_window.hpp"
#include "transport/congestion/grant_controller.hpp"
#include "transport/congestion/host_window.hpp"
#include "transport/congestion/nscc_window.hpp"
#include "transport/policy_variant.hpp"

namespace spray::transport {

// Decides how fast each connection of one NIC sends. ControllerDefaults has the interface.
using CongestionController = PolicyVariant<GrantController, HostController, NsccController,
                                           DcqcnController, DctcpController>;

}  // namespace spray::transport
