#include "analysis/verdicts/placement_series.hpp"

#include <gtest/gtest.h>

#include <array>
#include <tuple>

namespace spray::metrics {
namespace {

using Row = std::tuple<std::int64_t, std::uint32_t, std::uint32_t>;

std::vector<Row> read_rows(const PlacementSeries& series) {
  std::vector<Row> rows;
  for (PlacementSeries::Reader reader(series); reader.has_entry(); reader.advance()) {
    const PlacementSeries::Entry& entry = reader.get_entry();
    rows.emplace_back(entry.slot, entry.size, entry.write_index);
  }
  return rows;
}

TEST(PlacementSeriesTest, ReturnsItsEntriesAlsoAfterEarlierOnesAreDropped) {
  std::vector<Row> rows{{0, 4160, 0},     {0, 65, 127},           {1, 32 * 4160, 128},
                        {3, 1U << 31, 5}, {1LL << 41, 4159, ~0U}, {1LL << 41, 8320, 1}};
  PlacementSeries series(4160, /*is_by_write=*/true);
  for (const auto& [slot, size, write_index] : rows) {
    series.append_entries(std::array{PlacementSeries::Entry{slot, size, write_index}});
  }
  EXPECT_EQ(read_rows(series), rows);

  series.drop_entries(3);
  rows.erase(rows.begin(), rows.begin() + 3);
  EXPECT_EQ(read_rows(series), rows);
  EXPECT_EQ(series.get_dropped_size(), 33 * 4160 + 65);
}

TEST(PlacementSeriesTest, TakesOneByteForASlotAtTheDefaultLineRate) {
  PlacementSeries series(4096, /*is_by_write=*/false);
  for (std::int64_t slot = 1; slot <= 1000; ++slot) {
    series.append_entries(std::array{PlacementSeries::Entry{slot, 25 * 4096}});
  }
  EXPECT_EQ(series.get_encoded_size(), 1000);
  EXPECT_EQ(read_rows(series).back(), Row(1000, 25 * 4096, 0));
}

TEST(PlacementSeriesTest, AppendsSlotsOfAnySizeAndDistance) {
  const std::vector<Row> rows{{1, 4096, 0}, {2, 31 * 4096, 0}, {3, 32 * 4096, 0},
                              {4, 4097, 0}, {6, 4096, 0},      {7, 1U << 31, 0}};
  PlacementSeries series(4096, /*is_by_write=*/false);
  for (const auto& [slot, size, write_index] : rows) {
    series.append_slot(slot, size);
  }
  EXPECT_EQ(read_rows(series), rows);
}

}  // namespace
}  // namespace spray::metrics
