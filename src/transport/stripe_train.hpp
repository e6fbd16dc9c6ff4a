#pragma once

#include <array>

#include "transport/bits.hpp"
#include "transport/profile.hpp"
#include "transport/work.hpp"

namespace spray::transport {

// A NIC's train length, and the stripes of a train that the driver has yet to poll. A train is
// consecutive stripes of one write on one route. They share a scheduling decision, and only the
// last needs an ACK.
class StripeTrain {
 public:
  // The stripes of each turn, of all connections.
  [[nodiscard]] std::uint32_t get_length() const { return length_; }
  void reset_length() { length_ = 1; }
  // `request` has a Latin square. That bounds the queues if each write and each spine has several
  // turns.
  void record_post(const Profile& profile, const WriteRequest& request) {
    constexpr std::uint32_t kMinTurnCount = 8;
    const std::uint64_t stripe_count =
        std::uint64_t{profile.count_packets(request.size)} / profile.stripe_size *
        std::min(request.all_to_all.group_size - 1, profile.label_count) / profile.label_count;
    length_ = static_cast<std::uint32_t>(
        std::clamp<std::uint64_t>(stripe_count / kMinTurnCount, length_, profile.train_length));
  }

  // The train skips the ports of `planes`, which take a detour for each of `count` later stripes.
  void add_detours(PlaneMask planes, std::uint32_t count) {
    detour_planes_ = planes;
    detour_count_ = count;
  }
  // 0 after the last.
  [[nodiscard]] PlaneMask take_detour_planes() {
    if (detour_count_ == 0) {
      return 0;
    }
    --detour_count_;
    return detour_planes_;
  }

  // Appends a stripe whose record has `stripe_id` and `generation`.
  void add_stripe(std::uint32_t stripe_id, std::uint32_t generation) {
    records_[count_++] = {static_cast<std::uint16_t>(stripe_id),
                          static_cast<std::uint8_t>(generation & HeaderFlags::kGenerationMask)};
  }
  // The added stripes, at least one, follow `first`.
  void start_train(Stripe& first) {
    first_ = first;
    first.header.flags |= HeaderFlags::kDefersAck;
  }

  [[nodiscard]] bool is_empty() const { return count_ == 0; }
  // Requires !is_empty().
  void pop_stripe(std::uint32_t mtu, Stripe& stripe) {
    const auto [stripe_id, generation] = records_[position_++];
    const std::uint32_t member_count = count_bits(first_.header.plane_mask);
    const std::uint32_t offset = position_ * member_count;
    if (position_ == count_) {
      position_ = count_ = 0;
    }
    stripe = first_;
    stripe.source_address += std::uint64_t{offset} * mtu;
    PacketHeader& header = stripe.header;
    header.flags =
        static_cast<std::uint8_t>((header.flags & ~HeaderFlags::kGenerationMask) | generation |
                                  (is_empty() ? 0 : HeaderFlags::kDefersAck));
    header.sequence += offset;
    header.data.packet_index = (header.data.packet_index + offset) & ((1U << 28) - 1);
    header.data.unacknowledged_count =
        static_cast<std::uint16_t>(header.data.unacknowledged_count + offset);
    header.data.stripe_id = stripe_id;
  }

 private:
  struct Record {
    std::uint16_t stripe_id;
    std::uint16_t generation;
  };

  std::uint32_t length_ = 1;
  PlaneMask detour_planes_ = 0;
  std::uint32_t detour_count_ = 0;
  std::uint16_t count_ = 0;
  std::uint16_t position_ = 0;
  std::array<Record, kMaxTrainLength - 1> records_{};
  Stripe first_{};
};

}  // namespace spray::transport
