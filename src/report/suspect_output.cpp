#include "report/suspect_output.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "report/derived_metrics.hpp"
#include "scenario/names.hpp"

namespace spray::report {
namespace {

using suspects::Component;
using suspects::Suspect;
using suspects::Symptom;

constexpr std::size_t kMaxReportedSuspectCount = 100;
constexpr std::size_t kMaxPrintedSuspectCount = 6;
constexpr std::size_t kMaxNamedCandidateCount = 3;

std::string format_coordinate(std::uint32_t coordinate) {
  return coordinate == Component::kAny ? "" : std::to_string(coordinate);
}

double compute_loss_rate(const Suspect& suspect) {
  return suspect.lost_packets /
         std::max({static_cast<double>(suspect.data_packets), suspect.lost_packets, 1.0});
}

std::string_view get_status_name(const Suspect& suspect) {
  return suspect.is_confirmed ? "confirmed" : "candidate";
}

std::string describe_candidates(const Suspect& suspect) {
  const std::size_t count = suspect.candidates.size();
  const std::size_t named_count =
      count > kMaxNamedCandidateCount ? kMaxNamedCandidateCount - 1 : count;
  std::string text;
  for (const Component& candidate : std::span(suspect.candidates).first(named_count)) {
    text += (text.empty() ? "" : " or ") + describe_component(candidate);
  }
  return named_count == count ? text : fmt::format("{} or {} others", text, count - named_count);
}

}  // namespace

std::string format_suspects_csv(const FabricConfig& fabric, std::span<const Suspect> suspects) {
  std::string text =
      "target,plane,leaf,spine,nic,symptom,first_seen_ns,data_packets,lost_packets,loss_rate,"
      "late_packets,excess_delay_ns,port_events,observers,group,candidates,host,status";
  text += fabric.has_pods() ? ",pod,core\n" : "\n";
  for (std::size_t group = 0; group < suspects.size(); ++group) {
    const Suspect& suspect = suspects[group];
    for (const Component& component : suspect.candidates) {
      text += fmt::format(
          "{},{},{},{},{},{},{},{},{:.0f},{},{:.0f},{},{:.0f},{},{},{},{},{}",
          get_enum_name(component.target), format_coordinate(component.plane),
          format_coordinate(component.leaf), format_coordinate(component.spine),
          format_coordinate(component.nic), get_symptom_name(suspect.symptom),
          std::chrono::floor<std::chrono::nanoseconds>(suspect.first_time).count(),
          suspect.data_packets, suspect.lost_packets,
          suspect.symptom == Symptom::kLossy ? fmt::format("{:.3g}", compute_loss_rate(suspect))
                                             : "",
          suspect.late_packets,
          suspect.late_packets > 0 ? fmt::format("{:.0f}", suspect.excess_delay_ns) : "",
          suspect.port_events, suspect.observer_count, group, suspect.candidates.size(),
          format_coordinate(component.host), get_status_name(suspect));
      text += fabric.has_pods() ? fmt::format(",{},{}\n", format_coordinate(component.pod),
                                              format_coordinate(component.core))
                                : "\n";
    }
  }
  return text;
}

Json make_suspects_json(std::span<const Suspect> suspects) {
  Json rows = Json::array();
  for (const Suspect& suspect :
       suspects.first(std::min(suspects.size(), kMaxReportedSuspectCount))) {
    rows.push_back({{"name", describe_candidates(suspect)},
                    {"candidates", suspect.candidates.size()},
                    {"status", get_status_name(suspect)},
                    {"symptom", get_symptom_name(suspect.symptom)},
                    {"first_seen_ns", make_time_json(suspect.first_time)},
                    {"data_packets", suspect.data_packets},
                    {"lost_packets", std::llround(suspect.lost_packets)},
                    {"late_packets", std::llround(suspect.late_packets)},
                    {"excess_delay_ns", std::llround(suspect.excess_delay_ns)},
                    {"port_events", std::llround(suspect.port_events)},
                    {"observers", suspect.observer_count}});
  }
  return {{"count", suspects.size()}, {"worst", rows}};
}

std::string format_suspect_lines(std::span<const Suspect> suspects) {
  std::string text;
  for (const Suspect& suspect :
       suspects.first(std::min(suspects.size(), kMaxPrintedSuspectCount))) {
    text += fmt::format("suspect  {}: {} from {} ({})\n", describe_candidates(suspect),
                        get_symptom_name(suspect.symptom), format_time(suspect.first_time),
                        get_status_name(suspect));
  }
  if (suspects.size() > kMaxPrintedSuspectCount) {
    text += fmt::format("         (the {} worst of {} in suspects.csv)\n", kMaxPrintedSuspectCount,
                        suspects.size());
  }
  return text;
}

}  // namespace spray::report
