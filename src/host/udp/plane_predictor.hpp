#pragma once

#include <algorithm>
#include <cstdint>

namespace spray::udp {

// Predicts the plane of the next datagram while they arrive one at a time, as in an exchange of
// requests and replies. A sender rotates its planes, so the step from one to the next repeats.
class PlanePredictor {
 public:
  explicit PlanePredictor(std::uint32_t plane_count) : plane_count_(plane_count) {}

  // A round of receive calls has read `message_count` messages, the last of them from `plane`.
  void record_round(std::uint32_t plane, std::size_t message_count) {
    const std::uint32_t step = (plane + plane_count_ - last_plane_) % plane_count_;
    hit_count_ = step == step_ && message_count == 1 ? std::min(hit_count_ + 1, kMinHitCount) : 0;
    step_ = step;
    last_plane_ = plane;
  }

  [[nodiscard]] bool has_prediction() const { return hit_count_ == kMinHitCount; }
  [[nodiscard]] std::uint32_t predict_plane() const { return (last_plane_ + step_) % plane_count_; }

 private:
  // Random planes pass for a rotation once in 4,096 rounds.
  static constexpr int kMinHitCount = 4;

  std::uint32_t plane_count_;
  std::uint32_t last_plane_ = 0;
  std::uint32_t step_ = 0;
  int hit_count_ = 0;
};

}  // namespace spray::udp
