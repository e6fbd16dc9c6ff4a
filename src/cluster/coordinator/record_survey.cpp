#include "cluster/coordinator/record_survey.hpp"

#include <algorithm>
#include <functional>
#include <optional>
#include <tuple>

#include "net/channel/authentication.hpp"

namespace spray::cluster {
namespace {

// Above `previous_epoch`, which is all that safety needs. The wall clock, in microseconds, also
// orders coordinators that share no worker, and the random part separates simultaneous ones.
std::uint64_t draw_fencing_epoch(std::uint64_t previous_epoch) {
  constexpr std::uint64_t kMaxRandomOffset = 1000;
  const auto time = std::chrono::duration_cast<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  return std::max(previous_epoch + 1, static_cast<std::uint64_t>(time.count())) +
         generate_id() % kMaxRandomOffset;
}

}  // namespace

FencedError::FencedError()
    : RunError(
          "another coordinator has taken the workers over, with a higher fencing epoch; the "
          "results "
          "will be in its output directory") {}

std::uint64_t compute_directory_id(const std::filesystem::path& directory) {
  std::error_code ignored_error;
  const std::filesystem::path path =
      (std::filesystem::absolute(directory, ignored_error) / "").lexically_normal().parent_path();
  return compute_checksum(serialize_values(path.filename().string()));
}

// Unrelated runs of one scenario may share a state directory, so a record from the disk counts only
// for a directory of the same name. A worker that has it in memory is waiting for its coordinator.
bool RecordQuery::matches_copy(const RecordCopy& copy) const {
  const ReplicatedRecord& record = copy.record;
  return record.role == role &&
         (record.key.run_id == run_id ||
          (is_directory_lost && record.scenario_checksum == scenario_checksum)) &&
         (copy.is_from_memory != 0 || std::ranges::count(record.directory_ids, directory_id) != 0);
}

void RecordSurvey::add_worker(std::uint64_t worker_id, std::span<const RecordCopy> copies) {
  std::map<RecordKey, bool>& keys = voters_[worker_id] = {};
  for (const RecordCopy& copy : copies) {
    if (copy.record.role == query_.role) {
      keys[copy.record.key] |= copy.is_from_memory != 0;
      records_[copy.record.key].try_emplace(copy.record.version, copy.record);
    }
    if (query_.matches_copy(copy)) {
      matching_keys_.insert(copy.record.key);
    }
  }
}

std::size_t RecordSurvey::count_holders(const RecordKey& key, bool is_from_memory) const {
  return std::ranges::count_if(voters_, [&](const auto& voter) {
    const auto entry = voter.second.find(key);
    return entry != voter.second.end() && entry->second == is_from_memory;
  });
}

std::vector<ReplicatedRecord> RecordSurvey::select_records() const {
  RecordVersion finished_version;
  for (const RecordKey& key : matching_keys_) {
    if (const ReplicatedRecord& newest = records_.at(key).rbegin()->second;
        newest.is_finished != 0) {
      finished_version = std::max(finished_version, newest.version);
    }
  }
  std::optional<std::tuple<bool, std::size_t, RecordVersion, RecordKey>> best_priority;
  for (const RecordKey& key : matching_keys_) {
    const ReplicatedRecord& newest = records_.at(key).rbegin()->second;
    const bool is_own_run = key.run_id == query_.run_id;
    const std::size_t waiting_count = count_holders(key, /*is_from_memory=*/true);
    const bool is_unfinished =
        newest.is_finished == 0 && (waiting_count != 0 || newest.version > finished_version);
    const std::tuple priority(is_own_run, waiting_count, newest.version, key);
    if ((is_own_run || is_unfinished) && priority > best_priority) {
      best_priority = priority;
    }
  }
  std::vector<ReplicatedRecord> records;
  if (best_priority) {
    for (const auto& [version, record] : records_.at(std::get<RecordKey>(*best_priority))) {
      records.insert(records.begin(), record);
    }
  }
  return records;
}

bool RecordSurvey::has_read_quorum(std::uint32_t expected_worker_count) const {
  const std::vector<ReplicatedRecord> records = select_records();
  if (records.empty()) {
    return 2 * (2 * voters_.size() / 3) > expected_worker_count;
  }
  const ReplicatedRecord& record = records.front();
  const std::size_t vote_count =
      count_holders(record.key, true) + 2 * count_holders(record.key, false) / 3;
  // A coordinator that had fewer workers than expected may have confirmed on half of the latter.
  return record.voter_count >= expected_worker_count ? 2 * vote_count >= record.voter_count
                                                     : 2 * vote_count > expected_worker_count;
}

bool RecordSurvey::has_abandoned_faults(const RecordKey& own_key) const {
  RecordVersion abandoned_version;
  RecordVersion finished_version;
  for (const auto& [key, versions] : records_) {
    const ReplicatedRecord& newest = versions.rbegin()->second;
    if (key == own_key || newest.scenario_checksum != query_.scenario_checksum ||
        std::ranges::count(newest.directory_ids, query_.directory_id) == 0) {
      continue;
    }
    if (newest.is_finished != 0) {
      finished_version = std::max(finished_version, newest.version);
    } else if (!newest.injected_faults.empty()) {
      abandoned_version = std::max(abandoned_version, newest.version);
    }
  }
  return abandoned_version > finished_version;
}

ReplicatedRecord RecordSurvey::make_successor_record(std::uint64_t stored_epoch,
                                                     std::uint64_t machine_id) const {
  const std::vector<ReplicatedRecord> records = select_records();
  ReplicatedRecord record;
  record.key = {query_.run_id, query_.directory_id};
  record.scenario_checksum = query_.scenario_checksum;
  record.role = query_.role;
  record.build_id = get_build_id();
  if (!records.empty()) {
    record.key = records.front().key;
    record.directory_ids = records.front().directory_ids;
    record.voter_count = records.front().voter_count;
  }
  if (std::ranges::count(record.directory_ids, query_.directory_id) == 0) {
    record.directory_ids.push_back(query_.directory_id);
  }
  const std::uint64_t newest_epoch = records.empty() ? 0 : records.front().version.fencing_epoch;
  record.version.fencing_epoch = draw_fencing_epoch(std::max(stored_epoch, newest_epoch));
  record.lineage = {record.version.fencing_epoch, machine_id, 0};
  if (records.empty()) {
    record.lineage.fenced_worker_count = CoordinatorLineage::kNoPredecessor;
  } else if (newest_epoch == stored_epoch && records.front().lineage.machine_id == machine_id &&
             std::ranges::none_of(records, std::bind_front(is_rival_record, records.front()))) {
    record.lineage = records.front().lineage;
  }
  return record;
}

bool is_rival_record(const ReplicatedRecord& own_record, const ReplicatedRecord& record) {
  return record.key == own_record.key &&
         record.lineage.first_epoch != own_record.lineage.first_epoch &&
         record.version.fencing_epoch > own_record.lineage.first_epoch;
}

void require_latest_epoch(const ReplicatedRecord& own_record, const RecordKey& key,
                          std::uint64_t fencing_epoch) {
  if (key == own_record.key && fencing_epoch > own_record.version.fencing_epoch) {
    throw FencedError();
  }
}

}  // namespace spray::cluster
