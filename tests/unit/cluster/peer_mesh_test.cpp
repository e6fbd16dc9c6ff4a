#include "cluster/worker/peer_mesh.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "net/channel/mailbox.hpp"

namespace spray::cluster {
namespace {

using namespace std::chrono_literals;

// A worker with one replica.
struct MeshWorker {
  MeshWorker() {
    address = network.listen_at({"127.0.0.1", 0}, [this](const auto& channel, const Bytes& bytes) {
      mesh->accept_link(channel, std::get<OpenLink>(decode_message<PeerRequest>(bytes)));
    });
  }
  MeshWorker(const MeshWorker&) = delete;
  MeshWorker& operator=(const MeshWorker&) = delete;
  ~MeshWorker() {
    network.post_task([this] { mesh->close_links(); });
    network.stop_thread();
  }

  void create_mesh(const std::shared_ptr<const Plan>& plan, const Replica& replica) {
    const auto creation = std::make_shared<Mailbox<bool>>();
    network.post_task([=, this] {
      mesh = std::make_shared<PeerMesh>(
          network, plan, replica,
          MeshHandlers{[](const std::vector<Bytes>& summaries) { return summaries.front(); },
                       [this](const RoundData&) { outcomes.push_value(true); },
                       [](std::uint64_t) {},
                       [this](const ReportBody&) { outcomes.push_value(false); }});
      creation->push_value(true);
    });
    ASSERT_TRUE(creation->wait_for_value({}, Clock::now() + 60s));
  }

  Network network{make_credentials("")};
  Address address;
  std::shared_ptr<PeerMesh> mesh;
  Mailbox<bool> outcomes;  // True for the result of a round, and false for a failed link.
};

TEST(PeerMeshTest, TwoReplicasThatStartDuringAnEpochConnect) {
  std::array<MeshWorker, 2> workers;
  const auto plan = std::make_shared<Plan>();
  plan->revision = 2;
  plan->routing = plan_routing(2, RoutingMode::kDirect);
  for (std::uint32_t rank = 0; rank < workers.size(); ++rank) {
    plan->members.push_back({rank, rank, rank, workers[rank].address, {1s, 20s}});
    plan->replicas.push_back({.id = 2 + rank, .rank = rank, .member = rank});
  }
  for (std::uint32_t rank = 0; rank < workers.size(); ++rank) {
    workers[rank].create_mesh(plan, plan->replicas[rank]);
  }
  // Neither network thread accepts a connection before both replicas have opened theirs.
  const auto ready_count = std::make_shared<std::atomic<int>>();
  for (MeshWorker& worker : workers) {
    worker.network.post_task([&worker, ready_count] {
      worker.mesh->connect_links();
      worker.mesh->submit_round({Bytes(8), {}});
      ++*ready_count;
      for (const auto deadline = Clock::now() + 10s; *ready_count < 2 && Clock::now() < deadline;) {
        std::this_thread::yield();
      }
    });
  }
  for (MeshWorker& worker : workers) {
    EXPECT_EQ(worker.outcomes.wait_for_value({}, Clock::now() + 60s), true);
  }
}

}  // namespace
}  // namespace spray::cluster
