#include "base/machine.hpp"

#include <malloc.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace spray {
namespace {

// The number after the word `key` in the file, or its first number if `key` is empty.
std::optional<std::uint64_t> read_number(const std::string& path, std::string_view key = {}) {
  std::ifstream file(path);
  for (std::string word; word != key && file >> word;) {
  }
  std::uint64_t value = 0;
  return file >> value ? std::optional{value} : std::nullopt;
}

// The distinct directories of this process's control group and its ancestors, in the hierarchy of
// version 1 for `controller`, or in that of version 2 if `controller` is empty.
std::vector<std::string> list_control_groups(const std::string& controller = {}) {
  const std::string root = "/sys/fs/cgroup/" + controller;
  std::vector<std::string> directories;
  std::ifstream file("/proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    // ID:CONTROLLERS:PATH, where a hierarchy may have several controllers, as "cpu,cpuacct".
    const std::size_t first = line.find(':') + 1;
    const std::size_t end = line.find(":/", first);
    if (end != std::string::npos &&
        ("," + line.substr(first, end - first) + ",").find("," + controller + ",") !=
            std::string::npos) {
      for (std::string group = line.substr(end + 1); group.size() > 1;
           group.erase(group.rfind('/'))) {
        directories.push_back(root + group);
      }
    }
  }
  directories.push_back(root);
  return directories;
}

bool is_unlimited(int resource) {
  rlimit limit{};
  return getrlimit(resource, &limit) == 0 && limit.rlim_cur == RLIM_INFINITY;
}

// Without padding, a thread's heap grows in steps that are smaller than a huge page. But resource
// limits count untouched pages too, and an allocation fails unless its padding fits.
void set_heap_padding() {
  constexpr int kPaddingSize = 64 << 20;
  if (is_unlimited(RLIMIT_DATA) && is_unlimited(RLIMIT_AS)) {
    mallopt(M_TOP_PAD, kPaddingSize);
  }
}

}  // namespace

std::uint32_t get_usable_core_count() {
  cpu_set_t cores{};
  std::uint64_t count =
      sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : CPU_SETSIZE;
  for (const std::string& directory : list_control_groups()) {
    std::uint64_t quota = 0;
    std::uint64_t period = 0;
    if (std::ifstream(directory + "/cpu.max") >> quota >> period) {
      count = std::min(count, (quota + period - 1) / period);
    }
  }
  for (const std::string& directory : list_control_groups("cpu")) {
    std::int64_t quota = 0;  // -1: unlimited.
    std::int64_t period = 0;
    if (std::ifstream(directory + "/cpu.cfs_quota_us") >> quota && quota > 0 &&
        std::ifstream(directory + "/cpu.cfs_period_us") >> period) {
      count = std::min<std::uint64_t>(count, (quota + period - 1) / period);
    }
  }
  return static_cast<std::uint32_t>(count);
}

std::uint64_t get_available_memory_size(bool counts_swap) {
  return std::min(get_address_space_limit(), get_shared_memory_size(counts_swap));
}

std::uint64_t get_address_space_limit() {
  rlimit address_space{};
  getrlimit(RLIMIT_AS, &address_space);
  return address_space.rlim_cur;
}

std::uint32_t get_optional_thread_count() {
  // A thread reserves 8 MiB for its stack and 64 MiB for its heap: about a quarter of this.
  constexpr std::uint64_t kLimitPerThread = std::uint64_t{256} << 20;
  rlimit data{};
  getrlimit(RLIMIT_DATA, &data);
  const std::uint64_t limit = std::min<std::uint64_t>(get_address_space_limit(), data.rlim_cur);
  return static_cast<std::uint32_t>(
      std::clamp<std::uint64_t>(limit / kLimitPerThread, 1, get_usable_core_count()));
}

std::uint64_t get_machine_memory_size(bool counts_swap) {
  const auto kibibytes = read_number("/proc/meminfo", "MemAvailable:");
  const auto swap_kibibytes = counts_swap ? read_number("/proc/meminfo", "SwapFree:") : 0;
  return kibibytes ? (*kibibytes + swap_kibibytes.value_or(0)) * 1024 : UINT64_MAX;
}

std::vector<MemoryGroup> list_memory_groups() {
  std::vector<MemoryGroup> groups;
  const auto add_groups = [&](const char* controller, const char* limit_name, const char* key) {
    for (const std::string& directory : list_control_groups(controller)) {
      const auto limit = read_number(directory + "/" + limit_name);
      if (struct stat status{}; limit && stat(directory.c_str(), &status) == 0) {
        // The rest of the group's usage is page cache, which the kernel reclaims.
        const std::uint64_t used = read_number(directory + "/memory.stat", key).value_or(0);
        groups.push_back({status.st_ino, *limit - std::min(*limit, used)});
      }
    }
  };
  add_groups("", "memory.max", "anon");
  add_groups("memory", "memory.limit_in_bytes", "total_rss");
  return groups;
}

std::uint64_t get_shared_memory_size(bool counts_swap) {
  std::uint64_t size = get_machine_memory_size(counts_swap);
  for (const MemoryGroup& group : list_memory_groups()) {
    size = std::min(size, group.available_size);
  }
  return size;
}

std::uint64_t get_peak_rss_size() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<std::uint64_t>(usage.ru_maxrss) * 1024;
}

void release_free_memory() {
  // A sanitizer replaces the allocator, so the C library's would initialize itself in this call,
  // which is not safe on several threads at once.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
  malloc_trim(0);
#endif
}

void restart_with_huge_pages(char** arguments) {
  constexpr const char* kTunables = "glibc.malloc.hugetlb=1";
  if (const char* const tunables = std::getenv("GLIBC_TUNABLES")) {
    if (std::string_view(tunables) == kTunables) {
      set_heap_padding();
    }
    return;
  }
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (!error && setenv("GLIBC_TUNABLES", kTunables, 0) == 0) {
    execv(program.c_str(), arguments);
  }
}

}  // namespace spray
