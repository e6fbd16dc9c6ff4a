// Large payloads between clients on the server's machine go through the staging file.

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <filesystem>

#include "cluster/serve/staging_owner.hpp"
#include "host/attach/write_tracker.hpp"
#include "system/serve/processes.hpp"

namespace spray::attach {
namespace {

constexpr std::size_t kSize = 1 << 20;

class StagingTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kClusterId = 7;

  std::unique_ptr<StagingArea> add_client(nic::ClientId client) {
    return StagingArea::open_area(owner_.add_client(client), kClusterId, client);
  }

  serve::StagingOwner owner_{kClusterId};
  std::unique_ptr<StagingArea> writer_ = add_client(1);
  std::unique_ptr<StagingArea> reader_ = add_client(2);
};

TEST_F(StagingTest, OpensOnlyTheFileOfItsCluster) {
  EXPECT_EQ(StagingArea::open_area(owner_.add_client(3), kClusterId + 1, 3), nullptr);
  EXPECT_EQ(StagingArea::open_area({static_cast<std::uint32_t>(getpid()), 1}, kClusterId, 3),
            nullptr);
}

TEST_F(StagingTest, JoinsReleasedRanges) {
  const std::array addresses{writer_->allocate_range(kSize - 1), writer_->allocate_range(kSize),
                             writer_->allocate_range(kSize), writer_->allocate_range(kSize)};
  for (const int index : {0, 2, 1}) {
    writer_->release_range(addresses[index], kSize);
  }
  EXPECT_EQ(writer_->allocate_range(3 * kSize), addresses[0]);
  EXPECT_EQ(writer_->allocate_range(kSize), addresses[3] + kSize);
  EXPECT_EQ(writer_->allocate_range(StagingFile::kSliceSize), 0);
}

TEST_F(StagingTest, ReusesTheRangeOfAWriteOnlyIfItCannotBePlacedAnyMore) {
  const std::vector source = test::generate_bytes(kSize, 1);
  std::deque<spray_completion> completions;
  WriteTracker tracker(completions);
  tracker.set_staging_area(writer_.get());
  tracker.add_peer(2, 0);
  const auto stage_write = [&] {
    tracker.clear_error_state(2);
    tracker.post_write(test::make_write(2, 1, 0, source));
    return tracker.take_batch().commands.at(0).staging_address;
  };
  std::uint64_t address = stage_write();
  for (const spray_write_status status :
       {SPRAY_WRITE_OK, SPRAY_WRITE_INVALID_KEY, SPRAY_WRITE_TIMEOUT, SPRAY_WRITE_HOST_CRASHED}) {
    tracker.handle_completion({2, 0, status});
    address += status == SPRAY_WRITE_TIMEOUT || status == SPRAY_WRITE_HOST_CRASHED ? kSize : 0;
    EXPECT_EQ(stage_write(), address) << status;
  }
  tracker.fail_writes();
  EXPECT_EQ(stage_write(), address + kSize);
}

TEST_F(StagingTest, APayloadOutlivesItsWriterButNotItsReadersDetachment) {
  const std::vector source = test::generate_bytes(kSize, 1);
  const std::array<nic::ClientPlacement, 1> placements{
      {{0, kSize, 0, 0, writer_->allocate_range(kSize)}}};
  ASSERT_TRUE(writer_->get_file().write_bytes(placements[0].staging_address, source));
  owner_.record_write(1, 2);
  writer_.reset();
  owner_.remove_client(1);

  std::vector<std::byte> destination(kSize);
  reader_->check_sources(placements);
  reader_->read_payload(placements[0].staging_address, destination);
  EXPECT_TRUE(destination == source);

  owner_.remove_client(2);
  EXPECT_THROW(reader_->check_sources(placements), RunError);
  EXPECT_EQ(reader_->get_file().measure_allocated_size(), 0);
}

std::uint64_t measure_staged_size(const test::ServeProcess& server) {
  for (const auto& entry : std::filesystem::directory_iterator(
           "/proc/" + std::to_string(server.get_process_id()) + "/fd")) {
    std::error_code error;
    struct stat status {};
    if (std::filesystem::read_symlink(entry, error).string().starts_with("/memfd:spray-staging") &&
        stat(entry.path().c_str(), &status) == 0) {
      return static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
    }
  }
  throw std::runtime_error("spray serve has no staging file");
}

TEST(ServedStagingTest, StagesOnlyBetweenClientsThatBothShareMemoryDespiteLossAndCorruption) {
  const test::ServeProcess server;
  static_cast<void>(
      server.run_command("inject", {"target=plane", "plane=1", "kind=drop", "probability=0.02"}));
  static_cast<void>(server.run_command(
      "inject", {"target=plane", "plane=2", "kind=corrupt", "probability=0.02"}));
  for (const char* const shares_memory : {"0", "1"}) {
    setenv("SPRAY_SHARED_MEMORY", shares_memory, 1);
    auto receiver = std::make_unique<test::Host>(kSize, server.make_options());
    unsetenv("SPRAY_SHARED_MEMORY");
    auto sender = std::make_unique<test::Host>(0, server.make_options());
    for (std::uint64_t seed = 0; seed < 8; ++seed) {
      const std::vector source = test::generate_bytes(kSize, seed);
      ASSERT_EQ(sender->complete_write(test::make_write(sender->connect_to(*receiver),
                                                        receiver->region.get_key(), 0, source)),
                SPRAY_WRITE_OK);
      ASSERT_TRUE(receiver->memory == source);
    }
    EXPECT_GT(sender->endpoint.get_plane_evidence().at(1).lost_packets, 0);
    EXPECT_EQ(measure_staged_size(server) >= kSize, shares_memory[0] == '1');

    sender.reset();
    receiver.reset();
    test::wait_until([&] { return measure_staged_size(server) == 0; });
  }
}

}  // namespace
}  // namespace spray::attach
