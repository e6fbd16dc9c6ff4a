#pragma once

#include <cstdio>

#include "host/perf/client.hpp"

namespace spray::perf {

struct TableOptions {
  std::vector<std::uint64_t> sizes;
  Limit limit;
  Posting posting{};            // Bandwidth only.
  bool verifies_bytes = false;  // Bandwidth only.
  bool compares_tcp = false;
};

// Measure and print a row for each size, in the layouts of ib_write_bw and ib_write_lat.
void print_bandwidth_table(Session& session, const TableOptions& options, std::FILE* output);
void print_latency_table(Session& session, const TableOptions& options, std::FILE* output);

}  // namespace spray::perf
