#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <vector>

#include "base/hash.hpp"
#include "transport/endpoint.hpp"

namespace spray::transport {
namespace {

constexpr MemoryKey kKey = 7;
constexpr std::uint32_t kMtu = TransportConfig{}.mtu;
constexpr std::uint32_t kSourceCount = 12;
constexpr std::uint32_t kWritePacketCount = 8 * kMaxStripeSize;

struct Arrival {
  Picoseconds time;
  std::uint32_t stripe_index;
  PacketHeader header;
  Member member;
};

// Stripes to NIC 0, with retransmissions that overlap them and with new incarnations. Their members
// are reordered, marked, trimmed, lost and duplicated.
std::vector<Arrival> draw_arrivals(std::uint64_t seed, std::uint32_t max_skew_ps) {
  std::uint64_t draw_count = 0;
  const auto draw_below = [&](std::uint32_t bound) {
    return reduce_to_range(hash_values(seed, ++draw_count), bound);
  };
  std::vector<Arrival> arrivals;
  std::vector<std::uint32_t> sequences(kSourceCount);
  std::vector<std::uint32_t> incarnations(kSourceCount);
  for (std::uint32_t stripe_index = 0; stripe_index < 400; ++stripe_index) {
    const std::uint32_t source = draw_below(std::min(kSourceCount, stripe_index / 8 + 1));
    if (draw_below(16) == 0) {
      ++incarnations[source];
      sequences[source] = 0;
    }
    const bool is_retransmission = sequences[source] != 0 && draw_below(4) == 0;
    sequences[source] += is_retransmission ? 0 : kMaxStripeSize;
    PacketHeader header{};
    header.source = source + 1;
    header.plane_mask = is_retransmission ? 1 + draw_below(0xff) : 0xff;
    header.flags = HeaderFlags::kHasImmediate;
    header.incarnation = incarnations[source];
    header.sequence = sequences[source] - kMaxStripeSize;
    header.data = {};
    header.data.write_size = std::uint64_t{kWritePacketCount} * kMtu;
    header.data.set_packet_index(header.sequence % kWritePacketCount);
    header.data.key = kKey;
    header.data.unacknowledged_count = static_cast<std::uint16_t>(header.sequence);
    header.data.stripe_id = static_cast<std::uint16_t>(stripe_index);
    visit_members(header.plane_mask, 0xff, [&](std::uint32_t index, std::uint32_t plane) {
      const std::uint32_t copy_count = draw_below(256) == 0 ? 0 : 1 + draw_below(9) / 8;
      for (std::uint32_t copy = 0; copy < copy_count; ++copy) {
        const std::uint32_t marks = draw_below(128) == 0 ? PacketMarks::kTrimmed : draw_below(2);
        arrivals.push_back(
            {Picoseconds{stripe_index * 300'000 + draw_below(max_skew_ps << 3 * copy)},
             stripe_index,
             header,
             {static_cast<std::uint8_t>(index), static_cast<std::uint8_t>(plane),
              static_cast<std::uint8_t>(marks)}});
      }
    });
  }
  std::ranges::stable_sort(arrivals, {}, &Arrival::time);
  return arrivals;
}

// Logs an endpoint's placements, completions and control packets.
class Driver {
 public:
  explicit Driver(const Profile& profile) : endpoint_(profile, 0) {
    SPRAY_CHECK(endpoint_.register_region(kKey, 0, std::uint64_t{kWritePacketCount} * kMtu,
                                          RegionLifetime::kUntilReset));
  }

  void handle_arrival(const Arrival& arrival, bool uses_shortcut) {
    run_timers(arrival.time);
    if (uses_shortcut && try_shortcut(arrival)) {
      ++shortcut_count_;
    } else if (const auto placement =
                   endpoint_.handle_packet(arrival.header, arrival.member, arrival.time)) {
      log_.push_back(placement->address);
    }
    while (const auto completion = endpoint_.poll_completion()) {
      log_.push_back(hash_values(completion->peer, arrival.time.count()));
    }
    now_ = arrival.time;
  }

  [[nodiscard]] const std::vector<std::uint64_t>& get_log() const { return log_; }
  [[nodiscard]] std::size_t get_shortcut_count() const { return shortcut_count_; }

 private:
  struct OpenStripe {
    PlainStripe stripe;
    std::uint64_t address;
    std::uint32_t version;
  };

  void run_timers(Picoseconds end) {
    while (std::max(endpoint_.get_next_deadline(), now_) < end) {
      now_ = std::max(endpoint_.get_next_deadline(), now_);
      for (Stripe stripe{}; endpoint_.poll_stripe(now_, stripe);) {
        std::array<std::uint64_t, sizeof(PacketHeader) / 8> words{};
        std::memcpy(words.data(), &stripe.header, sizeof(words));
        log_.insert(log_.end(), words.begin(), words.end());
        log_.push_back(now_.count());
      }
    }
  }

  // Keeps each PlainStripe for as long as Endpoint allows.
  bool try_shortcut(const Arrival& arrival) {
    const Member member = arrival.member;
    if (member.marks > PacketMarks::kEcn) {
      return false;
    }
    if (const auto found = stripes_.find(arrival.stripe_index);
        found == stripes_.end() || found->second.version != endpoint_.get_plain_version()) {
      OpenStripe opened{};
      if (!endpoint_.open_plain_stripe(arrival.header, member.plane, arrival.time, opened.stripe,
                                       opened.address)) {
        return false;
      }
      opened.version = endpoint_.get_plain_version();
      stripes_[arrival.stripe_index] = opened;
    }
    const auto& [stripe, address, version] = stripes_.at(arrival.stripe_index);
    if (member.index == stripe.final_member_index ||
        !endpoint_.try_place_member(stripe, member, arrival.time)) {
      return false;
    }
    log_.push_back(address + std::uint64_t{member.index} * kMtu);
    if (stripe.is_complete()) {
      endpoint_.complete_plain_stripe(stripe, member.index, arrival.time);
    }
    return true;
  }

  Endpoint endpoint_;
  Picoseconds now_{0};
  std::map<std::uint32_t, OpenStripe> stripes_;
  std::vector<std::uint64_t> log_;
  std::size_t shortcut_count_ = 0;
};

TEST(PlainStripeTest, HasTheEffectOfHandlePacket) {
  const Topology topology({.host_count = 16, .nics_per_host = 1, .nics_per_leaf = 4});
  for (std::uint32_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const Profile profile(
        {.path_label = seed % 2 == 0 ? PathLabel::kSourceRoute : PathLabel::kEntropy}, topology, 1);
    Driver reference(profile);
    Driver driver(profile);
    const std::vector<Arrival> arrivals = draw_arrivals(seed, 300'000U << seed % 5);
    for (const Arrival& arrival : arrivals) {
      reference.handle_arrival(arrival, /*uses_shortcut=*/false);
      driver.handle_arrival(arrival, /*uses_shortcut=*/true);
    }
    ASSERT_EQ(driver.get_log(), reference.get_log());
    EXPECT_GT(driver.get_shortcut_count(), arrivals.size() / 3);
  }
}

}  // namespace
}  // namespace spray::transport
