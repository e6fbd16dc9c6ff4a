#include "store/directory.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/error.hpp"
#include "base/terminal.hpp"

namespace spray::store {

AnchoredPath lock_output_directory(const AnchoredPath& path) {
  std::string reason = "another run is using it";
  try {
    create_directory_tree(path);
    if (AnchoredPath directory = path.open_directory(); directory.try_lock_anchor()) {
      return directory;
    }
  } catch (const std::system_error& error) {
    reason = error.code().message();
  }
  throw InputError(fmt::format("cannot use output directory {}: {}", path.to_string(), reason));
}

std::vector<std::string> find_entries(const AnchoredPath& directory,
                                      std::span<const std::string> names) {
  std::vector<std::string> found_names;
  for (const std::string& name : names) {
    if (std::ranges::count(found_names, name) == 0 && has_entry(directory / name)) {
      found_names.push_back(name);
    }
  }
  return found_names;
}

void throw_foreign_entry_error(const AnchoredPath& path, std::string_view owner) {
  throw InputError(
      fmt::format("{} exists and is not a {}'s output; move it, or choose another --output",
                  path.to_string(), owner));
}

void throw_changed_result_error(std::string_view name) {
  throw RunError(
      fmt::format("{} differs from the file that the finished run wrote; restore it or move it "
                  "away, or remove summary.json to recompute the run",
                  name));
}

bool matches_record(const AnchoredPath& directory, const std::string& name, const Record& record) {
  const auto entry = record.files.find(name);
  return entry != record.files.end() &&
         std::ranges::any_of(entry->second, [&](const Fingerprint& version) {
           return has_fingerprint(directory / name, version);
         });
}

Directory::Directory(AnchoredPath path, std::string record_name, Record record)
    : path_(std::move(path)), record_name_(std::move(record_name)), record_(std::move(record)) {}

void Directory::set_parent(Directory& parent, std::string name) {
  parent_ = &parent;
  name_in_parent_ = std::move(name);
}

void Directory::save_record() const { replace_file(path_ / record_name_, encode_record(record_)); }

void Directory::stage_files(std::span<const OutputFile> files) {
  try {
    for (const OutputFile& file : files) {
      write_partial_file(path_ / file.name, file.contents);
      record_.files[file.name].push_back(compute_fingerprint(file.contents));
    }
    save_record();
  } catch (const std::system_error&) {
    for (const OutputFile& file : files) {
      remove_entry(get_partial_path(path_ / file.name));
    }
    throw;
  }
}

void Directory::install_files(std::span<const OutputFile> files) {
  for (const OutputFile& file : files) {
    if (has_entry(path_ / file.name) && !is_deletable(file.name)) {
      keep_file(file.name);
    }
    rename_partial_file(path_ / file.name);
    record_.files[file.name] = {compute_fingerprint(file.contents)};
  }
  if (!files.empty()) {
    sync_directory(path_);
  }
}

void Directory::discard_file(const std::string& name) {
  if (has_entry(path_ / name)) {
    if (!is_deletable(name)) {
      keep_file(name);
    }
    remove_entry(path_ / name);
    sync_directory((path_ / name).get_parent());
  }
  record_.files.erase(name);
}

void Directory::discard_files(std::span<const std::string> names) {
  for (const std::string& name : names) {
    remove_entry(get_partial_path(path_ / name));
    discard_file(name);
  }
}

void Directory::keep_file(const std::string& name, const std::string& kept_name) {
  const AnchoredPath path = path_ / name;
  const AnchoredPath new_path = make_replaced_path(kept_name);
  // A directory has no hard links, and neither do some file systems.
  if (linkat(path.get_anchor_descriptor(), path.get_relative_path(),
             new_path.get_anchor_descriptor(), new_path.get_relative_path(), 0) != 0) {
    rename_file(path, new_path);
  }
  sync_directory(new_path.get_parent());
  print_error("spray: {} does not match the record, and is kept as {}\n", path.to_string(),
              new_path.to_string());
}

bool Directory::is_deletable(const std::string& name) const {
  return get_entry_type(path_ / name) == EntryType::kRegularFile &&
         (File(path_ / name, O_RDONLY).get_size() == 0 || matches_record(path_, name, record_));
}

AnchoredPath Directory::make_replaced_path(const std::string& name) {
  if (parent_ != nullptr) {
    return parent_->make_replaced_path(name_in_parent_ + '/' + name);
  }
  if (!replaced_directory_ || has_entry(*replaced_directory_ / name)) {
    std::size_t number = 1;
    while (has_entry(path_ / fmt::format("replaced-{}", number))) {
      ++number;
    }
    replaced_directory_ = path_ / fmt::format("replaced-{}", number);
  }
  AnchoredPath path = *replaced_directory_ / name;
  create_directory_tree(path.get_parent());
  return path;
}

}  // namespace spray::store
