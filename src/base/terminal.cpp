#include "base/terminal.hpp"

#include <cerrno>
#include <cstdio>
#include <system_error>

namespace spray {
namespace {

void check_output_result(int result) {
  if (result == EOF && errno != EPIPE) {
    throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
  }
}

}  // namespace

std::string escape_control_characters(std::string_view text) {
  std::string result;
  result.reserve(text.size());
  for (const unsigned char byte : text) {
    // In UTF-8, U+0080 to U+009F follow the byte 0xC2.
    const bool is_c1_control = byte >= 0x80 && byte <= 0x9F && result.ends_with('\xC2');
    if (is_c1_control) {
      result.pop_back();
    }
    if (is_c1_control || byte == 0x7F || (byte < 0x20 && byte != '\n' && byte != '\t')) {
      result += fmt::format("\\u{:04x}", byte);
    } else {
      result += static_cast<char>(byte);
    }
  }
  return result;
}

void write_standard_output(std::string_view text) {
  check_output_result(std::fputs(escape_control_characters(text).c_str(), stdout));
}

void flush_standard_output() { check_output_result(std::fflush(stdout)); }

void write_standard_error(std::string_view text) {
  static_cast<void>(std::fputs(escape_control_characters(text).c_str(), stderr));
}

}  // namespace spray
