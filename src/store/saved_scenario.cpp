#include "store/saved_scenario.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "scenario/target_set.hpp"
#include "scenario/writer.hpp"

namespace spray::store {

bool has_served_comment(const AnchoredPath& directory) {
  const std::string_view comment = kServedComment.substr(0, kServedComment.size() - 1);  // Or CRLF.
  return read_regular_file(directory / kResolvedScenarioName).find(comment) != std::string::npos;
}

std::string format_injection_comment(const Record& record) {
  return fmt::format("# Unfinished run {} of scenario {}: the last {} faults are injected.\n",
                     format_checksum(record.run_id), format_checksum(record.scenario_checksum),
                     record.injected_faults.size());
}

std::optional<Record> parse_injection_comment(const std::string& text, const Scenario& scenario) {
  std::istringstream stream(
      text.substr(std::min(text.find("# Unfinished run "), text.size()), 100));
  Record record;
  std::string word;
  std::size_t count = 0;
  if (!(stream >> word >> word >> word >> std::hex >> record.run_id >> word >> word >>
        record.scenario_checksum >> word >> word >> word >> std::dec >> count) ||
      count > scenario.faults.size()) {
    return std::nullopt;
  }
  const std::span faults = std::span(scenario.faults).last(count);
  record.injected_faults.assign(faults.begin(), faults.end());
  if (compute_scenario_checksum(remove_injected_faults(scenario, faults)) !=
      record.scenario_checksum) {
    return std::nullopt;
  }
  return record;
}

std::uint64_t compute_scenario_checksum(const Scenario& scenario) {
  Hasher hasher;
  for (const ScenarioFile& file : format_scenario_files(scenario)) {
    hasher.add_text(file.contents);
  }
  for (const Fault& fault : scenario.control_faults) {
    hasher.add_text(encode_fault(fault));
  }
  return hasher.get_fingerprint().checksum;
}

std::string compute_job_checksum(std::span<const StreamedScenario> scenarios) {
  Hasher hasher;
  const auto add_fault = [&](const Fault& fault, std::uint32_t lane_count) {
    hasher.add_text(fmt::format("{} {}\n", encode_fault(fault), lane_count));
  };
  for (const auto& [scenario, fault_classes, duration] : scenarios) {
    hasher.add_text(fmt::format("{} {}\n", compute_scenario_checksum(scenario), duration.count()));
    for (const FaultClass& fault_class : fault_classes) {
      hasher.add_text(fmt::format("{} {}\n", fault_class.table, fault_class.name));
      for (const Incident& incident : fault_class.incidents) {
        add_fault(incident.fault, incident.lane_count);
      }
      if (fault_class.process) {
        const auto& [prototype, targets, rate_per_hour, repair_time, end_time] =
            fault_class.process->get_parameters();
        // The targets are a product of ranges, which their first and last determine.
        for (const std::uint64_t index : {std::uint64_t{0}, targets->get_size() - 1}) {
          Fault fault = prototype;
          const std::uint32_t lane_count = targets->assign_target(index, fault);
          add_fault(fault, lane_count);
        }
        hasher.add_text(fmt::format("{} {} {} {} {}\n", targets->get_size(), rate_per_hour,
                                    repair_time.min.count(), repair_time.max.count(),
                                    end_time.count()));
      }
    }
  }
  return format_checksum(hasher.get_fingerprint().checksum);
}

std::optional<Scenario> load_saved_scenario(const AnchoredPath& directory) {
  // The name of `directory` may be another run's by now.
  const std::filesystem::path anchor_path =
      fmt::format("/proc/self/fd/{}", directory.get_anchor_descriptor());
  const std::filesystem::path path =
      has_entry(anchor_path) ? anchor_path / directory.get_relative_path() : directory.get_path();
  const std::string text = read_regular_file(directory / kResolvedScenarioName);
  // Without its last table the file is truncated, although the remainder may parse.
  if (text.find("[output]") == std::string::npos) {
    return std::nullopt;
  }
  try {
    return parse_scenario(text, {}, path / kResolvedScenarioName);
  } catch (const InputError&) {
    return std::nullopt;
  }
}

Scenario remove_injected_faults(Scenario scenario, std::span<const Fault> injected_faults) {
  std::vector<Fault>& faults = scenario.faults;
  std::size_t count = std::min(faults.size(), injected_faults.size());
  while (!std::ranges::equal(std::span(faults).last(count), injected_faults.first(count))) {
    --count;
  }
  faults.resize(faults.size() - count);
  return scenario;
}

}  // namespace spray::store
