#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/topology.hpp"
#include "metrics/path_evidence.hpp"
#include "scenario/scenario.hpp"

namespace spray::report {

// A set of links, with the target and the coordinates of a fault.
struct Component {
  // The coordinate does not apply, or the component spans all its values.
  static constexpr std::uint32_t kAny = UINT32_MAX;

  FaultTarget target = FaultTarget::kPlane;
  std::uint32_t plane = kAny;
  std::uint32_t leaf = kAny;
  std::uint32_t spine = kAny;
  NicId nic = kAny;
  std::uint32_t host = kAny;

  bool operator==(const Component&) const = default;
};

// Such as "link (plane 3, leaf 5, spine 9)".
std::string describe_component(const Component& component);

// Numbers every component that routes can tell apart, and knows their traffic. Each exists in every
// plane, and once more across all planes: spraying loads the planes alike, so that one stands for
// congestion. Number 0 is the whole fabric.
class ComponentIndex {
 public:
  // The arguments must outlive the index.
  ComponentIndex(const Scenario& scenario, const Topology& topology,
                 const metrics::PathEvidence& evidence);

  [[nodiscard]] std::uint32_t get_count() const {
    return static_cast<std::uint32_t>(sites_.size()) * stride_;
  }
  [[nodiscard]] Component get_component(std::uint32_t number) const;
  [[nodiscard]] std::uint32_t get_nic_number(NicId nic) const {
    return (first_nic_ + nic) * stride_;
  }
  // The same component across all planes.
  [[nodiscard]] std::uint32_t get_all_planes(std::uint32_t number) const {
    return number - number % stride_;
  }
  // How many components have the same kind of coordinates.
  [[nodiscard]] double count_alternatives(std::uint32_t number) const;
  // The data packets that it would carry if no sender avoided it. At least 1.
  [[nodiscard]] double get_nominal_traffic(std::uint32_t number) const;

  // Replaces `numbers` with the components on a route, apart from the whole fabric.
  void list_components(const metrics::EvidenceKey& key, const metrics::RouteEvents& route,
                       std::vector<std::uint32_t>& numbers) const;

  // The links at which the traffic of `component` is counted.
  [[nodiscard]] std::vector<metrics::LinkId> list_links(const Component& component) const;
  // The data packets that it did carry.
  [[nodiscard]] metrics::LinkTraffic sum_traffic(const Component& component) const;

 private:
  // A component across all planes.
  struct Site {
    Component component;
    std::uint32_t alternative_count;
    double traffic;
  };

  // Adds `count` sites, and returns the index of the first.
  std::uint32_t add_sites(std::uint32_t count, auto make_component);
  [[nodiscard]] metrics::LinkTraffic sum_links(const Component& component) const;

  const Topology* topology_;
  std::vector<const metrics::LeafTraffic*> leaf_traffic_;
  std::uint32_t named_spine_count_;
  std::uint32_t spine_count_;  // At least 1.
  std::uint32_t stride_;       // Numbers for each site.
  std::vector<Site> sites_;
  std::uint32_t first_spine_ = 0;
  std::uint32_t first_leaf_ = 0;
  std::uint32_t first_fabric_link_ = 0;
  std::uint32_t first_nic_ = 0;
  std::uint32_t first_host_ = 0;
};

}  // namespace spray::report
