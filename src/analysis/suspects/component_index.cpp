#include "analysis/suspects/component_index.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "analysis/suspects/evidence_collector.hpp"

namespace spray::report {
namespace {

// The range of a coordinate that has `count` values.
std::pair<std::uint32_t, std::uint32_t> get_range(std::uint32_t coordinate, std::uint32_t count) {
  return coordinate == Component::kAny ? std::pair(0U, count)
                                       : std::pair(coordinate, coordinate + 1);
}

}  // namespace

std::string describe_component(const Component& component) {
  const auto& [target, plane, leaf, spine, nic, host] = component;
  const std::string spine_text = spine == Component::kAny ? "unknown" : std::to_string(spine);
  switch (target) {
    case FaultTarget::kFabricLink:
      return fmt::format("link (plane {}, leaf {}, spine {})", plane, leaf, spine_text);
    case FaultTarget::kNicLink:
      return fmt::format("link (plane {}, NIC {})", plane, nic);
    case FaultTarget::kNic:
      return fmt::format("NIC {}", nic);
    case FaultTarget::kLeaf:
      return fmt::format("leaf switch (plane {}, leaf {})", plane, leaf);
    case FaultTarget::kSpine:
      return fmt::format("spine switch (plane {}, spine {})", plane, spine_text);
    case FaultTarget::kPlane:
      return fmt::format("plane {}", plane);
    default:
      return fmt::format("host {}", host);
  }
}

std::uint32_t ComponentIndex::add_sites(std::uint32_t count, auto make_component) {
  const auto first_index = static_cast<std::uint32_t>(sites_.size());
  for (std::uint32_t index = 0; index < count; ++index) {
    const Component component = make_component(index);
    sites_.push_back({component, count, static_cast<double>(sum_traffic(component).data_packets)});
  }
  return first_index;
}

ComponentIndex::ComponentIndex(const Scenario& scenario, const Topology& topology,
                               const metrics::PathEvidence& evidence)
    : topology_(&topology),
      named_spine_count_(metrics::count_named_spines(scenario)),
      spine_count_(std::max(named_spine_count_, 1U)),
      stride_(scenario.fabric.plane_count + 1) {
  for (std::uint32_t leaf = 0; leaf < topology.get_leaf_count(); ++leaf) {
    leaves_.push_back(&evidence.get_value(leaf));
  }
  const auto get_spine = [&](std::uint32_t index) {
    return named_spine_count_ == 0 ? Component::kAny : index % spine_count_;
  };
  add_sites(1, [](std::uint32_t /*index*/) { return Component{}; });
  first_spine_ = add_sites(spine_count_, [&](std::uint32_t index) {
    return Component{.target = FaultTarget::kSpine, .spine = get_spine(index)};
  });
  first_leaf_ = add_sites(topology.get_leaf_count(), [](std::uint32_t index) {
    return Component{.target = FaultTarget::kLeaf, .leaf = index};
  });
  first_fabric_link_ =
      add_sites(topology.get_leaf_count() * spine_count_, [&](std::uint32_t index) {
        return Component{.target = FaultTarget::kFabricLink,
                         .leaf = index / spine_count_,
                         .spine = get_spine(index)};
      });
  first_nic_ = add_sites(scenario.fabric.get_nic_count(), [](std::uint32_t index) {
    return Component{.target = FaultTarget::kNic, .nic = index};
  });
  first_host_ = add_sites(
      scenario.fabric.nics_per_host > 1 ? scenario.fabric.host_count : 0,
      [](std::uint32_t index) { return Component{.target = FaultTarget::kHost, .host = index}; });
  used_port_counts_.resize(get_count());
  for (NicId nic = 0; nic < scenario.fabric.get_nic_count(); ++nic) {
    if (sites_[first_nic_ + nic].traffic == 0.0) {
      continue;
    }
    visit_planes(topology.get_location(nic).plane_mask, [&](std::uint32_t plane) {
      metrics::RouteEvents port{};
      port.observer = port.peer = nic;
      port.plane = static_cast<std::uint8_t>(plane);
      ++used_port_counts_[0];
      visit_components(port, [&](std::uint32_t number) { ++used_port_counts_[number]; });
    });
  }
}

Component ComponentIndex::get_component(std::uint32_t number) const {
  Component component = sites_[number / stride_].component;
  if (number % stride_ != 0) {
    component.plane = number % stride_ - 1;
    component.target =
        component.target == FaultTarget::kNic ? FaultTarget::kNicLink : component.target;
  }
  return component;
}

double ComponentIndex::count_alternatives(std::uint32_t number) const {
  const Site& site = sites_[number / stride_];
  return site.alternative_count * (number % stride_ == 0 ? 1.0 : stride_ - 1);
}

double ComponentIndex::get_nominal_traffic(std::uint32_t number) const {
  const Site& site = sites_[number / stride_];
  const bool has_one_port = site.component.target == FaultTarget::kNic &&
                            topology_->get_config().nic_ports == NicPorts::kOnePlane;
  return std::max(site.traffic / (number % stride_ == 0 || has_one_port ? 1.0 : stride_ - 1), 1.0);
}

bool ComponentIndex::is_on_route(std::uint32_t number, const metrics::RouteEvents& route) const {
  bool is_found = false;
  visit_components(route, [&](std::uint32_t other) { is_found = is_found || other == number; });
  return is_found;
}

bool ComponentIndex::is_outbound(const Component& component, NicId sender, NicId receiver) const {
  const std::uint32_t leaf = topology_->get_location(sender).leaf;
  if (component.nic != Component::kAny) {
    return sender == component.nic;
  }
  if (component.host != Component::kAny) {
    return sender / topology_->get_config().nics_per_host == component.host;
  }
  return component.leaf == Component::kAny ? sender < receiver : leaf == component.leaf;
}

void ComponentIndex::visit_links(const Component& component, auto visit) const {
  const FabricConfig& fabric = topology_->get_config();
  const auto add_planes = [&](metrics::LinkId link) {
    for (auto [plane, end] = get_range(component.plane, fabric.plane_count); plane < end; ++plane) {
      link.plane = static_cast<std::uint8_t>(plane);
      visit(link);
    }
  };
  if (component.nic != Component::kAny) {
    add_planes(metrics::make_nic_link(0, component.nic));
    return;
  }
  if (component.host != Component::kAny) {
    for (std::uint32_t index = 0; index < fabric.nics_per_host; ++index) {
      add_planes(metrics::make_nic_link(0, component.host * fabric.nics_per_host + index));
    }
    return;
  }
  for (auto [leaf, leaf_end] = get_range(component.leaf, topology_->get_leaf_count());
       leaf < leaf_end; ++leaf) {
    if (component.target == FaultTarget::kFabricLink || component.target == FaultTarget::kSpine) {
      for (auto [spine, end] = get_range(component.spine, spine_count_); spine < end; ++spine) {
        add_planes(metrics::make_fabric_link(0, leaf, spine));
      }
    } else {
      for (const NicId nic : topology_->get_leaf_nics(leaf)) {
        add_planes(metrics::make_nic_link(0, nic));
      }
    }
  }
}

std::vector<metrics::LinkId> ComponentIndex::list_links(const Component& component) const {
  std::vector<metrics::LinkId> links;
  visit_links(component, [&](metrics::LinkId link) { links.push_back(link); });
  return links;
}

std::uint32_t ComponentIndex::get_leaf(metrics::LinkId link) const {
  return link.scope == metrics::LinkId::Scope::kNicLink ? topology_->get_location(link.node).leaf
                                                        : link.node;
}

const metrics::LinkOutages& ComponentIndex::get_outages(metrics::LinkId link) const {
  return leaves_[get_leaf(link)]->outages.get_value(link);
}

metrics::LinkTraffic ComponentIndex::sum_links(const Component& component) const {
  metrics::LinkTraffic sum;
  visit_links(component, [&](metrics::LinkId link) {
    const std::uint32_t leaf = get_leaf(link);
    const std::size_t row = link.scope == metrics::LinkId::Scope::kNicLink
                                ? topology_->get_location(link.node).index
                                : topology_->get_leaf_nics(leaf).size() + link.spine;
    if (const auto& traffic = leaves_[leaf]->traffic; !traffic.empty()) {
      sum.merge(traffic[row * (stride_ - 1) + link.plane]);
    }
  });
  return sum;
}

// A packet is counted on two links of a switch or a plane.
metrics::LinkTraffic ComponentIndex::sum_traffic(const Component& component) const {
  metrics::LinkTraffic sum = sum_links(component);
  if (component.target == FaultTarget::kLeaf) {
    sum.data_packets +=
        sum_links({FaultTarget::kFabricLink, component.plane, component.leaf}).data_packets;
  }
  if (component.target == FaultTarget::kLeaf || component.target == FaultTarget::kSpine ||
      component.target == FaultTarget::kPlane) {
    sum.data_packets /= 2;
  }
  return sum;
}

// Each end of a route counts a packet on its own links, and a lost packet has only its sender.
double ComponentIndex::compute_uncounted_share(const Component& component,
                                               const metrics::RouteEvents& route) const {
  const bool stays_in_leaf =
      topology_->get_location(route.observer).leaf == topology_->get_location(route.peer).leaf;
  if (component.target == FaultTarget::kSpine || component.target == FaultTarget::kPlane ||
      (component.target == FaultTarget::kLeaf && stays_in_leaf)) {
    return 0.5;
  }
  return is_outbound(component, route.observer, route.peer) ? 0.0 : 1.0;
}

}  // namespace spray::report
