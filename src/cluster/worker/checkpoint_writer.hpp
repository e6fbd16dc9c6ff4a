#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <span>
#include <thread>
#include <vector>

#include "cluster/protocol/control_messages.hpp"
#include "cluster/worker/image_service.hpp"
#include "sim/engine/partition.hpp"

namespace spray::cluster {

// One owner's share of one checkpoint, from the pause to the report. Destruction abandons it. For
// the simulation thread.
class CheckpointWriter {
 public:
  // Completes `report` with the images, and passes it to `send_report` on another thread.
  CheckpointWriter(const Plan& plan, std::uint32_t member, ImageService& images,
                   CheckpointSaved report, std::function<void(ReportBody)> send_report);

  // Call one of these, once, between two rounds. The first compresses the leaves before it returns.
  // The second only copies them, for compress_slice.
  void save_leaves(engine::Partition& partition, std::span<const std::uint32_t> leaves,
                   std::uint32_t thread_count);
  void copy_leaves(engine::Partition& partition, std::span<const std::uint32_t> leaves);

  // Returns false if nothing was left to compress.
  bool compress_slice();

 private:
  void start_storing(std::uint32_t thread_count);

  const Plan& plan_;
  std::uint32_t member_;
  ImageService& images_;
  CheckpointSaved report_;
  std::function<void(ReportBody)> send_report_;
  Clock::time_point start_time_ = Clock::now();
  std::span<const std::uint32_t> leaves_;
  std::deque<ImageSnapshot> snapshots_;  // Of the leaves that have no image yet.
  std::vector<Bytes> leaf_images_;
  std::jthread storing_thread_;
};

}  // namespace spray::cluster
