#include "scenario/host_set.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"

namespace spray {

HostSet::HostSet(std::span<const std::uint32_t> hosts) {
  for (const std::uint32_t host : hosts) {
    append_range(host, host);
  }
}

void HostSet::append_range(std::uint32_t first, std::uint32_t last) {
  SPRAY_CHECK(first <= last && (ranges_.empty() || ranges_.back().last < first));
  if (!ranges_.empty() && ranges_.back().last + 1 == first) {
    ranges_.back().last = last;
  } else {
    ranges_.push_back({first, last});
  }
}

std::uint32_t HostSet::get_host_count() const {
  std::uint32_t host_count = 0;
  for (const Range& range : ranges_) {
    host_count += range.last - range.first + 1;
  }
  return host_count;
}

bool HostSet::contains(std::uint32_t host) const {
  const auto range = std::ranges::lower_bound(ranges_, host, {}, &Range::last);
  return range != ranges_.end() && range->first <= host;
}

std::vector<std::uint32_t> HostSet::list_hosts() const {
  std::vector<std::uint32_t> hosts;
  hosts.reserve(get_host_count());
  for (const Range& range : ranges_) {
    for (std::uint32_t host = range.first; host <= range.last; ++host) {
      hosts.push_back(host);
    }
  }
  return hosts;
}

std::string HostSet::format_ranges() const {
  std::string text;
  for (const Range& range : ranges_) {
    text += fmt::format("{}{}-{}", text.empty() ? "" : ",", range.first, range.last);
  }
  return text;
}

}  // namespace spray
