#pragma once

#include <cstdint>
#include <variant>

#include "cluster/checkpoint/checkpoint_store.hpp"
#include "cluster/exchange/leaf_log.hpp"
#include "cluster/protocol/plan.hpp"

namespace spray::cluster {

// Where a replica stands when one of its links opens.
struct LinkPosition {
  std::uint64_t round = 0;               // It needs no message of an earlier round.
  std::uint64_t first_logged_round = 0;  // It can send no message of an earlier round.
};

// Makes the connection a link of the exchange. The reply is the target's LinkPosition.
struct OpenLink {
  std::uint64_t epoch = 0;
  std::uint32_t target_replica = 0;
  Replica source;
  Liveness liveness;  // Of the source's member.
  LinkPosition position;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, target_replica, source, liveness, position);
  }
};

// The reply is one byte: 1 if the image is on disk.
struct StoreImage {
  ImageId id;
  Bytes image;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(id, image);
  }
};

// The reply is the serialized image, which is empty if the peer has no intact copy.
struct FetchImage {
  ImageId id;
};

// Extends the receiver's copy of the batches between the sender's own leaves, which no other log
// has. Every later message on the connection is another one. There is no reply.
struct ExtendMirror {
  std::uint64_t epoch = 0;
  std::uint64_t leaf_count = 0;  // Of the sender.
  // With `parcels`, the receiver has every round in [first_round, end_round).
  std::uint64_t first_round = 0;
  std::uint64_t end_round = 0;
  std::vector<LoggedParcel> parcels;  // By round.

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, leaf_count, first_round, end_round, parcels);
  }
};

// From each of Plan::log_sources to each owner that restores leaves: what the source's logs hold
// for those leaves, from the checkpoint to `end_round`. There is no reply.
struct ReplayInput {
  std::uint64_t epoch = 0;
  std::uint32_t source = 0;             // A member.
  std::uint64_t source_leaf_count = 0;  // The leaves whose batches these are; 0 without a log.
  std::uint64_t end_round = 0;
  std::vector<engine::RoundStatus> merged_statuses{};  // By round. Only from the first source.
  std::vector<LoggedParcel> parcels{};

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, source, source_leaf_count, end_round, merged_statuses, parcels);
  }
};

// The first message on a connection to a worker.
using PeerRequest = std::variant<OpenLink, StoreImage, FetchImage, ExtendMirror, ReplayInput>;

}  // namespace spray::cluster
