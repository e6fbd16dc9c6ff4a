#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <optional>

#include "metrics/result_chunk.hpp"

namespace spray::report {

using Json = nlohmann::ordered_json;

// Whole nanoseconds, rounded down; null for a time that was not measured or never came.
inline Json make_time_json(std::optional<Picoseconds> time) {
  if (!time || *time == kNever || *time == metrics::kUnset) {
    return nullptr;
  }
  return std::chrono::floor<std::chrono::nanoseconds>(*time).count();
}

template <typename Value>
Json make_optional_json(const std::optional<Value>& value) {
  return value ? Json(*value) : Json(nullptr);
}

}  // namespace spray::report
