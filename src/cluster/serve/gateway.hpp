#pragma once

#include <functional>
#include <memory>

#include "base/topology.hpp"
#include "cluster/coordinator/client_service.hpp"
#include "scenario/scenario.hpp"

namespace spray::serve {

// Runs `task` on the gateway's thread after `delay`, unless the gateway has been destroyed.
using TaskScheduler =
    std::function<void(cluster::Clock::duration delay, std::function<void()> task)>;

// The gateway runs in the coordinator and holds every client's connection, so that a client
// outlives any worker. It sends a client's commands to the owner of its NIC, and the NIC's events
// back, a whole round at a time: after a rollback, the clients have seen a consistent prefix.
//
// A client that is silent for `client_timeout` has crashed. `topology` must outlive the gateway.
std::unique_ptr<cluster::ClientService> make_gateway(const Scenario& scenario,
                                                     const Topology& topology,
                                                     cluster::Milliseconds client_timeout,
                                                     TaskScheduler schedule_task);

}  // namespace spray::serve
