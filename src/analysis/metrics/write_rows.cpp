#include "analysis/metrics/write_rows.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "analysis/metrics/csv_row.hpp"
#include "base/bucket_sort.hpp"
#include "base/hash.hpp"
#include "transport/work.hpp"

namespace spray::metrics {
namespace {

constexpr std::uint64_t kSampleStream = 0x73616d706c65;
constexpr std::size_t kTypicalRowSize = 96;
constexpr std::size_t kPrefetchDistance = 8;

}  // namespace

double compute_write_share(const Scenario& scenario, const workload::TrafficPlan& plan) {
  if (scenario.output.write_share) {
    return *scenario.output.write_share;
  }
  const auto write_count = static_cast<double>(plan.compute_run_load().write_count);
  // Aiming at half the limit leaves room for the sampling error.
  return write_count <= kDefaultMaxRowCount ? 1.0 : 0.5 * kDefaultMaxRowCount / write_count;
}

bool WriteSampler::is_sampled(const WriteRecord& record) const {
  return convert_to_unit_interval(
             hash_values(seed_, kSampleStream, record.source, record.destination)) < share_;
}

std::size_t WriteSampler::estimate_max_count(std::uint64_t write_count) const {
  const double mean = share_ * static_cast<double>(write_count);
  return std::min<std::size_t>(write_count,
                               static_cast<std::size_t>(mean + 4 * std::sqrt(mean)) + 1);
}

std::string_view get_outcome_name(WriteOutcome outcome) {
  switch (outcome) {
    case WriteOutcome::kHostCrashed:
      return "host_crashed";
    case WriteOutcome::kCancelled:
      return "cancelled";
    default:
      return transport::get_status_name(static_cast<transport::WriteStatus>(outcome));
  }
}

std::uint64_t hash_write(const WriteRecord& record) {
  return hash_values(0, record.step, record.traffic_block, record.source, record.destination,
                     record.connection, record.message, record.size, record.post_time.count(),
                     record.first_placement_time.count(), record.placement_time.count(),
                     record.delivery_time.count(), record.completion_time.count(),
                     record.max_gap.count(), record.outcome);
}

std::string format_write_rows(const std::vector<WriteRecord>& records) {
  struct SortEntry {
    std::int64_t ends;
    const WriteRecord* record;
  };
  std::vector<SortEntry> entries;
  entries.reserve(records.size());
  for (const WriteRecord& record : records) {
    entries.push_back({std::int64_t{record.destination} << 32 | record.source, &record});
  }
  sort_by_buckets(std::span(entries), [](const SortEntry& entry) { return entry.ends; });
  for (auto begin = entries.begin(); begin != entries.end();) {
    const auto end = std::find_if(
        begin, entries.end(), [&](const SortEntry& entry) { return entry.ends != begin->ends; });
    std::ranges::sort(std::exchange(begin, end), end, {}, [](const SortEntry& entry) {
      return std::tie(entry.record->connection, entry.record->message);
    });
  }

  std::string text;
  text.reserve(records.size() * kTypicalRowSize);
  CsvRow row;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const WriteRecord* later_record =
        entries[std::min(index + kPrefetchDistance, entries.size() - 1)].record;
    __builtin_prefetch(&later_record->step);
    __builtin_prefetch(&later_record->outcome);
    const WriteRecord& record = *entries[index].record;
    for (const std::uint64_t value :
         std::array<std::uint64_t, 6>{record.step, record.source, record.destination,
                                      record.connection, record.message, record.size}) {
      row.add_integer(value);
    }
    for (const Picoseconds time :
         {record.post_time, record.first_placement_time, record.placement_time,
          record.delivery_time, record.completion_time, record.max_gap}) {
      row.add_time(time);
    }
    row.add_word(get_outcome_name(record.outcome));
    row.add_integer(record.traffic_block);
    row.append_to(text);
  }
  return text;
}

}  // namespace spray::metrics
