#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <utility>

#include "base/anchored_path.hpp"

namespace spray::store {

// The files that a command reads. It replaces none of them, under any of their names.
class InputFiles {
 public:
  InputFiles() = default;
  explicit InputFiles(const std::set<std::filesystem::path>& paths);

  // The input that `path` is, or links to.
  [[nodiscard]] std::optional<std::filesystem::path> find_input(const AnchoredPath& path) const;

  // Throws InputError if an input is among the entries `names` of `directory`.
  void check_entries(const AnchoredPath& directory, std::span<const std::string> names) const;

 private:
  std::map<std::pair<dev_t, ino_t>, std::filesystem::path> paths_;
};

}  // namespace spray::store
