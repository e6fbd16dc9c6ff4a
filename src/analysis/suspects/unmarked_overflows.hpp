#pragma once

#include "analysis/suspects/delivery_log.hpp"
#include "analysis/suspects/fault_set.hpp"

namespace spray::report {

// Whether a queue can overflow with few signals: the fabric does not trim, and its buffers are so
// small, or its ECN thresholds so high, that many packets leave a full queue without a mark.
bool allows_unmarked_overflows(const Scenario& scenario);

// In such a fabric, removes the faults whose logged losses met a full queue, according to the send
// times of the other packets, or are no more than those of other components of their kind.
void remove_unmarked_overflows(const Scenario& scenario, const ComponentIndex& components,
                               const DeliveryLog& log, FaultSet& faults);

}  // namespace spray::report
