#include "cluster/system/machine.hpp"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <cmath>
#include <fstream>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "net/channel/serialization.hpp"

namespace spray::cluster {

std::uint64_t get_machine_id() {
  // Virtual machines that start from one memory snapshot share the boot id.
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  gethostname(host_name.data(), HOST_NAME_MAX);
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return compute_checksum(serialize_values(host_name, boot_id));
}

double measure_thread_speed(std::chrono::milliseconds duration) {
  using std::chrono::steady_clock;
  // Hashing, sorting and scattered updates, which are what a leaf's window consists of.
  constexpr std::uint32_t kTableSize = 1 << 22;
  constexpr std::size_t kKeyCount = 1 << 13;
  constexpr std::chrono::milliseconds kSleepDuration{2};
  std::vector<std::uint64_t> table(kTableSize);
  std::vector<std::uint64_t> keys(kKeyCount);
  std::uint64_t counter = 0;
  double sample_count = 0.0;
  std::chrono::duration<double> work_duration{0};
  const auto end_time = steady_clock::now() + duration;
  do {
    std::this_thread::sleep_for(kSleepDuration);
    const auto start_time = steady_clock::now();
    for (std::uint64_t& key : keys) {
      const std::uint64_t hash = mix_bits(++counter);
      key = table[reduce_to_range(hash, kTableSize)] += hash;
      counter += key;  // Each cache miss waits for the last one.
    }
    std::ranges::sort(keys);
    counter += keys.front();
    work_duration += steady_clock::now() - start_time;
    ++sample_count;
  } while (steady_clock::now() < end_time);
  return sample_count / work_duration.count();
}

double get_steal_seconds() {
  constexpr int kStealColumn = 8;
  std::ifstream file("/proc/stat");
  std::string label;
  file >> label;
  double tick_count = 0.0;
  for (int column = 1; column <= kStealColumn; ++column) {
    file >> tick_count;
  }
  return tick_count / static_cast<double>(sysconf(_SC_CLK_TCK) * sysconf(_SC_NPROCESSORS_ONLN));
}

void StealMeter::run_probe(std::chrono::milliseconds duration) {
  using std::chrono::steady_clock;
  constexpr std::chrono::microseconds kWorkDuration{200};
  constexpr std::chrono::microseconds kSleepDuration{800};
  if (get_steal_seconds() == 0.0) {
    return;
  }
  end_interval(0.0);
  for (const auto end_time = steady_clock::now() + duration; steady_clock::now() < end_time;) {
    for (const auto work_end = steady_clock::now() + kWorkDuration;
         steady_clock::now() < work_end;) {
    }
    std::this_thread::sleep_for(kSleepDuration);
  }
  end_interval(1.0);
}

void StealMeter::end_interval(double weight) {
  constexpr double kDecaySeconds = 8.0;
  const std::lock_guard lock(mutex_);
  const auto start_time = std::exchange(sample_time_, std::chrono::steady_clock::now());
  const double start_steal_seconds = std::exchange(sample_steal_seconds_, get_steal_seconds());
  const double seconds = std::chrono::duration<double>(sample_time_ - start_time).count();
  const double decay = std::exp(-seconds / kDecaySeconds);
  observed_seconds_ = decay * observed_seconds_ + weight * seconds;
  steal_seconds_ =
      decay * steal_seconds_ + weight * std::max(0.0, sample_steal_seconds_ - start_steal_seconds);
}

double StealMeter::get_share() const {
  const std::lock_guard lock(mutex_);
  return observed_seconds_ == 0.0 ? 0.0 : std::min(1.0, steal_seconds_ / observed_seconds_);
}

}  // namespace spray::cluster
