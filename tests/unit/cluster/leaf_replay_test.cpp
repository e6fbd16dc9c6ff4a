#include <gmock/gmock.h>

#include <future>
#include <thread>

#include "cluster/protocol/leaf_result.hpp"
#include "cluster/worker/log_service.hpp"
#include "cluster/worker/owner_loop.hpp"
#include "scenario/parser.hpp"
#include "support/temporary_directory.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

using ::testing::Each;

// The parts of a worker that outlive its epochs.
struct LogPeer {
  LogPeer() {
    address = network.listen_at({"127.0.0.1", 0}, [this](const auto& channel, const Bytes& bytes) {
      auto request = decode_message<PeerRequest>(bytes);
      if (auto* const input = std::get_if<ReplayInput>(&request)) {
        logs.serve_request(channel, std::move(*input));
      } else {
        logs.serve_request(channel, std::get<ExtendMirror>(std::move(request)));
      }
    });
  }
  LogPeer(const LogPeer&) = delete;
  LogPeer& operator=(const LogPeer&) = delete;
  ~LogPeer() { network.stop_thread(); }

  test::TemporaryDirectory directory;
  Network network{make_credentials("")};
  ImageService images{network, directory.get_path()};
  LogService logs{network};
  Address address;
  std::unique_ptr<OwnerState> state;
  bool misses_inputs = false;
};

// Four members and eight leaves, with an exchange in memory that stops an epoch at a chosen round.
// The parameter adds keys to the scenario's fabric.
class LeafReplayTest : public ::testing::TestWithParam<const char*> {
 protected:
  static constexpr std::uint64_t kStopRound = 12;
  static constexpr std::uint64_t kNoStop = UINT64_MAX;
  static constexpr std::chrono::minutes kTimeout{10};

  struct EpochResult {
    std::map<std::uint32_t, std::string> leaf_rows;
    std::vector<std::uint64_t> skipped_round_counts;  // By rank.
    std::size_t diverged_owner_count = 0;
  };

  void SetUp() override {
    plan.pipelining_mode = PipeliningMode::kOff;
    plan.logs_leaves = plan.mirrors_logs = true;
    for (std::uint64_t id = 0; id < peers.size(); ++id) {
      plan.members.push_back({id, id, id, peers[id].address, {Milliseconds{1000}, kTimeout}});
    }
    const std::vector<std::uint32_t> leaf_owners{0, 0, 1, 1, 2, 2, 3, 3};
    expected_rows = run_epoch(leaf_owners, {}, kNoStop).leaf_rows;
    ASSERT_EQ(expected_rows.size(), leaf_owners.size());
    ASSERT_TRUE(run_epoch(leaf_owners, {}, kStopRound).leaf_rows.empty());
  }

  // Member i has rank i. Without `log_sources`, no leaf is kept. The exchange with the index
  // `stop_index` has no result.
  EpochResult run_epoch(const std::vector<std::uint32_t>& leaf_owners,
                        const std::vector<std::uint32_t>& log_sources, std::uint64_t stop_index) {
    update_plan(leaf_owners, log_sources);
    Plan input_plan = plan;
    input_plan.replicas[0].buffer_size = input_buffer_size;
    for (std::uint32_t member = 0; member < peers.size(); ++member) {
      peers[member].logs.start_epoch(input_plan, member, peers[member].state.get(), 2);
    }
    contexts = std::deque<OwnerContext>(plan.routing.owner_count);
    result = {{}, std::vector<std::uint64_t>(contexts.size())};
    stop_source = {};
    remaining_exchange_count = stop_index;
    std::vector<std::future<void>> owners;
    owners.reserve(contexts.size());
    for (std::uint32_t rank = 0; rank < contexts.size(); ++rank) {
      owners.push_back(std::async(std::launch::async, [this, rank] { run_owner(rank); }));
    }
    for (std::future<void>& owner : owners) {
      if (owner.wait_for(kTimeout) != std::future_status::ready) {
        ADD_FAILURE() << "an owner has not ended";
        stop_source.request_stop();
      }
      owner.get();
    }
    submissions.clear();
    return result;
  }

  void update_plan(const std::vector<std::uint32_t>& leaf_owners,
                   const std::vector<std::uint32_t>& log_sources) {
    plan.continued_epoch = log_sources.empty() ? 0 : plan.epoch;
    ++plan.epoch;
    plan.kept_leaves.clear();
    for (std::size_t leaf = 0; leaf < leaf_owners.size() && !log_sources.empty(); ++leaf) {
      plan.kept_leaves.push_back(leaf_owners[leaf] == plan.leaf_owners[leaf] ? 1 : 0);
    }
    plan.leaf_owners = leaf_owners;
    plan.log_sources = log_sources;
    plan.routing = plan_routing(std::ranges::max(leaf_owners) + 1, RoutingMode::kDirect);
    plan.replicas.clear();
    for (std::uint32_t rank = 0; rank < plan.routing.owner_count; ++rank) {
      plan.replicas.push_back({rank, rank, rank, rank == 0 ? first_buffer_size : UINT64_MAX});
    }
  }

  void run_owner(std::uint32_t rank) {
    LogPeer& peer = peers[rank];
    OwnerContext& context = contexts[rank];
    context.plan = std::make_shared<Plan>(plan);
    context.replica = plan.replicas[rank];
    context.replica.buffer_size = rank == 0 ? log_buffer_size : UINT64_MAX;
    context.thread_count = 2;
    context.send_report = std::bind_front(&LeafReplayTest::handle_report, this);
    context.submit_parcels = [this](std::vector<Parcel> parcels) {
      const std::lock_guard lock(mutex);
      std::ranges::move(parcels, std::back_inserter(submitted_parcels));
    };
    context.submit_round = [this, &context, &peer, rank](RoundData data) {
      if (rank == 0) {
        max_log_size = std::max(max_log_size, peer.state->log.get_size());
      }
      context.submit_parcels(std::move(data.parcels));
      submit_summary(std::move(data.summary));
    };
    context.publish_progress = [this, rank](const WorkerProgress& progress) {
      result.skipped_round_counts[rank] = progress.skipped_round_count;
    };
    context.extend_mirror = [this, rank](const MirrorSource& make_request) {
      if (std::optional<ExtendMirror> request = make_request()) {
        for (const LoggedParcel& parcel : request->parcels) {
          if (plan.get_mirror_rank(rank) == 0) {
            mirrored_size += parcel.contents.size();
          }
        }
        peers[plan.get_mirror_rank(rank)].logs.serve_request(std::make_shared<NullChannel>(),
                                                             std::move(*request));
      }
    };
    context.wait_for_replay_inputs = [this, &peer](const std::stop_token& stop_token) {
      return peer.misses_inputs
                 ? std::vector<ReplayInput>{}
                 : peer.logs.wait_for_inputs(plan, Clock::now() + kTimeout, stop_token);
    };
    if (plan.keeps_any_leaf(rank)) {
      ASSERT_TRUE(peer.state->continue_in_epoch(plan, rank));
    } else {
      peer.state = std::make_unique<OwnerState>(scenario, plan);
    }
    const bool keeps_leaves =
        OwnerLoop(*peer.state, context, peer.images, stop_source.get_token()).run_rounds();
    EXPECT_EQ(keeps_leaves, !expects_divergence && context.replica.buffer_size == UINT64_MAX);
  }

  void submit_summary(Bytes summary) {
    const std::lock_guard lock(mutex);
    submissions.push_back(std::move(summary));
    if (submissions.size() < contexts.size()) {
      return;
    }
    const std::vector<Parcel> parcels = std::exchange(submitted_parcels, {});
    if (remaining_exchange_count-- == 0) {
      stop_source.request_stop();
      return;
    }
    if (remaining_exchange_count == 0) {  // Every MirrorWriter is then due in the last round.
      std::this_thread::sleep_for(2 * MirrorWriter::kMinMessageInterval);
    }
    const Bytes merged_summary = merge_round_summaries(std::exchange(submissions, {}));
    for (std::uint32_t rank = 0; rank < contexts.size(); ++rank) {
      RoundData data{merged_summary, {}};
      std::ranges::copy_if(parcels, std::back_inserter(data.parcels),
                           [rank](const Parcel& parcel) { return parcel.destination == rank; });
      contexts[rank].round_results.push_value(std::move(data));
    }
  }

  void handle_report(const ReportBody& body) {
    const std::lock_guard lock(mutex);
    if (expects_divergence && std::holds_alternative<HistoryDiverged>(body)) {
      ++result.diverged_owner_count;
      return;
    }
    const auto* const step = std::get_if<StepFinished>(&body);
    if (step == nullptr) {
      ADD_FAILURE() << "unexpected report of type " << body.index();
      stop_source.request_stop();
      return;
    }
    for (const LeafResult& leaf : step->results) {
      result.leaf_rows[leaf.leaf] = decompress_write_rows(leaf.compressed_chunk);
    }
  }

  void expect_undisturbed_rows(const EpochResult& epoch, std::uint64_t skipped_round_count) const {
    EXPECT_TRUE(epoch.leaf_rows == expected_rows);
    EXPECT_THAT(epoch.skipped_round_counts, Each(skipped_round_count));
  }

  Scenario scenario = parse_scenario(std::string(R"(
      traffic = [{ pattern = "all-to-all", size = "128KiB" }]
      fault = [{ target = "fabric-link", kind = "drop", probability = 0.1, count = 4 }]
      output.writes = 1.0
      [fabric]
      hosts = 16
      nics_per_host = 1
      planes = 2
      nics_per_leaf = 2
      spines = 2
      )") + GetParam());
  std::array<LogPeer, 4> peers;
  Plan plan;
  std::map<std::uint32_t, std::string> expected_rows;
  std::uint64_t input_buffer_size = UINT64_MAX;  // Of rank 0, for its ReplayInputs only.
  std::uint64_t first_buffer_size = UINT64_MAX;  // Of rank 0, for its mirror only.
  std::uint64_t mirrored_size = 0;               // In the messages to rank 0.
  std::uint64_t log_buffer_size = UINT64_MAX;    // Of rank 0, for its log only.
  std::uint64_t max_log_size = 0;                // Of rank 0, at the exchanges.
  bool expects_divergence = false;

  // These belong to the running epoch.
  std::deque<OwnerContext> contexts;
  std::stop_source stop_source;
  std::mutex mutex;
  std::vector<Bytes> submissions;
  std::vector<Parcel> submitted_parcels;
  std::uint64_t remaining_exchange_count = 0;
  EpochResult result;
};

TEST_P(LeafReplayTest, AMirrorCompletesTheInputOfALostOwnersLeaves) {
  plan.mirror_source = 0;
  expect_undisturbed_rows(run_epoch({0, 0, 1, 1, 2, 2, 0, 1}, {0, 1, 2}, kNoStop), kStopRound - 1);
}

TEST_P(LeafReplayTest, ADifferenceInOneRoundWithoutTheBarrierIsADivergence) {
  for (LogPeer& peer : peers) {
    // NOLINTNEXTLINE(*-const-cast)
    ++const_cast<engine::RoundStatus&>(peer.state->log.get_merged_status(3)).packets.delivered;
  }
  expects_divergence = true;
  const EpochResult epoch = run_epoch({0, 2, 1, 1, 0, 1, 2, 0}, {0, 1, 2, 3}, kNoStop);
  EXPECT_EQ(epoch.diverged_owner_count, 3);
  EXPECT_TRUE(epoch.leaf_rows.empty());
}

TEST_P(LeafReplayTest, TheRoundsWhoseInputExceedsAnOwnersBufferRunAtTheBarrier) {
  plan.mirror_source = 0;
  input_buffer_size = 600;
  const EpochResult epoch = run_epoch({0, 0, 1, 1, 2, 2, 0, 1}, {0, 1, 2}, kNoStop);
  EXPECT_GT(epoch.skipped_round_counts[0], 0);
  EXPECT_LT(epoch.skipped_round_counts[0], kStopRound - 1);
  expect_undisturbed_rows(epoch, epoch.skipped_round_counts[0]);
}

TEST_P(LeafReplayTest, AMirrorStaysWithinHalfOfItsHoldersBuffer) {
  mirrored_size = 0;
  run_epoch({0, 1, 2, 3, 3, 3, 3, 3}, {}, kStopRound);
  ASSERT_GT(mirrored_size, 0);
  first_buffer_size = std::exchange(mirrored_size, 0);
  run_epoch({0, 1, 2, 3, 3, 3, 3, 3}, {}, kStopRound);
  EXPECT_GT(mirrored_size, 0);
  EXPECT_LE(mirrored_size, first_buffer_size / 2);
}

TEST_P(LeafReplayTest, TheRestoredLeavesDoNotOverflowTheLog) {
  const std::uint64_t kept_size = peers[0].state->log.get_size();
  log_buffer_size = kept_size;
  max_log_size = 0;
  expect_undisturbed_rows(run_epoch({0, 0, 1, 1, 0, 0, 0, 0}, {0, 1, 2, 3}, kNoStop),
                          kStopRound - 1);
  EXPECT_LT(max_log_size, kept_size * 3 / 2);
}

TEST_P(LeafReplayTest, WithoutTheMirrorAllRoundsRunAtTheBarrier) {
  expect_undisturbed_rows(run_epoch({0, 0, 1, 1, 2, 2, 0, 1}, {0, 1, 2}, kNoStop), 0);
}

TEST_P(LeafReplayTest, AnOwnerThatGivesUpAllLeavesStillSendsItsLog) {
  // Rank 2 keeps no leaf either, and gets others.
  expect_undisturbed_rows(run_epoch({0, 2, 1, 1, 0, 1, 2, 0}, {0, 1, 2, 3}, kNoStop),
                          kStopRound - 1);
}

TEST_P(LeafReplayTest, AllOwnersReturnToTheCheckpointIfOneMissesItsInput) {
  peers[1].misses_inputs = true;
  expect_undisturbed_rows(run_epoch({0, 2, 1, 1, 0, 1, 2, 0}, {0, 1, 2, 3}, kNoStop), 0);
}

TEST_P(LeafReplayTest, TheLogsAndMirrorsOfReplayedLeavesServeALaterLoss) {
  // The exchange after the replay, two rounds of the catch-up, and five new ones.
  run_epoch({3, 0, 1, 3, 2, 2, 3, 0}, {0, 1, 2, 3}, 1 + 2 + 4);
  plan.mirror_source = 0;
  expect_undisturbed_rows(run_epoch({1, 0, 1, 2, 2, 2, 0, 0}, {0, 1, 2}, kNoStop), kStopRound + 4);
}

TEST_P(LeafReplayTest, KeptLeavesOutlastAnEpochThatStopsAtAnyPointOfItsCatchUp) {
  plan.mirror_source = 0;
  run_epoch({0, 0, 1, 1, 2, 2, 0, 1}, {0, 1, 2}, 0);
  for (std::uint64_t stop_index = 1; stop_index <= 2; ++stop_index) {
    plan.leaf_owners = {0, 0, 1, 1, 2, 2, 3, 3};  // The last two have not caught up.
    run_epoch({0, 0, 1, 1, 2, 2, 2, 0}, {0, 1, 2}, stop_index);
  }
  plan.leaf_owners = {0, 0, 1, 1, 2, 2, 3, 3};
  expect_undisturbed_rows(run_epoch({0, 0, 1, 1, 0, 1, 0, 1}, {0, 1}, kNoStop), 0);
}

TEST(LogServiceTest, AMirrorGetsNoFurtherMessageUntilItsHolderReads) {
  LogPeer sender;
  LogPeer holder;
  std::promise<void> may_read;
  holder.network.post_task([future = may_read.get_future().share()] { future.wait(); });
  Plan plan;
  plan.routing.owner_count = 2;
  plan.members = {{0, 0, 0, sender.address, {}},
                  {1, 1, 1, holder.address, {Milliseconds{1000}, std::chrono::minutes{10}}}};
  plan.replicas = {{0, 0, 0}, {1, 1, 1}};
  int request_count = 0;
  const auto extend_mirror = [&] {
    sender.logs.extend_mirror(plan, plan.replicas[0], [&] {
      ++request_count;
      return ExtendMirror{};
    });
  };
  extend_mirror();
  extend_mirror();
  EXPECT_EQ(request_count, 1);

  may_read.set_value();
  const auto deadline = Clock::now() + std::chrono::minutes{2};
  while (request_count < 3 && Clock::now() < deadline) {
    std::this_thread::sleep_for(Milliseconds{1});
    extend_mirror();
  }
  EXPECT_EQ(request_count, 3);
}

// A leaf sends batches to itself if it owns a core link on its packets' path.
INSTANTIATE_TEST_SUITE_P(Fabrics, LeafReplayTest, ::testing::Values("", "pods = 2\ncores = 2"),
                         [](const auto& test) { return test.index == 0 ? "OnePod" : "TwoPods"; });

}  // namespace
}  // namespace spray::cluster
