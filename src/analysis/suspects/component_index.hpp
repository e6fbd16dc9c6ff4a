#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "analysis/suspects/path_evidence.hpp"
#include "base/topology.hpp"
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

  [[nodiscard]] const Topology& get_topology() const { return *topology_; }
  [[nodiscard]] std::uint32_t get_count() const {
    return static_cast<std::uint32_t>(sites_.size()) * stride_;
  }
  [[nodiscard]] Component get_component(std::uint32_t number) const;
  [[nodiscard]] std::uint32_t get_nic_number(NicId nic) const {
    return (first_nic_ + nic) * stride_;
  }
  // Only for hosts with several NICs.
  [[nodiscard]] std::uint32_t get_host_number(std::uint32_t host) const {
    return (first_host_ + host) * stride_;
  }
  [[nodiscard]] std::uint32_t get_leaf_number(std::uint32_t leaf) const {
    return (first_leaf_ + leaf) * stride_;
  }
  [[nodiscard]] std::uint32_t get_spine_number(std::uint32_t spine) const {
    return (first_spine_ + spine) * stride_;
  }
  // The same component across all planes.
  [[nodiscard]] std::uint32_t get_all_planes(std::uint32_t number) const {
    return number - number % stride_;
  }
  [[nodiscard]] bool spans_planes(std::uint32_t number) const { return number % stride_ == 0; }
  [[nodiscard]] PlaneMask get_planes(std::uint32_t number) const {
    return spans_planes(number) ? ~PlaneMask{0} : PlaneMask{1} << (number % stride_ - 1);
  }
  // Only NICs and hosts span the planes.
  [[nodiscard]] bool is_hardware(std::uint32_t number) const {
    return !spans_planes(number) || number >= get_nic_number(0);
  }
  // How many components have the same kind of coordinates.
  [[nodiscard]] double count_alternatives(std::uint32_t number) const;
  // The data packets that it would carry if no sender avoided it. At least 1.
  [[nodiscard]] double get_nominal_traffic(std::uint32_t number) const;
  // What its events of `kind` are proportional to: the nominal traffic, or for port events its
  // cabled ports whose NICs have traffic, since an idle NIC reports none. At least 1.
  [[nodiscard]] double get_exposure(std::uint32_t number, metrics::EvidenceKind kind) const {
    return is_port_event(kind) ? std::max(used_port_counts_[number], 1U)
                               : get_nominal_traffic(number);
  }

  // Calls `visit` with the number of each component on a route, apart from the whole fabric.
  void visit_components(const metrics::RouteEvents& route, auto visit) const;
  [[nodiscard]] bool is_on_route(std::uint32_t number, const metrics::RouteEvents& route) const;
  // Which of the component's two directions a packet takes.
  [[nodiscard]] bool is_outbound(const Component& component, NicId sender, NicId receiver) const;

  // The links at which the traffic of `component` is counted.
  [[nodiscard]] std::vector<metrics::LinkId> list_links(const Component& component) const;
  [[nodiscard]] const metrics::LinkOutages& get_outages(metrics::LinkId link) const;
  // The data packets that it did carry.
  [[nodiscard]] metrics::LinkTraffic sum_traffic(const Component& component) const;
  // The share of a packet that sum_traffic lacks if the packet was lost on `route`.
  [[nodiscard]] double compute_uncounted_share(const Component& component,
                                               const metrics::RouteEvents& route) const;

 private:
  // A component across all planes.
  struct Site {
    Component component;
    std::uint32_t alternative_count;
    double traffic;
  };

  // Adds `count` sites, and returns the index of the first.
  std::uint32_t add_sites(std::uint32_t count, auto make_component);
  void visit_links(const Component& component, auto visit) const;
  [[nodiscard]] std::uint32_t get_leaf(metrics::LinkId link) const;
  [[nodiscard]] metrics::LinkTraffic sum_links(const Component& component) const;

  const Topology* topology_;
  std::vector<const metrics::LeafEvidence*> leaves_;
  std::uint32_t named_spine_count_;
  std::uint32_t spine_count_;  // At least 1.
  std::uint32_t stride_;       // Numbers for each site.
  std::vector<Site> sites_;
  std::vector<std::uint32_t> used_port_counts_;  // By number.
  std::uint32_t first_spine_ = 0;
  std::uint32_t first_leaf_ = 0;
  std::uint32_t first_fabric_link_ = 0;
  std::uint32_t first_nic_ = 0;
  std::uint32_t first_host_ = 0;
};

void ComponentIndex::visit_components(const metrics::RouteEvents& route, auto visit) const {
  visit(route.plane + 1U);
  // Takes the sites of one kind at both ends of the route.
  const auto visit_ends = [&](std::uint32_t site, std::uint32_t far_site, bool has_plane = true) {
    for (;; site = far_site) {
      visit(site * stride_);
      if (has_plane) {
        visit(site * stride_ + route.plane + 1);
      }
      if (site == far_site) {
        return;
      }
    }
  };
  const std::uint32_t leaf = topology_->get_location(route.observer).leaf;
  const std::uint32_t far_leaf = topology_->get_location(route.peer).leaf;
  visit_ends(first_nic_ + route.observer, first_nic_ + route.peer);
  visit_ends(first_leaf_ + leaf, first_leaf_ + far_leaf);
  if (const std::uint32_t host_size = topology_->get_config().nics_per_host; host_size > 1) {
    visit_ends(first_host_ + route.observer / host_size, first_host_ + route.peer / host_size,
               /*has_plane=*/false);
  }
  if (leaf != far_leaf) {
    const std::uint32_t spine = route.spine == metrics::kNoSpine ? 0 : route.spine;
    visit_ends(first_fabric_link_ + leaf * spine_count_ + spine,
               first_fabric_link_ + far_leaf * spine_count_ + spine);
    visit_ends(first_spine_ + spine, first_spine_ + spine);
  }
}

}  // namespace spray::report
