#include "host/attach/staging_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <filesystem>

namespace spray::attach {
namespace {

std::string make_file_name(std::uint64_t cluster_id) {
  return fmt::format("spray-staging-{:016x}", cluster_id);
}

// A write beyond that limit would raise SIGXFSZ.
bool has_file_size_limit() {
  rlimit limit{};
  return getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

std::optional<StagingFile> StagingFile::create_file(std::uint64_t cluster_id) {
  const int descriptor = memfd_create(make_file_name(cluster_id).c_str(), MFD_CLOEXEC);
  return descriptor < 0 ? std::nullopt : std::optional(StagingFile({descriptor, "memfd_create"}));
}

// On another machine the path names another file, or none.
std::optional<StagingFile> StagingFile::open_file(StagingLocation location,
                                                  std::uint64_t cluster_id) {
  const std::string path = fmt::format("/proc/{}/fd/{}", location.process_id, location.descriptor);
  const auto is_staging_file = [&](const std::string& link) {
    std::error_code error;
    return std::filesystem::read_symlink(link, error)
        .string()
        .starts_with("/memfd:" + make_file_name(cluster_id));
  };
  if (has_file_size_limit() || !is_staging_file(path)) {
    return std::nullopt;
  }
  const int descriptor = open(path.c_str(), O_RDWR | O_CLOEXEC);
  if (descriptor < 0) {
    return std::nullopt;
  }
  StagingFile file({descriptor, "open"});
  return is_staging_file(fmt::format("/proc/self/fd/{}", descriptor))
             ? std::optional(std::move(file))
             : std::nullopt;
}

StagingLocation StagingFile::get_location() const {
  return {static_cast<std::uint32_t>(getpid()),
          static_cast<std::uint32_t>(descriptor_.get_value())};
}

std::uint64_t StagingFile::measure_allocated_size() const {
  struct stat status {};
  check_system_call(fstat(descriptor_.get_value(), &status), "fstat");
  return static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
}

bool StagingFile::write_marker(nic::ClientId client) const {
  return client <= kMaxClientId &&
         write_bytes(get_slice_address(client), std::as_bytes(std::span(&client, 1)));
}

bool StagingFile::has_marker(nic::ClientId client) const {
  nic::ClientId marker = 0;
  return read_bytes(get_slice_address(client), std::as_writable_bytes(std::span(&marker, 1))) &&
         marker == client;
}

bool StagingFile::write_bytes(std::uint64_t address, std::span<const std::byte> bytes) const {
  return pwrite(descriptor_.get_value(), bytes.data(), bytes.size(), static_cast<off_t>(address)) ==
         std::ssize(bytes);
}

bool StagingFile::read_bytes(std::uint64_t address, std::span<std::byte> bytes) const {
  return pread(descriptor_.get_value(), bytes.data(), bytes.size(), static_cast<off_t>(address)) ==
         std::ssize(bytes);
}

void StagingFile::discard_bytes(std::uint64_t address, std::uint64_t size) const {
  fallocate(descriptor_.get_value(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
            static_cast<off_t>(address), static_cast<off_t>(size));
}

void StagingFile::discard_slice(nic::ClientId client) const {
  discard_bytes(get_slice_address(client), kPageSize);
  discard_bytes(get_slice_address(client), kSliceSize);
}

}  // namespace spray::attach
