#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "sim/engine/nic_runner.hpp"
#include "sim/engine/workspace.hpp"
#include "sim/fabric/leaf_links.hpp"
#include "sim/nic/leaf_nics.hpp"

namespace spray::engine {

// Sorts the arrivals of the NICs of one leaf index, block by block, and runs the NICs that have an
// event.
class NicStage {
 public:
  // The arguments must outlive the stage. `interval` is the duration of one run.
  NicStage(fabric::LeafLinks& links, nic::LeafNics& nics, const metrics::LeafRecorder& recorder,
           Picoseconds interval);

  NicStage(const NicStage&) = delete;
  NicStage& operator=(const NicStage&) = delete;

  // Call whenever `links.window_faults` has changed.
  void begin_window() { runner_.begin_window(); }

  // Runs every event in [`begin`, `end`). Takes `workspace.nic_arrivals`, and appends the packets
  // that the NICs send to `workspace.remote_packets` and `workspace.local_packets`.
  void run_interval(Picoseconds begin, Picoseconds end, Workspace& workspace);

  // Call after anything but this stage has changed a NIC's deadline.
  void refresh_deadlines();
  // Makes each NIC look its link signals up again, because the faults may have changed.
  void invalidate_signals();

  [[nodiscard]] Picoseconds get_next_event_time() const;
  [[nodiscard]] Picoseconds get_committed_time() const {
    return runner_.get_ports().get_committed_time();
  }
  void mark_stripes();

  // After reading, call refresh_deadlines.
  template <typename Archive>
  void visit_state(Archive& archive) {
    runner_.visit_state(archive);
    for (Block& block : blocks_) {
      archive(block.held, block.next_arrival_time);
    }
  }

 private:
  // The NICs on fabric::kNicBlockSize consecutive downlinks.
  struct Block {
    fabric::HeldLanes held;  // Arrivals that reach the transport after the last interval.
    Picoseconds next_arrival_time = kNever;
    Picoseconds next_wake_time = kNever;
    std::vector<std::uint32_t> nic_indices;  // By lane; kNoIndex where no NIC is attached.
  };

  void run_block(std::size_t block_index, Picoseconds begin, Picoseconds end, Workspace& workspace);
  // Holds the arrivals from `end` on, and lists the NICs with an earlier arrival or deadline.
  // Leaves those NICs out of the block's next wake time.
  void list_tasks(Block& block, std::span<const fabric::Lane> lanes, Picoseconds end,
                  fabric::Buffer<NicTask>& tasks) const;

  fabric::LeafLinks* links_;
  NicRunner runner_;
  NicPrefetcher::Context prefetch_context_;
  fabric::NicLanes lanes_;
  std::vector<Block> blocks_;
};

}  // namespace spray::engine
