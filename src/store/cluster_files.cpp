#include "store/cluster_files.hpp"

#include <algorithm>
#include <array>
#include <set>
#include <system_error>

#include "store/names.hpp"

namespace spray::store {
namespace {

// Also of a temporary file of replace_private_file. Only 0.3.0 wrote the last three.
bool is_cluster_file_name(std::string_view name) {
  return std::ranges::any_of(
      std::array<std::string_view, 6>{kProgressName, kContactName, kStatusName, "initial-faults",
                                      "location", ".spray-cluster"},
      [name](std::string_view file_name) {
        return name == file_name || (name.starts_with(file_name) && name.ends_with(".tmp"));
      });
}

// A checkpoint image, its temporary file or a spooled result: hexadecimal ids and an extension.
bool is_state_file_name(std::string_view name) {
  const std::size_t stem_size = name.find_first_not_of("0123456789abcdef-");
  if (stem_size < 16 || stem_size == std::string_view::npos) {
    return false;
  }
  const std::string_view extension = name.substr(stem_size);
  return extension == ".leaf" || extension == ".chunk" ||
         (extension.starts_with(".leaf.") && extension.ends_with(".tmp"));
}

void check_tree_write_access(const AnchoredPath& path) {
  if (get_entry_type(path) == EntryType::kDirectory) {
    require_write_access(path);
    for (const std::string& name : list_directory(path)) {
      check_tree_write_access(path / name);
    }
  }
}

}  // namespace

std::vector<std::string> find_cluster_files(const AnchoredPath& directory) {
  const AnchoredPath path = directory / kClusterDirectoryName;
  if (get_entry_type(path) != EntryType::kDirectory) {
    return find_entries(directory, {{kClusterDirectoryName}});
  }
  std::vector<std::string> names;
  for (const std::string& name : list_directory(path)) {
    if (is_cluster_file_name(name)) {
      names.push_back(std::string(kClusterDirectoryName) + '/' + name);
    }
  }
  return names;
}

void check_write_access(const AnchoredPath& directory) {
  require_write_access(directory);
  check_tree_write_access(directory / kControlDirectoryName);
  if (!find_cluster_files(directory).empty()) {
    check_tree_write_access(directory / kClusterDirectoryName);
  }
}

bool can_change_cluster_files(const AnchoredPath& directory) {
  try {
    require_write_access(directory / kClusterDirectoryName);
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

void check_cluster_owner(const AnchoredPath& directory, bool keeps_files) {
  const AnchoredPath path = directory / kClusterDirectoryName;
  const auto is_removed = [](const std::string& name) {
    return is_cluster_file_name(name) || name == kStateDirectoryName;
  };
  if (get_entry_type(path) == EntryType::kDirectory &&
      (keeps_files || !std::ranges::all_of(list_directory(path), is_removed))) {
    create_private_directory(path);
  }
}

void remove_local_images(const AnchoredPath& directory, std::span<const std::uint64_t> run_ids) {
  const AnchoredPath path = directory / kClusterDirectoryName / kStateDirectoryName;
  const bool is_private =
      get_entry_type(directory / kClusterDirectoryName) == EntryType::kDirectory &&
      get_entry_type(path) == EntryType::kDirectory;
  std::set<std::string> id_prefixes;
  for (const std::uint64_t run_id : run_ids) {
    id_prefixes.insert(format_checksum(run_id));
  }
  for (const std::string& name : list_directory(path)) {
    if (is_state_file_name(name) &&
        (is_private || id_prefixes.contains(name.substr(0, name.find('-'))))) {
      remove_entry(path / name);
    }
  }
  if (is_private) {
    remove_entry(path);
  }
  for (const std::string& name : find_cluster_files(directory)) {
    if (name.ends_with(".tmp")) {
      remove_entry(directory / name);
    }
  }
}

void remove_progress(const AnchoredPath& directory) {
  remove_entry(directory / kClusterDirectoryName / kProgressName);
}

void remove_cluster_files(Directory& directory, bool is_recorded) {
  const AnchoredPath& path = directory.get_path();
  remove_local_images(path);
  const std::vector<std::string> names = find_cluster_files(path);
  if (is_recorded && get_entry_type(path / kClusterDirectoryName) == EntryType::kDirectory) {
    remove_entries(path, names);
  } else {
    directory.discard_files(names);
  }
  if (!names.empty()) {
    remove_entries(path, {{kClusterDirectoryName}});
  }
}

}  // namespace spray::store
