#include "cluster/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "cluster/authentication.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

template <typename Result>
Result check_result(Result result, const fs::path& path) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), path.string());
  }
  return result;
}

class File {
 public:
  File(const fs::path& path, int flags)
      : descriptor_(check_result(open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR), path)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() { close(descriptor_); }

  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

}  // namespace

Bytes read_file(const fs::path& path) {
  constexpr std::size_t kMinReadSize = 4096;
  const File file(path, O_RDONLY);
  struct stat status {};
  check_result(fstat(file.get_descriptor(), &status), path);
  Bytes contents(status.st_size + kMinReadSize);
  std::size_t size = 0;
  while (const ssize_t count = check_result(
             read(file.get_descriptor(), contents.data() + size, contents.size() - size), path)) {
    size += count;
    contents.resize(std::max(contents.size(), size + kMinReadSize));
  }
  contents.resize(size);
  return contents;
}

void write_file_durably(const fs::path& path, ByteSpan contents) {
  const fs::path temporary_path = fmt::format("{}.{:016x}.tmp", path.string(), generate_id());
  try {
    const File file(temporary_path, O_WRONLY | O_CREAT | O_EXCL);
    while (!contents.empty()) {
      contents = contents.subspan(
          check_result(write(file.get_descriptor(), contents.data(), contents.size()), path));
    }
    check_result(fsync(file.get_descriptor()), path);
    fs::rename(temporary_path, path);
  } catch (const std::system_error&) {
    std::error_code ignored_error;
    fs::remove(temporary_path, ignored_error);
    throw;
  }
  const File directory(fs::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY);
  check_result(fsync(directory.get_descriptor()), path);
}

void create_private_directory(const fs::path& path) {
  if (fs::create_directories(path)) {
    fs::permissions(path, fs::perms::owner_all);
    const File parent(path / "..", O_RDONLY | O_DIRECTORY);
    check_result(fsync(parent.get_descriptor()), path);
  }
  struct stat status {};
  check_result(lstat(path.c_str(), &status), path);
  if (status.st_uid != geteuid()) {
    throw std::system_error(EPERM, std::generic_category(),
                            path.string() + " belongs to another user");
  }
}

FileLock::FileLock(const fs::path& path)
    : descriptor_(check_result(open(path.c_str(), O_RDONLY | O_CLOEXEC), path)) {
  // Other errors mean that the file system has no locks, which must not stop a run.
  if (flock(descriptor_, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    close(descriptor_);
    throw std::system_error(EBUSY, std::generic_category(), "another coordinator is using it");
  }
}

FileLock::~FileLock() { close(descriptor_); }

}  // namespace spray::cluster
