#include "scenario/document.hpp"

#include <fmt/format.h>

// toml++ 3.3 asserts conditions that malformed input such as "a = [}" violates, and with NDEBUG it
// lets the compiler assume them. With neither, it reports the syntax error.
#undef NDEBUG
#define TOML_ASSERT(condition) static_cast<void>(0)
#define TOML_ENABLE_FORMATTERS 0
#include <toml++/toml.h>

#include <algorithm>
#include <optional>

#include "base/error.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

using Kind = DocumentNode::Kind;

// The TOML library recurses once for each part of a dotted key, with no limit of its own.
constexpr std::ptrdiff_t kMaxPeriodsPerLine = 256;

void check_key_depth(std::string_view text, const std::string& file_name) {
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = pop_line(text);
    if (std::count(line.begin(), line.end(), '.') > kMaxPeriodsPerLine) {
      throw InputError(fmt::format("{}:{}: line has more than {} periods", file_name, line_number,
                                   kMaxPeriodsPerLine));
    }
  }
}

std::string format_scalar(const toml::node& node) {
  if (const auto* value = node.as_string()) {
    return value->get();
  }
  if (const auto* value = node.as_integer()) {
    return fmt::to_string(value->get());
  }
  if (const auto* value = node.as_floating_point()) {
    return fmt::to_string(value->get());
  }
  if (const auto* value = node.as_boolean()) {
    return fmt::to_string(value->get());
  }
  return "<date or time>";
}

DocumentNode convert_node(const toml::node& source, std::string_view key,
                          const std::string& location, bool has_line_numbers) {
  DocumentNode node;
  node.key = convert_to_lowercase(key);
  node.location =
      has_line_numbers ? fmt::format("{}:{}", location, source.source().begin.line) : location;
  if (const toml::table* table = source.as_table()) {
    for (const auto& [child_key, child] : *table) {
      node.children.push_back(convert_node(child, child_key, location, has_line_numbers));
    }
  } else if (const toml::array* array = source.as_array()) {
    node.kind = Kind::kArray;
    for (const toml::node& child : *array) {
      node.children.push_back(convert_node(child, key, location, has_line_numbers));
    }
  } else {
    node.kind = Kind::kScalar;
    node.text = format_scalar(source);
  }
  return node;
}

DocumentNode make_node(Kind kind, std::string_view key, const std::string& location,
                       std::string_view text = {}) {
  return {kind, std::string(key), location, std::string(text), {}};
}

// A shell removes quotes, so text that is not a TOML value is a string or an array of strings.
DocumentNode parse_value(std::string_view text, std::string_view key, const std::string& location) {
  check_key_depth(text, location);
  try {
    return convert_node(toml::parse(fmt::format("value = {}", text)).at("value"), key, location,
                        false);
  } catch (const toml::parse_error&) {
    if (!text.starts_with('[') || !text.ends_with(']')) {
      return make_node(Kind::kScalar, key, location, text);
    }
    DocumentNode array = make_node(Kind::kArray, key, location);
    for (const std::string_view element : split_tokens(text, "[],")) {
      array.children.push_back(make_node(Kind::kScalar, key, location, trim_whitespace(element)));
    }
    return array;
  }
}

// Returns the index of the child that `part` of a dotted key names; appends one if none exists.
std::size_t find_or_append_child(DocumentNode& parent, std::string_view part,
                                 const std::string& location) {
  std::vector<DocumentNode>& children = parent.children;
  std::size_t index = 0;
  if (parent.kind == Kind::kTable) {
    index = std::find_if(children.begin(), children.end(),
                         [&](const DocumentNode& child) { return child.key == part; }) -
            children.begin();
  } else if (parent.kind == Kind::kArray) {
    index = parse_decimal(part).value_or(SIZE_MAX);
    if (index > children.size()) {
      throw InputError(fmt::format("{}: expected an index from 0 to {} after \"{}.\", not {}",
                                   location, children.size(), parent.key, quote_text(part)));
    }
    part = parent.key;
  } else {
    throw InputError(fmt::format("{}: {} is not a table", location, parent.key));
  }
  if (index == children.size()) {
    children.push_back(make_node(Kind::kTable, part, location));
  }
  return index;
}

}  // namespace

DocumentNode parse_document(std::string_view text, const std::string& file_name,
                            std::span<const std::string_view> block_keys) {
  check_key_depth(text, file_name);
  DocumentNode root;
  try {
    root = convert_node(toml::parse(text), "", file_name, true);
  } catch (const toml::parse_error& error) {
    std::string_view line;
    for (std::size_t index = 0; index < error.source().begin.line; ++index) {
      line = pop_line(text);
    }
    throw InputError(fmt::format("{}:{}: {}, in {}", file_name, error.source().begin.line,
                                 error.description(), quote_text(line)));
  }
  root.location = file_name;
  for (const std::string_view key : block_keys) {
    const std::size_t child_count = root.children.size();
    const std::size_t index = find_or_append_child(root, key, file_name);
    DocumentNode& child = root.children[index];
    if (child.kind == Kind::kTable) {
      DocumentNode array = make_node(Kind::kArray, key, child.location);
      if (index < child_count) {
        array.children.push_back(std::move(child));
      }
      child = std::move(array);
    }
  }
  return root;
}

void apply_assignment(DocumentNode& root, std::string_view assignment,
                      const std::string& location) {
  const std::size_t separator = assignment.find('=');
  const std::string dotted_key = convert_to_lowercase(assignment.substr(0, separator));
  check_key_depth(dotted_key, location);
  const std::vector<std::string_view> parts = split_tokens(dotted_key, ". ");
  if (separator == std::string_view::npos || parts.empty()) {
    throw InputError(fmt::format("{}: expected KEY=VALUE", location));
  }
  DocumentNode* parent = nullptr;
  DocumentNode* node = &root;
  for (const std::string_view part : parts) {
    if (node->kind == Kind::kArray && node->children.size() == 1 && !parse_decimal(part)) {
      node = node->children.data();
    }
    parent = node;
    const std::size_t index = find_or_append_child(*parent, part, location);
    node = &parent->children[index];
  }
  const std::string_view value = trim_whitespace(assignment.substr(separator + 1));
  if (value.empty()) {
    parent->children.erase(parent->children.begin() + (node - parent->children.data()));
  } else {
    *node = parse_value(value, node->key, location);
  }
}

}  // namespace spray
