#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

// A TOML document before interpretation. Scalars stay text, so that a value from the command line
// and one from a file take the same path, and the TOML library stays in one translation unit.
namespace spray {

struct DocumentNode {
  enum class Kind : std::uint8_t { kScalar, kArray, kTable };

  Kind kind = Kind::kTable;
  std::string key;       // In lower case; an array's elements repeat the array's key.
  std::string location;  // "step.toml:12", or the command-line argument.
  std::string text;      // Of a scalar.
  std::vector<DocumentNode> children;
  // Keys that an assignment removed although the table lacked them; they must be known keys too.
  std::vector<DocumentNode> absent_children;

  [[nodiscard]] bool is_override() const { return location.starts_with("--set "); }
};

// Throws InputError on a syntax error. Each table at the top level whose key is in `block_keys`
// becomes an array of one table, so that [traffic] means [[traffic]].
DocumentNode parse_document(std::string_view text, const std::string& file_name,
                            std::span<const std::string_view> block_keys);

// The location of the nodes that --set `assignment` creates.
std::string format_override_location(std::string_view assignment);

// Applies `assignment`, such as "traffic.0.size=1MiB", to `root`. An index may be left out if the
// array has one table, and the index after the last appends a table. An empty value removes the
// key or table. `location` names the assignment in messages.
void apply_assignment(DocumentNode& root, std::string_view assignment, const std::string& location);

}  // namespace spray
