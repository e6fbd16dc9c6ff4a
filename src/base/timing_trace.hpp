#pragma once

#include <array>
#include <cstdint>
#include <initializer_list>
#include <string_view>
#include <thread>

// A record of where a process spends its time, for bench/cluster/time_table.py.
//
// It is off unless SPRAY_TIMING_DIRECTORY is set, because it writes about 50 bytes for each thread
// and round. Turn it on before choosing what to speed up; see journal/where-the-time-goes.md.
//
// Each line of the file has tab-separated fields: a name, the Unix time of the start, the duration
// and the CPU time, all in microseconds, and then values that depend on the name.
namespace spray {

// Records to HOST-PID.tsv in SPRAY_TIMING_DIRECTORY until destruction. Five times a second it adds
// a "machine" line, with the process's CPU time and the first line of /proc/stat.
class TimingTrace {
 public:
  // Throws InputError if the file cannot be created.
  TimingTrace();
  TimingTrace(const TimingTrace&) = delete;
  TimingTrace& operator=(const TimingTrace&) = delete;
  ~TimingTrace();

 private:
  std::jthread writer_thread_;
};

// Records its own lifetime, and the CPU time of the calling thread in it.
class TimingSpan {
 public:
  explicit TimingSpan(const char* name);
  TimingSpan(const TimingSpan&) = delete;
  TimingSpan& operator=(const TimingSpan&) = delete;
  ~TimingSpan();

  // Takes at most kMaxValueCount.
  void set_values(std::initializer_list<std::uint64_t> values);

 private:
  static constexpr std::size_t kMaxValueCount = 8;

  const char* name_;  // Null if the trace is off.
  std::int64_t start_microseconds_ = 0;
  std::int64_t start_cpu_microseconds_ = 0;
  std::array<std::uint64_t, kMaxValueCount> values_{};
  std::size_t value_count_ = 0;
};

// Writes the pending lines, for a process that may be killed before the next sample.
void flush_timing_trace();

// Records an event without a duration. `text` has no line break.
void record_timing_event(std::string_view name, std::string_view text);

}  // namespace spray
