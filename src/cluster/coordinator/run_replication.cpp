#include "cluster/coordinator/run_replication.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "cluster/coordinator/injection_queue.hpp"
#include "cluster/system/machine.hpp"
#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"
#include "store/record.hpp"

namespace spray::cluster {
namespace {

// As long as a worker waits for its disk to write an image.
constexpr int kConfirmationLimitInTimeouts = 10;

// A worker notices the loss of its coordinator within two timeouts, and then sends no more notices.
constexpr int kNoticeSeriesInTimeouts = 4;

RecordQuery make_record_query(const RunDirectory& directory, const ReplicationOptions& options) {
  const RunRecord& record = directory.get_record();
  const bool is_empty = record.fencing_epoch == 0 && record.injected_faults.empty() &&
                        record.checkpoint.sequence == 0 &&
                        directory.get_writer().get_finished_step_count() == 0;
  return {record.run_id, options.directory_id, record.scenario_checksum, options.role,
          options.resumes && is_empty};
}

// The union of two multisets, in the order of `faults` and then of `other_faults`.
std::vector<Fault> unite_faults(std::vector<Fault> faults, const std::vector<Fault>& other_faults) {
  for (const Fault& fault : other_faults) {
    if (std::ranges::count(faults, fault) < std::ranges::count(other_faults, fault)) {
      faults.push_back(fault);
    }
  }
  return faults;
}

std::vector<Fault> decode_injected_faults(const ReplicatedRecord& record) {
  std::vector<Fault> faults;
  std::ranges::transform(record.injected_faults, std::back_inserter(faults), store::decode_fault);
  return faults;
}

}  // namespace

RunReplication::RunReplication(RunDirectory& directory, Membership& membership,
                               ReplicationOptions options, ReloadHandler handle_reload)
    : directory_(directory),
      options_(std::move(options)),
      handle_reload_(std::move(handle_reload)),
      survey_(make_record_query(directory, options_)),
      backup_(directory, membership, publisher_) {}

void RunReplication::handle_join(const JoinRequest& request, const ChannelPointer& channel,
                                 bool is_on_other_machine) {
  if (!record_) {
    survey_.add_worker(request.worker.id, request.records);
  } else {
    std::vector<RecordCopy> other_copies;
    for (const RecordCopy& copy : request.records) {
      if (copy.record.key == record_->key) {
        handle_late_record(copy.record);
      } else {
        other_copies.push_back(copy);
      }
    }
    survey_.add_worker(request.worker.id, other_copies);
    // The run has started as a new one, but this worker may hold the lost run.
    if (!has_found_records_ && takes_faults()) {
      for (const ReplicatedRecord& record : survey_.select_records()) {
        handle_late_record(record);
      }
    }
  }
  publisher_.add_voter(request.worker, channel, is_on_other_machine);
}

void RunReplication::handle_late_record(const ReplicatedRecord& record) {
  if (has_ended_) {
    return;
  }
  require_latest_epoch(*record_, record.key, record.version.fencing_epoch);
  if (is_rival_record(*record_, record)) {
    record_->lineage = {record_->version.fencing_epoch, get_machine_id(),
                        publisher_.count_replies(1)};
  }
  if (record.key.run_id != record_->key.run_id) {
    merged_run_ids_.insert(record.key.run_id);
  }
  if (!merge_faults({&record, 1}, record_->key.run_id)) {
    return;
  }
  log_event(fmt::format(
      "a worker has returned with an injected fault that the run lacked; recomputing every step "
      "from time 0, with {} injected faults",
      directory_.get_record().injected_faults.size()));
  restored_progress_.emplace();
  backup_.start_restore({});
  finish_restore_if_done();
}

void RunReplication::handle_loss(std::uint64_t worker_id) {
  survey_.remove_worker(worker_id);
  publisher_.remove_voter(worker_id);
  backup_.get_relay().handle_worker_loss(worker_id);
}

bool RunReplication::handle_report(std::uint64_t worker_id, ReportBody& body) {
  if (auto* const segment = std::get_if<RelayedImage>(&body);
      segment != nullptr && backup_.is_restoring()) {
    backup_.get_relay().handle_image(worker_id, std::move(*segment));
    return true;
  }
  const auto* const reply = std::get_if<RecordStored>(&body);
  if (reply == nullptr || !record_ || reply->key != record_->key) {
    return reply != nullptr;
  }
  for (const ReplicatedRecord& record : reply->other_records) {
    handle_late_record(record);
  }
  publisher_.handle_reply(worker_id, *reply);
  if (std::uint64_t& count = record_->lineage.fenced_worker_count; count < record_->voter_count) {
    count = std::max<std::uint64_t>(count, publisher_.count_replies(1));
  }
  return true;
}

void RunReplication::handle_notice(const FencingNotice& notice) {
  if (has_ended_) {
    return;
  }
  if (record_) {
    require_latest_epoch(*record_, notice.key, notice.fencing_epoch);
    return;
  }
  // A restarted predecessor yields to a live successor, but takes over from one that has failed.
  if (notice.key.run_id != directory_.get_record().run_id ||
      notice.fencing_epoch <= directory_.get_record().fencing_epoch ||
      std::ranges::count(notice.directory_ids, options_.directory_id) == 0) {
    return;
  }
  const Clock::time_point now = Clock::now();
  const Milliseconds series_duration = kNoticeSeriesInTimeouts * options_.worker_timeout;
  if (now - std::exchange(last_notice_time_, now) > series_duration) {
    first_notice_time_ = now;
  } else if (now - first_notice_time_ > series_duration) {
    throw FencedError();
  }
}

void RunReplication::handle_tick(Clock::time_point now) {
  backup_.get_relay().handle_tick(now);
  send_due_confirmations(now);
}

bool RunReplication::has_read_quorum() const {
  if (record_ || !takes_faults()) {
    return true;
  }
  const std::vector<ReplicatedRecord> records = survey_.select_records();
  const bool has_successor = !records.empty() && records.front().version.fencing_epoch >
                                                     directory_.get_record().fencing_epoch;
  return (!survey_.get_query().is_directory_lost && !has_successor) ||
         survey_.has_read_quorum(options_.expected_voter_count);
}

bool RunReplication::take_over_run() {
  if (!record_) {
    record_ =
        survey_.make_successor_record(directory_.get_record().fencing_epoch, get_machine_id());
    // A resume may choose fewer workers.
    record_->voter_count = std::min(record_->voter_count, options_.expected_voter_count);
    const std::vector<ReplicatedRecord> records = survey_.select_records();
    has_found_records_ = !records.empty();
    if (!has_found_records_ && directory_.get_record().fencing_epoch != 0) {
      record_->voter_count = options_.expected_voter_count;  // Only absent workers know the count.
    }
    earlier_voter_count_ = record_->voter_count;
    adopt_records(records);
    backup_.start_restore(restored_progress_->segments);
    directory_.set_fencing_epoch(record_->version.fencing_epoch);
    if (backup_.is_restoring()) {
      publish_record();  // The fence need not wait for the rows.
    }
  }
  finish_restore_if_done();
  return !restored_progress_;
}

void RunReplication::adopt_records(const std::vector<ReplicatedRecord>& records) {
  const bool is_lost_run = record_->key.run_id != directory_.get_record().run_id;
  if (merge_faults(records, record_->key.run_id)) {
    log_event(fmt::format("{} run {:016x} from its workers, with {} injected faults",
                          is_lost_run ? "recovering" : "updating", record_->key.run_id,
                          directory_.get_record().injected_faults.size()));
  }
  restored_progress_.emplace();
  const auto usable_record = std::ranges::find_if(records, [this](const ReplicatedRecord& record) {
    return record.build_id == get_build_id() && !record.progress.empty() &&
           decode_injected_faults(record) == directory_.get_record().injected_faults;
  });
  if (usable_record != records.end()) {
    record_->progress = usable_record->progress;
    deserialize_values(record_->progress, *restored_progress_);
  }
}

bool RunReplication::merge_faults(std::span<const ReplicatedRecord> records, std::uint64_t run_id) {
  const RunRecord& own_record = directory_.get_record();
  std::vector<Fault> faults;
  for (const ReplicatedRecord& record : records) {
    faults = unite_faults(std::move(faults), decode_injected_faults(record));
  }
  faults = unite_faults(std::move(faults), own_record.injected_faults);
  if (run_id == own_record.run_id && faults.size() == own_record.injected_faults.size()) {
    return false;
  }
  directory_.restart_with_faults(std::move(faults), run_id);
  return true;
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
  record_->progress = serialize_values(
      ReplicatedProgress{directory_.get_writer().get_finished_step_count(), record.checkpoint,
                         record.fallback_checkpoint, backup_.get_segments()});
  publish_record();
}

void RunReplication::publish_record() {
  record_->injected_faults.clear();
  std::ranges::transform(directory_.get_record().injected_faults,
                         std::back_inserter(record_->injected_faults), store::encode_fault);
  publisher_.publish_record(*record_);
}

bool RunReplication::can_confirm(std::uint64_t revision) const {
  return publisher_.has_quorum(revision) &&
         record_->lineage.fenced_worker_count >= publisher_.get_injection_fence_count();
}

std::string RunReplication::check_injection() const {
  if (publisher_.has_quorum(0)) {
    const std::uint32_t fence_count = publisher_.get_injection_fence_count();
    if (!record_ || std::max<std::uint64_t>(record_->lineage.fenced_worker_count,
                                            publisher_.count_replies(0)) >= fence_count) {
      return "";
    }
    return fmt::format(
        "the fault was not injected: {} are connected, and until {} are, an earlier coordinator "
        "could finish without it; add workers, or pass --resume with a lower --expect-workers",
        publisher_.describe_copies(0), fence_count);
  }
  return fmt::format(
      "the fault was not injected: {} are connected, and it must be stored on most of them, one on "
      "another machine; add workers, or pass --resume with a lower --expect-workers",
      publisher_.describe_copies(0));
}

void RunReplication::confirm_faults(ChannelPointer client, std::string text) {
  publish_progress();
  confirmations_.push_back({std::move(client), std::move(text), record_->version.revision});
}

// A confirmation waits one timeout for every voter, so that a fault usually survives any loss.
void RunReplication::send_due_confirmations(Clock::time_point now) {
  for (; !confirmations_.empty(); confirmations_.pop_front()) {
    const auto& [client, text, revision, start_time] = confirmations_.front();
    if (can_confirm(revision) &&
        (publisher_.has_all_replies(revision) || now >= start_time + options_.worker_timeout)) {
      send_client_reply(client, ReplyKind::kSuccess, text);
    } else if (now >= start_time + kConfirmationLimitInTimeouts * options_.worker_timeout) {
      send_client_reply(
          client, ReplyKind::kRunError,
          fmt::format("the run has the fault, but only {} have stored it, so it may be lost with "
                      "the coordinator's machine",
                      publisher_.describe_copies(revision)));
    } else {
      return;
    }
  }
}

void RunReplication::request_finishing_quorum() {
  if (record_ && takes_faults()) {
    publish_record();
    finishing_revision_ = record_->version.revision;
  }
}

bool RunReplication::has_finishing_quorum() const {
  return !finishing_revision_ || (publisher_.count_replies(*finishing_revision_) >=
                                      publisher_.get_finishing_reply_count() &&
                                  record_->lineage.fenced_worker_count >=
                                      publisher_.get_finishing_fence_count(earlier_voter_count_) &&
                                  confirmations_.empty());
}

void RunReplication::end_run(RunEnd end) {
  has_ended_ = true;
  backup_.get_relay().drop_requests();
  for (const Confirmation& confirmation : std::exchange(confirmations_, {})) {
    if (can_confirm(confirmation.revision)) {
      send_client_reply(confirmation.client, ReplyKind::kSuccess, confirmation.text);
    } else {
      send_client_reply(confirmation.client, ReplyKind::kRunError,
                        "the run stopped before its workers had stored the fault, and may have it "
                        "after --resume; its scenario.toml will then list the fault");
    }
  }
  if (!record_ || restored_progress_ || !takes_faults() || end == RunEnd::kFenced) {
    return;
  }
  if (end == RunEnd::kStopped) {
    publish_progress();
  } else if ((!record_->injected_faults.empty() && publisher_.has_absent_voter()) ||
             survey_.has_abandoned_faults(record_->key)) {
    // Otherwise the next run of this scenario could take over a record that stays on a worker.
    record_->is_finished = 1;
    record_->progress.clear();
    publish_record();
  }
}

bool RunReplication::awaits_replies() const {
  return record_ && !publisher_.has_all_replies(record_->version.revision);
}

}  // namespace spray::cluster
