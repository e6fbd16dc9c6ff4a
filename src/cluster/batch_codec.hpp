#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/topology.hpp"
#include "cluster/byte_stream.hpp"
#include "engine/round.hpp"
#include "scenario/scenario.hpp"

// The wire format of the packets that cross between workers. A stripe is the XOR with the batch's
// last stripe of its class, without the zero bytes. Its packets follow it, each as the difference
// from the previous packet's time, and the other fields only where they are not the predicted ones.
namespace spray::cluster {

// Holds scratch memory; use one on each thread.
class BatchEncoder {
 public:
  // Requires packets sorted by stripe. The result is valid until the next call. Encoded batches may
  // be concatenated.
  ByteSpan encode_batch(const engine::Batch& batch);

 private:
  Bytes output_;
};

// Owns the data of the batches that it decodes.
class BatchDecoder {
 public:
  BatchDecoder(const Topology& topology, const Scenario& scenario)
      : topology_(topology), scenario_(scenario) {}

  // Decodes the batches of `parcels`, which stay valid until the next call. Throws RunError if one
  // is malformed or has an index outside the fabric.
  std::span<const engine::Batch> decode_batches(std::span<const ByteSpan> parcels);

 private:
  // What few batches have.
  struct Extras {
    std::vector<fabric::Attachment> attachments;
    std::vector<fabric::LossNotice> loss_notices;
    std::vector<nic::LeafMessage> messages;
  };

  struct Extent {
    std::size_t stripe_count;
    std::size_t packet_count;
  };

  void decode_batch(ByteReader& reader);
  void validate_header(const transport::PacketHeader& header, const engine::Batch& batch) const;
  void validate_batch(const engine::Batch& batch) const;

  const Topology& topology_;
  const Scenario& scenario_;
  std::vector<engine::Batch> batches_;
  std::vector<Extent> extents_;
  std::vector<transport::Stripe> stripes_;
  std::vector<fabric::Packet> packets_;
  std::deque<Extras> extras_;
};

}  // namespace spray::cluster
