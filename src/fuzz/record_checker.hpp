#pragma once

#include <optional>
#include <string>

#include "fuzz/run_record.hpp"
#include "scenario/scenario.hpp"

namespace spray::fuzz {

// Checks the rows of a run against the promises, and returns the first violation:
//  - safety: every planned write has one row; a success follows placement and delivery; the
//  messages
//    of a connection are numbered, delivered and completed in order, with no gap;
//  - no error without a fault that justifies it;
//  - liveness: once the faults have stopped, every write completes in bounded time.
// Requires a scenario that writes every row.
std::optional<std::string> check_record(const Scenario& scenario, const RunRecord& record);

// What the checked runs exercised.
struct Coverage {
  std::uint64_t write_count = 0;
  std::uint64_t error_count = 0;
  std::uint64_t data_packet_count = 0;
  std::uint64_t retransmission_count = 0;

  void merge(const Coverage& other);
};

struct Verdict {
  std::optional<std::string> violation;
  Coverage coverage;
};

// Runs `scenario` and checks its record. A failed self-check or a stuck run is a violation too.
Verdict check_scenario(const Scenario& scenario);

}  // namespace spray::fuzz
