#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.hpp"
#include "sim/fabric/background_loss.hpp"
#include "sim/fabric/buffer.hpp"
#include "sim/fabric/general_port.hpp"
#include "sim/fabric/leaf_links.hpp"
#include "sim/fabric/packet_sorter.hpp"
#include "sim/fabric/port.hpp"
#include "sim/fabric/port_matrix.hpp"
#include "sim/fabric/uniform_port.hpp"

namespace spray::fabric {

// Buffers that the ports of all leaves on one thread reuse.
struct PortWorkspace {
  explicit PortWorkspace(const Network& network) : sorter(network.instruction_set) {}

  PortMatrix matrix;
  PacketSorter sorter;
  PrefetchQueue prefetch_queue;  // Advances with each port that runs.
  GeneralPort general_port;
  Buffer<Packet> departures;  // Of one port, before its faults are applied.
  FaultList plane_faults;
  FaultList link_faults;
  BackgroundLoss background_loss;  // Of `plane_faults`. It makes no port faulty.
};

// The egress ports of one hop, plane and leaf index: the uplinks or downlinks of a leaf switch,
// the spines' ports that point at it, or one direction of the core links that it owns.
//
// A port keeps no queue between runs. The packets that wait at the horizon arrive again in the next
// run, at their original times, which rebuilds the same queues.
//
// A PortMatrix runs the ports of a busy stage. The ports that it rejects, and those of a nearly
// idle stage, run one by one: as a UniformPort, or else as a GeneralPort.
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
    if (held_rows_.words.size() + held_.get_packets().size() >= kMinVectorPacketCount) {
      queue.add_elements(loss_offsets_);
      queue.add_elements(cable_delays_);
      queue.add_elements(ports_);
      queue.add_elements(held_rows_.words);
      queue.add_elements(held_rows_.cursors);
      queue.add_elements(unsorted_);
      queue.add_elements(held_.get_packets());
      prefetch_line(held_.get_segments().data());
      prefetch_line(held_rows_.row_counts.begin());
    }
  }

  // Takes `arrivals` for the next run.
  void hold_packets(std::span<const Packet> arrivals);

  // A run with a horizon up to this time and no arrivals does nothing.
  [[nodiscard]] Picoseconds get_next_event_time() const { return next_event_time_; }
  void mark_stripes(StripeTable& stripes) const {
    if (next_event_time_ != kNever) {
      held_rows_.mark_stripes(stripes);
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
    if constexpr (Archive::kIsReader) {
      archive(next_event_time_, counters_, ports_, held_, unsorted_, series_);
      held_rows_.clear();
      listed_faults_.reset();
    } else {
      // The layout of the rows depends on the instruction set.
      Buffer<Packet> unsorted;
      unsorted.append(unsorted_);
      held_rows_.copy_packets(plane_, unsorted);
      archive(next_event_time_, counters_, ports_, held_, unsorted, series_);
    }
  }

 private:
  struct Run {
    std::span<const Lane> lanes;
    Picoseconds horizon;
    std::span<Buffer<Packet>> outputs;
    LeafLinks* links;
    PortWorkspace* workspace;
  };

  // Whether a PortMatrix should take the next run, with `arrival_count` new packets.
  bool selects_matrix(std::size_t arrival_count, const LeafLinks& links);
  void run_matrix(const Run& run, Buffer<Packet>& arrivals);
  // Sorts `arrivals` and `held_` into `run.lanes`, and runs the ports one by one.
  void run_lanes(Run run, TimeRange range, Buffer<Packet>& arrivals);
  // Runs the first of `run.lanes`, up to `end_port` or to a port that needs a GeneralPort. Returns
  // the lanes that are left.
  std::span<const Lane> run_fast_ports(UniformPort& fast_port, const Run& run,
                                       std::uint32_t end_port, Buffer<Packet>& output);
  // Moves the packets of `held_rows_` to `output`.
  void release_held_rows(Buffer<Packet>& output);
  // The result is valid until the next call.
  GeneralPort::Context make_context(const Run& run, std::uint32_t port_index,
                                    Buffer<Packet>& output);
  // Runs the first port of `run.lanes`.
  void run_general_port(const Run& run, const GeneralPort::Context& context);
  // Removes the packets that the background loss destroys from `range`. Their order changes, and so
  // does that of the packets after them.
  void apply_background_loss(const Run& run, PortMatrix::LossyRange range);
  [[nodiscard]] bool is_watched(std::uint32_t port_index) const {
    return !series_.empty() && series_[port_index].link.hop == hop_;
  }
  // Sets the faults of `workspace`, `faulty_ports_` and `loss_offsets_`.
  void select_faults(const LeafLinks& links, PortWorkspace& workspace);
  [[nodiscard]] Picoseconds get_cable_delay(std::uint32_t port_index) const {
    return Picoseconds{cable_delays_.empty() ? 0 : cable_delays_[port_index]};
  }

  Picoseconds next_event_time_ = kNever;
  Hop hop_;
  std::uint32_t plane_;
  std::uint64_t ecn_multiplier_;
  std::uint32_t matrix_backoff_ = 0;  // The number of busy runs that will not try a PortMatrix.
  PortCounters counters_;
  std::vector<Port> ports_;
  // By port. Empty if none is watched. The others keep the hop kNicToLeaf, which has no switch
  // port.
  std::vector<PortSeries> series_;
  HeldRows held_rows_;
  HeldLanes held_;
  Buffer<Packet> unsorted_;
  std::vector<std::uint32_t> cable_delays_;  // As in PortMatrix::Run, or empty.
  // The members after these two are computed from them: a PortWorkspace's `plane_faults`, and the
  // index of its background loss.
  std::optional<FaultList> listed_faults_;
  std::uint32_t lossy_fault_index_ = kNoFault;
  std::vector<std::uint32_t> faulty_ports_;  // And the watched ones, in ascending order.
  std::vector<std::uint64_t> loss_offsets_;  // As in PortMatrix::Run, or empty.
};

}  // namespace spray::fabric
