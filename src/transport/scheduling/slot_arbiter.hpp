#pragma once

#include <optional>

#include "transport/scheduling/slot_packet.hpp"

namespace spray::transport {

// The receiver's side of a pairwise exchange (journal/pairwise-exchange.md). It gives its ports to
// one round after the other, and assigns each slot about a round trip before the previous one ends.
// `planes` are those on which the NIC receives.
class SlotArbiter {
 public:
  // The NIC has posted `round` of its own exchange. Without `lookahead`, it does not use slots.
  void record_post(NicContext& nic, PlaneMask planes, std::uint32_t round,
                   std::optional<Lookahead> lookahead, Picoseconds now);
  // `is_sending`: the NIC has open writes. Otherwise the request may be early for the next
  // exchange.
  void handle_request(NicContext& nic, PlaneMask planes, const PacketHeader& request,
                      bool is_sending, Picoseconds now);
  // Takes the first member of a data stripe, and returns whether it belongs to a slot.
  [[nodiscard, gnu::noinline]] bool record_stripe(NicContext& nic, PlaneMask planes,
                                                  const PacketHeader& header, Picoseconds now);
  // The replies advertise `links`, since each round can have a new connection.
  void set_links(LinkAdvertisement links) { links_ = links; }
  [[nodiscard]] bool has_requests() const { return !requests_.empty(); }

  [[nodiscard]] std::size_t get_memory_size() const { return requests_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(requests_, next_round_, is_refusing_, lookahead_, links_);
  }

 private:
  enum class State : std::uint32_t { kPending, kAssigned, kArriving };

  struct Request {
    SlotFields fields;         // Its `duration` is that of the packets that have not arrived.
    Picoseconds request_time;  // The arrival of `fields`.
    Picoseconds slot_time;     // The expected arrival of its first packet, or that of its latest.
    NicId source;
    State state;
  };

  void answer_requests(NicContext& nic, PlaneMask planes, Picoseconds now);
  void send_reply(NicContext& nic, PlaneMask planes, const Request& request,
                  Picoseconds slot_time) const;
  void refuse_requests(NicContext& nic, PlaneMask planes, std::uint32_t min_round);
  void expire_requests(Picoseconds now);

  FlatArray<Request> requests_;          // Those with a slot are in the order of their rounds.
  std::uint32_t next_round_ = kNoIndex;  // That has no slot.
  bool is_refusing_ = false;  // Other traffic has met this exchange, in either direction.
  Lookahead lookahead_{};
  LinkAdvertisement links_{};
};

}  // namespace spray::transport
