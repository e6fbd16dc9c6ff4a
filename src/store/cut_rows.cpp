#include "store/cut_rows.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <optional>

#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray::store {
namespace {

// The name continues with NUMBER-OFFSET-FILE.
constexpr std::string_view kNamePrefix = ".spray-cut-";
constexpr std::size_t kChunkSize = std::size_t{1} << 20;

AnchoredPath find_free_path(const AnchoredPath& directory, const std::string& name,
                            std::uint64_t offset) {
  for (std::size_t number = 1;; ++number) {
    AnchoredPath path = directory / fmt::format("{}{}-{}-{}", kNamePrefix, number, offset, name);
    if (!has_entry(path)) {
      return path;
    }
  }
}

bool contains_file(const AnchoredPath& path, std::uint64_t offset, const AnchoredPath& part_path) {
  if (find_inode_number(path) == 0) {
    return false;
  }
  const File file(path, O_RDONLY);
  const File part(part_path, O_RDONLY);
  for (std::uint64_t part_offset = 0; part_offset < part.get_size(); part_offset += kChunkSize) {
    const std::string text = part.read_text(part_offset, kChunkSize);
    if (file.read_text(offset + part_offset, text.size()) != text) {
      return false;
    }
  }
  return true;
}

}  // namespace

void save_cut_rows(const Directory& directory, const std::string& name, bool continues_file) {
  const AnchoredPath path = directory.get_path() / name;
  const auto entry = directory.get_record().files.find(name);
  if (entry == directory.get_record().files.end() ||
      get_entry_type(path) != EntryType::kRegularFile) {
    return;
  }
  const File file(path, O_RDONLY);
  const Fingerprint& version = entry->second.back();
  if (!version.is_prefix || file.get_size() <= version.size || !has_fingerprint(path, version)) {
    return;
  }
  if (continues_file) {
    // A kill leaves a part of the copy, and the file whole.
    const File copy(find_free_path(directory.get_path(), name, version.size),
                    O_WRONLY | O_CREAT | O_EXCL);
    for (std::uint64_t offset = version.size; offset < file.get_size(); offset += kChunkSize) {
      copy.write_text(file.read_text(offset, kChunkSize));
    }
    copy.sync_to_disk();
  } else {
    rename_file(path, find_free_path(directory.get_path(), name, 0));
  }
  sync_directory(directory.get_path());
}

void resolve_cut_rows(Directory& directory) {
  const AnchoredPath& path = directory.get_path();
  for (const std::string& entry : list_directory(path)) {
    if (!entry.starts_with(kNamePrefix) ||
        get_entry_type(path / entry) != EntryType::kRegularFile) {
      continue;
    }
    const std::vector<std::string_view> fields =
        split_tokens(std::string_view(entry).substr(kNamePrefix.size()), "-");
    const auto offset = fields.size() == 3 ? parse_decimal(fields[1]) : std::nullopt;
    if (!offset) {
      continue;
    }
    const std::string name(fields[2]);
    if (!contains_file(path / name, *offset, path / entry)) {
      directory.keep_file(entry, *offset == 0 ? name : fmt::format("{}.from-{}", name, *offset));
    }
    remove_entries(path, {{entry}});
  }
}

}  // namespace spray::store
