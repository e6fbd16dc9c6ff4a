#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "sim/fabric/background_loss.hpp"
#include "sim/fabric/buffer.hpp"
#include "sim/fabric/general_port.hpp"
#include "sim/fabric/leaf_links.hpp"
#include "sim/fabric/packet_sorter.hpp"
#include "sim/fabric/port.hpp"

namespace spray::fabric {

// Buffers that the ports of all leaves on one thread reuse.
struct PortWorkspace {
  explicit PortWorkspace(const Network& network) : sorter(network.instruction_set) {}

  PacketSorter sorter;
  PrefetchQueue prefetch_queue;  // Advances with each port that runs.
  GeneralPort general_port;
  Buffer<Packet> departures;  // Of one port, before its faults are applied.
  FaultList plane_faults;
  FaultList link_faults;
  BackgroundLoss background_loss;      // Of `plane_faults`. It makes no port faulty.
  Buffer<std::uint32_t> faulty_ports;  // Ascending; the last is beyond every port.
};

// The egress ports of one hop, plane and leaf index: the uplinks or downlinks of a leaf switch,
// the spines' ports that point at it, or one direction of the core links that it owns.
//
// A port keeps no queue between runs. The packets that wait at the horizon return to one flat list
// and arrive again in the next run, at their original times, which rebuilds the same queues.
class SwitchPorts {
 public:
  SwitchPorts(const Network& network, Hop hop, std::uint32_t plane, std::uint32_t leaf);

  // Takes `arrivals`, which are mostly in `range`, and commits every transmission that starts
  // before `horizon`. Every packet that arrives before `horizon` must be known. Appends the
  // departures to `outputs`: one buffer, which may be `arrivals`, or for downlinks one for each
  // block of NICs.
  void run_until(Picoseconds horizon, TimeRange range, Buffer<Packet>& arrivals,
                 std::span<Buffer<Packet>> outputs, LeafLinks& links, PortWorkspace& workspace);
  // Whether run_until would do nothing.
  [[nodiscard]] bool is_idle_until(Picoseconds horizon, const Buffer<Packet>& arrivals) const {
    return arrivals.empty() && next_event_time_ >= horizon;
  }

  // Queues what the next run reads, unless the ports are nearly idle.
  void queue_state(PrefetchQueue& queue) const {
    if (held_.get_packets().size() >= kMinVectorPacketCount) {
      queue.add_elements(lossy_links_);
      queue.add_elements(ports_);
      queue.add_elements(held_.get_packets());
      queue.add_elements(held_.get_segments());
    }
  }

  // Takes `arrivals` for the next run.
  void hold_packets(std::span<const Packet> arrivals);

  // A run with a horizon up to this time and no arrivals does nothing.
  [[nodiscard]] Picoseconds get_next_event_time() const { return next_event_time_; }
  void mark_stripes(StripeTable& stripes) const {
    if (next_event_time_ != kNever) {
      stripes.mark_packets(held_.get_packets());
      stripes.mark_packets(unsorted_);
    }
  }
  [[nodiscard]] PortCounters take_counters();

  // Call once, before the first run.
  void select_watched_ports(const LeafLinks& links);
  // Moves the series of the watched ports that have had a packet to `series`, and ends the watch.
  void take_series(std::vector<PortSeries>& series);

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(next_event_time_, counters_, ports_, held_, unsorted_, series_);
  }

 private:
  struct Run {
    std::span<const Lane> lanes;
    Picoseconds horizon;
    std::span<Buffer<Packet>> outputs;
    LeafLinks* links;
    PortWorkspace* workspace;
  };

  // What the background loss needs of a port's link.
  struct LossyLink {
    std::uint64_t seed;
    Picoseconds delay;
  };

  void dispatch_run(const Run& run, std::size_t packet_count);
  // `FastPort` is UniformPort or VectorPort.
  template <typename FastPort>
  void run_lanes(Run run);
  void run_lanes_avx2(const Run& run);
  void run_lanes_avx512(const Run& run);
  // Runs the first of `run.lanes`, up to `end_port` or to a port that needs a GeneralPort. Returns
  // the lanes that are left.
  template <typename FastPort>
  std::span<const Lane> run_fast_ports(FastPort& fast_port, const Run& run, std::uint32_t end_port,
                                       Buffer<Packet>& output);
  // The result is valid until the next call.
  GeneralPort::Context make_context(const Run& run, std::uint32_t port_index,
                                    Buffer<Packet>& output);
  // Runs the first port of `run.lanes`.
  void run_general_port(const Run& run, const GeneralPort::Context& context);
  // Removes the packets that the background loss destroys from `output`, from `first_index` on.
  void apply_background_loss(const Run& run, Buffer<Packet>& output, std::size_t first_index);
  [[nodiscard]] bool is_watched(std::uint32_t port_index) const {
    return !series_.empty() && series_[port_index].link.hop == hop_;
  }
  // And the watched ones.
  void list_faulty_ports(std::span<const Lane> lanes, const LeafLinks& links,
                         PortWorkspace& workspace) const;

  Picoseconds next_event_time_ = kNever;
  Hop hop_;
  std::uint32_t plane_;
  std::uint64_t ecn_multiplier_;
  CableDelays cables_;
  PortCounters counters_;
  std::vector<Port> ports_;
  // By port. Empty if none is watched. The others keep the hop kNicToLeaf, which has no switch
  // port.
  std::vector<PortSeries> series_;
  HeldLanes held_;
  Buffer<Packet> unsorted_;
  std::uint32_t lossy_fault_index_ = kNoFault;
  std::vector<LossyLink> lossy_links_;  // By port, for that fault.
};

}  // namespace spray::fabric
