#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "scenario/list_row.hpp"

namespace spray {

// Rewrites the numbers of one list file with no thousands separators and with a decimal point.
//
// "4.096" and "4,096" can be read in two ways. Such a number is refused if both readings are valid
// for its column. Otherwise it is read by the file's convention, which check_consistency tests
// against the file's other numbers, so the order of the rows has no effect.
class NumberNormalizer {
 public:
  NumberNormalizer(char separator, const ListRowReader& reader)
      : separator_(separator), reader_(&reader) {}

  // `field` may end with a unit. Throws InputError for the reader's current line.
  void normalize_field(std::string& field, std::string_view column_name);

  // Call after the last row. Throws InputError for the first number whose reading is in doubt.
  void check_consistency() const;

 private:
  // What the file says for one decimal mark. Groups of commas imply the period, and conversely.
  struct Convention {
    bool is_proven = false;
    // The error for the first number that assumes this mark, and for the first that needs a proof.
    std::optional<std::string> assumption_error;
    std::optional<std::string> missing_proof_error;
  };

  Convention& get_convention(char decimal_mark) {
    return conventions_[decimal_mark == ',' ? 1 : 0];
  }

  // Returns the decimal mark under which to read `number`, which has one mark before 3 digits.
  char choose_decimal_mark(std::string_view number, const ListField& field);

  char separator_;
  const ListRowReader* reader_;
  std::array<Convention, 2> conventions_;
};

}  // namespace spray
