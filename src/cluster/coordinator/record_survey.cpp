#include "cluster/coordinator/record_survey.hpp"

#include <algorithm>
#include <optional>
#include <tuple>

#include "net/channel/authentication.hpp"

namespace spray::cluster {

// Above `previous_epoch`, which is all that safety needs. The wall clock, in microseconds, also
// orders coordinators that share no worker, and the random part separates simultaneous ones.
std::uint64_t draw_fencing_epoch(std::uint64_t previous_epoch) {
  constexpr std::uint64_t kMaxRandomOffset = 1000;
  const auto time = std::chrono::duration_cast<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
  return std::max(previous_epoch + 1, static_cast<std::uint64_t>(time.count())) +
         generate_id() % kMaxRandomOffset;
}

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

std::size_t RecordSurvey::Run::count_unlocked_voters() const {
  return static_cast<std::size_t>(std::ranges::count_if(voter_sources, [&](const auto& entry) {
    return entry.second != RecordSource::kOtherRun &&
           std::ranges::binary_search(get_newest().voter_ids, entry.first);
  }));
}

// A lock shows a worker, not its coordinator. That cannot continue once most voters have left it.
bool RecordSurvey::Run::is_live_elsewhere() const {
  return waiting_worker_ids.empty() &&
         2 * count_unlocked_voters() <= get_newest().voter_ids.size() &&
         has_voter_source(RecordSource::kOtherRun);
}

bool RecordSurvey::Run::has_voter_source(RecordSource source) const {
  return std::ranges::any_of(voter_sources,
                             [source](const auto& entry) { return entry.second == source; });
}

RecordSurvey::RecordSurvey(RecordQuery query)
    : query_(std::move(query)), copy_key_{query_.run_id, generate_id()} {}

void RecordSurvey::add_worker(std::uint64_t worker_id, std::span<const RecordCopy> copies) {
  worker_ids_.insert(worker_id);
  std::set<RecordKey> own_address_keys;
  std::set<RecordKey> other_address_keys;
  for (const auto& [record, source, voter_ids] : copies) {
    if (record.role != query_.role || (record.key.run_id != query_.run_id &&
                                       record.scenario_checksum != query_.scenario_checksum)) {
      continue;
    }
    add_record(record);
    Run& run = runs_.at(record.key);
    const bool has_own_address =
        source != RecordSource::kOtherAddress && source != RecordSource::kOtherRun;
    (has_own_address ? own_address_keys : other_address_keys).insert(record.key);
    run.holder_ids.insert(worker_id);
    run.has_own_address |= has_own_address;
    for (const std::uint64_t voter_id : voter_ids) {
      run.voter_sources[voter_id] = source;
    }
    if (source == RecordSource::kMemory) {
      run.waiting_worker_ids.insert(worker_id);
    }
  }
  for (const RecordKey& key : other_address_keys) {
    runs_.at(key).neighbor_keys.insert(own_address_keys.begin(), own_address_keys.end());
  }
}

void RecordSurvey::add_record(const ReplicatedRecord& record) {
  Run& run = runs_[record.key];
  // The output directory's copy of a version has no progress.
  if (const auto [entry, is_new] = run.records.try_emplace(record.version, record);
      !is_new && entry->second.progress.empty()) {
    entry->second.progress = record.progress;
  }
  // A revision with progress has everything that the earlier ones of its epoch have.
  std::uint64_t covered_epoch = 0;
  for (auto entry = run.records.begin(); entry != run.records.end();) {
    if (entry->first.fencing_epoch == covered_epoch) {
      entry = run.records.erase(entry);
      continue;
    }
    covered_epoch = entry->second.progress.empty() ? 0 : entry->first.fencing_epoch;
    ++entry;
  }
  run.accepted_epoch = std::max(run.accepted_epoch, record.accepted_epoch);
  run.has_directory_name |= std::ranges::count(record.directory_ids, query_.directory_id) != 0;
}

std::vector<const ReplicatedRecord*> RecordSurvey::list_records(const RecordKey& key) const {
  std::vector<const ReplicatedRecord*> records;
  if (const auto run = runs_.find(key); run != runs_.end()) {
    for (const auto& [version, record] : run->second.records) {
      records.push_back(&record);
    }
  }
  return records;
}

bool RecordSurvey::has_ended(const RecordKey& key) const {
  const std::vector<const ReplicatedRecord*> records = list_records(key);
  return std::ranges::any_of(records, [&](const ReplicatedRecord* record) {
    return record->stage == RunStage::kEnded && records.front()->stage != RunStage::kOpen &&
           records.front()->injected_faults == record->injected_faults;
  });
}

bool RecordSurvey::is_concurrent(const Run& run) const {
  // A neighbor that lists the run as unresolved was stored after the worker's --join had changed.
  const auto lists_as_unresolved = [&](const auto& entry) {
    return std::ranges::count(entry.second.unresolved_keys, run.get_newest().key) != 0;
  };
  const auto is_concurrent_neighbor = [&](const RecordKey& key) {
    const Run& neighbor = runs_.at(key);
    return neighbor.is_match() && !has_ended(key) && !is_superseded(neighbor) &&
           std::ranges::count(run.get_newest().superseded_keys, key) == 0 &&
           std::ranges::none_of(neighbor.records, lists_as_unresolved);
  };
  return run.is_live_elsewhere() ||
         (!run.has_own_address && std::ranges::any_of(run.neighbor_keys, is_concurrent_neighbor));
}

// The remaining workers of a run that some have left may be on their way to this coordinator.
bool RecordSurvey::is_known_concurrent(const Run& run) const {
  return is_concurrent(run) && !(run.is_live_elsewhere() && run.count_unlocked_voters() != 0);
}

std::vector<RecordKey> RecordSurvey::list_superseding_keys(const RecordKey& key) const {
  std::vector<RecordKey> keys;
  for (const auto& [other_key, run] : runs_) {
    if (std::ranges::count(run.get_newest().superseded_keys, key) != 0) {
      keys.push_back(other_key);
    }
  }
  return keys;
}

// A run that has continued after its successor's last start is current again. A run at another
// address that only borrowed its workers has not discarded it.
bool RecordSurvey::Run::is_superseded_by(const Run& other_run) const {
  const ReplicatedRecord& record = get_newest();
  const ReplicatedRecord& other = other_run.get_newest();
  const bool is_borrower =
      !other_run.has_own_address &&
      (!waiting_worker_ids.empty() || 2 * other_run.holder_ids.size() <= holder_ids.size());
  return other_run.is_match() && !other.is_tentative() &&
         other.version.fencing_epoch > record.version.fencing_epoch && !is_borrower &&
         std::ranges::count(record.concurrent_keys, other.key) == 0 &&
         (std::ranges::count(other.superseded_keys, record.key) != 0 ||
          (record.start_epoch == 0 &&
           std::ranges::count(other.superseded_keys, kAnyLegacyKey) != 0));
}

bool RecordSurvey::is_superseded(const Run& run) const {
  return std::ranges::any_of(runs_,
                             [&](const auto& entry) { return run.is_superseded_by(entry.second); });
}

std::vector<RecordKey> RecordSurvey::list_unfinished_keys() const {
  std::vector<RecordKey> keys;
  for (const auto& [key, run] : runs_) {
    if (run.is_match() && !is_concurrent(run) && !has_ended(key) && !is_superseded(run)) {
      keys.push_back(key);
    }
  }
  return keys;
}

std::vector<OutdatedRun> RecordSurvey::list_outdated_runs() const {
  const auto is_unfinished = [](const auto& entry) {
    return entry.second.stage != RunStage::kEnded;
  };
  std::vector<OutdatedRun> outdated_runs;
  for (const auto& [key, run] : runs_) {
    if (!run.is_match() || std::ranges::none_of(run.records, is_unfinished)) {
      continue;
    }
    for (const auto& [end_key, end_run] : runs_) {
      if ((end_key == key || run.is_superseded_by(end_run)) && has_ended(end_key)) {
        outdated_runs.push_back({key, end_key, end_run.get_newest().version.fencing_epoch + 1});
      }
    }
  }
  return outdated_runs;
}

bool RecordSurvey::is_outdated(const OutdatedRun& run) const {
  return !has_continued_after(run.key, run.end_epoch - 1) &&
         std::ranges::count(runs_.at(run.key).get_newest().concurrent_keys, run.end_key) == 0;
}

std::vector<RecordKey> RecordSurvey::list_concurrent_keys() const {
  std::vector<RecordKey> keys;
  for (const auto& [key, run] : runs_) {
    if (run.is_match() && is_known_concurrent(run)) {
      keys.push_back(key);
    }
  }
  return keys;
}

// They include the ended and superseded ones, which another worker's record can make current again.
std::vector<RecordKey> RecordSurvey::list_unresolved_keys(std::uint64_t start_epoch) const {
  std::vector<RecordKey> keys;
  for (const auto& [key, run] : runs_) {
    if (!run.has_own_address && run.get_newest().start_epoch < start_epoch &&
        !is_known_concurrent(run)) {
      keys.push_back(key);
    }
  }
  return keys;
}

RecordKey RecordSurvey::select_key() const {
  const RecordKey new_key{query_.run_id, query_.directory_id};
  std::tuple<bool, bool, std::uint64_t, bool, bool, RecordVersion, RecordKey> best_priority{
      false, false, 0, false, false, {}, runs_.contains(new_key) ? copy_key_ : new_key};
  const auto consider_run = [&](const RecordKey& key, bool is_own_run) {
    const Run& run = runs_.at(key);
    const ReplicatedRecord& newest = run.get_newest();
    const bool is_awaited = 2 * run.waiting_worker_ids.size() > worker_ids_.size();
    best_priority =
        std::max(best_priority,
                 {is_own_run, is_own_run && run.waiting_worker_ids.contains(kOutputDirectoryId),
                  newest.is_tentative() ? run.accepted_epoch : UINT64_MAX, is_awaited,
                  run.has_own_address, newest.version, key});
  };
  for (const auto& [key, run] : runs_) {
    if (key.run_id == query_.run_id && run.is_match() && !run.is_live_elsewhere()) {
      consider_run(key, /*is_own_run=*/!query_.is_directory_lost ||
                            run.get_newest().is_established != 0 || has_ended(key));
    }
  }
  if (query_.is_directory_lost) {
    for (const RecordKey& key : list_unfinished_keys()) {
      if (has_continued_after(key, query_.discard_epoch)) {
        consider_run(key, /*is_own_run=*/false);
      }
    }
  }
  return std::get<RecordKey>(best_priority);
}

std::uint64_t RecordSurvey::get_max_epoch() const {
  std::uint64_t epoch = 0;
  for (const auto& [key, run] : runs_) {
    epoch = std::max(epoch, run.get_newest().version.fencing_epoch);
  }
  return epoch;
}

ReplicatedRecord RecordSurvey::make_successor_record(const RecordKey& key,
                                                     std::uint64_t fencing_epoch) const {
  ReplicatedRecord record;
  if (const auto run = runs_.find(key); run != runs_.end()) {
    record = run->second.get_newest();
    record.stage = has_ended(key) ? RunStage::kEnded : record.stage;
    record.progress.clear();
  } else {
    record.key = key;
    record.role = query_.role;
    record.adopts_records = query_.is_directory_lost ? 1 : 0;
    record.discard_epoch = query_.discard_epoch;
  }
  record.version = {fencing_epoch, 0};
  record.start_epoch = record.start_epoch == 0 ? fencing_epoch : record.start_epoch;
  record.scenario_checksum = query_.scenario_checksum;
  record.build_id = get_build_id();
  if (std::ranges::count(record.directory_ids, query_.directory_id) == 0) {
    record.directory_ids.push_back(query_.directory_id);
  }
  return record;
}

void require_latest_epoch(const ReplicatedRecord& own_record, const RecordKey& key,
                          std::uint64_t fencing_epoch) {
  if (key == own_record.key && fencing_epoch > own_record.version.fencing_epoch) {
    throw FencedError();
  }
}

}  // namespace spray::cluster
