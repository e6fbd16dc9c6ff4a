#pragma once

#include "transport/scheduling/share_table.hpp"

namespace spray::transport {

// A connection's part of the Scheduler.
struct SchedulerEntry {
  enum class State : std::uint8_t {
    kIdle,     // Has nothing to send, or waits for an ACK.
    kQueued,   // Waits for its turn.
    kWaiting,  // Waits for a time.
  };

  std::uint32_t key = 0;  // The low bits of the virtual time of the turn that it last left.
  float backlog = 0;
  CompactNumber posted_size{};
  CompactNumber packet_size{};  // The mean of the latest turn, on the wire.
  [[no_unique_address]] ShareTable::Entry share;
  State state : 2 = State::kIdle;
  // The latest write is in a chain. `posted_size` is then that of the whole chain, and sets the
  // interval of the turns. `share` has only the backlog, so that a pause changes no other weight.
  bool is_chained : 1 = false;
  bool has_successor : 1 = false;
  bool is_far : 1 = false;  // Its latest write goes to another pod, and has no all-to-all hint.
};

}  // namespace spray::transport
