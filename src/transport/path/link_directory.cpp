#include "transport/path/link_directory.hpp"

namespace spray::transport {
namespace {

// A digest is the XOR of these values of its links. None is 0, the digest of no link.
std::uint16_t hash_link(LinkCode link) {
  return static_cast<std::uint16_t>(1 + reduce_to_range(mix_bits(link + 1U), UINT16_MAX));
}

std::uint16_t compute_digest(std::span<const LinkCode> links) {
  std::uint16_t digest = 0;
  for (const LinkCode link : links) {
    digest ^= hash_link(link);
  }
  return digest;
}

std::uint64_t compute_filter(const Profile& profile, std::span<const LinkCode> links,
                             std::uint32_t filter_size) {
  std::uint64_t filter = 0;
  for (const LinkCode link : links) {
    filter |= std::uint64_t{1} << link / profile.plane_count % filter_size;
  }
  return filter;
}

PlaneMask find_spine_planes(const Profile& profile, std::span<const LinkCode> links,
                            std::uint32_t spine) {
  const std::uint32_t first = spine * profile.plane_count;
  PlaneMask planes = 0;
  if (links.empty()) {
    return 0;
  }
  // As std::lower_bound, whose branches are unpredictable.
  const LinkCode* link = links.data();
  for (std::size_t count = links.size(); count > 1; count -= count / 2) {
    link += count / 2 * std::size_t{link[count / 2 - 1] < first};
  }
  for (link += *link < first ? 1 : 0;
       link != std::to_address(links.end()) && *link < first + profile.plane_count; ++link) {
    planes |= PlaneMask{1} << (*link - first);
  }
  return planes;
}

// Growth by doubling would leave a third of the memory unused.
void reserve_elements(auto& array, std::size_t count) {
  if (array.size() + count > array.capacity()) {
    array.reserve(array.size() + array.size() / 8 + count);
  }
}

constexpr std::uint32_t kFullFilter = (1U << PeerLinks::kFilterSize) - 1;

}  // namespace

bool LinkDirectory::set_local_link(const Profile& profile, LinkCode link, bool is_retired) {
  const auto position = std::ranges::lower_bound(local_links_, link);
  if ((position != local_links_.end() && *position == link) == is_retired) {
    return false;
  }
  is_retired ? local_links_.insert(position, link) : local_links_.erase(position);
  digest_ ^= hash_link(link);
  latest_link_ = local_links_.size() == 1 ? local_links_[0] : link;
  spine_filter_ = compute_filter(profile, local_links_, 64);
  update_route_link_count();
  return true;
}

void LinkDirectory::update_route_link_count() {
  route_link_count_ = static_cast<std::uint32_t>(
      local_links_.size() + remote_links_.size() / std::max<std::size_t>(leaves_.size(), 1));
}

PlaneMask LinkDirectory::find_planes(const Profile& profile, PeerLinks peer_links,
                                     std::uint32_t spine) const {
  PlaneMask planes =
      (spine_filter_ >> spine % 64 & 1) != 0 ? find_spine_planes(profile, local_links_, spine) : 0;
  if ((peer_links.spine_filter >> spine % PeerLinks::kFilterSize & 1) != 0) {
    planes |= find_spine_planes(profile,
                                peer_links.is_single ? std::span(&peer_links.handle, 1)
                                                     : get_links(leaves_[peer_links.handle]),
                                spine);
  }
  return planes;
}

PeerLinks LinkDirectory::find_leaf(std::uint32_t leaf) const {
  const auto found = std::ranges::find(leaves_, leaf, &Leaf::leaf);
  return found == leaves_.end()
             ? PeerLinks{}
             : PeerLinks{.spine_filter = kFullFilter,
                         .digest = found->digest,
                         .handle = static_cast<std::uint16_t>(found - leaves_.begin())};
}

// Most changes are one link, and need no request.
bool LinkDirectory::record_advertisement(const Profile& profile, std::uint32_t leaf_index,
                                         LinkAdvertisement advertisement, PeerLinks& peer_links,
                                         Picoseconds now) {
  const auto [digest, latest_link, offsets] = advertisement;
  const auto set_filter = [&](std::span<const LinkCode> links) {
    peer_links.spine_filter = compute_filter(profile, links, PeerLinks::kFilterSize) & kFullFilter;
  };
  const PeerLinks earlier = peer_links;
  const bool has_leaf = has_list(earlier);
  if (digest == 0 || digest == hash_link(latest_link)) {
    const std::span links(&latest_link, digest == 0 ? 0 : 1);
    if (has_leaf) {
      replace_links(leaves_[earlier.handle], 0, UINT16_MAX, links);
    }
    peer_links = {.is_single = 1, .digest = digest, .handle = latest_link};
    set_filter(links);
    return false;
  }
  const auto round = static_cast<std::uint8_t>(now / (2 * profile.round_trip));
  peer_links = has_leaf ? earlier : find_leaf(leaf_index);
  if (peer_links.spine_filter == 0) {
    if (leaves_.size() == kMaxLeafCount || remote_links_.size() >= kMaxRemoteLinkCount) {
      peer_links.digest = digest;
      return false;
    }
    peer_links.handle = static_cast<std::uint16_t>(leaves_.size());
    const auto end = static_cast<std::uint16_t>(remote_links_.size());
    reserve_elements(leaves_, 1);
    leaves_.push_back({leaf_index, end, end, 0, static_cast<std::uint8_t>(round - 1), false});
    replace_links(leaves_.back(), 0, UINT16_MAX, {&earlier.handle, earlier.spine_filter != 0});
  }
  Leaf& leaf = leaves_[peer_links.handle];
  if ((leaf.digest ^ hash_link(latest_link)) == digest) {
    replace_links(leaf, latest_link, latest_link,
                  {&latest_link, !std::ranges::binary_search(get_links(leaf), latest_link)});
  }
  // The NICs of a leaf can disagree, so a connection waits for only one list.
  const auto waiting_digest = static_cast<std::uint16_t>(~digest);
  const bool has_new_list = has_leaf && earlier.digest == waiting_digest && !leaf.is_requested;
  if (leaf.digest == digest || has_new_list || remote_links_.size() >= kMaxRemoteLinkCount) {
    peer_links.digest = digest;
    set_filter(get_links(leaf));
    return false;
  }
  peer_links.digest = waiting_digest;
  leaf.is_requested = true;
  peer_links.spine_filter = kFullFilter;
  return std::exchange(leaf.request_round, round) != round;
}

void LinkDirectory::record_list(std::uint32_t leaf, const LinkListFields& list) {
  const auto links =
      std::span(list.links).first(std::min<std::size_t>(list.count, list.links.size()));
  if (const PeerLinks peer_links = find_leaf(leaf);
      peer_links.spine_filter != 0 && remote_links_.size() < kMaxRemoteLinkCount) {
    replace_links(leaves_[peer_links.handle], list.first, list.last, links);
    leaves_[peer_links.handle].is_requested &= list.last != UINT16_MAX;
  }
}

void LinkDirectory::replace_links(Leaf& leaf, LinkCode first, LinkCode last,
                                  std::span<const LinkCode> links) {
  reserve_elements(remote_links_, links.size());
  const auto leaf_end = remote_links_.begin() + leaf.end;
  const auto begin = std::lower_bound(remote_links_.begin() + leaf.begin, leaf_end, first);
  const auto end = std::upper_bound(begin, leaf_end, last);
  const std::ptrdiff_t growth = std::ssize(links) - (end - begin);
  leaf.digest ^= compute_digest({begin, end});
  leaf.digest ^= compute_digest(links);
  remote_links_.insert(remote_links_.erase(begin, end), links.begin(), links.end());
  leaf.end = static_cast<std::uint16_t>(leaf.end + growth);
  for (Leaf& later : std::span(&leaf + 1, leaves_.data() + leaves_.size())) {
    later.begin = static_cast<std::uint16_t>(later.begin + growth);
    later.end = static_cast<std::uint16_t>(later.end + growth);
  }
  update_route_link_count();
}

}  // namespace spray::transport
