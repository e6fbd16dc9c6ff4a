#pragma once

#include <algorithm>

#include "base/flat_array.hpp"
#include "transport/rejection_table.hpp"

namespace spray::transport {

// A receiver records the writes in progress only for a region that may be revoked.
enum class RegionLifetime : std::uint8_t { kUntilRevoked, kUntilReset };

// A write of which at least one packet is placed.
struct StartedWrite {
  NicId source;
  std::uint32_t incarnation;
  SequenceRange sequences;
  MemoryKey key;

  auto operator<=>(const StartedWrite&) const = default;
};

// Finds the writes that a revocation interrupts. If the key were registered again, they would
// otherwise succeed with their bytes divided between two regions.
class StartedWrites {
 public:
  // Whenever the list has doubled, drops duplicates and the writes for which `has_ended` is true.
  template <typename Predicate>
  void add_write(const StartedWrite& write, Predicate has_ended) {
    if (!writes_.empty() && writes_.back() == write) {
      return;
    }
    if (writes_.size() >= 2 * compacted_size_ + kMinCompactionInterval) {
      std::erase_if(writes_, has_ended);
      std::ranges::sort(writes_);
      writes_.erase(std::ranges::unique(writes_).begin(), writes_.end());
      compacted_size_ = writes_.size();
    }
    writes_.push_back(write);
  }

  // Removes the writes with `key` and passes them to `handle_write`, some of them more than once.
  template <typename Function>
  void remove_writes(MemoryKey key, Function handle_write) {
    std::erase_if(writes_, [&](const StartedWrite& write) {
      if (write.key == key) {
        handle_write(write);
      }
      return write.key == key;
    });
  }

  [[nodiscard]] std::size_t get_memory_size() const { return writes_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(writes_, compacted_size_);
  }

 private:
  static constexpr std::size_t kMinCompactionInterval = 64;

  FlatArray<StartedWrite> writes_;
  std::size_t compacted_size_ = 0;
};

}  // namespace spray::transport
