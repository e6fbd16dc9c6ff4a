#include "host/api/compact_address.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/error.hpp"
#include "host/backend/backend.hpp"
#include "host/udp/datagram.hpp"
#include "transport/checksum.hpp"

namespace spray::api {
namespace {

using Bytes = std::vector<std::uint8_t>;
using ByteSpan = std::span<const std::uint8_t>;

// Of the expanded address, so that it also covers the format's version.
using Checksum = std::uint16_t;

// Bit i is set if byte i is equal in all IP addresses.
using ByteMask = std::uint16_t;

constexpr auto kUdpKind = static_cast<std::uint8_t>(backend::AddressKind::kUdp);
constexpr std::size_t kIpv4Size = 4;
constexpr udp::IpAddress kMappedIpv4Prefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};

// Each plane's IP address and port follow, unless they can be derived: the planes use the first
// `address_count` addresses in turn, and the ports from `first_port` on if that is not 0.
// With `is_partial`, only the first `address_count` planes are known.
// With `has_byte_mask`, a ByteMask comes first, and the addresses after the first omit its bytes.
struct UdpFields {
  std::uint8_t kind = kUdpKind;
  std::uint8_t plane_count = 0;
  std::uint8_t address_count : 6 = 1;
  std::uint8_t is_partial : 1 = 0;
  std::uint8_t has_byte_mask : 1 = 0;
  std::uint8_t ipv4_mask = 0;
  std::uint16_t mtu = 0;
  std::uint16_t first_port = 0;
  udp::Identity identity = 0;
};

void check_address(bool is_valid) {
  if (!is_valid) {
    throw InputError("the address is damaged, or is of another version of libspray");
  }
}

Checksum compute_address_checksum(const spray_address& address) {
  return static_cast<Checksum>(transport::compute_checksum(&address, sizeof(address)));
}

template <typename Value>
void append_value(Bytes& bytes, const Value& value) {
  std::ranges::copy(std::bit_cast<std::array<std::uint8_t, sizeof(Value)>>(value),
                    std::back_inserter(bytes));
}

void take_bytes(ByteSpan& bytes, std::span<std::uint8_t> output) {
  check_address(output.size() <= bytes.size());
  std::ranges::copy(bytes.first(output.size()), output.begin());
  bytes = bytes.subspan(output.size());
}

template <typename Value>
Value take_value(ByteSpan& bytes) {
  std::array<std::uint8_t, sizeof(Value)> value{};
  take_bytes(bytes, value);
  return std::bit_cast<Value>(value);
}

// Calls `visit` with each byte of a plane's address that the compact form stores.
template <typename Visitor>
void visit_stored_bytes(udp::IpAddress& address, bool has_ipv4, ByteMask omitted_bytes,
                        Visitor visit) {
  for (std::size_t index = has_ipv4 ? address.size() - kIpv4Size : 0; index < address.size();
       ++index) {
    if ((omitted_bytes >> index & 1) == 0) {
      visit(address[index]);
    }
  }
}

// The addresses of one host mostly differ in a few bytes, such as the subnet's.
ByteMask find_shared_bytes(std::span<const udp::IpAddress> addresses) {
  ByteMask mask = 0;
  for (std::size_t index = 0; index < sizeof(udp::IpAddress); ++index) {
    const bool is_shared = std::ranges::all_of(addresses, [&](const udp::IpAddress& address) {
      return address[index] == addresses.front()[index];
    });
    mask |= static_cast<ByteMask>(is_shared ? 1U << index : 0);
  }
  return mask;
}

void append_udp_address(Bytes& bytes, udp::EndpointAddress address) {
  const auto planes = std::span(address.ip_addresses).first(address.count_known_planes());
  const bool is_partial = planes.size() != address.plane_count;
  UdpFields fields{.plane_count = static_cast<std::uint8_t>(address.plane_count),
                   .is_partial = is_partial,
                   .mtu = static_cast<std::uint16_t>(address.mtu),
                   .first_port = address.ports[0],
                   .identity = address.identity};
  while (is_partial
             ? fields.address_count != planes.size()
             : !std::equal(planes.begin() + fields.address_count, planes.end(), planes.begin())) {
    ++fields.address_count;
  }
  for (std::size_t plane = 0; plane < fields.address_count; ++plane) {
    fields.ipv4_mask |= static_cast<std::uint8_t>(udp::is_ipv4(planes[plane]) ? 1U << plane : 0);
  }
  for (std::size_t plane = 1; plane < planes.size(); ++plane) {
    fields.first_port = address.ports[plane] == address.ports[0] + plane ? fields.first_port : 0;
  }
  // IPv4 addresses and two IPv6 addresses are short enough, and keep a size that their values do
  // not change.
  const ByteMask shared_bytes =
      fields.ipv4_mask == 0 && fields.address_count > 2 ? find_shared_bytes(planes) : 0;
  fields.has_byte_mask = shared_bytes != 0;
  append_value(bytes, fields);
  if (fields.has_byte_mask != 0) {
    append_value(bytes, shared_bytes);
  }
  for (std::size_t plane = 0; plane < planes.size(); ++plane) {
    if (plane < fields.address_count) {
      visit_stored_bytes(planes[plane], udp::is_ipv4(planes[plane]), plane == 0 ? 0 : shared_bytes,
                         [&](std::uint8_t byte) { bytes.push_back(byte); });
    }
    if (fields.first_port == 0) {
      append_value(bytes, address.ports[plane]);
    }
  }
}

spray_address expand_udp_address(ByteSpan bytes) {
  const auto fields = take_value<UdpFields>(bytes);
  const std::size_t known_count =
      fields.is_partial != 0 ? fields.address_count : fields.plane_count;
  check_address(known_count <= fields.plane_count &&
                fields.plane_count <= backend::kMaxUdpPlaneCount);
  const ByteMask shared_bytes = fields.has_byte_mask != 0 ? take_value<ByteMask>(bytes) : 0;
  udp::EndpointAddress address{
      .identity = fields.identity, .mtu = fields.mtu, .plane_count = fields.plane_count};
  for (std::size_t plane = 0; plane < known_count; ++plane) {
    udp::IpAddress& ip_address = address.ip_addresses[plane];
    if (plane < fields.address_count) {
      const ByteMask omitted_bytes = plane == 0 ? 0 : shared_bytes;
      ip_address = omitted_bytes == 0 ? kMappedIpv4Prefix : address.ip_addresses[0];
      visit_stored_bytes(ip_address, (fields.ipv4_mask >> plane & 1) != 0, omitted_bytes,
                         [&](std::uint8_t& byte) { byte = take_value<std::uint8_t>(bytes); });
    } else {
      ip_address = address.ip_addresses[plane - fields.address_count];
    }
    address.ports[plane] = fields.first_port == 0
                               ? take_value<std::uint16_t>(bytes)
                               : static_cast<std::uint16_t>(fields.first_port + plane);
  }
  return udp::encode_address(address);
}

}  // namespace

Bytes compress_address(const spray_address& address) {
  Bytes bytes;
  append_value(bytes, compute_address_checksum(address));
  if (address.bytes[0] == kUdpKind) {
    const udp::EndpointAddress decoded =
        udp::decode_address(address).value_or(udp::EndpointAddress{});
    check_address(decoded.plane_count != 0 && decoded.plane_count <= backend::kMaxUdpPlaneCount);
    append_udp_address(bytes, decoded);
  } else {
    // A simulated NIC's address is mostly trailing zeros.
    ByteSpan content = address.bytes;
    while (!content.empty() && content.back() == 0) {
      content = content.first(content.size() - 1);
    }
    std::ranges::copy(content, std::back_inserter(bytes));
    check_address(!content.empty() && bytes.size() <= SPRAY_MAX_COMPACT_ADDRESS_SIZE);
  }
  return bytes;
}

spray_address shorten_address(const spray_address& address) {
  spray_address result = address;
  // Only a UDP address can exceed the size, and none with one plane does.
  while (compress_address(result).size() > SPRAY_SHORT_COMPACT_ADDRESS_SIZE) {
    udp::EndpointAddress decoded = udp::decode_address(result).value_or(udp::EndpointAddress{});
    check_address(decoded.count_known_planes() > 1);
    const std::uint32_t plane = decoded.count_known_planes() - 1;
    decoded.ip_addresses[plane] = {};
    decoded.ports[plane] = 0;
    result = udp::encode_address(decoded);
  }
  return result;
}

spray_address expand_address(ByteSpan bytes) {
  check_address(bytes.size() > sizeof(Checksum) && bytes.size() <= SPRAY_MAX_COMPACT_ADDRESS_SIZE);
  const auto checksum = take_value<Checksum>(bytes);
  spray_address address{};
  if (bytes.front() == kUdpKind) {
    address = expand_udp_address(bytes);
  } else {
    std::ranges::copy(bytes, std::begin(address.bytes));
  }
  check_address(checksum == compute_address_checksum(address));
  return address;
}

}  // namespace spray::api
