#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "report/run_summary.hpp"
#include "store/record.hpp"

namespace spray::report {

using Json = nlohmann::ordered_json;

// By metrics::PortTier.
inline constexpr std::array kTierNames{"leaf_uplink", "spine", "leaf_downlink", "spine_uplink",
                                       "core"};

// The contents of summary.json. Its last key, `run`, is appended afterwards, since the formatting
// of many steps can be the peak of the run's memory.
std::string format_summary_json(const RunSummary& summary);
void append_run_json(std::string& summary_text, const RunCost& cost,
                     std::uint64_t scenario_checksum,
                     const std::map<std::string, store::Fingerprint>& row_files,
                     std::span<const store::OutputFile> other_files);

// Its parts, which the report shares. The totals are the keys whose size is bounded, without `run`.
Json make_totals_json(const RunSummary& summary);
Json make_step_json(const StepResult& step);
Json make_block_json(const RunSummary& summary, std::uint32_t block_index);
Json make_fault_json(const RunSummary& summary, std::uint32_t fault_index);

// Whole nanoseconds, rounded down; null for a time that was not measured or never came.
Json make_time_json(std::optional<Picoseconds> time);

}  // namespace spray::report
