#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "net/channel/serialization.hpp"
#include "net/socket/file_descriptor.hpp"

namespace spray::cluster {

// The owners' negotiation of SharedOutboxes, in the summaries of an epoch's first two rounds.
struct SharingSummary {
  struct Offer {
    std::uint64_t rank = 0;
    std::uint64_t process_id = 0;
    std::uint64_t descriptor = 0;
    std::uint64_t token = 0;  // In the file's name: another PID namespace may have that process_id.
  };

  std::vector<Offer> offers;       // By rank.
  std::uint64_t mapped_count = 0;  // Owners that have mapped every region.

  void merge(const SharingSummary& other);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(offers, mapped_count);
  }
};

// Lets the owners on one machine build their batches in memory that the others read in place. Each
// has a region, whose halves serve alternate rounds: an owner starts round r + 2 only after all
// have run r + 1, which reads the batches of r. A lagging replica would break that, and a logged
// message would outlive its batches.
//
// It stays inactive unless every owner can map every region. See journal/shared-outboxes.md.
class SharedOutboxes {
 public:
  // `region_sizes`: by rank, in bytes, and equal on all owners. Only the used part takes memory.
  SharedOutboxes(std::span<const std::uint64_t> region_sizes, std::uint32_t rank);
  SharedOutboxes(const SharedOutboxes&) = delete;
  SharedOutboxes& operator=(const SharedOutboxes&) = delete;
  ~SharedOutboxes();

  // Once for each round: this owner's part of the summary, and then the merged one.
  [[nodiscard]] SharingSummary summarize_round() const;
  void finish_round(const SharingSummary& summary);

  // Whether it will stay inactive.
  [[nodiscard]] bool is_unavailable() const { return phase_ == Phase::kUnavailable; }

  // All regions, in the same layout on every owner. Empty while inactive.
  [[nodiscard]] ByteSpan get_memory() const;

  // An engine::OutboxAllocator. Requires get_memory().
  std::byte* allocate_bytes(std::size_t size);

 private:
  enum class Phase : std::uint8_t { kOffering, kMapped, kActive, kUnavailable };

  // These throw std::system_error.
  void create_region();
  void map_region(std::uint64_t rank, const FileDescriptor& file);
  void map_offered_region(const SharingSummary::Offer& offer);

  std::vector<std::uint64_t> offsets_;  // By rank, and then the total size.
  std::uint32_t rank_;
  std::uint64_t token_;
  std::optional<FileDescriptor> file_;
  std::byte* memory_ = nullptr;
  Phase phase_ = Phase::kOffering;
  std::uint64_t half_index_ = 0;
  std::atomic<std::uint64_t> used_size_ = 0;  // Of the current half.
};

}  // namespace spray::cluster
