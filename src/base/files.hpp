#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/anchored_path.hpp"

// Files that survive a power loss. That takes an fsync of the contents, and another of the
// directory after an entry is created, renamed or removed. Every function throws
// std::system_error, which names the path, if a system call fails.
namespace spray {

class File {
 public:
  // `flags` and `mode` are those of open(2).
  File(const AnchoredPath& path, int flags, mode_t mode = 0666);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] int get_descriptor() const { return descriptor_; }
  [[nodiscard]] std::vector<std::byte> read_to_end() const;
  // Returns fewer than `max_size` bytes only at the end of the file.
  [[nodiscard]] std::string read_text(std::uint64_t offset, std::size_t max_size) const;
  [[nodiscard]] std::uint64_t get_size() const;
  [[nodiscard]] std::uint64_t get_inode_number() const;
  void write_text(std::string_view text) const;
  void truncate_to(std::uint64_t size) const;
  void sync_to_disk() const;
  // Starts the writeback of the file's dirty pages, and frees those of the previous call once they
  // are written. It makes nothing durable.
  void drop_cached_pages() const;

  // Takes an exclusive lock until destruction. Returns false if another File holds it.
  [[nodiscard]] bool try_lock() const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

using ContentsWriter = std::function<void(const File& file)>;

enum class EntryType : std::uint8_t { kMissing, kRegularFile, kDirectory, kOther };

// A symbolic link is EntryType::kOther.
EntryType get_entry_type(const AnchoredPath& path);
inline bool has_entry(const AnchoredPath& path) {
  return get_entry_type(path) != EntryType::kMissing;
}
// Follows symbolic links. Returns 0 if there is no such file.
std::uint64_t find_inode_number(const AnchoredPath& path);

std::vector<std::byte> read_file(const AnchoredPath& path);
// Up to `max_size` bytes from the start of the file; none unless `path` is a regular file.
std::string read_regular_file(const AnchoredPath& path, std::size_t max_size = SIZE_MAX);

// The names of the entries; none unless `path` is a directory or a link to one.
std::vector<std::string> list_directory(const AnchoredPath& path);

// The bytes of the files in and below `path`.
std::uint64_t measure_directory_size(const AnchoredPath& path);
// The bytes that this user can still write to the file system of the directory `path`.
std::uint64_t measure_free_size(const AnchoredPath& path);

// The changes of the next functions need sync_directory.

// Removes a file or an empty directory. Returns false if it is missing or is not empty.
bool remove_entry(const AnchoredPath& path);
void remove_tree(const AnchoredPath& path);
void rename_file(const AnchoredPath& source, const AnchoredPath& target);
// Replaces a file or a symbolic link by a copy of its contents, so that a write changes no other.
void replace_with_copy(const AnchoredPath& path);
// The same, only if the file has several hard links.
void unshare_file(const AnchoredPath& path);

// The two halves of replace_file. The first leaves no file if it throws.
void write_partial_file(const AnchoredPath& path, std::string_view contents);
void rename_partial_file(const AnchoredPath& path);
AnchoredPath get_partial_path(const AnchoredPath& path);

// The functions below return once their change is on disk.

// For entries that were created or removed by other means.
void sync_directory(const AnchoredPath& path);

// Calls remove_entry for each of `names` in turn.
void remove_entries(const AnchoredPath& directory, std::span<const std::string> names);

// Creates `path` and its missing parents.
void create_directory_tree(const AnchoredPath& path);

// The same, for its owner only. Throws if `path` exists and belongs to another user.
void create_private_directory(const AnchoredPath& path);

// Throws if `path` exists.
void create_file(const AnchoredPath& path, std::string_view contents);

// Atomic: a reader, or a restart, finds the old contents or the new. For one writer at a time.
void replace_file(const AnchoredPath& path, std::string_view contents);

// The same, for its owner only and for any number of writers.
void replace_private_file(const AnchoredPath& path, std::span<const std::byte> contents);
void replace_private_file(const AnchoredPath& path, const ContentsWriter& write_contents);

// Throws std::system_error if `path` exists, and this process may not write to it.
void require_write_access(const AnchoredPath& path);

// Returns the path to which replace_file should write for the user's `path`: its target, if it is a
// symbolic link. Throws if that exists and is no regular file, or if its directory is not writable.
std::filesystem::path resolve_replaceable_file(const std::filesystem::path& path);

}  // namespace spray
