#include "cluster/coordinator/run_replication.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <unordered_map>
#include <utility>

#include "cluster/coordinator/injection_queue.hpp"
#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"
#include "store/record.hpp"

namespace spray::cluster {
namespace {

// As long as a worker waits for its disk to write an image.
constexpr int kConfirmationLimitInTimeouts = 10;

// A worker notices the loss of its coordinator within two timeouts, and then sends no more notices.
constexpr int kNoticeSeriesInTimeouts = 4;

using EncodedFaults = std::vector<std::string>;

EncodedFaults encode_faults(const std::vector<Fault>& faults) {
  EncodedFaults texts;
  std::ranges::transform(faults, std::back_inserter(texts), store::encode_fault);
  return texts;
}

RecordQuery make_record_query(const RunDirectory& directory, const ReplicationOptions& options) {
  const RunRecord& record = directory.get_record();
  const bool is_empty = record.injected_faults.empty() && record.checkpoint.sequence == 0 &&
                        directory.get_writer().get_finished_step_count() == 0;
  std::uint64_t checksum = record.scenario_checksum;
  // A control run's results depend on these too, and its scenario's text omits them.
  if (const auto& faults = directory.get_scenario().control_faults; !faults.empty()) {
    checksum ^= compute_checksum(serialize_values(encode_faults(faults)));
  }
  return {record.run_id,
          options.directory_id,
          checksum,
          options.role,
          options.consensus.resumes && is_empty,
          options.role.empty() ? directory.get_discard_time() : 0,
          encode_faults(record.injected_faults)};
}

// Makes the multiset `faults` its union with `other_faults`, by appending.
void unite_faults(EncodedFaults& faults, const EncodedFaults& other_faults) {
  if (faults == other_faults) {
    return;
  }
  std::unordered_map<std::string, std::int64_t> unmatched_counts;
  for (const std::string& fault : faults) {
    ++unmatched_counts[fault];
  }
  for (const std::string& fault : other_faults) {
    if (--unmatched_counts[fault] < 0) {
      faults.push_back(fault);
    }
  }
}

// Returns whether `key` is new.
bool add_key(std::vector<RecordKey>& keys, const RecordKey& key) {
  const bool is_new = std::ranges::count(keys, key) == 0;
  if (is_new) {
    keys.push_back(key);
  }
  return is_new;
}

// The run of `key` had another --join. It may be lost and replaced by this one, which must then
// have its faults, or unrelated. No record shows which, so neither result may be given.
void require_no_faults(const RecordSurvey& survey, const RecordKey& key) {
  for (const ReplicatedRecord* record : survey.list_records(key)) {
    if (!record->injected_faults.empty()) {
      throw FencedError(fmt::format(
          "a worker holds {0} injected faults of run {1:016x}, which has this scenario and "
          "directory name but had another --join. If that run is unrelated, start the worker with "
          "another --state-dir or remove its {1:016x}-*.record, and pass --resume. To continue "
          "that run, pass --resume with an empty directory and only workers without this run's "
          "record. Either way, inject the other run's faults again if the result needs them",
          record->injected_faults.size(), key.run_id));
    }
  }
}

void mark_as_ended(ReplicatedRecord& record) {
  record.stage = RunStage::kEnded;
  record.progress.clear();
  record.voter_ids.clear();
  record.next_voter_ids.clear();
}

}  // namespace

RunReplication::RunReplication(RunDirectory& directory, Membership& membership,
                               ReplicationOptions options, ReloadHandler handle_reload)
    : directory_(directory),
      options_(std::move(options)),
      handle_reload_(std::move(handle_reload)),
      consensus_(make_record_query(directory, options_),
                 get_cluster_directory(directory.get_path()), options_.consensus),
      backup_(directory, membership, consensus_.get_publisher()) {}

void RunReplication::handle_join(const JoinRequest& request, const ChannelPointer& channel,
                                 bool is_on_other_machine) {
  consensus_.add_records(request);
  const bool checks_records = consensus_.is_elected() && takes_faults();
  // It can throw. A worker that stored this run's record without the relations to its other records
  // would show those as concurrent.
  if (checks_records && relate_other_runs()) {
    consensus_.publish_record();
  }
  consensus_.add_worker(request, channel, is_on_other_machine);
  if (!checks_records) {
    return;
  }
  if (const EncodedFaults faults = collect_faults();
      faults != consensus_.get_record().injected_faults) {
    set_faults(faults);
    log_event(fmt::format(
        "a worker has returned with an injected fault that the run lacked; recomputing every step "
        "from time 0, with {} injected faults",
        faults.size()));
    restored_progress_.emplace();
    backup_.start_restore({});
    finish_restore_if_done();
  }
}

bool RunReplication::adopts_faults_of(const RecordKey& key) const {
  const ReplicatedRecord& record = consensus_.get_record();
  const RecordSurvey& survey = consensus_.get_survey();
  return record.adopts_records != 0 && survey.has_continued_after(key, record.discard_epoch) &&
         std::ranges::none_of(record.outdated_runs, [&](const OutdatedRun& run) {
           return run.key == key && survey.is_outdated(run);
         });
}

bool RunReplication::relate_other_runs() {
  const RecordSurvey& survey = consensus_.get_survey();
  ReplicatedRecord& record = consensus_.get_record();
  if (record.stage != RunStage::kOpen) {
    return false;
  }
  bool has_changed = false;
  for (const RecordKey& key : survey.list_concurrent_keys()) {
    has_changed |= key != record.key && add_key(record.concurrent_keys, key);
  }
  for (const RecordKey& key : survey.list_superseding_keys(record.key)) {  // It has outlived them.
    has_changed |= !record.is_tentative() && add_key(record.concurrent_keys, key);
  }
  // Once the holders of its end are lost, such a run would look like a lost one.
  for (const OutdatedRun& run : survey.list_outdated_runs()) {
    if (run.key.run_id != record.key.run_id && std::ranges::count(record.outdated_runs, run) == 0) {
      record.outdated_runs.push_back(run);
      if (survey.has_own_address(run.key)) {
        add_key(record.superseded_keys, run.key);
      }
      has_changed = true;
    }
  }
  if (record.adopts_records != 0) {
    for (const RecordKey& key : survey.list_unresolved_keys(record.start_epoch)) {
      has_changed |= add_key(record.unresolved_keys, key);
    }
  }
  for (const RecordKey& key : survey.list_unfinished_keys()) {
    const ReplicatedRecord& other = *survey.list_records(key).front();
    if (key.run_id == record.key.run_id || std::ranges::count(record.concurrent_keys, key) != 0 ||
        std::ranges::count(other.concurrent_keys, record.key) != 0) {
      continue;
    }
    const bool adopts_faults = adopts_faults_of(key);
    // Two coordinators have started the run at once, and the other may have a majority.
    if (adopts_faults && record.is_tentative() && record.injected_faults.empty() &&
        record.version.revision != 0) {
      throw FencedError("a worker holds another start of this run; take it over with --resume");
    }
    if (other.start_epoch >= record.start_epoch) {
      continue;
    }
    if (!adopts_faults || survey.has_own_address(key)) {
      has_changed |= add_key(record.superseded_keys, key);
    } else if (std::ranges::count(record.superseded_keys, key) == 0) {
      require_no_faults(survey, key);
    }
  }
  return has_changed;
}

std::vector<std::string> RunReplication::collect_faults() const {
  const ReplicatedRecord& record = consensus_.get_record();
  EncodedFaults faults = record.injected_faults;
  if (record.stage != RunStage::kOpen) {
    return faults;
  }
  std::vector<RecordKey> keys{record.key};
  std::ranges::copy_if(record.superseded_keys, std::back_inserter(keys),
                       std::bind_front(&RunReplication::adopts_faults_of, this));
  for (const RecordKey& key : keys) {
    for (const ReplicatedRecord* other : consensus_.get_survey().list_records(key)) {
      unite_faults(faults, other->injected_faults);
    }
  }
  return faults;
}

void RunReplication::handle_loss(std::uint64_t worker_id) {
  consensus_.remove_worker(worker_id);
  backup_.get_relay().handle_worker_loss(worker_id);
}

bool RunReplication::handle_report(std::uint64_t worker_id, ReportBody& body) {
  if (auto* const segment = std::get_if<RelayedImage>(&body);
      segment != nullptr && backup_.is_restoring()) {
    backup_.get_relay().handle_image(worker_id, std::move(*segment));
    return true;
  }
  const auto* const reply = std::get_if<RecordStored>(&body);
  if (reply != nullptr) {
    try {
      consensus_.handle_reply(worker_id, *reply);
    } catch (const FencedError&) {
      if (!has_ended_) {
        throw;
      }
    }
  }
  return reply != nullptr;
}

void RunReplication::handle_notice(const FencingNotice& notice) {
  if (has_ended_) {
    return;
  }
  if (consensus_.is_elected()) {
    require_latest_epoch(consensus_.get_record(), notice.key, notice.fencing_epoch);
    return;
  }
  // A new or restarted coordinator yields to a live one, but takes over from one that has failed.
  if (notice.scenario_checksum != consensus_.get_survey().get_query().scenario_checksum ||
      notice.fencing_epoch <= consensus_.get_directory_epoch() ||
      std::ranges::count(notice.directory_ids, options_.directory_id) == 0) {
    return;
  }
  const Clock::time_point now = Clock::now();
  const Milliseconds series_duration = kNoticeSeriesInTimeouts * options_.consensus.worker_timeout;
  if (now - std::exchange(last_notice_time_, now) > series_duration) {
    first_notice_time_ = now;
  } else if (now - first_notice_time_ > series_duration) {
    throw FencedError();
  }
}

void RunReplication::handle_tick(Clock::time_point now) {
  backup_.handle_tick(now);
  if (consensus_.is_elected()) {
    consensus_.update_voters();
    send_due_confirmations(now);
  }
}

bool RunReplication::take_over_run() {
  if (!consensus_.is_elected()) {
    if (!consensus_.poll_election()) {
      return false;
    }
    adopt_records();
    backup_.start_restore(restored_progress_->segments);
    if (backup_.is_restoring()) {
      consensus_.publish_record();  // The voters need not wait for the rows.
    }
  }
  finish_restore_if_done();
  if (restored_progress_ || !consensus_.get_record().is_tentative()) {
    return !restored_progress_;
  }
  // A run that starts once it is established takes faults at once, and survives any minority.
  consensus_.update_voters();
  return !consensus_.get_record().is_tentative() || !awaits_replies();
}

void RunReplication::adopt_records() {
  ReplicatedRecord& record = consensus_.get_record();
  const std::vector<const ReplicatedRecord*> records =
      consensus_.get_survey().list_records(record.key);
  if (takes_faults()) {
    relate_other_runs();
  }
  EncodedFaults faults = collect_faults();
  if (record.stage == RunStage::kOpen) {
    unite_faults(faults, encode_faults(directory_.get_record().injected_faults));
  }
  const bool is_lost_run = record.key.run_id != directory_.get_record().run_id;
  if (set_faults(faults)) {
    log_event(fmt::format("{} run {:016x} from its workers, with {} injected faults",
                          is_lost_run ? "recovering" : "updating", record.key.run_id,
                          faults.size()));
  }
  restored_progress_.emplace();
  const auto usable_record = std::ranges::find_if(records, [&](const ReplicatedRecord* other) {
    return other->build_id == get_build_id() && !other->progress.empty() &&
           other->injected_faults == faults;
  });
  if (usable_record != records.end()) {
    record.progress = (*usable_record)->progress;
    deserialize_values(record.progress, *restored_progress_);
  }
}

bool RunReplication::set_faults(const EncodedFaults& faults) {
  ReplicatedRecord& record = consensus_.get_record();
  std::vector<Fault> decoded_faults;
  std::ranges::transform(faults, std::back_inserter(decoded_faults), store::decode_fault);
  const bool has_changed = record.key.run_id != directory_.get_record().run_id ||
                           decoded_faults != directory_.get_record().injected_faults;
  if (has_changed) {
    backup_.discard_segments();
    directory_.restart_with_faults(std::move(decoded_faults), record.key.run_id);
  }
  record.injected_faults = faults;
  return has_changed;
}

void RunReplication::finish_restore_if_done() {
  if (!restored_progress_ || backup_.is_restoring()) {
    return;
  }
  const ReplicatedProgress progress = *std::exchange(restored_progress_, std::nullopt);
  const std::uint32_t step_count = directory_.get_writer().get_finished_step_count();
  if (step_count >= progress.finished_step_count &&
      progress.checkpoint.time > directory_.get_record().checkpoint.time) {
    directory_.count_restart();
    directory_.commit_checkpoint(progress.checkpoint, progress.fallback_checkpoint);
    log_event(fmt::format("recovered {} finished steps and checkpoint {} from the workers",
                          step_count, progress.checkpoint.sequence));
  }
  handle_reload_(progress.checkpoint.sequence);
  // The other runs have only their checkpoints to save, and a sweep has a fence of its own.
  if (takes_faults()) {
    publish_progress();
  }
}

void RunReplication::handle_step(std::span<const StepFinished> reports) {
  if (options_.copies_results &&
      reports.front().step + 1 != directory_.get_scenario().job.step_count) {
    backup_.add_step(reports);
  }
}

void RunReplication::publish_progress() {
  backup_.flush_segment();
  const RunRecord& record = directory_.get_record();
  consensus_.get_record().progress = serialize_values(
      ReplicatedProgress{directory_.get_writer().get_finished_step_count(), record.checkpoint,
                         record.fallback_checkpoint, backup_.get_segments()});
  consensus_.publish_record();
}

std::string RunReplication::check_injection() const {
  if (consensus_.get_record().stage != RunStage::kOpen) {
    return "the fault was not injected: an earlier coordinator has computed the run's last step, "
           "so its faults are final";
  }
  if (consensus_.awaits_establishment()) {
    return "the fault was not injected: most of the expected workers have not stored the start of "
           "this run, because they are not connected or their disks hang";
  }
  if (!consensus_.has_connected_quorum()) {
    return fmt::format("the fault was not injected: only {} are connected; {}",
                       consensus_.describe_connected_voters(), kMissingQuorumRemedy);
  }
  return "";
}

void RunReplication::confirm_faults(ChannelPointer client, std::string text) {
  ReplicatedRecord& record = consensus_.get_record();
  std::ranges::transform(
      std::span(directory_.get_record().injected_faults).subspan(record.injected_faults.size()),
      std::back_inserter(record.injected_faults), store::encode_fault);
  publish_progress();
  confirmations_.push_back({std::move(client), std::move(text), record.version.revision});
}

// A confirmation waits one timeout for every worker, so that a fault usually survives any loss.
void RunReplication::send_due_confirmations(Clock::time_point now) {
  const Milliseconds timeout = options_.consensus.worker_timeout;
  for (; !confirmations_.empty(); confirmations_.pop_front()) {
    const auto& [client, text, revision, start_time] = confirmations_.front();
    if (consensus_.is_durable(revision) && (!awaits_replies() || now >= start_time + timeout)) {
      send_client_reply(client, ReplyKind::kSuccess, text);
    } else if (now >= start_time + kConfirmationLimitInTimeouts * timeout) {
      send_client_reply(client, ReplyKind::kRunError,
                        "the run has the fault, but too few workers have stored it, so it may be "
                        "lost with the coordinator's machine");
    } else {
      return;
    }
  }
}

bool RunReplication::seal_run() {
  if (!takes_faults()) {
    return true;
  }
  // A sealed run would ignore the other starts that returning workers bring.
  if (!take_over_run() || !directory_.is_finished() || consensus_.awaits_establishment()) {
    return false;
  }
  if (!sealing_revision_) {
    backup_.discard_segments();  // The summary and the report may need the space.
    RunStage& stage = consensus_.get_record().stage;
    stage = std::max(stage, RunStage::kSealed);
    sealing_revision_ = consensus_.publish_record();
  }
  return consensus_.is_committed(*sealing_revision_) && confirmations_.empty();
}

void RunReplication::end_run(RunEnd end) {
  has_ended_ = true;
  backup_.get_relay().drop_requests();
  for (const Confirmation& confirmation : std::exchange(confirmations_, {})) {
    if (consensus_.is_durable(confirmation.revision)) {
      send_client_reply(confirmation.client, ReplyKind::kSuccess, confirmation.text);
    } else {
      send_client_reply(confirmation.client, ReplyKind::kRunError,
                        "the run stopped before its workers had stored the fault, and may have it "
                        "after --resume; its scenario.toml will then list the fault");
    }
  }
  if (!consensus_.is_elected() || restored_progress_ || !takes_faults() || end == RunEnd::kFenced) {
    return;
  }
  ReplicatedRecord& record = consensus_.get_record();
  if (end == RunEnd::kStopped) {
    // After a failure to save a fault, the directory's progress is not that of the record.
    if (record.injected_faults.size() == directory_.get_record().injected_faults.size()) {
      publish_progress();
    }
    return;
  }
  consensus_.remove_directory_vote();
  if (!consensus_.reaches_all_holders() || !record.injected_faults.empty() ||
      !record.superseded_keys.empty()) {
    mark_as_ended(record);
    consensus_.publish_record();
    end_record_ = record;
  }
}

std::vector<Order> RunReplication::list_final_orders() const {
  if (!consensus_.is_elected() || !takes_faults()) {
    return {};
  }
  if (!end_record_) {
    return {RemoveRecord{consensus_.get_record().key}};
  }
  std::vector<Order> orders{StoreRecord{*end_record_}};
  if (end_record_->adopts_records != 0) {
    for (const RecordKey& key : end_record_->superseded_keys) {
      orders.emplace_back(RemoveRunImages{key.run_id});
    }
  }
  return orders;
}

std::optional<ReplicatedRecord> make_missing_end_record(const RunDirectory& directory,
                                                        std::span<const RecordCopy> copies) {
  const RunRecord& run = directory.get_record();
  RecordSurvey survey({run.run_id, compute_directory_id(directory.get_path().get_path()),
                       run.scenario_checksum, ""});
  survey.add_worker(/*worker_id=*/1, copies);
  const std::vector<const ReplicatedRecord*> records = survey.list_records(survey.select_key());
  if (records.empty()) {
    return std::nullopt;
  }
  ReplicatedRecord record = *records.front();
  EncodedFaults faults = encode_faults(run.injected_faults);
  unite_faults(faults, record.injected_faults);
  if (faults.size() != run.injected_faults.size()) {
    return std::nullopt;
  }
  record.injected_faults = std::move(faults);
  record.version.revision = UINT64_MAX;
  mark_as_ended(record);
  return record;
}

}  // namespace spray::cluster
