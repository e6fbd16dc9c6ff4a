#include "store/inputs.hpp"

#include <fmt/core.h>
#include <sys/stat.h>

#include "base/error.hpp"

namespace spray::store {
namespace {

std::optional<std::pair<dev_t, ino_t>> find_file_id(const AnchoredPath& path) {
  struct stat status {};
  if (fstatat(path.get_anchor_descriptor(), path.get_relative_path(), &status, 0) != 0) {
    return std::nullopt;
  }
  return std::pair(status.st_dev, status.st_ino);
}

}  // namespace

InputFiles::InputFiles(const std::set<std::filesystem::path>& paths) {
  for (const std::filesystem::path& path : paths) {
    if (const auto id = find_file_id(path)) {
      paths_.emplace(*id, path);
    }
  }
}

std::optional<std::filesystem::path> InputFiles::find_input(const AnchoredPath& path) const {
  const auto id = find_file_id(path);
  const auto entry = id ? paths_.find(*id) : paths_.end();
  return entry == paths_.end() ? std::nullopt : std::optional(entry->second);
}

void InputFiles::check_entries(const AnchoredPath& directory,
                               std::span<const std::string> names) const {
  for (const std::string& name : names) {
    if (const auto path = find_input(directory / name)) {
      throw InputError(
          fmt::format("the results would replace {}, which is an input; choose another --output",
                      path->string()));
    }
  }
}

}  // namespace spray::store
