#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "store/directory.hpp"

// `run.checksums` of summary.json covers that file, and the results that are written with it. So
// they are verified even if the record is damaged or missing, or is that of another run.
namespace spray::store {

// The value of `run.checksums`, for the other `files`. That of summary.json is a placeholder.
nlohmann::ordered_json make_checksums_json(std::span<const OutputFile> files);
// Replaces the placeholder in the complete text of summary.json.
void insert_summary_checksum(std::string& text);

enum class SummaryState : std::uint8_t { kIntact, kDamaged, kWithoutChecksum };

// `summary` is the parsed summary.json of `directory`, or null.
SummaryState verify_summary(const AnchoredPath& directory, const nlohmann::json& summary);

// Whether `summary` has a checksum of the file `name`, and whether that file has it.
bool has_listed_checksum(const nlohmann::json& summary, const std::string& name);
bool matches_listed_checksum(const AnchoredPath& directory, const nlohmann::json& summary,
                             const std::string& name);

}  // namespace spray::store
