#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

// What the TOML library does not tell about a document's text.
namespace spray {

// Throws InputError if a key and the keys that enclose it have too many periods. The library
// recurses once for each part of a dotted key, with no limit of its own.
void check_key_depth(std::string_view text, const std::string& file_name);

class TomlSource {
 public:
  explicit TomlSource(std::string_view text) : text_(text) {}

  // The number, boolean or date at a position, as it was typed. Both count code points from 1.
  std::string_view find_literal(std::size_t line_number, std::size_t column_number);

 private:
  std::string_view text_;
  // Built at the first call.
  std::vector<std::uint32_t> code_point_offsets_;
  std::vector<std::size_t> line_start_indices_;  // Into code_point_offsets_.
};

}  // namespace spray
