#pragma once

#include <deque>
#include <optional>
#include <unordered_map>

#include "udp/datagram.hpp"

namespace spray::udp {

// The transport's id of the local endpoint. Peers count from 1.
inline constexpr NicId kLocalNicId = 0;

struct Peer {
  Identity identity = 0;
  std::array<SocketAddress, backend::kMaxUdpPlaneCount> plane_addresses;
  bool needs_introduction = true;  // No datagram has arrived from the peer.
  bool is_in_error_state = false;
};

// Assigns the transport's NIC ids to identities. A restarted process is a new peer.
class PeerTable {
 public:
  static constexpr std::size_t kMaxPeerCount = 1 << 20;

  explicit PeerTable(const EndpointAddress& local_address) : local_address_(local_address) {}

  // Returns the id of `address`, which is added if it is new. Throws InputError if its planes or
  // MTU differ from the local ones, or the table is full.
  NicId add_peer(const EndpointAddress& address);

  [[nodiscard]] std::optional<NicId> find_peer(Identity identity) const {
    const auto entry = ids_.find(identity);
    return entry == ids_.end() ? std::nullopt : std::optional{entry->second};
  }

  [[nodiscard]] bool contains_peer(NicId id) const { return id - 1 < peers_.size(); }

  // The reference stays valid as long as the table.
  [[nodiscard]] Peer& get_peer(NicId id) { return peers_[id - 1]; }

 private:
  EndpointAddress local_address_;
  std::deque<Peer> peers_;
  std::unordered_map<Identity, NicId> ids_;
};

}  // namespace spray::udp
