#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "analysis/suspects/evidence.hpp"
#include "base/topology.hpp"

namespace spray::suspects {

// A set of links, with the target and the coordinates of a fault.
struct Component {
  // The coordinate does not apply, is unknown, or the component spans all its values.
  static constexpr std::uint32_t kAny = UINT32_MAX;

  FaultTarget target = FaultTarget::kPlane;
  std::uint32_t plane = kAny;
  std::uint32_t leaf = kAny;
  std::uint32_t spine = kAny;
  NicId nic = kAny;
  std::uint32_t host = kAny;
  std::uint32_t pod = kAny;   // Only with several.
  std::uint32_t core = kAny;  // By find_common_core.

  auto operator<=>(const Component&) const = default;
};

// Such as "link (plane 3, leaf 5, spine 9)".
std::string describe_component(const Component& component);

// The same in every plane.
struct Route {
  NicId source;
  NicId destination;
  std::uint32_t spine;  // Can be kNoSpine.
};

// The end of a route that a component is at. For a link, that is the packet's direction on it.
using SideMask = std::uint8_t;
inline constexpr SideMask kSourceSide = 1;
inline constexpr SideMask kDestinationSide = 2;
inline constexpr SideMask kBothSides = kSourceSide | kDestinationSide;

// A site is a position in the topology that every plane has, such as a leaf index. A component is a
// site in one plane, or in all.
using SiteId = std::uint32_t;
using ComponentId = std::uint32_t;

// All that the model knows about the topology: the components and the queues on each route.
class ComponentIndex {
 public:
  static constexpr SiteId kFabricSite = 0;
  static constexpr SiteId kNoSite = UINT32_MAX;
  // The links of a route in order, with kNoSite for those that a short route skips. A switch queue
  // precedes each but the first.
  static constexpr std::size_t kMaxLinkCount = 6;
  using RouteLinks = std::array<SiteId, kMaxLinkCount>;

  // `topology` must outlive the index.
  ComponentIndex(const Scenario& scenario, const Topology& topology);

  [[nodiscard]] const Topology& get_topology() const { return *topology_; }
  [[nodiscard]] std::uint32_t get_site_count() const { return site_count_; }
  [[nodiscard]] SiteId get_site(ComponentId id) const { return id / stride_; }
  [[nodiscard]] ComponentId get_id(SiteId site) const { return site * stride_; }
  [[nodiscard]] ComponentId get_id(SiteId site, std::uint32_t plane) const {
    return site * stride_ + plane + 1;
  }
  // In the plane of `other`, or in all if that spans them.
  [[nodiscard]] ComponentId get_id_like(SiteId site, ComponentId other) const {
    return site * stride_ + other % stride_;
  }
  [[nodiscard]] bool spans_planes(ComponentId id) const { return id % stride_ == 0; }
  [[nodiscard]] PlaneMask get_planes(ComponentId id) const {
    return spans_planes(id) ? ~PlaneMask{0} : PlaneMask{1} << (id % stride_ - 1);
  }
  // NICs and hosts. Any other component that spans the planes is a set of switches or links.
  [[nodiscard]] bool is_endpoint(SiteId site) const { return site >= first_nic_; }
  [[nodiscard]] bool is_host(SiteId site) const { return site >= first_host_; }
  [[nodiscard]] bool is_switch_set(ComponentId id) const {
    return spans_planes(id) && !is_endpoint(get_site(id));
  }
  // 0 for the fabric, 1 for a switch or a host, and kLinkDepth for a link or a NIC.
  static constexpr int kLinkDepth = 2;
  [[nodiscard]] int get_depth(SiteId site) const {
    return site == kFabricSite ? 0 : 1 + (is_link(site) ? 1 : 0);
  }
  // The other components that have all links of `id`.
  [[nodiscard]] std::vector<ComponentId> list_parents(ComponentId id) const;
  [[nodiscard]] bool contains(ComponentId parent, ComponentId child) const;
  // Whether `ids` have all parts of one kind of `parent`, such as all its leaves.
  [[nodiscard]] bool is_covered(ComponentId parent, std::span<const ComponentId> ids) const;
  // The links of a site that is no link, at which its traffic is counted.
  [[nodiscard]] std::vector<SiteId> list_inner_links(SiteId site) const;
  // Whether the site can fail in one direction.
  [[nodiscard]] bool is_link(SiteId site) const {
    return site >= first_fabric_link_ && site < first_host_;
  }
  [[nodiscard]] bool is_link_component(ComponentId id) const {
    return id >= get_id(first_fabric_link_) && id < get_id(first_host_);
  }
  [[nodiscard]] bool is_core_link(SiteId site) const {
    return site >= first_core_link_ && site < first_nic_;
  }
  // Of position `index` in RouteLinks.
  [[nodiscard]] static LinkTier get_tier(std::size_t index) {
    return static_cast<LinkTier>(std::min(index, kMaxLinkCount - 1 - index));
  }
  [[nodiscard]] Component get_component(ComponentId id) const;
  // Twice the index of its site's kind, plus 1 if it spans the planes.
  static constexpr std::size_t kKindCount = 16;
  [[nodiscard]] std::size_t get_kind(ComponentId id) const {
    const auto count =
        std::ranges::count_if(first_ids_, [id](ComponentId first) { return first <= id; });
    return 2 * (count - 1) + (spans_planes(id) ? 1 : 0);
  }
  // How many components are of the same kind.
  [[nodiscard]] double count_peers(ComponentId id) const {
    return peer_counts_[get_kind(id)].count;
  }
  [[nodiscard]] double get_log_peer_count(ComponentId id) const {
    return peer_counts_[get_kind(id)].log_count;
  }

  [[nodiscard]] SiteId get_nic_site(NicId nic) const { return first_nic_ + nic; }
  // A host with one NIC is that NIC.
  [[nodiscard]] SiteId get_host_site(NicId nic) const {
    return host_size_ > 1 ? first_host_ + nic / host_size_ : get_nic_site(nic);
  }
  // `link_index` is as in LeafEvidence.
  [[nodiscard]] SiteId get_link_site(std::uint32_t leaf, std::size_t link_index) const;
  [[nodiscard]] RouteLinks list_links(const Route& route) const;

  // A fault acts on each link of its component, and a plane has twice as many on a route between
  // leaves as on any other.
  [[nodiscard]] int count_crossings(SiteId site, const Route& route) const {
    return site == kFabricSite && topology_->get_location(route.source).leaf !=
                                      topology_->get_location(route.destination).leaf
               ? 2
               : 1;
  }

  // Calls `visit(site, share)` for `link` and the wider sites whose traffic is counted on it. A
  // packet that is counted on two links of a site has half a share on each.
  void visit_containing_sites(SiteId link, auto visit) const {
    visit(link, 1.0);
    if (!is_endpoint(link)) {
      visit(get_spine_site(link), 0.5);
      if (is_core_link(link)) {
        visit(first_core_ + get_link_spine(link), 0.5);
      }
      return;
    }
    const NicId nic = link - first_nic_;
    visit(kFabricSite, 0.5);
    visit(first_leaf_ + topology_->get_location(nic).leaf, 1.0);
    if (host_size_ > 1) {
      visit(first_host_ + nic / host_size_, 1.0);
    }
  }

  // Calls `visit(site, sides)` once for each site on `route`.
  void visit_sites(const Route& route, auto visit) const {
    const auto visit_ends = [&](SiteId source_site, SiteId destination_site) {
      if (source_site == destination_site) {
        visit(source_site, kBothSides);
      } else {
        visit(source_site, kSourceSide);
        visit(destination_site, kDestinationSide);
      }
    };
    const std::uint32_t source_leaf = topology_->get_location(route.source).leaf;
    const std::uint32_t destination_leaf = topology_->get_location(route.destination).leaf;
    visit(kFabricSite, kBothSides);
    visit_ends(first_leaf_ + source_leaf, first_leaf_ + destination_leaf);
    visit_ends(first_nic_ + route.source, first_nic_ + route.destination);
    if (host_size_ > 1) {
      visit_ends(first_host_ + route.source / host_size_,
                 first_host_ + route.destination / host_size_);
    }
    if (source_leaf == destination_leaf) {
      return;
    }
    const SiteId source_offset = get_pod_offset(source_leaf, route);
    const SiteId destination_offset = get_pod_offset(destination_leaf, route);
    visit_ends(kFirstSpine + source_offset, kFirstSpine + destination_offset);
    visit_ends(get_uplink_site(source_leaf, route), get_uplink_site(destination_leaf, route));
    if (source_offset != destination_offset) {
      visit(first_core_ + get_spine_index(route), kBothSides);
      visit_ends(first_core_link_ + source_offset, first_core_link_ + destination_offset);
    }
  }

  // Calls `visit(id, sides)` once for each component on `route` in `plane`. Of two components with
  // the same links, such as a NIC and its only port, only the narrower exists.
  void visit_components(const Route& route, std::uint32_t plane, auto visit) const {
    visit_sites(route, [&](SiteId site, SideMask sides) {
      if (!is_host(site)) {
        visit(get_id(site, plane), sides);
      }
      if (is_host(site) || (is_endpoint(site) ? has_several_ports_ : stride_ > 2)) {
        visit(get_id(site), sides);
      }
    });
  }

  // The sides of `route` in `plane` that the component is on; 0 if it is not on the route.
  [[nodiscard]] SideMask find_sides(ComponentId id, const Route& route, std::uint32_t plane) const {
    SideMask result = 0;
    visit_components(route, plane,
                     [&](ComponentId other, SideMask sides) { result |= other == id ? sides : 0; });
    return result;
  }

 private:
  static constexpr SiteId kFirstSpine = 1;

  struct PeerCount {
    double count;
    double log_count;
  };

  [[nodiscard]] static std::uint32_t get_spine_index(const Route& route) {
    return route.spine == kNoSpine ? 0 : route.spine;
  }
  [[nodiscard]] SiteId get_uplink_site(std::uint32_t leaf, const Route& route) const {
    return first_fabric_link_ + leaf * spine_count_ + get_spine_index(route);
  }

  // Of the route's spine in the pod of `leaf`, among the spines or the core links.
  [[nodiscard]] SiteId get_pod_offset(std::uint32_t leaf, const Route& route) const {
    return (has_pods_ ? topology_->get_pod(leaf) * spine_count_ : 0) + get_spine_index(route);
  }
  // These two take a fabric link or a core link.
  [[nodiscard]] std::uint32_t get_link_spine(SiteId link) const {
    return (link - first_fabric_link_) % spine_count_;
  }
  [[nodiscard]] SiteId get_spine_site(SiteId link) const;

  const Topology* topology_;
  bool has_pods_;
  bool has_named_spines_;
  bool has_several_ports_;
  std::uint32_t host_size_;
  std::uint32_t spine_count_;  // 1 with entropy labels.
  std::uint32_t stride_;       // Components for each site.
  // The cores of a spine index are one site, and so are their links to one pod.
  SiteId first_core_;
  SiteId first_leaf_;
  SiteId first_fabric_link_;
  SiteId first_core_link_;
  SiteId first_nic_;
  SiteId first_host_;
  std::uint32_t site_count_;
  std::array<ComponentId, kKindCount / 2> first_ids_{};  // Of each kind of site.
  std::array<PeerCount, kKindCount> peer_counts_{};      // By get_kind.
};

}  // namespace spray::suspects
