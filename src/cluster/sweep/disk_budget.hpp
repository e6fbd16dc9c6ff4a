#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "cluster/sweep/run_shape.hpp"
#include "cluster/sweep/sweep.hpp"

namespace spray::sweep {

// The disk space that a sweep's unfinished runs need. The largest finished run of a combination
// replaces its estimate.
class DiskBudget {
 public:
  // `sweep` must outlive this object. `shapes` is by point.
  DiskBudget(const Sweep& sweep, std::span<const RunShape> shapes);

  void record_finished_run(std::size_t point_index, std::uint64_t directory_size);
  void record_failed_run(std::size_t point_index) { --points_[point_index].unfinished_count; }

  // The bytes of one finished run.
  [[nodiscard]] std::uint64_t get_run_size(std::size_t point_index) const {
    return points_[point_index].run_size;
  }

  // What must stay free besides the runs' files: for spooled results, the tables and the system.
  [[nodiscard]] std::uint64_t get_margin_size() const;

  // For all unfinished runs, with the margin.
  [[nodiscard]] std::uint64_t compute_required_size() const;

  // For an error message.
  [[nodiscard]] std::string describe_shortage(std::uint64_t available_size) const;

  // The size of `run` without what it had written before the resume.
  [[nodiscard]] std::uint64_t get_remaining_size(const SweepRun& run) const;

 private:
  struct PointBudget {
    std::uint64_t run_size = 0;
    std::uint64_t unfinished_count = 0;
    bool is_measured = false;
  };

  std::vector<PointBudget> points_;
  const Sweep* sweep_;
  std::vector<std::size_t> resumed_run_indices_;
  std::uint64_t max_run_size_ = 0;
};

}  // namespace spray::sweep
