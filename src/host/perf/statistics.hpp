#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

namespace spray::perf {

struct Bandwidth {
  std::uint64_t write_count = 0;
  double peak_rate = 0;  // Writes a second.
  double average_rate = 0;
};

// Derives rates from the times at which writes complete.
class BandwidthMeter {
 public:
  // The peak is taken over intervals of at least `interval_write_count` writes.
  BandwidthMeter(std::chrono::nanoseconds start_time, std::uint64_t interval_write_count)
      : interval_write_count_(interval_write_count),
        start_{start_time, 0},
        interval_start_(start_),
        latest_(start_) {}

  void record_writes(std::uint64_t write_count, std::chrono::nanoseconds time);
  [[nodiscard]] Bandwidth compute_bandwidth() const;

 private:
  struct Sample {
    std::chrono::nanoseconds time;
    std::uint64_t write_count;
  };

  [[nodiscard]] double compute_rate_since(const Sample& sample) const;

  std::uint64_t interval_write_count_;
  Sample start_;
  Sample interval_start_;
  Sample latest_;
  double peak_rate_ = 0;
};

// Half of the round trip, in microseconds.
struct Latency {
  std::uint64_t sample_count = 0;
  double minimum = 0;
  double maximum = 0;
  double median = 0;
  double mean = 0;
  double standard_deviation = 0;
  double percentile_99 = 0;
  double percentile_99_9 = 0;
};

// Requires at least one element in `round_trips`.
Latency compute_latency(std::vector<std::chrono::nanoseconds> round_trips);

}  // namespace spray::perf
