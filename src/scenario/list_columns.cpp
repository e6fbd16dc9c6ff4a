#include "scenario/list_columns.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/error.hpp"
#include "scenario/quantity.hpp"
#include "scenario/text.hpp"

namespace spray {

ShiftDetector::ShiftDetector(const ListHeader& header, const ListRowReader& reader)
    : header_(&header),
      reader_(&reader),
      ignored_index_(std::ranges::max(header.column_indices) + 1),
      is_text_column_(header.has_unnamed_tail && header.field_count == ignored_index_ + 1) {}

void ShiftDetector::add_row(const std::vector<std::string>& fields) {
  if (header_->separator == ' ') {
    check_units(fields);
  } else if (header_->separator != ',') {
    return;
  }
  if (ignored_index_ == header_->field_count) {
    return;
  }
  if (fields.size() <= ignored_index_ || !parse_decimal(fields[ignored_index_])) {
    is_text_column_ |= fields.size() <= ignored_index_ || !fields[ignored_index_].empty();
    return;
  }
  const auto& indices = header_->column_indices;
  // Two NIC ids such as "1 200" are far more common than one with a space in it.
  const auto* const first_column = indices.begin() + (header_->separator == ' ' ? 2 : 0);
  const auto* const column = std::find_if(first_column, indices.end(), [&](std::size_t index) {
    return fields[index].size() <= 3 && !fields[index].starts_with('0') &&
           std::min(fields[index + 1].find_first_not_of("0123456789"), fields[index + 1].size()) ==
               3;
  });
  const bool is_too_long = fields.size() > header_->field_count;
  if (column == indices.end()) {
    is_numeric_column_ = true;
  } else if (!error_ || is_too_long) {
    error_ = reader_->format_error(
        {kColumnNames[column - indices.begin()], fields[*column]},
        fmt::format("it may be one number with the next field, {}; write it without a {}, and "
                    "give each row the header's {} fields",
                    quote_text(fields[*column + 1]), header_->separator == ' ' ? "space" : "comma",
                    header_->field_count));
    if (is_too_long) {
      throw InputError(*error_);
    }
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
  if (error_ && is_text_column_ && !is_numeric_column_) {
    throw InputError(*error_);
  }
}

}  // namespace spray
