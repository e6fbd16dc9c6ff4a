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
  std::vector<bool> is_unnamed;  // By field index.
  std::array<std::size_t, kColumnNames.size()> column_indices;
};

// Whether all of `field` looks like a number, with any marks, exponent and unit: "2,5", "64MiB".
bool resembles_quantity(std::string_view field);

// Finds an unquoted "65,536", or between spaces "65 536" or "64 MiB", that has moved a part of a
// row into an ignored column. A row has a second reading if such fields, joined, still give a value
// of the right kind in each required column. It is read as written unless the file supports that
// reading. Between tabs, the second reading takes repeated tabs for alignment, not for empty cells.
class ShiftDetector {
 public:
  ShiftDetector(const ListHeader& header, const ListRowReader& reader);

  // `record` is the text of `fields`. Throws InputError if the row itself supports its second
  // reading: it has a unit as a field or a group such as "072", or has not the header's length.
  void add_row(const std::vector<std::string>& fields, std::string_view record);

  // Throws InputError for the first row whose second reading the other rows support.
  void check_rows() const;

 private:
  struct Row {
    const std::vector<std::string>& fields;
    std::string_view record;
  };

  // An ignored column that directly follows a required one, and what the rows show about it.
  struct IgnoredColumn {
    std::size_t index;
    bool is_unnamed;
    bool has_text = false;
    bool is_omitted = false;  // By a row.
    bool has_number = false;  // In a row with one reading.
    // By required column: the error of the first row that may have a grouped number there.
    std::array<std::string, kColumnNames.size()> errors{};
    // That of the first such row that lacks the header's trailing separator.
    std::string short_row_error{};
  };

  // Returns kColumnNames.size() for an ignored column.
  [[nodiscard]] std::size_t find_column(std::size_t index) const;
  [[nodiscard]] bool is_column_value(std::string_view cell, std::size_t column) const;
  // Whether `column` can take a grouped number, and each required column up to the field
  // `end_index` then has a value.
  [[nodiscard]] bool has_second_reading(const Row& row, std::size_t column,
                                        std::size_t end_index) const;
  void check_repeated_tabs(const Row& row);
  void check_units(const std::vector<std::string>& fields) const;
  void add_cell(const Row& row, IgnoredColumn& ignored_column) const;

  const ListHeader* header_;
  const ListRowReader* reader_;
  std::size_t ignored_index_;  // Of the first column after the required ones.
  std::vector<IgnoredColumn> ignored_columns_;
  bool has_full_row_ = false;  // With a field for each column, unnamed ones included.
  std::array<bool, kColumnNames.size()> has_ungrouped_number_{};  // Of four or more digits.
  std::string tab_error_;  // Of the first row with two readings of repeated tabs.
  // A row has another length than the header, or one with two readings has an unnamed cell.
  bool has_tab_alignment_ = false;
};

}  // namespace spray
