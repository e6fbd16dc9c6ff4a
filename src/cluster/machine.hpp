#pragma once

#include <cstdint>

// Facts about this machine and process.
namespace spray::cluster {

// Equal for the processes that would fail together with this machine's kernel.
std::uint64_t get_machine_id();

// Runs a benchmark of about 100 ms on one thread. Only ratios between machines have a meaning.
double measure_thread_speed();

std::uint64_t get_peak_rss_size();

// The time since boot for which a hypervisor withheld the mean core; 0 on a physical machine.
double get_steal_seconds();

}  // namespace spray::cluster
