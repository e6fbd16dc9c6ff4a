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

// Finds an unquoted "65,536", or between spaces "65 536" or "64 MiB", that has moved a part of a
// row into an ignored column.
class ShiftDetector {
 public:
  ShiftDetector(const ListHeader& header, const ListRowReader& reader);

  // Throws InputError for such a row that has a unit, or is longer than the header.
  void add_row(const std::vector<std::string>& fields);

  // Throws InputError for any other such row, if the file shows that the column holds no numbers.
  void check_rows() const;

 private:
  void check_units(const std::vector<std::string>& fields) const;

  const ListHeader* header_;
  const ListRowReader* reader_;
  std::size_t ignored_index_;  // Of the first column after the required ones.
  bool is_text_column_;        // It has no name, or a row omits it or has text in it.
  bool is_numeric_column_ = false;
  std::optional<std::string> error_;
};

}  // namespace spray
