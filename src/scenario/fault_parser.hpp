#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/topology.hpp"
#include "scenario/fault_source.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// Resolves fault tables into faults on one target each, to follow those that `scenario` has. Each
// table has its own stream of draws, so editing one leaves the other tables' faults unchanged.
class FaultParser {
 public:
  // The references must outlive the parser. With a `streamed_duration`, it draws no process, and
  // that duration is the default of `until`.
  FaultParser(const Scenario& scenario, const Topology& topology,
              std::optional<Picoseconds> streamed_duration = std::nullopt)
      : scenario_(&scenario),
        topology_(&topology),
        streamed_duration_(streamed_duration),
        fault_table_index_(scenario.faults.size()) {}

  // A [[fault]] table: `count` distinct targets.
  void add_fault(const ValueReader& value);

  // A [[fault_process]] table: an independent Poisson process on each matching target.
  void add_process(const ValueReader& value);

  [[nodiscard]] const std::vector<Fault>& get_faults() const { return faults_; }
  // One for each table, in the order of the calls.
  [[nodiscard]] const std::vector<FaultClass>& get_classes() const { return classes_; }

 private:
  // Blames `key` if the limit of faults is exceeded.
  void add_incident(const Incident& incident, const TableReader& table, std::string_view key);

  const Scenario* scenario_;
  const Topology* topology_;
  std::optional<Picoseconds> streamed_duration_;
  std::uint64_t fault_table_index_;
  std::uint64_t process_table_index_ = 0;
  double streamed_incident_count_ = 0.0;
  std::vector<Fault> faults_;
  std::vector<FaultClass> classes_;
};

}  // namespace spray
