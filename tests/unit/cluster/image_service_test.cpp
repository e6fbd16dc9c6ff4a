#include "cluster/worker/image_service.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "support/temporary_directory.hpp"
#include "unit/cluster/cluster_testing.hpp"
#include "unit/cluster/null_channel.hpp"

namespace spray::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

// A worker that closes its first `refusal_count` connections without a reply.
struct ImagePeer {
  ImagePeer() {
    address = network.listen_at({"127.0.0.1", 0}, [this](const auto& channel, const Bytes& bytes) {
      auto request = decode_message<PeerRequest>(bytes);
      if (request_count++ < refusal_count) {
        channel->close();
      } else if (auto* store = std::get_if<StoreImage>(&request)) {
        service.serve_request(channel, std::move(*store));
      } else {
        service.serve_request(channel, std::get<FetchImage>(request));
      }
    });
  }
  ImagePeer(const ImagePeer&) = delete;
  ImagePeer& operator=(const ImagePeer&) = delete;
  ~ImagePeer() { network.stop_thread(); }

  test::TemporaryDirectory directory;
  Network network{make_credentials("")};
  ImageService service{network, directory.get_path()};
  Address address;
  std::atomic<int> refusal_count = 0;
  std::atomic<int> request_count = 0;
};

// Rank 0 owns the only leaf, and ranks 1 and 2 are spares.
class ImageServiceTest : public ::testing::Test {
 protected:
  ImageServiceTest() {
    plan.epoch = 1;
    plan.routing.owner_count = 1;
    plan.checkpoint.image_checksums = {compute_checksum(image)};
    plan.image_holders = {{1, 2}};
    for (std::uint64_t id = 0; id < peers.size(); ++id) {
      plan.members.push_back({id, id, id, peers[id].address, {Milliseconds{5}, kLongTimeout}});
    }
  }

  std::vector<std::uint32_t> replicate_image() {
    return peers[0].service.replicate_image(plan, 0, {plan.get_image_id(0), image}, {});
  }
  FetchResult fetch_image() { return peers[0].service.fetch_image(plan, 0, 0, {}); }

  static constexpr Milliseconds kLongTimeout = std::chrono::minutes{10};
  Bytes image = make_bytes(1000, 1);
  std::array<ImagePeer, 3> peers;
  Plan plan;
};

TEST_F(ImageServiceTest, AsksAFailedPeerLastUntilTheNextEpoch) {
  peers[1].refusal_count = 1;
  EXPECT_THAT(replicate_image(), ElementsAre(0, 2));
  EXPECT_THAT(replicate_image(), ElementsAre(0, 2));
  ++plan.epoch;
  EXPECT_THAT(replicate_image(), ElementsAre(0, 1));
}

TEST_F(ImageServiceTest, AnOwnerWhoseDiskHangsStoresItsImageOnTwoOthers) {
  // The disk thread blocks in the read of an image that is a pipe with an idle writer.
  ASSERT_TRUE(peers[0].service.get_store().write_image({}, image));
  const auto path = std::filesystem::directory_iterator(peers[0].directory.get_path())->path();
  std::filesystem::remove(path);
  ASSERT_EQ(mkfifo(path.c_str(), S_IRUSR | S_IWUSR), 0);
  const int writer = open(path.c_str(), O_RDWR);
  ASSERT_GE(writer, 0);
  peers[0].service.serve_request(std::make_shared<NullChannel>(), FetchImage{});
  plan.members[0].liveness.timeout = Milliseconds{20};

  auto holders = std::async(std::launch::async, [this] { return replicate_image(); });
  const std::future_status status = holders.wait_for(std::chrono::seconds{60});
  std::filesystem::remove(path);
  close(writer);

  EXPECT_EQ(status, std::future_status::ready);
  EXPECT_THAT(holders.get(), ElementsAre(1, 2));
}

TEST_F(ImageServiceTest, AsksAnUnreachableHolderAgainButNotOneWithoutTheImage) {
  ASSERT_TRUE(peers[2].service.get_store().write_image(plan.get_image_id(0), image));
  peers[2].refusal_count = 3;
  EXPECT_EQ(fetch_image().image, image);
  EXPECT_EQ(peers[1].request_count, 1);
}

TEST_F(ImageServiceTest, ReportsAHolderThatStaysUnreachable) {
  for (PlanMember& member : plan.members) {
    member.liveness.timeout = Milliseconds{20};
  }
  peers[2].refusal_count = INT_MAX;
  plan.members[1].liveness.timeout = kLongTimeout;  // Its reply must not time out under load.
  const FetchResult result = fetch_image();
  EXPECT_THAT(result.image, IsEmpty());
  EXPECT_THAT(result.unreachable_holders, ElementsAre(2));
}

}  // namespace
}  // namespace spray::cluster
