#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/units.hpp"
#include "scenario/document.hpp"
#include "scenario/duration_range.hpp"
#include "scenario/names.hpp"

// Typed access to a document. Every failure is an InputError with the location, key and value.
namespace spray {

// A value that the user gave. Bounds are inclusive.
class ValueReader {
 public:
  explicit ValueReader(const DocumentNode& node) : node_(&node) {}

  [[noreturn]] void throw_error(std::string_view reason) const;

  [[nodiscard]] const DocumentNode& get_node() const { return *node_; }
  [[nodiscard]] bool is_word(std::string_view lowercase_word) const;
  [[nodiscard]] std::string_view read_text() const;
  // Text that the outputs can show: UTF-8, short, and with no control character.
  [[nodiscard]] std::string read_name() const;
  [[nodiscard]] bool read_boolean() const;
  [[nodiscard]] std::uint64_t read_wide_integer(std::uint64_t min, std::uint64_t max) const;
  [[nodiscard]] std::uint32_t read_integer(std::uint32_t min, std::uint32_t max) const;
  [[nodiscard]] double read_number(double min, double max) const;
  [[nodiscard]] std::uint64_t read_size(std::uint64_t min, std::uint64_t max) const;
  [[nodiscard]] std::uint64_t read_rate(std::uint64_t min, std::uint64_t max) const;
  [[nodiscard]] Picoseconds read_duration(Picoseconds min, Picoseconds max) const;

  // Returns the value's index in `names`.
  [[nodiscard]] std::size_t read_choice(std::span<const std::string_view> names) const;

  template <typename Enum>
  [[nodiscard]] Enum read_enum() const {
    return static_cast<Enum>(read_choice(list_enum_names<Enum>()));
  }

  // The elements of an array; any other value is its own single element.
  [[nodiscard]] std::vector<ValueReader> read_elements() const;

  // The bounds of "[low, high]"; a single value is both.
  [[nodiscard]] std::pair<ValueReader, ValueReader> read_bounds() const;

 private:
  const DocumentNode* node_;
};

class TableReader {
 public:
  // Refuses a key that is not in `known_keys`.
  TableReader(const ValueReader& table, std::span<const std::string_view> known_keys);

  [[nodiscard]] std::optional<ValueReader> find_value(std::string_view key) const;
  [[nodiscard]] ValueReader require_value(std::string_view key) const;

  // Blames `key` if the table has it, and the table otherwise.
  [[noreturn]] void throw_error(std::string_view key, std::string_view reason) const;

  // Each of these leaves `result` at its default if `key` is absent.
  void read_boolean(std::string_view key, bool& result) const;
  void read_integer(std::string_view key, std::uint32_t& result, std::uint32_t min,
                    std::uint32_t max) const;
  void read_size(std::string_view key, std::uint32_t& result, std::uint32_t min,
                 std::uint32_t max) const;
  void read_duration(std::string_view key, Picoseconds& result, Picoseconds min,
                     Picoseconds max) const;
  void read_duration_range(std::string_view key, DurationRange& result, Picoseconds max) const;

  template <typename Enum>
  void read_enum(std::string_view key, Enum& result) const {
    if (const auto value = find_value(key)) {
      result = value->read_enum<Enum>();
    }
  }

 private:
  const DocumentNode* table_;
};

}  // namespace spray
