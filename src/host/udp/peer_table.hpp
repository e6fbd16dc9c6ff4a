#pragma once

#include <deque>
#include <optional>
#include <unordered_map>
#include <vector>

#include "host/udp/datagram.hpp"
#include "host/udp/liveness_port.hpp"
#include "host/udp/plane_rotation.hpp"
#include "host/udp/protocol_clock.hpp"
#include "transport/priority.hpp"

namespace spray::udp {

// The transport's id of the local endpoint. Peers count from 1.
inline constexpr NicId kLocalNicId = 0;

// What PathMtuDiscovery knows of one plane's path to a peer. Sizes are those of payloads.
struct PathMtu {
  static constexpr std::uint32_t kUnlimited = UINT32_MAX;

  std::uint32_t route_payload_size = kUnlimited;
  std::uint32_t probed_payload_size = kUnlimited;  // Limited only by a black hole.
  std::uint32_t largest_reply_size = 0;            // In the current series of probe rounds.
  std::uint32_t retest_count = 0;
  std::uint32_t missing_part_count = 0;   // Of the latest retest: see send_retest_probes.
  std::uint32_t failed_retest_count = 0;  // Whose parts have all returned.
  Picoseconds round_send_time{0};         // Of the latest probe round on this plane.
  Picoseconds next_check_time{0};

  [[nodiscard]] std::uint32_t get_max_payload_size() const {
    return std::min(route_payload_size, probed_payload_size);
  }
};

// The series of probe rounds to a peer, which tests one plane at a time.
struct MtuProbeSeries {
  PlaneMask lossy_planes = 0;  // That have lost data since a loss last caused a round.
  std::uint32_t plane = 0;     // Of that round.
  std::uint32_t round_number = 0;
  PlaneMask round_planes = 0;  // On which the round of `round_number` was sent.
  std::uint32_t round_send_count = 0;
  std::uint8_t failed_round_count = 0;
  Picoseconds next_probe_time{0};
  Picoseconds probe_interval{0};
};

// The route that the control packets of one kind share in the batch of `time`.
struct ControlRoute {
  Picoseconds time = kNever;
  PlaneMask planes = 0;
  std::uint16_t label = 0;
};

// What PortChecker knows of a peer's latest silence.
struct PortChecks {
  WallTime silence_start_time;  // Peer::last_packet_time.
  std::uint32_t silence_number = 0;
  PlaneMask refused_planes = 0;
  std::optional<LivenessProbe> liveness_probe = std::nullopt;
};

struct Peer {
  Identity identity = 0;
  std::array<SocketAddress, backend::kMaxUdpPlaneCount> plane_addresses;
  // Below the plane count after a partial address. The other planes then borrow these addresses.
  std::uint32_t known_plane_count = 0;
  WallTime next_address_request_time;
  // PlaneSockets takes each plane's next hop as usable until then.
  mutable std::array<WallTime, backend::kMaxUdpPlaneCount> next_neighbor_check_times;
  bool needs_introduction = true;        // No datagram has arrived from the peer.
  std::uint32_t sent_notice_number = 0;  // Of the latest pause or admission in each direction.
  std::uint32_t received_notice_number = 0;
  WallTime next_keepalive_time;
  WallTime last_packet_time = WallTime::min();  // Of its latest packet of any kind.
  bool needs_liveness_watch = true;
  std::vector<LivenessWatch> liveness_watches;  // At most one for each of its addresses.
  PortChecks port_checks;
  // The plane of the latest data that it has acknowledged, whose port no firewall rejected.
  std::optional<std::uint32_t> reached_plane;
  // Its packs of this incarnation were freed, so none of that data is placed any more.
  std::optional<std::uint32_t> abandoned_incarnation;
  WallTime next_port_check_time;         // Of SilenceMonitor.
  std::uint32_t placed_incarnation = 0;  // Of its latest placed packet.
  bool has_sent_data = false;
  bool has_confirmed_close = false;  // It needs no further ACK.
  // Of the peer's data in the latest round of receive calls that had any.
  PlaneMask data_planes = 0;
  transport::Priority data_priority = transport::Priority::kNormal;
  std::uint64_t data_size = 0;  // 0 once flow control has counted it.
  // Until then its queries stand for data that has not arrived. See FlowControl::record_query.
  WallTime data_wait_end_time = WallTime::max();
  PlaneRotation plane_rotation;
  RouteSet working_routes;  // To the peer, from a RouteSearch. If it is empty, all routes are used.
  WallTime route_expiry_time = WallTime::max();  // Of `working_routes`.
  ControlRoute ack_route;
  ControlRoute query_route;
  std::array<PathMtu, backend::kMaxUdpPlaneCount> path_mtus;
  MtuProbeSeries mtu_probe_series;
};

// Assigns the transport's NIC ids to identities. A restarted process is a new peer.
class PeerTable {
 public:
  static constexpr std::size_t kMaxPeerCount = 1 << 20;

  explicit PeerTable(const EndpointAddress& local_address) : local_address_(local_address) {}

  // Returns the id of `address`, which is added if it is new. Throws InputError if its planes or
  // MTU differ from the local ones, or the table is full.
  NicId add_peer(const EndpointAddress& address);

  // Stores the planes that add_peer has learned of known peers. No batch may be in a send call,
  // since its threads read the addresses.
  void complete_addresses();

  [[nodiscard]] std::optional<NicId> find_peer(Identity identity) const {
    const auto entry = ids_.find(identity);
    return entry == ids_.end() ? std::nullopt : std::optional{entry->second};
  }

  [[nodiscard]] bool contains_peer(NicId id) const { return id - 1 < peers_.size(); }

  // The reference stays valid as long as the table.
  [[nodiscard]] Peer& get_peer(NicId id) { return peers_[id - 1]; }

 private:
  void check_address(const EndpointAddress& address) const;

  EndpointAddress local_address_;
  std::unordered_map<NicId, EndpointAddress> learned_addresses_;
  std::deque<Peer> peers_;
  std::unordered_map<Identity, NicId> ids_;
};

}  // namespace spray::udp
