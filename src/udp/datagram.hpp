#pragma once

#include <spray/spray.h>

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "backend/options.hpp"
#include "base/units.hpp"
#include "udp/socket_address.hpp"

// The formats that UDP adds to the transport's wire format. docs/udp.md specifies them.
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

inline constexpr std::uint32_t kDatagramHeaderSize = sizeof(Envelope) + kHeaderSize;

// Limit of one send or receive, with or without segmentation offload: an IPv4 datagram's payload.
inline constexpr std::uint32_t kMaxDatagramSize = 65'507;

// The content of a spray_address.
struct EndpointAddress {
  Identity identity = 0;
  std::uint32_t mtu = 0;
  std::uint32_t plane_count = 0;
  std::array<IpAddress, backend::kMaxUdpPlaneCount> ip_addresses{};
  std::array<std::uint16_t, backend::kMaxUdpPlaneCount> ports{};
};

spray_address encode_address(const EndpointAddress& address);

// Returns nothing if the kind, version, checksum or identity of `bytes` is invalid.
std::optional<EndpointAddress> decode_address(const spray_address& bytes);

}  // namespace spray::udp
