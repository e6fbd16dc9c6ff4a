#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sim/engine/workspace.hpp"
#include "sim/fabric/leaf_links.hpp"
#include "sim/fabric/nic_ports.hpp"
#include "sim/nic/leaf_nics.hpp"

namespace spray::engine {

// Runs the events of the NICs of one leaf index, one NIC at a time. At one instant a NIC takes its
// link signals, then its arrivals in plane order, and then runs its timers. A NIC whose transport
// has no timer gets only the latest signals, before its next event, so that a link that flaps
// beside an idle NIC costs nothing.
class NicRunner {
 public:
  // The arguments must outlive the runner.
  NicRunner(fabric::LeafLinks& links, nic::LeafNics& nics);

  // Call whenever `links.window_faults` has changed.
  void begin_window() { ports_.begin_window(*links_); }

  // Runs the events of the NIC of `task` in [`begin`, `end`), and updates its wake time. Appends
  // the packets that it sends to `workspace.remote_packets` and `workspace.local_packets`.
  void run_nic(const NicTask& task, Picoseconds begin, Picoseconds end, LineCursor cursor,
               Workspace& workspace);

  // Call after anything but this runner has changed the NIC's deadline.
  void refresh_wake_time(std::uint32_t index);
  // Makes each NIC look its link signals up again. Refresh the wake times afterwards.
  void invalidate_signals();

  [[nodiscard]] Picoseconds get_wake_time(std::uint32_t index) const { return wake_times_[index]; }
  [[nodiscard]] const fabric::NicPortGroup& get_ports() const { return ports_; }

  // After reading, refresh the wake times.
  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(ports_, signals_);
  }

 private:
  struct SignalState {
    Picoseconds next_change_time{0};
    std::uint64_t down_planes = 0;  // As the NIC was last told.
  };

  [[nodiscard]] static Picoseconds compute_wake_time(const nic::SimulatedNic& nic,
                                                     const SignalState& signal);
  // For a plain NIC without a link signal in the interval. Returns the arrivals that are left if
  // the NIC may cease to be plain, and then updates `next_wake_time`.
  std::span<const fabric::Packet> run_plain_nic(const NicTask& task, Picoseconds& next_wake_time,
                                                Picoseconds end, LineCursor cursor,
                                                Workspace& workspace);
  // Returns false, with nothing delivered, for a corrupt packet or a client's.
  bool deliver_plain_packet(nic::SimulatedNic& nic, std::uint32_t index,
                            const fabric::Packet& packet, Picoseconds now);
  // These two take a full-size data packet. The first returns whether it has filled the packet's
  // entry in `cache`, without delivering it.
  bool open_stripe(nic::SimulatedNic& nic, const fabric::Packet& packet, Picoseconds now,
                   CheckedStripeCache& cache);
  void place_watched_member(nic::SimulatedNic& nic, std::uint32_t index,
                            const nic::CheckedStripe& checked, const fabric::Packet& packet,
                            Picoseconds now);
  // Returns the next wake time.
  template <bool kIsPlain>
  Picoseconds run_timers(nic::SimulatedNic& nic, std::uint32_t index, Picoseconds wake_time,
                         Picoseconds end, Workspace& workspace);
  void deliver_packet(nic::SimulatedNic& nic, std::uint32_t index, const fabric::Packet& packet,
                      Picoseconds now);
  void deliver_attached_packet(nic::SimulatedNic& nic, const fabric::Packet& packet,
                               Picoseconds now);
  void update_signals(std::uint32_t index, Picoseconds now);

  fabric::LeafLinks* links_;
  nic::LeafNics* nics_;
  fabric::NicPortGroup ports_;
  std::vector<SignalState> signals_;     // By NIC index.
  std::vector<Picoseconds> wake_times_;  // By NIC index.
};

}  // namespace spray::engine
