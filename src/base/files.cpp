#include "base/files.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <random>
#include <system_error>
#include <utility>

namespace spray {
namespace {

namespace fs = std::filesystem;

// Calls `system_call` again if a signal interrupts it.
template <typename Function>
auto call_checked(std::string_view action, const fs::path& path, Function system_call) {
  while (true) {
    if (const auto result = system_call(); result >= 0) {
      return result;
    }
    if (const int error = errno; error != EINTR) {
      throw std::system_error(error, std::generic_category(),
                              fmt::format("cannot {} {}", action, path.string()));
    }
  }
}

fs::path get_partial_path(const fs::path& path) { return path.string() + ".partial"; }

void sync_parent_directory(const fs::path& path) {
  sync_directory(path.has_parent_path() ? path.parent_path() : ".");
}

ContentsWriter make_text_writer(std::string_view text) {
  return [text](const File& file) { file.write_text(text); };
}

// Leaves no file if it throws.
void write_new_file(const fs::path& path, const ContentsWriter& write_contents, mode_t mode) {
  const File file(path, O_WRONLY | O_CREAT | O_EXCL, mode);
  try {
    write_contents(file);
    file.sync_to_disk();
  } catch (const std::system_error&) {
    unlink(path.c_str());
    throw;
  }
}

void write_and_rename(const fs::path& temporary_path, const fs::path& path,
                      const ContentsWriter& write_contents, mode_t mode) {
  unlink(temporary_path.c_str());
  write_new_file(temporary_path, write_contents, mode);
  try {
    call_checked("replace", path, [&] { return rename(temporary_path.c_str(), path.c_str()); });
  } catch (const std::system_error&) {
    unlink(temporary_path.c_str());
    throw;
  }
  sync_parent_directory(path);
}

void create_directory_with_mode(const fs::path& path, mode_t mode) {
  std::error_code ignored_error;
  if (fs::is_directory(path, ignored_error)) {
    return;
  }
  if (!path.has_filename() && path.has_relative_path()) {  // It ends with a slash.
    create_directory_with_mode(path.parent_path(), mode);
    return;
  }
  if (path.has_relative_path() && path.has_parent_path() &&
      !fs::exists(path.parent_path(), ignored_error)) {
    create_directory_tree(path.parent_path());
  }
  call_checked("create directory", path, [&] {
    // Another process may have created it in the meantime.
    return mkdir(path.c_str(), mode) == 0 || (errno == EEXIST && fs::is_directory(path)) ? 0 : -1;
  });
  sync_parent_directory(path);
}

}  // namespace

File::File(fs::path path, int flags, mode_t mode)
    : path_(std::move(path)),
      descriptor_(call_checked((flags & O_CREAT) != 0 ? "create" : "open", path_,
                               [&] { return open(path_.c_str(), flags | O_CLOEXEC, mode); })) {}

File::~File() { close(descriptor_); }

std::vector<std::byte> File::read_to_end() const {
  constexpr std::size_t kMinReadSize = 4096;  // A pipe has no size.
  std::vector<std::byte> contents(get_size() + kMinReadSize);
  std::size_t size = 0;
  while (const ssize_t count = call_checked("read", path_, [&] {
           return read(descriptor_, contents.data() + size, contents.size() - size);
         })) {
    size += count;
    contents.resize(std::max(contents.size(), size + kMinReadSize));
  }
  contents.resize(size);
  return contents;
}

std::uint64_t File::get_size() const {
  struct stat status {};
  call_checked("read", path_, [&] { return fstat(descriptor_, &status); });
  return status.st_size;
}

void File::write_text(std::string_view text) const {
  while (!text.empty()) {
    text.remove_prefix(
        call_checked("write", path_, [&] { return write(descriptor_, text.data(), text.size()); }));
  }
}

void File::truncate_to(std::uint64_t size) const {
  call_checked("truncate", path_, [&] { return ftruncate(descriptor_, static_cast<off_t>(size)); });
}

void File::sync_to_disk() const {
  // EINVAL: the file system cannot sync this kind of file, as with directories on some shares.
  call_checked("write", path_, [&] { return fsync(descriptor_) == 0 || errno == EINVAL ? 0 : -1; });
}

void File::drop_cached_pages() const {
  sync_to_disk();
  posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);  // Advice: a failure only costs memory.
}

bool File::try_lock() const {
  // Other errors mean that the file system has no locks, which must not stop a run.
  return flock(descriptor_, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

std::vector<std::byte> read_file(const fs::path& path) {
  return File(path, O_RDONLY).read_to_end();
}

void sync_directory(const fs::path& path) { File(path, O_RDONLY | O_DIRECTORY).sync_to_disk(); }

void create_directory_tree(const fs::path& path) { create_directory_with_mode(path, 0777); }

void create_private_directory(const fs::path& path) {
  create_directory_with_mode(path, S_IRWXU);
  struct stat status {};
  call_checked("open", path, [&] { return lstat(path.c_str(), &status); });
  if (status.st_uid != geteuid()) {
    throw std::system_error(EPERM, std::generic_category(),
                            path.string() + " belongs to another user");
  }
}

void create_file(const fs::path& path, std::string_view contents) {
  write_new_file(path, make_text_writer(contents), 0666);
  sync_parent_directory(path);
}

void replace_file(const fs::path& path, std::string_view contents) {
  write_and_rename(get_partial_path(path), path, make_text_writer(contents), 0666);
}

void replace_private_file(const fs::path& path, std::span<const std::byte> contents) {
  replace_private_file(
      path, make_text_writer({reinterpret_cast<const char*>(contents.data()), contents.size()}));
}

void replace_private_file(const fs::path& path, const ContentsWriter& write_contents) {
  std::random_device random;
  write_and_rename(fmt::format("{}.{:08x}{:08x}.tmp", path.string(), random(), random()), path,
                   write_contents, S_IRUSR | S_IWUSR);
}

void check_file_replaceable(const fs::path& path) {
  const File file(get_partial_path(path), O_WRONLY | O_CREAT);
  fs::remove(get_partial_path(path));
}

}  // namespace spray
