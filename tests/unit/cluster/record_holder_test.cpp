#include "cluster/worker/record_holder.hpp"

#include <gmock/gmock.h>

#include "support/temporary_directory.hpp"

namespace spray::cluster {
namespace {

TEST(RecordHolderTest, AnOfferOmitsTheOldestEndsThatExceedARequest) {
  const test::TemporaryDirectory directory;
  for (std::uint64_t run_id = 1; run_id <= 4; ++run_id) {
    ReplicatedRecord record;
    record.key = {run_id, 1};
    record.version = {run_id, 1};
    record.stage = run_id == 1 ? RunStage::kOpen : RunStage::kEnded;
    record.injected_faults = {std::string(Network::kMaxRequestSize / 4 + 1, 'f')};
    Voter voter(RecordStore(directory.get_path()), record.key, /*join_checksum=*/1);
    ASSERT_NE(voter.accept_record(record).is_durable, 0);
  }
  Network network(make_credentials(""));
  ImageService images(network, directory.get_path());

  std::vector<std::uint64_t> run_ids;
  for (const RecordCopy& copy : RecordHolder(directory.get_path(), images, {}).offer_records()) {
    run_ids.push_back(copy.record.key.run_id);
  }

  EXPECT_THAT(run_ids, ::testing::UnorderedElementsAre(1, 4));
  network.stop_thread();
}

}  // namespace
}  // namespace spray::cluster
