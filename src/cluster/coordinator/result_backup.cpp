#include "cluster/coordinator/result_backup.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

// Above the sequence of every checkpoint, so that only the end of the run removes a segment.
constexpr std::uint64_t kFirstSegmentSequence = std::uint64_t{1} << 63;

// A segment delays the orders behind it on its holders' connections.
constexpr std::uint64_t kSegmentSize = std::uint64_t{8} << 20;

}  // namespace

void ResultBackup::start_restore(std::vector<ResultSegment> segments) {
  segments_ = std::move(segments);
  relay_.drop_requests();
  buffer_.clear();
  is_restoring_ = true;
  const std::uint32_t finished_count = directory_.get_writer().get_finished_step_count();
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
  const auto message =
      std::make_shared<const Bytes>(encode_message<Order>(StoreResults{id, std::move(contents)}));
  for (const RecordVoter* holder : choose_holders()) {
    holder->channel->send_shared_message(message);
  }
  segments_.push_back({id, step_count_});
}

// Two voters in turn: off the coordinator's machine, and as far apart as possible.
std::vector<const RecordVoter*> ResultBackup::choose_holders() const {
  std::vector<const RecordVoter*> voters;
  for (const auto& [id, voter] : publisher_.get_voters()) {
    voters.push_back(&voter);
  }
  if (voters.empty()) {
    return {};
  }
  std::ranges::rotate(
      voters, voters.begin() + static_cast<std::ptrdiff_t>(segments_.size() % voters.size()));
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
