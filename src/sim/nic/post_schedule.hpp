#pragma once

#include <cstdint>
#include <vector>

#include "base/units.hpp"

namespace spray::nic {

// The writes that one NIC has yet to post, ordered by time and then by outgoing index.
class PostSchedule {
 public:
  // At the start of a step: add_initial_write in ascending index order, then sort_initial_writes.
  void add_initial_write(std::uint32_t index, Picoseconds time);
  void sort_initial_writes();

  // Adds a write whose time was not known at the start of the step.
  void add_released_write(std::uint32_t index, Picoseconds time);

  // kNever if the schedule is empty.
  [[nodiscard]] Picoseconds get_next_time() const { return next_time_; }
  // These require a write in the schedule. pop_write removes the first and returns its index.
  [[nodiscard]] std::uint32_t get_next_index() const;
  std::uint32_t pop_write();

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_time_, initial_batches_, released_writes_);
  }

 private:
  // The writes [begin, end), all due at `time`.
  struct Batch {
    Picoseconds time;
    std::uint32_t begin;
    std::uint32_t end;

    auto operator<=>(const Batch&) const = default;
  };

  [[nodiscard]] bool is_initial_write_next() const;
  void update_next_time();

  Picoseconds next_time_ = kNever;
  std::vector<Batch> initial_batches_;  // Descending: a heap would miss the cache at every level.
  std::vector<Batch> released_writes_;  // A min-heap.
};

}  // namespace spray::nic
