#include "host/api/compact_address.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>

#include "base/error.hpp"
#include "host/udp/datagram.hpp"

namespace spray::test {
namespace {

// The addresses differ in their last `varying_size` bytes.
spray_address make_udp_address(std::size_t address_count, bool has_ipv4, std::size_t port_stride,
                               std::size_t varying_size = 2) {
  udp::EndpointAddress address{.identity = 0x0123'4567'89ab'cdef, .mtu = 65'000, .plane_count = 8};
  for (std::size_t plane = 0; plane < address.plane_count; ++plane) {
    udp::IpAddress& ip_address = address.ip_addresses[plane];
    ip_address = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 10, 0, 0, 1};
    ip_address[0] = has_ipv4 ? 0 : 0xfd;
    std::ranges::fill(std::span(ip_address).last(varying_size), plane % address_count);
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
  EXPECT_EQ(check_round_trip(make_udp_address(8, false, 3, 16)), SPRAY_MAX_COMPACT_ADDRESS_SIZE);
}

TEST(CompactAddressTest, StoresTheSharedBytesOfIpv6AddressesOnce) {
  EXPECT_EQ(check_round_trip(make_udp_address(3, false, 1, 7)), 50);
  EXPECT_EQ(check_round_trip(make_udp_address(4, false, 1, 4)), 48);
  EXPECT_EQ(check_round_trip(make_udp_address(8, false, 1, 2)), 50);
  EXPECT_LE(check_round_trip(make_udp_address(8, false, 3, 15)), SPRAY_MAX_COMPACT_ADDRESS_SIZE);
}

// Open MPI 4.1 takes names of 64 bytes, 6 of which the provider needs for itself.
TEST(CompactAddressTest, UnrelatedIpv6AddressesFitInOpenMpi4) {
  for (std::size_t address_count = 3; address_count <= 8; ++address_count) {
    for (const std::size_t port_stride : {1, 3}) {
      for (const std::size_t varying_size : {9, 16}) {
        const spray_address address =
            api::shorten_address(make_udp_address(address_count, false, port_stride, varying_size));
        EXPECT_LE(check_round_trip(address), SPRAY_SHORT_COMPACT_ADDRESS_SIZE);
        EXPECT_GE(
            udp::decode_address(address).value_or(udp::EndpointAddress{}).count_known_planes(),
            port_stride == 1 ? 2 : 1);
      }
    }
  }
}

TEST(CompactAddressTest, ShortensNoAddressThatFits) {
  const spray_address address = make_udp_address(8, true, 1);
  EXPECT_EQ(api::compress_address(api::shorten_address(address)), api::compress_address(address));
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
