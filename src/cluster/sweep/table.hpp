#pragma once

#include <string>
#include <vector>

#include "cluster/sweep/sweep.hpp"

namespace spray::sweep {

using Row = std::vector<std::string>;

// The first `text_column_count` columns are aligned left, the others right.
std::string align_columns(const std::vector<Row>& rows, std::size_t text_column_count);

// Each of the user's `texts` as a CSV field, followed by a comma.
std::string format_csv_prefix(const Row& texts);

// The contents of sweep.csv: one row for each run.
std::string format_sweep_csv(const Sweep& sweep);

// For a terminal: one row for each point, over its seeds.
std::string format_sweep_table(const Sweep& sweep);

}  // namespace spray::sweep
