#include "sim/nic/client_endpoint.hpp"

#include <gtest/gtest.h>

#include "sim/engine/model.hpp"

namespace spray::nic {
namespace {

// Whether a packet that was sent in epoch 1 is placed by its receiver in `receiver_epoch`.
bool is_placed_in_epoch(std::uint64_t receiver_epoch) {
  Scenario scenario;
  scenario.fabric.host_count = 1;
  const engine::Model model(scenario);
  ClientEndpoint sender(model.environment, 0, 0);
  ClientEndpoint receiver(model.environment, 1, 0);
  const ClientCommand post{.kind = ClientCommand::Kind::kPost, .key = 9, .peer = 2, .peer_nic = 1};
  const ClientCommand registration{.kind = ClientCommand::Kind::kRegister, .key = 9};
  sender.handle_input({1, 0, 0, {post}, {}}, 1, false, {});
  receiver.handle_input({2, 1, 1, {registration}, {}}, receiver_epoch, false, {});

  transport::Endpoint scenario_endpoint(model.environment.profile, 0);
  transport::Stripe stripe{};
  SPRAY_CHECK(sender.poll_shared_ports(scenario_endpoint, {}, stripe));
  const auto plane =
      static_cast<std::uint8_t>(transport::find_lowest_bit(stripe.header.plane_mask));
  receiver.handle_packet(stripe.header, {0, plane, 0}, {}, {});
  return !receiver.take_output({}).value_or(ClientOutput{}).placements.empty();
}

TEST(ClientEndpointTest, PlacesNoPacketFromBeforeRollback) {
  EXPECT_TRUE(is_placed_in_epoch(1));
  EXPECT_FALSE(is_placed_in_epoch(2));
}

}  // namespace
}  // namespace spray::nic
