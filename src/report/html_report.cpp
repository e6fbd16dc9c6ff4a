#include "report/html_report.hpp"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <span>
#include <vector>

#include "analysis/metrics/fault_scope.hpp"
#include "report/block_times.hpp"
#include "report/critical_path_output.hpp"
#include "report/derived_metrics.hpp"
#include "report/iteration_output.hpp"
#include "report/link_groups.hpp"
#include "report/link_output.hpp"
#include "report/summary_json.hpp"
#include "report/suspect_output.hpp"
#include "report/write_causes.hpp"
#include "scenario/names.hpp"
#include "scenario/writer.hpp"

namespace spray::report {
namespace {

constexpr std::string_view kDataPlaceholder = "REPORT_DATA";

// These keep the page small at any scale.
constexpr std::size_t kMaxPointCount = 1000;
constexpr std::size_t kMaxDistributionPointCount = 250;
constexpr std::size_t kMaxFaultCount = 200;
constexpr std::size_t kMaxBlockCount = 32;
constexpr std::size_t kMaxLinkCount = 50;
constexpr std::size_t kMaxMapCellCount = 4096;

constexpr std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

Json make_setup(const RunSummary& summary) {
  const FabricConfig& fabric = summary.scenario.fabric;
  const transport::TransportConfig& transport = summary.scenario.transport;
  return {{"hosts", fabric.host_count},
          {"nics_per_host", fabric.nics_per_host},
          {"planes", fabric.plane_count},
          {"leaves", summary.topology.get_leaf_count()},
          {"spines", fabric.spine_count},
          {"pods", fabric.pod_count},
          {"cores", fabric.core_count},
          {"link_bits_per_second", fabric.link_rate.get_bits_per_second()},
          {"port_buffer_bytes", fabric.port_buffer_size},
          {"path_label", get_enum_name(transport.path_label)},
          {"path_selection", get_enum_name(transport.path_selection)},
          {"congestion_control", get_enum_name(transport.congestion_control)},
          {"step_count", summary.scenario.job.step_count},
          {"fault_count", summary.scenario.faults.size()},
          {"block_count", summary.scenario.traffic.size()}};
}

// The slowest of each group of consecutive steps.
Json make_steps(const RunResults& results) {
  Json steps = Json::array();
  const std::size_t group_size = divide_rounding_up(results.steps.size(), kMaxPointCount);
  for (std::size_t begin = 0; begin < results.steps.size(); begin += group_size) {
    std::size_t slowest = begin;
    for (std::size_t step = begin; step < std::min(begin + group_size, results.steps.size());
         ++step) {
      slowest = results.steps[step].get_duration() > results.steps[slowest].get_duration()
                    ? step
                    : slowest;
    }
    steps.push_back(make_step_json(results.steps[slowest]));
    steps.back().erase("traffic_slowest_ns");
    steps.back()["step"] = slowest;
  }
  return steps;
}

// The costliest faults, in that order.
Json make_faults(const RunSummary& summary) {
  Json faults = Json::array();
  for (const std::uint32_t index : rank_faults(summary.results.fault_costs, summary.results.totals,
                                               summary.scenario.faults.size(), kMaxFaultCount)) {
    faults.push_back(make_fault_json(summary, index));
    faults.back()["index"] = index;
  }
  return faults;
}

// Points of (time, writes that took at most this time).
Json make_distribution(const metrics::Histogram& histogram) {
  Json points = Json::array();
  const std::vector<metrics::Histogram::Bucket> buckets = histogram.get_buckets();
  const std::size_t stride = divide_rounding_up(buckets.size(), kMaxDistributionPointCount);
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < buckets.size(); ++index) {
    count += buckets[index].count;
    if (index % stride == 0 || index + 1 == buckets.size()) {
      points.push_back({make_time_json(buckets[index].upper_bound), count});
    }
  }
  return points;
}

Json make_traffic(const RunSummary& summary) {
  Json blocks = Json::array();
  const auto& totals = summary.results.totals.blocks;
  for (const std::uint32_t index : select_slowest_blocks(summary, kMaxBlockCount)) {
    blocks.push_back(make_block_json(summary, index));
    blocks.back()["index"] = index;
    blocks.back()["distribution"] = make_distribution(totals.get_value(index).completion_times);
  }
  return blocks;
}

Json make_goodput(const StepDetail& detail, Picoseconds bin) {
  if (detail.goodput.empty()) {
    return nullptr;
  }
  const std::int64_t first_bin = detail.goodput.begin()->first;
  const std::size_t bin_count = detail.goodput.rbegin()->first - first_bin + 1;
  const std::size_t group_size = divide_rounding_up(bin_count, kMaxPointCount);
  std::vector<std::uint64_t> sizes(divide_rounding_up(bin_count, group_size));
  for (const auto& [index, size] : detail.goodput) {
    sizes[(index - first_bin) / group_size] += size.value;
  }
  const std::chrono::duration<double, std::nano> width = bin;
  return {{"start_ns", make_time_json(first_bin * bin)},
          {"bin_ns", width.count() * static_cast<double>(group_size)},
          {"bytes", sizes}};
}

Json make_step_faults(const RunSummary& summary, const StepResult& step) {
  Json faults = Json::array();
  for (const Fault* fault : metrics::select_faults(summary.scenario.faults, step.start_time,
                                                   step.start_time + step.slowest_time)) {
    if (faults.size() < kMaxFaultCount) {
      faults.push_back({{"description", describe_fault(*fault)},
                        {"start_ns", make_time_json(fault->start)},
                        {"end_ns", make_time_json(fault->end)}});
    }
  }
  return faults;
}

Json make_step_detail(const RunSummary& summary, const StepDetail& detail) {
  Json receivers = Json::array();
  for (const metrics::ReceiverLoad& load : detail.busiest_receivers) {
    receivers.push_back({{"nic", load.nic},
                         {"leaf", summary.topology.get_location(load.nic).leaf},
                         {"bytes", load.placed_size},
                         {"trimmed", load.trimmed_packets},
                         {"last_placement_ns", make_time_json(load.last_placement_offset)}});
  }
  Json step = make_step_json(summary.results.steps[detail.step]);
  step["step"] = detail.step;
  step["placed_bytes"] = detail.placed_size;
  step["receiver_count"] = detail.receiver_count;
  step["receivers"] = receivers;
  step["faults"] = make_step_faults(summary, summary.results.steps[detail.step]);
  step["goodput"] = make_goodput(detail, summary.scenario.output.bin);
  return step;
}

Json make_step_details(const RunSummary& summary) {
  const RunResults& results = summary.results;
  Json details = Json::array();
  for (const StepDetail& detail : results.first_steps) {
    details.push_back(make_step_detail(summary, detail));
  }
  if (results.slowest_step.step >= results.first_steps.size() && !results.steps.empty()) {
    details.push_back(make_step_detail(summary, results.slowest_step));
  }
  return details;
}

// Each map has one value for each plane and group of consecutive leaves, plane by plane.
Json make_maps(const RunSummary& summary) {
  const std::size_t plane_count = summary.scenario.fabric.plane_count;
  const std::size_t leaf_count = summary.topology.get_leaf_count();
  const std::size_t group_size = divide_rounding_up(leaf_count, kMaxMapCellCount / plane_count);
  const std::size_t column_count = divide_rounding_up(leaf_count, group_size);
  const auto get_cell = [&](std::size_t plane, std::size_t leaf) {
    return plane * column_count + leaf / group_size;
  };

  std::array<std::vector<metrics::PortTotals>, metrics::kLeafPortTierCount> tiers;
  tiers.fill(std::vector<metrics::PortTotals>(plane_count * column_count));
  for (const auto& [group, ports] : summary.results.totals.ports) {
    if (group.tier < tiers.size()) {
      tiers.at(group.tier).at(get_cell(group.plane, group.leaf)).merge(ports);
    }
  }
  Json tier_maps = Json::array();
  for (const std::vector<metrics::PortTotals>& cells : tiers) {
    const auto make_map = [&](std::uint64_t metrics::PortTotals::*member) {
      Json values = Json::array();
      for (const metrics::PortTotals& cell : cells) {
        values.push_back(cell.*member);
      }
      return values;
    };
    tier_maps.push_back({{"trimmed", make_map(&metrics::PortTotals::trimmed_packets)},
                         {"dropped", make_map(&metrics::PortTotals::dropped_data_packets)},
                         {"peak_queue", make_map(&metrics::PortTotals::peak_queue_size)}});
  }

  std::vector<std::uint64_t> losses(plane_count * column_count);
  for (const auto& [link, totals] : summary.results.totals.links) {
    if (totals.lost_packets != 0 && link.scope != metrics::LinkId::Scope::kCoreLink) {
      const bool is_nic_link = link.scope == metrics::LinkId::Scope::kNicLink;
      losses.at(get_cell(link.plane, is_nic_link ? summary.topology.get_location(link.node).leaf
                                                 : link.node)) += totals.lost_packets;
    }
  }
  return {{"leaves_per_column", group_size}, {"tiers", tier_maps}, {"fault_losses", losses}};
}

Json make_lossy_links(const RunSummary& summary) {
  const std::vector<LinkGroup> groups = group_links(summary.topology, summary.results.totals.links);
  Json rows = Json::array();
  for (const LinkGroup& group : std::span(groups).first(std::min(groups.size(), kMaxLinkCount))) {
    rows.push_back({{"name", group.name},
                    {"links", group.link_count},
                    {"lost_packets", group.totals.lost_packets},
                    {"retirements", group.totals.retirement_count},
                    {"restorations", group.totals.restoration_count},
                    {"first_retirement_ns", make_time_json(group.totals.first_retirement_time)}});
  }
  return {{"count", groups.size()}, {"largest", rows}};
}

Json make_slow_writes(std::span<const metrics::SlowWrite> writes,
                      std::span<const WriteCause> causes) {
  Json rows = Json::array();
  for (const metrics::SlowWrite& write : writes) {
    const WriteRecord& record = write.record;
    const WriteCause& cause = causes[rows.size()];
    rows.push_back({{"step", record.step},
                    {"src", record.source},
                    {"dst", record.destination},
                    {"bytes", record.size},
                    {"posted_ns", make_time_json(record.post_time - write.step_start)},
                    {"completed_ns", make_time_json(record.completion_time - write.step_start)},
                    {"cause", cause.category},
                    {"explanation", cause.explanation}});
  }
  return rows;
}

}  // namespace

std::string format_html_report(const RunSummary& summary) {
  const metrics::Totals& totals = summary.results.totals;
  Json data = make_totals_json(summary);
  data["setup"] = make_setup(summary);
  data["finished_step_count"] = summary.results.steps.size();
  data["slowest_step"] = summary.results.slowest_step.step;
  data["steps"] = make_steps(summary.results);
  data["step_details"] = make_step_details(summary);
  data["critical_path"] = make_critical_path_page_data(summary);
  data["jobs"] = make_job_page_data(summary);
  data["traffic"] = make_traffic(summary);
  data["faults"] = make_faults(summary);
  data["maps"] = make_maps(summary);
  data["links"] = make_links_json(summary);
  data["lossy_links"] = make_lossy_links(summary);
  data["suspects"] = nullptr;
  std::vector<metrics::SlowWrite> writes = totals.last_writes;
  writes.insert(writes.end(), totals.longest_writes.begin(), totals.longest_writes.end());
  const std::vector<WriteCause> causes = find_write_causes(summary, writes);
  data["last_writes"] = make_slow_writes(totals.last_writes, causes);
  data["longest_writes"] =
      make_slow_writes(totals.longest_writes, std::span(causes).subspan(totals.last_writes.size()));
  data["suspects"] = make_suspects_json(summary.suspects.get());
  if (!summary.scenario.output.finds_suspects) {
    data["suspects"]["is_omitted"] = true;
  }
  return fill_page_template(get_page_template(), data.dump());
}

std::string fill_page_template(std::string_view page, std::string_view json_text) {
  const std::size_t data_offset = page.find(kDataPlaceholder);
  std::string text(page.substr(0, data_offset));
  // No string in the data can then end its script element.
  for (const char character : json_text) {
    text += character == '<' ? std::string_view("\\u003c") : std::string_view(&character, 1);
  }
  return text.append(page.substr(data_offset + kDataPlaceholder.size()));
}

}  // namespace spray::report
