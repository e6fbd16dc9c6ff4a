#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sim/engine/workspace.hpp"
#include "sim/fabric/leaf_links.hpp"
#include "sim/fabric/nic_ports.hpp"
#include "sim/nic/leaf_nics.hpp"

namespace spray::engine {

// Drives the NICs of one leaf index, one NIC at a time. At one instant a NIC takes its link
// signals, then its arrivals in plane order, and then runs its timers. A NIC whose transport has no
// timer gets only the latest signals, before its next event, so that a link that flaps beside an
// idle NIC costs nothing.
class NicStage {
 public:
  // The arguments must outlive the stage. `interval` is the duration of one run.
  NicStage(fabric::LeafLinks& links, nic::LeafNics& nics, const metrics::LeafRecorder& recorder,
           Picoseconds interval);

  NicStage(const NicStage&) = delete;
  NicStage& operator=(const NicStage&) = delete;

  // Call whenever `links.window_faults` has changed.
  void begin_window() { ports_.begin_window(*links_); }

  // Runs every event in [`begin`, `end`). Takes `workspace.nic_arrivals`, and appends the packets
  // that the NICs send to `workspace.remote_packets` and `workspace.local_packets`.
  void run_interval(Picoseconds begin, Picoseconds end, Workspace& workspace);

  // Call after anything but this stage has changed a NIC's deadline.
  void refresh_deadlines();
  // Makes each NIC look its link signals up again, because the faults may have changed.
  void invalidate_signals();

  [[nodiscard]] Picoseconds get_next_event_time() const;
  [[nodiscard]] Picoseconds get_committed_time() const { return ports_.get_committed_time(); }
  void mark_stripes();

  // After reading, call refresh_deadlines.
  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ports_, signals_);
    for (Block& block : blocks_) {
      archive(block.held, block.next_arrival_time);
    }
  }

 private:
  struct SignalState {
    Picoseconds next_change_time{0};
    std::uint64_t down_planes = 0;  // As the NIC was last told.
  };

  // The NICs on fabric::kNicBlockSize consecutive downlinks.
  struct Block {
    fabric::HeldLanes held;  // Arrivals that reach the transport after the last interval.
    Picoseconds next_arrival_time = kNever;
    Picoseconds next_wake_time = kNever;
    std::vector<std::uint32_t> nic_indices;  // By lane; kNoIndex where no NIC is attached.
  };

  [[nodiscard]] static Picoseconds get_wake_time(const nic::SimulatedNic& nic,
                                                 const SignalState& signal);
  void run_block(std::size_t block_index, Picoseconds begin, Picoseconds end, Workspace& workspace);
  // Holds the arrivals from `end` on, and lists the NICs with an earlier arrival or deadline.
  // Leaves those NICs out of the block's next wake time.
  void list_tasks(Block& block, std::span<const fabric::Lane> lanes, Picoseconds end,
                  fabric::Buffer<NicTask>& tasks) const;
  void run_nic(const NicTask& task, Picoseconds begin, Picoseconds end, LineCursor cursor,
               Workspace& workspace);
  // For a plain NIC without a link signal in the interval. Returns the arrivals that are left if
  // the NIC may cease to be plain, and then updates `next_wake_time`.
  std::span<const fabric::Packet> run_plain_nic(const NicTask& task, Picoseconds& next_wake_time,
                                                Picoseconds end, LineCursor cursor,
                                                Workspace& workspace);
  // Returns false, with nothing delivered, for a corrupt packet or a client's.
  bool deliver_plain_packet(nic::SimulatedNic& nic, std::uint32_t index,
                            const fabric::Packet& packet, Picoseconds now);
  // These two take a full-size data packet. The first returns true if no deadline has changed.
  bool place_member(nic::SimulatedNic& nic, std::uint32_t index,
                    const CheckedStripeCache::Entry& entry, const fabric::Packet& packet,
                    Picoseconds now);
  void place_first_member(nic::SimulatedNic& nic, std::uint32_t index,
                          CheckedStripeCache::Entry& entry, std::uint64_t epoch,
                          const fabric::Packet& packet, Picoseconds now);
  // Returns the next wake time.
  template <bool kIsPlain>
  Picoseconds run_timers(std::uint32_t index, Picoseconds wake_time, Picoseconds end,
                         Workspace& workspace);
  void deliver_packet(nic::SimulatedNic& nic, std::uint32_t index, const fabric::Packet& packet,
                      Picoseconds now);
  void deliver_attached_packet(nic::SimulatedNic& nic, const fabric::Packet& packet,
                               Picoseconds now);
  void update_signals(std::uint32_t index, Picoseconds now);

  fabric::LeafLinks* links_;
  nic::LeafNics* nics_;
  fabric::NicPortGroup ports_;
  NicPrefetcher::Context prefetch_context_;
  fabric::NicLanes lanes_;
  std::vector<Block> blocks_;
  std::vector<SignalState> signals_;     // By NIC index.
  std::vector<Picoseconds> wake_times_;  // By NIC index.
};

}  // namespace spray::engine
