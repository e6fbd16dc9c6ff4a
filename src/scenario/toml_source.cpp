#include "scenario/toml_source.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr std::size_t kMaxPeriodsPerLine = 256;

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
  std::size_t period_count = 0;
  for (std::size_t offset = 0; offset < text.size();) {
    const char character = text[offset];
    if (character == '"' || character == '\'') {
      offset += get_string_length(text.substr(offset));
    } else if (character == '#') {
      offset = text.find('\n', offset);
    } else {
      period_count = character == '\n' ? 0 : period_count + (character == '.' ? 1 : 0);
      if (period_count > kMaxPeriodsPerLine) {
        throw InputError(
            fmt::format("{}:{}: line has more than {} periods outside strings", file_name,
                        1 + std::ranges::count(text.substr(0, offset), '\n'), kMaxPeriodsPerLine));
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
