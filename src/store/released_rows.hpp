#pragma once

#include "base/anchored_path.hpp"

namespace spray::cluster {

// For a finished run of 0.1.0 or 0.2.0, whose summary.json has no file sizes. Throws RunError if
// its other files prove that writes.csv or throughput.csv lacks rows. Accepts a missing or empty
// file, and a throughput.csv that another program has saved in another format.
void require_released_rows(const AnchoredPath& output_directory);

}  // namespace spray::cluster
