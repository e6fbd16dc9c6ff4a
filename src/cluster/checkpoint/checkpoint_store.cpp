#include "cluster/checkpoint/checkpoint_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <charconv>
#include <optional>
#include <system_error>

#include "base/files.hpp"
#include "base/hash.hpp"
#include "cluster/checkpoint/column_codec.hpp"
#include "cluster/checkpoint/state_directory.hpp"
#include "cluster/system/machine.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kExtension = ".leaf";

std::string format_file_name(const ImageId& id) {
  return fmt::format("{:016x}-{:016x}-{:016x}{}", id.run_id, id.sequence, id.checksum, kExtension);
}

// Also accepts the name of an image's temporary file.
std::optional<ImageId> parse_file_name(std::string_view name) {
  constexpr std::size_t kDigitCount = 16;
  ImageId id;
  std::string_view remainder = name;
  for (std::uint64_t* field : {&id.run_id, &id.sequence, &id.checksum}) {
    const std::string_view digits = remainder.substr(0, kDigitCount);
    std::from_chars(digits.begin(), digits.end(), *field, 16);
    remainder.remove_prefix(std::min(remainder.size(), kDigitCount + 1));
  }
  return name.starts_with(format_file_name(id)) ? std::optional(id) : std::nullopt;
}

template <typename Function>
void visit_image_files(const fs::path& state_directory, Function visit_file) {
  try {
    const AnchoredPath directory = open_state_directory(state_directory);
    for (const std::string& name : list_directory(directory)) {
      if (const auto id = parse_file_name(name)) {
        visit_file(*id, directory / name);
      }
    }
  } catch (const std::system_error&) {
    return;  // Each write logs the reason.
  }
}

// Each slice reuses the pages of the last one in the page cache; see cluster/system/heap.hpp.
void write_in_slices(ByteSpan image, const File& file) {
  constexpr std::size_t kSliceSize = std::size_t{512} << 10;
  const std::string_view contents(reinterpret_cast<const char*>(image.data()), image.size());
  for (std::size_t offset = 0; offset < contents.size(); offset += kSliceSize) {
    if (offset != 0) {
      file.drop_cached_pages();
    }
    file.write_text(contents.substr(offset, kSliceSize));
  }
}

void write_image_contents(const std::function<void(ArchiveWriter&)>& save_leaf,
                          const std::function<void(ByteSpan)>& handle_bytes) {
  const auto write_values = [&](ArchiveWriter& archive) {
    std::uint32_t version = kImageFormatVersion;
    archive(version);
    save_leaf(archive);
  };
  encode_columns(write_values, handle_bytes);
}

}  // namespace

Bytes encode_image(const std::function<void(ArchiveWriter&)>& save_leaf) {
  return compress_archive([&](ArchiveWriter& archive) {
    write_image_contents(
        save_leaf, [&](ByteSpan bytes) { archive.transfer_bytes(bytes.data(), bytes.size()); });
  });
}

ImageSnapshot::ImageSnapshot(const std::function<void(ArchiveWriter&)>& save_leaf) {
  constexpr std::size_t kSliceSize = std::size_t{256} << 10;
  write_image_contents(save_leaf, [this](ByteSpan bytes) {
    while (!bytes.empty()) {
      if (slices_.empty() || slices_.back().size() == kSliceSize) {
        slices_.emplace_back().reserve(kSliceSize);
      }
      Bytes& slice = slices_.back();
      const ByteSpan part = bytes.first(std::min(bytes.size(), kSliceSize - slice.size()));
      slice.insert(slice.end(), part.begin(), part.end());
      bytes = bytes.subspan(part.size());
    }
  });
}

Bytes ImageSnapshot::compress_slice() {
  compressor_.add_bytes(slices_.front());
  slices_.pop_front();
  return slices_.empty() ? compressor_.finish_stream() : Bytes{};
}

void decode_image(const ImageId& id, ByteSpan image,
                  const std::function<void(ArchiveReader&)>& restore_leaf) {
  if (compute_checksum(image) != id.checksum) {
    throw RunError("a checkpoint image fails its checksum");
  }
  const Bytes state = decode_columns(decompress_bytes(image));
  ArchiveReader archive(state);
  std::uint32_t version = 0;
  archive(version);
  if (version != kImageFormatVersion) {
    throw RunError(fmt::format("a checkpoint image has version {}, expected {}", version,
                               kImageFormatVersion));
  }
  restore_leaf(archive);
  SPRAY_CHECK(archive.get_remaining_size() == 0);
}

CheckpointStore::CheckpointStore(fs::path state_directory)
    : state_directory_(std::move(state_directory)) {
  struct stat status {};
  stat(state_directory_.c_str(), &status);
  storage_id_ = hash_values(get_machine_id(), status.st_dev, status.st_ino);
}

std::uint64_t CheckpointStore::measure_free_size() const {
  std::error_code error;
  const fs::space_info space = fs::space(state_directory_, error);
  return error ? 0 : space.available;
}

bool CheckpointStore::write_image(const ImageId& id, ByteSpan image) const {
  try {
    replace_private_file(open_state_directory(state_directory_) / format_file_name(id),
                         std::bind_front(write_in_slices, image));
    return true;
  } catch (const std::system_error& error) {
    log_event(fmt::format("cannot write a checkpoint image: {}", error.what()));
    return false;
  }
}

Bytes CheckpointStore::read_image(const ImageId& id) const {
  try {
    const AnchoredPath path = open_state_directory(state_directory_) / format_file_name(id);
    Bytes image = open_state_file(path, O_RDONLY)->read_to_end();
    if (compute_checksum(image) == id.checksum) {
      return image;
    }
    log_event(fmt::format("removing {}: it fails its checksum", path.to_string()));
    remove_entry(path);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) {
      log_event(fmt::format("cannot read a checkpoint image: {}", error.what()));
    }
  }
  return {};
}

std::vector<ImageId> CheckpointStore::list_images() const {
  std::vector<ImageId> ids;
  visit_image_files(state_directory_, [&](const ImageId& id, const AnchoredPath& path) {
    if (path.get_path().extension() == kExtension) {
      ids.push_back(id);
    }
  });
  return ids;
}

void CheckpointStore::remove_images(std::uint64_t run_id, std::uint64_t first_sequence,
                                    std::uint64_t end_sequence) const {
  visit_image_files(state_directory_, [&](const ImageId& id, const AnchoredPath& path) {
    if (id.run_id == run_id && id.sequence >= first_sequence && id.sequence < end_sequence) {
      remove_entry(path);
    }
  });
}

}  // namespace spray::cluster
