#pragma once

#include <cstdint>
#include <variant>

#include "cluster/checkpoint/checkpoint_store.hpp"

namespace spray::cluster {

// Makes the connection a link of the exchange. The reply is the epoch.
struct OpenLink {
  std::uint64_t epoch = 0;
  std::uint32_t rank = 0;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(epoch, rank);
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
