#include "sim/nic/post_schedule.hpp"

#include <algorithm>
#include <functional>

namespace spray::nic {

void PostSchedule::add_initial_write(std::uint32_t index, Picoseconds time) {
  if (!initial_batches_.empty() && initial_batches_.back().time == time &&
      initial_batches_.back().end == index) {
    ++initial_batches_.back().end;
  } else {
    initial_batches_.push_back({.time = time, .begin = index, .end = index + 1});
  }
}

void PostSchedule::sort_initial_writes() {
  std::sort(initial_batches_.begin(), initial_batches_.end(), std::greater{});
  update_next_time();
}

void PostSchedule::add_released_write(std::uint32_t index, Picoseconds time) {
  released_writes_.push_back({.time = time, .begin = index, .end = index + 1});
  std::push_heap(released_writes_.begin(), released_writes_.end(), std::greater{});
  update_next_time();
}

bool PostSchedule::is_initial_write_next() const {
  return released_writes_.empty() ||
         (!initial_batches_.empty() && initial_batches_.back() < released_writes_.front());
}

std::uint32_t PostSchedule::get_next_index() const {
  return (is_initial_write_next() ? initial_batches_.back() : released_writes_.front()).begin;
}

std::uint32_t PostSchedule::pop_write() {
  const std::uint32_t index = get_next_index();
  if (is_initial_write_next()) {
    Batch& batch = initial_batches_.back();
    if (++batch.begin == batch.end) {
      initial_batches_.pop_back();
    }
  } else {
    std::pop_heap(released_writes_.begin(), released_writes_.end(), std::greater{});
    released_writes_.pop_back();
  }
  update_next_time();
  return index;
}

void PostSchedule::update_next_time() {
  next_time_ = std::min(initial_batches_.empty() ? kNever : initial_batches_.back().time,
                        released_writes_.empty() ? kNever : released_writes_.front().time);
}

}  // namespace spray::nic
