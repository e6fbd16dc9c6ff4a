#pragma once

#include <spray/spray.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/units.hpp"
#include "host/backend/options.hpp"
#include "host/udp/route_set.hpp"
#include "host/udp/socket_address.hpp"
#include "transport/packet.hpp"

// The formats that UDP adds to the transport's wire format. README.md specifies them.
namespace spray::udp {

static_assert(std::endian::native == std::endian::little, "the formats are little-endian");

// A random number that names one endpoint, from open to close. Never 0.
using Identity = std::uint64_t;

// Starts every datagram. One data packet of the transport follows it, or control packets.
struct Envelope {
  Identity destination;
  Identity source;  // 0 in an Introduction.
};

// Precedes an endpoint's packets until the peer has answered, so that the peer can answer.
struct Introduction {
  Envelope envelope;
  spray_address source_address;
};

// Asks for an Introduction, while the sender has only a partial address of the peer. Its size tells
// it from an Introduction.
struct AddressRequest {
  Introduction introduction;
  std::uint64_t reserved = 0;
};

// The byte after the envelope, unless that is an introduction's. A packet starts with its NIC ids,
// which are 0 on the wire.
enum class DatagramKind : std::uint8_t {
  kPackets,
  kFragment,
  // The kinds from here on are notices, except kRouteProbe.
  kPause,  // For `value` milliseconds; see FlowCommand.
  kAdmission,
  kMtuProbe,       // Padded to the size of a datagram with `value` bytes of payload.
  kMtuProbeReply,  // Repeats `plane`, `number` and `value`.
  kKeepalive,      // Answers the queries and probes that an overloaded receiver drops.
  kRouteProbe,
  kPortCheck,          // See PortChecker. Its endpoint ignores it.
  kPortRefusal,        // A check that another endpoint returns.
  kFinalAck,           // See FinalAck.
  kCloseConfirmation,  // The source needs no further ACK: it has the final one, or is closing.
};

// A message between two drivers, which the transport does not see.
struct Notice {
  Envelope envelope;
  DatagramKind kind;
  std::uint8_t plane;  // That a probe or a check tests. Its reply may take another.
  std::array<std::uint8_t, 2> reserved;
  std::uint32_t number;  // Counts pauses and admissions, or rounds of probes; shows a late notice.
  std::uint32_t value;
  std::uint32_t checksum;  // Of the preceding bytes.

  [[nodiscard]] std::uint32_t compute_checksum() const;
  [[nodiscard]] std::size_t get_datagram_size() const {
    return kind == DatagramKind::kMtuProbe
               ? sizeof(Envelope) + kHeaderSize + value
               : sizeof(Notice) + (kind == DatagramKind::kFinalAck ? kHeaderSize : 0);
  }
};

// An ACK of a closing endpoint, which asks for kCloseConfirmation. See CloseHandshake.
struct FinalAck {
  Notice notice;
  std::array<std::byte, kHeaderSize> packet;
};

// See DatagramKind.
inline transport::PacketHeader clear_nic_ids(transport::PacketHeader header) {
  header.source = header.destination = 0;
  return header;
}

// See RouteSearch.
struct RouteProbe {
  static constexpr std::uint8_t kStageCount = 3;

  Envelope envelope;
  DatagramKind kind = DatagramKind::kRouteProbe;
  std::uint8_t stage = 0;
  std::uint8_t plane = 0;  // With `port_index`, the route of this datagram.
  std::uint8_t port_index = 0;
  std::uint32_t search_number = 0;  // Counts the searches of the end that sent stage 0.
  RouteSet arrived_routes;          // Of the previous stage.
  std::uint64_t checksum = 0;       // Of the preceding bytes.

  [[nodiscard]] std::uint64_t compute_checksum() const;
};

inline constexpr std::uint32_t kDatagramHeaderSize = sizeof(Envelope) + kHeaderSize;

// Limit of one send or receive, with or without segmentation offload: an IPv4 datagram's payload.
inline constexpr std::uint32_t kMaxDatagramSize = 65'507;

// The bytes of an IP packet from `address` that precede a data packet's payload.
std::uint32_t get_packet_overhead(const IpAddress& address);

// The content of a spray_address.
struct EndpointAddress {
  Identity identity = 0;
  std::uint32_t mtu = 0;
  std::uint32_t plane_count = 0;
  std::array<IpAddress, backend::kMaxUdpPlaneCount> ip_addresses{};
  std::array<std::uint16_t, backend::kMaxUdpPlaneCount> ports{};

  // A partial address omits the planes from this one on. Their IP addresses and ports are 0.
  [[nodiscard]] std::uint32_t count_known_planes() const {
    const auto planes = std::span(ports).first(std::min<std::size_t>(plane_count, ports.size()));
    return static_cast<std::uint32_t>(std::ranges::find(planes, 0) - planes.begin());
  }
};

spray_address encode_address(const EndpointAddress& address);

// Returns nothing if the kind, version, checksum or identity of `bytes` is invalid.
std::optional<EndpointAddress> decode_address(const spray_address& bytes);

}  // namespace spray::udp
