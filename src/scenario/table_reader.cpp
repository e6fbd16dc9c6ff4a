#include "scenario/table_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>

#include "base/error.hpp"
#include "scenario/limits.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

using Kind = DocumentNode::Kind;

std::string format_value(const DocumentNode& node) {
  constexpr std::size_t kMaxElementCount = 4;
  if (node.kind == Kind::kScalar) {
    return parse_decimal(node.text) ? node.text : quote_text(node.text);
  }
  if (node.kind == Kind::kTable) {
    return "{...}";
  }
  std::vector<std::string> elements;
  for (const DocumentNode& child : node.children) {
    if (elements.size() == kMaxElementCount) {
      elements.emplace_back("...");
      break;
    }
    elements.push_back(format_value(child));
  }
  return fmt::format("[{}]", fmt::join(elements, ", "));
}

template <typename Value>
Value read_quantity(const ValueReader& reader, Value (*parse)(std::string_view),
                    std::string (*format)(Value), Value min, Value max) {
  const std::string_view text = reader.read_text();
  Value value{};
  try {
    value = parse(text);
  } catch (const InputError& error) {
    reader.throw_error(error.what());
  }
  if (value < min || value > max) {
    reader.throw_error(fmt::format("expected a value from {} to {}", format(min), format(max)));
  }
  return value;
}

std::string describe_table(const DocumentNode& table) {
  return table.key.empty() ? "the top level" : fmt::format("[{}]", table.key);
}

}  // namespace

void ValueReader::throw_error(std::string_view reason) const {
  throw InputError(
      fmt::format("{}: {} = {}: {}", node_->location, node_->key, format_value(*node_), reason));
}

bool ValueReader::is_word(std::string_view lowercase_word) const {
  return convert_to_lowercase(trim_whitespace(node_->text)) == lowercase_word;
}

std::string_view ValueReader::read_text() const {
  if (node_->kind != Kind::kScalar) {
    throw_error("expected a single value");
  }
  return trim_whitespace(node_->text);
}

std::string ValueReader::read_name() const {
  const std::string_view name = read_text();
  const auto is_control = [](unsigned char character) { return std::iscntrl(character) != 0; };
  if (name.empty() || name.size() > kMaxBlockNameSize || std::ranges::any_of(name, is_control)) {
    throw_error(fmt::format("expected 1 to {} bytes with no control character", kMaxBlockNameSize));
  }
  try {
    // The TOML parser validates the encoding, which a value from --set has bypassed.
    parse_document(fmt::format("# {}", name), "name", {});
  } catch (const InputError&) {
    throw_error("expected UTF-8 text");
  }
  return std::string(name);
}

bool ValueReader::read_boolean() const { return read_choice(make_names("false", "true")) == 1; }

std::uint64_t ValueReader::read_wide_integer(std::uint64_t min, std::uint64_t max) const {
  const std::optional<std::uint64_t> value = parse_decimal(read_text());
  if (!value || *value < min || *value > max) {
    throw_error(fmt::format("expected an integer from {} to {}", min, max));
  }
  return *value;
}

std::uint32_t ValueReader::read_integer(std::uint32_t min, std::uint32_t max) const {
  return static_cast<std::uint32_t>(read_wide_integer(min, max));
}

double ValueReader::read_number(double min, double max) const {
  const std::string_view text = read_text();
  double value = 0.0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || !(value >= min && value <= max)) {
    throw_error(fmt::format("expected a number from {} to {}", min, max));
  }
  return value;
}

std::uint64_t ValueReader::read_size(std::uint64_t min, std::uint64_t max) const {
  return read_quantity(*this, parse_size, format_size, min, max);
}

std::uint64_t ValueReader::read_rate(std::uint64_t min, std::uint64_t max) const {
  return read_quantity(*this, parse_rate, format_rate, min, max);
}

Picoseconds ValueReader::read_duration(Picoseconds min, Picoseconds max) const {
  return read_quantity(*this, parse_duration, format_duration, min, max);
}

std::size_t ValueReader::read_choice(std::span<const std::string_view> names) const {
  const auto match = std::find(names.begin(), names.end(), convert_to_lowercase(read_text()));
  if (match == names.end()) {
    throw_error(fmt::format("expected one of {}", fmt::join(names, ", ")));
  }
  return match - names.begin();
}

std::vector<ValueReader> ValueReader::read_elements() const {
  if (node_->kind != Kind::kArray) {
    return {*this};
  }
  return std::vector<ValueReader>(node_->children.begin(), node_->children.end());
}

std::pair<ValueReader, ValueReader> ValueReader::read_bounds() const {
  const std::vector<ValueReader> elements = read_elements();
  if (elements.empty() || elements.size() > 2) {
    throw_error("expected one value or [low, high]");
  }
  return {elements.front(), elements.back()};
}

TableReader::TableReader(const ValueReader& table, std::span<const std::string_view> known_keys)
    : table_(&table.get_node()) {
  if (table_->kind != Kind::kTable) {
    table.throw_error(fmt::format("expected a table, [{}]", table_->key));
  }
  const auto check_key = [&](const DocumentNode& child) {
    if (std::find(known_keys.begin(), known_keys.end(), child.key) == known_keys.end()) {
      throw InputError(fmt::format("{}: unknown key {} in {}; the nearest known key is \"{}\"",
                                   child.location, quote_text(child.key), describe_table(*table_),
                                   find_nearest_name(child.key, known_keys)));
    }
  };
  std::ranges::for_each(table_->absent_children, check_key);
  for (const DocumentNode& child : table_->children) {
    check_key(child);
    if (&require_value(child.key).get_node() != &child) {
      ValueReader(child).throw_error("the key appears twice, in different letter case");
    }
  }
}

std::optional<ValueReader> TableReader::find_value(std::string_view key) const {
  for (const DocumentNode& child : table_->children) {
    if (child.key == key) {
      return ValueReader(child);
    }
  }
  return std::nullopt;
}

ValueReader TableReader::require_value(std::string_view key) const {
  const std::optional<ValueReader> value = find_value(key);
  if (!value) {
    throw InputError(fmt::format("{}: {} lacks the required key \"{}\"", table_->location,
                                 describe_table(*table_), key));
  }
  return *value;
}

void TableReader::throw_error(std::string_view key, std::string_view reason) const {
  if (const auto value = find_value(key)) {
    value->throw_error(reason);
  }
  throw InputError(fmt::format("{}: {} has the default \"{}\": {}", table_->location,
                               describe_table(*table_), key, reason));
}

void TableReader::read_boolean(std::string_view key, bool& result) const {
  if (const auto value = find_value(key)) {
    result = value->read_boolean();
  }
}

void TableReader::read_integer(std::string_view key, std::uint32_t& result, std::uint32_t min,
                               std::uint32_t max) const {
  if (const auto value = find_value(key)) {
    result = value->read_integer(min, max);
  }
}

void TableReader::read_size(std::string_view key, std::uint32_t& result, std::uint32_t min,
                            std::uint32_t max) const {
  if (const auto value = find_value(key)) {
    result = static_cast<std::uint32_t>(value->read_size(min, max));
  }
}

void TableReader::read_duration(std::string_view key, Picoseconds& result, Picoseconds min,
                                Picoseconds max) const {
  if (const auto value = find_value(key)) {
    result = value->read_duration(min, max);
  }
}

void TableReader::read_duration_range(std::string_view key, DurationRange& result,
                                      Picoseconds max) const {
  if (const auto value = find_value(key)) {
    const auto [low, high] = value->read_bounds();
    result.min = low.read_duration(Picoseconds{0}, max);
    result.max = high.read_duration(result.min, max);
  }
}

}  // namespace spray
