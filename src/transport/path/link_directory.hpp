#pragma once

#include <span>

#include "transport/nic_context.hpp"

namespace spray::transport {

// A connection's reference to the retired links of its peer's leaf.
struct PeerLinks {
  static constexpr std::uint32_t kFilterSize = 31;

  std::uint32_t spine_filter : kFilterSize = 0;  // Bit (spine mod 31) is set for each link.
  std::uint32_t is_single : 1 = 0;
  std::uint16_t digest = 0;
  std::uint16_t handle = 0;  // The LinkCode if `is_single`, and otherwise an index of a leaf.
};

// The fabric links that their arbiters have retired: on the NIC's own leaf, from their notices, and
// on its peers' leaves, from the peers. A link takes two bytes, and has no timer.
class LinkDirectory {
 public:
  [[nodiscard]] std::span<const LinkCode> get_local_links() const { return local_links_; }
  [[nodiscard]] LinkAdvertisement get_advertisement() const { return {digest_, latest_link_, 0}; }
  // Returns whether that is a change.
  bool set_local_link(const Profile& profile, LinkCode link, bool is_retired);

  [[nodiscard]] bool may_have_link(PeerLinks peer_links, std::uint32_t spine) const {
    return (((spine_filter_ >> spine % 64) |
             (peer_links.spine_filter >> spine % PeerLinks::kFilterSize)) &
            1) != 0;
  }
  // The planes in which the link of `spine` is retired on either leaf.
  [[nodiscard]] PlaneMask find_planes(const Profile& profile, PeerLinks peer_links,
                                      std::uint32_t spine) const;
  // The reference to `leaf`, by a linear search.
  [[nodiscard]] PeerLinks find_leaf(std::uint32_t leaf) const;
  // On the two leaves of a mean route.
  [[nodiscard]] std::size_t count_route_links() const { return route_link_count_; }

  // Takes the advertisement of a peer on `leaf`, whose digest differs from that of `peer_links`.
  // Returns true if the caller must request the peer's list.
  [[nodiscard]] bool record_advertisement(const Profile& profile, std::uint32_t leaf,
                                          LinkAdvertisement advertisement, PeerLinks& peer_links,
                                          Picoseconds now);
  // Takes one packet of that list.
  void record_list(std::uint32_t leaf, const LinkListFields& list);

  // Whether so many stripes search the lists of the peers' leaves that prefetching them pays.
  [[nodiscard]] bool has_long_lists() const {
    constexpr std::size_t kMinLinkCount = 128;
    return remote_links_.size() >= kMinLinkCount;
  }
  // These two start loading what find_planes reads. The second reads what the first has loaded.
  void prefetch_leaf(PeerLinks peer_links) const {
    if (has_list(peer_links)) {
      prefetch_line(&leaves_[peer_links.handle]);
    }
  }
  void prefetch_list(PeerLinks peer_links) const {
    if (has_list(peer_links)) {
      const Leaf& leaf = leaves_[peer_links.handle];
      prefetch_line(remote_links_.data() + leaf.begin);
      prefetch_line(remote_links_.data() + leaf.end);
    }
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return local_links_.get_memory_size() + leaves_.get_memory_size() +
           remote_links_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(spine_filter_, digest_, latest_link_, route_link_count_, local_links_, leaves_,
            remote_links_);
  }

  // Beyond these limits a sender learns the links of further leaves from its own losses.
  static constexpr std::size_t kMaxLeafCount = 1024;
  static constexpr std::size_t kMaxRemoteLinkCount = 16'384;

 private:
  struct Leaf {
    std::uint32_t leaf;
    std::uint16_t begin;  // In `remote_links_`.
    std::uint16_t end;
    std::uint16_t digest;
    std::uint8_t request_round;  // The low bits of the latest request's time, in 2 round trips.
    bool is_requested;           // Until the list arrives.
  };

  [[nodiscard]] static bool has_list(PeerLinks peer_links) {
    return peer_links.spine_filter != 0 && !peer_links.is_single;
  }
  [[nodiscard]] std::span<const LinkCode> get_links(const Leaf& leaf) const {
    return std::span(remote_links_).subspan(leaf.begin, leaf.end - leaf.begin);
  }
  // Replaces the links of `leaf` from `first` to `last` by `links`, which are sorted.
  void replace_links(Leaf& leaf, LinkCode first, LinkCode last, std::span<const LinkCode> links);
  void update_route_link_count();

  std::uint64_t spine_filter_ = 0;  // Bit (spine mod 64) is set for each local link.
  std::uint16_t digest_ = 0;
  LinkCode latest_link_ = 0;
  std::uint32_t route_link_count_ = 0;
  FlatArray<LinkCode> local_links_;  // Sorted.
  FlatArray<Leaf> leaves_;
  FlatArray<LinkCode> remote_links_;  // In the order of `leaves_`; sorted within each.
};

}  // namespace spray::transport
