#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "cluster/routing.hpp"
#include "cluster/serialization.hpp"

namespace spray::cluster {

// Opaque bytes from one owner to another.
struct Parcel {
  std::uint32_t destination = 0;  // A rank.
  Bytes contents;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(destination, contents);
  }
};

// What an owner gives to a round, or gets from it.
struct RoundData {
  Bytes summary;  // Merged over all owners in the result.
  std::vector<Parcel> parcels;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(summary, parcels);
  }
};

struct ExchangeHandlers {
  std::function<void(std::uint32_t rank, Bytes message)> send_message;
  // Must be associative and commutative.
  std::function<Bytes(const std::vector<Bytes>& summaries)> merge_summaries;
  std::function<void(RoundData result)> deliver_result;
};

// One participant's part in the rounds of an epoch, without I/O. A round is an all-to-all of
// parcels, an all-reduce of summaries and a barrier, in two hops: owner, relay, owner.
class Exchange {
 public:
  Exchange(Routing routing, std::uint32_t rank, ExchangeHandlers handlers);

  // For an owner, first and then once after each result.
  void submit_round(RoundData data);

  // Throws RunError if `message` is malformed or not one that `source` may send now.
  void handle_message(std::uint32_t source, ByteSpan message);

 private:
  struct HopMessage {
    std::uint64_t round = 0;
    std::uint32_t cell = 0;  // Index into Routing::relays.
    std::uint8_t is_from_relay = 0;
    RoundData data;

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(round, cell, is_from_relay, data);
    }
  };

  // The messages of one round that have reached a relay cell or an owner.
  struct Collection {
    std::vector<std::uint32_t> senders;
    std::vector<Bytes> summaries;
    std::vector<Parcel> parcels;

    // Ignores a second copy from `sender`.
    void add_data(std::uint32_t sender, RoundData data);
  };

  void send_hop(std::uint32_t rank, HopMessage message);
  void collect_at_relay(std::uint32_t source, HopMessage message);
  void collect_at_owner(std::uint32_t source, HopMessage message);

  Routing routing_;
  std::uint32_t rank_;
  ExchangeHandlers handlers_;
  std::uint64_t submitted_count_ = 0;
  std::uint64_t delivered_count_ = 0;
  std::map<std::pair<std::uint64_t, std::uint32_t>, Collection> relay_collections_;
  std::map<std::uint64_t, Collection> owner_collections_;
};

}  // namespace spray::cluster
