#include "host/udp/datagram.hpp"

#include <netinet/ip.h>
#include <netinet/ip6.h>
#include <netinet/udp.h>

#include "host/backend/backend.hpp"
#include "transport/checksum.hpp"

namespace spray::udp {
namespace {

// Covers the address and the layout of datagrams.
constexpr std::uint8_t kFormatVersion = 7;

struct EncodedAddress {
  backend::AddressKind kind = backend::AddressKind::kUdp;
  std::uint8_t version = kFormatVersion;
  std::array<std::uint8_t, 22> reserved{};
  EndpointAddress content;
  std::uint64_t checksum = 0;
};
static_assert(std::has_unique_object_representations_v<EncodedAddress>);

std::uint64_t compute_checksum(const EncodedAddress& encoded) {
  return transport::compute_checksum(&encoded, offsetof(EncodedAddress, checksum));
}

}  // namespace

std::uint32_t Notice::compute_checksum() const {
  return transport::compute_checksum(this, offsetof(Notice, checksum));
}

std::uint64_t RouteProbe::compute_checksum() const {
  return transport::compute_checksum(this, offsetof(RouteProbe, checksum));
}

std::uint32_t get_packet_overhead(const IpAddress& address) {
  return static_cast<std::uint32_t>((is_ipv4(address) ? sizeof(iphdr) : sizeof(ip6_hdr)) +
                                    sizeof(udphdr) + kDatagramHeaderSize);
}

spray_address encode_address(const EndpointAddress& address) {
  EncodedAddress encoded{.content = address};
  encoded.checksum = compute_checksum(encoded);
  return std::bit_cast<spray_address>(encoded);
}

std::optional<EndpointAddress> decode_address(const spray_address& bytes) {
  const auto encoded = std::bit_cast<EncodedAddress>(bytes);
  if (encoded.kind != backend::AddressKind::kUdp || encoded.version != kFormatVersion ||
      encoded.checksum != compute_checksum(encoded) || encoded.content.identity == 0 ||
      encoded.content.count_known_planes() == 0) {
    return std::nullopt;
  }
  return encoded.content;
}

}  // namespace spray::udp
