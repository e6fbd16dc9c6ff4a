#include "scenario/graph/line_scanner.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/error.hpp"
#include "scenario/text.hpp"

namespace spray::graph {
namespace {

bool is_separator(char character) {
  return character == ' ' || character == '\t' || character == ',' || character == ';';
}

bool is_punctuation(char character) {
  return character == ':' || character == '{' || character == '}';
}

bool starts_comment(std::string_view text) {
  return text[0] == '#' || (text[0] == '/' && (text.starts_with("//") || text.starts_with("/*")));
}

bool equals_in_any_case(std::string_view text, std::string_view lowercase_text) {
  return std::ranges::equal(text, lowercase_text, {},
                            [](unsigned char character) { return std::tolower(character); });
}

}  // namespace

void LineScanner::skip_separators() {
  while (!text_.empty() && (is_separator(text_[0]) || starts_comment(text_))) {
    std::size_t size = 1;
    if (text_.starts_with("/*")) {
      const std::size_t end = text_.find("*/", 2);
      if (end == std::string_view::npos) {
        throw_error("the comment has no closing */");
      }
      size = end + 2;
      line_number_ += std::ranges::count(text_.substr(0, size), '\n');
    } else if (!is_separator(text_[0])) {
      size = std::min(text_.find('\n'), text_.size());
    }
    text_.remove_prefix(size);
  }
}

std::string_view LineScanner::pop_token() {
  const std::string_view popped = token_;
  skip_separators();
  std::size_t size = 0;
  while (size < text_.size() && text_[size] != '\n' && !is_separator(text_[size]) &&
         !is_punctuation(text_[size]) && !starts_comment(text_.substr(size))) {
    ++size;
  }
  token_ = text_.substr(0, size == 0 && !text_.empty() && is_punctuation(text_[0]) ? 1 : size);
  text_.remove_prefix(token_.size());
  return popped;
}

bool LineScanner::advance_line() {
  if (!token_.empty()) {
    throw_unexpected("the end of the line");
  }
  for (pop_token(); token_.empty() && !text_.empty(); pop_token()) {
    text_.remove_prefix(1);
    ++line_number_;
  }
  return !token_.empty();
}

bool LineScanner::is_word(std::string_view lowercase_word) const {
  return equals_in_any_case(token_, lowercase_word);
}

bool LineScanner::accept_word(std::string_view lowercase_word) {
  return is_word(lowercase_word) && !pop_token().empty();
}

void LineScanner::require_word(std::string_view lowercase_word) {
  if (!accept_word(lowercase_word)) {
    throw_unexpected(quote_text(lowercase_word));
  }
}

void LineScanner::shorten_token(std::size_t size) {
  text_ = {token_.data() + size, text_.data() + text_.size()};
  token_ = token_.substr(0, size);
}

bool LineScanner::accept_prefix(std::string_view lowercase_word) {
  if (!equals_in_any_case(token_.substr(0, lowercase_word.size()), lowercase_word)) {
    return false;
  }
  shorten_token(lowercase_word.size());
  pop_token();
  return true;
}

void LineScanner::split_number() {
  const std::size_t size = token_.find_first_not_of("0123456789.+-eE");
  if (size != 0 && size != std::string_view::npos) {
    shorten_token(size);
  }
}

std::uint64_t LineScanner::read_integer(std::string_view name, std::uint64_t min,
                                        std::uint64_t max) {
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(token_.begin(), token_.end(), value);
  if (error != std::errc{} || end != token_.end() || value < min || value > max) {
    throw_unexpected(fmt::format("{} from {} to {}", name, min, max));
  }
  pop_token();
  return value;
}

void LineScanner::throw_error(std::string_view problem) const {
  throw InputError(fmt::format("{}:{}: {}", file_name_, line_number_, problem));
}

void LineScanner::throw_unexpected(std::string_view expectation) const {
  const char* end = text_.empty() ? "the end of the file" : "the end of the line";
  throw_error(
      fmt::format("expected {}, found {}", expectation, token_.empty() ? end : quote_text(token_)));
}

}  // namespace spray::graph
