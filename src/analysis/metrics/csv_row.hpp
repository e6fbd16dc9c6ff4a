#pragma once

#include <array>
#include <charconv>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/units.hpp"

namespace spray::metrics {

// Builds one CSV row of up to 15 fields.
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

  // Requires a `word` of at most 20 characters that needs no quotes.
  void add_word(std::string_view word) {
    size_ += word.copy(&text_[size_], word.size());
    text_[size_++] = ',';
  }

  // Appends the row to `output`, and starts a new row.
  void append_to(std::string& output) {
    text_[size_ - 1] = '\n';
    output.append(text_.data(), size_);
    size_ = 0;
  }

 private:
  std::array<char, 320> text_{};
  std::size_t size_ = 0;
};

}  // namespace spray::metrics
