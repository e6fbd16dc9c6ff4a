#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "sim/fabric/background_loss.hpp"
#include "sim/fabric/held_rows.hpp"
#include "sim/fabric/lane.hpp"
#include "sim/fabric/lane_matrix.hpp"
#include "sim/fabric/network.hpp"
#include "sim/fabric/port.hpp"

namespace spray::fabric {

// Runs the ports of a busy stage as UniformPort would, with one port in each word of a vector. A
// port that needs more is rejected: its state is unchanged, and the caller gets its packets.
// One object serves all the leaves of a thread.
struct PortMatrix {
  struct Run {
    const Network* network;
    Hop hop;
    std::uint32_t plane;
    std::uint64_t ecn_multiplier;
    Picoseconds horizon;
    std::uint64_t peak_queue_size;
    std::span<Port> ports;
    std::span<const std::uint32_t> faulty_ports;
    // These two are by port, and padded to LaneMatrix::kMaxWidth ports. The first is null if all
    // are zero, and the second without a `background_loss`.
    const std::uint32_t* cable_delays;
    const std::uint64_t* loss_offsets;  // get_hash_offset of the link's seed.
    BackgroundLoss background_loss;
    HeldRows* held;
    Buffer<Packet>* held_control_packets;  // Empty at first.
    Buffer<Packet>* arrivals;
    std::span<Buffer<Packet>> outputs;  // As in SwitchPorts::run_until.
    PrefetchQueue* prefetch_queue;
  };

  // The departures of a group of ports, of which the background loss may hit one.
  struct LossyRange {
    Buffer<Packet>* output;
    std::size_t begin;
    std::size_t end;
  };

  // Whether packet words can describe the packets of `hop`.
  [[nodiscard]] static bool is_supported(const Network& network, Hop hop,
                                         const StripeTable& stripes);

  // Empties `run.arrivals`, appends the departures to `run.outputs`, and replaces `run.held`.
  // Returns when a port can next send a held packet, or kNever.
  Picoseconds run_ports(const Run& run);

  // The results of the last run, which the caller must clear.
  Buffer<Packet> rejected_packets;
  Buffer<LossyRange> lossy_ranges;  // Ascending.

  // Columns: the data lanes of all ports, then their control lanes.
  LaneMatrix lanes;
  // Swapped with those of the HeldRows. By hop, so that a buffer grows only to the needs of one.
  std::array<Buffer<std::int64_t>, static_cast<std::size_t>(Hop::kCoreToSpine) + 1> old_words;
  Buffer<std::uint8_t> rejected_ports;  // By group of ports: a bit for each.
};

}  // namespace spray::fabric
