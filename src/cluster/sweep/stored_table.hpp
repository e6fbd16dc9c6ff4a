#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace spray::sweep {

enum class RowStatus : std::uint8_t { kUnknown, kUnfinished, kFinished };

struct StoredRow {
  std::vector<std::string> cells;  // The run's name, and the non-empty cells after it.
  RowStatus status;
};

// A sweep.csv that another program may have saved as UTF-16, or with other separators, quotes or
// letter case, columns before the run's, or lines of notes. Cells are in lowercase.
struct StoredTable {
  std::string separators;
  std::vector<std::string> header;
  // The lines that name a run. One without a status is omitted if another has that run's status.
  std::vector<StoredRow> rows;
};

// Splits at commas, semicolons, quotes, white space, the separators of the header and
// `extra_separators`. That splits swept values too, so two tables' cells are comparable only if
// their separators are the same.
StoredTable parse_stored_table(std::string text, std::string_view extra_separators = {});

}  // namespace spray::sweep
