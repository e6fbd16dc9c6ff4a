#pragma once

#include <string>
#include <string_view>

#include "report/run_summary.hpp"

namespace spray::report {

struct WriteCause {
  std::string_view category;  // docs/outputs.md lists them.
  std::string explanation;
};

// Why `write` took as long as it did, from its losses and the load on the links that it needs.
WriteCause find_write_cause(const RunSummary& summary, const metrics::SlowWrite& write);

}  // namespace spray::report
