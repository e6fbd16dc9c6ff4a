#include "sim/fabric/payload_bytes.hpp"

#include <gmock/gmock.h>

#include "base/archive.hpp"

namespace spray::fabric {
namespace {

// Returns the serialized size.
std::size_t expect_round_trip(std::span<const std::byte> bytes) {
  PayloadBytes payload;
  payload.assign_bytes(bytes);
  std::vector<std::byte> serialized;
  ArchiveWriter{serialized}(payload);
  PayloadBytes copy;
  ArchiveReader{serialized}(copy);
  EXPECT_THAT(copy.get_bytes(), ::testing::ElementsAreArray(bytes));
  return serialized.size();
}

TEST(PayloadBytesTest, OnlyBytesOutsideTheSourceAreSerialized) {
  const std::span<const std::byte> bytes = get_source_bytes().subspan(kSourcePeriod - 1, 4096);
  EXPECT_LE(expect_round_trip(bytes), 16);
  EXPECT_GT(expect_round_trip(std::vector(bytes.begin(), bytes.end())), bytes.size());
}

}  // namespace
}  // namespace spray::fabric
