#pragma once

#include <filesystem>
#include <span>
#include <string_view>
#include <vector>

#include "store/inputs.hpp"

namespace spray::store {

// Output files at paths that the user chooses. The last one may refer to the others, and never
// stands beside those of another command.
class FileGroup {
 public:
  FileGroup(InputFiles inputs, bool overwrites);

  // Returns the path that will be written: the target, if `path` is a symbolic link. Changes no
  // file. Throws InputError, which names `option`, if `path` is an input, is another file of the
  // group, is not writable, or exists without `overwrites`.
  std::filesystem::path add_file(std::string_view option, const std::filesystem::path& path);

  // `files` has each result of add_file, and its contents. Throws InputError if that has changed
  // nothing, and std::system_error otherwise.
  using Contents = std::pair<std::filesystem::path, std::string_view>;
  void write_files(std::span<const Contents> files) const;

 private:
  InputFiles inputs_;
  bool overwrites_;
  std::vector<std::filesystem::path> canonical_paths_;
};

}  // namespace spray::store
