#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "scenario/fault_keys.hpp"
#include "transport/work.hpp"

namespace spray::workload {

// What the operator tells every NIC about the planned outages, and when.
class DrainNotices {
 public:
  struct Notice {
    Picoseconds time;
    transport::Drain drain;
  };

  explicit DrainNotices(std::span<const Fault> faults) {
    for (const Fault& fault : faults) {
      add_fault(fault);
    }
  }

  // Ignores a fault without a notice.
  void add_fault(const Fault& fault) {
    if (fault.notice.count() == 0) {
      return;
    }
    const auto get_coordinate = [&](std::uint32_t Fault::*member) {
      return std::ranges::find(kFaultCoordinates, member, &FaultCoordinate::member)
                     ->is_named_in(fault)
                 ? fault.*member
                 : transport::DrainedComponent::kAny;
    };
    const Picoseconds time = std::max(fault.start - fault.notice, Picoseconds{0});
    notices_.insert(
        std::ranges::upper_bound(notices_, time, {}, &Notice::time),
        {time,
         {{fault.plane, get_coordinate(&Fault::leaf), get_coordinate(&Fault::spine),
           get_coordinate(&Fault::nic), get_coordinate(&Fault::pod), get_coordinate(&Fault::core)},
          fault.start,
          fault.end}});
  }

  [[nodiscard]] bool is_empty() const { return notices_.empty(); }
  // Those after `begin`, up to and including `end`.
  [[nodiscard]] std::span<const Notice> find_notices(Picoseconds begin, Picoseconds end) const {
    const auto first = std::ranges::upper_bound(notices_, begin, {}, &Notice::time);
    return {first, std::find_if(first, notices_.end(),
                                [&](const Notice& notice) { return notice.time > end; })};
  }

 private:
  std::vector<Notice> notices_;  // In time order.
};

}  // namespace spray::workload
