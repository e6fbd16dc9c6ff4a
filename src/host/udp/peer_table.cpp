#include "host/udp/peer_table.hpp"

#include <fmt/core.h>

#include "base/error.hpp"

namespace spray::udp {
namespace {

void store_addresses(Peer& peer, const EndpointAddress& address) {
  peer.known_plane_count = address.count_known_planes();
  for (std::uint32_t plane = 0; plane < address.plane_count; ++plane) {
    const std::uint32_t known_plane = plane % peer.known_plane_count;
    peer.plane_addresses[plane] =
        SocketAddress(address.ip_addresses[known_plane], address.ports[known_plane]);
  }
}

}  // namespace

void PeerTable::check_address(const EndpointAddress& address) const {
  if (address.plane_count != local_address_.plane_count || address.mtu != local_address_.mtu) {
    throw InputError(fmt::format(
        "the peer has plane_count {} and mtu {}, and this endpoint has {} and {}; give both the "
        "same values (SPRAY_PLANES, SPRAY_MTU)",
        address.plane_count, address.mtu, local_address_.plane_count, local_address_.mtu));
  }
  for (std::uint32_t plane = 0; plane < address.count_known_planes(); ++plane) {
    const IpAddress& remote = address.ip_addresses[plane];
    const IpAddress& local = local_address_.ip_addresses[plane];
    if (is_ipv4(remote) != is_ipv4(local)) {
      throw InputError(
          fmt::format("plane {}: the peer's address {} and the local address {} differ in family",
                      plane, format_ip_address(remote), format_ip_address(local)));
    }
  }
}

NicId PeerTable::add_peer(const EndpointAddress& address) {
  if (const std::optional<NicId> id = find_peer(address.identity)) {
    if (get_peer(*id).known_plane_count < address.plane_count &&
        address.count_known_planes() == address.plane_count) {
      check_address(address);
      learned_addresses_[*id] = address;
    }
    return *id;
  }
  check_address(address);
  if (peers_.size() == kMaxPeerCount) {
    throw InputError(fmt::format("the endpoint has reached its limit of {} peers", kMaxPeerCount));
  }
  Peer peer;
  peer.identity = address.identity;
  peer.plane_rotation = PlaneRotation(static_cast<std::uint32_t>(
      (address.identity ^ local_address_.identity) % address.plane_count));
  store_addresses(peer, address);
  peers_.push_back(std::move(peer));
  return ids_[address.identity] = static_cast<NicId>(peers_.size());
}

void PeerTable::complete_addresses() {
  while (!learned_addresses_.empty()) {
    const auto entry = learned_addresses_.extract(learned_addresses_.begin());
    store_addresses(get_peer(entry.key()), entry.mapped());
  }
}

}  // namespace spray::udp
