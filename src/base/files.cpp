#include "base/files.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <optional>
#include <random>
#include <system_error>
#include <utility>

#include "base/timing_trace.hpp"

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

// `flags` are those of fstatat(2). Returns nothing if there is no such file.
std::optional<struct stat> find_status(const AnchoredPath& path, int flags) {
  struct stat status {};
  const int is_missing = call_checked("open", path.get_path(), [&] {
    if (fstatat(path.get_anchor_descriptor(), path.get_relative_path(), &status, flags) == 0) {
      return 0;
    }
    return errno == ENOENT || errno == ENOTDIR ? 1 : -1;
  });
  return is_missing == 0 ? std::optional(status) : std::nullopt;
}

bool leads_to_directory(const AnchoredPath& path) {
  const auto status = find_status(path, 0);
  return status && S_ISDIR(status->st_mode);
}

int unlink_file(const AnchoredPath& path, int flags = 0) {
  return unlinkat(path.get_anchor_descriptor(), path.get_relative_path(), flags);
}

ContentsWriter make_text_writer(std::string_view text) {
  return [text](const File& file) { file.write_text(text); };
}

// Leaves no file if it throws.
void write_new_file(const AnchoredPath& path, const ContentsWriter& write_contents, mode_t mode) {
  const File file(path, O_WRONLY | O_CREAT | O_EXCL, mode);
  try {
    write_contents(file);
    file.sync_to_disk();
  } catch (const std::system_error&) {
    unlink_file(path);
    throw;
  }
}

void commit_temporary_file(const AnchoredPath& temporary_path, const AnchoredPath& path) {
  try {
    rename_file(temporary_path, path);
  } catch (const std::system_error&) {
    unlink_file(temporary_path);
    throw;
  }
  sync_directory(path.get_parent());
}

void create_directory_with_mode(const AnchoredPath& path, mode_t mode) {
  if (leads_to_directory(path)) {
    return;
  }
  const AnchoredPath parent = path.get_parent();
  if (parent.get_path() != path.get_path() && !find_status(parent, 0)) {
    create_directory_tree(parent);
  }
  call_checked("create directory", path.get_path(), [&] {
    const int result = mkdirat(path.get_anchor_descriptor(), path.get_relative_path(), mode);
    // Another process may have created it in the meantime.
    return result == 0 || (errno == EEXIST && leads_to_directory(path)) ? 0 : -1;
  });
  sync_directory(parent);
}

}  // namespace

File::File(const AnchoredPath& path, int flags, mode_t mode)
    : path_(path.get_path()),
      descriptor_(call_checked((flags & O_CREAT) != 0 ? "create" : "open", path_, [&] {
        return openat(path.get_anchor_descriptor(), path.get_relative_path(), flags | O_CLOEXEC,
                      mode);
      })) {}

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

std::string File::read_text(std::uint64_t offset, std::size_t max_size) const {
  std::string text(max_size, '\0');
  std::size_t size = 0;
  while (const ssize_t count = call_checked("read", path_, [&] {
           return pread(descriptor_, text.data() + size, max_size - size,
                        static_cast<off_t>(offset + size));
         })) {
    size += count;
  }
  text.resize(size);
  return text;
}

std::uint64_t File::get_size() const {
  struct stat status {};
  call_checked("read", path_, [&] { return fstat(descriptor_, &status); });
  return status.st_size;
}

std::uint64_t File::get_inode_number() const {
  struct stat status {};
  call_checked("read", path_, [&] { return fstat(descriptor_, &status); });
  return status.st_ino;
}

void File::write_text(std::string_view text) const {
  const TimingSpan span("disk");
  while (!text.empty()) {
    text.remove_prefix(
        call_checked("write", path_, [&] { return write(descriptor_, text.data(), text.size()); }));
  }
}

void File::truncate_to(std::uint64_t size) const {
  call_checked("truncate", path_, [&] { return ftruncate(descriptor_, static_cast<off_t>(size)); });
}

void File::sync_to_disk() const {
  const TimingSpan span("disk");
  // EINVAL: the file system cannot sync this kind of file, as with directories on some shares.
  call_checked("write", path_, [&] { return fsync(descriptor_) == 0 || errno == EINVAL ? 0 : -1; });
}

void File::drop_cached_pages() const {
  const TimingSpan span("disk");
  // The wait consumes a write error, which a later fsync would then not report.
  call_checked("write", path_, [&] {
    const int result = sync_file_range(descriptor_, 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE);
    return result == 0 || errno == ENOSYS || errno == ESPIPE ? 0 : -1;
  });
  posix_fadvise(descriptor_, 0, 0, POSIX_FADV_DONTNEED);  // Advice: a failure only costs memory.
}

bool File::try_lock() const {
  // Other errors mean that the file system has no locks, which must not stop a run.
  return flock(descriptor_, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

EntryType get_entry_type(const AnchoredPath& path) {
  const auto status = find_status(path, AT_SYMLINK_NOFOLLOW);
  if (!status) {
    return EntryType::kMissing;
  }
  if (S_ISREG(status->st_mode)) {
    return EntryType::kRegularFile;
  }
  return S_ISDIR(status->st_mode) ? EntryType::kDirectory : EntryType::kOther;
}

std::uint64_t find_inode_number(const AnchoredPath& path) {
  const auto status = find_status(path, 0);
  return status ? status->st_ino : 0;
}

std::vector<std::byte> read_file(const AnchoredPath& path) {
  return File(path, O_RDONLY).read_to_end();
}

std::string read_regular_file(const AnchoredPath& path, std::size_t max_size) {
  const auto status = find_status(path, 0);
  if (!status || !S_ISREG(status->st_mode)) {
    return {};
  }
  const File file(path, O_RDONLY);
  return file.read_text(0, std::min<std::uint64_t>(max_size, file.get_size()));
}

std::vector<std::string> list_directory(const AnchoredPath& path) {
  if (!leads_to_directory(path)) {
    return {};
  }
  dirent** entries = nullptr;
  const int count = call_checked("read", path.get_path(), [&] {
    return scandirat(path.get_anchor_descriptor(), path.get_relative_path(), &entries, nullptr,
                     nullptr);
  });
  std::vector<std::string> names;
  for (dirent* entry : std::span(entries, count)) {
    if (const std::string_view name = entry->d_name; name != "." && name != "..") {
      names.emplace_back(name);
    }
    std::free(entry);
  }
  std::free(static_cast<void*>(entries));
  return names;
}

std::uint64_t measure_directory_size(const AnchoredPath& path) {
  std::uint64_t size = 0;
  for (const std::string& name : list_directory(path)) {
    if (const auto status = find_status(path / name, AT_SYMLINK_NOFOLLOW)) {
      size += S_ISDIR(status->st_mode) ? measure_directory_size(path / name) : status->st_size;
    }
  }
  return size;
}

std::uint64_t measure_free_size(const AnchoredPath& path) {
  const AnchoredPath directory = path.open_directory();
  struct statvfs status {};
  call_checked("read", path.get_path(),
               [&] { return fstatvfs(directory.get_anchor_descriptor(), &status); });
  return status.f_bavail * status.f_frsize;
}

bool remove_entry(const AnchoredPath& path) {
  const EntryType type = get_entry_type(path);
  const auto count_removals = [&] {
    if (unlink_file(path, type == EntryType::kDirectory ? AT_REMOVEDIR : 0) == 0) {
      return 1;
    }
    return errno == ENOENT || errno == ENOTEMPTY ? 0 : -1;
  };
  return type != EntryType::kMissing &&
         call_checked("remove", path.get_path(), count_removals) == 1;
}

void remove_tree(const AnchoredPath& path) {
  if (get_entry_type(path) == EntryType::kDirectory) {
    for (const std::string& name : list_directory(path)) {
      remove_tree(path / name);
    }
  }
  remove_entry(path);
}

void replace_with_copy(const AnchoredPath& path) {
  constexpr std::size_t kChunkSize = std::size_t{1} << 20;
  const File source(path, O_RDONLY);
  remove_entry(get_partial_path(path));
  const auto copy_contents = [&](const File& copy) {
    for (std::uint64_t offset = 0; offset < source.get_size(); offset += kChunkSize) {
      copy.write_text(source.read_text(offset, kChunkSize));
    }
  };
  write_new_file(get_partial_path(path), copy_contents, 0666);
  rename_partial_file(path);
}

void unshare_file(const AnchoredPath& path) {
  if (const auto status = find_status(path, 0); status && status->st_nlink > 1) {
    replace_with_copy(path);
  }
}

AnchoredPath get_partial_path(const AnchoredPath& path) {
  return path.append_suffix(".spray-partial");
}

void write_partial_file(const AnchoredPath& path, std::string_view contents) {
  unlink_file(get_partial_path(path));
  write_new_file(get_partial_path(path), make_text_writer(contents), 0666);
}

void rename_file(const AnchoredPath& source, const AnchoredPath& target) {
  call_checked("replace", target.get_path(), [&] {
    return renameat(source.get_anchor_descriptor(), source.get_relative_path(),
                    target.get_anchor_descriptor(), target.get_relative_path());
  });
}

void rename_partial_file(const AnchoredPath& path) { rename_file(get_partial_path(path), path); }

void sync_directory(const AnchoredPath& path) { File(path, O_RDONLY | O_DIRECTORY).sync_to_disk(); }

void remove_entries(const AnchoredPath& directory, std::span<const std::string> names) {
  std::size_t removed_count = 0;
  for (const std::string& name : names) {
    removed_count += remove_entry(directory / name) ? 1 : 0;
  }
  if (removed_count != 0) {
    sync_directory(directory);
  }
}

void create_directory_tree(const AnchoredPath& path) { create_directory_with_mode(path, 0777); }

void create_private_directory(const AnchoredPath& path) {
  create_directory_with_mode(path, S_IRWXU);
  // systemd's StateDirectory= is root's link to a directory of the service.
  const auto entry = find_status(path, AT_SYMLINK_NOFOLLOW);
  const auto target = find_status(path, 0);
  if (entry && target &&
      (target->st_uid != geteuid() || (entry->st_uid != geteuid() && entry->st_uid != 0))) {
    throw std::system_error(EPERM, std::generic_category(),
                            path.to_string() + " belongs to another user");
  }
}

void create_file(const AnchoredPath& path, std::string_view contents) {
  write_new_file(path, make_text_writer(contents), 0666);
  sync_directory(path.get_parent());
}

void replace_file(const AnchoredPath& path, std::string_view contents) {
  write_partial_file(path, contents);
  commit_temporary_file(get_partial_path(path), path);
}

void replace_private_file(const AnchoredPath& path, std::span<const std::byte> contents) {
  replace_private_file(
      path, make_text_writer({reinterpret_cast<const char*>(contents.data()), contents.size()}));
}

void replace_private_file(const AnchoredPath& path, const ContentsWriter& write_contents) {
  std::random_device random;
  const AnchoredPath temporary_path =
      path.append_suffix(fmt::format(".{:08x}{:08x}.tmp", random(), random()));
  write_new_file(temporary_path, write_contents, S_IRUSR | S_IWUSR);
  commit_temporary_file(temporary_path, path);
}

fs::path resolve_replaceable_file(const fs::path& path) {
  const fs::path target = fs::is_symlink(path) ? fs::weakly_canonical(path) : path;
  if (has_entry(target) && get_entry_type(target) != EntryType::kRegularFile) {
    throw std::system_error(EINVAL, std::generic_category(),
                            path.string() + " exists and is not a regular file");
  }
  write_partial_file(target, "");
  remove_entry(get_partial_path(target));
  return target;
}

void require_write_access(const AnchoredPath& path) {
  if (faccessat(path.get_anchor_descriptor(), path.get_relative_path(), W_OK, AT_EACCESS) == 0) {
    return;
  }
  // A container's system call filter can answer EPERM for a writable path.
  if (const int error = errno; error == EACCES || error == EROFS) {
    throw std::system_error(error, std::generic_category(), "cannot write " + path.to_string());
  }
}

}  // namespace spray
