#pragma once

#include <functional>
#include <map>
#include <vector>

#include "transport/endpoint.hpp"

namespace spray::transport {

// On different leaves.
inline constexpr NicId kSender = 0;
inline constexpr NicId kReceiver = 2;
inline constexpr std::uint64_t kMebibyte = 1 << 20;

struct TestPacket {
  Stripe stripe;
  Member member;
  Picoseconds delay;  // Until it arrives.

  [[nodiscard]] bool is_data() const { return stripe.header.kind == PacketKind::kData; }
  [[nodiscard]] std::uint32_t get_packet_index() const {
    return stripe.header.data.packet_index + member.index;
  }
};

// Endpoints joined by a network with a fixed delay and no queues. Every NIC has a memory of
// kMemorySize bytes, registered whole with kKey; addresses are offsets in it.
class TestNetwork {
 public:
  static constexpr MemoryKey kKey = 7;
  static constexpr std::uint64_t kMemorySize = 4 << 20;

  // Two NICs on each of `leaf_count` leaves.
  // With `host_network`, the endpoints do not know the fabric, and each data stripe takes one of
  // its planes, as on UDP.
  explicit TestNetwork(const TransportConfig& config = {}, std::uint32_t leaf_count = 2,
                       const std::optional<HostNetwork>& host_network = std::nullopt);

  // Sees each packet as it is sent, may change it, and returns false to drop it.
  void set_filter(std::function<bool(TestPacket&)> filter) { filter_ = std::move(filter); }
  // Without this, only retransmissions repair losses.
  void enable_parity_decoding() { decodes_parity_ = true; }
  void inject_packet(const TestPacket& packet) { packets_.emplace(now_ + packet.delay, packet); }

  // Writes [`offset`, `offset` + `size`) of the source's memory to the same range of the
  // destination's.
  [[nodiscard]] static WriteRequest make_request(NicId destination, std::uint64_t offset,
                                                 std::uint64_t size);
  std::uint32_t post_write(NicId source, const WriteRequest& request) {
    return endpoints_[source].post_write(request, now_);
  }

  void run_for(Picoseconds duration);
  // Returns false if the endpoints are still busy after `timeout`.
  [[nodiscard]] bool run_until_idle(Picoseconds timeout = std::chrono::milliseconds{1});

  [[nodiscard]] Picoseconds get_time() const { return now_; }
  [[nodiscard]] const Profile& get_profile() const { return profile_; }
  Endpoint& get_endpoint(NicId nic) { return endpoints_[nic]; }
  std::vector<std::uint8_t>& get_memory(NicId nic) { return memories_[nic]; }
  [[nodiscard]] bool is_range_copied(NicId source, NicId destination, std::uint64_t offset,
                                     std::uint64_t size) const;
  [[nodiscard]] const std::vector<Completion>& get_completions(NicId nic) const {
    return completions_[nic];
  }
  [[nodiscard]] std::vector<WriteStatus> get_statuses(NicId nic) const;

 private:
  [[nodiscard]] Picoseconds find_next_event_time() const;
  void run_events();
  void deliver_packet(const TestPacket& packet);

  Topology topology_;
  Profile profile_;
  std::vector<Endpoint> endpoints_;
  std::vector<std::vector<std::uint8_t>> memories_;
  std::vector<std::vector<Completion>> completions_;
  std::multimap<Picoseconds, TestPacket> packets_;
  std::function<bool(TestPacket&)> filter_ = [](TestPacket&) { return true; };
  Picoseconds now_{0};
  bool decodes_parity_ = false;
  std::uint32_t shared_plane_ = 0;  // Of the latest data stripe.
};

}  // namespace spray::transport
