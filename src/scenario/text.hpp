#pragma once

#include <cstddef>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace spray {

// Returns the file's text as UTF-8, with no byte-order mark and with "\n" as the line ending.
// Throws InputError if the file is unreadable, is not text, or has more than `max_size` bytes.
std::string read_text_file(const std::filesystem::path& path, std::size_t max_size);

// Removes the first line and its "\n" from `text`, and returns that line.
std::string_view pop_line(std::string_view& text);

std::string_view trim_whitespace(std::string_view text);
std::string convert_to_lowercase(std::string_view text);

// Splits `text` at any character of `separators`, and leaves out the empty tokens.
std::vector<std::string_view> split_tokens(std::string_view text, std::string_view separators);

// `text` in double quotes for a message, with control characters escaped and a long tail cut.
std::string quote_text(std::string_view text);

// The element of `candidates` with the least edit distance to `name`.
std::string_view find_nearest_name(std::string_view name,
                                   std::span<const std::string_view> candidates);

}  // namespace spray
