#pragma once

#include <utility>

#include "transport/bits.hpp"

namespace spray::transport {

// The planes that have delivered packets lately. A few packets miss some working planes, so a
// sample replaces the earlier one only once it is large enough.
class DeliveryPlanes {
 public:
  void record_deliveries(PlaneMask planes) {
    planes_ |= planes;
    packet_count_ += count_bits(planes);
  }

  [[nodiscard]] PlaneMask take_planes(std::uint32_t port_count) {
    if (packet_count_ == 0) {
      return 0;
    }
    if (packet_count_ >= 2 * port_count) {
      earlier_planes_ = std::exchange(planes_, 0);
      packet_count_ = 0;
    }
    return earlier_planes_ | planes_;
  }

 private:
  PlaneMask planes_ = 0;
  PlaneMask earlier_planes_ = ~PlaneMask{0};
  std::uint32_t packet_count_ = 0;
};

}  // namespace spray::transport
