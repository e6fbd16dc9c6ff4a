#pragma once

#include <array>
#include <cstdint>
#include <type_traits>

#include "analysis/metrics/write_record.hpp"
#include "base/units.hpp"
#include "scenario/scenario.hpp"

namespace spray::nic {

inline constexpr std::uint32_t kNoIndex = UINT32_MAX;

// The sender's half of a write's record.
struct SenderHalf {
  Picoseconds post_time{0};
  NicId destination = 0;
  std::uint32_t incoming_index = 0;
  // The incoming index of the connection's previous message, if that is in the same step.
  std::uint32_t previous_index = kNoIndex;
  std::uint32_t generation = 0;  // Earlier connections between the same two NICs.
  std::uint32_t message = 0;
  WriteOutcome outcome = WriteOutcome::kOk;
  // By the post, the previous write to the same buffer had failed or its key had expired.
  std::uint8_t follows_failed_overlap = 0;
  std::uint8_t ends_block = 0;  // As in WriteRecord, on the sender.
  std::array<std::uint8_t, 1> padding{};
};

// Bookkeeping that moves between leaves beside the packets: a completed write's sender half, or
// one activation of a trigger. The transport never sees it.
struct LeafMessage {
  Picoseconds time{0};                    // Of the completion or the activation.
  std::uint32_t leaf = 0;                 // The addressee.
  std::uint32_t trigger_id = kNoTrigger;  // kNoTrigger if the message holds `half`.
  SenderHalf half;  // Of an activation, only `destination` is set: the NIC that activated it.
};
static_assert(std::has_unique_object_representations_v<LeafMessage>);

}  // namespace spray::nic
