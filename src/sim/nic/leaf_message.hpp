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

// Bookkeeping that moves between leaves beside the packets. The transport never sees it. The other
// kinds store their values in the fields of `half`.
struct LeafMessage {
  enum class Kind : std::uint32_t {
    kSenderHalf,        // `time`: the write's completion.
    kActivation,        // Of a trigger, at `time`.
    kIntraHostTransfer  // Between two ranks of a graph. `time`: its delivery.
  };

  Picoseconds time{0};
  std::uint32_t leaf = 0;  // The addressee.
  Kind kind = Kind::kSenderHalf;
  SenderHalf half;

  static LeafMessage make_activation(Picoseconds time, std::uint32_t leaf, NicId source,
                                     std::uint32_t trigger_id) {
    return {time, leaf, Kind::kActivation, {.destination = source, .message = trigger_id}};
  }
  [[nodiscard]] NicId get_activation_source() const { return half.destination; }
  [[nodiscard]] std::uint32_t get_trigger_id() const { return half.message; }

  static LeafMessage make_intra_host_transfer(Picoseconds time, std::uint32_t leaf,
                                              NicId destination, std::uint32_t traffic_block,
                                              std::uint32_t receive_index) {
    return {
        time,
        leaf,
        Kind::kIntraHostTransfer,
        {.destination = destination, .incoming_index = receive_index, .message = traffic_block}};
  }
  [[nodiscard]] std::uint32_t get_traffic_block() const { return half.message; }
  [[nodiscard]] std::uint32_t get_receive_index() const { return half.incoming_index; }
};
static_assert(std::has_unique_object_representations_v<LeafMessage>);

}  // namespace spray::nic
