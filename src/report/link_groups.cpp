#include "report/link_groups.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "analysis/suspects/component_index.hpp"

namespace spray::report {
namespace {

using metrics::LinkId;
using suspects::describe_component;

// In the order in which they claim a link.
constexpr std::array kComponents{FaultTarget::kPlane, FaultTarget::kHost, FaultTarget::kNic,
                                 FaultTarget::kSpine, FaultTarget::kLeaf};

// A plane and the index of a switch in it, which counts spines across the pods. A plane has index
// 0; a host or a NIC has plane 0.
using ComponentId = std::pair<std::uint32_t, std::uint32_t>;

struct Link {
  LinkId id;
  const metrics::LinkTotals* totals;
  std::uint64_t count;
  Picoseconds first_time;

  [[nodiscard]] bool is_nic_link() const { return id.scope == LinkId::Scope::kNicLink; }
};

// Nothing if no `component` contains `link`.
std::optional<ComponentId> find_component(const Topology& topology, FaultTarget component,
                                          const Link& link) {
  const auto [node, spine, plane, scope] = link.id;
  const auto get_spine_id = [&](std::uint32_t pod) {
    return ComponentId{link.id.plane, pod * topology.get_config().spine_count + link.id.spine};
  };
  if (scope == LinkId::Scope::kCoreLink && component != FaultTarget::kPlane) {
    return component == FaultTarget::kSpine
               ? std::optional(get_spine_id(metrics::get_core_link(link.id).pod))
               : std::nullopt;
  }
  switch (component) {
    case FaultTarget::kPlane:
      return ComponentId{plane, 0};
    case FaultTarget::kLeaf:
      return ComponentId{plane, link.is_nic_link() ? topology.get_location(node).leaf : node};
    case FaultTarget::kSpine:
      return link.is_nic_link() ? std::nullopt
                                : std::optional(get_spine_id(topology.get_pod(node)));
    default:
      const std::uint32_t nic_count =
          component == FaultTarget::kHost ? topology.get_config().nics_per_host : 1;
      return link.is_nic_link() ? std::optional(ComponentId{0, node / nic_count}) : std::nullopt;
  }
}

// Two links could share a switch by chance.
bool is_majority(std::uint64_t count, std::uint64_t total_count) {
  return count > 2 && 2 * count > total_count;
}

// A dead plane or leaf loses its senders' packets on their own NIC links.
bool has_most_links(const Topology& topology, FaultTarget component, ComponentId id,
                    std::uint64_t nic_link_count, std::uint64_t fabric_link_count) {
  const FabricConfig& fabric = topology.get_config();
  const std::uint64_t port_count = fabric.nic_ports == NicPorts::kOnePlane ? 1 : fabric.plane_count;
  const auto count_plane_links = [&](std::uint64_t nic_count) {
    return nic_count * port_count / fabric.plane_count;
  };
  switch (component) {
    case FaultTarget::kPlane:
      return is_majority(nic_link_count, count_plane_links(fabric.get_nic_count()));
    case FaultTarget::kHost:
      return is_majority(nic_link_count, fabric.nics_per_host * port_count);
    case FaultTarget::kNic:
      return is_majority(nic_link_count, port_count);
    case FaultTarget::kSpine:
      return is_majority(fabric_link_count, topology.get_pod_leaf_count() + fabric.core_count);
    default:
      return is_majority(nic_link_count,
                         count_plane_links(topology.get_leaf_nics(id.second).size())) ||
             is_majority(fabric_link_count, fabric.spine_count);
  }
}

// The links are a fact, but not that their component is at fault: each may have a fault of its own.
std::string describe_group(const FabricConfig& fabric, FaultTarget target, ComponentId id,
                           std::size_t link_count) {
  const auto [plane, index] = id;
  return fmt::format(
      "{} links of {}", link_count,
      describe_component(
          {target, plane, index, index % fabric.spine_count, index, index,
           fabric.has_pods() ? index / fabric.spine_count : suspects::Component::kAny}));
}

std::string describe_link(const Link& link) {
  if (link.id.scope == LinkId::Scope::kCoreLink) {
    const auto [spine, pod, core] = metrics::get_core_link(link.id);
    return describe_component({.target = FaultTarget::kCoreLink,
                               .plane = link.id.plane,
                               .spine = spine,
                               .pod = pod,
                               .core = core});
  }
  return describe_component({link.is_nic_link() ? FaultTarget::kNicLink : FaultTarget::kFabricLink,
                             link.id.plane, link.id.node, link.id.spine, link.id.node});
}

// The links of one component that could share a cause: their trouble began at about the same time,
// and none has so much more than the others that it has a problem of its own.
std::vector<Link> select_alike_links(std::vector<Link> links) {
  constexpr Picoseconds kMaxOnsetDifference = std::chrono::milliseconds{10};
  const auto middle = links.begin() + std::ssize(links) / 2;
  std::nth_element(links.begin(), middle, links.end(), [](const Link& left, const Link& right) {
    return left.first_time < right.first_time;
  });
  const Picoseconds median_time = middle->first_time;
  std::uint64_t sum = 0;
  for (const Link& link : links) {
    sum += link.count;
  }
  const std::uint64_t count_limit = std::max(5 * sum / links.size(), sum / 10);
  std::erase_if(links, [&](const Link& link) {
    return std::chrono::abs(link.first_time - median_time) > kMaxOnsetDifference ||
           link.count > count_limit;
  });
  return links;
}

// Moves the links of each `component` that is at fault from `links` to a new element of `groups`.
void extract_groups(const Topology& topology, FaultTarget component, std::vector<Link>& links,
                    std::vector<LinkGroup>& groups) {
  std::map<ComponentId, std::vector<Link>> candidates;
  for (const Link& link : links) {
    if (const std::optional<ComponentId> id = find_component(topology, component, link)) {
      candidates[*id].push_back(link);
    }
  }
  std::set<LinkId> grouped_links;
  for (auto& [id, candidate_links] : candidates) {
    const std::vector<Link> members = select_alike_links(std::move(candidate_links));
    const std::uint64_t nic_link_count = std::ranges::count_if(members, &Link::is_nic_link);
    if (has_most_links(topology, component, id, nic_link_count, members.size() - nic_link_count)) {
      groups.push_back({describe_group(topology.get_config(), component, id, members.size()),
                        members.size(),
                        {}});
      for (const Link& link : members) {
        groups.back().totals.merge(*link.totals);
        grouped_links.insert(link.id);
      }
    }
  }
  std::erase_if(links, [&](const Link& link) { return grouped_links.contains(link.id); });
}

}  // namespace

std::vector<LinkGroup> group_links(const Topology& topology,
                                   const metrics::HashedTable<LinkId, metrics::LinkTotals>& links) {
  std::vector<Link> remaining_links;
  for (const auto& [id, totals] : links) {
    if (totals.lost_packets != 0) {
      remaining_links.push_back({id, &totals, totals.lost_packets, totals.first_loss_time});
    }
  }
  std::sort(remaining_links.begin(), remaining_links.end(),
            [](const Link& left, const Link& right) { return left.id < right.id; });
  std::vector<LinkGroup> groups;
  for (const FaultTarget component : kComponents) {
    extract_groups(topology, component, remaining_links, groups);
  }
  for (const Link& link : remaining_links) {
    groups.push_back({describe_link(link), 1, *link.totals});
  }
  std::stable_sort(groups.begin(), groups.end(), [](const LinkGroup& left, const LinkGroup& right) {
    return left.totals.lost_packets > right.totals.lost_packets;
  });
  return groups;
}

}  // namespace spray::report
