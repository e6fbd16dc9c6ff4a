#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "analysis/metrics/leaf_recorder.hpp"
#include "base/archive.hpp"
#include "sim/engine/core_stage.hpp"
#include "sim/engine/model.hpp"
#include "sim/engine/nic_stage.hpp"
#include "sim/engine/round.hpp"
#include "sim/engine/workspace.hpp"
#include "sim/nic/leaf_nics.hpp"

namespace spray::engine {

// Everything that one leaf index owns: its NICs, its leaf switch in each plane, the spine ports
// that point at it, and a share of the core links. Its members refer to each other.
//
// A round is: start_receiving, receive_batches, finish_receiving, the call that the
// command names, and emit_batches, all with the same workspace.
class Leaf {
 public:
  static constexpr std::uint32_t kWindowStepCount = 3;

  // `model` must outlive the leaf.
  Leaf(const Model& model, std::uint32_t leaf);
  Leaf(const Leaf&) = delete;
  Leaf& operator=(const Leaf&) = delete;

  void start_receiving() const { links_.stripes.prefetch_table_pages(); }
  // May be repeated. A batch with messages must stay valid until finish_receiving returns.
  void receive_batches(std::span<const Batch* const> batches, Workspace& workspace);
  // `runs_window` says whether run_window follows.
  void finish_receiving(bool runs_window, Workspace& workspace);

  void start_step(std::uint32_t step, Picoseconds start_time);
  // `faults` are those of all leaves.
  void run_window(Picoseconds start_time, const fabric::WindowFaults& faults, Workspace& workspace,
                  WindowPart part = WindowPart::kWhole);
  // The same in kWindowStepCount calls, with `step` from 0 on. They may come from different
  // threads.
  void run_window_step(std::uint32_t step, Picoseconds start_time,
                       const fabric::WindowFaults& faults, Workspace& workspace,
                       WindowPart part = WindowPart::kWhole);
  void cancel_blocked_writes() { nics_.cancel_blocked_writes(); }
  [[nodiscard]] metrics::ResultChunk end_step(Picoseconds next_start_time);

  // Between two rounds. `nic_index` is NicLocation::index.
  [[nodiscard]] nic::SimulatedNic& get_nic(std::uint32_t nic_index) {
    return nics_.get_nic(nic_index);
  }
  void refresh_deadlines() { nic_stage_.refresh_deadlines(); }

  // The data of the batches is in `outbox`. Without one, it is valid until the call after the next.
  [[nodiscard]] std::span<const Batch> emit_batches(Workspace& workspace, Outbox* outbox = nullptr,
                                                    const OutboxAllocator& allocate = {});

  // Does not account for the batches that were emitted.
  [[nodiscard]] RoundStatus get_status() const;

  // Call after the model has gained faults.
  void invalidate_signals() { nic_stage_.invalidate_signals(); }

  [[nodiscard]] std::vector<std::string> describe_open_writes(std::size_t limit) const {
    return nics_.describe_open_writes(limit);
  }

  void visit_state(ArchiveWriter& archive);
  void visit_state(ArchiveReader& archive);

 private:
  static constexpr std::size_t kTierCount = metrics::kLeafPortTierCount;

  // The arguments of run_window.
  struct WindowRun {
    Picoseconds start_time;
    WindowPart part;
    Picoseconds duration;
    Workspace* workspace;
  };

  template <typename Archive>
  void visit_members(Archive& archive);

  [[nodiscard]] std::vector<fabric::SwitchPorts>& get_ports(metrics::PortTier tier) {
    return ports_[static_cast<std::size_t>(tier)];
  }
  void run_first_half(const WindowRun& run);
  void run_second_half(const WindowRun& run);
  void run_uplinks(const WindowRun& run);
  [[nodiscard]] Picoseconds get_horizon(const WindowRun& run, metrics::PortTier tier) const;
  // `period` is the time from the last horizon of `ports` to `horizon`.
  void run_ports(const WindowRun& run, fabric::SwitchPorts& ports, Picoseconds horizon,
                 Picoseconds period, fabric::Buffer<fabric::Packet>& arrivals,
                 std::span<fabric::Buffer<fabric::Packet>> outputs);
  // These two also start loading the same part of `later_batch`.
  void receive_stripes(const Batch& batch, const Batch& later_batch, Workspace& workspace);
  void receive_packets(const Batch& batch, const Batch& later_batch, Workspace& workspace);
  // Takes `packets`, which have left the uplinks.
  void send_packets(fabric::Buffer<fabric::Packet>& packets, Workspace& workspace);
  void select_faults(const fabric::WindowFaults& faults, Workspace& workspace);
  void release_deferred_packets(Workspace& workspace);
  // Takes those with a loss before `end` from `notices`.
  void deliver_loss_notices(std::vector<fabric::LossNotice>& notices, Picoseconds end);
  void record_fault_events();

  const Model* model_;
  Picoseconds window_duration_;
  // How far after a window's start the last run of each tier ends.
  std::array<Picoseconds, kTierCount> horizon_offsets_;
  metrics::LeafRecorder recorder_;
  nic::LeafNics nics_;
  fabric::LeafLinks links_;
  NicStage nic_stage_;
  CoreStage core_stage_;
  std::array<std::vector<fabric::SwitchPorts>, kTierCount> ports_;  // By tier, then plane.
  // Not yet delivered. One from another leaf is due after half a window at least, like its packet.
  std::vector<fabric::LossNotice> own_loss_notices_;
  std::vector<fabric::LossNotice> remote_loss_notices_;
  std::array<Outbox, 2> outboxes_;
  std::size_t outbox_index_ = 0;
};

}  // namespace spray::engine
