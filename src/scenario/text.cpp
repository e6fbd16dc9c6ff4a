#include "scenario/text.hpp"

#include <fmt/format.h>
#include <iconv.h>

#include <algorithm>
#include <numeric>

#include "base/error.hpp"
#include "scenario/input_file.hpp"

namespace spray {
namespace {

constexpr std::size_t kMaxQuotedLength = 80;

[[noreturn]] void throw_file_error(const std::filesystem::path& path, std::string_view reason) {
  throw InputError(fmt::format("{}: {}", path.string(), reason));
}

std::string convert_from_utf16(std::string bytes, const std::filesystem::path& path) {
  std::string text(bytes.size() * 2, '\0');
  char* input = bytes.data();
  char* output = text.data();
  std::size_t input_size = bytes.size();
  std::size_t output_size = text.size();
  iconv_t converter = iconv_open("UTF-8", "UTF-16");
  iconv(converter, &input, &input_size, &output, &output_size);
  iconv_close(converter);
  if (input_size != 0) {
    throw_file_error(path, "cannot decode UTF-16 text; save the file as UTF-8");
  }
  text.resize(text.size() - output_size);
  return text;
}

void normalize_line_endings(std::string& text) {
  std::size_t size = 0;
  char previous = '\0';
  for (const char character : text) {
    if (character != '\n' || previous != '\r') {
      text[size++] = character == '\r' ? '\n' : character;
    }
    previous = character;
  }
  text.resize(size);
}

std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> row(right.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char character : left) {
    std::size_t diagonal = row[0]++;
    for (std::size_t column = 1; column < row.size(); ++column) {
      const std::size_t substitution = diagonal + (character == right[column - 1] ? 0 : 1);
      diagonal = row[column];
      row[column] = std::min({substitution, row[column] + 1, row[column - 1] + 1});
    }
  }
  return row.back();
}

}  // namespace

std::string read_text_file(const std::filesystem::path& path, std::size_t max_size) {
  std::string text = read_input_file(path, max_size);
  if (text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) {
    text = convert_from_utf16(std::move(text), path);
  } else if (text.starts_with("\xEF\xBB\xBF")) {
    text.erase(0, 3);
  }
  if (text.find('\0') != std::string::npos) {
    throw_file_error(path, "file contains NUL bytes; save it as UTF-8 text");
  }
  normalize_line_endings(text);
  return text;
}

std::string_view pop_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(text.size(), line.size() + 1));
  return line;
}

std::string_view trim_whitespace(std::string_view text) {
  const auto is_whitespace = [](char character) { return character == ' ' || character == '\t'; };
  while (!text.empty() && is_whitespace(text.front())) {
    text.remove_prefix(1);
  }
  while (!text.empty() && is_whitespace(text.back())) {
    text.remove_suffix(1);
  }
  return text;
}

std::string convert_to_lowercase(std::string_view text) {
  std::string lowercase(text);
  for (char& character : lowercase) {
    if (character >= 'A' && character <= 'Z') {
      character += 'a' - 'A';
    }
  }
  return lowercase;
}

std::vector<std::string_view> split_tokens(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> tokens;
  std::size_t begin = text.find_first_not_of(separators);
  while (begin != std::string_view::npos) {
    const std::size_t end = text.find_first_of(separators, begin);
    tokens.push_back(text.substr(begin, end - begin));
    begin = text.find_first_not_of(separators, end);
  }
  return tokens;
}

std::string quote_text(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedLength),
                     text.size() > kMaxQuotedLength ? "..." : "");
}

std::string_view find_nearest_name(std::string_view name,
                                   std::span<const std::string_view> candidates) {
  name = name.substr(0, kMaxQuotedLength);
  return *std::min_element(candidates.begin(), candidates.end(), [&](auto left, auto right) {
    return compute_edit_distance(name, left) < compute_edit_distance(name, right);
  });
}

}  // namespace spray
