#pragma once

#include <filesystem>

#include "cluster/serialization.hpp"

// Every function throws std::system_error, which names the path, if a system call fails.
namespace spray::cluster {

Bytes read_file(const std::filesystem::path& path);

// Replaces `path` atomically, readable by its owner only, and returns once the contents and the
// directory entry are on disk.
void write_file_durably(const std::filesystem::path& path, ByteSpan contents);

// Creates `path` and its missing parents. Throws if it exists and belongs to another user.
void create_private_directory(const std::filesystem::path& path);

// An exclusive lock on a file or directory, until destruction or the end of the process.
class FileLock {
 public:
  // Throws if another process holds the lock.
  explicit FileLock(const std::filesystem::path& path);
  FileLock(const FileLock&) = delete;
  FileLock& operator=(const FileLock&) = delete;
  ~FileLock();

 private:
  int descriptor_;
};

}  // namespace spray::cluster
