#pragma once

#include <array>
#include <cstdint>

#include "sim/nic/simulated_nic.hpp"

namespace spray::engine {

// The stripes that are arriving at the NICs of one leaf in one interval, direct-mapped by their
// index in the StripeTable. No effect on results.
class CheckedStripeCache {
 public:
  struct alignas(32) Entry {
    std::uint64_t tag = 0;
    nic::CheckedStripe stripe{};
  };

  void invalidate_entries() { epoch_ += std::uint64_t{1} << 32; }
  // The entry of stripe `index` is valid if its tag is this plus `index`.
  [[nodiscard]] std::uint64_t get_epoch() const { return epoch_; }
  [[nodiscard]] Entry& get_entry(std::uint32_t index) { return entries_[index % kEntryCount]; }

 private:
  static constexpr std::uint32_t kEntryCount = 128;

  std::uint64_t epoch_ = 0;
  std::array<Entry, kEntryCount> entries_;
};

}  // namespace spray::engine
