#include "cluster/coordinator/run_location.hpp"

#include <fmt/core.h>

#include <system_error>

#include "base/files.hpp"
#include "cluster/coordinator/run_record.hpp"
#include "scenario/quantity.hpp"
#include "store/run_files.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

AnchoredPath get_location_path(const AnchoredPath& output_directory) {
  return output_directory / report::kClusterDirectoryName / report::kLocationName;
}

// The name that the user gave may be another directory's by now.
fs::path get_descriptor_path(const AnchoredPath& directory) {
  return fmt::format("/proc/self/fd/{}", directory.get_anchor_descriptor());
}

bool may_hold_run(const fs::path& directory, std::uint64_t run_id) {
  const fs::path path = directory / report::kClusterDirectoryName / report::kRecordName;
  try {
    return has_entry(path) && decode_run_record(read_file(path)).inputs.run_id == run_id;
  } catch (const std::runtime_error&) {  // Such as another user's record.
    return true;
  }
}

}  // namespace

void save_run_location(const AnchoredPath& output_directory) {
  std::error_code ignored_error;  // Without a path, a copy counts as moved.
  const std::string text =
      fmt::format("{} {}", find_inode_number(output_directory),
                  fs::read_symlink(get_descriptor_path(output_directory), ignored_error).string());
  if (text != read_regular_file(get_location_path(output_directory))) {
    replace_private_file(get_location_path(output_directory), std::as_bytes(std::span(text)));
  }
}

RunOrigin find_run_origin(const AnchoredPath& output_directory, std::uint64_t run_id) {
  const std::string text = read_regular_file(get_location_path(output_directory));
  const std::size_t separator = text.find(' ');
  const std::optional<std::uint64_t> inode_number = parse_decimal(text.substr(0, separator));
  const fs::path saved_path = text.substr(separator + 1);
  if (!inode_number || !saved_path.is_absolute()) {
    return RunOrigin::kUnknown;
  }
  if (find_inode_number(output_directory) != *inode_number) {
    return RunOrigin::kCopy;
  }
  // A file system's snapshot keeps inode numbers.
  std::error_code ignored_error;
  return !fs::equivalent(saved_path, get_descriptor_path(output_directory), ignored_error) &&
                 may_hold_run(saved_path, run_id)
             ? RunOrigin::kCopy
             : RunOrigin::kSameDirectory;
}

}  // namespace spray::cluster
