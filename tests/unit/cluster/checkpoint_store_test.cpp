#include "cluster/checkpoint/checkpoint_store.hpp"

#include <gmock/gmock.h>

#include "cluster/checkpoint/column_codec.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/cluster_testing.hpp"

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

// Every third byte offset of an element is constant.
void write_array(std::uint64_t count, std::size_t element_size, ArchiveWriter& archive) {
  Bytes elements = make_bytes(count * element_size, count);
  for (std::size_t index = 0; index < elements.size(); ++index) {
    elements[index] = index % element_size % 3 == 2 ? std::byte{7} : elements[index];
  }
  archive(count);
  archive.transfer_bytes(elements.data(), elements.size());
}

Bytes collect_columns(const std::function<void(ArchiveWriter&)>& write_values) {
  Bytes output;
  encode_columns(write_values,
                 [&](ByteSpan bytes) { output.insert(output.end(), bytes.begin(), bytes.end()); });
  return output;
}

TEST(ColumnCodecTest, RestoresArraysOfEveryShape) {
  const auto write_arrays = [](ArchiveWriter& archive) {
    for (const std::uint64_t count : {0, 1, 15, 16, 17, 255, 511, 512, 527, 528, 1100}) {
      for (const std::size_t element_size : {0, 1, 3, 8, 15, 16, 17, 56, 1024, 1025}) {
        write_array(count, element_size, archive);
      }
    }
  };
  Bytes expected_bytes;
  ArchiveWriter archive(expected_bytes);
  write_arrays(archive);
  EXPECT_TRUE(decode_columns(collect_columns(write_arrays)) == expected_bytes);
}

TEST(ColumnCodecTest, StoresAConstantColumnOnce) {
  EXPECT_LT(collect_columns(std::bind_front(write_array, 500, 48)).size(), 500 * 33);
}

TEST(ColumnCodecTest, RefusesATruncatedInput) {
  const Bytes input = collect_columns(std::bind_front(write_array, 20, 17));
  for (std::size_t size = 0; size < input.size() - sizeof(std::uint64_t); ++size) {
    Bytes truncated_input = input;
    truncated_input.erase(truncated_input.begin() + static_cast<std::ptrdiff_t>(size),
                          truncated_input.end() - sizeof(std::uint64_t));
    EXPECT_THROW(decode_columns(truncated_input), RunError) << size;
  }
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
