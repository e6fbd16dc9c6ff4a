#include "base/timing_trace.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <climits>
#include <condition_variable>
#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <span>
#include <string>

#include "base/error.hpp"

namespace spray {
namespace {

constexpr std::chrono::milliseconds kTraceSampleInterval{200};

std::atomic<bool> is_trace_enabled = false;
std::mutex trace_mutex;
std::string pending_trace_lines;
std::mutex trace_file_mutex;  // Separate, so that a slow disk delays no span.
std::ofstream trace_file;

std::int64_t read_clock_microseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::int64_t{time.tv_sec} * 1'000'000 + time.tv_nsec / 1000;
}

void append_trace_line(const std::string& line) {
  const std::lock_guard lock(trace_mutex);
  pending_trace_lines += line;
}

}  // namespace

TimingTrace::TimingTrace() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  const char* const directory = std::getenv("SPRAY_TIMING_DIRECTORY");
  if (directory == nullptr || *directory == '\0') {
    return;
  }
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  const std::filesystem::path path =
      std::filesystem::path(directory) / fmt::format("{}-{}.tsv", host_name.data(), getpid());
  trace_file.open(path, std::ios::app);
  if (!trace_file) {
    throw InputError(fmt::format("SPRAY_TIMING_DIRECTORY: cannot create {}", path.string()));
  }
  is_trace_enabled = true;
  writer_thread_ = std::jthread([](const std::stop_token& token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any condition;
    do {
      flush_timing_trace();
    } while (!condition.wait_for(lock, token, kTraceSampleInterval,
                                 [&] { return token.stop_requested(); }));
  });
}

TimingTrace::~TimingTrace() {
  flush_timing_trace();
  is_trace_enabled = false;
}

TimingSpan::TimingSpan(const char* name)
    : name_(is_trace_enabled.load(std::memory_order_relaxed) ? name : nullptr) {
  if (name_ != nullptr) {
    start_microseconds_ = read_clock_microseconds(CLOCK_REALTIME);
    start_cpu_microseconds_ = read_clock_microseconds(CLOCK_THREAD_CPUTIME_ID);
  }
}

TimingSpan::~TimingSpan() {
  if (name_ != nullptr) {
    append_trace_line(
        fmt::format("{}\t{}\t{}\t{}\t{}\n", name_, start_microseconds_,
                    read_clock_microseconds(CLOCK_REALTIME) - start_microseconds_,
                    read_clock_microseconds(CLOCK_THREAD_CPUTIME_ID) - start_cpu_microseconds_,
                    fmt::join(std::span(values_).first(value_count_), " ")));
  }
}

void TimingSpan::set_values(std::initializer_list<std::uint64_t> values) {
  SPRAY_CHECK(values.size() <= kMaxValueCount);
  std::ranges::copy(values, values_.begin());
  value_count_ = values.size();
}

void flush_timing_trace() {
  if (!is_trace_enabled) {
    return;
  }
  const std::lock_guard file_lock(trace_file_mutex);
  std::string cpu_counters;
  std::ifstream counter_file("/proc/stat");
  std::getline(counter_file, cpu_counters);
  std::string lines;
  {
    const std::lock_guard lock(trace_mutex);
    lines.swap(pending_trace_lines);
  }
  trace_file << lines
             << fmt::format("machine\t{}\t0\t{}\t{}\n", read_clock_microseconds(CLOCK_REALTIME),
                            read_clock_microseconds(CLOCK_PROCESS_CPUTIME_ID), cpu_counters)
             << std::flush;
}

void record_timing_event(std::string_view name, std::string_view text) {
  if (is_trace_enabled) {
    append_trace_line(
        fmt::format("{}\t{}\t0\t0\t{}\n", name, read_clock_microseconds(CLOCK_REALTIME), text));
  }
}

}  // namespace spray
