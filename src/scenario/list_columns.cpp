#include "scenario/list_columns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <tuple>
#include <utility>

#include "base/error.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr std::size_t kGroupDigitCount = 3;
constexpr std::size_t kMaxGroupCount = 5;  // Of the largest start_ns.
constexpr std::size_t kSizeColumn = 2;     // The NIC ids precede it.

std::size_t count_leading_digits(std::string_view field) {
  return std::ranges::find_if(field,
                              [](char character) { return character < '0' || character > '9'; }) -
         field.begin();
}

bool may_be_one_number(std::string_view field, std::string_view next_field) {
  field.remove_prefix(field.starts_with('+') ? 1 : 0);
  return field.size() <= kGroupDigitCount && count_leading_digits(field) == field.size() &&
         !field.starts_with('0') && count_leading_digits(next_field) == kGroupDigitCount;
}

// As a date or an address has, unlike "2.5" or "1.048.576".
bool has_irregular_periods(std::string_view field) {
  if (std::ranges::count(field, '.') <= 1) {
    return false;
  }
  const std::vector<std::string_view> parts = split_tokens(field, ".");
  return std::any_of(parts.begin() + 1, parts.end(), [](std::string_view part) {
    return count_leading_digits(part) != kGroupDigitCount;
  });
}

// The text after the number at the start of `field`. Returns nothing if there is no number.
std::optional<std::string_view> find_unit(std::string_view field) {
  const auto skip_characters = [&field](std::string_view characters) {
    field.remove_prefix(std::min(field.find_first_not_of(characters), field.size()));
  };
  skip_characters("+.");
  if (count_leading_digits(field) == 0) {
    return std::nullopt;
  }
  skip_characters("0123456789.,' ");
  if (field.starts_with('e') || field.starts_with('E')) {
    skip_characters("eE+-0123456789");
  }
  return field;
}

}  // namespace

bool resembles_quantity(std::string_view field) {
  const std::optional<std::string_view> unit = find_unit(field);
  return unit && (unit->empty() || is_size_unit(*unit) || is_duration_unit(*unit));
}

ShiftDetector::ShiftDetector(const ListHeader& header, const ListRowReader& reader)
    : header_(&header),
      reader_(&reader),
      ignored_index_(std::ranges::max(header.column_indices) + 1) {
  for (const std::size_t required_index : header.column_indices) {
    const std::size_t index = required_index + 1;
    // Between commas an empty cell leaves a field, so a row can omit only its last cells.
    const bool can_be_omitted = header.separator == ' '
                                    ? std::ranges::count(header.column_indices, index) == 0
                                    : header.separator == ',' && index == ignored_index_;
    if (can_be_omitted && index < header.field_count) {
      ignored_columns_.push_back({.index = index, .is_unnamed = header.is_unnamed[index]});
    }
  }
}

void ShiftDetector::add_row(const std::vector<std::string>& fields, std::string_view record) {
  has_full_row_ |= fields.size() >= header_->field_count;
  if (header_->separator == '\t') {
    check_repeated_tabs({fields, record});
  }
  if (header_->separator == ' ') {
    check_units(fields);
    for (std::size_t column = 0; column < kColumnNames.size(); ++column) {
      const std::size_t index = header_->column_indices[column];
      has_ungrouped_number_[column] |=
          index < fields.size() && count_leading_digits(fields[index]) > kGroupDigitCount;
    }
  }
  for (IgnoredColumn& ignored_column : ignored_columns_) {
    add_cell({fields, record}, ignored_column);
  }
}

std::size_t ShiftDetector::find_column(std::size_t index) const {
  return std::ranges::find(header_->column_indices, index) - header_->column_indices.begin();
}

bool ShiftDetector::is_column_value(std::string_view cell, std::size_t column) const {
  if (column < kSizeColumn) {
    return reader_->is_nic_id(cell);
  }
  const std::optional<std::string_view> unit = find_unit(cell);
  return unit && !has_irregular_periods(cell) &&
         (unit->empty() || (column == kSizeColumn ? is_size_unit(*unit) : is_duration_unit(*unit)));
}

bool ShiftDetector::has_second_reading(const Row& row, std::size_t column,
                                       std::size_t end_index) const {
  const std::vector<std::string>& fields = row.fields;
  const std::size_t first_index = header_->column_indices[column];
  // A quote or another space between two fields shows that they are two.
  const auto has_next_group = [&](std::size_t index) {
    return index + 1 < fields.size() &&
           count_leading_digits(fields[index]) == fields[index].size() &&
           count_leading_digits(fields[index + 1]) == kGroupDigitCount &&
           row.record.find(fields[index] + header_->separator + fields[index + 1]) !=
               std::string_view::npos;
  };
  // Bit N: the earlier columns can have taken N further fields.
  std::uint32_t shifts = 1;
  for (std::size_t index = first_index; index < end_index && shifts != 0; ++index) {
    const std::size_t current_column = find_column(index);
    if (current_column == kColumnNames.size()) {
      continue;
    }
    for (std::uint32_t rest = std::exchange(shifts, 0); rest != 0; rest &= rest - 1) {
      const std::size_t start = index + std::countr_zero(rest);
      std::string cell;
      for (std::size_t last = start; last < std::min(fields.size(), start + kMaxGroupCount);
           ++last) {
        cell += fields[last];
        if (last != index && is_column_value(cell, current_column)) {
          shifts |= 1U << (last - index);
        }
        if (!has_next_group(last) || !may_be_one_number(fields[start], fields[start + 1])) {
          break;
        }
      }
    }
  }
  return shifts != 0;
}

void ShiftDetector::add_cell(const Row& row, IgnoredColumn& ignored_column) const {
  const std::vector<std::string>& fields = row.fields;
  if (fields.size() <= ignored_column.index) {
    ignored_column.is_omitted = true;
    return;
  }
  const std::string& cell = fields[ignored_column.index];
  const bool uses_spaces = header_->separator == ' ';
  const std::size_t named_field_count = header_->field_count - (header_->is_unnamed.back() ? 1 : 0);
  const bool has_wrong_length =
      fields.size() > header_->field_count || (!uses_spaces && fields.size() < named_field_count);
  bool has_one_reading = true;
  // Two NIC ids such as "1 200" are far more common than one with a space in it.
  for (std::size_t column = uses_spaces ? kSizeColumn : 0; column < kColumnNames.size(); ++column) {
    const std::size_t index = header_->column_indices[column];
    if (index > ignored_column.index || !may_be_one_number(fields[index], fields[index + 1]) ||
        !resembles_quantity(cell) || !has_second_reading(row, column, ignored_column.index)) {
      continue;
    }
    has_one_reading = false;
    // Ids may be padded with zeros, but sizes and times are not.
    const std::size_t next_column = find_column(index + 1);
    const bool is_evident =
        has_wrong_length || (fields[index + 1].starts_with('0') && next_column >= kSizeColumn &&
                             next_column < kColumnNames.size());
    const auto format_error = [&] {
      return reader_->format_error(
          {kColumnNames[column], fields[index]},
          fmt::format("it may be one number with the next field, {}; write it without a {}, and "
                      "give each row the header's {} fields. If they are two, {}",
                      quote_text(fields[index + 1]), uses_spaces ? "space" : "comma",
                      header_->field_count,
                      uses_spaces ? "separate the fields with commas" : "quote one of them"));
    };
    if (is_evident) {
      throw InputError(format_error());
    }
    if (std::string& error = ignored_column.errors[column]; error.empty()) {
      error = format_error();
    }
    if (!uses_spaces && fields.size() < header_->field_count &&
        ignored_column.short_row_error.empty()) {
      ignored_column.short_row_error = format_error();
    }
  }
  if (!has_one_reading) {
    return;
  }
  if (resembles_quantity(cell)) {
    ignored_column.has_number = true;
  } else {
    ignored_column.has_text |= !cell.empty();
  }
}

void ShiftDetector::check_repeated_tabs(const Row& row) {
  const std::vector<std::string>& fields = row.fields;
  const std::vector<bool>& is_unnamed = header_->is_unnamed;
  has_tab_alignment_ |= fields.size() != header_->field_count &&
                        !(is_unnamed.back() && fields.size() + 1 == header_->field_count);
  bool is_shifted = false;
  bool is_valid_as_written = true;
  bool has_unnamed_cell = false;
  // Tabs before the first name belong to an index column or an indentation.
  std::size_t index = std::ranges::find(is_unnamed, false) - is_unnamed.begin();
  std::size_t aligned_index = index;  // Of the field that belongs to the name at `index`.
  for (; index < header_->field_count; ++index) {
    const bool has_cell = index < fields.size() && !fields[index].empty();
    if (is_unnamed[index]) {
      has_unnamed_cell |= has_cell;
      continue;
    }
    if (const std::size_t column = find_column(index); column < kColumnNames.size()) {
      if (aligned_index >= fields.size() || !is_column_value(fields[aligned_index], column)) {
        return;
      }
      is_shifted |= !has_cell || fields[aligned_index] != fields[index];
      is_valid_as_written &= has_cell;
    }
    do {
      ++aligned_index;
    } while (aligned_index < fields.size() && fields[aligned_index].empty());
  }
  if (!is_shifted || aligned_index < fields.size()) {
    return;
  }
  has_tab_alignment_ |= has_unnamed_cell;
  if (tab_error_.empty() || !is_valid_as_written) {
    tab_error_ = reader_->format_error(
        {"row", row.record},
        "repeated tabs here or in the header may be empty cells or an alignment; put one "
        "tab between fields and give each row as many fields as the header, or align with spaces");
  }
  if (!is_valid_as_written) {
    throw InputError(tab_error_);
  }
}

void ShiftDetector::check_units(const std::vector<std::string>& fields) const {
  // The columns bytes and start_ns, with the units that they have by default.
  for (const auto& [column, is_unit, default_unit] :
       {std::tuple(2, &is_size_unit, "b"), std::tuple(3, &is_duration_unit, "ns")}) {
    const std::size_t index = header_->column_indices[column];
    const bool can_shift_columns = index + 1 != ignored_index_ &&
                                   (header_->field_count != kColumnNames.size() + 1 ||
                                    std::ranges::count(header_->column_indices, index + 1) != 0);
    if (index + 1 < fields.size() &&
        fields[index].find_last_of("0123456789.,") + 1 == fields[index].size() &&
        is_unit(fields[index + 1]) &&
        (can_shift_columns || convert_to_lowercase(fields[index + 1]) != default_unit)) {
      reader_->throw_error(
          {kColumnNames[column], fields[index]},
          fmt::format("the next field, {}, may be its unit; write the value as one field, or "
                      "separate the fields with commas",
                      quote_text(fields[index + 1])));
    }
  }
}

void ShiftDetector::check_rows() const {
  if (has_tab_alignment_ && !tab_error_.empty()) {
    throw InputError(tab_error_);
  }
  for (const IgnoredColumn& ignored_column : ignored_columns_) {
    for (std::size_t column = 0; column < kColumnNames.size(); ++column) {
      // Between spaces a row with the header's field count may still have an empty cell. Between
      // commas it is in doubt if a row omits that cell, or no row with one reading resembles it.
      const bool is_ambiguous = header_->separator == ' '
                                    ? !ignored_column.has_number || (ignored_column.is_omitted &&
                                                                     !has_ungrouped_number_[column])
                                    : ignored_column.is_omitted ||
                                          (!ignored_column.has_number &&
                                           (ignored_column.has_text || ignored_column.is_unnamed));
      if (is_ambiguous && !ignored_column.errors[column].empty()) {
        throw InputError(ignored_column.errors[column]);
      }
    }
    // If only the header has a trailing separator, no row is short.
    if (has_full_row_ && !ignored_column.short_row_error.empty()) {
      throw InputError(ignored_column.short_row_error);
    }
  }
}

}  // namespace spray
