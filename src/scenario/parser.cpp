#include "scenario/parser.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "scenario/fault_parser.hpp"
#include "scenario/hardware_parser.hpp"
#include "scenario/limits.hpp"
#include "scenario/output_parser.hpp"
#include "scenario/quantity.hpp"
#include "scenario/table_reader.hpp"
#include "scenario/text.hpp"
#include "scenario/traffic_parser.hpp"
#include "scenario/transport_parser.hpp"
#include "scenario/writer.hpp"

namespace spray {
namespace {

using namespace std::chrono_literals;

constexpr auto kTopLevelKeys = make_names("version", "seed", "fabric", "hardware", "transport",
                                          "job", "traffic", "fault", "fault_process", "output");
constexpr auto kBlockKeys = make_names("traffic", "fault", "fault_process");

void parse_topology(const TableReader& table, FabricConfig& config) {
  table.read_integer("nics_per_host", config.nics_per_host, 1, kMaxNicsPerHost);
  config.host_count =
      table.require_value("hosts").read_integer(1, kMaxNicCount / config.nics_per_host);
  table.read_integer("planes", config.plane_count, 1, kMaxPlaneCount);
  table.read_enum("nic_ports", config.nic_ports);
  table.read_enum("cabling", config.cabling);
  table.read_integer("nics_per_leaf", config.nics_per_leaf, 1, kMaxNicsPerLeaf);
  config.spine_count = config.nics_per_leaf;
  table.read_integer("spines", config.spine_count, 1, kMaxSpineCount);
}

void parse_queues(const TableReader& table, std::uint32_t mtu, FabricConfig& config) {
  table.read_size("port_buffer", config.port_buffer_size, 0, kMaxBufferSize);
  if (config.port_buffer_size < mtu + kHeaderSize) {
    table.throw_error("port_buffer", fmt::format("must hold one packet of {} bytes (mtu + {})",
                                                 mtu + kHeaderSize, kHeaderSize));
  }
  config.control_buffer_size = config.port_buffer_size;
  table.read_size("control_buffer", config.control_buffer_size, kHeaderSize, kMaxBufferSize);
  if (const auto ecn = table.find_value("ecn")) {
    const auto [low, high] = ecn->read_bounds();
    config.ecn_min_share = low.read_number(0.0, 1.0);
    config.ecn_max_share = high.read_number(config.ecn_min_share, 1.0);
  }
  if (const auto probability = table.find_value("ecn_probability")) {
    config.ecn_probability = probability->read_number(0.0, 1.0);
  }
  table.read_boolean("trimming", config.trimming);
}

// Unset if it equals `lower_rate`, its default.
std::optional<LinkRate> parse_tier_rate(const TableReader& table, std::string_view key,
                                        LinkRate lower_rate) {
  const auto value = table.find_value(key);
  const LinkRate rate = value ? LinkRate{value->read_rate(kMinLinkRate, kMaxLinkRate)} : lower_rate;
  return rate == lower_rate ? std::nullopt : std::optional(rate);
}

// With one pod the keys of the cores have no effect, so that a sweep can include that case.
void parse_pods(const TableReader& table, FabricConfig& config) {
  table.read_integer("pods", config.pod_count, 1, kMaxCorePortCount);
  FabricConfig cores = config;
  table.read_integer("cores", cores.core_count, config.has_pods() ? 1 : 0, kMaxCorePortCount);
  cores.core_link_rate =
      parse_tier_rate(table, "core_link_rate", config.get_rate(LinkTier::kUplink));
  Picoseconds delay = config.link_delay;
  table.read_duration("core_link_delay", delay, 1ns, kMaxHopDelay);
  cores.core_link_delay = delay == config.link_delay ? std::nullopt : std::optional(delay);
  if (!config.has_pods()) {
    return;
  }
  if (config.host_count % config.pod_count != 0) {
    table.throw_error("pods", fmt::format("must divide hosts = {}", config.host_count));
  }
  if (cores.core_count == 0) {
    table.throw_error("pods", R"(requires "cores", the core switches for each plane and spine)");
  }
  const std::uint32_t leaf_count = Topology(config).get_leaf_count();
  const std::uint32_t max_core_count =
      kMaxCorePortCount / config.pod_count / ((config.spine_count + leaf_count - 1) / leaf_count);
  if (cores.core_count > max_core_count) {
    table.throw_error(
        "cores", fmt::format("at most {} with {} pods, {} leaves and {} spines", max_core_count,
                             config.pod_count, leaf_count, config.spine_count));
  }
  config = cores;
}

FabricConfig parse_fabric(const ValueReader& value, std::uint32_t mtu) {
  const TableReader table(
      value, make_names("hosts", "nics_per_host", "planes", "nic_ports", "cabling", "nics_per_leaf",
                        "spines", "link_rate", "link_delay", "switch_latency", "port_buffer",
                        "control_buffer", "ecn", "ecn_probability", "trimming", "signal_delay",
                        "uplink_rate", "pods", "cores", "core_link_rate", "core_link_delay"));
  FabricConfig config;
  parse_topology(table, config);
  if (const auto rate = table.find_value("link_rate")) {
    config.link_rate = LinkRate{rate->read_rate(kMinLinkRate, kMaxLinkRate)};
  }
  table.read_duration("link_delay", config.link_delay, 1ns, kMaxHopDelay);
  table.read_duration("switch_latency", config.switch_latency, 0ns, kMaxHopDelay);
  table.read_duration("signal_delay", config.signal_delay, 0ns, kMaxDelay);
  parse_queues(table, mtu, config);
  config.uplink_rate = parse_tier_rate(table, "uplink_rate", config.link_rate);
  parse_pods(table, config);
  return config;
}

JobConfig parse_job(const ValueReader& value) {
  const TableReader table(
      value, make_names("steps", "step_period", "payload", "compute_time", "start_time",
                        "first_step", "restart_time", "checkpoint_period"));
  JobConfig config;
  table.read_integer("steps", config.step_count, 1, kMaxRepeatCount);
  table.read_duration("step_period", config.step_period, 0ns, kMaxRunTime / config.step_count);
  if (const auto compute_time = table.find_value("compute_time")) {
    if (table.find_value("step_period")) {
      compute_time->throw_error("excludes step_period; remove one of them");
    }
    config.compute_time = compute_time->read_duration(0ns, kMaxRunTime / config.step_count);
    config.step_period = 0ns;
  }
  table.read_enum("payload", config.payload);
  table.read_duration("start_time", config.start_time, 0ns, kMaxRunTime);
  if (const auto first_step = table.find_value("first_step")) {
    config.first_step = first_step->read_wide_integer(0, INT64_MAX);
  }
  table.read_duration("restart_time", config.restart_time, 0ns, kMaxRunTime);
  table.read_duration("checkpoint_period", config.checkpoint_period, 0ns, kMaxRunTime);
  return config;
}

std::vector<ValueReader> read_blocks(const TableReader& root, std::string_view key,
                                     std::size_t max_count) {
  const std::optional<ValueReader> value = root.find_value(key);
  std::vector<ValueReader> blocks = value ? value->read_elements() : std::vector<ValueReader>{};
  if (blocks.size() > max_count) {
    throw InputError(fmt::format("{}: more than the limit of {} [[{}]] tables",
                                 blocks[max_count].get_node().location, max_count, key));
  }
  return blocks;
}

StreamedScenario parse_root(const DocumentNode& document, const std::filesystem::path& directory,
                            std::optional<Picoseconds> streamed_duration) {
  // The version comes first, since a newer format may have keys that this one refuses.
  for (const DocumentNode& child : document.children) {
    if (child.key == "version" && parse_decimal(child.text) != kScenarioFormatVersion) {
      ValueReader(child).throw_error(
          fmt::format("this build reads scenario format version {}", kScenarioFormatVersion));
    }
  }
  const TableReader root(ValueReader{document}, kTopLevelKeys);
  Scenario scenario;
  if (const auto seed = root.find_value("seed")) {
    scenario.seed = seed->read_wide_integer(0, UINT64_MAX);
  }
  if (const auto transport = root.find_value("transport")) {
    scenario.transport = parse_transport(*transport);
  }
  scenario.fabric = parse_fabric(root.require_value("fabric"), scenario.transport.mtu);
  if (const auto hardware = root.find_value("hardware")) {
    scenario.hardware = parse_hardware(*hardware);
  }
  if (const auto job = root.find_value("job")) {
    scenario.job = parse_job(*job);
  }
  const Topology topology(scenario.fabric);
  if (const auto output = root.find_value("output")) {
    scenario.output = parse_output(*output, topology);
  }
  scenario.traffic = parse_traffic(read_blocks(root, "traffic", kMaxTrafficBlockCount), topology,
                                   scenario.job.step_count, scenario.seed, directory);
  FaultParser fault_parser(scenario, topology, streamed_duration);
  for (const ValueReader& block : read_blocks(root, "fault", kMaxFaultCount)) {
    fault_parser.add_fault(block);
  }
  for (const ValueReader& block : read_blocks(root, "fault_process", kMaxFaultCount)) {
    fault_parser.add_process(block);
  }
  if (streamed_duration) {
    return {std::move(scenario), fault_parser.get_classes(), *streamed_duration};
  }
  scenario.faults = fault_parser.get_faults();
  return {std::move(scenario), {}};
}

}  // namespace

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides) {
  return parse_scenario(read_text_file(path, kMaxScenarioFileSize), overrides, path);
}

DocumentNode parse_scenario_document(std::string_view text,
                                     const std::vector<std::string>& overrides,
                                     const std::filesystem::path& path) {
  DocumentNode document = parse_document(text, path.string(), kBlockKeys);
  for (const std::string& assignment : overrides) {
    apply_assignment(document, assignment, format_override_location(assignment));
  }
  return document;
}

Scenario parse_scenario(std::string_view text, const std::vector<std::string>& overrides,
                        const std::filesystem::path& path) {
  return parse_root(parse_scenario_document(text, overrides, path), path.parent_path(),
                    std::nullopt)
      .scenario;
}

StreamedScenario parse_streamed_scenario(std::string_view text,
                                         const std::vector<std::string>& overrides,
                                         const std::filesystem::path& path, Picoseconds duration) {
  return parse_root(parse_scenario_document(text, overrides, path), path.parent_path(), duration);
}

std::vector<Fault> parse_fault(const std::vector<std::string>& assignments,
                               const Scenario& scenario) {
  DocumentNode table;
  table.key = "fault";
  table.location = "command line";
  for (const std::string& assignment : assignments) {
    apply_assignment(table, assignment, table.location);
  }
  const Topology topology(scenario.fabric);
  FaultParser fault_parser(scenario, topology);
  fault_parser.add_fault(ValueReader(table));
  return fault_parser.get_faults();
}

void validate_faults(const std::vector<Fault>& faults, const FabricConfig& fabric) {
  const auto has_name = []<typename Enum>(Enum value) {
    return static_cast<std::size_t>(value) < list_enum_names<Enum>().size();
  };
  for (const Fault& fault : faults) {
    if (!has_name(fault.target) || !has_name(fault.kind) || !has_name(fault.direction) ||
        fault.start < 0ns || fault.end < fault.start) {
      throw InputError("a stored fault has an invalid target, kind, direction or time");
    }
  }
  const DocumentNode document =
      parse_scenario_document(format_fault_tables(faults), {}, "stored faults");
  Scenario scenario;
  scenario.fabric = fabric;
  const Topology topology(fabric);
  FaultParser fault_parser(scenario, topology);
  const TableReader root(ValueReader{document}, kTopLevelKeys);
  for (const ValueReader& block : read_blocks(root, "fault", kMaxFaultCount)) {
    fault_parser.add_fault(block);
  }
  if (fault_parser.get_faults() != faults) {
    throw InputError("a stored fault has a value that does not apply to its target or kind");
  }
}

}  // namespace spray
