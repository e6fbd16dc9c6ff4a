#include "transport/path/link_directory.hpp"

#include "unit/transport/nic_fixture.hpp"

namespace spray::transport {
namespace {

using namespace std::chrono_literals;

constexpr LinkCode encode_link(std::uint32_t spine, std::uint32_t plane) {
  return static_cast<LinkCode>(spine * 8 + plane);
}

// `sender_` follows the local links of `receiver_`, which is on leaf 1.
class LinkDirectoryTest : public NicFixture {
 protected:
  void set_link(std::uint32_t spine, std::uint32_t plane, bool is_retired) {
    EXPECT_TRUE(receiver_.set_local_link(get_profile(), encode_link(spine, plane), is_retired));
  }
  // Returns whether the sender requests the list.
  [[nodiscard]] bool advertise_links(PeerLinks& links, std::uint32_t leaf = 1,
                                     Picoseconds now = 1ms) {
    return sender_.record_advertisement(get_profile(), leaf, receiver_.get_advertisement(), links,
                                        now);
  }
  void send_list(std::uint32_t leaf = 1) {
    LinkListFields list = {0, UINT16_MAX, 0, {}};
    for (const LinkCode link : receiver_.get_local_links()) {
      list.links.at(list.count++) = link;
    }
    sender_.record_list(leaf, list);
  }
  [[nodiscard]] PlaneMask find_planes(PeerLinks links, std::uint32_t spine) const {
    return sender_.may_have_link(links, spine) ? sender_.find_planes(get_profile(), links, spine)
                                               : 0;
  }
  [[nodiscard]] std::size_t get_memory_size() const { return sender_.get_memory_size(); }

 private:
  LinkDirectory sender_;
  LinkDirectory receiver_;
};

TEST_F(LinkDirectoryTest, SingleChangesNeedNoRequest) {
  PeerLinks links;
  set_link(9, 1, true);
  EXPECT_FALSE(advertise_links(links));
  EXPECT_EQ(find_planes(links, 9), 0b10);
  EXPECT_EQ(get_memory_size(), 0);
  for (const std::uint32_t plane : {2U, 7U}) {
    set_link(9, plane, true);
    EXPECT_FALSE(advertise_links(links));
  }
  EXPECT_EQ(find_planes(links, 9), 0b1000'0110);
  EXPECT_EQ(find_planes(links, 10), 0);
  for (const std::uint32_t plane : {2U, 1U, 7U}) {
    set_link(9, plane, false);
    EXPECT_FALSE(advertise_links(links));
    EXPECT_EQ(find_planes(links, 9) >> plane & 1, 0);
  }
}

TEST_F(LinkDirectoryTest, ConnectionsToOneLeafShareOneRequest) {
  for (const std::uint32_t spine : {3U, 20U, 31U}) {
    set_link(spine, spine % 8, true);
  }
  PeerLinks first;
  PeerLinks second;
  PeerLinks other_leaf;
  EXPECT_TRUE(advertise_links(first));
  EXPECT_TRUE(advertise_links(other_leaf, 2));
  EXPECT_FALSE(advertise_links(second));
  send_list();
  EXPECT_EQ(find_planes(first, 20), 1 << 4);
  EXPECT_EQ(find_planes(second, 31), 1 << 7);
  EXPECT_EQ(find_planes(other_leaf, 20), 0);
}

TEST_F(LinkDirectoryTest, PeersThatDisagreeCauseNoFurtherRequests) {
  for (const std::uint32_t spine : {3U, 20U, 31U}) {
    set_link(spine, 0, true);
  }
  PeerLinks links;
  EXPECT_TRUE(advertise_links(links));
  // The list of another peer, which has two more links, arrives last.
  set_link(4, 0, true);
  set_link(5, 0, true);
  send_list();
  set_link(4, 0, false);
  set_link(5, 0, false);
  EXPECT_FALSE(advertise_links(links, 1, 2ms));
  EXPECT_EQ(find_planes(links, 20), 1);
}

TEST_F(LinkDirectoryTest, MemoryIsBounded) {
  for (std::uint32_t spine = 0; spine < 13; ++spine) {
    set_link(spine, 0, true);
  }
  std::size_t request_count = 0;
  for (std::uint32_t leaf = 1; leaf < 4 * LinkDirectory::kMaxLeafCount; ++leaf) {
    PeerLinks links;
    request_count += advertise_links(links, leaf) ? 1 : 0;
    send_list(leaf);
  }
  EXPECT_EQ(request_count, LinkDirectory::kMaxLeafCount);
  EXPECT_LT(get_memory_size(), 48 * 1024);
}

}  // namespace
}  // namespace spray::transport
