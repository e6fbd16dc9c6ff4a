#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

// Files that survive a power loss. That takes an fsync of the contents, and another of the
// directory after an entry is created, renamed or removed. Every function throws
// std::system_error, which names the path, if a system call fails.
namespace spray {

class File {
 public:
  // `flags` and `mode` are those of open(2).
  File(std::filesystem::path path, int flags, mode_t mode = 0666);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] std::vector<std::byte> read_to_end() const;
  [[nodiscard]] std::uint64_t get_size() const;
  void write_text(std::string_view text) const;
  void truncate_to(std::uint64_t size) const;
  void sync_to_disk() const;
  // Writes the file to disk, and frees its pages in the page cache.
  void drop_cached_pages() const;

  // Takes an exclusive lock until destruction. Returns false if another File holds it.
  [[nodiscard]] bool try_lock() const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

using ContentsWriter = std::function<void(const File& file)>;

std::vector<std::byte> read_file(const std::filesystem::path& path);

// The functions below return once their change is on disk.

// For entries that were created or removed by other means.
void sync_directory(const std::filesystem::path& path);

// Creates `path` and its missing parents.
void create_directory_tree(const std::filesystem::path& path);

// The same, for its owner only. Throws if `path` exists and belongs to another user.
void create_private_directory(const std::filesystem::path& path);

// Throws if `path` exists.
void create_file(const std::filesystem::path& path, std::string_view contents);

// Atomic: a reader, or a restart, finds the old contents or the new. For one writer at a time.
void replace_file(const std::filesystem::path& path, std::string_view contents);

// The same, for its owner only and for any number of writers.
void replace_private_file(const std::filesystem::path& path, std::span<const std::byte> contents);
void replace_private_file(const std::filesystem::path& path, const ContentsWriter& write_contents);

// Throws unless replace_file can create its temporary file beside `path`.
void check_file_replaceable(const std::filesystem::path& path);

}  // namespace spray
