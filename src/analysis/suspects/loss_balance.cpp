#include "analysis/suspects/loss_balance.hpp"

#include <set>

namespace spray::report {
namespace {

std::uint64_t make_connection_key(NicId sender, NicId receiver) {
  return std::uint64_t{sender} << 32 | receiver;
}

}  // namespace

LossBalance::LossBalance(const Topology& topology, const metrics::PathEvidence& evidence) {
  using metrics::EvidenceKind;
  for (const SampledRoute& route : list_sampled_routes(topology, evidence, EvidenceKind::kLost)) {
    counts_[make_connection_key(route.observer, route.peer)].declared += route.estimate_count();
  }
  for (const SampledRoute& route :
       list_sampled_routes(topology, evidence, EvidenceKind::kDuplicate)) {
    counts_[make_connection_key(route.peer, route.observer)].spurious += route.estimate_count();
  }
  for (const EvidenceKind kind : {EvidenceKind::kStripeLost, EvidenceKind::kSpuriousLoss}) {
    for (const SampledRoute& route : list_sampled_routes(topology, evidence, kind)) {
      counts_[make_connection_key(route.observer, route.peer)].spurious -= route.estimate_count();
    }
  }
}

LossBalance::Counts LossBalance::sum_connections(std::span<const SampledRoute> routes) const {
  std::set<std::uint64_t> keys;
  Counts sum;
  for (const SampledRoute& route : routes) {
    const auto entry = counts_.find(make_connection_key(route.observer, route.peer));
    if (entry != counts_.end() && keys.insert(entry->first).second) {
      sum.declared += entry->second.declared;
      sum.spurious += entry->second.spurious;
    }
  }
  return sum;
}

}  // namespace spray::report
