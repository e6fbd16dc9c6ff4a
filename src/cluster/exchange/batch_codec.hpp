#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "net/channel/serialization.hpp"
#include "sim/engine/model.hpp"
#include "sim/engine/round.hpp"
#include "sim/fabric/buffer.hpp"

// The packets that cross between workers, as bytes. StripeFormat defines most of them.
namespace spray::cluster {

// Holds scratch memory; use one on each thread.
class BatchEncoder {
 public:
  // Requires packets sorted by stripe. The result is valid until the next call. Encoded batches may
  // be concatenated.
  ByteSpan encode_batch(const engine::Model& model, const engine::Batch& batch);

 private:
  Bytes output_;
};

// Owns the data of the batches that it decodes.
class BatchDecoder {
 public:
  explicit BatchDecoder(const engine::Model& model) : model_(model) {}

  // Decodes the batches of `parcels`, which stay valid until the next call. Throws RunError if one
  // is malformed or has an index outside the fabric.
  std::span<const engine::Batch> decode_batches(std::span<const ByteSpan> parcels);

 private:
  // What few batches have.
  struct Extras {
    std::vector<fabric::Attachment> attachments;
    std::vector<fabric::LossNotice> loss_notices;
  };

  // Returns the bytes after the batch.
  ByteSpan decode_batch(ByteSpan input);
  void validate_header(const transport::PacketHeader& header, const engine::Batch& batch) const;
  void validate_batch(const engine::Batch& batch) const;

  const engine::Model& model_;
  std::vector<engine::Batch> batches_;
  fabric::Buffer<transport::Stripe> stripes_;
  fabric::Buffer<fabric::Packet> packets_;
  fabric::Buffer<nic::LeafMessage> messages_;
  std::deque<Extras> extras_;
};

}  // namespace spray::cluster
