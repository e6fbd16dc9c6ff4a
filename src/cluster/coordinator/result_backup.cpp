#include "cluster/coordinator/result_backup.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

// A segment delays the orders behind it on its holders' connections.
constexpr std::uint64_t kSegmentSize = std::uint64_t{8} << 20;

// The rate at which a resume sends earlier segments, in bytes per second.
constexpr double kResendRate = 50e6;
constexpr Milliseconds kResendBurstDuration{20};

}  // namespace

ResultBackup::ResultBackup(RunDirectory& directory, Membership& membership,
                           const RecordPublisher& publisher)
    : directory_(directory),
      membership_(membership),
      publisher_(publisher),
      files_(directory.get_local_state_directory()),
      relay_(membership) {
  directory_.set_save_handler([this] { flush_segment(); });
}

void ResultBackup::discard_segments() {
  buffer_.clear();
  unsent_segments_.clear();
  files_.retain_segments({});
}

void ResultBackup::handle_tick(Clock::time_point now) {
  relay_.handle_tick(now);
  for (Clock::time_point time = std::max(next_send_time_, now);
       next_send_time_ <= now && !unsent_segments_.empty() && !publisher_.get_voters().empty();
       unsent_segments_.pop_back()) {
    if (Bytes contents = files_.read_segment(unsent_segments_.back()); !contents.empty()) {
      time += std::chrono::duration_cast<Clock::duration>(
          Seconds(static_cast<double>(contents.size()) / kResendRate));
      send_segment(unsent_segments_.back().id, std::move(contents));
    }
    next_send_time_ = time - kResendBurstDuration;
  }
}

void ResultBackup::start_restore(std::vector<ResultSegment> segments) {
  segments_ = std::move(segments);
  relay_.drop_requests();
  buffer_.clear();
  is_restoring_ = true;
  const std::uint32_t finished_count = directory_.get_writer().get_finished_step_count();
  if (std::vector<ResultSegment> own_segments =
          files_.list_segments(directory_.get_record().run_id, finished_count);
      !own_segments.empty() && (segments_.empty() || own_segments.back().finished_step_count >=
                                                         segments_.back().finished_step_count)) {
    segments_ = std::move(own_segments);
    std::ranges::copy_if(segments_, std::back_inserter(unsent_segments_), [&](const auto& segment) {
      return membership_.get_image_storages(segment.id).empty();
    });
  }
  files_.retain_segments(segments_);
  const auto is_committed = [=](const ResultSegment& segment) {
    return segment.finished_step_count <= finished_count;
  };
  restored_segment_count_ =
      std::ranges::partition_point(segments_, is_committed) - segments_.begin();
  while (restored_segment_count_ != 0 && is_partial_segment(restored_segment_count_ - 1)) {
    --restored_segment_count_;
  }
  request_next_segment();
}

bool ResultBackup::is_partial_segment(std::size_t index) const {
  return segments_[index].finished_step_count ==
         (index == 0 ? 0 : segments_[index - 1].finished_step_count);
}

void ResultBackup::request_next_segment() {
  if (restored_segment_count_ == segments_.size()) {
    end_restore();
  } else {
    relay_.add_request(std::bind_front(&ResultBackup::handle_segment, this),
                       segments_[restored_segment_count_].id);
  }
}

void ResultBackup::handle_segment(const RelayedImage& reply) {
  if (reply.image.empty()) {
    log_event(fmt::format("no worker holds the results of step {}; recomputing the steps from it",
                          directory_.get_writer().get_finished_step_count()));
    end_restore();
    return;
  }
  files_.write_segment(segments_[restored_segment_count_], reply.image);
  std::vector<StepResult> results;
  deserialize_values(reply.image, results);
  std::ranges::move(results, std::back_inserter(buffer_));
  const std::uint64_t finished_count = segments_[restored_segment_count_++].finished_step_count;
  auto entry = buffer_.begin();
  while (entry != buffer_.end() && entry->step < finished_count) {
    std::vector<StepFinished> reports(1);
    StepFinished& report = reports.front();
    report.step = entry->step;
    report.fault_horizon = entry->fault_horizon;
    for (; entry != buffer_.end() && entry->step == report.step; ++entry) {
      report.results.push_back(std::move(entry->result));
    }
    if (report.step == directory_.get_writer().get_finished_step_count()) {
      directory_.commit_step(std::move(reports));
    }
  }
  buffer_.erase(buffer_.begin(), entry);
  request_next_segment();
}

void ResultBackup::end_restore() {
  is_restoring_ = false;
  segments_.resize(restored_segment_count_);
  while (!segments_.empty() && is_partial_segment(segments_.size() - 1)) {
    segments_.pop_back();
  }
  files_.retain_segments(segments_);
  buffer_.clear();
  buffer_size_ = 0;
  step_count_ = segments_.empty() ? 0 : segments_.back().finished_step_count;
}

// A segment holds whole steps or parts of one step, so every prefix of `segments_` can be extended.
void ResultBackup::add_step(std::span<const StepFinished> reports) {
  if (reports.front().step != step_count_) {
    return;
  }
  std::uint64_t step_size = 0;
  for (const StepFinished& report : reports) {
    for (const LeafResult& result : report.results) {
      step_size += result.compressed_chunk.size();
    }
  }
  if (buffer_size_ + step_size > kSegmentSize) {
    flush_segment();
  }
  for (const StepFinished& report : reports) {
    for (const LeafResult& result : report.results) {
      if (buffer_size_ > kSegmentSize) {
        flush_segment();
      }
      buffer_.push_back({report.step, report.fault_horizon, result});
      buffer_size_ += result.compressed_chunk.size();
    }
  }
  ++step_count_;
  if (step_size > kSegmentSize) {
    flush_segment();
  }
}

void ResultBackup::flush_segment() {
  if (buffer_.empty() || is_restoring_) {
    return;
  }
  Bytes contents = serialize_values(std::exchange(buffer_, {}));
  buffer_size_ = 0;
  const ImageId id{directory_.get_record().run_id, kFirstSegmentSequence + segments_.size(),
                   compute_checksum(contents)};
  segments_.push_back({id, step_count_});
  if (!publisher_.get_voters().empty()) {
    files_.write_segment(segments_.back(), contents);
  }
  send_segment(id, std::move(contents));
}

void ResultBackup::send_segment(const ImageId& id, Bytes contents) const {
  const auto message =
      std::make_shared<const Bytes>(encode_message<Order>(StoreResults{id, std::move(contents)}));
  for (const RecordVoter* holder : choose_holders(id)) {
    holder->channel->send_shared_message(message);
  }
}

// Two voters in turn: off the coordinator's machine, and as far apart as possible.
std::vector<const RecordVoter*> ResultBackup::choose_holders(const ImageId& id) const {
  std::vector<const RecordVoter*> voters;
  for (const auto& [worker_id, voter] : publisher_.get_voters()) {
    voters.push_back(&voter);
  }
  if (voters.empty()) {
    return {};
  }
  std::ranges::rotate(voters,
                      voters.begin() + static_cast<std::ptrdiff_t>(id.sequence % voters.size()));
  const RecordVoter* const first =
      *std::ranges::max_element(voters, {}, &RecordVoter::is_on_other_machine);
  const RecordVoter* const second = *std::ranges::max_element(voters, {}, [&](const auto* voter) {
    const WorkerDescription& other = voter->description;
    return std::tuple(other.storage_id != first->description.storage_id, voter->is_on_other_machine,
                      other.zone_id != first->description.zone_id,
                      other.machine_id != first->description.machine_id);
  });
  if (second->description.storage_id == first->description.storage_id) {
    return {first};
  }
  return {first, second};
}

}  // namespace spray::cluster
