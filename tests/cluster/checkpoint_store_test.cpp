#include "cluster/checkpoint/checkpoint_store.hpp"

#include <gmock/gmock.h>

#include "cluster/cluster_testing.hpp"
#include "support/temporary_directory.hpp"

namespace spray::cluster {
namespace {

using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

TEST(CheckpointStoreTest, RestoresWhatWasSaved) {
  const test::TemporaryDirectory directory;
  Bytes state = make_bytes(300'000, 1);
  const Bytes image = encode_image([&](ArchiveWriter& archive) { archive(state); });
  const ImageId id{1, 2, compute_checksum(image)};
  ASSERT_TRUE(CheckpointStore(directory.get_path()).write_image(id, image));

  Bytes restored_state;
  decode_image(id, CheckpointStore(directory.get_path()).read_image(id),
               [&](ArchiveReader& archive) { archive(restored_state); });
  EXPECT_TRUE(restored_state == state);
}

TEST(CheckpointStoreTest, RemovesADamagedImageInsteadOfReturningIt) {
  const test::TemporaryDirectory directory;
  const CheckpointStore store(directory.get_path());
  const Bytes image = make_bytes(100, 1);
  const ImageId id{1, 2, compute_checksum(image)};
  ASSERT_TRUE(store.write_image(id, ByteSpan(image).first(99)));
  EXPECT_THAT(store.read_image(id), IsEmpty());
  EXPECT_THAT(store.list_images(), IsEmpty());
}

TEST(CheckpointStoreTest, RemovesOnlyTheRunsOwnOlderImages) {
  const test::TemporaryDirectory directory;
  directory.write_file("1-1-1.leaf", "not an image");
  const CheckpointStore store(directory.get_path());
  for (const ImageId& id : {ImageId{1, 1, 5}, ImageId{1, 2, 6}, ImageId{2, 1, 7}}) {
    ASSERT_TRUE(store.write_image(id, {}));
  }
  store.remove_images(1, 0, 2);
  EXPECT_THAT(store.list_images(), UnorderedElementsAre(ImageId{1, 2, 6}, ImageId{2, 1, 7}));
  EXPECT_EQ(directory.read_file("1-1-1.leaf"), "not an image");
}

TEST(CheckpointStoreTest, ReportsAnUnusableDirectoryOnEachWrite) {
  const test::TemporaryDirectory directory;
  const CheckpointStore store(directory.write_file("file", "") / "state");
  EXPECT_FALSE(store.write_image({1, 1, 1}, {}));
  EXPECT_THAT(store.list_images(), IsEmpty());
}

}  // namespace
}  // namespace spray::cluster
