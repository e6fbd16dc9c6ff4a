#include "cluster/exchange/parcel_codec.hpp"

#include <algorithm>
#include <utility>

#include "base/prefetch.hpp"
#include "base/varint.hpp"

namespace spray::cluster {
namespace {

// Encoded bytes. Their batches, about eight times as large, then stay in the L1 cache.
constexpr std::size_t kDecodedGroupSize = 2048;

constexpr unsigned kPartWidth = 2;

struct EncodedBatch {
  std::uint32_t rank;
  std::uint32_t leaf;
  std::size_t offset;
  std::uint32_t size;
  engine::WindowPart part;
};

}  // namespace

std::uint64_t sum_parcel_sizes(std::span<const Parcel> parcels) {
  std::uint64_t size = 0;
  for (const Parcel& parcel : parcels) {
    size += parcel.contents.size();
  }
  return size;
}

EncodedBatches encode_batches(const engine::Model& model, std::span<const engine::Batch> batches,
                              ByteSpan shared_memory, engine::WindowPart part) {
  thread_local BatchEncoder encoder;
  thread_local std::vector<EncodedBatches::Entry> index;
  encoder.clear_output();
  index.clear();
  for (const engine::Batch& batch : batches) {
    const std::size_t size = encoder.encode_batch(model, batch, shared_memory).size();
    SPRAY_CHECK(size <= UINT32_MAX);
    index.push_back({batch.destination_leaf, static_cast<std::uint32_t>(size), part});
  }
  return {encoder.get_output(), index};
}

std::vector<Parcel> ParcelWriter::add_batches(EncodedBatches batches, const LeafFilter& is_sent,
                                              std::size_t min_size) {
  thread_local std::vector<EncodedBatch> entries;
  entries.clear();
  std::size_t offset = 0;
  for (const auto& [leaf, size, part] : batches.index) {
    if (is_sent(leaf)) {
      entries.push_back({leaf_owners_[leaf], leaf, offset, size, part});
    }
    offset += size;
  }
  std::ranges::sort(entries, {}, [](const EncodedBatch& entry) {
    return std::uint64_t{entry.rank} << 32 | entry.leaf;
  });
  std::vector<Parcel> parcels;
  for (auto entry = entries.begin(); entry != entries.end();) {
    const std::uint32_t rank = entry->rank;
    OpenParcel& parcel = open_parcels_[rank];
    const std::lock_guard lock(parcel.mutex);
    for (; entry != entries.end() && entry->rank == rank; ++entry) {
      const ByteSpan bytes = batches.bytes.subspan(entry->offset, entry->size);
      parcel.batches.insert(parcel.batches.end(), bytes.begin(), bytes.end());
      append_varint(entry->leaf << kPartWidth | static_cast<unsigned>(entry->part), parcel.index);
      append_varint(entry->size, parcel.index);
    }
    if (parcel.batches.size() >= min_size) {
      parcels.push_back(close_parcel(rank));
    }
  }
  return parcels;
}

std::vector<Parcel> ParcelWriter::take_parcels() {
  std::vector<Parcel> parcels;
  for (std::uint32_t rank = 0; rank < open_parcels_.size(); ++rank) {
    if (!open_parcels_[rank].index.empty()) {
      parcels.push_back(close_parcel(rank));
    }
  }
  return parcels;
}

Parcel ParcelWriter::close_parcel(std::uint32_t rank) {
  OpenParcel& parcel = open_parcels_[rank];
  parcel.batches.insert(parcel.batches.end(), parcel.index.rbegin(), parcel.index.rend());
  parcel.index.clear();
  Bytes next_batches;
  next_batches.reserve(parcel.batches.size() * 5 / 4);
  return {rank, std::exchange(parcel.batches, std::move(next_batches))};
}

ParcelReader::ParcelReader(const engine::Model& model, std::uint32_t thread_count)
    : inputs_(model.topology.get_leaf_count()) {
  while (decoders_.size() < thread_count) {
    decoders_.push_back({BatchDecoder(model)});
  }
}

std::span<const std::uint32_t> ParcelReader::set_parcels(std::vector<Parcel> parcels,
                                                         const BatchFilter& is_needed) {
  for (const std::uint32_t leaf : used_leaves_) {
    inputs_[leaf].batches.clear();
    inputs_[leaf].taken_count = 0;
  }
  used_leaves_.clear();
  parcels_ = std::move(parcels);
  for (const Parcel& parcel : parcels_) {
    auto batch = parcel.contents.begin();
    for (auto entry = parcel.contents.rbegin(); entry.base() != batch;) {
      const std::uint64_t key = read_varint(entry, std::reverse_iterator(batch));
      const std::uint64_t leaf = key >> kPartWidth;
      const std::uint64_t size = read_varint(entry, std::reverse_iterator(batch));
      SPRAY_CHECK(leaf < inputs_.size() && std::cmp_less_equal(size, entry.base() - batch));
      const ByteSpan bytes(std::exchange(batch, batch + static_cast<std::ptrdiff_t>(size)), size);
      if (is_needed && !is_needed(static_cast<std::uint32_t>(leaf),
                                  static_cast<engine::WindowPart>(key % (1U << kPartWidth)))) {
        continue;
      }
      if (inputs_[leaf].batches.empty()) {
        used_leaves_.push_back(static_cast<std::uint32_t>(leaf));
      }
      inputs_[leaf].batches.push_back(bytes);
    }
  }
  return used_leaves_;
}

void ParcelReader::set_shared_memory(ByteSpan memory) {
  for (ThreadDecoder& entry : decoders_) {
    entry.decoder.set_shared_memory(memory);
  }
}

std::span<const engine::Batch* const> ParcelReader::take_batches(std::uint32_t leaf,
                                                                 std::uint32_t thread) {
  LeafInput& input = inputs_[leaf];
  BatchDecoder& decoder = decoders_[thread].decoder;
  if (input.taken_count == 0) {
    decoder.release_batches();
  }
  const std::span<const ByteSpan> batches = std::span(input.batches).subspan(input.taken_count);
  const auto count_group = [](std::span<const ByteSpan> candidates) {
    std::size_t count = 0;
    for (std::size_t size = 0; count < candidates.size() && size < kDecodedGroupSize; ++count) {
      size += candidates[count].size();
    }
    return count;
  };
  const std::size_t count = count_group(batches);
  input.taken_count += count;
  for (const ByteSpan batch : batches.subspan(count, count_group(batches.subspan(count)))) {
    prefetch_elements(batch.first(std::min(batch.size(), kDecodedGroupSize)));
  }
  return decoder.decode_batches(leaf, batches.first(count));
}

}  // namespace spray::cluster
