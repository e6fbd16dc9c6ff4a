#include "attach/write_tracker.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "support/api_host.hpp"

namespace spray::attach {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class WriteTrackerTest : public testing::Test {
 protected:
  static constexpr NicId kNic = 7;

  void post_write(nic::ClientId peer, std::size_t size = 0, std::uint32_t flags = 0) {
    spray_write write = test::make_write(peer, 0, 0, std::span(source_).first(size));
    write.flags = flags;
    tracker_.post_write(write);
  }

  // The peers of the writes that go to the NIC now.
  std::vector<nic::ClientId> upload_writes() {
    std::vector<nic::ClientId> peers;
    while (tracker_.has_upload()) {
      for (const nic::ClientCommand& command : tracker_.take_batch().commands) {
        if (command.kind == nic::ClientCommand::Kind::kPost) {
          peers.push_back(command.peer);
          uploaded_flags_.push_back(command.flags);
        }
      }
    }
    return peers;
  }

  // Returns a peer that has no write.
  nic::ClientId fill_client_window() {
    nic::ClientId peer = 1;
    for (; peer <= kClientWindowSize / source_.size(); ++peer) {
      tracker_.add_peer(peer, peer);
      post_write(peer, source_.size());
    }
    tracker_.add_peer(peer, peer);
    return peer;
  }

  [[nodiscard]] std::vector<spray_write_status> list_statuses() const {
    std::vector<spray_write_status> statuses(completions_.size());
    std::ranges::transform(completions_, statuses.begin(), &spray_completion::status);
    return statuses;
  }

  std::vector<std::byte> source_{kPeerWindowSize};
  std::vector<std::uint32_t> uploaded_flags_;
  std::deque<spray_completion> completions_;
  WriteTracker tracker_{completions_};
};

TEST_F(WriteTrackerTest, BlocksOnlyPeerWhoseWindowIsFull) {
  tracker_.add_peer(1, kNic);
  tracker_.add_peer(2, kNic + 1);
  post_write(1, source_.size());
  post_write(1);
  post_write(2);
  EXPECT_THAT(upload_writes(), ElementsAre(1, 2));

  tracker_.handle_completion({1, kNic, SPRAY_WRITE_OK});
  EXPECT_THAT(upload_writes(), ElementsAre(1));
}

TEST_F(WriteTrackerTest, GivesNicPriorityOfWriteBehindFullWindow) {
  constexpr std::uint32_t kHigh = SPRAY_WRITE_HIGH_PRIORITY;
  tracker_.add_peer(1, kNic);
  for (int index = 0; index < 3; ++index) {
    post_write(1, source_.size());
  }
  EXPECT_THAT(upload_writes(), ElementsAre(1));

  post_write(1, 0, kHigh);
  post_write(1);
  EXPECT_THAT(upload_writes(), ElementsAre(1));
  for (int index = 0; index < 3; ++index) {
    tracker_.handle_completion({1, kNic, SPRAY_WRITE_OK});
    upload_writes();
  }
  EXPECT_THAT(uploaded_flags_, ElementsAre(0, kHigh, kHigh, kHigh, 0));
}

TEST_F(WriteTrackerTest, GivesPeersTurnsAtFullClientWindow) {
  constexpr nic::ClientId kAdmittedCount = kClientWindowSize / kPeerWindowSize;
  for (nic::ClientId peer = 1; peer <= kAdmittedCount + 2; ++peer) {
    tracker_.add_peer(peer, peer);
    post_write(peer, source_.size());
  }
  post_write(1, source_.size());

  tracker_.handle_completion({1, 1, SPRAY_WRITE_OK});
  // Only an admitted write can complete.
  EXPECT_THROW(tracker_.handle_completion({1, 1, SPRAY_WRITE_OK}), RunError);
  EXPECT_THROW(tracker_.handle_completion({kAdmittedCount + 2, 0, SPRAY_WRITE_OK}), RunError);
  for (const nic::ClientId peer : {kAdmittedCount + 1, kAdmittedCount + 2, nic::ClientId{1}}) {
    tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
  }
  EXPECT_EQ(completions_.size(), 4);
}

TEST_F(WriteTrackerTest, FlushesRejectedWriteBehindTimeout) {
  tracker_.add_peer(1, kNic);
  post_write(1);
  post_write(1);
  EXPECT_THAT(upload_writes(), ElementsAre(1, 1));

  tracker_.handle_completion({1, kNic, SPRAY_WRITE_TIMEOUT});
  tracker_.handle_completion({1, kNic, SPRAY_WRITE_OUT_OF_BOUNDS});
  EXPECT_THAT(list_statuses(), ElementsAre(SPRAY_WRITE_TIMEOUT, SPRAY_WRITE_FLUSHED));
}

// The gateway has turned the first write's success into a timeout, so the NIC has yet to fail.
TEST_F(WriteTrackerTest, KeepsRejectionBeforeResetFromFlushingLaterWrite) {
  tracker_.add_peer(1, kNic);
  post_write(1);
  post_write(1);
  upload_writes();
  tracker_.handle_completion({1, kNic, SPRAY_WRITE_TIMEOUT});
  tracker_.clear_error_state(1);
  post_write(1);
  EXPECT_THAT(upload_writes(), IsEmpty());

  tracker_.handle_completion({1, kNic, SPRAY_WRITE_INVALID_KEY});
  EXPECT_THAT(upload_writes(), ElementsAre(1));
}

TEST_F(WriteTrackerTest, KeepsFailureAtEarlierClientFromFlushingWritesToSuccessor) {
  tracker_.add_peer(1, kNic);
  post_write(1);
  tracker_.add_peer(2, kNic);
  post_write(2);
  EXPECT_THAT(upload_writes(), ElementsAre(1));

  tracker_.handle_completion({1, kNic, SPRAY_WRITE_TIMEOUT});
  EXPECT_THAT(upload_writes(), ElementsAre(2));

  tracker_.clear_error_state(1);
  post_write(1);
  EXPECT_THAT(upload_writes(), IsEmpty());
  EXPECT_THAT(list_statuses(), ElementsAre(SPRAY_WRITE_TIMEOUT, SPRAY_WRITE_INVALID_KEY));
}

TEST_F(WriteTrackerTest, AdmitsReservedSizeOfEachPeerAtFullClientWindow) {
  const nic::ClientId peer = fill_client_window();
  post_write(peer, std::size_t{1} << 20);
  post_write(peer, source_.size());

  // Only an admitted write can complete.
  EXPECT_NO_THROW(tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK}));
  EXPECT_THROW(tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK}), RunError);
}

TEST_F(WriteTrackerTest, RefusesCompletionOfPeerWithoutAdmittedWrite) {
  tracker_.add_peer(1, kNic);
  EXPECT_THROW(tracker_.handle_completion({1, kNic, SPRAY_WRITE_OK}), RunError);
}

using KnownIssueWriteTrackerTest = WriteTrackerTest;

TEST_F(KnownIssueWriteTrackerTest, AdmitsLargeWriteBesidePeersThatFillClientWindow) {
  const nic::ClientId peer = fill_client_window();
  post_write(peer, source_.size());
  EXPECT_NONFATAL_FAILURE(EXPECT_NO_THROW(tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK})),
                          "handle_completion");
}

}  // namespace
}  // namespace spray::attach
