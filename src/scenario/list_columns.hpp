#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "scenario/list_row.hpp"
#include "scenario/names.hpp"

namespace spray {

inline constexpr auto kColumnNames = make_names("src", "dst", "bytes", "start_ns");

struct ListHeader {
  char separator;
  std::size_t field_count;
  bool has_unnamed_tail;  // The line ends with a separator.
  std::array<std::size_t, kColumnNames.size()> column_indices;
};

// Whether all of `field` looks like a number, with any marks, exponent and unit: "2,5", "64MiB".
bool resembles_quantity(std::string_view field);

// Finds an unquoted "65,536", or between spaces "65 536" or "64 MiB", that has moved a part of a
// row into an ignored column.
class ShiftDetector {
 public:
  ShiftDetector(const ListHeader& header, const ListRowReader& reader);

  // Throws InputError for such a row that has a unit, or is longer than the header.
  void add_row(const std::vector<std::string>& fields);

  // Throws InputError for any other such row, unless the other rows show that it has one reading.
  void check_rows() const;

 private:
  // An ignored column that directly follows a required one, and what the rows show about it.
  struct IgnoredColumn {
    std::size_t index;
    bool has_text = false;
    bool is_omitted = false;  // By a row, or it has no name.
    bool has_number = false;  // In a row with one reading.
    // By required column: the error of the first row that may have a grouped number there.
    std::array<std::string, kColumnNames.size()> errors{};
  };

  void check_units(const std::vector<std::string>& fields) const;
  void add_cell(const std::vector<std::string>& fields, IgnoredColumn& ignored_column) const;

  const ListHeader* header_;
  const ListRowReader* reader_;
  std::size_t ignored_index_;  // Of the first column after the required ones.
  std::vector<IgnoredColumn> ignored_columns_;
  std::array<bool, kColumnNames.size()> has_ungrouped_number_{};  // Of four or more digits.
};

}  // namespace spray
