#pragma once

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
  [[nodiscard]] bool is_empty() const { return rejections_.get_size() == 0; }

  // kOk unless `sequence` belongs to a rejected write or follows one.
  [[nodiscard]] WriteStatus get_status(NicId source, std::uint32_t sequence) const {
    const Rejection* rejection = rejections_.find(source);
    return rejection != nullptr && compute_distance(rejection->sequences.first, sequence) >= 0
               ? rejection->status
               : WriteStatus::kOk;
  }

  void add_write(NicId source, SequenceRange sequences, WriteStatus status) {
    Rejection* rejection = rejections_.find(source);
    if (rejection == nullptr) {
      rejections_.insert(source, {sequences, status});
      return;
    }
    if (compute_distance(sequences.first, rejection->sequences.first) > 0) {
      rejection->sequences.first = sequences.first;
      rejection->status = status;
    }
    if (compute_distance(rejection->sequences.end, sequences.end) > 0) {
      rejection->sequences.end = sequences.end;
    }
  }

  // A restarted receiver also rejects late duplicates of writes that its predecessor acknowledged.
  // They fail nothing, so a rejection ends if `acknowledged_sequence` covers every refused write.
  void remove_acknowledged_writes(NicId source, std::uint32_t acknowledged_sequence) {
    const Rejection* rejection = rejections_.find(source);
    if (rejection != nullptr &&
        compute_distance(rejection->sequences.end, acknowledged_sequence) >= 0) {
      remove_source(source);
    }
  }

  void remove_source(NicId source) { rejections_.erase(source); }

  [[nodiscard]] std::size_t get_memory_size() const { return rejections_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(rejections_);
  }

 private:
  struct Rejection {
    SequenceRange sequences;  // From the earliest refused write to the latest.
    WriteStatus status;       // Of the earliest.
  };

  FlatMap<Rejection> rejections_;
};

}  // namespace spray::transport
