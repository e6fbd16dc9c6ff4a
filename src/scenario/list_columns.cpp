#include "scenario/list_columns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/error.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr std::size_t kGroupDigitCount = 3;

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

}  // namespace

bool resembles_quantity(std::string_view field) {
  const auto skip_characters = [&field](std::string_view characters) {
    field.remove_prefix(std::min(field.find_first_not_of(characters), field.size()));
  };
  skip_characters("+.");
  if (count_leading_digits(field) == 0) {
    return false;
  }
  skip_characters("0123456789.,' ");
  if (field.starts_with('e') || field.starts_with('E')) {
    skip_characters("eE+-0123456789");
  }
  return field.empty() || is_size_unit(field) || is_duration_unit(field);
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
      ignored_columns_.push_back(
          {.index = index,
           .is_omitted = header.has_unnamed_tail && index + 1 == header.field_count});
    }
  }
}

void ShiftDetector::add_row(const std::vector<std::string>& fields) {
  if (header_->separator == ' ') {
    check_units(fields);
    for (std::size_t column = 0; column < kColumnNames.size(); ++column) {
      const std::size_t index = header_->column_indices[column];
      has_ungrouped_number_[column] |=
          index < fields.size() && count_leading_digits(fields[index]) > kGroupDigitCount;
    }
  }
  for (IgnoredColumn& ignored_column : ignored_columns_) {
    add_cell(fields, ignored_column);
  }
}

void ShiftDetector::add_cell(const std::vector<std::string>& fields,
                             IgnoredColumn& ignored_column) const {
  if (fields.size() <= ignored_column.index) {
    ignored_column.is_omitted = true;
    return;
  }
  if (const std::string& cell = fields[ignored_column.index]; !resembles_quantity(cell)) {
    ignored_column.has_text |= !cell.empty();
    return;
  }
  const bool uses_spaces = header_->separator == ' ';
  const bool is_too_long = fields.size() > header_->field_count;
  bool has_one_reading = true;
  // Two NIC ids such as "1 200" are far more common than one with a space in it.
  for (std::size_t column = uses_spaces ? 2 : 0; column < kColumnNames.size(); ++column) {
    const std::size_t index = header_->column_indices[column];
    if (index > ignored_column.index || !may_be_one_number(fields[index], fields[index + 1])) {
      continue;
    }
    has_one_reading = false;
    std::string& error = ignored_column.errors[column];
    if (error.empty() || is_too_long) {
      error = reader_->format_error(
          {kColumnNames[column], fields[index]},
          fmt::format("it may be one number with the next field, {}; write it without a {}, and "
                      "give each row the header's {} fields{}",
                      quote_text(fields[index + 1]), uses_spaces ? "space" : "comma",
                      header_->field_count,
                      uses_spaces ? ". If they are two, separate the fields with commas" : ""));
    }
    if (is_too_long) {
      throw InputError(error);
    }
  }
  ignored_column.has_number |= has_one_reading;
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
  for (const IgnoredColumn& ignored_column : ignored_columns_) {
    for (std::size_t column = 0; column < kColumnNames.size(); ++column) {
      // Between spaces a row with the header's field count may still have an empty cell.
      const bool is_ambiguous = header_->separator == ' '
                                    ? !ignored_column.has_number || (ignored_column.is_omitted &&
                                                                     !has_ungrouped_number_[column])
                                    : !ignored_column.has_number &&
                                          (ignored_column.is_omitted || ignored_column.has_text);
      if (is_ambiguous && !ignored_column.errors[column].empty()) {
        throw InputError(ignored_column.errors[column]);
      }
    }
  }
}

}  // namespace spray
