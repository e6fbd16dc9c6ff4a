#include "report/link_groups.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <utility>

namespace spray::report {
namespace {

using metrics::LinkId;

// In the order in which they claim a link.
enum class Component : std::uint8_t { kPlane, kSpine, kLeaf };

// A plane and, unless the component is that plane, the index of a switch in it.
using ComponentId = std::pair<std::uint32_t, std::uint32_t>;

struct Link {
  LinkId id;
  const metrics::LinkTotals* totals;

  [[nodiscard]] bool is_nic_link() const { return id.scope == LinkId::Scope::kNicLink; }
};

ComponentId get_component_id(const Topology& topology, Component component, const Link& link) {
  if (component == Component::kLeaf) {
    return {link.id.plane,
            link.is_nic_link() ? topology.get_location(link.id.node).leaf : link.id.node};
  }
  return {link.id.plane, component == Component::kSpine ? link.id.spine : 0};
}

// Two links could share a switch by chance.
bool is_majority(std::uint64_t count, std::uint64_t total_count) {
  return count > 2 && 2 * count > total_count;
}

// A dead plane or leaf loses its senders' packets on their own NIC links.
bool is_at_fault(const Topology& topology, Component component, ComponentId id,
                 std::uint64_t nic_link_count, std::uint64_t fabric_link_count) {
  const FabricConfig& fabric = topology.get_config();
  const std::uint64_t leaf_count = topology.get_leaf_count();
  if (component == Component::kSpine) {
    return is_majority(fabric_link_count, leaf_count);
  }
  const std::uint64_t plane_share =
      fabric.nic_ports == NicPorts::kOnePlane ? fabric.plane_count : 1;
  if (component == Component::kLeaf) {
    return is_majority(nic_link_count, topology.get_leaf_nics(id.second).size() / plane_share) ||
           is_majority(fabric_link_count, fabric.spine_count);
  }
  return is_majority(nic_link_count, fabric.get_nic_count() / plane_share);
}

std::string describe_component(Component component, ComponentId id) {
  if (component == Component::kPlane) {
    return fmt::format("plane {}", id.first);
  }
  return fmt::format("{0} switch (plane {1}, {0} {2})",
                     component == Component::kSpine ? "spine" : "leaf", id.first, id.second);
}

std::string describe_link(const Link& link) {
  return link.is_nic_link() ? fmt::format("link (plane {}, NIC {})", link.id.plane, link.id.node)
                            : fmt::format("link (plane {}, leaf {}, spine {})", link.id.plane,
                                          link.id.node, link.id.spine);
}

// Moves the links of each `component` that is at fault from `links` to a new element of `groups`.
void extract_groups(const Topology& topology, Component component, std::vector<Link>& links,
                    std::vector<LinkGroup>& groups) {
  const auto is_candidate = [&](const Link& link) {
    return component != Component::kSpine || !link.is_nic_link();
  };
  struct Candidate {
    std::uint64_t nic_link_count = 0;
    std::uint64_t fabric_link_count = 0;
    metrics::LinkTotals totals;
  };
  std::map<ComponentId, Candidate> candidates;
  for (const Link& link : links) {
    if (is_candidate(link)) {
      Candidate& candidate = candidates[get_component_id(topology, component, link)];
      ++(link.is_nic_link() ? candidate.nic_link_count : candidate.fabric_link_count);
      candidate.totals.merge(*link.totals);
    }
  }
  std::erase_if(candidates, [&](const auto& entry) {
    return !is_at_fault(topology, component, entry.first, entry.second.nic_link_count,
                        entry.second.fabric_link_count);
  });
  for (const auto& [id, candidate] : candidates) {
    groups.push_back({describe_component(component, id),
                      candidate.nic_link_count + candidate.fabric_link_count, candidate.totals});
  }
  std::erase_if(links, [&](const Link& link) {
    return is_candidate(link) && candidates.contains(get_component_id(topology, component, link));
  });
}

}  // namespace

std::vector<LinkGroup> group_links(const Topology& topology,
                                   const metrics::KeyedTable<LinkId, metrics::LinkTotals>& links,
                                   LinkCounter counter) {
  std::vector<Link> remaining_links;
  for (const auto& [id, totals] : links) {
    if (totals.*counter != 0) {
      remaining_links.push_back({id, &totals});
    }
  }
  std::vector<LinkGroup> groups;
  for (const Component component : {Component::kPlane, Component::kSpine, Component::kLeaf}) {
    extract_groups(topology, component, remaining_links, groups);
  }
  for (const Link& link : remaining_links) {
    groups.push_back({describe_link(link), 1, *link.totals});
  }
  std::stable_sort(groups.begin(), groups.end(),
                   [&](const LinkGroup& left, const LinkGroup& right) {
                     return left.totals.*counter > right.totals.*counter;
                   });
  return groups;
}

}  // namespace spray::report
