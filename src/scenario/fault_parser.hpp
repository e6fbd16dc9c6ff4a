#pragma once

#include <cstdint>
#include <vector>

#include "base/topology.hpp"
#include "scenario/scenario.hpp"
#include "scenario/table_reader.hpp"

namespace spray {

// Resolves fault tables into faults on one target each, to follow those that `scenario` has. Each
// table has its own stream of draws, so editing one leaves the other tables' faults unchanged.
class FaultParser {
 public:
  // Both arguments must outlive the parser.
  FaultParser(const Scenario& scenario, const Topology& topology)
      : scenario_(&scenario), topology_(&topology), fault_table_index_(scenario.faults.size()) {}

  // A [[fault]] table: `count` distinct targets.
  void add_fault(const ValueReader& value);

  // A [[fault_process]] table: an independent Poisson process on each matching target.
  void add_process(const ValueReader& value);

  [[nodiscard]] const std::vector<Fault>& get_faults() const { return faults_; }

 private:
  void check_capacity(const TableReader& table, std::string_view key) const;

  const Scenario* scenario_;
  const Topology* topology_;
  std::uint64_t fault_table_index_;
  std::uint64_t process_table_index_ = 0;
  std::vector<Fault> faults_;
};

}  // namespace spray
