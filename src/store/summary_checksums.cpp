#include "store/summary_checksums.hpp"

#include <fcntl.h>

#include <nlohmann/json.hpp>

#include "store/names.hpp"

namespace spray::store {
namespace {

// Replaces the last occurrence of `old_value`. Returns false if there is none.
bool replace_value(std::string& text, const std::string& old_value, const std::string& new_value) {
  const std::size_t index = text.rfind('"' + old_value + '"');
  if (index != std::string::npos) {
    text.replace(index + 1, old_value.size(), new_value);
  }
  return index != std::string::npos;
}

std::string compute_text_checksum(std::string_view text) {
  return format_checksum(compute_fingerprint(text).checksum);
}

}  // namespace

nlohmann::ordered_json make_checksums_json(std::span<const OutputFile> files) {
  nlohmann::ordered_json checksums;
  for (const OutputFile& file : files) {
    checksums[file.name] = compute_text_checksum(file.contents);
  }
  checksums[kSummaryName] = format_checksum(0);
  return checksums;
}

void insert_summary_checksum(std::string& text) {
  replace_value(text, format_checksum(0), compute_text_checksum(text));
}

SummaryState verify_summary(const AnchoredPath& directory, const nlohmann::json& summary) {
  if (!has_listed_checksum(summary, kSummaryName)) {
    return SummaryState::kWithoutChecksum;
  }
  const std::string checksum = summary["run"]["checksums"][kSummaryName];
  std::string text = read_regular_file(directory / kSummaryName);
  return replace_value(text, checksum, format_checksum(0)) &&
                 compute_text_checksum(text) == checksum
             ? SummaryState::kIntact
             : SummaryState::kDamaged;
}

bool has_listed_checksum(const nlohmann::json& summary, const std::string& name) {
  return summary.contains(nlohmann::json::json_pointer("/run/checksums") / name);
}

bool matches_listed_checksum(const AnchoredPath& directory, const nlohmann::json& summary,
                             const std::string& name) {
  return has_fingerprint(directory / name, {File(directory / name, O_RDONLY).get_size(),
                                            parse_checksum(summary["run"]["checksums"][name])});
}

}  // namespace spray::store
