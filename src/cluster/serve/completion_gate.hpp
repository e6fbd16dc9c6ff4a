#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "sim/nic/client_messages.hpp"

namespace spray::serve {

// The simulated receiver acknowledges a packet before its bytes have reached the client's process.
// A gate holds the completions of the writes to one client until that client has confirmed the
// placements, so that a success always means bytes in its memory.
class CompletionGate {
 public:
  struct Entry {
    nic::ClientId sender;
    NicId sender_nic;
    nic::ClientCompletion completion;
    bool is_flushed = false;  // By the sender's NIC. A conversion of the status leaves this.
    nic::ClientCompletedWrite write{};
    bool hides_failure = false;  // The gate has turned the NIC's failure into a success.
  };

  // Takes an output for the receiver that needs confirmation, also after close_gate.
  void record_output(const nic::ClientOutput& output);
  // These throw RunError if the confirmations would exceed the outputs. A count can overtake the
  // single confirmations that it includes, or follow them.
  void record_confirmation() { record_confirmation_count(++single_confirmation_count_); }
  void record_confirmation_count(std::uint64_t count);
  // The receiver confirms nothing more: an unconfirmed completion becomes a timeout. Its NIC may
  // also repeat no lost acknowledgement, so a later failure of a confirmed write becomes a success.
  void close_gate() { is_closed_ = true; }
  // After close_gate, if further outputs go unrecorded: only a confirmed delivery proves a success.
  void end_recording() { is_recording_ = false; }

  // Requires that every output of the completion's round and of earlier rounds is recorded.
  void add_completion(Entry entry);
  // In the order in which they were added.
  [[nodiscard]] std::vector<Entry> take_released_entries();
  // At a rollback. The receiver will never get the last `unsent_output_count` recorded outputs.
  void discard_completions(std::uint64_t unsent_output_count);

  [[nodiscard]] std::size_t count_pending_sources() const { return pending_deliveries_.size(); }

 private:
  struct HeldEntry {
    Entry entry;
    std::uint64_t required_count;
  };

  // The deliveries of a source's latest incarnation whose writes have no completion yet.
  struct PendingDeliveries {
    std::uint32_t incarnation = 0;
    std::deque<std::uint64_t> required_counts;  // Up to the output of each. Never empty.
  };

  // Returns how many outputs the receiver must confirm before `entry` is released, and turns its
  // failure into a success if a closed gate has a confirmed delivery for it.
  std::uint64_t resolve_entry(Entry& entry);

  std::uint64_t output_count_ = 0;
  std::uint64_t confirmed_count_ = 0;
  std::uint64_t single_confirmation_count_ = 0;
  std::map<NicId, std::uint64_t> required_counts_;         // By source: up to its latest output.
  std::map<NicId, PendingDeliveries> pending_deliveries_;  // By source.
  std::deque<HeldEntry> held_entries_;
  bool is_closed_ = false;
  bool is_recording_ = true;
};

}  // namespace spray::serve
