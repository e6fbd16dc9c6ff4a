#include "report/link_groups.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <optional>
#include <utility>

namespace spray::report {
namespace {

using metrics::LinkId;

enum class Component : std::uint8_t { kPlane, kHost, kNic, kSpine, kLeaf };

// In the order in which they claim a link.
constexpr std::array kComponents{Component::kPlane, Component::kHost, Component::kNic,
                                 Component::kSpine, Component::kLeaf};

// A plane and the index of a switch in it. A plane has index 0; a host or a NIC has plane 0.
using ComponentId = std::pair<std::uint32_t, std::uint32_t>;

struct Link {
  LinkId id;
  const metrics::LinkTotals* totals;

  [[nodiscard]] bool is_nic_link() const { return id.scope == LinkId::Scope::kNicLink; }
};

// Nothing if no `component` contains `link`.
std::optional<ComponentId> find_component(const Topology& topology, Component component,
                                          const Link& link) {
  const auto [node, spine, plane, scope] = link.id;
  switch (component) {
    case Component::kPlane:
      return ComponentId{plane, 0};
    case Component::kLeaf:
      return ComponentId{plane, link.is_nic_link() ? topology.get_location(node).leaf : node};
    case Component::kSpine:
      return link.is_nic_link() ? std::nullopt : std::optional(ComponentId{plane, spine});
    default:
      const std::uint32_t nic_count =
          component == Component::kHost ? topology.get_config().nics_per_host : 1;
      return link.is_nic_link() ? std::optional(ComponentId{0, node / nic_count}) : std::nullopt;
  }
}

// Two links could share a switch by chance.
bool is_majority(std::uint64_t count, std::uint64_t total_count) {
  return count > 2 && 2 * count > total_count;
}

// A link far above the rest of its component has a problem of its own.
bool is_outlier(std::uint64_t value, std::uint64_t sum, std::uint64_t link_count) {
  return value * link_count > 5 * sum && 10 * value > sum;
}

// A dead plane or leaf loses its senders' packets on their own NIC links.
bool is_at_fault(const Topology& topology, Component component, ComponentId id,
                 std::uint64_t nic_link_count, std::uint64_t fabric_link_count) {
  const FabricConfig& fabric = topology.get_config();
  const std::uint64_t port_count = fabric.nic_ports == NicPorts::kOnePlane ? 1 : fabric.plane_count;
  const auto count_plane_links = [&](std::uint64_t nic_count) {
    return nic_count * port_count / fabric.plane_count;
  };
  switch (component) {
    case Component::kPlane:
      return is_majority(nic_link_count, count_plane_links(fabric.get_nic_count()));
    case Component::kHost:
      return is_majority(nic_link_count, fabric.nics_per_host * port_count);
    case Component::kNic:
      return is_majority(nic_link_count, port_count);
    case Component::kSpine:
      return is_majority(fabric_link_count, topology.get_leaf_count());
    default:
      return is_majority(nic_link_count,
                         count_plane_links(topology.get_leaf_nics(id.second).size())) ||
             is_majority(fabric_link_count, fabric.spine_count);
  }
}

std::string describe_component(Component component, ComponentId id) {
  constexpr std::array kFormats{"plane {0}", "host {1}", "NIC {1}",
                                "spine switch (plane {0}, spine {1})",
                                "leaf switch (plane {0}, leaf {1})"};
  return fmt::format(fmt::runtime(kFormats.at(static_cast<std::size_t>(component))), id.first,
                     id.second);
}

std::string describe_link(const Link& link) {
  return link.is_nic_link() ? fmt::format("link (plane {}, NIC {})", link.id.plane, link.id.node)
                            : fmt::format("link (plane {}, leaf {}, spine {})", link.id.plane,
                                          link.id.node, link.id.spine);
}

// Moves the links of each `component` that is at fault from `links` to a new element of `groups`.
void extract_groups(const Topology& topology, Component component, LinkCounter counter,
                    std::vector<Link>& links, std::vector<LinkGroup>& groups) {
  struct Candidate {
    std::uint64_t nic_link_count = 0;
    std::uint64_t fabric_link_count = 0;
    std::uint64_t counter_sum = 0;
    LinkGroup group;
  };
  std::map<ComponentId, Candidate> candidates;
  for (const Link& link : links) {
    if (const std::optional<ComponentId> id = find_component(topology, component, link)) {
      Candidate& candidate = candidates[*id];
      ++(link.is_nic_link() ? candidate.nic_link_count : candidate.fabric_link_count);
      candidate.counter_sum += link.totals->*counter;
    }
  }
  std::erase_if(candidates, [&](const auto& entry) {
    return !is_at_fault(topology, component, entry.first, entry.second.nic_link_count,
                        entry.second.fabric_link_count);
  });

  std::vector<Link> remaining_links;
  for (const Link& link : links) {
    const std::optional<ComponentId> id = find_component(topology, component, link);
    const auto entry = id ? candidates.find(*id) : candidates.end();
    if (entry == candidates.end() ||
        is_outlier(link.totals->*counter, entry->second.counter_sum,
                   entry->second.nic_link_count + entry->second.fabric_link_count)) {
      remaining_links.push_back(link);
    } else {
      ++entry->second.group.link_count;
      entry->second.group.totals.merge(*link.totals);
    }
  }
  links = std::move(remaining_links);
  for (auto& [id, candidate] : candidates) {
    candidate.group.name = describe_component(component, id);
    groups.push_back(std::move(candidate.group));
  }
}

}  // namespace

std::vector<LinkGroup> group_links(const Topology& topology,
                                   const metrics::HashedTable<LinkId, metrics::LinkTotals>& links,
                                   LinkCounter counter) {
  std::vector<Link> remaining_links;
  for (const auto& [id, totals] : links) {
    if (totals.*counter != 0) {
      remaining_links.push_back({id, &totals});
    }
  }
  std::sort(remaining_links.begin(), remaining_links.end(),
            [](const Link& left, const Link& right) { return left.id < right.id; });
  std::vector<LinkGroup> groups;
  for (const Component component : kComponents) {
    extract_groups(topology, component, counter, remaining_links, groups);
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
