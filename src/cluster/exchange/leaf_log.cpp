#include "cluster/exchange/leaf_log.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

std::uint64_t LeafLog::Entry::get_size() const {
  return sizeof(Entry) + bytes.size() + std::span(index).size_bytes();
}

void LeafLog::start_interval(std::uint64_t round) { first_round_ = std::min(first_round_, round); }

void LeafLog::add_entry(std::deque<Entry>& entries, Entry entry) {
  size_ += entry.get_size();
  entries.push_back(std::move(entry));
}

void LeafLog::add_status(std::uint32_t leaf, std::uint64_t round,
                         const engine::RoundStatus& status) {
  add_entry(leaves_[leaf], {round, status});
}

void LeafLog::add_output(std::uint32_t leaf, std::uint64_t round, const engine::RoundStatus& status,
                         EncodedBatches batches) {
  add_entry(leaves_.at(leaf), {round,
                               status,
                               {batches.bytes.begin(), batches.bytes.end()},
                               {batches.index.begin(), batches.index.end()}});
}

bool LeafLog::add_merged_status(std::uint64_t round, const engine::RoundStatus& status) {
  const std::uint64_t checksum = compute_checksum(std::as_bytes(std::span(&status, 1)));
  if (round - first_round_ == status_checksums_.size()) {
    status_checksums_.push_back(checksum);
    size_ += sizeof(checksum);
  }
  return status_checksums_.at(round - first_round_) == checksum;
}

engine::RoundStatus LeafLog::replay_leaf(
    std::uint32_t leaf, std::uint64_t round,
    const std::function<void(EncodedBatches)>& send_batches) const {
  const std::deque<Entry>& entries = leaves_.at(leaf);
  const auto next_entry = std::ranges::upper_bound(entries, round, {}, &Entry::round);
  SPRAY_CHECK(next_entry != entries.begin());
  const Entry& entry = next_entry[-1];
  engine::RoundStatus status = entry.status;
  if (entry.round == round && !entry.index.empty()) {
    send_batches({entry.bytes, entry.index});
    status.mark_emission();
  }
  return status;
}

void LeafLog::drop_rounds_before(std::uint64_t round) {
  if (round <= first_round_) {
    return;
  }
  for (auto& [leaf, entries] : leaves_) {
    for (; !entries.empty() && entries.front().round < round; entries.pop_front()) {
      size_ -= entries.front().get_size();
    }
  }
  for (; first_round_ < round; ++first_round_) {
    SPRAY_CHECK(!status_checksums_.empty());
    status_checksums_.pop_front();
    size_ -= sizeof(std::uint64_t);
  }
}

void LeafLog::drop_leaf(std::uint32_t leaf) {
  if (const auto node = leaves_.extract(leaf)) {
    for (const Entry& entry : node.mapped()) {
      size_ -= entry.get_size();
    }
  }
}

void LeafLog::drop_all_rounds() {
  leaves_.clear();
  status_checksums_.clear();
  first_round_ = kNoRound;
  size_ = 0;
}

}  // namespace spray::cluster
