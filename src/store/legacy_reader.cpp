#include "store/legacy_reader.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/archive.hpp"
#include "base/error.hpp"
#include "scenario/quantity.hpp"
#include "scenario/writer.hpp"
#include "store/directory.hpp"
#include "store/legacy_rows.hpp"
#include "store/names.hpp"
#include "store/saved_scenario.hpp"

namespace spray::store {
namespace {

using nlohmann::json;

// From its heading on, as the run wrote it: an editor may have added carriage returns or a
// byte-order mark.
std::string read_scenario_text(const AnchoredPath& directory) {
  std::string text = read_regular_file(directory / kResolvedScenarioName);
  std::erase(text, '\r');
  return text.erase(0, text.find(kResolvedScenarioHeading));
}

// Whether `checksum` is that of the saved `scenario` without its last `omitted_count` faults, as
// this release writes it or as the files have it.
bool has_scenario_checksum(const AnchoredPath& directory, Scenario scenario,
                           std::size_t omitted_count, std::uint64_t checksum) {
  std::string text = read_scenario_text(directory);
  const std::vector<std::string> names = list_saved_scenario_files(text);
  if (const std::size_t index = text.find(kServedComment); index != std::string::npos) {
    text.erase(index, kServedComment.size());
  }
  for (std::size_t count = 0; count < omitted_count; ++count) {
    const std::size_t index = std::min(text.rfind("\n[[fault]]\n"), text.size());
    text.erase(index, text.find("\n[output]\n", index) - index);
    scenario.faults.pop_back();
  }
  for (std::size_t index = 1; index < names.size(); ++index) {
    text += read_regular_file(directory / names[index]);
  }
  return checksum == compute_fingerprint(text).checksum ||
         checksum == compute_scenario_checksum(scenario);
}

// The .cluster/record of 0.1.0 to 0.3.0, little-endian: u32 version 1, u64 build id, u64 XXH3 of
// the body, u64 size of the body. The body starts with u64 run id, u64 scenario checksum, u64 fault
// count and 80 bytes for each injected fault.
std::optional<Record> read_binary_record(const AnchoredPath& directory) {
  const std::string text = read_regular_file(directory / kClusterDirectoryName / kProgressName);
  try {
    std::uint32_t version = 0;
    std::uint64_t build_id = 0;
    std::uint64_t checksum = 0;
    std::string body;
    ArchiveReader{std::as_bytes(std::span(text))}(version, build_id, checksum, body);
    if (version != 1 || checksum != compute_fingerprint(body).checksum) {
      return std::nullopt;
    }
    Record record;
    std::uint64_t fault_count = 0;
    ArchiveReader archive(std::as_bytes(std::span(body)));
    archive(record.run_id, record.scenario_checksum, fault_count);
    while (record.injected_faults.size() < fault_count) {
      Fault& fault = record.injected_faults.emplace_back();
      archive(fault.target, fault.kind, fault.direction, fault.is_silent, fault.plane, fault.leaf,
              fault.spine, fault.nic, fault.host, fault.start, fault.end, fault.period,
              fault.down_time, fault.probability, fault.bits_per_second, fault.extra_delay);
    }
    return record;
  } catch (const RunError&) {
    return std::nullopt;
  }
}

// That of 0.1.0 or 0.2.0 has no checksum, and shows only some values of its scenario.
bool describes_scenario(const json& summary, const AnchoredPath& directory,
                        const Scenario& scenario) {
  const json& run = summary.at("run");
  if (run.contains("scenario_checksum")) {
    return has_scenario_checksum(directory, scenario, 0, parse_checksum(run["scenario_checksum"]));
  }
  return summary.at("seed") == scenario.seed &&
         summary.at("steps").size() == scenario.job.step_count &&
         summary.at("traffic").size() == scenario.traffic.size();
}

// Without scenario.toml, only a stored checksum identifies the scenario.
Record infer_record_without_scenario(const json& summary, std::optional<Record> record) {
  if (!summary.is_null() && summary.at("run").contains("scenario_checksum") &&
      (!record || summary.at("status") == "finished")) {
    record.emplace().scenario_checksum = parse_checksum(summary["run"]["scenario_checksum"]);
  }
  if (!record) {
    throw RunError("its scenario.toml or a list file is missing or damaged; pass --overwrite");
  }
  return *record;
}

Record infer_record_from_scenario(const AnchoredPath& directory, const json& summary,
                                  Scenario scenario, const std::optional<Record>& binary_record) {
  const bool is_finished = !summary.is_null() && summary.at("status") == "finished";
  const bool has_summary = !summary.is_null() && describes_scenario(summary, directory, scenario);
  Scenario initial_scenario = remove_injected_faults(
      scenario, binary_record ? std::span(binary_record->injected_faults) : std::span<Fault>());
  const bool has_binary_record =
      binary_record &&
      has_scenario_checksum(directory, scenario,
                            scenario.faults.size() - initial_scenario.faults.size(),
                            binary_record->scenario_checksum);
  if (is_finished && (!has_summary || (binary_record && !has_binary_record &&
                                       !summary["run"].contains("scenario_checksum")))) {
    throw RunError(
        "its run has finished with another scenario than scenario.toml and its list files. After "
        "an edit, undo it or pass --overwrite; after a restore, remove summary.json");
  }
  if (auto record = parse_injection_comment(read_scenario_text(directory), scenario)) {
    return *std::move(record);
  }
  Record record;
  if (has_binary_record) {
    record = *binary_record;
  } else {
    // Without evidence no fault is injected: a guess would restore one that the user has removed.
    const std::size_t count = scenario.faults.size();
    const std::optional<std::uint64_t> initial_count =
        parse_decimal(read_regular_file(directory / kClusterDirectoryName / "initial-faults"));
    const std::size_t injected_count = has_summary
                                           ? summary["run"].value("injected_faults", std::size_t{0})
                                           : count - std::min(initial_count.value_or(count), count);
    std::ranges::copy(std::span(scenario.faults).last(std::min(injected_count, count)),
                      std::back_inserter(record.injected_faults));
    initial_scenario = remove_injected_faults(std::move(scenario), record.injected_faults);
  }
  record.scenario_checksum = compute_scenario_checksum(initial_scenario);
  return record;
}

// 0.3.0 stored the files' sizes.
bool contradicts_summary(const AnchoredPath& directory, const std::string& name,
                         const json& summary) {
  const AnchoredPath path = directory / name;
  const json& run = summary.at("run");
  if (run.contains("csv_bytes")) {
    if (!run["csv_bytes"].contains(name)) {
      return false;
    }
    const std::uint64_t size = run["csv_bytes"][name];
    return run.contains("csv_checksums")
               ? !has_fingerprint(path, {size, parse_checksum(run["csv_checksums"].at(name))})
               : File(path, O_RDONLY).get_size() < size;
  }
  return name == kWritesName ? has_wrong_write_count(directory, summary)
                             : lacks_throughput_rows(directory, summary);
}

}  // namespace

bool predates_records(const json& summary) {
  return !summary.is_null() && summary["run"].is_object() &&
         !summary["run"].contains("csv_checksums") &&
         std::ranges::count(std::array{"0.1.0", "0.2.0", "0.3.0"},
                            summary["run"].value("version", "0.1.0")) != 0;
}

std::vector<std::string> infer_run_files(const AnchoredPath& directory, const json& summary) {
  const std::string text = read_scenario_text(directory);
  std::vector<std::string> names = list_saved_scenario_files(text);
  if (names.empty() && summary.is_null() && !read_binary_record(directory)) {
    return {};
  }
  names.insert(names.begin(), {kSummaryName, kReportName, kSuspectsName, kThroughputName});
  if (text.find("\nwrites = false\n") == std::string::npos) {
    names.insert(names.begin() + 1, kWritesName);
  }
  if (text.find("\nwatch_links = ") != std::string::npos ||
      text.find("\n[[output.watch_links]]") != std::string::npos) {
    names.insert(names.begin() + 1, kLinksName);
  }
  if (text.find("\npattern = \"graph\"\n") != std::string::npos) {
    names.insert(names.begin() + 1, kIterationsName);
    if (std::ranges::count(names, kWritesName) != 0) {
      names.insert(names.begin() + 1, kNodesName);
    }
  }
  return names;
}

Record infer_run_record(const AnchoredPath& directory, const json& summary) {
  std::optional<Scenario> scenario = load_saved_scenario(directory);
  Record record = scenario ? infer_record_from_scenario(directory, summary, std::move(*scenario),
                                                        read_binary_record(directory))
                           : infer_record_without_scenario(summary, read_binary_record(directory));
  record.is_served = has_served_comment(directory) ||
                     (!summary.is_null() && summary.at("run").value("served", false));
  return record;
}

bool check_inferred_rows(const AnchoredPath& directory, const json& summary) {
  for (const char* name : {kWritesName, kThroughputName, kNodesName}) {
    // Other runs have no such file, so one of that name is the user's.
    const bool is_output = name != std::string_view(kNodesName) ||
                           summary.at("run").value("csv_bytes", json()).contains(name);
    if (is_output && !read_regular_file(directory / name, 1).empty() &&
        contradicts_summary(directory, name, summary)) {
      throw_changed_result_error(name);
    }
  }
  return summary.at("run").contains("csv_checksums");
}

std::optional<Record> infer_sweep_record(const AnchoredPath& directory) {
  Record record;
  for (;; ++record.run_count) {
    const AnchoredPath path = directory / format_run_name(record.run_count);
    const std::optional<Record> run = decode_record(read_regular_file(path / kRunRecordName));
    if (run ? !run->is_sweep_run : read_scenario_text(path).empty()) {
      break;
    }
  }
  const bool has_table =
      read_regular_file(directory / kSweepTableName, 4096).find("p99_step_ns") != std::string::npos;
  if (record.run_count == 0 && !has_table && !has_entry(directory / kSweepRecordName)) {
    return std::nullopt;
  }
  return record;
}

}  // namespace spray::store
