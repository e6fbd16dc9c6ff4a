#pragma once

#include <compare>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "cluster/exchange/routing.hpp"
#include "net/channel/serialization.hpp"

namespace spray::cluster {

// Opaque bytes from one owner to another.
struct Parcel {
  Parcel(std::uint32_t rank, Bytes bytes)
      : destination(rank),
        storage(std::make_shared<const Bytes>(std::move(bytes))),
        contents(*storage) {}
  Parcel(std::uint32_t rank, std::shared_ptr<const Bytes> message, ByteSpan bytes)
      : destination(rank), storage(std::move(message)), contents(bytes) {}

  std::uint32_t destination;
  std::shared_ptr<const Bytes> storage;  // Holds `contents`.
  ByteSpan contents;
};

// What an owner gives to a round, or gets from it.
struct RoundData {
  Bytes summary;  // Merged over all owners in the result.
  std::vector<Parcel> parcels;
  bool lacks_own_data = false;  // The result is that of the other owners: see Exchange.
};

// The first bytes of every message of an Exchange.
struct HopHeader {
  std::uint64_t round = 0;
  std::uint32_t hop = 0;
  std::uint32_t source = 0;  // Ranks of this hop's ends.
  std::uint32_t target = 0;
  std::uint32_t stream = 0;  // Tells apart the exchanges that share a link.

  auto operator<=>(const HopHeader&) const = default;
};

// Follows the HopHeader. An owner sends the parcels of hop 0 while it computes, so one hop between
// two ranks can take several messages. Where it splits them depends on timing, so the parts of two
// replicas do not mix.
struct PartHeader {
  std::uint32_t replica = 0;
  std::uint32_t index = 0;
  std::uint32_t is_last = 0;  // Only that part has the summary.
};

// These throw RunError if `message` is too short.
HopHeader read_hop_header(ByteSpan message);
PartHeader read_part_header(ByteSpan message);

struct HopMessage {
  std::uint32_t target = 0;
  std::shared_ptr<const Bytes> contents;
};

struct ExchangeHandlers {
  // Messages of one hop. They may arrive in any order and more than once.
  std::function<void(std::vector<HopMessage> messages)> send_messages;
  // Must be associative and commutative.
  std::function<Bytes(const std::vector<Bytes>& summaries)> merge_summaries;
  std::function<void(RoundData result)> deliver_result;
};

// One rank's part in the rounds of an epoch, without I/O. A round is an all-to-all of parcels, an
// all-reduce of summaries and a barrier, in the hops of a Routing.
class Exchange {
 public:
  Exchange(Routing routing, std::uint32_t rank, ExchangeHandlers handlers,
           std::uint64_t first_round = 0, std::uint32_t replica = 0, std::uint32_t stream = 0);

  // With a single hop, delivers a result as soon as the other owners' data is complete, even before
  // submit_round. The slowest owner then starts its next round without a wait for this thread. So
  // get_round() may lag the owner's round, which the directives of replicas do not allow for.
  void enable_early_results() { delivers_early_ = routing_.get_hop_count() == 1; }

  [[nodiscard]] const Routing& get_routing() const { return routing_; }
  [[nodiscard]] std::uint32_t get_rank() const { return rank_; }
  // The first round without a result.
  [[nodiscard]] std::uint64_t get_round() const { return round_; }
  // Bytes of the messages that wait for their hop. They add up while this replica lags.
  [[nodiscard]] std::uint64_t get_backlog_size() const { return backlog_size_; }

  // Whether this rank has had all parts from `header.source` in that round and hop.
  [[nodiscard]] bool has_received(const HopHeader& header) const;
  // Returns nothing unless the current hop waits for exactly one source.
  [[nodiscard]] std::optional<HopHeader> find_last_missing_message() const;

  // Sends a part of the next submit_round's parcels ahead. Call only when that may be called.
  void submit_parcels(std::vector<Parcel> parcels);
  // Call first, and then once after each result. A dedicated relay has neither data nor results.
  void submit_round(RoundData data);

  // Throws RunError if `message` is malformed or not one that its source may send.
  void handle_message(Bytes message);

 private:
  using HopKey = std::pair<std::uint64_t, std::uint64_t>;  // Round, hop.

  // The parts that have arrived from one replica.
  struct Assembly {
    std::set<std::uint32_t> indices;
    std::optional<std::uint32_t> last_index;
    RoundData data;
  };

  // The messages of one hop that have arrived.
  struct Collection {
    std::vector<std::uint32_t> sources;
    std::vector<Bytes> summaries;
    std::vector<Parcel> parcels;
    std::map<std::pair<std::uint32_t, std::uint32_t>, Assembly> assemblies;  // By source, replica.
    std::uint64_t received_size = 0;

    void add_data(std::uint32_t source, RoundData data);
    void add_part(std::uint32_t source, const PartHeader& part, RoundData data);
  };

  void send_current_hop(RoundData data, bool is_last);
  void finish_complete_hops();
  void deliver_early_result();

  Routing routing_;
  std::uint32_t rank_;
  std::uint32_t replica_;
  std::uint32_t stream_;
  ExchangeHandlers handlers_;
  std::vector<std::vector<std::uint32_t>> hop_sources_;
  std::uint64_t submitted_count_;
  std::uint64_t round_;  // With hop_, the first hop that is not complete.
  std::uint32_t hop_ = 0;
  bool delivers_early_ = false;
  bool has_delivered_result_ = false;            // Of `round_`.
  std::vector<std::uint32_t> sent_part_counts_;  // Of the current hop, by digit.
  std::map<HopKey, Collection> collections_;
  std::uint64_t backlog_size_ = 0;
};

}  // namespace spray::cluster
