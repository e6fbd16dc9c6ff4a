#pragma once

#include "analysis/suspects/arrival_skew.hpp"
#include "analysis/suspects/fault_set.hpp"

// Finds one wider fault behind the faults of several components.
namespace spray::report {

// A leaf's delay lasts longest on its busiest ports. Several ports of one leaf are far less likely
// to have a delay each, unless its other ports show none.
void add_delayed_leaves(const ComponentIndex& components, const StripeSample& stripes,
                        const ArrivalSkews& skews, FaultSet& faults);

// Only NICs with traffic notice a fault, each at its own time, and they then avoid it. Its events
// are therefore bursts on some parts of its component. Replaces several faults with a component on
// their routes that shows no sign of working at that time, and adds such a component to the
// candidates of a single fault. Returns whether it replaced any.
bool merge_common_causes(const ComponentIndex& components, const StripeSample& stripes,
                         const DeliveryLog& log, FaultSet& faults);

// The evidence of a faulty NIC can be incomplete at some times, and then names some of its ports.
// Merges those into the NIC's fault, unless they differ from its other ports.
void merge_nic_ports(const ComponentIndex& components, const DeliveryLog& log, FaultSet& faults);

// Adds NIC links to the candidates of a leaf or a plane whose losses are all on a few of them.
void add_port_candidates(const ComponentIndex& components, FaultSet& faults);

// If the leaves of all planes are candidates for the outage of a NIC or a host, adds them to each
// other NIC or host whose concurrent events are all on routes through them.
void share_leaf_candidates(const ComponentIndex& components, FaultSet& faults);

}  // namespace spray::report
