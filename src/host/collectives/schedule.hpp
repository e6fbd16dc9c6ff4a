#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>

namespace spray::collectives {

using Bytes = std::span<std::byte>;

inline constexpr int kAnyRank = -1;

struct Message {
  int peer_rank = 0;  // A receive may have kAnyRank.
  Bytes buffer;
  // Like the schedule's, for what only these two ranks know. Outside a collective it has 8 bits.
  std::uint64_t signature = 0;
};

// A step ends when both messages have. `finish` then gets the rank from which it has received.
struct Step {
  std::optional<Message> send = std::nullopt;
  std::optional<Message> receive = std::nullopt;
  std::function<void(int source_rank)> finish = {};
};

// One rank's part of an operation. It consists of lanes, which are independent sequences of steps
// with a tag each. A few lanes run at a time, in ascending order, which hides the round trips of a
// message and of a loss.
struct Schedule {
  std::size_t lane_count = 0;
  std::size_t step_count = 0;  // Of each lane.
  // `scratch` has `scratch_size` bytes, and belongs to the lane.
  std::function<Step(std::size_t lane, std::size_t step, Bytes scratch)> make_step = {};
  std::size_t scratch_size = 0;
  // Each run of this many lanes goes to one thread.
  std::size_t run_length = 1;
  // A hash of the arguments on which all ranks must agree.
  std::uint64_t signature = 0;
  // Like `signature`, but a message with another one only sets `has_mismatch`. The rank's later
  // messages then set it at their receivers.
  std::uint64_t layout = 0;
  std::shared_ptr<std::atomic<bool>> has_mismatch = {};
};

}  // namespace spray::collectives
