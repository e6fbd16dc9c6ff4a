// Options, addresses and datagrams that belong to no connection.

#include <gmock/gmock.h>

#include <cstring>

#include "support/api_host.hpp"
#include "system/udp/relay.hpp"

namespace spray::udp {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

spray_options make_address_options(const char* addresses) {
  spray_options options{};
  options.addresses = addresses;
  return options;
}

TEST(UdpEndpointTest, BindsOnlyLoopbackByDefault) {
  const EndpointAddress address = decode_address(Endpoint().get_address()).value();

  EXPECT_EQ(address.plane_count, 8);
  for (const IpAddress& ip_address : address.ip_addresses) {
    EXPECT_EQ(format_ip_address(ip_address), "127.0.0.1");
  }
}

TEST(UdpEndpointTest, AssignsAddressesAndInterfacesToPlanesInTurn) {
  const std::vector source = test::generate_bytes(1 << 20, 1);
  test::Host sender(0, make_address_options("127.0.0.2"));
  test::Host receiver(source.size(), make_address_options("127.0.0.3, lo"));

  const EndpointAddress address = decode_address(receiver.endpoint.get_address()).value();
  EXPECT_EQ(format_ip_address(address.ip_addresses[6]), "127.0.0.3");
  EXPECT_EQ(format_ip_address(address.ip_addresses[7]), "127.0.0.1");
  EXPECT_EQ(sender.complete_write(test::make_write(sender.connect_to(receiver),
                                                   receiver.region.get_key(), 0, source)),
            SPRAY_WRITE_OK);
}

TEST(UdpEndpointTest, WritesOverIpv6) {
  const std::vector source = test::generate_bytes(1 << 20, 1);
  std::optional<test::Host> host;
  try {
    host.emplace(source.size(), make_address_options("::1"));
  } catch (const Error& error) {
    GTEST_SKIP() << error.what();
  }
  host->endpoint.post_write(
      test::make_write(host->connect_to(*host), host->region.get_key(), 0, source));

  EXPECT_THAT(host->wait_for_statuses(2), testing::Each(SPRAY_WRITE_OK));
  EXPECT_TRUE(host->memory == source);
  EXPECT_THAT([&] { test::Host().connect_to(*host); },
              ThrowsMessage<Error>(HasSubstr("differ in family")));
}

TEST(UdpEndpointTest, NamesInvalidOption) {
  EXPECT_THAT([] { return Endpoint(make_address_options("0.0.0.0")); },
              ThrowsMessage<Error>(HasSubstr("(SPRAY_ADDRESSES): '0.0.0.0' is neither")));
  setenv("SPRAY_PLANES", "9", 1);
  EXPECT_THAT([] { return Endpoint(); },
              ThrowsMessage<Error>(HasSubstr("(SPRAY_PLANES) is '9'; expected an integer from 1")));
  unsetenv("SPRAY_PLANES");
}

TEST(UdpEndpointTest, RefusesPeerWithOtherMtu) {
  spray_options options{};
  options.mtu = 1000;
  EXPECT_THAT([&] { test::Host().connect_to(test::Host(0, options)); },
              ThrowsMessage<Error>(HasSubstr("mtu 1000")));
}

TEST(UdpEndpointTest, RefusesAddressWithAnyByteChanged) {
  const spray_address address = Endpoint().get_address();
  for (std::size_t index = 0; index < sizeof(address); ++index) {
    spray_address damaged_address = address;
    damaged_address.bytes[index] ^= 0x10;
    EXPECT_FALSE(decode_address(damaged_address)) << "byte " << index;
  }
}

TEST(UdpEndpointTest, CountsAndDropsStrayAndMalformedDatagrams) {
  test::Host sender;
  // On 127.0.0.1, the datagrams of other tests to their closed endpoints would count too.
  test::Host receiver(4096, make_address_options(make_process_loopback_address(getpid()).c_str()));
  const spray_peer peer = sender.connect_to(receiver);
  receiver.connect_to(sender);
  const EndpointAddress address = decode_address(receiver.endpoint.get_address()).value();
  const Identity sender_identity = decode_address(sender.endpoint.get_address())->identity;
  const auto send_datagram = [&](Envelope envelope, std::size_t size) {
    std::vector bytes = test::generate_bytes(sizeof(envelope) + size, size);
    std::memcpy(bytes.data(), &envelope, sizeof(envelope));
    LoopbackSocket().send_datagram(std::span(bytes).first(size), address.ports[0],
                                   address.ip_addresses[0]);
  };

  send_datagram({address.identity + 1, sender_identity}, 200);
  send_datagram({address.identity, sender_identity + 1}, 200);
  for (const std::size_t size : {0U, kDatagramHeaderSize - 1, 200U, kMaxDatagramSize}) {
    send_datagram({address.identity, sender_identity}, size);
  }
  send_datagram({address.identity, 0}, sizeof(Introduction));
  // One write on each plane, so that one of them follows the datagrams above.
  for (std::uint32_t plane = 0; plane < address.plane_count; ++plane) {
    ASSERT_EQ(sender.complete_write(test::make_write(peer, receiver.region.get_key(), 0, {})),
              SPRAY_WRITE_OK);
  }

  const spray_counters counters = receiver.endpoint.get_counters();
  EXPECT_EQ(counters.stray_datagrams, 2);
  EXPECT_EQ(counters.malformed_datagrams, 5);
  EXPECT_TRUE(test::is_zero(receiver.memory));
}

}  // namespace
}  // namespace spray::udp
