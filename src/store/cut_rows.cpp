#include "store/cut_rows.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <optional>
#include <system_error>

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

// Bytes that a CSV file has, or had, from `offset` on.
struct RowRange {
  std::string entry;               // The file that holds them,
  std::uint64_t entry_offset = 0;  // from here to its end.
  std::string name;
  std::uint64_t offset = 0;
};

std::vector<RowRange> list_cut_rows(const AnchoredPath& directory) {
  std::vector<RowRange> ranges;
  for (const std::string& entry : list_directory(directory)) {
    if (!entry.starts_with(kNamePrefix) ||
        get_entry_type(directory / entry) != EntryType::kRegularFile) {
      continue;
    }
    const std::vector<std::string_view> fields =
        split_tokens(std::string_view(entry).substr(kNamePrefix.size()), "-");
    if (const auto offset = fields.size() == 3 ? parse_decimal(fields[1]) : std::nullopt) {
      ranges.push_back({entry, 0, std::string(fields[2]), *offset});
    }
  }
  return ranges;
}

RowRange make_file_range(const std::string& name, std::uint64_t offset = 0) {
  return {name, offset, name, offset};
}

bool contains_range(const AnchoredPath& directory, const RowRange& range, const RowRange& part) {
  if (range.name != part.name || part.offset < range.offset ||
      find_inode_number(directory / range.entry) == 0) {
    return false;
  }
  const File file(directory / range.entry, O_RDONLY);
  const File part_file(directory / part.entry, O_RDONLY);
  const std::uint64_t start = range.entry_offset + part.offset - range.offset;
  for (std::uint64_t size = 0; part.entry_offset + size < part_file.get_size();
       size += kChunkSize) {
    const std::string text = part_file.read_text(part.entry_offset + size, kChunkSize);
    if (file.read_text(start + size, text.size()) != text) {
      return false;
    }
  }
  return true;
}

}  // namespace

// A kill leaves a part of the copy, which the next call of save_cut_rows removes.
void copy_cut_rows(const AnchoredPath& directory, const std::string& name, std::uint64_t offset) {
  const File file(directory / name, O_RDONLY);
  const AnchoredPath copy_path = find_free_path(directory, name, offset);
  const File copy(copy_path, O_WRONLY | O_CREAT | O_EXCL);
  try {
    for (; offset < file.get_size(); offset += kChunkSize) {
      copy.write_text(file.read_text(offset, kChunkSize));
    }
    copy.sync_to_disk();
  } catch (const std::system_error&) {
    remove_entry(copy_path);
    throw;
  }
  sync_directory(directory);
}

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
  for (const RowRange& range : list_cut_rows(directory.get_path())) {
    if (contains_range(directory.get_path(), range, make_file_range(name, version.size))) {
      File(directory.get_path() / range.entry, O_RDONLY).sync_to_disk();
      sync_directory(directory.get_path());
      return;
    }
    if (contains_range(directory.get_path(), make_file_range(name), range)) {
      file.sync_to_disk();
      remove_entry(directory.get_path() / range.entry);
    }
  }
  if (continues_file) {
    copy_cut_rows(directory.get_path(), name, version.size);
  } else {
    rename_file(path, find_free_path(directory.get_path(), name, 0));
    sync_directory(directory.get_path());
  }
}

void resolve_cut_rows(Directory& directory) {
  const AnchoredPath& path = directory.get_path();
  for (const RowRange& range : list_cut_rows(path)) {
    if (!contains_range(path, make_file_range(range.name), range)) {
      directory.keep_file(range.entry, range.offset == 0
                                           ? range.name
                                           : fmt::format("{}.from-{}", range.name, range.offset));
    }
    remove_entries(path, {{range.entry}});
  }
}

}  // namespace spray::store
