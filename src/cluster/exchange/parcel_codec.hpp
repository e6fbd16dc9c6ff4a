#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "cluster/exchange/batch_codec.hpp"
#include "cluster/exchange/exchange.hpp"

// A parcel holds encoded batches, and then their index in reverse byte order: two varints for each,
// its destination leaf above its WindowPart, and its size. The receiver sorts the batches by leaf
// without touching them.
namespace spray::cluster {

// The batches of one leaf in one round.
struct EncodedBatches {
  struct Entry {
    std::uint32_t destination_leaf;
    std::uint32_t size;
    engine::WindowPart part = engine::WindowPart::kWhole;
  };

  ByteSpan bytes;
  std::span<const Entry> index;
};

class StoredBatches {
 public:
  void append_batches(EncodedBatches batches) {
    bytes_.insert(bytes_.end(), batches.bytes.begin(), batches.bytes.end());
    index_.insert(index_.end(), batches.index.begin(), batches.index.end());
  }
  [[nodiscard]] EncodedBatches get_batches() const { return {bytes_, index_}; }

 private:
  Bytes bytes_;
  std::vector<EncodedBatches::Entry> index_;
};

std::uint64_t sum_parcel_sizes(std::span<const Parcel> parcels);

// The result is valid until the next call on this thread.
EncodedBatches encode_batches(const engine::Model& model, std::span<const engine::Batch> batches,
                              ByteSpan shared_memory = {},
                              engine::WindowPart part = engine::WindowPart::kWhole);

// Collects one owner's outbound batches by rank.
class ParcelWriter {
 public:
  using LeafFilter = std::function<bool(std::uint32_t destination_leaf)>;

  // `leaf_owners` must outlive the writer.
  ParcelWriter(std::span<const std::uint32_t> leaf_owners, std::uint32_t owner_count)
      : leaf_owners_(leaf_owners), open_parcels_(owner_count) {}

  // Adds the batches that `is_sent` accepts, and returns the parcels that have reached `min_size`
  // bytes. Thread-safe.
  std::vector<Parcel> add_batches(EncodedBatches batches, const LeafFilter& is_sent,
                                  std::size_t min_size);
  // Returns all others.
  std::vector<Parcel> take_parcels();

 private:
  struct alignas(64) OpenParcel {
    std::mutex mutex;
    Bytes batches;
    Bytes index;
  };

  Parcel close_parcel(std::uint32_t rank);

  std::span<const std::uint32_t> leaf_owners_;
  std::vector<OpenParcel> open_parcels_;  // By rank.
};

// Holds one round's inbound parcels, and decodes a leaf's batches on the thread that runs it.
class ParcelReader {
 public:
  ParcelReader(const engine::Model& model, std::uint32_t thread_count);

  using BatchFilter = std::function<bool(std::uint32_t leaf, engine::WindowPart part)>;

  // Replaces the parcels, all of whose batches must have been taken. Keeps the batches that
  // `is_needed` accepts, if it is set. Returns the leaves that have batches. Throws RunError if an
  // index is malformed.
  std::span<const std::uint32_t> set_parcels(std::vector<Parcel> parcels,
                                             const BatchFilter& is_needed = {});

  // See BatchDecoder.
  void set_shared_memory(ByteSpan memory);

  // An engine::InboundLoader. Throws RunError if a batch is malformed.
  std::span<const engine::Batch* const> take_batches(std::uint32_t leaf, std::uint32_t thread);

 private:
  struct alignas(64) LeafInput {
    std::vector<ByteSpan> batches;
    std::size_t taken_count = 0;
  };

  struct alignas(64) ThreadDecoder {
    BatchDecoder decoder;
  };

  std::vector<Parcel> parcels_;
  std::vector<LeafInput> inputs_;  // By leaf.
  std::vector<std::uint32_t> used_leaves_;
  std::deque<ThreadDecoder> decoders_;  // By thread.
};

}  // namespace spray::cluster
