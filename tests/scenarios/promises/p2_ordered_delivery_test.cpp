#include <map>

#include "scenarios/promises/fabric_variants.hpp"

// P2: a connection completes messages to the receiver in posting order, with no duplicate and no
// gap, in any arrival order.
namespace spray::promises {
namespace {

constexpr std::uint64_t kMessageCount = 2 * 40;

// Delay, loss and duplication reorder whole messages, and the sequence numbers wrap around.
const std::string kScenario = R"(
  fabric = { hosts = 4, nics_per_host = 2, nics_per_leaf = 2, spines = 4 }
  transport = { initial_sequence = 4294967200 }
  job = { steps = 2, step_period = "0us" }
  traffic = [{ pattern = "all-to-all", size = [1, "60KB"], writes = 40 }]
  fault = [
    { target = "spine", plane = 0, spine = 1, kind = "delay", extra_delay = "7us" },
    { target = "plane", plane = 1, kind = "drop", probability = 0.02 },
    { target = "plane", plane = 0, kind = "duplicate", probability = 0.05, extra_delay = "150us" },
  ]
)";

class OrderedDeliveryTest : public PromiseTest {
 protected:
  // Returns how many messages were placed before their predecessor.
  static std::uint64_t expect_ordered_delivery(const fuzz::RunRecord& record) {
    std::map<std::uint64_t, std::map<std::uint64_t, const fuzz::WriteRow*>> connections;
    for (const fuzz::WriteRow& write : record.writes) {
      EXPECT_TRUE(write.is_ok());
      EXPECT_TRUE(connections[write.connection].emplace(write.message, &write).second);
    }
    EXPECT_EQ(connections.size(), 8 * 3);
    std::uint64_t reordered_count = 0;
    for (const auto& [connection, messages] : connections) {
      EXPECT_EQ(messages.size(), kMessageCount);
      for (std::uint64_t message = 1; message < kMessageCount; ++message) {
        const fuzz::WriteRow& previous = *messages.at(message - 1);
        const fuzz::WriteRow& write = *messages.at(message);
        EXPECT_EQ(write.delivery_time, std::max(write.placement_time, previous.delivery_time));
        reordered_count += write.placement_time < previous.placement_time ? 1 : 0;
      }
    }
    return reordered_count;
  }
};

TEST_P(OrderedDeliveryTest, DeliversInPostingOrderWhateverThePlacementOrder) {
  EXPECT_GT(expect_ordered_delivery(run_scenario(make_scenario(kScenario))), 20);
}

TEST_P(OrderedDeliveryTest, PlacesOverlappingWritesInPostingOrder) {
  EXPECT_EQ(
      expect_ordered_delivery(run_scenario(make_scenario(kScenario, {"traffic.0.overlap=true"}))),
      0);
}

SPRAY_INSTANTIATE_PROMISE_TEST(OrderedDeliveryTest);

}  // namespace
}  // namespace spray::promises
