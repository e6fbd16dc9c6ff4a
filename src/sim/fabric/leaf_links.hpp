#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "sim/fabric/buffer.hpp"
#include "sim/fabric/network.hpp"
#include "sim/fabric/packet.hpp"
#include "sim/fabric/stripe_table.hpp"

namespace spray::fabric {

// Where a packet arrives next. In the order of Hop, for a packet that leaves its leaf.
enum class Stage : std::uint8_t { kUplink, kSpine, kDownlink, kNic, kCore, kFarSpine };

// An untrimmed data packet that a fault destroyed or corrupted on `link`.
struct LossEvent {
  LossNotice notice;
  Link link;
};

// An untrimmed data packet that entered a link of a fault's target.
struct Crossing {
  Picoseconds time;
  std::uint32_t fault_index;
  NicId source;
};

// Whether a Crossing is recorded for `fault` on links of `hop`. A packet crosses a switch or a
// plane on several links, and counts on the last.
constexpr bool has_crossings(const Fault& fault, Hop hop) {
  switch (fault.target) {
    case FaultTarget::kSpine:
      return hop == Hop::kSpineToLeaf || hop == Hop::kSpineToCore;
    case FaultTarget::kCore:
      return hop == Hop::kCoreToSpine;
    case FaultTarget::kLeaf:
    case FaultTarget::kPlane:
      return hop == Hop::kLeafToNic;
    default:
      return true;
  }
}

// The faults that one leaf index must consider in one window.
struct WindowFaults {
  FaultSpan active;    // FaultSchedule::find_active_faults, up to `end`.
  FaultSpan measured;  // A superset of `active`: the faults whose crossings are recorded.
  Picoseconds begin;   // No transmission that is yet to be committed starts earlier.
  Picoseconds end;
};

// What the ports of one leaf index share: the headers of its packets, and the transmission of a
// packet on a link that may be faulty or traced. Ports handle healthy links by themselves.
class LeafLinks {
 public:
  struct Arrival {
    Packet packet;  // The time in `packet.key` is not valid.
    Picoseconds time;
  };

  struct Result {
    Picoseconds end_time;
    std::uint32_t arrival_count = 0;
    std::array<Arrival, 2> arrival_storage;

    [[nodiscard]] std::span<Arrival> get_arrivals() {
      return {arrival_storage.data(), arrival_count};
    }
  };

  // `shared_network` must outlive the links.
  LeafLinks(const Network& shared_network, std::uint32_t leaf_index);

  // The link of downlink, spine index or core port `port`.
  [[nodiscard]] Link get_link(Hop hop, std::uint32_t plane, std::uint32_t port) const;

  [[nodiscard]] std::uint32_t get_wire_size(const Packet& packet) const {
    if ((packet.flags & PacketFlags::kFullSize) != 0) {
      return network->mtu + kHeaderSize;
    }
    if ((packet.flags & (PacketFlags::kControl | PacketFlags::kTrimmed)) != 0) {
      return kHeaderSize;
    }
    const transport::PacketHeader& header = get_header(packet);
    return kHeaderSize + transport::get_payload_size(header, get_member_index(header, packet.plane),
                                                     network->mtu);
  }

  [[nodiscard]] const transport::PacketHeader& get_header(const Packet& packet) const {
    return stripes.get_stripe(packet.stripe).header;
  }

  // Sets `result` to the faults of `window_faults` that a port of `hop` in `plane` may have.
  void select_plane_faults(Hop hop, std::uint32_t plane, FaultList& result) const;
  // Sets `result` to the faults of `candidates` that affect `link`.
  void select_link_faults(FaultSpan candidates, const Link& link, FaultList& result) const;

  // Sends `packet` on `link`, which has `faults`. `window` goes to the trace.
  Result transmit_packet(Packet packet, const Link& link, FaultSpan faults,
                         Picoseconds enqueue_time, Picoseconds start_time, double window = 0.0);
  // Removes the payload of `packet`, which met a full data buffer.
  void trim_packet(Packet& packet, const Link& link, Picoseconds time);
  void drop_packet(const Packet& packet, const Link& link, Picoseconds time);
  // For a traced packet that a paused or crashed host has discarded.
  void trace_discarded_packet(const Packet& packet, Picoseconds time) const;

  // Appends the packet to `output`, the input of `stage`, or keeps it while it is far ahead.
  void forward_packet(Arrival arrival, Stage stage, Buffer<Packet>& output) {
    arrival.packet.key = make_order_key(arrival.time, arrival.packet.key & kSaltMask);
    if (arrival.time < window_faults.end) [[likely]] {
      output.push_back(arrival.packet);
    } else {
      defer_packet(arrival, stage);
    }
  }

  // Calls `release(packet, stage)` for the kept packets that arrive before `window_faults.end`.
  template <typename Release>
  void release_deferred_packets(Release release) {
    while (get_next_deferred_time() < window_faults.end) {
      std::ranges::pop_heap(deferred_, std::ranges::greater{}, &DeferredPacket::time);
      release(deferred_.back().packet, static_cast<Stage>(deferred_.back().stage));
      deferred_.pop_back();
    }
  }
  [[nodiscard]] Picoseconds get_next_deferred_time() const {
    return deferred_.empty() ? kNever : deferred_.front().time;
  }
  void mark_deferred_packets();

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(stripes, counts, deferred_);
  }

  const Network* network;
  std::uint32_t leaf;
  StripeTable stripes;
  PacketCounts counts;
  // These three describe the current window; the engine sets the first and drains the others.
  WindowFaults window_faults{};
  std::vector<LossEvent> losses;
  std::vector<Crossing> crossings;

 private:
  struct DeferredPacket {
    Packet packet;
    Picoseconds time;
    std::uint64_t stage;
  };

  void defer_packet(const Arrival& arrival, Stage stage);
  void record_crossings(const Packet& packet, Hop hop, FaultSpan faults, Picoseconds time);
  void record_loss(const Packet& packet, const Link& link, std::uint32_t fault_index,
                   Picoseconds time);
  [[nodiscard]] bool has_intact_data(const Packet& packet) const;
  void trace_packet(const Packet& packet, HopEvent event, bool had_intact_data) const;

  std::uint32_t pod_;
  std::uint32_t plane_stride_;
  std::vector<NicId> nics_by_slot_;       // By downlink, plus `plane_stride_` times the plane.
  std::vector<DeferredPacket> deferred_;  // A min-heap by time.
};

}  // namespace spray::fabric
