#include "cluster/sweep/disk_budget.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "report/derived_metrics.hpp"

namespace spray::sweep {

DiskBudget::DiskBudget(const Sweep& sweep, std::span<const RunShape> shapes) : sweep_(&sweep) {
  for (const RunShape& shape : shapes) {
    points_.push_back({.run_size = shape.output_size});
    max_run_size_ = std::max(max_run_size_, shape.output_size);
  }
  // Runs that finished before a resume are not measured: the user may have removed their rows.
  for (const SweepRun& run : sweep.runs) {
    points_[run.point_index].unfinished_count += run.result ? 0 : 1;
    if (run.stored_size != 0) {
      resumed_run_indices_.push_back(&run - sweep.runs.data());
    }
  }
}

void DiskBudget::record_finished_run(std::size_t point_index, std::uint64_t directory_size) {
  PointBudget& point = points_[point_index];
  point.run_size = std::max(directory_size, point.is_measured ? point.run_size : 0);
  point.is_measured = true;
  --point.unfinished_count;
  max_run_size_ = std::max(max_run_size_, directory_size);
}

std::uint64_t DiskBudget::get_remaining_size(const SweepRun& run) const {
  const std::uint64_t size = get_run_size(run.point_index);
  return size - std::min(size, run.stored_size);
}

std::uint64_t DiskBudget::get_margin_size() const {
  constexpr std::uint64_t kMinFreeSize = std::uint64_t{32} << 20;
  return kMinFreeSize + max_run_size_ / 2;
}

std::uint64_t DiskBudget::compute_required_size() const {
  std::uint64_t size = 0;
  for (const PointBudget& point : points_) {
    size += point.unfinished_count * point.run_size;
  }
  std::uint64_t stored_size = 0;
  for (const std::size_t index : resumed_run_indices_) {
    const SweepRun& run = sweep_->runs[index];
    stored_size += run.result ? 0 : get_run_size(run.point_index) - get_remaining_size(run);
  }
  return size == 0 ? 0 : size - std::min(size, stored_size) + get_margin_size();
}

std::string DiskBudget::describe_shortage(std::uint64_t available_size) const {
  return fmt::format(
      "the unfinished runs need about {} on the disk of --output, but {} is free; free some space",
      report::format_byte_count(static_cast<double>(compute_required_size())),
      report::format_byte_count(static_cast<double>(available_size)));
}

}  // namespace spray::sweep
