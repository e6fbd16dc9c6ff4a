#include "cluster/checkpoint/record_store.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <optional>
#include <system_error>

#include "base/files.hpp"
#include "cluster/checkpoint/state_directory.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRecordExtension = ".record";
constexpr std::size_t kRunPrefixSize = 17;
constexpr std::chrono::days kExpiryAge{30};

std::string format_run_prefix(std::uint64_t run_id) { return fmt::format("{:016x}-", run_id); }

// Whether spray named the file: an image, a record, or the temporary file of either.
bool is_state_file(std::string_view name) {
  const std::size_t stem_size = name.find_first_not_of("0123456789abcdef-");
  return (stem_size == 3 * kRunPrefixSize - 1 && name.substr(stem_size).starts_with(".leaf")) ||
         (stem_size == 4 * kRunPrefixSize - 1 &&
          name.substr(stem_size).starts_with(kRecordExtension));
}

std::optional<ReplicatedRecord> read_record_file(const fs::path& path) {
  if (path.extension() != kRecordExtension) {
    return std::nullopt;
  }
  try {
    std::uint32_t format_version = 0;
    std::uint64_t checksum = 0;
    Bytes body;
    deserialize_values(read_state_file(open_state_directory(path.parent_path()) / path.filename()),
                       format_version, checksum, body);
    if (format_version > kRecordFormatVersion || checksum != compute_checksum(body)) {
      throw RunError("it fails its checksum, or has a later format version");
    }
    if (format_version == 1) {
      body.resize(body.size() + sizeof(CoordinatorLineage));
    }
    ReplicatedRecord record;
    deserialize_values(body, record);
    return record;
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) {
      log_event(fmt::format("cannot read a run's record: {}", error.what()));
    }
    return std::nullopt;
  } catch (const RunError& error) {
    log_event(fmt::format("ignoring {}: {}", path.string(), error.what()));
    return std::nullopt;
  }
}

std::vector<ReplicatedRecord> read_record_files(const std::vector<fs::path>& paths) {
  std::vector<ReplicatedRecord> records;
  for (const fs::path& path : paths) {
    if (auto record = read_record_file(path)) {
      records.push_back(std::move(*record));
    }
  }
  return records;
}

void remove_state_file(const fs::path& path) {
  std::error_code ignored_error;
  fs::remove(path, ignored_error);
}

}  // namespace

bool RecordStore::write_record(const ReplicatedRecord& record) const {
  try {
    // A worker that shares the directory may have written it, or this one before it joined again.
    if (read_record_file(get_record_path(record))) {
      sync_directory(state_directory_);
      return true;
    }
    const Bytes body = serialize_values(record);
    create_private_directory(state_directory_);
    replace_private_file(get_record_path(record),
                         serialize_values(kRecordFormatVersion, compute_checksum(body), body));
    return true;
  } catch (const std::system_error& error) {
    log_event(fmt::format("cannot write the run's record: {}", error.what()));
    return false;
  }
}

std::vector<ReplicatedRecord> RecordStore::read_records() const {
  return read_record_files(list_files(""));
}

std::vector<ReplicatedRecord> RecordStore::read_records(std::uint64_t run_id) const {
  return read_record_files(list_files(format_run_prefix(run_id)));
}

void RecordStore::remove_record(const ReplicatedRecord& record) const {
  remove_state_file(get_record_path(record));
}

void RecordStore::remove_run_records(std::uint64_t run_id) const {
  for (const fs::path& path : list_files(format_run_prefix(run_id))) {
    if (path.filename().native().find(kRecordExtension) != std::string::npos) {
      if (const auto record = read_record_file(path); !record || record->is_finished == 0) {
        remove_state_file(path);
      }
    }
  }
}

void RecordStore::remove_expired_files() const {
  std::map<std::string, std::vector<fs::path>> run_files;
  for (const fs::path& path : list_files("")) {
    run_files[path.filename().string().substr(0, kRunPrefixSize)].push_back(path);
  }
  const auto is_expired = [](const fs::path& path) {
    std::error_code error;
    const fs::file_time_type time = fs::last_write_time(path, error);
    return !error && time + kExpiryAge < fs::file_time_type::clock::now();
  };
  for (const auto& [prefix, paths] : run_files) {
    if (!std::ranges::all_of(paths, is_expired)) {
      continue;
    }
    for (const fs::path& path : paths) {
      const auto record = read_record_file(path);
      if (record ? record->is_finished == 0 && record->injected_faults.empty()
                 : path.extension() != kRecordExtension) {
        remove_state_file(path);
      }
    }
  }
}

fs::path RecordStore::get_record_path(const ReplicatedRecord& record) const {
  return state_directory_ / fmt::format("{}{:016x}-{:016x}-{:016x}{}",
                                        format_run_prefix(record.key.run_id),
                                        record.key.directory_id, record.version.fencing_epoch,
                                        record.version.revision, kRecordExtension);
}

std::vector<fs::path> RecordStore::list_files(std::string_view prefix) const {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(state_directory_, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename().string();
    if (name.starts_with(prefix) && is_state_file(name)) {
      paths.push_back(entry->path());
    }
  }
  return paths;
}

}  // namespace spray::cluster
