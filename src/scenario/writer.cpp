#include "scenario/writer.hpp"

#include <fmt/format.h>

#include <iomanip>
#include <sstream>

#include "base/files.hpp"
#include "scenario/connection_matrix.hpp"
#include "scenario/fault_keys.hpp"
#include "scenario/graph/graph_file.hpp"
#include "scenario/limits.hpp"
#include "scenario/names.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "scenario/write_list.hpp"

namespace spray {
namespace {

class TomlWriter {
 public:
  void begin_table(std::string_view header) { text_ += fmt::format("\n{}\n", header); }

  template <typename Value>
  void write_literal(std::string_view key, const Value& value) {
    text_ += fmt::format("{} = {}\n", key, value);
  }

  void write_string(std::string_view key, std::string_view value) {
    write_literal(key, quote_toml_string(value));
  }

  void write_duration(std::string_view key, Picoseconds value) {
    write_string(key, format_duration(value));
  }

  void write_duration_range(std::string_view key, DurationRange range) {
    if (range.min == range.max) {
      write_duration(key, range.min);
    } else {
      write_literal(key, fmt::format(R"(["{}", "{}"])", format_duration(range.min),
                                     format_duration(range.max)));
    }
  }

  template <typename Enum>
  void write_enum(std::string_view key, Enum value) {
    write_string(key, get_enum_name(value));
  }

  [[nodiscard]] const std::string& get_text() const { return text_; }

 private:
  std::string text_{kResolvedScenarioHeading};
};

constexpr auto kTrafficFileExtensions = make_names("csv", "cm", "graph");

std::string format_traffic_file_name(std::size_t block_index, std::string_view extension) {
  return fmt::format("traffic-{}.{}", block_index, extension);
}

std::string format_traffic_file_name(const Scenario& scenario, std::size_t block_index) {
  const TrafficBlock& block = scenario.traffic[block_index];
  const std::size_t list_format = block.trigger_count == 0 ? 0 : 1;
  return format_traffic_file_name(
      block_index,
      kTrafficFileExtensions.at(block.pattern == TrafficPattern::kGraph ? 2 : list_format));
}

void write_fabric(TomlWriter& writer, const FabricConfig& fabric) {
  writer.begin_table("[fabric]");
  writer.write_literal("hosts", fabric.host_count);
  writer.write_literal("nics_per_host", fabric.nics_per_host);
  writer.write_literal("planes", fabric.plane_count);
  writer.write_enum("nic_ports", fabric.nic_ports);
  writer.write_enum("cabling", fabric.cabling);
  writer.write_literal("nics_per_leaf", fabric.nics_per_leaf);
  writer.write_literal("spines", fabric.spine_count);
  writer.write_string("link_rate", format_rate(fabric.link_rate.get_bits_per_second()));
  writer.write_duration("link_delay", fabric.link_delay);
  writer.write_duration("switch_latency", fabric.switch_latency);
  writer.write_string("port_buffer", format_size(fabric.port_buffer_size));
  writer.write_string("control_buffer", format_size(fabric.control_buffer_size));
  writer.write_literal("ecn", fmt::format("[{}, {}]", fabric.ecn_min_share, fabric.ecn_max_share));
  if (fabric.ecn_probability != FabricConfig{}.ecn_probability) {
    writer.write_literal("ecn_probability", fabric.ecn_probability);
  }
  writer.write_literal("trimming", fabric.trimming);
  writer.write_duration("signal_delay", fabric.signal_delay);
  // The text identifies a stored run, and earlier releases lack these keys.
  if (fabric.uplink_rate || fabric.has_pods()) {
    writer.write_string("uplink_rate",
                        format_rate(fabric.get_rate(LinkTier::kUplink).get_bits_per_second()));
  }
  if (fabric.has_pods()) {
    writer.write_literal("pods", fabric.pod_count);
    writer.write_literal("cores", fabric.core_count);
    writer.write_string("core_link_rate",
                        format_rate(fabric.get_rate(LinkTier::kCore).get_bits_per_second()));
    writer.write_duration("core_link_delay", fabric.get_delay(LinkTier::kCore));
  }
}

// Omits ideal hardware, so that the text, which identifies a stored run, equals that of the
// releases without this table.
void write_hardware(TomlWriter& writer, const HardwareConfig& hardware) {
  if (hardware == HardwareConfig{}) {
    return;
  }
  writer.begin_table("[hardware]");
  writer.write_duration("nic_link_delay_spread", hardware.nic_link_delay_spread);
  writer.write_duration("fabric_link_delay_spread", hardware.fabric_link_delay_spread);
  writer.write_duration("clock_offset", hardware.clock_offset);
  writer.write_duration_range("nic_latency", hardware.nic_latency);
  writer.write_duration_range("post_interval", hardware.post_interval);
}

void write_transport(TomlWriter& writer, const transport::TransportConfig& config) {
  writer.begin_table("[transport]");
  writer.write_enum("path_label", config.path_label);
  writer.write_enum("path_selection", config.path_selection);
  writer.write_enum("congestion_control", config.congestion_control);
  if (!config.tail_parity) {  // The default keeps the checksums of earlier releases' scenarios.
    writer.write_literal("tail_parity", config.tail_parity);
  }
  writer.write_literal("mtu", config.mtu);
  writer.write_duration("timeout", config.timeout);
  writer.write_literal("initial_sequence", config.initial_sequence);
  if (config.train_length != 1) {
    writer.write_literal("train_length", config.train_length);
  }
  if (config.queue_pair_count != 1) {
    writer.write_literal("queue_pairs", config.queue_pair_count);
  }
  for (std::size_t index = 0; const transport::ControllerGain& gain : transport::list_gains()) {
    const std::optional<double> value = config.gains.at(index++);
    const std::string key = fmt::format("{}.{}", gain.controller, gain.key);
    if (value && gain.unit == transport::Gain::Unit::kPicoseconds) {
      writer.write_duration(key, Picoseconds{static_cast<std::int64_t>(*value)});
    } else if (value) {
      writer.write_literal(key, *value);
    }
  }
}

void write_job(TomlWriter& writer, const JobConfig& job) {
  writer.begin_table("[job]");
  writer.write_literal("steps", job.step_count);
  writer.write_duration(job.compute_time ? "compute_time" : "step_period",
                        job.get_min_step_interval());
  writer.write_enum("payload", job.payload);
  // The defaults are omitted, as in write_optional_keys.
  if (job.first_step != 0) {
    writer.write_literal("first_step", job.first_step);
  }
  for (const auto& [key, time] : {std::pair{"start_time", job.start_time},
                                  {"restart_time", job.restart_time},
                                  {"checkpoint_period", job.checkpoint_period}}) {
    if (time != Picoseconds{0}) {
      writer.write_duration(key, time);
    }
  }
}

void write_generated_pattern(TomlWriter& writer, const TrafficBlock& block) {
  if (block.min_size == block.max_size) {
    writer.write_string("size", format_size(block.min_size));
  } else {
    writer.write_literal("size", fmt::format(R"(["{}", "{}"])", format_size(block.min_size),
                                             format_size(block.max_size)));
  }
  writer.write_string("hosts", block.hosts.format_ranges());
  writer.write_literal("writes", block.write_count);
  writer.write_literal("overlap", block.overlaps);
  if (block.has_groups()) {
    writer.write_literal("group_size", block.group_size);
    writer.write_enum("placement", block.placement);
  }
  if (block.pattern == TrafficPattern::kAllToAll) {
    writer.write_literal("skew", block.skew);
  } else if (block.pattern == TrafficPattern::kRing) {
    writer.write_literal("rounds", block.round_count);
  } else if (block.pattern == TrafficPattern::kIncast) {
    writer.write_literal("senders", block.sender_count);
    writer.write_literal("receiver", block.receiver);
  }
}

void write_graph_keys(TomlWriter& writer, const TrafficBlock& block) {
  writer.write_string("format", "spray");
  writer.write_string("hosts", block.hosts.format_ranges());
  writer.write_literal("ranks_per_host", block.ranks_per_host);
  writer.write_literal("iterations", block.iteration_count);
  writer.write_string("intra_host_rate", block.intra_host_rate == 0
                                             ? "unlimited"
                                             : format_rate(block.intra_host_rate));
  std::vector<std::string> tables;
  for (const Straggler& straggler : block.stragglers) {
    tables.push_back(fmt::format("{{host = {}, factor = {}}}", straggler.host, straggler.factor));
  }
  writer.write_literal("stragglers", fmt::format("[{}]", fmt::join(tables, ", ")));
}

// Omits the defaults, so that the text, which identifies a stored run, equals that of the releases
// without these keys.
void write_optional_keys(TomlWriter& writer, const Scenario& scenario, const TrafficBlock& block) {
  if (block.scope != TrafficScope::kFabric) {
    writer.write_enum("scope", block.scope);
  }
  if (block.is_transposed()) {
    writer.write_string("transpose", scenario.traffic[block.transposed_block].name);
  }
  if (block.algorithm != CollectiveAlgorithm::kRing) {
    writer.write_enum("algorithm", block.algorithm);
  }
  if (block.channel_count != 1) {
    writer.write_literal("channels", block.channel_count);
  }
  if (block.root != 0) {
    writer.write_literal("root", block.root);
  }
  if (block.stride != 0) {
    writer.write_literal("stride", block.stride);
  }
  if (block.is_reversed) {
    writer.write_literal("reverse", true);
  }
  if (!block.wraps) {
    writer.write_literal("wrap", false);
  }
  if (!block.predecessors.empty()) {
    std::vector<std::string> names;
    names.reserve(block.predecessors.size());
    for (const std::uint32_t predecessor : block.predecessors) {
      names.push_back(quote_toml_string(scenario.traffic[predecessor].name));
    }
    writer.write_literal("after", fmt::format("[{}]", fmt::join(names, ", ")));
  }
  if (!block.compute.is_zero()) {
    writer.write_duration_range("compute", block.compute);
  }
  if (block.window != 0) {
    writer.write_literal("window", block.window);
  }
  if (block.priority != transport::Priority::kNormal) {
    writer.write_enum("priority", block.priority);
  }
  if (block.step_interval != 1) {
    writer.write_literal("every", block.step_interval);
  }
}

void write_traffic(TomlWriter& writer, const Scenario& scenario, std::size_t block_index) {
  const TrafficBlock& block = scenario.traffic[block_index];
  writer.begin_table("[[traffic]]");
  if (!block.name.empty()) {
    writer.write_string("name", block.name);
  }
  writer.write_enum("pattern", block.pattern);
  if (block.pattern == TrafficPattern::kList) {
    writer.write_string("file", format_traffic_file_name(scenario, block_index));
    writer.write_string("format", block.trigger_count == 0 ? "csv" : "htsim");
    if (block.trigger_count != 0) {
      writer.write_string("start_unit", "ps");
    }
  } else if (block.pattern == TrafficPattern::kGraph) {
    writer.write_string("file", format_traffic_file_name(scenario, block_index));
    write_graph_keys(writer, block);
  } else {
    write_generated_pattern(writer, block);
  }
  writer.write_duration("start", block.start);
  writer.write_duration("jitter", block.jitter);
  write_optional_keys(writer, scenario, block);
}

void write_coordinates(TomlWriter& writer, const Fault& fault) {
  for (const FaultCoordinate& coordinate : kFaultCoordinates) {
    if (coordinate.is_named_in(fault)) {
      writer.write_literal(coordinate.key, fault.*coordinate.member);
    }
  }
}

void write_fault(TomlWriter& writer, const Fault& fault) {
  writer.begin_table("[[fault]]");
  writer.write_enum("target", fault.target);
  writer.write_enum("kind", fault.get_named_kind());
  write_coordinates(writer, fault);
  if (fault.kind == FaultKind::kFlap) {
    writer.write_duration("period", fault.period);
    writer.write_duration("down_time", fault.down_time);
  } else if (has_probability(fault.kind)) {
    writer.write_literal("probability", fault.probability);
  } else if (fault.kind == FaultKind::kDegrade) {
    writer.write_string("rate", format_rate(fault.bits_per_second));
  }
  if (fault.kind == FaultKind::kDelay || fault.kind == FaultKind::kDuplicate) {
    writer.write_duration("extra_delay", fault.extra_delay);
  }
  if (fault.notice.count() != 0) {
    writer.write_duration("notice", fault.notice);
  }
  writer.write_duration("at", fault.start);
  writer.write_string("duration",
                      fault.end == kNever ? "forever" : format_duration(fault.end - fault.start));
  writer.write_enum("direction", fault.direction);
  writer.write_literal("silent", fault.is_silent);
}

void write_output(TomlWriter& writer, const OutputConfig& output) {
  writer.begin_table("[output]");
  if (output.write_share.value_or(0.0) == 0.0) {
    writer.write_literal("writes", !output.write_share.has_value());
  } else {
    writer.write_literal("writes", *output.write_share);
  }
  writer.write_duration("bin", output.bin);
  if (output.watches_all_nics) {
    writer.write_string("watch_nics", "all");
  } else {
    writer.write_literal("watch_nics", fmt::format("[{}]", fmt::join(output.watched_nics, ", ")));
  }
  if (output.deepest_port_count != 0) {
    writer.write_literal("watch_links", output.deepest_port_count);
  }
  for (const Fault& target : output.watched_targets) {
    writer.begin_table("[[output.watch_links]]");
    writer.write_enum("target", target.target);
    write_coordinates(writer, target);
  }
}

}  // namespace

std::string quote_toml_string(std::string_view text) {
  std::ostringstream stream;
  stream << std::quoted(text);
  return stream.str();
}

std::string describe_fault_kind(const Fault& fault) {
  const std::string_view name = get_enum_name(fault.get_named_kind());
  if (has_probability(fault.kind)) {
    return fmt::format("{} {:g}%", name, 100 * fault.probability);
  }
  switch (fault.kind) {
    case FaultKind::kFlap:
      return fmt::format("{} {} in {}", name, format_duration(fault.down_time),
                         format_duration(fault.period));
    case FaultKind::kDegrade:
      return fmt::format("{} to {}", name, format_rate(fault.bits_per_second));
    case FaultKind::kDelay:
      return fmt::format("{} by {}", name, format_duration(fault.extra_delay));
    default:
      return std::string(name);
  }
}

std::string format_scenario(const Scenario& scenario) {
  TomlWriter writer;
  writer.write_literal("version", kScenarioFormatVersion);
  if (scenario.seed <= INT64_MAX) {
    writer.write_literal("seed", scenario.seed);
  } else {
    writer.write_string("seed", fmt::to_string(scenario.seed));  // TOML's integers are signed.
  }
  write_fabric(writer, scenario.fabric);
  write_hardware(writer, scenario.hardware);
  write_transport(writer, scenario.transport);
  write_job(writer, scenario.job);
  for (std::size_t index = 0; index < scenario.traffic.size(); ++index) {
    write_traffic(writer, scenario, index);
  }
  for (const Fault& fault : scenario.faults) {
    write_fault(writer, fault);
  }
  write_output(writer, scenario.output);
  return writer.get_text();
}

std::string format_fault_tables(const std::vector<Fault>& faults) {
  TomlWriter writer;
  for (const Fault& fault : faults) {
    write_fault(writer, fault);
  }
  return writer.get_text();
}

std::vector<ScenarioFile> format_scenario_files(const Scenario& scenario) {
  std::vector<ScenarioFile> files{{kResolvedScenarioName, format_scenario(scenario)}};
  for (std::size_t index = 0; index < scenario.traffic.size(); ++index) {
    const TrafficBlock& block = scenario.traffic[index];
    if (block.pattern == TrafficPattern::kList) {
      files.push_back({format_traffic_file_name(scenario, index),
                       block.trigger_count == 0
                           ? format_write_list(block.listed_writes)
                           : format_connection_matrix(block.listed_writes, block.trigger_count,
                                                      scenario.fabric.get_nic_count())});
    } else if (block.pattern == TrafficPattern::kGraph) {
      files.push_back(
          {format_traffic_file_name(scenario, index), graph::format_graph(*block.graph)});
    }
  }
  return files;
}

void save_scenario_files(const std::vector<ScenarioFile>& files,
                         const std::filesystem::path& directory) {
  for (const ScenarioFile& file : files) {
    replace_file(directory / file.name, file.contents);
  }
}

std::filesystem::path save_to_new_directory(const std::vector<ScenarioFile>& files,
                                            const std::filesystem::path& path) {
  std::filesystem::path directory = path;
  for (int number = 2; std::filesystem::exists(directory); ++number) {
    directory = fmt::format("{}-{}", path.string(), number);
  }
  create_directory_tree(directory);
  save_scenario_files(files, directory);
  return directory;
}

std::vector<std::string> list_saved_scenario_files(std::string_view text) {
  if (!text.starts_with(kResolvedScenarioHeading)) {
    return {};
  }
  std::vector<std::string> names{kResolvedScenarioName};
  for (std::size_t block_count = 0; !text.empty();) {
    const std::string_view line = pop_line(text);
    block_count += line == "[[traffic]]" ? 1 : 0;
    if (!line.starts_with("file = ")) {
      continue;
    }
    for (const std::string_view extension : kTrafficFileExtensions) {
      const std::string name = format_traffic_file_name(block_count - 1, extension);
      if (line == fmt::format("file = \"{}\"", name)) {
        names.push_back(name);
      }
    }
  }
  return names;
}

std::string describe_fault(const Fault& fault) {
  std::vector<std::string> details;
  for (const FaultCoordinate& coordinate : kFaultCoordinates) {
    if (coordinate.is_named_in(fault)) {
      details.push_back(fmt::format("{} {}", coordinate.key, fault.*coordinate.member));
    }
  }
  if (fault.direction != FaultDirection::kBoth) {
    details.push_back(fmt::format("direction {}", get_enum_name(fault.direction)));
  }
  return fmt::format("{} on {} ({})", describe_fault_kind(fault), get_enum_name(fault.target),
                     fmt::join(details, ", "));
}

}  // namespace spray
