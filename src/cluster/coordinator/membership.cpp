#include "cluster/coordinator/membership.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <tuple>

#include "cluster/protocol/memory_shares.hpp"

namespace spray::cluster {
namespace {

constexpr int kKeepalivesPerTimeout = 4;
constexpr int kQuarantineInTimeouts = 10;
constexpr std::uint32_t kMaxDoublingCount = 6;
constexpr std::uint32_t kFlappingLossCount = 3;
constexpr double kMinMeasuredSeconds = 4.0;

int compute_backoff_factor(std::uint32_t failure_count) {
  return 1 << std::min(failure_count, kMaxDoublingCount);
}

}  // namespace

Liveness compute_coordinator_liveness(const Liveness& worker_liveness) {
  // Twice the checks, so that a lost worker is still noticed before its links time out.
  return {worker_liveness.keepalive_interval / 2,
          worker_liveness.timeout + worker_liveness.keepalive_interval};
}

WorkerProgress WorkerRecord::get_recent_progress() const {
  WorkerProgress recent = progress;
  // A new role counts from its own first round.
  if (progress.round - progress.round_count ==
          earlier_progress.round - earlier_progress.round_count &&
      progress.round_count > earlier_progress.round_count &&
      progress.elapsed_seconds >= earlier_progress.elapsed_seconds + kMinMeasuredSeconds) {
    recent.round_count -= earlier_progress.round_count;
    recent.pipelined_round_count -= earlier_progress.pipelined_round_count;
    for (const auto field : {&WorkerProgress::elapsed_seconds, &WorkerProgress::compute_seconds,
                             &WorkerProgress::packing_seconds, &WorkerProgress::busy_variance_sum,
                             &WorkerProgress::checkpoint_seconds}) {
      recent.*field -= earlier_progress.*field;
    }
  }
  return recent;
}

void WorkerRecord::start_measurement() {
  if (progress.elapsed_seconds >= earlier_progress.elapsed_seconds + kMinMeasuredSeconds) {
    earlier_progress = progress;
  }
}

std::string WorkerRecord::format_name() const {
  return fmt::format("worker {} ({}, pid {})", number, format_address(description.address),
                     description.process_id);
}

WorkerRecord& Membership::add_worker(const JoinRequest& request, ChannelPointer channel) {
  const auto [entry, is_new] = workers_.try_emplace(request.worker.id);
  WorkerRecord& worker = entry->second;
  SPRAY_CHECK(!worker.channel);
  worker.description = request.worker;
  for (const auto& [id, other] : workers_) {
    if (other.channel) {
      inherit_memory_sizes(worker.description, other.description);
    }
  }
  worker.has_successor = worker.has_presumed_successor = false;
  if (is_new) {
    worker.number = static_cast<std::uint32_t>(workers_.size() - 1);
    inherit_history(worker);
  }
  // A connected worker with the same directory may have stored images since the list was made.
  if (std::ranges::none_of(workers_, [&](const auto& other) {
        return other.second.channel &&
               other.second.description.storage_id == request.worker.storage_id;
      })) {
    for (auto& [image, storages] : image_storages_) {
      storages.erase(request.worker.storage_id);
    }
  }
  worker.channel = std::move(channel);
  ++connected_count_;
  for (const ImageId& image : request.stored_images) {
    record_image(request.worker.storage_id, image);
  }
  return worker;
}

// A restart can change the state directory and, in a container, the machine's id. So a worker that
// matches in neither is presumed to replace the last one that has a history.
WorkerRecord* Membership::find_predecessor(const WorkerRecord& worker) {
  const auto compute_priority = [&worker](const WorkerRecord& other) {
    return std::tuple(other.description.storage_id == worker.description.storage_id,
                      other.description.machine_id == worker.description.machine_id, other.number);
  };
  WorkerRecord* predecessor = nullptr;
  for (auto& [id, other] : workers_) {
    const bool is_plausible =
        other.description.storage_id == worker.description.storage_id ||
        (!other.has_presumed_successor && (other.loss_count != 0 || other.is_flapping));
    if (&other != &worker && !other.channel && !other.has_successor && is_plausible &&
        (predecessor == nullptr || compute_priority(other) > compute_priority(*predecessor))) {
      predecessor = &other;
    }
  }
  return predecessor;
}

void Membership::inherit_history(WorkerRecord& worker) {
  WorkerRecord* const predecessor = find_predecessor(worker);
  if (predecessor == nullptr) {
    return;
  }
  worker.loss_count = predecessor->loss_count;
  if (predecessor->is_flapping) {
    worker.is_flapping = true;
    worker.quarantine_count = predecessor->quarantine_count;
    worker.quarantine_end = predecessor->quarantine_end;
  }
  if (predecessor->description.storage_id == worker.description.storage_id) {
    predecessor->has_successor = true;
    predecessor->loss_count = 0;
    worker.failed_transfer_count = predecessor->failed_transfer_count;
    return;
  }
  // The presumption may be wrong: the predecessor keeps its history, and this worker waits for the
  // shortest quarantine at most.
  predecessor->has_presumed_successor = true;
  worker.quarantine_end =
      std::min(worker.quarantine_end, Clock::now() + kQuarantineInTimeouts * worker_timeout_);
}

void Membership::remove_worker(std::uint64_t id, CloseReason reason) {
  WorkerRecord& worker = get_worker(id);
  SPRAY_CHECK(worker.channel);
  worker.channel.reset();
  worker.has_timed_out = reason == CloseReason::kTimeout;
  worker.timeout_count += worker.has_timed_out ? 1 : 0;
  --connected_count_;
}

ChannelPointer Membership::get_channel(std::uint64_t id) const {
  const auto entry = workers_.find(id);
  return entry == workers_.end() ? nullptr : entry->second.channel;
}

std::vector<const WorkerRecord*> Membership::list_connected_workers() const {
  std::vector<const WorkerRecord*> workers;
  for (const auto& [id, worker] : workers_) {
    if (worker.channel) {
      workers.push_back(&worker);
    }
  }
  std::ranges::sort(workers, {}, &WorkerRecord::number);
  return workers;
}

Liveness Membership::get_liveness(const WorkerRecord& worker) const {
  return {worker_timeout_ / kKeepalivesPerTimeout,
          worker_timeout_ * compute_backoff_factor(worker.timeout_count)};
}

PlanMember Membership::make_plan_member(const WorkerRecord& worker) const {
  const WorkerDescription& description = worker.description;
  return {description.id,       description.machine_id, description.storage_id, description.address,
          get_liveness(worker), /*prefault_size=*/0,    description.zone_id};
}

void Membership::quarantine_worker(WorkerRecord& worker, bool is_flapping, Clock::time_point now) {
  worker.is_flapping = is_flapping;
  worker.quarantine_end = now + kQuarantineInTimeouts * worker_timeout_ *
                                    compute_backoff_factor(worker.quarantine_count++);
}

std::vector<std::uint64_t> Membership::quarantine_link_ends(
    std::set<WorkerPair> failed_links, Clock::time_point now,
    const std::function<bool(std::uint64_t id)>& is_required) {
  std::erase_if(link_quarantine_ends_, [now](const auto& entry) { return entry.second <= now; });
  std::vector<std::uint64_t> quarantined_ids;
  std::set<std::uint64_t> required_ids;
  while (!failed_links.empty()) {
    // Greedy vertex cover. A tie goes to the repeat offender, then to the end that did not answer.
    std::map<std::uint64_t, std::array<std::uint32_t, 4>> scores;
    for (const auto& [reporter, peer] : failed_links) {
      for (const std::uint64_t id : {reporter, peer}) {
        scores[id][0] = required_ids.contains(id) ? 0 : 1;
        ++scores[id][1];
        scores[id][2] = get_worker(id).quarantine_count;
      }
      ++scores[peer][3];
    }
    const std::uint64_t id =
        std::ranges::max_element(scores, {}, [](const auto& entry) { return entry.second; })->first;
    if (!required_ids.contains(id) && is_required && is_required(id)) {
      required_ids.insert(id);
      continue;
    }
    WorkerRecord& worker = get_worker(id);
    quarantine_worker(worker, /*is_flapping=*/false, now);
    quarantined_ids.push_back(id);
    std::erase_if(failed_links, [&](const WorkerPair& link) {
      if (link.first != id && link.second != id) {
        return false;
      }
      link_quarantine_ends_[std::minmax(link.first, link.second)] = worker.quarantine_end;
      return true;
    });
  }
  return quarantined_ids;
}

bool Membership::has_failed_link(std::uint64_t id, std::uint64_t other_id,
                                 Clock::time_point now) const {
  const auto entry = link_quarantine_ends_.find(std::minmax(id, other_id));
  return entry != link_quarantine_ends_.end() && entry->second > now;
}

std::vector<std::uint64_t> Membership::quarantine_flapping_workers(Clock::time_point now) {
  std::vector<std::uint64_t> quarantined_ids;
  for (auto& [id, worker] : workers_) {
    if (worker.loss_count >= kFlappingLossCount && !worker.has_presumed_successor) {
      worker.loss_count = 0;
      quarantine_worker(worker, /*is_flapping=*/true, now);
      quarantined_ids.push_back(id);
    }
  }
  return quarantined_ids;
}

bool Membership::record_replica_loss(WorkerRecord& worker, bool has_pending_step,
                                     Clock::time_point now) {
  ++worker.loss_count;
  if (!worker.has_timed_out || !has_pending_step ||
      ++worker.consecutive_timeout_count < kFlappingLossCount) {
    return false;
  }
  worker.loss_count = 0;
  worker.quarantine_count = std::max(worker.quarantine_count, worker.consecutive_timeout_count);
  quarantine_worker(worker, /*is_flapping=*/true, now);
  return true;
}

void Membership::reset_loss_counts() {
  for (auto& [id, worker] : workers_) {
    worker.loss_count = 0;
  }
}

void Membership::reset_failed_transfer_counts() {
  for (auto& [id, worker] : workers_) {
    worker.failed_transfer_count = 0;
  }
}

void Membership::record_image(std::uint64_t storage_id, const ImageId& image) {
  image_storages_[image].insert(storage_id);
}

void Membership::forget_image(std::uint64_t storage_id, const ImageId& image) {
  image_storages_[image].erase(storage_id);
}

void Membership::forget_images(std::uint64_t first_sequence, std::uint64_t end_sequence) {
  std::erase_if(image_storages_, [&](const auto& entry) {
    return entry.first.sequence >= first_sequence && entry.first.sequence < end_sequence;
  });
}

const std::set<std::uint64_t>& Membership::get_image_storages(const ImageId& image) const {
  static const std::set<std::uint64_t> kNoStorages;
  const auto entry = image_storages_.find(image);
  return entry == image_storages_.end() ? kNoStorages : entry->second;
}

}  // namespace spray::cluster
