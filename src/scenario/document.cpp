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
#include "scenario/names.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"
#include "scenario/toml_source.hpp"

namespace spray {
namespace {

using Kind = DocumentNode::Kind;

constexpr std::size_t kMaxKeyPartCount = 256;

// Their values are text, which stays as typed even if it reads as a number or a date.
constexpr auto kTextKeys = make_names("name", "after", "file");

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

DocumentNode convert_node(const toml::node& source, std::string_view key, TomlSource& text,
                          const std::string& location, bool has_line_numbers) {
  DocumentNode node;
  node.key = convert_to_lowercase(key);
  node.location =
      has_line_numbers ? fmt::format("{}:{}", location, source.source().begin.line) : location;
  if (const toml::table* table = source.as_table()) {
    for (const auto& [child_key, child] : *table) {
      node.children.push_back(convert_node(child, child_key, text, location, has_line_numbers));
    }
  } else if (const toml::array* array = source.as_array()) {
    node.kind = Kind::kArray;
    for (const toml::node& child : *array) {
      node.children.push_back(convert_node(child, key, text, location, has_line_numbers));
    }
  } else {
    node.kind = Kind::kScalar;
    const toml::source_position& start = source.source().begin;
    const bool is_literal = !source.is_string() && std::ranges::count(kTextKeys, node.key) != 0;
    node.text = is_literal ? std::string(text.find_literal(start.line, start.column))
                           : format_scalar(source);
  }
  return node;
}

DocumentNode make_node(Kind kind, std::string_view key, const std::string& location,
                       std::string_view text = {}) {
  return {kind, std::string(key), location, std::string(text), {}, {}};
}

// A shell removes quotes, so text that is not a TOML value is a string or an array of strings.
DocumentNode parse_value(std::string_view text, std::string_view key, const std::string& location) {
  check_key_depth(text, location);
  const std::string document = fmt::format("value = {}", text);
  TomlSource source(document);
  try {
    return convert_node(toml::parse(document).at("value"), key, source, location, false);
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
    if (index == SIZE_MAX && children.empty()) {
      throw InputError(fmt::format("{}: the scenario has no [[{}]] block", location, parent.key));
    }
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
    TomlSource source(text);
    root = convert_node(toml::parse(text), "", source, file_name, true);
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
  const std::vector<std::string_view> parts = split_tokens(dotted_key, ". ");
  if (separator == std::string_view::npos || parts.empty() || parts.size() > kMaxKeyPartCount) {
    throw InputError(fmt::format("{}: expected KEY=VALUE", location));
  }
  DocumentNode* parent = nullptr;
  DocumentNode* node = &root;
  bool is_new = false;
  for (const std::string_view part : parts) {
    if (node->kind == Kind::kArray && node->children.size() == 1 && !parse_decimal(part)) {
      node = node->children.data();
    }
    parent = node;
    const std::size_t child_count = parent->children.size();
    const std::size_t index = find_or_append_child(*parent, part, location);
    is_new = index == child_count;
    node = &parent->children[index];
  }
  const std::string_view value = trim_whitespace(assignment.substr(separator + 1));
  if (!value.empty()) {
    *node = parse_value(value, node->key, location);
    return;
  }
  const std::ptrdiff_t index = node - parent->children.data();
  if (is_new && parent->kind == Kind::kArray) {
    throw InputError(fmt::format("{}: {} has {} elements, which count from 0, so none has index {}",
                                 location, parent->key, index, index));
  }
  if (is_new) {
    parent->absent_children.push_back(std::move(*node));
  }
  parent->children.erase(parent->children.begin() + index);
}

}  // namespace spray
