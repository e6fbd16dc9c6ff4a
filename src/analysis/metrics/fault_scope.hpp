#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "analysis/metrics/keyed_table.hpp"
#include "analysis/metrics/leaf_context.hpp"
#include "analysis/metrics/link_id.hpp"
#include "base/topology.hpp"
#include "scenario/scenario.hpp"

// Which links and which times a fault covers.
namespace spray::metrics {

using FaultList = std::vector<const Fault*>;

// The planes in which `fault` covers the link of `nic`.
PlaneMask get_covered_ports(const Fault& fault, const Topology& topology, NicId nic);
// Whether `fault` covers a link between leaf index `leaf` and a spine.
bool covers_fabric_links(const Fault& fault, const Topology& topology, std::uint32_t leaf);
// Whether `fault` covers a link between a spine of `pod` and a core.
bool covers_core_links(const Fault& fault, std::uint32_t pod);
// Whether `fault` covers a link of `nic`, or in one of its planes a fabric link of its leaf or a
// core link of its pod.
bool covers_paths(const Fault& fault, const Topology& topology, NicId nic);
// Whether `fault` covers a link that packets between the two NICs can take.
bool covers_connection(const Fault& fault, const Topology& topology, NicId source,
                       NicId destination);

// The link of `fault`, if its target is one link and its kind loses packets.
std::optional<LinkId> get_lossy_link(const Fault& fault);

// The faults that overlap [`begin`, `end`), in the order of their start times.
FaultList select_faults(const std::vector<Fault>& faults, Picoseconds begin, Picoseconds end);
// The same among Scenario::get_judged_faults, and among Scenario::faults.
FaultList select_judged_faults(const LeafContext& context, Picoseconds begin, Picoseconds end);
FaultList select_faults(const LeafContext& context, Picoseconds begin, Picoseconds end);

// Caches select_faults for the current step. It has no state to save.
class FaultSelector {
 public:
  explicit FaultSelector(const LeafContext& context)
      : context_(context), faults_(&context.scenario->faults) {}

  // Includes every fault that overlaps [`begin`, `time`], and some that start later.
  const FaultList& get_faults(Picoseconds begin, Picoseconds time);
  // Those of get_faults whose get_lossy_link is `link`.
  const FaultList& get_link_faults(Picoseconds begin, Picoseconds time, LinkId link);

  [[nodiscard]] std::uint32_t get_index(const Fault& fault) const {
    return static_cast<std::uint32_t>(&fault - faults_->data());
  }

 private:
  LeafContext context_;
  const std::vector<Fault>* faults_;
  const Fault* cached_data_ = nullptr;
  std::size_t cached_count_ = 0;
  Picoseconds begin_ = kNever;
  Picoseconds horizon_{0};
  FaultList selection_;
  std::optional<HashedTable<LinkId, FaultList>> link_faults_;  // Of `selection_`.
};

}  // namespace spray::metrics
