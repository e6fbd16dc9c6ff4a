#include <gmock/gmock.h>

#include <fstream>

#include "base/files.hpp"
#include "cluster/coordinator/record_publisher.hpp"
#include "cluster/coordinator/record_survey.hpp"
#include "cluster/worker/record_holder.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

constexpr std::uint64_t kDirectoryId = 5;
constexpr std::uint64_t kMachineId = 7;
constexpr std::uint64_t kScenarioChecksum = 6;

ReplicatedRecord make_record(std::uint64_t run_id, std::uint64_t fencing_epoch,
                             std::vector<std::string> injected_faults = {"fault"}) {
  ReplicatedRecord record;
  record.key = {run_id, kDirectoryId};
  record.version = {fencing_epoch, 1};
  record.scenario_checksum = kScenarioChecksum;
  record.directory_ids = {kDirectoryId};
  record.injected_faults = std::move(injected_faults);
  return record;
}

class RecordSurveyTest : public ::testing::Test {
 protected:
  void add_worker(const std::vector<RecordCopy>& copies) { survey.add_worker(++worker_id, copies); }

  RecordSurvey survey{{99, kDirectoryId, kScenarioChecksum, "", /*is_directory_lost=*/true}};
  std::uint64_t worker_id = 0;
};

TEST_F(RecordSurveyTest, ARestartedOrEmptyWorkerDoesNotCompleteAMajority) {
  add_worker({{make_record(1, 10), /*is_from_memory=*/1}});
  add_worker({{make_record(1, 10), /*is_from_memory=*/0}});
  add_worker({});
  EXPECT_FALSE(survey.has_read_quorum(3));
  EXPECT_FALSE(survey.has_read_quorum(2));
  EXPECT_TRUE(survey.has_read_quorum(1));
  add_worker({{make_record(1, 10), /*is_from_memory=*/1}});
  EXPECT_TRUE(survey.has_read_quorum(3));
  survey.remove_worker(1);
  EXPECT_FALSE(survey.has_read_quorum(3));
}

TEST_F(RecordSurveyTest, HalfOfTheWorkersSufficeOnlyIfThePredecessorHadAll) {
  ReplicatedRecord record = make_record(1, 10);
  record.voter_count = 3;
  add_worker({{record, /*is_from_memory=*/1}});
  add_worker({{record, /*is_from_memory=*/1}});
  EXPECT_FALSE(survey.has_read_quorum(4));
  record.voter_count = 4;
  ++record.version.revision;
  add_worker({{record, /*is_from_memory=*/1}});
  survey.remove_worker(1);
  EXPECT_TRUE(survey.has_read_quorum(4));
  survey.remove_worker(2);
  add_worker({{record, /*is_from_memory=*/0}});
  EXPECT_FALSE(survey.has_read_quorum(4));
}

TEST_F(RecordSurveyTest, TheSuccessorsEpochExceedsOneFromAFasterClock) {
  constexpr std::uint64_t kFutureEpoch = std::uint64_t{1} << 62;
  add_worker({{make_record(1, kFutureEpoch), 0}});
  const ReplicatedRecord successor = survey.make_successor_record(0, kMachineId);
  EXPECT_EQ(successor.key.run_id, 1);
  EXPECT_THROW(require_latest_epoch(make_record(1, kFutureEpoch), successor.key,
                                    successor.version.fencing_epoch),
               FencedError);
}

TEST_F(RecordSurveyTest, OnlyARestartInTheSameDirectoryWithoutARivalContinuesTheLineage) {
  const auto get_fenced_count = [&](std::uint64_t stored_epoch, std::uint64_t machine_id) {
    return survey.make_successor_record(stored_epoch, machine_id).lineage.fenced_worker_count;
  };
  EXPECT_EQ(get_fenced_count(0, kMachineId), CoordinatorLineage::kNoPredecessor);
  ReplicatedRecord own_record = make_record(1, 30);
  own_record.lineage = {10, kMachineId, 3};
  add_worker({{own_record, 1}, {make_record(1, 5), 0}});
  EXPECT_EQ(get_fenced_count(30, kMachineId), 3);
  EXPECT_EQ(get_fenced_count(10, kMachineId), 0);
  EXPECT_EQ(get_fenced_count(30, kMachineId + 1), 0);
  ReplicatedRecord rival_record = make_record(1, 20);
  rival_record.lineage = {20, kMachineId + 1, 3};
  add_worker({{rival_record, 1}});
  EXPECT_EQ(get_fenced_count(30, kMachineId), 0);
}

TEST_F(RecordSurveyTest, ATombstoneOutdatesItsRunAndEarlierOnes) {
  add_worker({{make_record(1, 10), 0}, {make_record(2, 20), 0}});
  EXPECT_EQ(survey.select_records().at(0).key.run_id, 2);
  EXPECT_TRUE(survey.has_abandoned_faults({2, kDirectoryId}));
  ReplicatedRecord tombstone = make_record(2, 21);
  tombstone.is_finished = 1;
  add_worker({{tombstone, 0}});
  EXPECT_TRUE(survey.select_records().empty());
  EXPECT_FALSE(survey.has_abandoned_faults({3, kDirectoryId}));
  add_worker({{make_record(3, 30), 0}});
  EXPECT_EQ(survey.select_records().at(0).key.run_id, 3);
}

TEST(RecordPublisherTest, AQuorumIsMostOfTheVotersWithOneOnAnotherMachine) {
  RecordPublisher publisher;
  for (std::uint64_t id = 0; id < 6; ++id) {
    WorkerDescription worker;
    worker.id = id;
    publisher.add_voter(worker, std::make_shared<NullChannel>(), /*is_on_other_machine=*/id >= 4);
  }
  ReplicatedRecord record = make_record(1, 10);
  publisher.publish_record(record);
  const auto has_quorum_after = [&](std::uint64_t id, std::uint8_t is_durable) {
    publisher.handle_reply(id, {record.key, record.version, is_durable, {}});
    return publisher.has_quorum(record.version.revision);
  };
  for (std::uint64_t id = 0; id < 4; ++id) {
    EXPECT_FALSE(has_quorum_after(id, 1));
  }
  EXPECT_FALSE(has_quorum_after(4, 0));
  EXPECT_TRUE(has_quorum_after(5, 1));
  publisher.remove_voter(0);
  EXPECT_TRUE(publisher.has_quorum(record.version.revision));
  publisher.remove_voter(1);
  EXPECT_FALSE(publisher.has_quorum(record.version.revision));
}

class ReplyChannel final : public NullChannel {
 public:
  void send_shared_message(std::shared_ptr<const Bytes> message) override {
    replies.push_value(std::get<RecordStored>(
        decode_message<ReportBody>(ByteSpan(*message).subspan(sizeof(std::uint64_t)))));
  }

  Mailbox<RecordStored> replies;
};

// Two workers share the state directory.
class RecordHolderTest : public ::testing::Test {
 protected:
  RecordStored store_record(RecordHolder& holder, const ReplicatedRecord& record) {
    holder.store_record(channel, record);
    return channel->replies.wait_for_value({}, Clock::now() + std::chrono::minutes{1}).value();
  }

  test::TemporaryDirectory directory;
  RecordStore store{directory.get_path()};
  Network network{make_credentials("")};
  ImageService images{network, directory.get_path()};
  RecordHolder first{directory.get_path(), images};
  RecordHolder second{directory.get_path(), images};
  std::shared_ptr<ReplyChannel> channel = std::make_shared<ReplyChannel>();
};

TEST_F(RecordHolderTest, ALaterEpochOnDiskRefusesTheRecordAndLearnsOfItsPredecessor) {
  first.offer_records();
  second.offer_records();
  EXPECT_EQ(store_record(first, make_record(1, 10)).is_durable, 1);

  const RecordStored successor_reply = store_record(second, make_record(1, 20, {}));
  EXPECT_EQ(successor_reply.is_durable, 1);
  EXPECT_THAT(successor_reply.other_records.at(0).injected_faults, ::testing::ElementsAre("fault"));

  ReplicatedRecord late_record = make_record(1, 10);
  ++late_record.version.revision;
  const RecordStored refusal = store_record(first, late_record);
  EXPECT_EQ(refusal.is_durable, 0);
  EXPECT_EQ(refusal.other_records.at(0).version.fencing_epoch, 20);
}

TEST(RecordStoreTest, ReadsFormatVersion1) {
  const test::TemporaryDirectory directory;
  const RecordStore records(directory.get_path());
  ASSERT_TRUE(records.write_record(make_record(1, 10)));
  Bytes body = serialize_values(make_record(1, 10));
  body.resize(body.size() - sizeof(CoordinatorLineage));
  replace_private_file(std::filesystem::directory_iterator(directory.get_path())->path(),
                       serialize_values(std::uint32_t{1}, compute_checksum(body), body));

  EXPECT_THAT(records.read_records().at(0).injected_faults, ::testing::ElementsAre("fault"));
}

TEST(RecordStoreTest, OnlyRecomputableFilesOfInactiveRunsExpire) {
  namespace fs = std::filesystem;
  const test::TemporaryDirectory directory;
  const RecordStore records(directory.get_path());
  const CheckpointStore images(directory.get_path());
  ASSERT_TRUE(records.write_record(make_record(1, 10)) && images.write_image({1, 1, 0}, {}));
  ASSERT_TRUE(records.write_record(make_record(2, 10, {})) && images.write_image({3, 1, 0}, {}));
  std::ofstream(directory.get_path() / "notes.leaf") << "a user's file";
  for (const auto& entry : fs::directory_iterator(directory.get_path())) {
    fs::last_write_time(entry, fs::file_time_type::clock::now() - std::chrono::days{31});
  }
  ASSERT_TRUE(images.write_image({3, 2, 0}, {}));

  records.remove_expired_files();

  ASSERT_EQ(records.read_records().size(), 1);
  EXPECT_EQ(records.read_records().front().key.run_id, 1);
  EXPECT_THAT(images.list_images(),
              ::testing::UnorderedElementsAre(ImageId{3, 1, 0}, ImageId{3, 2, 0}));
  EXPECT_TRUE(fs::exists(directory.get_path() / "notes.leaf"));
}

}  // namespace
}  // namespace spray::cluster
