#include "host/perf/statistics.hpp"

#include <algorithm>
#include <cmath>

namespace spray::perf {

void BandwidthMeter::record_writes(std::uint64_t write_count, std::chrono::nanoseconds time) {
  latest_ = {time, latest_.write_count + write_count};
  if (latest_.write_count - interval_start_.write_count >= interval_write_count_) {
    peak_rate_ = std::max(peak_rate_, compute_rate_since(interval_start_));
    interval_start_ = latest_;
  }
}

Bandwidth BandwidthMeter::compute_bandwidth() const {
  const double average_rate = compute_rate_since(start_);
  return {latest_.write_count, std::max(peak_rate_, average_rate), average_rate};
}

double BandwidthMeter::compute_rate_since(const Sample& sample) const {
  const double seconds = std::chrono::duration<double>(latest_.time - sample.time).count();
  return seconds > 0 ? static_cast<double>(latest_.write_count - sample.write_count) / seconds : 0;
}

Latency compute_latency(std::vector<std::chrono::nanoseconds> round_trips) {
  std::ranges::sort(round_trips);
  const auto convert_sample = [](std::chrono::nanoseconds round_trip) {
    return std::chrono::duration<double, std::micro>(round_trip).count() / 2;
  };
  const auto count = static_cast<double>(round_trips.size());
  const auto get_quantile = [&](double share) {
    return convert_sample(round_trips[static_cast<std::size_t>(std::ceil(share * count)) - 1]);
  };
  double sum = 0;
  double square_sum = 0;
  for (const std::chrono::nanoseconds round_trip : round_trips) {
    const double sample = convert_sample(round_trip);
    sum += sample;
    square_sum += sample * sample;
  }
  const double mean = sum / count;
  return {.sample_count = round_trips.size(),
          .minimum = convert_sample(round_trips.front()),
          .maximum = convert_sample(round_trips.back()),
          .median = get_quantile(0.5),
          .mean = mean,
          .standard_deviation = std::sqrt(std::max(square_sum / count - mean * mean, 0.0)),
          .percentile_99 = get_quantile(0.99),
          .percentile_99_9 = get_quantile(0.999)};
}

}  // namespace spray::perf
