#pragma once

#include <array>
#include <charconv>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/units.hpp"

namespace spray::metrics {

// Builds one CSV row of up to 15 integers and a last field.
class CsvRow {
 public:
  // Leaves the field empty if `value` is UINT64_MAX.
  void add_integer(std::uint64_t value) {
    char* end = &text_[size_];
    if (value <= UINT32_MAX) {
      end = std::to_chars(end, text_.end(), static_cast<std::uint32_t>(value)).ptr;
    } else if (value != UINT64_MAX) {
      end = std::to_chars(end, text_.end(), value).ptr;
    }
    *end = ',';
    size_ = end + 1 - text_.data();
  }

  // Rounds down to nanoseconds. Leaves the field empty if `time` is kNever.
  void add_time(Picoseconds time) {
    add_integer(time == kNever ? UINT64_MAX
                               : std::chrono::floor<std::chrono::nanoseconds>(time).count());
  }

  // Appends the row to `output`, with `last_field` unless that is empty, and starts a new row.
  void append_to(std::string& output, std::string_view last_field = {}) {
    output.append(text_.data(), size_ - (last_field.empty() ? 1 : 0))
        .append(last_field)
        .push_back('\n');
    size_ = 0;
  }

 private:
  std::array<char, 320> text_{};
  std::size_t size_ = 0;
};

}  // namespace spray::metrics
