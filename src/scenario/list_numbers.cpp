#include "scenario/list_numbers.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.hpp"
#include "scenario/text.hpp"

namespace spray {
namespace {

constexpr std::size_t kMaxNumberLength = 64;

bool is_digit(char character) { return character >= '0' && character <= '9'; }

char get_other_mark(char mark) { return mark == ',' ? '.' : ','; }

// Whether `number` is 1 to 3 digits, then groups of `mark` and 3 digits, as in "1,048,576".
bool has_digit_groups(std::string_view number, char mark) {
  if (number.size() < 5 || number.size() % 4 == 0 || number.front() == '0') {
    return false;
  }
  for (std::size_t index = 0; index < number.size(); ++index) {
    const char character = number[number.size() - 1 - index];
    if (index % 4 == 3 ? character != mark : !is_digit(character)) {
      return false;
    }
  }
  return true;
}

void replace_no_break_spaces(std::string& text) {
  for (const std::string_view no_break_space : {"\u00a0", "\u202f"}) {
    for (std::size_t position = text.find(no_break_space); position < kMaxNumberLength;
         position = text.find(no_break_space)) {
      text.replace(position, no_break_space.size(), " ");
    }
  }
}

}  // namespace

void NumberNormalizer::normalize_field(std::string& field, std::string_view column_name) {
  if (std::ranges::all_of(field, is_digit)) {
    return;
  }
  replace_no_break_spaces(field);
  const std::size_t start = field.starts_with('+') ? 1 : 0;
  const std::size_t end = std::max(start, field.find_last_of("0123456789") + 1);
  std::string number = field.substr(start, end - start);

  char decimal_mark = '.';
  if (const std::size_t position = number.find_last_of(",."); position != std::string::npos) {
    const char mark = number[position];
    const bool is_grouped = has_digit_groups(number, mark);
    if (is_grouped && number.find(mark) == position) {
      decimal_mark = choose_decimal_mark(number, {column_name, field});
    } else {
      decimal_mark = is_grouped ? get_other_mark(mark) : mark;
      get_convention(decimal_mark).is_proven = true;
    }
  }
  for (const char mark : {get_other_mark(decimal_mark), ' ', '\''}) {
    if (has_digit_groups(std::string_view(number).substr(0, number.find(decimal_mark)), mark)) {
      std::erase(number, mark);
    }
  }
  std::ranges::replace(number, ',', '.');
  field.replace(start, end - start, number);
}

char NumberNormalizer::choose_decimal_mark(std::string_view number, const ListField& field) {
  const char mark = number[number.size() - 4];
  const auto format_error = [&] {
    return reader_->format_error(
        field, fmt::format("'{}' may be a decimal mark or a thousands separator; write the number "
                           "with no separator and not with 3 decimals",
                           mark));
  };
  const bool is_decimal = mark == '.' && separator_ == ',';
  const std::string_view unit = trim_whitespace(field.text.substr(field.text.find(mark) + 4));
  const bool has_multiplier = !unit.empty() && convert_to_lowercase(unit) != "b";
  if (!is_decimal && (field.name == "start_ns" || number.ends_with("000") || has_multiplier)) {
    throw InputError(format_error());
  }

  const char decimal_mark = is_decimal ? mark : get_other_mark(mark);
  Convention& convention = get_convention(decimal_mark);
  if (!convention.assumption_error) {
    convention.assumption_error = format_error();
  }
  // Semicolons go with the decimal comma. No program prints a NIC id with a fraction, but one may
  // print a size so.
  const char usual_decimal_mark = separator_ == ';' ? ',' : '.';
  if (decimal_mark != usual_decimal_mark && field.name == "bytes" &&
      !convention.missing_proof_error) {
    convention.missing_proof_error = format_error();
  }
  return decimal_mark;
}

void NumberNormalizer::check_consistency() const {
  for (std::size_t index = 0; index < conventions_.size(); ++index) {
    const Convention& convention = conventions_[index];
    const Convention& other = conventions_[1 - index];
    if (convention.assumption_error && other.is_proven) {
      throw InputError(*convention.assumption_error);
    }
    if (convention.missing_proof_error && !convention.is_proven) {
      throw InputError(*convention.missing_proof_error);
    }
  }
}

}  // namespace spray
