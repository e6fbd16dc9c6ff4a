#include "api/compact_address.hpp"

#include <gtest/gtest.h>

#include <cstring>

#include "base/error.hpp"
#include "udp/datagram.hpp"

namespace spray::test {
namespace {

spray_address make_udp_address(std::size_t address_count, bool has_ipv4, std::size_t port_stride) {
  udp::EndpointAddress address{.identity = 0x0123'4567'89ab'cdef, .mtu = 65'000, .plane_count = 8};
  for (std::size_t plane = 0; plane < address.plane_count; ++plane) {
    udp::IpAddress& ip_address = address.ip_addresses[plane];
    ip_address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, 0, 1};
    ip_address[0] = has_ipv4 ? 0 : 0xfd;
    ip_address[14] = static_cast<std::uint8_t>(plane % address_count);
    address.ports[plane] = static_cast<std::uint16_t>(7500 + plane * port_stride);
  }
  return udp::encode_address(address);
}

// Returns the compact size.
std::size_t check_round_trip(const spray_address& address) {
  const std::vector bytes = api::compress_address(address);
  const spray_address expanded = api::expand_address(bytes);
  EXPECT_EQ(std::memcmp(&expanded, &address, sizeof(address)), 0);
  return bytes.size();
}

TEST(CompactAddressTest, HasTheDocumentedSizes) {
  EXPECT_EQ(check_round_trip(make_udp_address(8, true, 1)), 50);
  EXPECT_EQ(check_round_trip(make_udp_address(2, false, 1)), 50);
  EXPECT_EQ(check_round_trip(make_udp_address(4, true, 3)), 50);
  EXPECT_EQ(check_round_trip(make_udp_address(1, false, 3)), 50);
  EXPECT_EQ(check_round_trip(make_udp_address(3, true, 1)), 30);
  EXPECT_EQ(check_round_trip(make_udp_address(8, false, 3)), SPRAY_MAX_COMPACT_ADDRESS_SIZE);
}

TEST(CompactAddressTest, RefusesDamagedAndTruncatedBytes) {
  const std::vector bytes = api::compress_address(make_udp_address(3, true, 3));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::vector damaged_bytes = bytes;
    damaged_bytes[index] ^= 1;
    EXPECT_THROW(api::expand_address(damaged_bytes), InputError) << index;
    EXPECT_THROW(api::expand_address(std::span(bytes).first(index)), InputError) << index;
  }
  EXPECT_THROW(api::compress_address({}), InputError);
}

}  // namespace
}  // namespace spray::test
