#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

// All text for people passes through these functions, because it can quote any input.
namespace spray {

// Replaces each C0 and C1 control character except "\n" and "\t" by its TOML escape, as in \u001b.
std::string escape_control_characters(std::string_view text);

// These throw std::system_error, unless the reader has closed the pipe, as `head` does.
void write_standard_output(std::string_view text);
void flush_standard_output();

// Ignores errors: a log on a full disk must not end a run.
void write_standard_error(std::string_view text);

template <typename... Arguments>
void print_output(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_standard_output(fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <typename... Arguments>
void print_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  write_standard_error(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace spray
