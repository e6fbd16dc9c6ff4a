#pragma once

#include <cstdint>
#include <span>
#include <unordered_map>

#include "analysis/suspects/route_index.hpp"

namespace spray::report {

// Compares the losses that each connection's sender declared with the duplicates that its receiver
// saw. A late or lost ACK causes both, and the duplicate takes another route than the original.
class LossBalance {
 public:
  // Of the EvidenceKind::kLost events of some connections, on any of their routes.
  struct Counts {
    double declared = 0.0;
    double spurious = 0.0;  // Duplicates beyond those of lost stripes and of cancelled losses.
  };

  LossBalance(const Topology& topology, const metrics::PathEvidence& evidence);

  [[nodiscard]] Counts sum_connections(std::span<const SampledRoute> routes) const;

 private:
  std::unordered_map<std::uint64_t, Counts> counts_;  // By sender and receiver.
};

}  // namespace spray::report
