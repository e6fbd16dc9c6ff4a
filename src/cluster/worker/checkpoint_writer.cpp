#include "cluster/worker/checkpoint_writer.hpp"

#include <utility>

#include "base/parallel.hpp"
#include "base/timing_trace.hpp"
#include "net/channel/thread_start.hpp"

namespace spray::cluster {

CheckpointWriter::CheckpointWriter(const Plan& plan, std::uint32_t member, ImageService& images,
                                   CheckpointSaved report,
                                   std::function<void(ReportBody)> send_report)
    : plan_(plan),
      member_(member),
      images_(images),
      report_(std::move(report)),
      send_report_(std::move(send_report)) {}

void CheckpointWriter::save_leaves(engine::Partition& partition,
                                   std::span<const std::uint32_t> leaves,
                                   std::uint32_t thread_count) {
  leaves_ = leaves;
  leaf_images_.resize(leaves.size());
  run_in_parallel(leaves.size(), thread_count, [&](std::size_t index) {
    leaf_images_[index] =
        encode_image([&](ArchiveWriter& archive) { partition.save_leaf(leaves[index], archive); });
  });
  report_.pause_seconds = Seconds(Clock::now() - start_time_).count();
  start_storing(thread_count);
}

void CheckpointWriter::copy_leaves(engine::Partition& partition,
                                   std::span<const std::uint32_t> leaves) {
  leaves_ = leaves;
  for (const std::uint32_t leaf : leaves) {
    snapshots_.emplace_back([&](ArchiveWriter& archive) { partition.save_leaf(leaf, archive); });
  }
  report_.pause_seconds = Seconds(Clock::now() - start_time_).count();
}

bool CheckpointWriter::compress_slice() {
  if (snapshots_.empty()) {
    return false;
  }
  if (Bytes image = snapshots_.front().compress_slice(); !image.empty()) {
    leaf_images_.push_back(std::move(image));
    snapshots_.pop_front();
    if (snapshots_.empty()) {
      start_storing(/*thread_count=*/1);
    }
  }
  return true;
}

void CheckpointWriter::start_storing(std::uint32_t thread_count) {
  // A transfer waits for a handshake and two disks, and a replay repeats the rounds of that time.
  static constexpr std::uint32_t kMaxTransferCount = DiskQueue::kMaxConcurrentTaskCount;
  const auto store_images = [this, thread_count](const std::stop_token& stop_token) {
    const TimingSpan span("store");
    report_.images.resize(leaves_.size());
    run_in_parallel(leaves_.size(), std::min(thread_count, kMaxTransferCount),
                    [&](std::size_t index) {
                      if (stop_token.stop_requested()) {
                        return;
                      }
                      const ImageId id{plan_.run_id, report_.checkpoint.sequence,
                                       compute_checksum(leaf_images_[index])};
                      report_.images[index] = {
                          leaves_[index], id.checksum,
                          images_.replicate_image(
                              plan_, member_, {id, std::move(leaf_images_[index])}, stop_token)};
                    });
    if (!stop_token.stop_requested()) {
      send_report_(report_);
    }
  };
  storing_thread_ = start_optional_thread(store_images);
  if (!storing_thread_.joinable()) {
    store_images({});
  }
}

}  // namespace spray::cluster
