#include "transport/congestion/delivery_planes.hpp"

#include <gtest/gtest.h>

namespace spray::transport {
namespace {

TEST(DeliveryPlanesTest, SmallSampleKeepsTheEarlierPlanes) {
  DeliveryPlanes planes;
  for (int index = 0; index < 3; ++index) {
    planes.record_deliveries(0x7F);
  }
  EXPECT_EQ(planes.take_planes(8), 0x7FU);
  EXPECT_EQ(planes.take_planes(8), 0U);

  planes.record_deliveries(0x01);
  EXPECT_EQ(planes.take_planes(8), 0x7FU);

  for (int index = 0; index < 4; ++index) {
    planes.record_deliveries(0x0F);
  }
  EXPECT_EQ(planes.take_planes(8), 0x0FU);
}

}  // namespace
}  // namespace spray::transport
