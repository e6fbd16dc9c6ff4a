#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/topology.hpp"

namespace spray::serve {

// Chooses NICs for the clients that name none. Successive clients get different leaves, then
// different hosts, and a host's second NIC last: their packets cross the spines, and one-plane NICs
// share a plane for as long as possible.
class NicAllocator {
 public:
  explicit NicAllocator(const Topology& topology);

  // Returns nothing if every NIC is in use.
  [[nodiscard]] std::optional<NicId> find_free_nic() const;
  [[nodiscard]] bool is_free(NicId nic) const { return free_ranks_.contains(ranks_[nic]); }
  void acquire_nic(NicId nic) { free_ranks_.erase(ranks_[nic]); }
  void release_nic(NicId nic) { free_ranks_.insert(ranks_[nic]); }

 private:
  std::vector<NicId> nics_;           // Most preferred first.
  std::vector<std::uint32_t> ranks_;  // Indices into `nics_`, by NIC.
  std::set<std::uint32_t> free_ranks_;
};

}  // namespace spray::serve
