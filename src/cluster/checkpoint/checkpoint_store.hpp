#pragma once

#include <compare>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <vector>

#include "net/channel/serialization.hpp"

namespace spray::cluster {

inline constexpr std::uint32_t kImageFormatVersion = 1;

// Names the saved state of one leaf by its contents. Only the coordinator's record says which
// images form a checkpoint, so a stale, foreign or damaged file is never restored.
struct ImageId {
  std::uint64_t run_id = 0;
  std::uint64_t sequence = 0;  // Of the checkpoint in the run.
  std::uint64_t checksum = 0;

  auto operator<=>(const ImageId&) const = default;
};

// An image is the format version and what `save_leaf` writes, by columns and compressed.
Bytes encode_image(const std::function<void(ArchiveWriter&)>& save_leaf);

// As encode_image in two phases: a copy of the columns, which is several times faster, and its
// compression in slices of about half a millisecond.
class ImageSnapshot {
 public:
  explicit ImageSnapshot(const std::function<void(ArchiveWriter&)>& save_leaf);

  // Returns the image with the last slice, and no bytes before.
  Bytes compress_slice();

 private:
  std::deque<Bytes> slices_;
  StreamCompressor compressor_;
};

// Throws RunError if `image` is not the image `id`, or `restore_leaf` does not read all of it.
void decode_image(const ImageId& id, ByteSpan image,
                  const std::function<void(ArchiveReader&)>& restore_leaf);

// The images in a state directory, which threads, workers and runs may share.
class CheckpointStore {
 public:
  // Each call uses open_state_directory. If that fails, so does each write.
  explicit CheckpointStore(std::filesystem::path state_directory);

  // Equal for the workers that share the directory on one machine.
  [[nodiscard]] std::uint64_t get_storage_id() const { return storage_id_; }

  // In bytes; 0 if the directory is unusable.
  [[nodiscard]] std::uint64_t measure_free_size() const;

  // Returns whether the image is on disk.
  [[nodiscard]] bool write_image(const ImageId& id, ByteSpan image) const;

  // Returns no bytes if the image is missing or fails its checksum. Removes a file that fails it,
  // so that list_images does not offer it again.
  [[nodiscard]] Bytes read_image(const ImageId& id) const;

  [[nodiscard]] std::vector<ImageId> list_images() const;

  // Removes the run's files, complete or not, with a sequence in [`first_sequence`,
  // `end_sequence`).
  void remove_images(std::uint64_t run_id, std::uint64_t first_sequence,
                     std::uint64_t end_sequence) const;

 private:
  std::filesystem::path state_directory_;
  std::uint64_t storage_id_ = 0;
};

}  // namespace spray::cluster
