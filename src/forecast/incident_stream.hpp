#pragma once

#include <cstdint>
#include <queue>
#include <span>
#include <vector>

#include "scenario/fault_source.hpp"

namespace spray::forecast {

struct ClassifiedIncident : Incident {
  std::uint32_t fault_class = 0;
  std::uint64_t id = 0;  // Its position in the stream.
};

// The incidents of all classes in the order of their start times, in memory that does not grow with
// their number.
class IncidentStream {
 public:
  // `classes` must outlive the stream.
  explicit IncidentStream(std::span<const FaultClass> classes);

  // kNever at the end.
  [[nodiscard]] Picoseconds get_next_start() const {
    return queue_.empty() ? kNever : queue_.top().first;
  }
  ClassifiedIncident pop_incident();

 private:
  struct Source {
    std::span<const Incident> incidents;
    std::optional<FaultProcess> process;
    Incident next_incident{};
  };
  using Entry = std::pair<Picoseconds, std::uint32_t>;  // A class's next start, and the class.

  void advance_source(std::uint32_t fault_class);

  std::vector<Source> sources_;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  std::uint64_t popped_count_ = 0;
};

}  // namespace spray::forecast
