#include <gmock/gmock.h>

#include <fstream>

#include "base/files.hpp"
#include "cluster/checkpoint/checkpoint_store.hpp"
#include "cluster/coordinator/record_consensus.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;

constexpr std::uint64_t kDirectoryId = 5;
constexpr std::uint64_t kScenarioChecksum = 6;
constexpr RecordKey kKey{1, kDirectoryId};

ReplicatedRecord make_record(std::uint64_t run_id, std::uint64_t fencing_epoch,
                             std::vector<std::string> injected_faults = {"fault"}) {
  ReplicatedRecord record;
  record.key = {run_id, kDirectoryId};
  record.version = {fencing_epoch, 1};
  record.start_epoch = fencing_epoch;
  record.scenario_checksum = kScenarioChecksum;
  record.directory_ids = {kDirectoryId};
  record.injected_faults = std::move(injected_faults);
  return record;
}

class RecordSurveyTest : public ::testing::Test {
 protected:
  void add_worker(const std::vector<RecordCopy>& copies) { survey.add_worker(++worker_id, copies); }
  [[nodiscard]] std::uint64_t select_run_id() const { return survey.select_key().run_id; }

  RecordSurvey survey{{99, kDirectoryId, kScenarioChecksum, "", /*is_directory_lost=*/true}};
  std::uint64_t worker_id = 0;
};

TEST_F(RecordSurveyTest, OnlyMostWorkersOutweighANewerRun) {
  add_worker({{make_record(1, 10), RecordSource::kMemory}});
  add_worker({{make_record(2, 20)}});
  EXPECT_EQ(select_run_id(), 2);
  add_worker({{make_record(1, 10), RecordSource::kMemory}});
  EXPECT_EQ(select_run_id(), 1);
}

TEST_F(RecordSurveyTest, AnEndOutdatesItsRunAndThoseThatItSuperseded) {
  add_worker({{make_record(1, 10)}, {make_record(2, 20)}});
  ReplicatedRecord end = make_record(2, 21);
  end.stage = RunStage::kEnded;
  end.superseded_keys = {kKey};
  add_worker({{end}});
  EXPECT_EQ(select_run_id(), 99);
  add_worker({{make_record(1, 30)}});
  EXPECT_EQ(select_run_id(), 1);
}

TEST_F(RecordSurveyTest, ARunWithLiveWorkersElsewhereIsNotTakenOver) {
  add_worker({{make_record(1, 10)}});
  add_worker({{make_record(1, 10), RecordSource::kOtherRun, {7}}});
  EXPECT_EQ(select_run_id(), 99);
  EXPECT_THAT(survey.list_concurrent_keys(), ElementsAre(kKey));
}

TEST_F(RecordSurveyTest, ARunIsNotLiveOnceMostVotersHaveLeftIt) {
  ReplicatedRecord record = make_record(1, 10);
  record.voter_ids = {1, 3, 5, 7, 9};
  add_worker({{record, RecordSource::kOtherAddress, {1}}, {record, RecordSource::kOtherRun, {3}}});
  add_worker({{record, RecordSource::kOtherAddress, {5}}, {record, RecordSource::kOtherRun, {7}}});
  EXPECT_EQ(select_run_id(), 99);
  add_worker({{record, RecordSource::kOtherAddress, {1, 3}}});
  EXPECT_EQ(select_run_id(), 1);
}

TEST_F(RecordSurveyTest, ANeighborInTheSameStateDirectoryIsNotTakenOver) {
  add_worker({{make_record(1, 10)}, {make_record(2, 20), RecordSource::kOtherAddress}});
  EXPECT_THAT(survey.list_unfinished_keys(), ElementsAre(kKey));
}

TEST_F(RecordSurveyTest, ARunThatItsNeighborListsAsUnresolvedIsNotConcurrent) {
  ReplicatedRecord neighbor = make_record(2, 20);
  neighbor.unresolved_keys = {kKey};
  add_worker({{make_record(1, 10), RecordSource::kOtherAddress}, {neighbor}});
  add_worker({{make_record(2, 30)}});  // Of a successor that has missed the list.
  EXPECT_THAT(survey.list_unfinished_keys(), ElementsAre(kKey, neighbor.key));
  EXPECT_EQ(select_run_id(), 2);
}

TEST_F(RecordSurveyTest, ASupersededRunOfAnotherAddressIsUnresolved) {
  ReplicatedRecord end = make_record(2, 20);
  end.stage = RunStage::kEnded;
  end.superseded_keys = {kKey};
  add_worker({{make_record(1, 10), RecordSource::kOtherAddress}, {end}});
  add_worker({{make_record(3, 40), RecordSource::kOtherAddress}});
  EXPECT_THAT(survey.list_unresolved_keys(/*start_epoch=*/30), ElementsAre(kKey));
}

TEST_F(RecordSurveyTest, ARunOnABorrowedWorkerDiscardsNothing) {
  ReplicatedRecord end = make_record(2, 20);
  end.stage = RunStage::kEnded;
  end.superseded_keys = {kKey};
  add_worker({{make_record(1, 10)}, {end, RecordSource::kOtherAddress}});
  add_worker({{make_record(1, 10)}});
  EXPECT_EQ(select_run_id(), 1);
}

TEST_F(RecordSurveyTest, ADiscardedNeighborHidesNoRun) {
  ReplicatedRecord end = make_record(2, 20);
  end.stage = RunStage::kEnded;
  end.superseded_keys = {kKey};
  add_worker({{make_record(1, 10)}, {end}, {make_record(3, 30), RecordSource::kOtherAddress}});
  EXPECT_EQ(select_run_id(), 3);
}

TEST_F(RecordSurveyTest, ARunThatHasOutlivedItsSuccessorIsNotDiscarded) {
  ReplicatedRecord end = make_record(2, 20);
  end.stage = RunStage::kEnded;
  end.superseded_keys = {kKey};
  ReplicatedRecord record = make_record(1, 10);
  record.concurrent_keys = {end.key};
  add_worker({{record}, {end, RecordSource::kOtherAddress}});
  EXPECT_THAT(survey.list_superseding_keys(kKey), ElementsAre(end.key));
  EXPECT_EQ(select_run_id(), 1);
}

TEST_F(RecordSurveyTest, OfTwoStartsTheEstablishedOrLastAcceptedOneContinues) {
  const auto make_start = [](std::uint64_t run_id, std::uint64_t fencing_epoch,
                             std::uint64_t accepted_epoch) {
    ReplicatedRecord record = make_record(run_id, fencing_epoch, {});
    record.adopts_records = 1;
    record.accepted_epoch = accepted_epoch;
    return record;
  };
  ReplicatedRecord newest_start = make_start(1, 40, 0);
  newest_start.superseded_keys = {{2, kDirectoryId}, {3, kDirectoryId}};
  add_worker({{newest_start, RecordSource::kMemory}});
  add_worker({{newest_start, RecordSource::kMemory}, {make_start(2, 20, 20)}});
  add_worker({{make_start(2, 30, 0)}});
  EXPECT_EQ(select_run_id(), 2);

  ReplicatedRecord established_start = make_start(3, 10, 10);
  established_start.is_established = 1;
  add_worker({{established_start}});
  EXPECT_EQ(select_run_id(), 3);
}

TEST_F(RecordSurveyTest, TheSuccessorsEpochExceedsOneFromAFasterClock) {
  constexpr std::uint64_t kFutureEpoch = std::uint64_t{1} << 62;
  add_worker({{make_record(1, kFutureEpoch)}});
  EXPECT_THROW(require_latest_epoch(make_record(1, kFutureEpoch), survey.select_key(),
                                    draw_fencing_epoch(survey.get_max_epoch())),
               FencedError);
}

class VoterTest : public ::testing::Test {
 protected:
  [[nodiscard]] Voter start_voter(const std::string& name = "state") const {
    return {RecordStore(directory.get_path() / name), kKey, /*join_checksum=*/0};
  }

  test::TemporaryDirectory directory;
};

TEST_F(VoterTest, ARestartKeepsTheIdThePromiseAndTheRecord) {
  const Vote vote = start_voter().accept_record(make_record(1, 10));
  start_voter().promise_epoch(20);

  Voter voter = start_voter();
  const Vote refusal = voter.accept_record(make_record(1, 15, {}));

  EXPECT_EQ(refusal.voter_id, vote.voter_id);
  EXPECT_EQ(refusal.promised_epoch, 20);
  EXPECT_THAT(voter.get_record().injected_faults, ElementsAre("fault"));
}

TEST_F(VoterTest, ALaterRecordKeepsTheAcceptedEpoch) {
  ReplicatedRecord record = make_record(1, 10, {});
  record.accepted_epoch = 10;
  start_voter().accept_record(record);
  start_voter().accept_record(make_record(1, 20, {}));

  EXPECT_EQ(start_voter().get_record().accepted_epoch, 10);
}

TEST_F(VoterTest, ACopyOfTheDiskAndASecondProcessAreOtherVoters) {
  const std::uint64_t id = start_voter().accept_record(make_record(1, 10)).voter_id;
  fs::copy(directory.get_path() / "state", directory.get_path() / "copy");
  const Voter first_voter = start_voter();

  EXPECT_NE(start_voter("copy").promise_epoch(0).voter_id, id);
  EXPECT_NE(start_voter().promise_epoch(0).voter_id, id);
}

TEST_F(VoterTest, ABackupByHardLinkIsAnotherVoter) {
  const std::uint64_t id = start_voter().accept_record(make_record(1, 10)).voter_id;
  fs::copy(directory.get_path() / "state", directory.get_path() / "backup",
           fs::copy_options::recursive | fs::copy_options::create_hard_links);
  start_voter().promise_epoch(20);

  EXPECT_NE(start_voter("backup").promise_epoch(0).voter_id, id);
}

TEST_F(VoterTest, AnIdWhoseWriteFailedEndsWithItsProcess) {
  std::optional<Voter> voter = start_voter();
  const std::uint64_t id = voter->accept_record(make_record(1, 10)).voter_id;
  const fs::path path = fs::directory_iterator(directory.get_path() / "state")->path();
  fs::create_directories(path.string() + ".tmp/entry");

  const Vote vote = voter->promise_epoch(20);
  voter.reset();

  EXPECT_EQ(vote.voter_id, id);
  EXPECT_EQ(vote.is_durable, 0);
  EXPECT_THAT(RecordStore(path.parent_path()).read_files().at(0).state.record.injected_faults,
              ElementsAre("fault"));
  EXPECT_NE(start_voter().promise_epoch(0).voter_id, id);
}

class OrderChannel final : public NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> message) override {
    orders.push_back(decode_message<Order>(*message));
  }

  std::vector<Order> orders;
};

// Workers and coordinators without a network. A worker's id is its index.
class RecordConsensusTest : public ::testing::Test {
 protected:
  struct Head {
    RecordConsensus consensus;
    std::map<std::uint64_t, std::shared_ptr<OrderChannel>> channels{};
  };

  [[nodiscard]] Head start_head(const std::string& name, std::uint32_t worker_count) const {
    return {{{name == "first" ? kKey.run_id : 99, kDirectoryId, kScenarioChecksum, "", true},
             directory.get_path() / name,
             {worker_count, /*resumes=*/true, false, std::chrono::hours{1}}}};
  }

  Voter& get_voter(std::uint64_t index) {
    return voters
        .try_emplace(index, RecordStore(directory.get_path() / std::to_string(index)), kKey, 0)
        .first->second;
  }

  void join_workers(Head& head, const std::vector<std::uint64_t>& indices) {
    for (const std::uint64_t index : indices) {
      JoinRequest request;
      request.worker.id = index + 1;
      request.worker.coordinator_address_count = 2;
      if (const ReplicatedRecord& record = get_voter(index).get_record();
          record.version != RecordVersion{}) {
        request.records = {{record}};
      }
      head.channels[index] = std::make_shared<OrderChannel>();
      head.consensus.add_records(request);
      head.consensus.add_worker(request, head.channels[index], /*is_on_other_machine=*/index >= 4);
    }
    exchange_messages(head);
  }

  void lose_workers(Head& head, const std::vector<std::uint64_t>& indices) {
    for (const std::uint64_t index : indices) {
      head.channels.erase(index);
      head.consensus.remove_worker(index + 1);
    }
    exchange_messages(head);
  }

  void exchange_messages(Head& head) {
    for (int round = 0; round < 8; ++round) {
      if (head.consensus.is_elected()) {
        head.consensus.update_voters();
      } else if (head.consensus.poll_election()) {
        head.consensus.publish_record();
      }
      for (const auto& [index, channel] : head.channels) {
        for (const Order& order : std::exchange(channel->orders, {})) {
          Voter& voter = get_voter(index);
          const auto* const request = std::get_if<RequestVote>(&order);
          if (request == nullptr && record_dropping_indices.contains(index)) {
            continue;
          }
          Vote vote = request != nullptr ? voter.promise_epoch(request->fencing_epoch)
                                         : voter.accept_record(std::get<StoreRecord>(order).record);
          vote.is_durable = full_disk_indices.contains(index) ? 0 : 1;
          head.consensus.handle_reply(index + 1, {vote, {voter.get_record()}});
        }
      }
    }
  }

  bool try_commit(Head& head) {
    const std::uint64_t revision = head.consensus.publish_record();
    exchange_messages(head);
    return head.consensus.is_committed(revision);
  }

  test::TemporaryDirectory directory;
  std::map<std::uint64_t, Voter> voters;
  std::set<std::uint64_t> full_disk_indices;
  std::set<std::uint64_t> record_dropping_indices;  // They get only the requests for votes.
};

TEST_F(RecordConsensusTest, NewWorkersDoNotCompleteAMajority) {
  Head first = start_head("first", 3);
  join_workers(first, {0, 1, 2});
  lose_workers(first, {1, 2});
  join_workers(first, {3, 4});
  EXPECT_FALSE(try_commit(first));

  Head second = start_head("second", 3);
  join_workers(second, {1, 5, 6});
  EXPECT_FALSE(second.consensus.is_elected());
  join_workers(second, {2});
  EXPECT_TRUE(try_commit(second));
  EXPECT_THROW(join_workers(first, {1}), FencedError);
}

TEST_F(RecordConsensusTest, EveryWorkerCanBeReplacedInTurn) {
  Head first = start_head("first", 3);
  join_workers(first, {0, 1, 2});
  for (std::uint64_t index = 0; index < 3; ++index) {
    lose_workers(first, {index});
    join_workers(first, {index + 3});
    EXPECT_TRUE(try_commit(first));
  }

  Head second = start_head("second", 3);
  join_workers(second, {0, 1, 2});
  EXPECT_FALSE(second.consensus.is_elected());
}

TEST_F(RecordConsensusTest, AWorkerThatWasNotExpectedLeavesNoVote) {
  Head first = start_head("first", 1);
  join_workers(first, {0, 1});
  lose_workers(first, {1});

  Head second = start_head("second", 1);
  join_workers(second, {0});

  EXPECT_TRUE(try_commit(second));
}

TEST_F(RecordConsensusTest, TheOnlyWorkerWithDiskSpaceCanBeLost) {
  Head first = start_head("first", 3);
  full_disk_indices = {1, 2};
  join_workers(first, {0, 1, 2});

  lose_workers(first, {0});

  EXPECT_TRUE(try_commit(first));
}

TEST_F(RecordConsensusTest, AConfirmationNeedsMostDisksWithOneOnAnotherMachine) {
  Head first = start_head("first", 5);
  join_workers(first, {0, 1, 2, 3, 4});
  const std::uint64_t revision = first.consensus.publish_record();
  const auto is_durable_after = [&](std::uint64_t index, std::uint64_t is_durable) {
    Vote vote = get_voter(index).accept_record(first.consensus.get_record());
    vote.is_durable = is_durable;
    first.consensus.handle_reply(index + 1, {vote, {}});
    return first.consensus.is_durable(revision);
  };
  for (std::uint64_t index = 0; index < 3; ++index) {
    EXPECT_FALSE(is_durable_after(index, 1));
  }
  EXPECT_FALSE(is_durable_after(4, 0));
  EXPECT_TRUE(is_durable_after(4, 1));
  first.consensus.remove_worker(1);
  EXPECT_TRUE(first.consensus.is_durable(revision));
  first.consensus.remove_worker(2);
  EXPECT_FALSE(first.consensus.is_durable(revision));
}

TEST_F(RecordConsensusTest, AWorkerWithAFullDiskCompletesTheMajorityOfATakeover) {
  Head first = start_head("first", 3);
  full_disk_indices = {2};
  join_workers(first, {0, 1, 2});

  Head second = start_head("second", 3);
  join_workers(second, {1, 2});

  EXPECT_TRUE(try_commit(second));
}

TEST_F(RecordConsensusTest, AMinorityDoesNotBecomeTheFirstVoters) {
  Head first = start_head("first", 3);
  for (std::uint64_t index = 0; index < 3; ++index) {
    JoinRequest request;
    request.worker.id = index + 1;
    first.consensus.add_records(request);
    first.consensus.add_worker(request, std::make_shared<NullChannel>(), false);
  }
  ASSERT_TRUE(first.consensus.poll_election());
  first.consensus.publish_record();

  lose_workers(first, {0, 1, 2});
  join_workers(first, {0});

  EXPECT_FALSE(try_commit(first));
  join_workers(first, {1});
  EXPECT_TRUE(try_commit(first));
}

TEST_F(RecordConsensusTest, AStartDecidesNothingUntilMostWorkersHaveStoredIt) {
  Head first = start_head("first", 3);
  record_dropping_indices = {1};
  join_workers(first, {0, 1});
  lose_workers(first, {1});
  ASSERT_EQ(first.consensus.describe_connected_voters(), "2 of 3 voters");

  EXPECT_FALSE(try_commit(first));
  EXPECT_FALSE(first.consensus.has_connected_quorum());
  EXPECT_FALSE(first.consensus.is_durable(first.consensus.get_record().version.revision));
  EXPECT_TRUE(first.consensus.get_record().is_tentative());

  join_workers(first, {2});
  lose_workers(first, {2});
  EXPECT_TRUE(try_commit(first));
}

TEST_F(RecordConsensusTest, TheOutputDirectoryBreaksATieAlsoAfterARestart) {
  {
    Head first = start_head("first", 2);
    join_workers(first, {0, 1});
  }
  Head first = start_head("first", 2);
  Head second = start_head("second", 2);

  join_workers(first, {0});
  join_workers(second, {1});

  EXPECT_TRUE(try_commit(first));
  EXPECT_FALSE(second.consensus.is_elected());
}

TEST(RecordStoreTest, OnlyRecomputableFilesOfInactiveRunsExpire) {
  const test::TemporaryDirectory directory;
  const RecordStore records(directory.get_path());
  const CheckpointStore images(directory.get_path());
  for (const ReplicatedRecord& record : {make_record(1, 10), make_record(2, 10, {})}) {
    Voter(records, record.key, 0).accept_record(record);
  }
  ASSERT_TRUE(images.write_image({1, 1, 0}, {}) && images.write_image({3, 1, 0}, {}));
  std::ofstream(directory.get_path() / "notes.leaf") << "a user's file";
  for (const auto& entry : fs::directory_iterator(directory.get_path())) {
    fs::last_write_time(entry, fs::file_time_type::clock::now() - std::chrono::days{31});
  }
  ASSERT_TRUE(images.write_image({3, 2, 0}, {}));

  records.remove_expired_files();

  ASSERT_EQ(records.read_files().size(), 1);
  EXPECT_EQ(records.read_files().front().state.record.key.run_id, 1);
  EXPECT_THAT(images.list_images(),
              ::testing::UnorderedElementsAre(ImageId{3, 1, 0}, ImageId{3, 2, 0}));
  EXPECT_TRUE(fs::exists(directory.get_path() / "notes.leaf"));
}

}  // namespace
}  // namespace spray::cluster
