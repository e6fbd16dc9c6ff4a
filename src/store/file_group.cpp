#include "store/file_group.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <system_error>

#include "base/error.hpp"
#include "base/files.hpp"
#include "scenario/text.hpp"

namespace spray::store {

FileGroup::FileGroup(InputFiles inputs, bool overwrites)
    : inputs_(std::move(inputs)), overwrites_(overwrites) {}

std::filesystem::path FileGroup::add_file(std::string_view option,
                                          const std::filesystem::path& path) {
  const auto throw_path_error = [&](std::string_view problem) {
    throw InputError(fmt::format("{} {}: {}", option, quote_text(path.string()), problem));
  };
  if (const auto input_path = inputs_.find_input(path)) {
    throw_path_error(fmt::format("it is the input file {}", input_path->string()));
  }
  try {
    const auto canonical_path = std::filesystem::weakly_canonical(std::filesystem::absolute(path));
    if (std::ranges::count(canonical_paths_, canonical_path) != 0) {
      throw_path_error("it is another output file");
    }
    canonical_paths_.push_back(canonical_path);
    if (!overwrites_ && has_entry(path)) {
      throw InputError(fmt::format("{} exists; pass --overwrite to replace it", path.string()));
    }
    return resolve_replaceable_file(path);
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

void FileGroup::write_files(std::span<const Contents> files) const {
  std::vector<AnchoredPath> new_paths;
  try {
    for (const auto& [path, contents] : files) {
      if (overwrites_) {
        write_partial_file(path, contents);
      } else {
        create_file(path, contents);
      }
      new_paths.push_back(overwrites_ ? get_partial_path(path) : path);
    }
    if (!overwrites_) {
      return;
    }
    remove_entry(files.back().first);
  } catch (const std::system_error& error) {
    std::ranges::for_each(new_paths, remove_entry);
    throw InputError(error.what());
  }
  sync_directory(AnchoredPath(files.back().first).get_parent());
  for (const auto& [path, contents] : files) {
    rename_partial_file(path);
    sync_directory(AnchoredPath(path).get_parent());
  }
}

}  // namespace spray::store
