#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace spray {

// A set of host ids, held as ascending, disjoint ranges.
class HostSet {
 public:
  HostSet() = default;
  HostSet(std::uint32_t first, std::uint32_t last) { append_range(first, last); }
  // Requires ascending `hosts`.
  explicit HostSet(std::span<const std::uint32_t> hosts);

  // Adds the inclusive range. Requires `first` <= `last`, and `first` above every host in the set.
  void append_range(std::uint32_t first, std::uint32_t last);

  [[nodiscard]] std::uint32_t get_host_count() const;
  [[nodiscard]] bool contains(std::uint32_t host) const;
  // In ascending order.
  [[nodiscard]] std::vector<std::uint32_t> list_hosts() const;
  // Such as "0-3,8-11".
  [[nodiscard]] std::string format_ranges() const;

  bool operator==(const HostSet&) const = default;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ranges_);
  }

 private:
  struct Range {
    std::uint32_t first;
    std::uint32_t last;

    bool operator==(const Range&) const = default;
  };

  std::vector<Range> ranges_;
};

}  // namespace spray
