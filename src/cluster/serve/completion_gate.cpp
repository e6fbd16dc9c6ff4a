#include "cluster/serve/completion_gate.hpp"

#include <algorithm>
#include <utility>

#include "base/error.hpp"

namespace spray::serve {
namespace {

constexpr auto kOkStatus = static_cast<std::uint32_t>(transport::WriteStatus::kOk);

// The receiver may still apply the placements that it has not confirmed. That rules out a rejection
// or a flush as well as a success.
CompletionGate::Entry convert_to_timeout(CompletionGate::Entry entry) {
  if (entry.completion.status != nic::kHostCrashedStatus) {
    entry.completion.status = static_cast<std::uint32_t>(transport::WriteStatus::kTimeout);
  }
  return entry;
}

}  // namespace

void CompletionGate::record_output(const nic::ClientOutput& output) {
  ++output_count_;
  for (const nic::ClientPlacement& placement : output.placements) {
    required_counts_[placement.source_nic] = output_count_;
  }
  for (const nic::ClientDelivery& delivery : output.deliveries) {
    required_counts_[delivery.source_nic] = output_count_;
    PendingDeliveries& pending = pending_deliveries_[delivery.source_nic];
    if (pending.incarnation != delivery.incarnation) {
      pending.incarnation = delivery.incarnation;
      pending.required_counts.clear();
    }
    pending.required_counts.push_back(output_count_);
  }
}

void CompletionGate::record_confirmation_count(std::uint64_t count) {
  SPRAY_CHECK(count <= output_count_);
  confirmed_count_ = std::max(confirmed_count_, count);
}

// The writes of an incarnation are delivered and completed in order, and a delivery follows every
// byte of the earlier writes. So the oldest pending delivery is of this write or a later one, and
// a success depends on no output after it.
std::uint64_t CompletionGate::resolve_entry(Entry& entry) {
  if (const auto pending = pending_deliveries_.find(entry.sender_nic);
      pending != pending_deliveries_.end() &&
      pending->second.incarnation == entry.write.incarnation) {
    std::deque<std::uint64_t>& counts = pending->second.required_counts;
    // A crash of the sender's host completes its writes in any order.
    if (std::uint32_t& status = entry.completion.status;
        is_closed_ && status != nic::kHostCrashedStatus && counts.front() <= confirmed_count_) {
      entry.hides_failure = std::exchange(status, kOkStatus) != kOkStatus;
    }
    if (entry.completion.status != kOkStatus) {
      pending_deliveries_.erase(pending);  // A failure ends the incarnation.
    } else {
      const std::uint64_t required_count = counts.front();
      if (entry.write.has_immediate != 0) {
        counts.pop_front();
      }
      if (counts.empty()) {
        pending_deliveries_.erase(pending);
      }
      return required_count;
    }
  }
  return is_recording_ ? required_counts_[entry.sender_nic] : UINT64_MAX;
}

void CompletionGate::add_completion(Entry entry) {
  const std::uint64_t required_count = resolve_entry(entry);
  held_entries_.push_back({entry, required_count});
}

void CompletionGate::discard_completions(std::uint64_t unsent_output_count) {
  held_entries_.clear();
  pending_deliveries_.clear();
  output_count_ -= unsent_output_count;
  confirmed_count_ = std::min(confirmed_count_, output_count_);
  for (auto& [nic, required_count] : required_counts_) {
    required_count = std::min(required_count, output_count_);
  }
}

std::vector<CompletionGate::Entry> CompletionGate::take_released_entries() {
  std::vector<Entry> entries;
  for (; !held_entries_.empty(); held_entries_.pop_front()) {
    const auto& [entry, required_count] = held_entries_.front();
    const bool is_confirmed = required_count <= confirmed_count_;
    if (!is_confirmed && !is_closed_) {
      break;
    }
    entries.push_back(is_confirmed ? entry : convert_to_timeout(entry));
  }
  return entries;
}

}  // namespace spray::serve
