#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "analysis/metrics/write_record.hpp"
#include "scenario/scenario.hpp"
#include "sim/workload/traffic_plan.hpp"

// The rows of writes.csv, and the digest of a write.
namespace spray::metrics {

inline constexpr std::string_view kWritesHeader =
    "step,src,dst,connection,message,bytes,posted_ns,first_placed_ns,placed_ns,delivered_ns,"
    "completed_ns,max_gap_ns,status,traffic\n";

// The limit on writes.csv unless the scenario sets `output.writes`.
inline constexpr std::uint64_t kDefaultMaxRowCount = 10'000'000;

// The share of the connections that writes.csv keeps.
double compute_write_share(const Scenario& scenario, const workload::TrafficPlan& plan);

// Chooses the connections of writes.csv by a hash of their ends.
class WriteSampler {
 public:
  WriteSampler(const Scenario& scenario, const workload::TrafficPlan& plan)
      : seed_(scenario.seed), share_(compute_write_share(scenario, plan)) {}

  [[nodiscard]] bool is_sampled(const WriteRecord& record) const;
  // A number that the sample of `write_count` writes rarely exceeds.
  [[nodiscard]] std::size_t estimate_max_count(std::uint64_t write_count) const;

 private:
  std::uint64_t seed_;
  double share_;
};

std::string_view get_outcome_name(WriteOutcome outcome);

// A run's digest is the sum of this over its writes, modulo 2^64.
std::uint64_t hash_write(const WriteRecord& record);

// The sampled writes of one leaf and step, as varints: about 40 bytes each instead of a
// WriteRecord's 96. They accumulate when the engine's buffers are largest.
class WriteRowBuffer {
 public:
  void reserve_rows(std::size_t row_count);
  void add_row(const WriteRecord& record);

  [[nodiscard]] std::uint64_t get_row_count() const { return row_count_; }
  // Ordered by destination, source, connection and message.
  [[nodiscard]] std::string format_rows() const;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(row_count_, bytes_);
  }

 private:
  std::uint64_t row_count_ = 0;
  std::vector<std::byte> bytes_;  // For each row: its size in one byte, then its varints.
};

}  // namespace spray::metrics
