#include "store/run_files.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>
#include <string_view>

#include "base/error.hpp"
#include "base/files.hpp"
#include "scenario/parser.hpp"
#include "scenario/writer.hpp"
#include "store/manifest.hpp"

namespace spray::report {
namespace {

struct FileSignature {
  std::string_view name;
  std::string_view text;
};

// Every release has written these. A copy of a list file has none: it looks like the original.
constexpr std::array kSignatures{
    FileSignature{kSummaryName, R"({"format_version")"},
    FileSignature{kReportName, "<title>spray report</title>"},
    FileSignature{kSuspectsName, "target,plane,leaf,spine,nic,symptom"},
    FileSignature{kWritesName, "step,src,dst,connection,message,bytes,posted_ns"},
    FileSignature{kThroughputName, "time_ns,nic,bytes"},
    FileSignature{kResolvedScenarioName, kResolvedScenarioHeading}};

constexpr std::string_view kServedComment =
    "# Run by spray serve: the results also depend on the clients' writes.\n";

std::vector<std::string> list_result_names(bool has_write_rows) {
  std::vector<std::string> names{kSummaryName, kReportName, kSuspectsName, kThroughputName};
  if (has_write_rows) {
    names.emplace_back(kWritesName);
  }
  return names;
}

// As the run wrote it, if an editor or a checkout has added carriage returns or a byte-order mark.
std::string read_saved_scenario(const AnchoredPath& directory) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  std::string text = read_regular_file(directory / kResolvedScenarioName);
  std::erase(text, '\r');
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

// For a directory without a manifest. The heading of scenario.toml alone proves no run: users copy
// that file to start a scenario of their own.
std::vector<std::string> infer_output_names(const AnchoredPath& directory, bool is_sweep_run) {
  if (!is_sweep_run && !has_output_signature(directory, kThroughputName) &&
      !has_output_signature(directory, kSummaryName) &&
      !has_entry(directory / kClusterDirectoryName / kRecordName) &&
      !has_entry(directory / kControlDirectoryName)) {
    return {};
  }
  const std::string text = read_saved_scenario(directory);
  std::vector<std::string> names = list_saved_scenario_files(text);
  if (!names.empty()) {
    std::ranges::move(list_result_names(text.find("\nwrites = false\n") == std::string::npos),
                      std::back_inserter(names));
  }
  return names;
}

// Whether summary.json shows that a run wrote scenario.toml and its list files as they are, or is
// that of a release that writes no manifest. Either holds whichever run the manifest describes.
bool has_summary_of_saved_scenario(const AnchoredPath& directory) {
  const auto summary = nlohmann::json::parse(read_regular_file(directory / kSummaryName), nullptr,
                                             /*allow_exceptions=*/false);
  return summary.contains("run") &&
         (!summary["run"].contains("scenario_checksum") ||
          summary["run"]["scenario_checksum"] ==
              fmt::format("{:016x}", compute_saved_scenario_checksum(directory)));
}

// `rm DIR/*` leaves the manifest, and a restore or an earlier release may then add another run.
void add_unlisted_names(const AnchoredPath& directory, std::vector<std::string>& names) {
  std::vector<std::string> unlisted_names = infer_output_names(directory, /*is_sweep_run=*/false);
  std::erase_if(unlisted_names,
                [&](const std::string& name) { return contains_name(names, name); });
  if (!unlisted_names.empty() && has_summary_of_saved_scenario(directory)) {
    std::ranges::move(unlisted_names, std::back_inserter(names));
  }
}

// Also of a temporary file of replace_private_file.
bool is_coordinator_file_name(std::string_view name) {
  return std::ranges::any_of(
      std::array<std::string_view, 6>{kRecordName, kInitialFaultsName, kLocationName, kContactName,
                                      kStatusName, kOwnerMarkerName},
      [name](std::string_view file_name) {
        return name == file_name || (name.starts_with(file_name) && name.ends_with(".tmp"));
      });
}

// A checkpoint image, its temporary file or a spooled result: hexadecimal ids and an extension.
bool is_state_file_name(std::string_view name) {
  const std::size_t stem_size = name.find_first_not_of("0123456789abcdef-");
  if (stem_size == 0 || stem_size == std::string_view::npos) {
    return false;
  }
  const std::string_view extension = name.substr(stem_size);
  return extension == ".leaf" || extension == ".chunk" ||
         (extension.starts_with(".leaf.") && extension.ends_with(".tmp"));
}

// A record and a contact file of 0.1.0 or 0.2.0 start with version 1 as a 32-bit integer.
bool has_version_prefix(const AnchoredPath& path) {
  constexpr std::string_view kPrefix{"\1\0\0\0", 4};
  return read_regular_file(path, kPrefix.size()) == kPrefix;
}

}  // namespace

std::vector<std::string> list_output_names(const Scenario& scenario) {
  std::vector<std::string> names = list_result_names(scenario.output.write_share != 0.0);
  std::ranges::move(list_saved_scenario_files(format_scenario(scenario)),
                    std::back_inserter(names));
  return names;
}

void insert_served_comment(std::string& text) {
  text.insert(kResolvedScenarioHeading.size(), kServedComment);
}

std::optional<bool> has_served_comment(const AnchoredPath& directory) {
  const std::string text = read_saved_scenario(directory);
  if (text.find(kResolvedScenarioHeading) == std::string::npos) {
    return std::nullopt;
  }
  return text.find(kServedComment) != std::string::npos;
}

Scenario load_saved_scenario(const AnchoredPath& directory) {
  const std::filesystem::path anchor_path =
      fmt::format("/proc/self/fd/{}", directory.get_anchor_descriptor());
  if (!has_entry(anchor_path)) {  // `directory` has no anchor.
    return load_scenario((directory / kResolvedScenarioName).get_path());
  }
  const std::string prefix = anchor_path / directory.get_relative_path() / "";
  try {
    return load_scenario(prefix + kResolvedScenarioName);
  } catch (const InputError& error) {
    const std::string name = directory.get_path() / "";
    std::string message = error.what();
    for (std::size_t index = message.find(prefix); index != std::string::npos;
         index = message.find(prefix, index + name.size())) {
      message.replace(index, prefix.size(), name);
    }
    throw InputError(message);
  }
}

std::uint64_t compute_scenario_checksum(const Scenario& scenario) {
  std::string text;
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    text += file.contents;
  }
  return XXH3_64bits(text.data(), text.size());
}

std::uint64_t compute_saved_scenario_checksum(const AnchoredPath& directory,
                                              std::size_t omitted_fault_count) {
  std::string text;
  for (const std::string& name : list_saved_scenario_files(read_saved_scenario(directory))) {
    text += read_regular_file(directory / name);
  }
  if (const std::size_t index = text.find(kServedComment); index != std::string::npos) {
    text.erase(index, kServedComment.size());
  }
  const std::size_t end_index = text.find("\n[output]\n");
  std::string_view tables = std::string_view(text).substr(0, end_index);
  for (std::size_t count = 0; count < omitted_fault_count; ++count) {
    tables = tables.substr(0, tables.rfind("\n[[fault]]\n"));
  }
  text.erase(tables.size(), end_index - tables.size());
  return XXH3_64bits(text.data(), text.size());
}

bool has_output_signature(const AnchoredPath& directory, const std::string& name) {
  const auto* const signature = std::ranges::find(kSignatures, name, &FileSignature::name);
  return has_signature(directory / name, signature == kSignatures.end() ? "" : signature->text);
}

bool has_sweep_table(const AnchoredPath& directory) {
  return has_signature(directory / kSweepTableName, kSweepTableSignature);
}

std::vector<std::string> find_run_files(const AnchoredPath& directory, bool is_sweep_run) {
  const std::optional<Manifest> manifest = read_manifest(directory / kRunManifestName);
  // `rm DIR/*` leaves the manifest, which then describes nothing.
  if (manifest && !has_output_signature(directory, kResolvedScenarioName) &&
      !has_entry(get_partial_path(directory / kResolvedScenarioName))) {
    return {};
  }
  std::vector<std::string> names =
      manifest ? manifest->names : infer_output_names(directory, is_sweep_run);
  if (manifest) {
    add_unlisted_names(directory, names);
  }
  std::erase_if(names,
                [&](const std::string& name) { return !has_output_signature(directory, name); });
  return names;
}

void remove_released_partial_files(const AnchoredPath& directory) {
  if (has_entry(directory / kRunManifestName)) {
    return;
  }
  for (const auto& [name, text] : kSignatures) {
    if (name != kWritesName && name != kThroughputName) {  // Those were written in place.
      remove_released_partial_file(directory / name, text);
    }
  }
}

bool has_coordinator_directory(const AnchoredPath& directory) {
  const AnchoredPath path = directory / kClusterDirectoryName;
  const std::vector<std::string> names = list_directory(path);
  return get_entry_type(path) == EntryType::kDirectory &&
         (contains_name(names, kRecordName) || contains_name(names, kContactName) ||
          contains_name(names, kStatusName) || contains_name(names, kOwnerMarkerName) ||
          std::ranges::all_of(names, [](const std::string& name) {
            return is_coordinator_file_name(name) || name == kStateDirectoryName;
          }));
}

bool has_unused_coordinator_directory(const AnchoredPath& directory) {
  std::vector<std::string> names = list_directory(directory / kClusterDirectoryName);
  return std::erase(names, kOwnerMarkerName) != 0 &&
         std::ranges::none_of(names, [](const std::string& name) {
           return is_coordinator_file_name(name) || name == kStateDirectoryName;
         });
}

void mark_coordinator_directory(const AnchoredPath& directory) {
  if (const AnchoredPath path = directory / kClusterDirectoryName / kOwnerMarkerName;
      !has_entry(path)) {
    replace_private_file(path, std::span<const std::byte>());
  }
}

bool has_run_record_signature(const AnchoredPath& directory) {
  const AnchoredPath path = directory / kClusterDirectoryName;
  return get_entry_type(path) == EntryType::kDirectory && has_version_prefix(path / kRecordName);
}

bool has_sweep_coordinator_signature(const AnchoredPath& directory) {
  const AnchoredPath path = directory / kClusterDirectoryName;
  if (get_entry_type(path) != EntryType::kDirectory || has_entry(path / kRecordName)) {
    return false;
  }
  const std::string status = read_regular_file(path / kStatusName);
  return has_version_prefix(path / kContactName) ||
         (status.starts_with("state: ") && status.find(" s\nruns: ") != std::string::npos);
}

void check_coordinator_write_access(const AnchoredPath& directory) {
  if (has_coordinator_directory(directory)) {
    require_write_access(directory / kClusterDirectoryName);
    require_write_access(directory / kClusterDirectoryName / kStateDirectoryName);
  }
}

void remove_local_images(const AnchoredPath& directory, std::span<const std::uint64_t> run_ids) {
  const AnchoredPath path = directory / kClusterDirectoryName / kStateDirectoryName;
  const bool is_private =
      get_entry_type(directory / kClusterDirectoryName) == EntryType::kDirectory &&
      get_entry_type(path) == EntryType::kDirectory;
  std::set<std::string> id_prefixes;
  for (const std::uint64_t run_id : run_ids) {
    id_prefixes.insert(fmt::format("{:016x}", run_id));
  }
  for (const std::string& name : list_directory(path)) {
    if (is_state_file_name(name) &&
        (is_private || id_prefixes.contains(name.substr(0, name.find('-'))))) {
      remove_entry(path / name);
    }
  }
  if (is_private) {
    remove_entry(path);
  }
}

void remove_coordinator_files(const AnchoredPath& directory) {
  if (!has_coordinator_directory(directory)) {
    return;
  }
  const AnchoredPath path = directory / kClusterDirectoryName;
  remove_local_images(directory);
  std::vector<std::string> names = list_directory(path);
  const std::size_t user_file_count =
      std::erase_if(names, [](const std::string& name) { return !is_coordinator_file_name(name); });
  if (user_file_count != 0) {
    std::erase(names, kOwnerMarkerName);
    mark_coordinator_directory(directory);
  }
  remove_entries(path, names);
  remove_entries(directory, {{kClusterDirectoryName}});
}

}  // namespace spray::report
