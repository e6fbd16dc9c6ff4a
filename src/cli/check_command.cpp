#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "base/terminal.hpp"
#include "cli/local_run.hpp"
#include "cli/scenario_options.hpp"
#include "report/derived_metrics.hpp"
#include "scenario/graph/graph.hpp"
#include "scenario/quantity.hpp"
#include "scenario/writer.hpp"
#include "sim/engine/estimate.hpp"

namespace spray::cli {
namespace {

constexpr std::size_t kMaxListedFaultCount = 10;
constexpr std::uint64_t kMaxSwitchPortCount = 512;

using report::format_count;

std::string format_total(double count) {
  const double total = std::round(count);
  return total < 0x1p64 ? format_count(static_cast<std::uint64_t>(total))
                        : fmt::format("{}", total);
}

void print_row(std::string_view label, std::string_view value) {
  print_output("{:<14}{}\n", label, value);
}

struct SwitchTier {
  std::string_view name;
  std::uint64_t switch_count;  // In all planes.
  std::uint64_t port_count;    // Of each.
};

std::vector<SwitchTier> list_switch_tiers(const Topology& topology) {
  const FabricConfig& fabric = topology.get_config();
  const std::uint64_t plane_count = fabric.plane_count;
  std::vector<SwitchTier> tiers{{"leaves", plane_count * topology.get_leaf_count(),
                                 fabric.nics_per_leaf + fabric.spine_count},
                                {"spines", plane_count * fabric.pod_count * fabric.spine_count,
                                 topology.get_pod_leaf_count() + fabric.core_count}};
  if (fabric.has_pods()) {
    tiers.push_back(
        {"cores", plane_count * fabric.spine_count * fabric.core_count, fabric.pod_count});
  }
  return tiers;
}

void print_fabric(const Topology& topology) {
  const FabricConfig& fabric = topology.get_config();
  print_row("hosts", format_count(fabric.host_count));
  print_row("NICs", format_count(fabric.get_nic_count()));
  const auto format_tier_rate = [&](LinkTier tier) {
    return format_rate(fabric.get_rate(tier).get_bits_per_second());
  };
  const std::uint64_t spine_count = std::uint64_t{fabric.pod_count} * fabric.spine_count;
  const std::uint64_t core_count = std::uint64_t{fabric.spine_count} * fabric.core_count;
  print_row(
      "planes",
      fmt::format(
          "{}, each with {} leaves and {} spines, at {}{}", fabric.plane_count,
          topology.get_leaf_count(), spine_count, format_tier_rate(LinkTier::kNic),
          fabric.uplink_rate ? ", and uplinks at " + format_tier_rate(LinkTier::kUplink) : ""));
  if (fabric.has_pods()) {
    print_row("pods",
              fmt::format("{}, joined by {} cores in each plane, at {} over {}", fabric.pod_count,
                          format_count(core_count), format_tier_rate(LinkTier::kCore),
                          format_duration(fabric.get_delay(LinkTier::kCore))));
  }
  std::string switches;
  for (const auto& [name, count, port_count] : list_switch_tiers(topology)) {
    switches += fmt::format("{}{} {} of {} ports", switches.empty() ? "" : ", ",
                            format_count(count), name, format_count(port_count));
  }
  print_row("switches", switches);
  const std::uint64_t nic_link_count =
      std::uint64_t{fabric.get_nic_count()} * std::popcount(topology.get_location(0).plane_mask);
  const std::uint64_t switch_link_count =
      (std::uint64_t{topology.get_leaf_count()} * fabric.spine_count +
       core_count * fabric.pod_count) *
      fabric.plane_count;
  print_row("links", fmt::format("{} to NICs, and {} between switches with {} optical ports",
                                 format_count(nic_link_count), format_count(switch_link_count),
                                 format_count(2 * switch_link_count)));
  for (const auto& [name, count, port_count] : list_switch_tiers(topology)) {
    if (port_count > kMaxSwitchPortCount) {
      print_row("warning", fmt::format("the {} need {} ports, and a switch has at most {}", name,
                                       format_count(port_count), kMaxSwitchPortCount));
    }
  }
}

void print_load(const engine::Model& model) {
  const workload::TrafficLoad load = model.environment.plan.compute_run_load();
  print_row("steps", format_count(model.scenario.job.step_count));
  print_row("connections", "at most " + format_count(load.connection_count));
  print_row("writes", format_total(static_cast<double>(load.write_count)));
  print_row("payload", report::format_byte_count(load.payload_bytes));
  print_row("data packets", format_total(load.packet_count));
}

// Shows how each list was read, so that a shifted column or a wrong unit is noticed.
void print_lists(const std::vector<TrafficBlock>& blocks) {
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    const TrafficBlock& block = blocks[index];
    if (block.pattern == TrafficPattern::kList) {
      print_row(fmt::format("traffic {}", index),
                fmt::format("a list of {} writes, which starts with",
                            format_count(block.listed_writes.size())));
    }
    if (block.pattern == TrafficPattern::kGraph) {
      print_row(fmt::format("traffic {}", index),
                fmt::format("a graph of {} ranks, {} on each of hosts {}",
                            format_count(block.graph->get_rank_count()), block.ranks_per_host,
                            block.hosts.format_ranges()));
    }
    for (const ListedWrite& write : block.list_preview.rows) {
      print_row("",
                fmt::format("NIC {} to NIC {}: {} bytes {}", write.source, write.destination,
                            format_count(write.size),
                            write.start_trigger == kNoTrigger ? "at " + format_duration(write.start)
                                                              : "on a trigger"));
    }
  }
}

void print_faults(const std::vector<Fault>& faults) {
  print_row("faults", format_count(faults.size()));
  for (std::size_t index = 0; index < std::min(faults.size(), kMaxListedFaultCount); ++index) {
    print_row("", fmt::format("at {}: {}", format_duration(faults[index].start),
                              describe_fault(faults[index])));
  }
  if (faults.size() > kMaxListedFaultCount) {
    print_row("", "... (--print-scenario lists them all)");
  }
}

class CheckCommand : public Command {
 public:
  std::vector<Option> declare_options() override {
    return scenario_options_.declare_options(
        {{"--print-scenario", &prints_scenario_, "",
          "Print only the scenario, with every default and drawn fault"}});
  }

  ExitStatus execute() override {
    const engine::Model model(scenario_options_.load_scenario());
    if (prints_scenario_) {
      // With the heading, a saved copy would look like a run's file.
      print_output("{}", format_scenario(model.scenario).substr(kResolvedScenarioHeading.size()));
      return ExitStatus::kSuccess;
    }
    print_fabric(model.topology);
    print_load(model);
    print_lists(model.scenario.traffic);
    print_faults(model.scenario.faults);
    const std::uint32_t thread_count = scenario_options_.get_thread_count();
    const auto required_size =
        static_cast<double>(engine::estimate_memory_size(model, thread_count));
    const auto available_size = static_cast<double>(get_available_memory_size());
    print_row("memory", fmt::format("{} on {} threads; this machine has {}{}",
                                    report::format_byte_count(required_size), thread_count,
                                    required_size > available_size ? "only " : "",
                                    report::format_byte_count(available_size)));
    return ExitStatus::kSuccess;
  }

 private:
  ScenarioOptions scenario_options_;
  bool prints_scenario_ = false;
};

const CommandRegistration<CheckCommand> kCheckRegistration{
    {.name = "check",
     .summary = "Validate a scenario; print its sizes and a memory estimate",
     .examples = "spray check meridian.toml\n"
                 "spray check step.toml --seed 2 --print-scenario"}};

}  // namespace
}  // namespace spray::cli
