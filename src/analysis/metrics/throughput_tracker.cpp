#include "analysis/metrics/throughput_tracker.hpp"

#include <algorithm>

#include "analysis/metrics/csv_row.hpp"

namespace spray::metrics {
namespace {

void append_row(Picoseconds start_time, NicId nic, std::uint64_t size, std::string& rows) {
  CsvRow row;
  row.add_time(start_time);
  row.add_integer(nic);
  row.add_integer(size);
  row.append_to(rows);
}

}  // namespace

ThroughputTracker::ThroughputTracker(const LeafContext& context)
    : context_(context), open_bins_(context.get_nics().size()), closed_bins_(open_bins_.size()) {
  const OutputConfig& output = context.scenario->output;
  for (const NicId nic : context.get_nics()) {
    is_watched_.push_back(
        output.watches_all_nics ||
        std::binary_search(output.watched_nics.begin(), output.watched_nics.end(), nic));
  }
}

Picoseconds ThroughputTracker::advance_time(std::uint32_t nic_index, Picoseconds time,
                                            std::uint64_t placed_size, ResultChunk& chunk) {
  OpenBin& bin = open_bins_[nic_index];
  if (time >= bin.end_time) {
    close_bin(nic_index, placed_size, chunk);
    const Picoseconds width = context_.scenario->output.bin;
    bin.end_time = time - time % width + width;
  }
  return bin.end_time;
}

void ThroughputTracker::end_step(std::uint32_t nic_index, Picoseconds next_start_time,
                                 std::uint64_t placed_size, ResultChunk& chunk, LeafRows& rows) {
  OpenBin& bin = open_bins_[nic_index];
  if (bin.end_time <= next_start_time || chunk.step + 1 >= context_.scenario->job.step_count) {
    close_bin(nic_index, placed_size, chunk);
  }
  const NicId nic = context_.get_nics()[nic_index];
  if (const std::uint64_t open_size = placed_size - bin.start_size; open_size != 0) {
    const Picoseconds width = context_.scenario->output.bin;
    chunk.open_goodput[bin.end_time / width - 1].value += open_size;
    if (is_watched_[nic_index]) {
      append_row(bin.end_time - width, nic, open_size, rows.open_throughput_rows);
    }
  }
  bin.start_size -= placed_size;

  for (const ClosedBin& closed_bin : closed_bins_[nic_index]) {
    append_row(closed_bin.start_time, nic, closed_bin.size, rows.throughput_rows);
  }
  closed_bins_[nic_index] = std::vector<ClosedBin>();
}

void ThroughputTracker::close_bin(std::uint32_t nic_index, std::uint64_t placed_size,
                                  ResultChunk& chunk) {
  OpenBin& bin = open_bins_[nic_index];
  const std::uint64_t size = placed_size - bin.start_size;
  if (size == 0) {
    return;
  }
  bin.start_size = placed_size;
  const Picoseconds width = context_.scenario->output.bin;
  chunk.goodput[bin.end_time / width - 1].value += size;
  if (is_watched_[nic_index]) {
    closed_bins_[nic_index].push_back({bin.end_time - width, size});
  }
}

}  // namespace spray::metrics
