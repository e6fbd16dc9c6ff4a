#pragma once

#include <optional>
#include <utility>

#include "base/flat_map.hpp"
#include "transport/bits.hpp"
#include "transport/work.hpp"

namespace spray::transport {

// The sequences [`first`, `end`) of one connection.
struct SequenceRange {
  std::uint32_t first;
  std::uint32_t end;

  auto operator<=>(const SequenceRange&) const = default;
};

// The writes that a receiver has rejected, by source. The sender reports a rejected write as not
// placed and every later one as not delivered, so the receiver must refuse their packets for the
// rest of the incarnation, whichever regions it has when they arrive.
class RejectionTable {
 public:
  [[nodiscard]] bool is_empty() const { return first_indices_.get_size() == 0; }

  // Nothing if `sequence` precedes every rejected write, the status of the earliest one if it is in
  // that, and kOk if it follows that: its write is refused, but fails only if the earlier one does.
  [[nodiscard]] std::optional<WriteStatus> find_refusal(NicId source,
                                                        std::uint32_t sequence) const {
    const std::uint32_t* index = first_indices_.find(source);
    if (index == nullptr || compute_distance(rejections_[*index].sequences.first, sequence) < 0) {
      return std::nullopt;
    }
    const Rejection& rejection = rejections_[*index];
    return compute_distance(sequence, rejection.sequences.end) > 0 ? rejection.status
                                                                   : WriteStatus::kOk;
  }

  void add_write(NicId source, SequenceRange sequences, WriteStatus status) {
    const std::uint32_t index = rejections_.allocate();
    std::uint32_t* link = first_indices_.find(source);
    if (link == nullptr) {
      link = &first_indices_.insert(source, kNoIndex);
    }
    while (*link != kNoIndex &&
           compute_distance(rejections_[*link].sequences.first, sequences.first) > 0) {
      link = &rejections_[*link].next;
    }
    if (*link != kNoIndex && rejections_[*link].sequences.first == sequences.first) {
      rejections_.release(index);
    } else {
      rejections_[index] = {sequences, std::exchange(*link, index), status};
    }
  }

  // A restarted receiver also rejects late duplicates of writes that its predecessor acknowledged.
  // They fail nothing. Without `acknowledged_sequence`, every write of `source` is removed.
  [[gnu::noinline]] void remove_writes(NicId source,
                                       std::optional<std::uint32_t> acknowledged_sequence) {
    std::uint32_t* index = first_indices_.find(source);
    if (index == nullptr) {
      return;
    }
    while (*index != kNoIndex) {
      const Rejection& rejection = rejections_[*index];
      if (acknowledged_sequence &&
          compute_distance(*acknowledged_sequence, rejection.sequences.end) > 0) {
        return;
      }
      rejections_.release(std::exchange(*index, rejection.next));
    }
    first_indices_.erase(source);
  }

  [[nodiscard]] std::size_t get_memory_size() const {
    return first_indices_.get_memory_size() + rejections_.get_memory_size();
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(first_indices_, rejections_);
  }

 private:
  struct Rejection {
    SequenceRange sequences;
    std::uint32_t next;  // In its source's list, which is in sequence order.
    WriteStatus status;
  };

  FlatMap<std::uint32_t> first_indices_;
  Pool<Rejection> rejections_;
};

}  // namespace spray::transport
