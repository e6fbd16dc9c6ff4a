#include "metrics/throughput_tracker.hpp"

#include <algorithm>

#include "metrics/csv_row.hpp"

namespace spray::metrics {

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
                                 std::uint64_t placed_size, ResultChunk& chunk, std::string& rows) {
  OpenBin& bin = open_bins_[nic_index];
  if (bin.end_time <= next_start_time || chunk.step + 1 >= context_.scenario->job.step_count) {
    close_bin(nic_index, placed_size, chunk);
  }
  bin.start_size -= placed_size;

  if (closed_bins_[nic_index].empty()) {
    return;
  }
  CsvRow row;
  for (const ClosedBin& closed_bin : closed_bins_[nic_index]) {
    row.add_time(closed_bin.start_time);
    row.add_integer(context_.get_nics()[nic_index]);
    row.add_integer(closed_bin.size);
    row.append_to(rows);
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
