#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "cluster/sweep/sweep.hpp"
#include "forecast/forecast.hpp"
#include "scenario/writer.hpp"

namespace spray::forecast {

inline constexpr const char* kSummaryName = "forecast.json";
inline constexpr const char* kClassTableName = "lost_time.csv";
inline constexpr const char* kPageName = "forecast.html";

// One forecast for each point of a sweep, whose runs are their samples.
struct Comparison {
  sweep::Sweep sweep;
  std::vector<std::unique_ptr<Forecast>> forecasts;
  bool is_finished = false;
};

// The three files above.
std::vector<ScenarioFile> format_output_files(const Comparison& comparison);

// For a terminal: the timeline of one point before any sample, and the results of all.
std::string format_timeline_summary(const Comparison& comparison, std::size_t point_index);
std::string format_summary(const Comparison& comparison);

// page/forecast.html with its style and scripts. The build generates this function.
std::string_view get_page_template();

}  // namespace spray::forecast
