#include "cluster/worker/leaf_preloader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/parallel.hpp"
#include "base/timing_trace.hpp"
#include "net/channel/log.hpp"
#include "net/channel/thread_start.hpp"
#include "sim/engine/estimate.hpp"

namespace spray::cluster {

LeafPreloader::LeafPreloader(std::shared_ptr<const Scenario> scenario,
                             std::shared_ptr<const Plan> plan, std::uint32_t member,
                             std::shared_ptr<SharedModel> model, ImageService& images,
                             std::uint32_t thread_count, const std::function<void()>& handle_end)
    : scenario_(std::move(scenario)),
      plan_(std::move(plan)),
      member_(member),
      images_(images),
      thread_count_(thread_count),
      result_{std::move(model), {}} {
  thread_ = start_optional_thread([this, handle_end](const std::stop_token& stop_token) {
    try {
      restore_leaves(stop_token);
    } catch (const std::exception& error) {
      log_event(fmt::format("cannot restore leaves before their epoch: {}", error.what()));
    }
    handle_end();
  });
  if (!thread_.joinable()) {
    handle_end();
  }
}

void LeafPreloader::restore_leaves(const std::stop_token& stop_token) {
  const TimingSpan span("preload");
  const Replica* const replica = plan_->find_member_replica(member_);
  SPRAY_CHECK(replica != nullptr && plan_->checkpoint.sequence != 0);
  if (!result_.model) {
    result_.model = std::make_shared<SharedModel>(*scenario_, *plan_);
  }
  const engine::Model& model = result_.model->model;
  std::shared_lock model_lock(result_.model->fault_mutex);
  plan_->validate_shape(model.topology.get_leaf_count());
  const std::vector<std::uint32_t> leaves = plan_->list_restored_leaves(replica->rank);
  std::uint64_t memory_size = 0;
  for (const std::uint32_t leaf : leaves) {
    memory_size += engine::estimate_leaf_memory_size(model, leaf);
  }
  model_lock.unlock();
  // The plan does not count the leaves that this worker has yet to give up, or the decoded images.
  if (!has_free_memory(2 * memory_size)) {
    return;
  }
  run_in_parallel(leaves.size(), thread_count_, [&](std::size_t index) {
    if (stop_token.stop_requested()) {
      return;
    }
    const std::uint32_t leaf = leaves[index];
    const Bytes image = images_.prefetch_image(*plan_, member_, leaf, stop_token);
    if (image.empty()) {
      return;
    }
    const std::shared_lock fault_lock(result_.model->fault_mutex);
    engine::Partition partition(model, {&leaf, 1}, /*thread_count=*/1);
    decode_image(plan_->get_image_id(leaf), image,
                 [&](ArchiveReader& archive) { partition.restore_leaf(leaf, archive); });
    const std::lock_guard lock(leaf_mutex_);
    result_.leaves.merge(partition.release_leaves());
  });
}

PreloadedLeaves LeafPreloader::take_leaves(const Plan& plan, std::uint32_t rank) {
  thread_ = {};
  // The model may have gained a fault that the coordinator has not recorded.
  if (!result_.model || plan.checkpoint.sequence != get_sequence() ||
      plan.checkpoint.image_checksums != plan_->checkpoint.image_checksums ||
      plan.injected_faults.size() != plan_->injected_faults.size() ||
      result_.model->model.scenario.faults.size() !=
          scenario_->faults.size() + plan.injected_faults.size()) {
    return {};
  }
  const std::vector<std::uint32_t> leaves = plan.list_restored_leaves(rank);
  std::erase_if(result_.leaves, [&](const auto& entry) {
    return !std::ranges::binary_search(leaves, entry.first);
  });
  return std::move(result_);
}

}  // namespace spray::cluster
