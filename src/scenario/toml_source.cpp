#include "scenario/toml_source.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr std::size_t kMaxPeriodCount = 256;

// `text` starts with a quote. The library stops at an unterminated string, so its length is free.
std::size_t get_string_length(std::string_view text) {
  const char quote = text.front();
  const std::string triple_quote(3, quote);
  const std::string_view delimiter = text.substr(0, text.starts_with(triple_quote) ? 3 : 1);
  std::size_t length = delimiter.size();
  while (length < text.size() && !text.substr(length).starts_with(delimiter)) {
    length += quote == '"' && text[length] == '\\' ? 2 : 1;
  }
  // A multi-line string may end with quotes of its own.
  const std::size_t end =
      delimiter.size() == 1 ? length + 1 : text.find_first_not_of(quote, length);
  return std::min(end, text.size());
}

}  // namespace

void check_key_depth(std::string_view text, const std::string& file_name) {
  std::uint16_t period_count = 0;
  std::vector<std::uint16_t> outer_counts;  // At each open bracket or brace.
  for (std::size_t offset = 0; offset < text.size();) {
    const char character = text[offset];
    if (character == '"' || character == '\'') {
      offset += get_string_length(text.substr(offset));
    } else if (character == '#') {
      offset = text.find('\n', offset);
    } else {
      if (character == '.') {
        ++period_count;
      } else if (character == '[' || character == '{') {
        outer_counts.push_back(period_count);
      } else if (character == ']' || character == '}') {
        outer_counts.resize(std::max<std::size_t>(outer_counts.size(), 1) - 1);
      } else if (character == ',' || character == '\n') {
        period_count = outer_counts.empty() ? 0 : outer_counts.back();
      }
      if (period_count > kMaxPeriodCount) {
        throw InputError(
            fmt::format("{}:{}: a key and those around it have more than {} periods", file_name,
                        1 + std::ranges::count(text.substr(0, offset), '\n'), kMaxPeriodCount));
      }
      ++offset;
    }
  }
}

std::string_view TomlSource::find_literal(std::size_t line_number, std::size_t column_number) {
  if (line_start_indices_.empty()) {
    line_start_indices_.push_back(0);
    for (std::uint32_t offset = 0; offset < text_.size(); ++offset) {
      if ((text_[offset] & 0xC0) != 0x80) {
        code_point_offsets_.push_back(offset);
      }
      if (text_[offset] == '\n') {
        line_start_indices_.push_back(code_point_offsets_.size());
      }
    }
  }
  const std::string_view rest = text_.substr(
      code_point_offsets_.at(line_start_indices_.at(line_number - 1) + column_number - 1));
  return trim_whitespace(rest.substr(0, rest.find_first_of(",]}#\n")));
}

}  // namespace spray
