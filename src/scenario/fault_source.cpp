#include "scenario/fault_source.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/portable_math.hpp"
#include "scenario/target_set.hpp"

namespace spray {

void Incident::append_faults(std::vector<Fault>& faults) const {
  for (std::uint32_t lane = 0; lane < lane_count; ++lane) {
    faults.emplace_back(fault).spine += lane;
  }
}

double DrawStream::draw_exponential() {
  return -compute_log(1.0 - convert_to_unit_interval(draw_bits()));
}

// The targets' processes merge into one, which starts a repair time early so that the fabric is in
// its steady state at the prototype's start.
FaultProcess::FaultProcess(Parameters parameters, DrawStream stream)
    : parameters_(std::move(parameters)),
      stream_(stream),
      mean_interval_(
          static_cast<double>(Picoseconds{std::chrono::hours{1}}.count()) /
          (parameters_.rate_per_hour * static_cast<double>(parameters_.targets->get_size()))),
      time_(parameters_.prototype.start - parameters_.repair_time.max) {}

double FaultProcess::get_expected_count() const {
  return static_cast<double>((parameters_.end_time - time_).count()) / mean_interval_;
}

std::optional<Incident> FaultProcess::draw_incident() {
  const auto& [prototype, targets, rate_per_hour, repair_time, end_time] = parameters_;
  while (true) {
    interval_ += stream_.draw_exponential() * mean_interval_;
    if (!(interval_ < static_cast<double>((end_time - time_).count()))) {
      return std::nullopt;
    }
    time_ += Picoseconds{static_cast<std::int64_t>(interval_)};
    interval_ -= std::floor(interval_);
    Fault fault = prototype;
    const std::uint32_t lane_count =
        targets->assign_target(stream_.draw_below(targets->get_size()), fault);
    fault.start = std::max(time_, prototype.start);
    fault.end = time_ + repair_time.min +
                Picoseconds{stream_.draw_below((repair_time.max - repair_time.min).count() + 1)};
    if (fault.end > fault.start) {
      return Incident{fault, lane_count};
    }
  }
}

}  // namespace spray
