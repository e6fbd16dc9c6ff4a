#include "report/link_output.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <vector>

#include "analysis/metrics/csv_row.hpp"

namespace spray::report {
namespace {

constexpr std::size_t kMaxChartedPortCount = 6;
constexpr std::int64_t kMaxPortPointCount = 500;

std::string_view get_tier_name(const fabric::Link& link) {
  return kTierNames.at(static_cast<std::size_t>(link.hop) - 1);
}

std::string describe_port(const fabric::Link& link) {
  switch (link.hop) {
    case fabric::Hop::kLeafToSpine:
      return fmt::format("leaf {} to spine {}, plane {}", link.leaf, link.peer, link.plane);
    case fabric::Hop::kSpineToLeaf:
      return fmt::format("spine {} to leaf {}, plane {}", link.peer, link.leaf, link.plane);
    case fabric::Hop::kSpineToCore:
      return fmt::format("spine {} of pod {} to core {}, plane {}", link.peer, link.pod, link.core,
                         link.plane);
    case fabric::Hop::kCoreToSpine:
      return fmt::format("core {} to spine {} of pod {}, plane {}", link.core, link.peer, link.pod,
                         link.plane);
    default:
      return fmt::format("leaf {} to NIC {}, plane {}", link.leaf, link.peer, link.plane);
  }
}

// The step in which `port` first had its deepest queue.
const StepResult& find_deepest_step(const fabric::PortSeries& port, const RunSummary& summary) {
  const std::int64_t bin =
      std::ranges::max(port.samples, {}, &fabric::PortSample::peak_queue_size).bin;
  const std::vector<StepResult>& steps = summary.results.steps;
  const auto next = std::ranges::lower_bound(steps, (bin + 1) * summary.scenario.output.bin, {},
                                             &StepResult::start_time);
  return next == steps.begin() ? *next : next[-1];
}

}  // namespace

std::string format_links_csv(std::span<const fabric::PortSeries> ports, const Topology& topology,
                             Picoseconds bin_width) {
  constexpr std::uint64_t kEmptyField = UINT64_MAX;
  std::string text =
      "time_ns,tier,plane,leaf,spine,nic,bytes,peak_queue_bytes,marked,trimmed,dropped,pod,core\n";
  metrics::CsvRow row;
  for (const auto& [link, samples] : ports) {
    const bool has_core = fabric::is_core_hop(link.hop);
    const bool has_nic = fabric::is_nic_hop(link.hop);
    for (const fabric::PortSample& sample : samples) {
      row.add_time(sample.bin * bin_width);
      row.add_word(get_tier_name(link));
      for (const std::uint64_t value : std::array<std::uint64_t, 11>{
               link.plane, has_core ? kEmptyField : link.leaf, has_nic ? kEmptyField : link.peer,
               has_nic ? link.peer : kEmptyField, sample.sent_size, sample.peak_queue_size,
               sample.marked_count, sample.trimmed_count, sample.dropped_count,
               has_core ? link.pod : topology.get_pod(link.leaf),
               has_core ? link.core : kEmptyField}) {
        row.add_integer(value);
      }
      row.append_to(text);
    }
  }
  return text;
}

Json make_links_json(const RunSummary& summary) {
  const std::span<const fabric::PortSeries> ports = summary.results.totals.watched_ports;
  if (ports.empty()) {
    return nullptr;
  }
  const StepResult& step = find_deepest_step(ports.front(), summary);
  const Picoseconds bin_width = summary.scenario.output.bin;
  const std::int64_t first_bin = step.start_time / bin_width;
  const std::int64_t last_offset = (step.start_time + step.slowest_time) / bin_width - first_bin;
  const std::int64_t group_size = last_offset / kMaxPortPointCount + 1;
  const auto duration = static_cast<double>((group_size * bin_width).count());
  Json charted_ports = Json::array();
  for (const auto& [link, samples] : ports.first(std::min(ports.size(), kMaxChartedPortCount))) {
    std::vector<std::uint32_t> queue_sizes(last_offset / group_size + 1);
    const double capacity =
        duration *
        summary.scenario.fabric.get_rate(fabric::get_tier(link.hop)).get_bytes_per_picosecond();
    std::vector<float> loads(queue_sizes.size());
    for (const fabric::PortSample& sample : samples) {
      if (const std::int64_t offset = sample.bin - first_bin;
          offset >= 0 && offset <= last_offset) {
        const std::size_t index = offset / group_size;
        queue_sizes[index] = std::max(queue_sizes[index], sample.peak_queue_size);
        loads[index] += static_cast<float>(static_cast<double>(sample.sent_size) / capacity);
      }
    }
    charted_ports.push_back(
        {{"name", describe_port(link)}, {"peak_queue_bytes", queue_sizes}, {"utilization", loads}});
  }
  return {{"count", ports.size()},
          {"step", &step - summary.results.steps.data()},
          {"start_ns", make_time_json(first_bin * bin_width - step.start_time)},
          {"bin_ns", make_time_json(group_size * bin_width)},
          {"ports", charted_ports}};
}

}  // namespace spray::report
