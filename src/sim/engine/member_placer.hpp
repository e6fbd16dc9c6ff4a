#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <utility>

#include "sim/fabric/stripe_table.hpp"
#include "sim/nic/leaf_nics.hpp"

namespace spray::engine {

// Passes the full-size data packets of one interval to one NIC, with the results of
// SimulatedNic::handle_packet. A stripe is checked once. While no other packet from its source
// arrives, its members are summed in a batch, which the transport and the memory take in one call.
class MemberPlacer final : public transport::BatchOwner {
 public:
  // Requires that the host of `nic` runs until end_run.
  void begin_run(nic::SimulatedNic& nic, const fabric::StripeTable& stripes) {
    epoch_ += std::uint64_t{1} << 32;
    nic_ = &nic;
    stripes_ = &stripes;
    nic.set_batch_owner(this);
  }
  void end_run() {
    end_batches();
    nic_->set_batch_owner(nullptr);
  }

  // After kRefused, the caller must pass `packet` to handle_packet.
  [[nodiscard, gnu::always_inline]] transport::PlainResult place_member(
      nic::SimulatedNic& nic, const fabric::Packet& packet, Picoseconds now) {
    Entry& entry = entries_[packet.stripe % kEntryCount];
    if (entry.tag != epoch_ + packet.stripe) {
      return place_first_member(entry, packet, now);
    }
    return place_later_member(nic, entry, packet, now);
  }

  // Call before the NIC handles a packet from `source` that is not an ACK. Returns whether it is
  // the first since begin_run, or since a batch from `source` was complete.
  bool claim_source(NicId source) {
    const std::uint64_t claim = std::exchange(get_claim(source), epoch_ + kEntryCount);
    if (claim - epoch_ < kEntryCount) [[unlikely]] {
      end_batch(claim - epoch_);
    }
    return claim < epoch_;
  }

  void end_batches() override {
    for (std::size_t word = 0; word < open_batches_.size(); ++word) {
      while (open_batches_[word] != 0) {
        end_batch(64 * word + std::countr_zero(open_batches_[word]));
      }
    }
  }

 private:
  static constexpr std::uint32_t kEntryCount = 128;
  static constexpr int kClaimBitCount = 8;

  struct alignas(64) Entry {
    std::uint64_t tag = 0;  // `epoch_` plus the index in the StripeTable.
    nic::CheckedStripe stripe{};
  };

  [[nodiscard]] std::uint64_t& get_claim(NicId source) {
    return claims_[source * 0x9e3779b1 >> (32 - kClaimBitCount)];
  }
  [[nodiscard]] const transport::PacketHeader& get_header(const fabric::Packet& packet) const {
    return stripes_->get_stripe(packet.stripe).header;
  }
  void toggle_batch(std::size_t index) {
    open_batches_[index / 64] ^= std::uint64_t{1} << index % 64;
  }

  [[gnu::noinline]] void end_batch(std::size_t index) {
    if (nic::CheckedStripe& stripe = entries_[index].stripe; stripe.awaited_planes != 0) {
      toggle_batch(index);
      nic_->end_batch(stripe, /*last_plane=*/0);
    }
  }

  [[gnu::noinline]] transport::PlainResult place_first_member(Entry& entry,
                                                              const fabric::Packet& packet,
                                                              Picoseconds now) {
    const std::uint32_t index = packet.stripe % kEntryCount;
    if (entry.stripe.awaited_planes != 0) [[unlikely]] {
      end_batch(index);
    }
    const transport::Stripe& stripe = stripes_->get_stripe(packet.stripe);
    const bool is_exclusive = claim_source(stripe.header.source);
    if (!nic_->open_plain_stripe(stripe, packet.plane, now, entry.stripe)) [[unlikely]] {
      return transport::PlainResult::kRefused;
    }
    entry.tag = epoch_ + packet.stripe;
    const auto open_batch = [&] {
      if (!is_exclusive || !nic_->open_batch(entry.stripe)) {
        return false;
      }
      get_claim(stripe.header.source) = epoch_ + index;
      toggle_batch(index);
      return true;
    };
    const bool has_batch = open_batch();
    const transport::PlainResult result = place_later_member(*nic_, entry, packet, now);
    if (result == transport::PlainResult::kRefused) [[unlikely]] {
      return result;
    }
    // A batch cannot have the first placement of a write.
    if (!has_batch && result == transport::PlainResult::kPlaced) {
      open_batch();
    }
    return transport::PlainResult::kHasNewDeadline;
  }

  [[gnu::always_inline]] transport::PlainResult place_later_member(nic::SimulatedNic& nic,
                                                                   Entry& entry,
                                                                   const fabric::Packet& packet,
                                                                   Picoseconds now) {
    const auto get_member = [&] {
      return std::pair(&get_header(packet), fabric::get_member(get_header(packet), packet));
    };
    if (!nic.try_add_member(entry.stripe, packet.plane, packet.flags & fabric::PacketFlags::kEcn,
                            now, get_member)) {
      return place_single_member(entry, packet, now);
    }
    if (entry.stripe.awaited_planes != 0) {
      return transport::PlainResult::kPlaced;
    }
    complete_batch(entry, packet);
    return transport::PlainResult::kHasNewDeadline;
  }

  [[gnu::noinline]] void complete_batch(Entry& entry, const fabric::Packet& packet) {
    toggle_batch(packet.stripe % kEntryCount);
    get_claim(get_header(packet).source) = 0;
    entry.tag = 0;  // A duplicate must claim its source.
    nic_->end_batch(entry.stripe, packet.plane);
  }

  [[gnu::noinline]] transport::PlainResult place_single_member(Entry& entry,
                                                               const fabric::Packet& packet,
                                                               Picoseconds now) {
    if (entry.stripe.awaited_planes != 0) [[unlikely]] {
      end_batch(packet.stripe % kEntryCount);
    }
    const transport::PacketHeader& header = get_header(packet);
    return nic_->try_place_member(entry.stripe, header, fabric::get_member(header, packet), now);
  }

  std::uint64_t epoch_ = 0;  // A multiple of 2^32 that rises with each run.
  nic::SimulatedNic* nic_ = nullptr;
  const fabric::StripeTable* stripes_ = nullptr;
  std::array<std::uint64_t, kEntryCount / 64> open_batches_{};  // A bit for each entry.
  // By the hash of a source: `epoch_` plus the entry of its batch, or plus kEntryCount if it can
  // have none in this run.
  std::array<std::uint64_t, 1U << kClaimBitCount> claims_{};
  std::array<Entry, kEntryCount> entries_;  // Direct-mapped by the index in the StripeTable.
};

}  // namespace spray::engine
