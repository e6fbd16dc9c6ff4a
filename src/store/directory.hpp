#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/files.hpp"
#include "scenario/writer.hpp"
#include "store/record.hpp"

// The only code that deletes or replaces a visible file of an output directory. It deletes a file
// that matches the record or is empty, and keeps any other in replaced-N/. Every change is on disk
// when its function returns; a failed system call throws std::system_error.
namespace spray::store {

enum class OpenMode : std::uint8_t { kCreate, kOverwrite, kResume };

using OutputFile = ScenarioFile;

// Creates `path` if it is missing, and returns it anchored and locked against other commands.
// Throws InputError if that fails or another one holds it. `path` may be an earlier call's result.
AnchoredPath lock_output_directory(const AnchoredPath& path);

// Those of `names` that exist in `directory`, in their order and without duplicates.
std::vector<std::string> find_entries(const AnchoredPath& directory,
                                      std::span<const std::string> names);

// Throws the InputError for an entry that no `owner`, "run" or "sweep", wrote.
[[noreturn]] void throw_foreign_entry_error(const AnchoredPath& path, std::string_view owner);

// Throws the RunError for a file of a finished run that differs from what the run wrote.
[[noreturn]] void throw_changed_result_error(std::string_view name);

// Whether the file `name` in `directory` has one of its versions in `record`.
bool matches_record(const AnchoredPath& directory, const std::string& name, const Record& record);

class Directory {
 public:
  // Changes nothing. `record_name` is the file to which save_record writes.
  Directory(AnchoredPath path, std::string record_name, Record record = {});

  // Keeps files in the subdirectory `name` of the replaced-N/ of `parent`, which must outlive this.
  void set_parent(Directory& parent, std::string name);

  // For every access to the directory: its name may be another run's by now.
  [[nodiscard]] const AnchoredPath& get_path() const { return path_; }
  [[nodiscard]] Record& get_record() { return record_; }
  [[nodiscard]] const Record& get_record() const { return record_; }
  void save_record() const;

  // Writes `files` under temporary names, then saves the record with their old and new versions.
  // Leaves no temporary file if it throws.
  void stage_files(std::span<const OutputFile> files);
  // Atomically gives each of the staged `files` its name. The next save drops the old versions.
  void install_files(std::span<const OutputFile> files);

  // Frees `name`, which may be missing, and may be in a subdirectory.
  void discard_file(const std::string& name);
  // The same for each of `names` in turn, and for their temporary files.
  void discard_files(std::span<const std::string> names);
  // Gives the entry `name` a second name in replaced-N/. It keeps the first where that is possible,
  // since it may be the command's scenario, which a resume must find. The caller then frees it.
  void keep_file(const std::string& name) { keep_file(name, name); }
  void keep_file(const std::string& name, const std::string& kept_name);

 private:
  [[nodiscard]] bool is_deletable(const std::string& name) const;
  // A free path for the entry `name` in replaced-N/. Creates its directory.
  AnchoredPath make_replaced_path(const std::string& name);

  AnchoredPath path_;
  std::string record_name_;
  Record record_;
  Directory* parent_ = nullptr;
  std::string name_in_parent_;
  std::optional<AnchoredPath> replaced_directory_;
};

}  // namespace spray::store
