#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <unordered_set>
#include <vector>

#include "sim/fabric/trace.hpp"

namespace spray::report {

struct TraceSelection {
  NicId source = 0;
  NicId destination = 0;
  Picoseconds start_time{0};
  Picoseconds end_time = kNever;
};

// The packets of one connection, as a file in the Trace Event Format, which Perfetto opens.
class PacketTrace {
 public:
  // About 0.5 GB of text, which is near the most that a browser loads.
  static constexpr std::size_t kMaxEventCount = 2'000'000;

  explicit PacketTrace(const TraceSelection& selection) : selection_(selection) {}

  // Takes the events between the two NICs in any order, and keeps those of the selection.
  void add_event(const fabric::HopEvent& event);

  [[nodiscard]] std::size_t get_event_count() const { return events_.size(); }
  // Whether events beyond kMaxEventCount were discarded.
  [[nodiscard]] bool has_overflowed() const { return has_overflowed_; }

  // The result does not depend on the order of add_event calls.
  [[nodiscard]] std::string format_json();

 private:
  TraceSelection selection_;
  std::vector<fabric::HopEvent> events_;
  std::vector<fabric::HopEvent> discards_;             // The events with HopOutcome::kDiscarded.
  std::unordered_set<std::uint64_t> earlier_packets_;  // Data sent before the selection's start.
  bool has_overflowed_ = false;
};

}  // namespace spray::report
