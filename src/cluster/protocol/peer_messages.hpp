#pragma once

#include <cstdint>
#include <variant>

#include "cluster/checkpoint/checkpoint_store.hpp"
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

// The first message on a connection to a worker.
using PeerRequest = std::variant<OpenLink, StoreImage, FetchImage>;

}  // namespace spray::cluster
