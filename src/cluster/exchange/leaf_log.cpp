#include "cluster/exchange/leaf_log.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/parallel.hpp"

namespace spray::cluster {
namespace {

constexpr std::size_t kSegmentSize = std::size_t{2} << 20;

}  // namespace

LeafLog::Segment LeafLog::make_segment(std::size_t min_capacity) {
  const std::size_t capacity = std::max(min_capacity, kSegmentSize);
  return {std::make_unique_for_overwrite<std::byte[]>(capacity), capacity};  // NOLINT(*-c-arrays)
}

void LeafLog::reserve_memory(std::uint64_t size, std::uint32_t thread_count) {
  free_segments_.resize(size / kSegmentSize);
  run_in_parallel(free_segments_.size(), thread_count, [this](std::size_t index) {
    free_segments_[index] = make_segment(0);
    std::fill_n(free_segments_[index].bytes.get(), kSegmentSize, std::byte{0});
  });
}

template <typename Element>
std::span<const Element> LeafLog::store_elements(std::span<const Element> elements,
                                                 std::uint64_t round) {
  if (elements.empty()) {
    return {};
  }
  constexpr std::size_t kAlignment = alignof(std::max_align_t);
  const std::size_t size = (elements.size_bytes() + kAlignment - 1) / kAlignment * kAlignment;
  std::unique_lock lock(segment_mutex_);
  if (segments_.empty() || size > segments_.back().capacity - segments_.back().used_size) {
    if (free_segments_.empty() || size > kSegmentSize) {
      free_segments_.push_back(make_segment(size));
    }
    segments_.push_back(std::move(free_segments_.back()));
    free_segments_.pop_back();
    size_ += segments_.back().capacity;
  }
  Segment& segment = segments_.back();
  segment.last_round = std::max(segment.last_round, round);
  auto* const copy = reinterpret_cast<Element*>(&segment.bytes[segment.used_size]);
  segment.used_size += size;
  lock.unlock();
  return {copy, std::uninitialized_copy(elements.begin(), elements.end(), copy)};
}

void LeafLog::release_segments_before(std::uint64_t round) {
  for (; !segments_.empty() && segments_.front().last_round < round; segments_.pop_front()) {
    size_ -= segments_.front().capacity;
    if (segments_.front().capacity == kSegmentSize) {
      free_segments_.push_back({std::move(segments_.front().bytes), kSegmentSize});
    }
  }
}

void LeafLog::start_interval(std::uint64_t round) { first_round_ = std::min(first_round_, round); }

void LeafLog::add_entry(std::deque<Entry>& entries, const Entry& entry) {
  size_ += sizeof(Entry);
  entries.push_back(entry);
}

void LeafLog::add_status(std::uint32_t leaf, std::uint64_t round,
                         const engine::RoundStatus& status) {
  add_entry(leaves_[leaf], {round, status});
}

void LeafLog::add_output(std::uint32_t leaf, std::uint64_t round, const engine::RoundStatus& status,
                         EncodedBatches batches) {
  add_entry(leaves_.at(leaf),
            {round,
             status,
             {store_elements(batches.bytes, round), store_elements(batches.index, round)}});
}

bool LeafLog::add_merged_status(std::uint64_t round, const engine::RoundStatus& status) {
  if (round - first_round_ == merged_statuses_.size()) {
    merged_statuses_.push_back(status);
    size_ += sizeof(status);
  }
  return std::ranges::equal(std::as_bytes(std::span(&get_merged_status(round), 1)),
                            std::as_bytes(std::span(&status, 1)));
}

engine::RoundStatus LeafLog::replay_leaf(
    std::uint32_t leaf, std::uint64_t round,
    const std::function<void(EncodedBatches)>& send_batches) const {
  const std::deque<Entry>& entries = leaves_.at(leaf);
  const auto next_entry = std::ranges::upper_bound(entries, round, {}, &Entry::round);
  SPRAY_CHECK(next_entry != entries.begin());
  const Entry& entry = next_entry[-1];
  engine::RoundStatus status = entry.status;
  if (entry.round == round && !entry.batches.index.empty()) {
    send_batches(entry.batches);
    status.mark_emission();
  }
  return status;
}

std::vector<LoggedParcel> LeafLog::collect_parcels(
    std::uint64_t first_round, std::uint64_t end_round,
    std::span<const std::uint8_t> is_destination) const {
  std::vector<std::uint32_t> leaf_indices(is_destination.size());
  std::iota(leaf_indices.begin(), leaf_indices.end(), 0);
  ParcelWriter writer(leaf_indices, static_cast<std::uint32_t>(leaf_indices.size()));
  std::vector<LoggedParcel> parcels;
  for (std::uint64_t round = first_round; round < end_round; ++round) {
    for (const auto& [source, entries] : leaves_) {
      const auto is_collected = [&, source = source](std::uint32_t leaf) {
        return is_destination[leaf] != 0 && leaf != source;
      };
      replay_leaf(source, round, [&](EncodedBatches batches) {
        writer.add_batches(batches, std::cref(is_collected), SIZE_MAX);
      });
    }
    for (const Parcel& parcel : writer.take_parcels()) {
      parcels.push_back(
          {round, parcel.destination, {parcel.contents.begin(), parcel.contents.end()}});
    }
  }
  return parcels;
}

void LeafLog::drop_rounds_before(std::uint64_t round) {
  if (round <= first_round_) {
    return;
  }
  for (auto& [leaf, entries] : leaves_) {
    for (; !entries.empty() && entries.front().round < round; entries.pop_front()) {
      size_ -= sizeof(Entry);
    }
  }
  release_segments_before(round);
  for (; first_round_ < round; ++first_round_) {
    SPRAY_CHECK(!merged_statuses_.empty());
    merged_statuses_.pop_front();
    size_ -= sizeof(engine::RoundStatus);
  }
}

void LeafLog::drop_leaf(std::uint32_t leaf) {
  if (const auto node = leaves_.extract(leaf)) {
    size_ -= node.mapped().size() * sizeof(Entry);
  }
}

void LeafLog::drop_all_rounds() {
  leaves_.clear();
  release_segments_before(kNoRound);
  merged_statuses_.clear();
  first_round_ = kNoRound;
  size_ = 0;
}

}  // namespace spray::cluster
