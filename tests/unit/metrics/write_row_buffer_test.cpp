#include <gtest/gtest.h>

#include <cstdint>

#include "analysis/metrics/csv_row.hpp"
#include "analysis/metrics/write_rows.hpp"

namespace spray::metrics {
namespace {

WriteRecord make_record(NicId destination, std::uint64_t message) {
  using std::chrono::nanoseconds;
  return {.step = 2,
          .traffic_block = 3,
          .source = 131'071,
          .destination = destination,
          .connection = 5,
          .message = message,
          .size = std::uint64_t{1} << 40,
          .post_time = nanoseconds{10},
          .first_placement_time = nanoseconds{20},
          .placement_time = kNever,
          .delivery_time = kNever,
          .completion_time = nanoseconds{15},
          .max_gap = nanoseconds{7},
          .outcome = WriteOutcome::kCancelled};
}

std::string format_expected_row(const WriteRecord& record) {
  CsvRow row;
  for (const std::uint64_t value :
       std::array<std::uint64_t, 6>{record.step, record.source, record.destination,
                                    record.connection, record.message, record.size}) {
    row.add_integer(value);
  }
  for (const Picoseconds time :
       {record.post_time, record.first_placement_time, record.placement_time, record.delivery_time,
        record.completion_time, record.max_gap}) {
    row.add_time(time);
  }
  row.add_word("cancelled");
  row.add_integer(record.traffic_block);
  std::string text;
  row.append_to(text);
  return text;
}

TEST(WriteRowBufferTest, SortsRowsAndKeepsMissingAndDecreasingTimes) {
  const std::array records = {make_record(300, 256), make_record(300, 129), make_record(7, 999)};
  WriteRowBuffer buffer;
  for (const WriteRecord& record : records) {
    buffer.add_row(record);
  }
  EXPECT_EQ(buffer.get_row_count(), 3);
  EXPECT_EQ(buffer.format_rows(), format_expected_row(records[2]) +
                                      format_expected_row(records[1]) +
                                      format_expected_row(records[0]));
}

}  // namespace
}  // namespace spray::metrics
