#include "analysis/suspects/component_index.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "base/portable_math.hpp"

namespace spray::suspects {

std::string describe_component(const Component& component) {
  const auto& [target, plane, leaf, spine, nic, host, pod, core] = component;
  const std::string spine_text = spine == Component::kAny ? "unknown" : std::to_string(spine);
  const std::string pod_text = pod == Component::kAny ? "" : fmt::format(", pod {}", pod);
  const std::string core_text = core == Component::kAny ? "unknown" : std::to_string(core);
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
      return fmt::format("spine switch (plane {}{}, spine {})", plane, pod_text, spine_text);
    case FaultTarget::kCoreLink:
      return fmt::format("link (plane {}{}, spine {}, core {})", plane, pod_text, spine_text,
                         core_text);
    case FaultTarget::kCore:
      return fmt::format("core switch (plane {}, spine {}, core {})", plane, spine_text, core_text);
    case FaultTarget::kPlane:
      return fmt::format("plane {}", plane);
    default:
      return fmt::format("host {}", host);
  }
}

ComponentIndex::ComponentIndex(const Scenario& scenario, const Topology& topology)
    : topology_(&topology),
      has_pods_(scenario.fabric.has_pods()),
      has_named_spines_(count_named_spines(scenario) != 0),
      has_several_ports_(scenario.fabric.plane_count > 1 &&
                         scenario.fabric.nic_ports == NicPorts::kAllPlanes),
      host_size_(scenario.fabric.nics_per_host),
      spine_count_(std::max(count_named_spines(scenario), 1U)),
      stride_(scenario.fabric.plane_count + 1),
      first_core_(kFirstSpine + scenario.fabric.pod_count * spine_count_),
      first_leaf_(first_core_ + (has_pods_ ? spine_count_ : 0)),
      first_fabric_link_(first_leaf_ + topology.get_leaf_count()),
      first_core_link_(first_fabric_link_ + topology.get_leaf_count() * spine_count_),
      first_nic_(first_core_link_ + (has_pods_ ? first_core_ - kFirstSpine : 0)),
      first_host_(first_nic_ + scenario.fabric.get_nic_count()),
      site_count_(first_host_ + (host_size_ > 1 ? scenario.fabric.host_count : 0)) {
  const std::array first_sites{kFabricSite, kFirstSpine,        first_core_,
                               first_leaf_, first_fabric_link_, first_core_link_,
                               first_nic_,  first_host_,        site_count_};
  for (std::size_t kind = 0; kind < peer_counts_.size(); ++kind) {
    const SiteId site = first_sites.at(kind / 2);
    first_ids_.at(kind / 2) = get_id(site);
    const bool has_one_component = kind % 2 == 1 || (is_endpoint(site) && !has_several_ports_);
    const double count = static_cast<double>(first_sites.at(kind / 2 + 1) - site) *
                         (has_one_component ? 1 : stride_ - 1);
    peer_counts_.at(kind) = {count, count == 0 ? 0.0 : approximate_log(count)};
  }
}

Component ComponentIndex::get_component(ComponentId id) const {
  const SiteId site = get_site(id);
  const std::uint32_t plane = spans_planes(id) ? Component::kAny : id % stride_ - 1;
  const auto get_spine = [&](std::uint32_t index) {
    return has_named_spines_ ? index % spine_count_ : Component::kAny;
  };
  if (site >= first_host_) {
    return {.target = FaultTarget::kHost, .host = site - first_host_};
  }
  if (site >= first_nic_) {
    return {.target = spans_planes(id) ? FaultTarget::kNic : FaultTarget::kNicLink,
            .plane = plane,
            .nic = site - first_nic_};
  }
  const auto make_pod_component = [&](FaultTarget target, std::uint32_t index) {
    return Component{.target = target,
                     .plane = plane,
                     .spine = get_spine(index),
                     .pod = has_pods_ ? index / spine_count_ : Component::kAny};
  };
  if (site >= first_core_link_) {
    return make_pod_component(FaultTarget::kCoreLink, site - first_core_link_);
  }
  if (site >= first_fabric_link_) {
    const std::uint32_t index = site - first_fabric_link_;
    return {FaultTarget::kFabricLink, plane, index / spine_count_, get_spine(index)};
  }
  if (site >= first_leaf_) {
    return {FaultTarget::kLeaf, plane, site - first_leaf_};
  }
  if (site >= first_core_) {
    return {.target = FaultTarget::kCore, .plane = plane, .spine = get_spine(site - first_core_)};
  }
  if (site >= kFirstSpine) {
    return make_pod_component(FaultTarget::kSpine, site - kFirstSpine);
  }
  return {FaultTarget::kPlane, plane};
}

SiteId ComponentIndex::get_link_site(std::uint32_t leaf, std::size_t link_index) const {
  const std::span<const NicId> nics = topology_->get_leaf_nics(leaf);
  return link_index < nics.size() ? get_nic_site(nics[link_index])
                                  : first_fabric_link_ + leaf * spine_count_ +
                                        static_cast<std::uint32_t>(link_index - nics.size());
}

SiteId ComponentIndex::get_spine_site(SiteId link) const {
  if (is_core_link(link)) {
    return kFirstSpine + link - first_core_link_;
  }
  const std::uint32_t pod = topology_->get_pod((link - first_fabric_link_) / spine_count_);
  return kFirstSpine + pod * spine_count_ + get_link_spine(link);
}

std::vector<ComponentId> ComponentIndex::list_parents(ComponentId id) const {
  const SiteId site = get_site(id);
  const Component component = get_component(id);
  std::vector<SiteId> sites{site};
  if (component.nic != Component::kAny) {
    sites.push_back(first_leaf_ + topology_->get_location(component.nic).leaf);
    if (host_size_ > 1) {
      sites.push_back(first_host_ + component.nic / host_size_);
    }
  } else if (is_link(site)) {
    sites.push_back(is_core_link(site) ? first_core_ + get_link_spine(site)
                                       : first_leaf_ + component.leaf);
    sites.push_back(get_spine_site(site));
  }
  if (site != kFabricSite) {
    sites.push_back(kFabricSite);
  }
  std::vector<ComponentId> parents;
  for (const SiteId parent : sites) {
    if (parent != site && !spans_planes(id) && !is_host(parent)) {
      parents.push_back(get_id(parent, component.plane));
    }
    if (get_id(parent) != id) {
      parents.push_back(get_id(parent));
    }
  }
  return parents;
}

bool ComponentIndex::contains(ComponentId parent, ComponentId child) const {
  return std::ranges::count(list_parents(child), parent) != 0;
}

bool ComponentIndex::is_covered(ComponentId parent, std::span<const ComponentId> ids) const {
  std::map<FaultTarget, double> counts;
  return !is_host(get_site(parent)) && std::ranges::any_of(ids, [&](ComponentId id) {
    const Component part = get_component(id);
    // Only one in all planes is a part of a set of switches, and the uplinks of a leaf or a plane
    // lack its other links.
    const bool is_part = contains(parent, id) && (!is_switch_set(parent) || spans_planes(id)) &&
                         (part.target != FaultTarget::kFabricLink ||
                          get_component(parent).target == FaultTarget::kSpine) &&
                         (part.target != FaultTarget::kCoreLink ||
                          get_component(parent).target == FaultTarget::kCore) &&
                         part.target != FaultTarget::kCore && part.target != FaultTarget::kSpine &&
                         part.target != FaultTarget::kHost;
    // All but one of the links of a switch in the top tier are on all its routes.
    const double part_count = count_peers(id) / count_peers(parent);
    const bool has_spare =
        part.target == (has_pods_ ? FaultTarget::kCoreLink : FaultTarget::kFabricLink) &&
        part_count > 3;
    return is_part && part_count > 1 && ++counts[part.target] >= part_count - (has_spare ? 1 : 0);
  });
}

std::vector<SiteId> ComponentIndex::list_inner_links(SiteId site) const {
  std::vector<SiteId> links;
  if (site >= first_leaf_ && site < first_fabric_link_) {
    for (const NicId nic : topology_->get_leaf_nics(site - first_leaf_)) {
      links.push_back(get_nic_site(nic));
    }
  } else if (site >= kFirstSpine && site < first_leaf_) {
    const bool is_core = site >= first_core_;
    for (SiteId link = (is_core ? first_core_link_ : first_fabric_link_) +
                       (site - kFirstSpine) % spine_count_;
         link < first_nic_; link += spine_count_) {
      if (is_core || get_spine_site(link) == site) {
        links.push_back(link);
      }
    }
  } else {
    const SiteId first_link = first_nic_ + (is_host(site) ? (site - first_host_) * host_size_ : 0);
    links.resize(is_host(site) ? host_size_ : first_host_ - first_nic_);
    std::iota(links.begin(), links.end(), first_link);
  }
  return links;
}

ComponentIndex::RouteLinks ComponentIndex::list_links(const Route& route) const {
  const std::uint32_t source_leaf = topology_->get_location(route.source).leaf;
  const std::uint32_t destination_leaf = topology_->get_location(route.destination).leaf;
  RouteLinks links{get_nic_site(route.source),     kNoSite, kNoSite, kNoSite, kNoSite,
                   get_nic_site(route.destination)};
  const Distance distance = topology_->get_leaf_distance(source_leaf, destination_leaf);
  if (distance >= Distance::kPod) {
    links[1] = get_uplink_site(source_leaf, route);
    links[4] = get_uplink_site(destination_leaf, route);
  }
  if (distance == Distance::kFabric) {
    links[2] = first_core_link_ + get_pod_offset(source_leaf, route);
    links[3] = first_core_link_ + get_pod_offset(destination_leaf, route);
  }
  return links;
}

}  // namespace spray::suspects
