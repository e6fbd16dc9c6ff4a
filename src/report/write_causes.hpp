#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "report/run_summary.hpp"

namespace spray::report {

struct WriteCause {
  std::string_view category;  // docs/outputs.md lists them.
  std::string explanation;
};

// Why each write took as long as it did, from its losses and the load on the links that it needs.
std::vector<WriteCause> find_write_causes(const RunSummary& summary,
                                          std::span<const metrics::SlowWrite> writes);

}  // namespace spray::report
