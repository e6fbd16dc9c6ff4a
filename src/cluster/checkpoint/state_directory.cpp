#include "cluster/checkpoint/state_directory.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <climits>
#include <deque>
#include <system_error>

#include "base/error.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

void require_access(bool is_permitted, const AnchoredPath& path, std::string_view problem) {
  if (!is_permitted) {
    throw std::system_error(EPERM, std::generic_category(),
                            fmt::format("{} {}", path.to_string(), problem));
  }
}

// In a user namespace, root's files have the id that owns "/".
bool is_trusted_user(uid_t user_id) {
  struct stat root_status {};
  return user_id == geteuid() || user_id == 0 ||
         (stat("/", &root_status) == 0 && user_id == root_status.st_uid);
}

// Checks each existing directory and symbolic link through which the kernel resolves `path`.
void check_path_owners(const AnchoredPath& path) {
  constexpr int kMaxLinkCount = 40;
  const std::filesystem::path relative_path = path.get_relative_path();
  std::deque<std::filesystem::path> names(relative_path.begin(), relative_path.end());
  std::filesystem::path prefix;
  for (int link_count = 0; !names.empty();) {
    prefix /= names.front();
    names.pop_front();
    struct stat status {};
    if (fstatat(path.get_anchor_descriptor(), prefix.c_str(), &status, AT_SYMLINK_NOFOLLOW) != 0) {
      return;
    }
    require_access(is_trusted_user(status.st_uid), prefix, "belongs to another user");
    if (S_ISLNK(status.st_mode)) {
      std::string text(PATH_MAX, '\0');
      const ssize_t size =
          readlinkat(path.get_anchor_descriptor(), prefix.c_str(), text.data(), text.size());
      require_access(size > 0 && ++link_count <= kMaxLinkCount, prefix, "leads nowhere");
      const std::filesystem::path target = text.substr(0, size);
      names.insert(names.begin(), target.begin(), target.end());
      prefix = prefix.parent_path();
    }
  }
}

}  // namespace

AnchoredPath open_state_directory(const AnchoredPath& path) {
  check_path_owners(path);  // Nothing is created below another user's directory.
  create_private_directory(path);
  AnchoredPath directory = path.open_directory();
  check_path_owners(path);
  struct stat status {};
  require_access(
      fstat(directory.get_anchor_descriptor(), &status) == 0 && status.st_uid == geteuid(), path,
      "belongs to another user");
  require_access((status.st_mode & (S_IWOTH | S_ISVTX)) != S_IWOTH, path,
                 "is writable by every user");
  return directory;
}

std::unique_ptr<File> open_state_file(const AnchoredPath& path, int flags) {
  const auto is_own_file = [](const struct stat& status) { return status.st_uid == geteuid(); };
  struct stat status {};
  // Before the open, which another user's FIFO would block.
  require_access(fstatat(path.get_anchor_descriptor(), path.get_relative_path(), &status,
                         AT_SYMLINK_NOFOLLOW) != 0 ||
                     is_own_file(status),
                 path, "belongs to another user");
  auto file = std::make_unique<File>(path, flags | O_NOFOLLOW);
  require_access(fstat(file->get_descriptor(), &status) == 0 && is_own_file(status), path,
                 "belongs to another user");
  return file;
}

void check_state_directory(const AnchoredPath& path) {
  try {
    require_write_access(open_state_directory(path));
  } catch (const std::system_error& error) {
    const std::string message = fmt::format("cannot use the state directory: {}", error.what());
    if (const int code = error.code().value(); code != ENOSPC && code != EDQUOT && code != EIO) {
      throw InputError(message + "; pass another --state-dir");
    }
    log_event(message);
  }
}

}  // namespace spray::cluster
