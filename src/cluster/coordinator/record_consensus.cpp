#include "cluster/coordinator/record_consensus.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>

#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

// A slow disk stays a voter: fewer voters would survive fewer losses.
constexpr int kHungDiskLimitInTimeouts = 10;

using VoterIds = std::vector<std::uint64_t>;

std::size_t count_common_ids(const VoterIds& ids, const VoterIds& other_ids) {
  VoterIds common_ids;
  std::ranges::set_intersection(ids, other_ids, std::back_inserter(common_ids));
  return common_ids.size();
}

bool has_majority(const VoterIds& ids, const VoterIds& voter_ids) {
  return voter_ids.empty() || 2 * count_common_ids(ids, voter_ids) > voter_ids.size();
}

bool includes_faults(std::vector<std::string> faults, std::vector<std::string> other_faults) {
  std::ranges::sort(faults);
  std::ranges::sort(other_faults);
  return std::ranges::includes(faults, other_faults);
}

bool is_any_vote(const Vote& /*vote*/) { return true; }

// The directory is not lost once a majority has stored its run.
RecordQuery refine_query(RecordQuery query, const RecordStore& directory_store) {
  for (const RecordFile& file : directory_store.read_files()) {
    const ReplicatedRecord& record = file.state.record;
    if (record.key.run_id == query.run_id && record.version != RecordVersion{}) {
      query.is_directory_lost = record.adopts_records != 0 && record.is_established == 0 &&
                                record.injected_faults.empty();
    }
  }
  return query;
}

}  // namespace

void remove_directory_votes(const AnchoredPath& cluster_directory, std::uint64_t kept_run_id) {
  const RecordStore store(cluster_directory);
  for (const RecordFile& file : store.read_files()) {
    if (const std::uint64_t run_id = file.state.record.key.run_id; run_id != kept_run_id) {
      store.remove_files(run_id, [](const ReplicatedRecord&) { return true; });
    }
  }
}

RecordConsensus::RecordConsensus(RecordQuery query, const AnchoredPath& cluster_directory,
                                 ConsensusOptions options)
    : options_(options),
      directory_store_(cluster_directory),
      survey_(refine_query(std::move(query), directory_store_)),
      publisher_(options.worker_timeout) {
  remove_directory_votes(cluster_directory, survey_.get_query().run_id);
  std::vector<RecordCopy> copies;
  for (RecordFile& file : directory_store_.read_files()) {
    if (ReplicatedRecord& record = file.state.record; record.version != RecordVersion{}) {
      if (record.version.fencing_epoch > directory_epoch_) {
        directory_epoch_ = record.version.fencing_epoch;
        directory_lineage_id_ = record.lineage_id;
      }
      // A renamed directory continues its run. A copy does so only under the same name.
      copies.push_back(
          {std::move(record), file.is_original ? RecordSource::kMemory : RecordSource::kDisk});
    }
  }
  if (!copies.empty()) {
    survey_.add_worker(RecordSurvey::kOutputDirectoryId, copies);
  }
}

void RecordConsensus::add_records(const JoinRequest& request) {
  for (const RecordCopy& copy : request.records) {
    if (record_ && record_->stage != RunStage::kEnded) {
      require_latest_epoch(*record_, copy.record.key, copy.record.version.fencing_epoch);
    }
  }
  survey_.add_worker(request.worker.id, request.records);
}

void RecordConsensus::remove_worker(std::uint64_t worker_id) {
  reaches_all_holders_ &= !record_ || !publisher_.get_voters().contains(worker_id);
  publisher_.remove_voter(worker_id);
}

void RecordConsensus::handle_reply(std::uint64_t worker_id, const RecordStored& reply) {
  publisher_.handle_vote(worker_id, reply.vote);
  if (record_) {
    if (record_->stage != RunStage::kEnded) {
      require_latest_epoch(*record_, reply.vote.key, reply.vote.promised_epoch);
    }
    return;
  }
  max_promised_epoch_ = std::max(max_promised_epoch_, reply.vote.promised_epoch);
  for (const ReplicatedRecord& record : reply.records) {
    if (record.version != RecordVersion{}) {
      survey_.add_record(record);
    }
  }
}

bool RecordConsensus::has_all_workers() const {
  return publisher_.get_voters().size() >= options_.expected_worker_count;
}

const ReplicatedRecord* RecordConsensus::find_newest_record() const {
  if (record_) {
    return &*record_;
  }
  const std::vector<const ReplicatedRecord*> records = survey_.list_records(key_);
  return records.empty() ? nullptr : records.front();
}

VoterIds RecordConsensus::list_voter_ids(const VoterPredicate& is_selected) const {
  VoterIds ids = publisher_.list_voter_ids(
      key_, [&](const RecordVoter& voter) { return is_selected(voter.vote); });
  if (directory_vote_.voter_id != 0 && is_selected(directory_vote_)) {
    ids.insert(std::ranges::lower_bound(ids, directory_vote_.voter_id), directory_vote_.voter_id);
  }
  return ids;
}

bool RecordConsensus::has_quorum(const ReplicatedRecord& record,
                                 const VoterPredicate& is_selected) const {
  const VoterIds ids = list_voter_ids(is_selected);
  return has_majority(ids, record.voter_ids) && has_majority(ids, record.next_voter_ids);
}

// An empty directory with these workers would start a new run, so refusing here would protect
// nothing from a supervisor's mistake. With several addresses, a successor is to be expected.
bool RecordConsensus::has_lost_all_voters(const ReplicatedRecord& record) const {
  const VoterIds ids = publisher_.list_voter_ids(key_, [](const RecordVoter&) { return true; });
  return has_all_workers() && record.has_several_addresses == 0 &&
         ids.size() == publisher_.get_voters().size() &&
         count_common_ids(ids, record.voter_ids) + count_common_ids(ids, record.next_voter_ids) ==
             0;
}

// A resume that has found no voters waits for most workers: the others may name some.
bool RecordConsensus::can_start_without_voters(const ReplicatedRecord* record) const {
  const bool has_own_record =
      record != nullptr && record->version.fencing_epoch == directory_epoch_;
  return !has_voters() || !options_.resumes || has_most_workers() ||
         (has_own_record && !survey_.get_query().is_directory_lost);
}

bool RecordConsensus::is_worker_majority(std::size_t worker_count) const {
  return 2 * worker_count > options_.expected_worker_count || options_.expected_worker_count == 0;
}

bool RecordConsensus::has_most_workers() const {
  return is_worker_majority(publisher_.get_voters().size());
}

// Until a worker has the record, most workers may have started the run again elsewhere.
bool RecordConsensus::lacks_first_majority() const {
  return record_->voter_ids.empty() && record_->is_tentative() && !has_most_workers();
}

bool RecordConsensus::awaits_establishment() const {
  return record_->is_tentative() && !options_.is_single_coordinator &&
         !(record_->voter_ids.empty() && has_most_workers());
}

// The first voters can be a minority of the workers, so two starts agree on the workers instead.
bool RecordConsensus::can_advance_establishment() const {
  const auto has_record = [this](const Vote& vote) { return has_stored(vote, voters_revision_); };
  const VoterIds worker_ids = publisher_.list_voter_ids(
      key_, [&](const RecordVoter& voter) { return has_record(voter.vote); });
  return is_worker_majority(worker_ids.size()) && has_quorum(*record_, has_record);
}

// Returns true once most workers have stored the record in this epoch, and then that fact.
bool RecordConsensus::advance_establishment() {
  if (!can_advance_establishment()) {
    return false;
  }
  const std::uint64_t epoch = record_->version.fencing_epoch;
  if (std::exchange(record_->accepted_epoch, epoch) == epoch) {
    return true;
  }
  voters_revision_ = publish_record();
  return false;
}

void RecordConsensus::request_votes(std::uint64_t fencing_epoch) {
  requested_epoch_ = fencing_epoch;
  if (!directory_voter_) {
    directory_voter_.emplace(directory_store_, key_, /*join_checksum=*/0);
  }
  directory_vote_ = directory_voter_->promise_epoch(fencing_epoch);
  max_promised_epoch_ = std::max(max_promised_epoch_, directory_vote_.promised_epoch);
  publisher_.send_request(RequestVote{key_, fencing_epoch});
}

bool RecordConsensus::poll_election() {
  if (record_) {
    return true;
  }
  if (const RecordKey key = survey_.select_key(); std::exchange(key_, key) != key) {
    directory_voter_.reset();
    directory_vote_ = {};
  }
  const ReplicatedRecord* const newest = find_newest_record();
  const bool has_ended = survey_.has_ended(key_);
  const bool needs_votes = newest != nullptr && !newest->voter_ids.empty() && !has_ended;
  if (!needs_votes && !has_ended && !can_start_without_voters(newest)) {
    return false;
  }
  if (has_voters() && !directory_voter_) {
    request_votes(0);
  }
  if (!needs_votes) {
    win_election(/*keeps_voters=*/false);
    return true;
  }
  // A promise stops the current coordinator, so it is requested only if a majority would give it.
  const std::uint64_t max_epoch = std::max(max_promised_epoch_, survey_.get_max_epoch());
  if (has_quorum(*newest, is_any_vote)) {
    if (requested_epoch_ == 0 || requested_epoch_ < max_epoch) {
      request_votes(draw_fencing_epoch(max_epoch));
    } else if (has_quorum(*newest,
                          [&](const Vote& vote) { return vote.promised_epoch == max_epoch; })) {
      win_election(/*keeps_voters=*/true);
    }
  } else if (publisher_.awaits_votes()) {
    return false;
  } else if (!survey_.has_live_neighbor(key_) &&
             ((has_all_workers() &&
               options_.expected_worker_count < newest->expected_worker_count) ||
              has_lost_all_voters(*newest))) {
    log_event(fmt::format("{} are connected; replacing the others", describe_connected_voters()));
    win_election(/*keeps_voters=*/false);
  } else if (options_.is_single_coordinator && newest->version.fencing_epoch == directory_epoch_) {
    win_election(/*keeps_voters=*/true);
  }
  return record_.has_value();
}

void RecordConsensus::win_election(bool keeps_voters) {
  const std::uint64_t max_epoch = std::max(max_promised_epoch_, survey_.get_max_epoch());
  reaches_all_holders_ = find_newest_record() == nullptr;
  record_ = survey_.make_successor_record(
      key_, requested_epoch_ != 0 && requested_epoch_ == max_epoch ? requested_epoch_
                                                                   : draw_fencing_epoch(max_epoch));
  record_->expected_worker_count = options_.expected_worker_count;
  // A copy of this directory may have sealed the run on other voters, without this one's faults.
  const std::vector<std::string>& faults = record_->injected_faults;
  if (directory_voter_ && directory_lineage_id_ != record_->lineage_id &&
      !(includes_faults(faults, survey_.get_query().directory_faults) &&
        includes_faults(faults, directory_voter_->get_record().injected_faults))) {
    record_->stage = RunStage::kOpen;
  }
  if (!keeps_voters && record_->stage != RunStage::kEnded) {
    record_->lineage_id = generate_id();
    record_->voter_ids.clear();
    record_->next_voter_ids.clear();
  }
}

bool RecordConsensus::is_waiting_futile() const {
  const ReplicatedRecord* const record = find_newest_record();
  return record != nullptr && !record->voter_ids.empty() &&
         (has_all_workers() || record->has_several_addresses != 0);
}

std::string RecordConsensus::describe_connected_voters() const {
  const ReplicatedRecord* const record = find_newest_record();
  if (record == nullptr || record->voter_ids.empty()) {
    return fmt::format("{} of {} workers", publisher_.get_voters().size(),
                       options_.expected_worker_count);
  }
  const VoterIds ids = list_voter_ids(is_any_vote);
  const bool lacks_next_voters =
      !record->next_voter_ids.empty() && has_majority(ids, record->voter_ids);
  const VoterIds& voter_ids = lacks_next_voters ? record->next_voter_ids : record->voter_ids;
  return fmt::format("{} of {} voters", count_common_ids(ids, voter_ids), voter_ids.size());
}

// A record without voters would give a successor no majority to ask, so no worker gets one.
std::uint64_t RecordConsensus::publish_record() {
  ++record_->version.revision;
  for (const auto& [id, voter] : publisher_.get_voters()) {
    record_->has_several_addresses |= voter.description.coordinator_address_count > 1 ? 1 : 0;
  }
  if (directory_voter_) {
    ReplicatedRecord record = *record_;
    record.progress.clear();
    directory_vote_ = directory_voter_->accept_record(std::move(record));
  }
  if (!has_voters() || !record_->voter_ids.empty() || record_->stage == RunStage::kEnded) {
    publisher_.send_request(StoreRecord{*record_});
  }
  return record_->version.revision;
}

// The output directory breaks the tie of an even number of workers.
VoterIds RecordConsensus::choose_voters() const {
  VoterIds ids = publisher_.list_voter_ids(key_, [this](const RecordVoter& voter) {
    return voter.vote.is_durable != 0 && !publisher_.is_overdue(voter, kHungDiskLimitInTimeouts);
  });
  const std::uint64_t directory_id = directory_vote_.voter_id;
  const VoterIds& current_ids = record_->voter_ids;
  // A single voter would make the run depend on one worker.
  const bool is_single = ids.size() == 1 && options_.expected_worker_count > 1;
  const VoterIds memory_ids = publisher_.list_voter_ids(
      key_, [](const RecordVoter& voter) { return voter.vote.is_durable == 0; });
  if (ids.empty() || (is_single && memory_ids.empty() && count_common_ids(ids, current_ids) == 1 &&
                      std::ranges::binary_search(current_ids, directory_id))) {
    return current_ids;
  }
  // Unlike the directory, a worker with a full disk survives the coordinator's machine.
  if (!memory_ids.empty() && (is_single || ids.size() % 2 == 0)) {
    ids.insert(std::ranges::lower_bound(ids, memory_ids.front()), memory_ids.front());
  }
  if (ids.size() % 2 == 0 && directory_id != 0) {
    ids.insert(std::ranges::lower_bound(ids, directory_id), directory_id);
  }
  return ids;
}

void RecordConsensus::publish_voters(VoterIds ids, VoterIds next_ids) {
  record_->voter_ids = std::move(ids);
  record_->next_voter_ids = std::move(next_ids);
  voters_revision_ = publish_record();
}

void RecordConsensus::update_voters() {
  if (!has_voters() || record_->stage == RunStage::kEnded || record_->version.revision == 0) {
    return;
  }
  const bool is_first = record_->voter_ids.empty();
  const auto has_current_voters = [this](const Vote& vote) {
    return has_stored(vote, voters_revision_);
  };
  if (!is_first && has_quorum(*record_, has_current_voters)) {
    if (awaits_establishment() && !advance_establishment()) {
      return;
    }
    const bool was_established = std::exchange(record_->is_established, 1) != 0;
    if (!record_->next_voter_ids.empty()) {
      publish_voters(record_->next_voter_ids, {});
    } else if (VoterIds ids = choose_voters(); ids != record_->voter_ids) {
      publish_voters(record_->voter_ids, std::move(ids));
    } else if (!was_established) {
      publish_record();
    }
    return;
  }
  const bool replaces_voters =
      !is_first &&
      (has_lost_all_voters(*record_) ||
       (options_.is_single_coordinator && has_all_workers() && !has_connected_quorum()));
  if ((is_first || replaces_voters) && !publisher_.awaits_votes() && !lacks_first_majority()) {
    if (replaces_voters) {
      log_event(fmt::format("{} are connected; replacing the others", describe_connected_voters()));
      record_->voter_ids.clear();
      record_->lineage_id = generate_id();
    }
    if (VoterIds ids = choose_voters(); replaces_voters || !ids.empty()) {
      publish_voters(std::move(ids), {});
    }
  }
}

bool RecordConsensus::has_stored(const Vote& vote, std::uint64_t revision) const {
  return vote.version.fencing_epoch == record_->version.fencing_epoch &&
         vote.version.revision >= revision;
}

bool RecordConsensus::has_connected_quorum() const {
  if (record_->voter_ids.empty()) {
    return !lacks_first_majority() &&
           (!publisher_.get_voters().empty() || options_.expected_worker_count == 0);
  }
  return !awaits_establishment() && has_quorum(*record_, is_any_vote);
}

bool RecordConsensus::awaits_voter_ids() const {
  if (awaits_establishment() && (publisher_.awaits_votes() || can_advance_establishment())) {
    return true;
  }
  return !has_connected_quorum() &&
         (std::ranges::any_of(publisher_.get_voters(), [&](const auto& entry) {
           return entry.second.vote.key != key_ && !publisher_.is_overdue(entry.second);
         }));
}

bool RecordConsensus::is_committed(std::uint64_t revision) const {
  return (!awaits_establishment() &&
          has_quorum(*record_, [&](const Vote& vote) { return has_stored(vote, revision); })) ||
         (options_.is_single_coordinator && !publisher_.awaits_votes());
}

bool RecordConsensus::is_durable(std::uint64_t revision) const {
  const auto has_copy = [&](const Vote& vote) {
    return vote.key == key_ && vote.is_durable != 0 && has_stored(vote, revision);
  };
  if (record_->voter_ids.empty()) {
    return publisher_.get_voters().empty() && options_.expected_worker_count == 0;
  }
  bool has_other_machine = false;
  bool has_remote_copy = false;
  for (const auto& [id, voter] : publisher_.get_voters()) {
    has_other_machine |= voter.is_on_other_machine;
    has_remote_copy |= voter.is_on_other_machine && has_copy(voter.vote);
  }
  return !awaits_establishment() && has_quorum(*record_, has_copy) &&
         has_remote_copy == has_other_machine;
}

void RecordConsensus::remove_directory_vote() {
  directory_voter_.reset();
  directory_store_.remove_files(key_.run_id, [](const ReplicatedRecord&) { return true; });
}

}  // namespace spray::cluster
