#include "host/attach/write_tracker.hpp"

#include <gmock/gmock.h>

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

  // Places the writes that go to the NIC now, and returns their kPost commands.
  std::vector<nic::ClientCommand> upload_into(std::vector<std::byte>& destination) {
    std::vector<nic::ClientCommand> posts;
    for (std::size_t uploaded_size = 0; tracker_.has_upload();) {
      const WriteBatch batch = tracker_.take_batch();
      std::span payload = batch.payload;
      for (const nic::ClientCommand& command : batch.commands) {
        std::ranges::copy(payload.first(command.payload_size),
                          &destination.at(command.remote_offset + uploaded_size));
        payload = payload.subspan(command.payload_size);
        uploaded_size += command.payload_size;
        if (command.kind == nic::ClientCommand::Kind::kPost) {
          posts.push_back(command);
          uploaded_size = 0;
        }
      }
    }
    return posts;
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

  std::vector<std::byte> source_{kMinPeerWindowSize};
  std::vector<std::uint32_t> uploaded_flags_;
  std::deque<spray_completion> completions_;
  WriteTracker tracker_{completions_};
};

TEST_F(WriteTrackerTest, BlocksOnlyPeerWhoseWindowIsFull) {
  tracker_.add_peer(1, kNic);
  tracker_.add_peer(2, kNic + 1);
  post_write(1, source_.size());
  post_write(1, source_.size());
  post_write(1);
  post_write(2);
  EXPECT_THAT(upload_writes(), ElementsAre(1, 1, 2));

  tracker_.handle_completion({1, kNic, SPRAY_WRITE_OK});
  EXPECT_THAT(upload_writes(), ElementsAre(1));
}

TEST_F(WriteTrackerTest, GivesNicPriorityOfWriteBehindFullWindow) {
  constexpr std::uint32_t kHigh = SPRAY_WRITE_HIGH_PRIORITY;
  tracker_.add_peer(1, kNic);
  for (int index = 0; index < 4; ++index) {
    post_write(1, source_.size());
  }
  EXPECT_THAT(upload_writes(), ElementsAre(1, 1));

  post_write(1, 0, kHigh);
  post_write(1);
  EXPECT_THAT(upload_writes(), ElementsAre(1));
  for (int index = 0; index < 3; ++index) {
    tracker_.handle_completion({1, kNic, SPRAY_WRITE_OK});
    upload_writes();
  }
  EXPECT_THAT(uploaded_flags_, ElementsAre(0, 0, kHigh, kHigh, kHigh, 0));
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

  // The second completion is that of a part.
  for (int index = 0; index < 2; ++index) {
    tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
    EXPECT_THAT(list_statuses(), ElementsAre(SPRAY_WRITE_OK));
  }
}

TEST_F(WriteTrackerTest, RefusesCompletionOfPeerWithoutAdmittedWrite) {
  tracker_.add_peer(1, kNic);
  EXPECT_THROW(tracker_.handle_completion({1, kNic, SPRAY_WRITE_OK}), RunError);
}

// Peer 1 refills the window after each of its completions.
TEST_F(WriteTrackerTest, CompletesLargeWriteBesidePeerThatRefillsClientWindow) {
  const nic::ClientId peer = fill_client_window();
  post_write(peer, source_.size());
  const auto is_complete = [&] {
    return std::ranges::count(completions_, peer, &spray_completion::peer) == 1;
  };
  for (std::size_t size = 0; size < source_.size() && !is_complete();
       size += nic::ClientCommand::kPartSize) {
    post_write(1, source_.size());
    tracker_.handle_completion({1, 1, SPRAY_WRITE_OK});
    tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
  }
  EXPECT_TRUE(is_complete());
  EXPECT_THAT(list_statuses(), testing::Each(SPRAY_WRITE_OK));
}

// It copies the 4 GiB that fill the window.
TEST_F(WriteTrackerTest, SlowAdmitsLargeWriteBesidePeersThatFillClientWindow) {
  const nic::ClientId peer = fill_client_window();
  upload_writes();
  const std::vector source = test::generate_bytes(kMinPeerWindowSize + 5, 1);
  std::vector<std::byte> destination(source.size());
  tracker_.post_write(test::make_write(peer, 0, 0, source));
  post_write(peer);

  std::vector<nic::ClientCommand> posts;
  while (completions_.empty()) {
    const std::vector commands = upload_into(destination);
    ASSERT_FALSE(commands.empty());
    posts.insert(posts.end(), commands.begin(), commands.end());
    tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
  }

  EXPECT_TRUE(destination == source);
  EXPECT_THAT(list_statuses(), ElementsAre(SPRAY_WRITE_OK));
  EXPECT_EQ(completions_[0].size, source.size());
  EXPECT_EQ(posts.front().remote_offset + posts.front().size, source.size());
  std::vector<std::uint32_t> expected_flags(16);
  for (std::uint32_t index = 0; index < expected_flags.size(); ++index) {
    expected_flags[index] = index << nic::ClientCommand::kPartCountShift;
  }
  expected_flags.front() |= nic::ClientCommand::kIsFirstPart;
  expected_flags.back() |= SPRAY_WRITE_WITH_IMMEDIATE;
  expected_flags.push_back(0);
  EXPECT_TRUE(std::ranges::equal(posts, expected_flags, {}, &nic::ClientCommand::flags));
  EXPECT_LT(std::ranges::max(posts, {}, &nic::ClientCommand::size).size, kReservedPeerSize);
}

TEST_F(WriteTrackerTest, AdmitsRestOfSplitWriteOnceClientWindowHasSpace) {
  const nic::ClientId peer = fill_client_window();
  post_write(peer, source_.size());
  for (const nic::ClientId completed_peer : {1U, 2U, peer}) {
    tracker_.handle_completion({completed_peer, completed_peer, SPRAY_WRITE_OK});
  }
  EXPECT_EQ(completions_.size(), 2);

  tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
  EXPECT_EQ(completions_.size(), 3);
}

TEST_F(WriteTrackerTest, FailsSplitWriteWithItsPart) {
  const nic::ClientId peer = fill_client_window();
  post_write(peer, source_.size());
  post_write(peer);
  tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
  tracker_.handle_completion({peer, peer, SPRAY_WRITE_TIMEOUT});
  EXPECT_THAT(list_statuses(), ElementsAre(SPRAY_WRITE_TIMEOUT, SPRAY_WRITE_FLUSHED));

  // The next write inherits none of its parts.
  tracker_.clear_error_state(peer);
  post_write(peer, kReservedPeerSize);
  tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
  EXPECT_EQ(completions_.size(), 2);
  tracker_.handle_completion({peer, peer, SPRAY_WRITE_OK});
  EXPECT_EQ(completions_.size(), 3);
}

}  // namespace
}  // namespace spray::attach
