#include <gtest/gtest.h>

#include "unit/transport/test_network.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

// Each NIC of leaf 0 keeps writing to a different leaf. Returns the data packets for which
// `is_on_path` held during `duration`; they and control packets are dropped if `is_down`.
std::uint32_t count_path_packets(TestNetwork& network,
                                 const std::function<bool(const TestPacket&)>& is_on_path,
                                 bool is_down, Picoseconds duration) {
  std::uint32_t packet_count = 0;
  network.set_filter([&](TestPacket& packet) {
    packet_count += is_on_path(packet) && packet.is_data() ? 1 : 0;
    return !(is_down && is_on_path(packet));
  });
  for (Picoseconds time{0}; time < duration; time += 10us) {
    for (const NicId sender : {kSender, kSender + 1}) {
      const std::uint64_t offset = network.get_time() / 10us % 4 * kMebibyte;
      network.post_write(sender,
                         TestNetwork::make_request(kReceiver + 2 * sender, offset, kMebibyte));
    }
    network.run_for(10us);
  }
  network.set_filter([](TestPacket&) { return true; });
  return packet_count;
}

void expect_retirement_and_restoration(const std::function<bool(const TestPacket&)>& is_on_path) {
  TestNetwork network({}, 3);
  EXPECT_GT(count_path_packets(network, is_on_path, true, 50us), 0);
  EXPECT_EQ(count_path_packets(network, is_on_path, true, 200us), 0);
  count_path_packets(network, is_on_path, false, 60us);
  EXPECT_GT(count_path_packets(network, is_on_path, false, 50us), 0);
  EXPECT_TRUE(network.run_until_idle());
}

bool is_on_link(const TestPacket& packet) {
  const PacketHeader& header = packet.stripe.header;
  return packet.member.plane == 3 && header.label == 9 &&
         (header.source < 2) != (header.destination < 2);
}

TEST(PathHealthTest, RetiresAndRestoresADeadLink) { expect_retirement_and_restoration(is_on_link); }

TEST(PathHealthTest, RetiresAndRestoresADeadPlane) {
  expect_retirement_and_restoration(
      [](const TestPacket& packet) { return packet.member.plane == 3; });
}

TEST(PathHealthTest, KeepsALossyLinkRetiredAlthoughProbesSucceed) {
  TestNetwork network({}, 3);
  const auto is_data_on_link = [](const TestPacket& packet) {
    return packet.is_data() && is_on_link(packet);
  };
  count_path_packets(network, is_data_on_link, true, 50us);
  EXPECT_EQ(count_path_packets(network, is_data_on_link, false, 500us), 0);
  EXPECT_GT(
      count_path_packets(network, is_data_on_link, false, network.get_profile().hold_down_time), 0);
}

TEST(PathHealthTest, RestoresARouteWhoseProbeTargetHasADeadPort) {
  TestNetwork network;
  std::uint32_t packet_count = 0;
  network.set_filter([&](TestPacket& packet) {
    const bool is_to_receiver = packet.stripe.header.destination == kReceiver;
    packet_count += is_on_link(packet) && packet.is_data() && !is_to_receiver ? 1 : 0;
    return !(is_on_link(packet) && is_to_receiver);
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 4 * kMebibyte));
  ASSERT_TRUE(network.run_until_idle());
  for (int index = 0; index < 20; ++index) {
    network.post_write(kSender, TestNetwork::make_request(kReceiver + 1, 0, 4 * kMebibyte));
    ASSERT_TRUE(network.run_until_idle());
  }
  EXPECT_GT(packet_count, 0);
}

TEST(PathHealthTest, SendsNothingOnAPortThatIsSignalledDown) {
  TestNetwork network({}, 3);
  network.get_endpoint(kSender).handle_link_signal(3, false, network.get_time());
  const auto is_on_port = [](const TestPacket& packet) {
    return packet.member.plane == 3 && packet.stripe.header.source == kSender;
  };
  EXPECT_EQ(count_path_packets(network, is_on_port, true, 50us), 0);
}

TEST(PathHealthTest, RestoresASlowPlaneWhenItIsTheOnlyOneLeft) {
  TestNetwork network({}, 3);
  network.set_filter([](TestPacket& packet) { return packet.member.plane != 3; });
  for (const NicId destination : {kReceiver, kReceiver + 2}) {
    network.post_write(kSender, TestNetwork::make_request(destination, 0, kMebibyte));
  }
  ASSERT_TRUE(network.run_until_idle());
  network.set_filter([&](TestPacket& packet) {
    packet.delay += network.get_profile().loss_deadline;
    return packet.member.plane == 3;
  });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, 0, 1));
  ASSERT_TRUE(network.run_until_idle(50ms));
  EXPECT_EQ(network.get_statuses(kSender), std::vector(3, WriteStatus::kOk));
}

// Single packets are declared lost at the deadline, long after a probe has restored their plane.
TEST(PathHealthTest, LossesOfAnEndedOutageRetireNothing) {
  TestNetwork network;
  network.set_filter([](TestPacket& packet) { return packet.member.plane != 3; });
  for (std::uint64_t index = 0; index < 32; ++index) {
    network.post_write(kSender, TestNetwork::make_request(kReceiver, index * 4096, 4096));
  }
  network.post_write(kSender, TestNetwork::make_request(kReceiver, kMebibyte, 3 * kMebibyte));
  network.run_for(20us);
  network.set_filter([](TestPacket&) { return true; });
  network.post_write(kSender, TestNetwork::make_request(kReceiver, kMebibyte, 3 * kMebibyte));
  ASSERT_TRUE(network.run_until_idle());

  std::uint32_t plane_event_count = 0;
  while (const auto event = network.get_endpoint(kSender).poll_path_event()) {
    EXPECT_LT(event->time, network.get_profile().loss_deadline);
    plane_event_count += event->scope == PathEvent::Scope::kNicLink ? 1 : 0;
  }
  EXPECT_EQ(plane_event_count, 2);
}

TEST(PathHealthTest, RepairedPlaneReturnsWithinTwoRoundTrips) {
  const auto is_on_plane = [](const TestPacket& packet) { return packet.member.plane == 3; };
  for (Picoseconds outage_duration = 50us; outage_duration <= 80us; outage_duration += 10us) {
    TestNetwork network({}, 3);
    count_path_packets(network, is_on_plane, true, outage_duration);
    EXPECT_GT(count_path_packets(network, is_on_plane, false, 20us), 0);
  }
}

TEST(LinkArbiterTest, NeedsTwoRoutesThatShareOnlyTheLink) {
  const TestNetwork network;
  LinkArbiter arbiter;
  const auto record_report = [&](std::uint32_t spine, NicId near_nic, std::uint32_t far_leaf) {
    return arbiter.record_report(network.get_profile(), {3, spine, near_nic, far_leaf}, 0us);
  };
  EXPECT_FALSE(record_report(9, 0, 5));
  EXPECT_FALSE(record_report(9, 0, 6));  // The NIC's own port may be at fault.
  EXPECT_FALSE(record_report(8, 1, 7));
  EXPECT_FALSE(record_report(8, 0, 7));  // The far leaf's link may be at fault.
  EXPECT_TRUE(record_report(9, 1, 7));
}

TEST(LinkArbiterTest, EachLinkIsScannedByItsArbiterAlone) {
  for (const NicPorts nic_ports : {NicPorts::kAllPlanes, NicPorts::kOnePlane}) {
    const Topology topology(
        {.host_count = 12, .nic_ports = nic_ports, .nics_per_leaf = 6, .spine_count = 20});
    const Profile profile({}, topology, 1);
    std::uint32_t link_count = 0;
    for (const NicId id : topology.get_leaf_nics(1)) {
      const NicContext nic(profile, id);
      visit_planes(nic.location.plane_mask, [&](std::uint32_t plane) {
        LinkArbiter::visit_spines(nic, plane, [&](std::uint32_t spine) {
          EXPECT_EQ(LinkArbiter::find_arbiter(topology, 1, plane, spine), id);
          ++link_count;
        });
      });
    }
    EXPECT_EQ(link_count, 8 * 20);
  }
}

}  // namespace
}  // namespace spray::transport
