#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>

#include "cluster/worker/image_service.hpp"
#include "cluster/worker/owner_state.hpp"

namespace spray::cluster {

// Restores the leaves that a future plan gives to one member, beside the running epoch, so that the
// rounds do not stop for that. It skips those for which it lacks an image or the memory: the epoch
// restores them, and reports a failure. Destruction stops it.
class LeafPreloader {
 public:
  // `model` is that of the member's current leaves, or null. `handle_end` runs on any thread.
  LeafPreloader(std::shared_ptr<const Scenario> scenario, std::shared_ptr<const Plan> plan,
                std::uint32_t member, std::shared_ptr<SharedModel> model, ImageService& images,
                std::uint32_t thread_count, const std::function<void()>& handle_end);

  [[nodiscard]] std::uint64_t get_sequence() const { return plan_->checkpoint.sequence; }

  // Stops, and returns the finished leaves that `rank` restores in `plan`. Call once, while no
  // OwnerLoop runs.
  PreloadedLeaves take_leaves(const Plan& plan, std::uint32_t rank);

 private:
  void restore_leaves(const std::stop_token& stop_token);

  std::shared_ptr<const Scenario> scenario_;
  std::shared_ptr<const Plan> plan_;
  std::uint32_t member_;
  ImageService& images_;
  std::uint32_t thread_count_;
  std::mutex leaf_mutex_;
  PreloadedLeaves result_;
  std::jthread thread_;
};

}  // namespace spray::cluster
