#include "report/output_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "base/error.hpp"

namespace spray::report {
namespace {

std::filesystem::path get_temporary_path(const std::filesystem::path& path) {
  return path.string() + ".partial";
}

}  // namespace

OutputFile::OutputFile(std::filesystem::path path)
    : path_(std::move(path)),
      descriptor_(::open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666)) {
  if (descriptor_ < 0) {
    throw_system_error();
  }
}

OutputFile::~OutputFile() { ::close(descriptor_); }

void OutputFile::append_text(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written_size = ::write(descriptor_, text.data(), text.size());
    if (written_size >= 0) {
      text.remove_prefix(written_size);
    } else if (errno != EINTR) {
      throw_system_error();
    }
  }
}

void OutputFile::sync_data() {
  if (::fdatasync(descriptor_) != 0) {
    throw_system_error();
  }
}

void OutputFile::truncate_to(std::uint64_t size) {
  if (get_size() < size) {
    throw RunError(fmt::format("{} has {} bytes, but the saved state needs its first {}",
                               path_.string(), get_size(), size));
  }
  if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) {
    throw_system_error();
  }
}

std::uint64_t OutputFile::get_size() const {
  struct stat status {};
  if (::fstat(descriptor_, &status) != 0) {
    throw_system_error();
  }
  return status.st_size;
}

void OutputFile::throw_system_error() const {
  const std::string reason = std::generic_category().message(errno);
  throw RunError(fmt::format("cannot write {}: {}", path_.string(), reason));
}

void replace_file(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path temporary_path = get_temporary_path(path);
  OutputFile file(temporary_path);
  file.truncate_to(0);
  file.append_text(contents);
  std::error_code error;
  std::filesystem::rename(temporary_path, path, error);
  if (error) {
    throw RunError(fmt::format("cannot write {}: {}", path.string(), error.message()));
  }
}

void check_file_replaceable(const std::filesystem::path& path) {
  try {
    const OutputFile file(get_temporary_path(path));
  } catch (const RunError& error) {
    throw InputError(error.what());
  }
  std::filesystem::remove(get_temporary_path(path));
}

}  // namespace spray::report
