#pragma once

#include "metrics/fault_scope.hpp"
#include "metrics/write_record.hpp"

// Which faults met a write between its post and its completion.
namespace spray::metrics {

// Those of `faults` that cover a path of `write`, which was posted, while it was open.
FaultList select_write_faults(const Topology& topology, const FaultList& faults,
                              const WriteRecord& write);

// Whether `fault` lets no packet pass, at least in its outages.
bool stops_packets(const Fault& fault);

// Whether `faults` together, at some instant from the post of `write` on, cover every path of its
// data or of its ACKs.
bool covers_all_paths(const Topology& topology, const FaultList& faults, const WriteRecord& write);

}  // namespace spray::metrics
