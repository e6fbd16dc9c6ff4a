#pragma once

#include <algorithm>
#include <array>

#include "host/backend/options.hpp"
#include "transport/bits.hpp"

namespace spray::udp {

// Chooses the planes of the bursts to one peer, so that the planes carry equal bytes although the
// bursts differ in size. It is start-time fair queueing: an avoided plane earns no credit.
class PlaneRotation {
 public:
  // The first burst takes `first_plane` or, if that is not eligible, the next plane that is.
  explicit PlaneRotation(std::uint32_t first_plane = 0) {
    for (std::uint32_t index = 0; index < virtual_times_.size(); ++index) {
      virtual_times_[(first_plane + index) % virtual_times_.size()] = index;
    }
  }

  // Requires that `planes` is not empty.
  [[nodiscard]] std::uint32_t select_plane(PlaneMask planes) {
    std::uint32_t selected_plane = transport::find_lowest_bit(planes);
    visit_planes(planes, [&](std::uint32_t plane) {
      if (virtual_times_[plane] < virtual_times_[selected_plane]) {
        selected_plane = plane;
      }
    });
    const std::uint64_t start_time = virtual_times_[selected_plane];
    for (std::uint64_t& time : virtual_times_) {
      time = std::max(time, start_time);
    }
    return selected_plane;
  }

  void record_send(std::uint32_t plane, std::size_t size) { virtual_times_[plane] += size; }

 private:
  std::array<std::uint64_t, backend::kMaxUdpPlaneCount> virtual_times_{};  // In bytes.
};

}  // namespace spray::udp
