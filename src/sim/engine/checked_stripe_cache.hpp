#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

#include "sim/fabric/packet.hpp"
#include "sim/nic/simulated_nic.hpp"

namespace spray::engine {

// The stripes that are arriving at the NICs of one leaf in one interval, direct-mapped by their
// index in the StripeTable. No effect on results.
class CheckedStripeCache {
 public:
  [[gnu::noinline]] void invalidate_entries() { tags_ = {}; }
  // These take SimulatedNic::get_plain_version: before a NIC's run, and whenever it may have
  // changed.
  void set_version(std::uint32_t version) { version_ = version; }
  void check_version(std::uint32_t version) {
    if (version != version_) [[unlikely]] {
      version_ = version;
      invalidate_entries();
    }
  }

  // Whether `packet` has the stripe and, but for its ECN mark, the flags of an earlier call of
  // validate_entry.
  [[nodiscard]] bool has_entry(const fabric::Packet& packet) const {
    return tags_[packet.stripe % kEntryCount] == make_tag(packet);
  }
  // Call after each change of the entry of `packet`.
  void validate_entry(const fabric::Packet& packet, bool is_valid) {
    tags_[packet.stripe % kEntryCount] = is_valid ? make_tag(packet) : 0;
  }
  [[nodiscard]] nic::CheckedStripe& get_entry(const fabric::Packet& packet) {
    return entries_[packet.stripe % kEntryCount];
  }

 private:
  static constexpr std::uint32_t kEntryCount = 128;

  // Never 0.
  static std::uint64_t make_tag(const fabric::Packet& packet) {
    constexpr std::uint64_t kIgnoredBits =
        std::uint64_t{0xff} << fabric::get_field_shift(offsetof(fabric::Packet, plane)) |
        std::uint64_t{fabric::PacketFlags::kEcn}
            << fabric::get_field_shift(offsetof(fabric::Packet, flags));
    return std::bit_cast<fabric::PacketWords>(packet).fields | kIgnoredBits;
  }

  std::array<nic::CheckedStripe, kEntryCount> entries_{};
  std::array<std::uint64_t, kEntryCount> tags_{};
  std::uint32_t version_ = 0;
};

}  // namespace spray::engine
