#include "cluster/checkpoint/record_store.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <set>
#include <system_error>

#include "base/hash.hpp"
#include "cluster/checkpoint/state_directory.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

constexpr std::string_view kRecordExtension = ".record";
constexpr std::size_t kNameFieldSize = 17;  // With its separator.
constexpr std::chrono::days kExpiryAge{30};

std::string format_run_prefix(std::uint64_t run_id) { return fmt::format("{:016x}-", run_id); }

std::string format_key_prefix(const RecordKey& key) {
  return fmt::format("{}{:016x}-", format_run_prefix(key.run_id), key.directory_id);
}

std::string format_file_name(const VoterState& state, bool is_abandoned = false) {
  return fmt::format("{}{:016x}{}{}", format_key_prefix(state.record.key), state.voter_id,
                     is_abandoned ? "-0000000000000000" : "", kRecordExtension);
}

// Whether spray named the file: an image, a record, or the temporary file of either.
bool is_state_file(std::string_view name) {
  const std::size_t stem_size = name.find_first_not_of("0123456789abcdef-");
  const bool has_three_fields = stem_size == 3 * kNameFieldSize - 1;
  return (has_three_fields && name.substr(stem_size).starts_with(".leaf")) ||
         ((has_three_fields || stem_size == 4 * kNameFieldSize - 1) &&
          name.substr(stem_size).starts_with(kRecordExtension));
}

bool is_record_file(const AnchoredPath& path) {
  return path.get_path().extension() == kRecordExtension;
}

// A rename keeps it. A copy has another, also if it reuses the inode's number. So has a file that
// was made read-only.
std::uint64_t get_file_identity(const File& file) {
  struct statx status {};
  if (statx(file.get_descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME | STATX_MODE,
            &status) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot identify a record file");
  }
  return hash_values(status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                     status.stx_mode & S_IWUSR);
}

// A backup may hold a hard link to the file.
void outdate_file(const File* file) {
  if (file != nullptr) {
    fchmod(file->get_descriptor(), S_IRUSR);
  }
}

// Unlike flock(2), these locks can be tested without being taken. A file system without locks must
// not stop a run.
bool is_locked_elsewhere(const File& file, int command) {
  struct flock lock {};
  lock.l_type = F_WRLCK;
  if (fcntl(file.get_descriptor(), command, &lock) != 0) {
    return errno == EAGAIN || errno == EACCES;
  }
  return command == F_OFD_GETLK && lock.l_type != F_UNLCK;
}

ReplicatedRecord decode_version_2(ByteSpan body) {
  ReplicatedRecord record;
  std::uint32_t is_finished = 0;
  std::array<std::uint64_t, 3> lineage{};
  deserialize_values(body, record.key, record.version, record.scenario_checksum, record.role,
                     record.directory_ids, record.expected_worker_count, is_finished,
                     record.injected_faults, record.build_id, record.progress, lineage);
  if (is_finished != 0) {
    record.stage = RunStage::kEnded;
    record.superseded_keys = {kAnyLegacyKey};
  }
  return record;
}

std::optional<RecordFile> read_record_file(const File& file, const AnchoredPath& path) {
  try {
    std::uint32_t format_version = 0;
    std::uint64_t checksum = 0;
    Bytes body;
    deserialize_values(file.read_to_end(), format_version, checksum, body);
    if (format_version > kRecordFormatVersion || checksum != compute_checksum(body)) {
      throw RunError("it fails its checksum, or has a later format version");
    }
    RecordFile result;
    result.name = path.get_path().filename();
    result.is_locked = is_locked_elsewhere(file, F_OFD_GETLK);
    VoterState& state = result.state;
    if (format_version < kRecordFormatVersion) {
      state.record = decode_version_2(body);
      return result;
    }
    std::uint64_t identity = 0;
    deserialize_values(body, state.record, state.voter_id, state.promised_epoch,
                       state.join_checksum, identity);
    result.is_original =
        identity == get_file_identity(file) && result.name == format_file_name(state);
    return result;
  } catch (const RunError& error) {
    log_event(fmt::format("ignoring {}: {}", path.to_string(), error.what()));
    return std::nullopt;
  }
}

bool has_expired(const AnchoredPath& path) {
  struct stat status {};
  return fstatat(path.get_anchor_descriptor(), path.get_relative_path(), &status, 0) == 0 &&
         std::chrono::system_clock::from_time_t(status.st_mtime) + kExpiryAge <
             std::chrono::system_clock::now();
}

}  // namespace

std::vector<RecordFile> RecordStore::read_files(const RecordKey& key) const {
  return read_files(format_key_prefix(key));
}

std::vector<RecordFile> RecordStore::read_files(std::string_view prefix) const {
  std::vector<RecordFile> files;
  visit_files(prefix, [&](const AnchoredPath& path) {
    if (is_record_file(path)) {
      if (auto file = read_record_file(*open_state_file(path, O_RDONLY), path)) {
        files.push_back(std::move(*file));
      }
    }
  });
  return files;
}

std::optional<VoterState> RecordStore::claim_file(const RecordKey& key,
                                                  std::unique_ptr<File>& lock) const {
  std::vector<RecordFile> files = read_files(key);
  std::ranges::sort(files, std::greater{},
                    [](const RecordFile& file) { return file.state.record.version; });
  std::optional<VoterState> state;
  const auto try_claim = [&](const AnchoredPath& path) {
    if (!is_record_file(path)) {
      return;
    }
    std::unique_ptr<File> file = open_state_file(path, O_RDWR);
    // A live voter unlocks the file that it has replaced.
    if (is_locked_elsewhere(*file, F_OFD_SETLK) ||
        file->get_inode_number() != find_inode_number(path)) {
      return;
    }
    if (auto contents = read_record_file(*file, path); contents && contents->is_original) {
      state = std::move(contents->state);
      lock = std::move(file);
    }
  };
  for (const RecordFile& file : files) {
    if (!state && file.is_original) {
      visit_files(file.name, try_claim);
    }
  }
  return state;
}

void RecordStore::write_file(const VoterState& state, std::unique_ptr<File>& lock) const {
  const AnchoredPath directory = open_state_directory(state_directory_);
  const AnchoredPath path = directory / format_file_name(state);
  const AnchoredPath temporary_path = path.append_suffix(".tmp");
  remove_entry(temporary_path);
  try {
    auto file =
        std::make_unique<File>(temporary_path, O_RDWR | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
    is_locked_elsewhere(*file, F_OFD_SETLK);
    const Bytes body = serialize_values(state.record, state.voter_id, state.promised_epoch,
                                        state.join_checksum, get_file_identity(*file));
    const Bytes bytes = serialize_values(kRecordFormatVersion, compute_checksum(body), body);
    file->write_text({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    file->sync_to_disk();
    rename_file(temporary_path, path);
    outdate_file(std::exchange(lock, std::move(file)).get());
  } catch (const std::system_error&) {
    remove_entry(temporary_path);
    throw;
  }
  remove_entry(directory / format_file_name(state, /*is_abandoned=*/true));
  sync_directory(directory);
}

void RecordStore::abandon_file(const VoterState& state) const {
  const AnchoredPath directory = open_state_directory(state_directory_);
  if (const AnchoredPath path = directory / format_file_name(state); has_entry(path)) {
    rename_file(path, directory / format_file_name(state, /*is_abandoned=*/true));
    outdate_file(
        open_state_file(directory / format_file_name(state, /*is_abandoned=*/true), O_RDONLY)
            .get());
  }
  sync_directory(directory);
}

void RecordStore::remove_files(
    std::uint64_t run_id, const std::function<bool(const ReplicatedRecord&)>& is_selected) const {
  visit_files(format_run_prefix(run_id), [&](const AnchoredPath& path) {
    if (path.get_path().filename().native().find(kRecordExtension) == std::string::npos) {
      return;
    }
    const std::unique_ptr<File> file = open_state_file(path, O_RDONLY);
    const auto contents = is_record_file(path) ? read_record_file(*file, path) : std::nullopt;
    if (!is_locked_elsewhere(*file, F_OFD_GETLK) &&
        (!contents || is_selected(contents->state.record))) {
      remove_entry(path);
    }
  });
}

void RecordStore::remove_expired_files() const {
  const auto get_run_prefix = [](const AnchoredPath& path) {
    return path.get_path().filename().string().substr(0, kNameFieldSize);
  };
  std::set<std::string> active_prefixes;
  visit_files("", [&](const AnchoredPath& path) {
    if (!has_expired(path)) {
      active_prefixes.insert(get_run_prefix(path));
    }
  });
  visit_files("", [&](const AnchoredPath& path) {
    if (active_prefixes.contains(get_run_prefix(path)) || !has_expired(path)) {
      return;
    }
    if (is_record_file(path)) {
      const auto file = read_record_file(*open_state_file(path, O_RDONLY), path);
      if (!file || file->is_locked || !file->state.record.injected_faults.empty() ||
          !file->state.record.superseded_keys.empty()) {
        return;
      }
    }
    remove_entry(path);
  });
}

void RecordStore::visit_files(std::string_view prefix,
                              const std::function<void(const AnchoredPath&)>& visit_file) const {
  const auto log_errors = [](const std::function<void()>& function) {
    try {
      function();
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory) {
        log_event(fmt::format("cannot use a run's record: {}", error.what()));
      }
    }
  };
  log_errors([&] {
    const AnchoredPath directory = open_state_directory(state_directory_);
    for (const std::string& name : list_directory(directory)) {
      if (name.starts_with(prefix) && is_state_file(name)) {
        log_errors([&] { visit_file(directory / name); });
      }
    }
  });
}

}  // namespace spray::cluster
