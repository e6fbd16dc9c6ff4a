#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "scenario/scenario.hpp"
#include "store/fingerprint.hpp"

// The JSON file that identifies a run or a sweep, and the files that it wrote. Every later release
// reads it: add optional keys, and raise the version only if an earlier release must refuse it.
namespace spray::store {

inline constexpr std::uint32_t kRecordVersion = 2;  // 1 is the list of names that 0.3.0 wrote.

struct Record {
  // A run's covers its scenario without the injected faults; a sweep's covers its plan.
  std::uint64_t scenario_checksum = 0;
  // By name. A file is recorded before it is written, so during a replacement it has two versions.
  std::map<std::string, std::vector<Fingerprint>> files;

  // Of a run.
  std::uint64_t run_id = 0;
  std::vector<Fault> injected_faults;
  // Wall time in microseconds of a start without --resume, which discards earlier runs; else 0.
  std::uint64_t discard_time = 0;
  bool is_served = false;
  bool is_sweep_run = false;

  // Of a sweep. Indices are those of runs.
  std::string job_checksum;  // See SweepOptions. Empty for `spray sweep`, and before 0.5.0.
  std::size_t run_count = 0;
  std::set<std::size_t> tabulated_runs;  // The tables have their results.
  std::set<std::size_t> deferred_runs;   // A resume starts them last.
  bool is_overwriting = false;           // Runs of an earlier sweep may remain.

  bool operator==(const Record&) const = default;
};

std::string encode_record(const Record& record);
// Returns nothing if `text` is damaged or of version 1. Throws InputError for a later version.
std::optional<Record> decode_record(std::string_view text);

std::string encode_fault(const Fault& fault);
// Throws RunError if `text` is damaged.
Fault decode_fault(std::string_view text);

std::string format_checksum(std::uint64_t checksum);
// Throws std::logic_error unless `text` starts with a hexadecimal number.
std::uint64_t parse_checksum(const std::string& text);

}  // namespace spray::store
