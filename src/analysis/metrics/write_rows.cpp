#include "analysis/metrics/write_rows.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "analysis/metrics/csv_row.hpp"
#include "base/bucket_sort.hpp"
#include "base/hash.hpp"
#include "base/prefetch.hpp"
#include "base/varint.hpp"
#include "transport/work.hpp"

namespace spray::metrics {
namespace {

constexpr std::uint64_t kSampleStream = 0x73616d706c65;
constexpr std::size_t kTypicalRowSize = 112;
constexpr std::size_t kPrefetchDistance = 8;
constexpr std::size_t kTypicalEncodedSize = 48;

// Reads the varints of one row of a WriteRowBuffer.
class RowReader {
 public:
  explicit RowReader(const std::byte* row)
      : position_(row + 1), end_(row + std::to_integer<std::size_t>(*row)) {}

  template <std::size_t kCount>
  std::array<std::uint64_t, kCount> read_values() {
    std::array<std::uint64_t, kCount> values{};
    for (std::uint64_t& value : values) {
      value = read_varint(position_, end_);
    }
    return values;
  }

 private:
  const std::byte* position_;
  const std::byte* end_;
};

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

void WriteRowBuffer::reserve_rows(std::size_t row_count) {
  bytes_.reserve(row_count * kTypicalEncodedSize);
}

void WriteRowBuffer::add_row(const WriteRecord& record) {
  const std::size_t start = bytes_.size();
  bytes_.emplace_back();
  for (const std::uint64_t value : std::array<std::uint64_t, 8>{
           record.destination, record.source, record.connection, record.message, record.step,
           record.size, static_cast<std::uint64_t>(record.outcome), record.traffic_block}) {
    append_varint(value, bytes_);
  }
  // Modulo 2^64, so a time before its predecessor only takes more bytes.
  std::uint64_t previous_time = 0;
  for (const Picoseconds time :
       {record.post_time, record.first_placement_time, record.placement_time, record.delivery_time,
        record.completion_time}) {
    const auto count = static_cast<std::uint64_t>(time.count());
    append_varint(count - std::exchange(previous_time, count), bytes_);
  }
  append_varint(static_cast<std::uint64_t>(record.max_gap.count()), bytes_);
  bytes_[start] = static_cast<std::byte>(bytes_.size() - start);
  ++row_count_;
}

std::string WriteRowBuffer::format_rows() const {
  struct SortEntry {
    std::int64_t ends;
    const std::byte* row;
  };
  std::vector<SortEntry> entries;
  entries.reserve(row_count_);
  for (std::size_t offset = 0; offset < bytes_.size();
       offset += std::to_integer<std::size_t>(bytes_[offset])) {
    const auto [destination, source] = RowReader(&bytes_[offset]).read_values<2>();
    entries.push_back({static_cast<std::int64_t>(destination << 32 | source), &bytes_[offset]});
  }
  sort_by_buckets(std::span(entries), [](const SortEntry& entry) { return entry.ends; });
  for (auto begin = entries.begin(); begin != entries.end();) {
    const auto end = std::find_if(
        begin, entries.end(), [&](const SortEntry& entry) { return entry.ends != begin->ends; });
    std::ranges::sort(std::exchange(begin, end), end, {},
                      [](const SortEntry& entry) { return RowReader(entry.row).read_values<4>(); });
  }

  std::string text;
  text.reserve(row_count_ * kTypicalRowSize);
  CsvRow row;
  for (std::size_t index = 0; index < entries.size(); ++index) {
    const std::byte* const later_row =
        entries[std::min(index + kPrefetchDistance, entries.size() - 1)].row;
    prefetch_line(later_row);
    prefetch_ahead(later_row, kTypicalEncodedSize);
    RowReader reader(entries[index].row);
    const auto [destination, source, connection, message, step, size, outcome, traffic_block] =
        reader.read_values<8>();
    for (const std::uint64_t value : {step, source, destination, connection, message, size}) {
      row.add_integer(value);
    }
    std::uint64_t time = 0;
    for (const std::uint64_t difference : reader.read_values<5>()) {
      time += difference;
      row.add_time(Picoseconds{static_cast<std::int64_t>(time)});
    }
    row.add_time(Picoseconds{static_cast<std::int64_t>(reader.read_values<1>()[0])});
    row.add_word(get_outcome_name(static_cast<WriteOutcome>(outcome)));
    row.add_integer(traffic_block);
    row.append_to(text);
  }
  return text;
}

}  // namespace spray::metrics
