#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "analysis/metrics/result_chunk.hpp"
#include "base/archive.hpp"
#include "sim/engine/model.hpp"
#include "sim/engine/round.hpp"
#include "sim/fabric/leaf_links.hpp"
#include "sim/nic/client_endpoint.hpp"

namespace spray::engine {

class Leaf;
using LeafMap = std::map<std::uint32_t, std::shared_ptr<Leaf>>;  // By leaf index.

// What one leaf has produced in a round. The batches are sorted by destination.
struct LeafOutput {
  std::uint32_t leaf;
  const RoundStatus& status;  // Without RoundStatus::mark_emission.
  std::span<const Batch> batches;
  std::span<const Batch> remote_batches;  // Those for leaves outside the partition.
};

// Called as soon as a leaf has run, on any of the partition's threads, concurrently. The output and
// its data are valid only during the call.
using OutboundHandler = std::function<void(const LeafOutput&)>;

// Returns further batches that other partitions emitted for `leaf` in the last round, in any order,
// and nothing after the last. Called concurrently for different leaves, with an index below the
// partition's thread count that no concurrent call has. The batches must stay valid until the next
// call with that index; one with messages, and those, until the first such call for another leaf.
using InboundLoader =
    std::function<std::span<const Batch* const>(std::uint32_t leaf, std::uint32_t thread)>;

// The faults that can affect one window, on any leaf.
class Window {
 public:
  Window(const Model& model, Picoseconds start_time);

  [[nodiscard]] Picoseconds get_start_time() const { return start_time_; }
  // Refers to this object.
  [[nodiscard]] fabric::WindowFaults get_faults() const {
    return {.active = active_faults_, .measured = measured_faults_, .begin = begin_, .end = end_};
  }

 private:
  Picoseconds start_time_;
  Picoseconds begin_;
  Picoseconds end_;
  fabric::FaultList active_faults_;
  fabric::FaultList measured_faults_;
};

// Simulates any subset of the leaf indices on a pool of threads. Not thread-safe. After an
// exception the partition can only be destroyed.
class Partition {
 public:
  // Creates `leaves` in their state at time 0, except for `adopted_leaves`. `model` must outlive
  // the partition. The calling thread is one of the `thread_count`.
  Partition(const Model& model, std::span<const std::uint32_t> leaves, std::uint32_t thread_count,
            InboundLoader load_inbound = {}, LeafMap adopted_leaves = {});
  Partition(const Partition&) = delete;
  Partition& operator=(const Partition&) = delete;
  ~Partition();

  // Executes `command` and returns the merged status of this partition's leaves. Batches between
  // those leaves are delivered internally. Throws RunError if a self-check fails.
  RoundStatus run_round(const RoundCommand& command, const OutboundHandler& handle_outbound = {});

  // Instead of a kRunWindow round, the caller may run both halves of the window on every leaf, on
  // threads of its own, if can_split_windows. It delivers all their batches, the local ones too.
  // This may run concurrently with expect_inbound, and with itself for another `leaf` and another
  // `thread` below get_thread_count().
  void run_half_window(std::uint32_t leaf, std::uint32_t thread, const Window& window,
                       WindowPart part, const InboundLoader& load_inbound,
                       const OutboundHandler& handle_outbound);
  // Call before such a window, if the model may have gained faults.
  void update_faults();
  [[nodiscard]] std::uint32_t get_thread_count() const;

  // Later rounds build their batches in the memory of `allocate`.
  void set_outbox_allocator(OutboxAllocator allocate);

  // The next run_round or save_leaf calls the InboundLoader for `leaf`.
  void expect_inbound(std::uint32_t leaf);

  // For another partition of the same model, without the batches of the last round, even those
  // between these leaves. This partition can then only be destroyed.
  [[nodiscard]] LeafMap release_leaves();
  // Its part in the next round's status, unless it runs.
  [[nodiscard]] const RoundStatus& get_leaf_status(std::uint32_t leaf) const;

  // Applies the commands of an attached client, whose NIC this partition owns, before a round that
  // starts at `now`. The result lives as long as the partition.
  nic::ClientEndpoint& handle_client_input(const nic::ClientInput& input, std::uint64_t epoch,
                                           Picoseconds now);

  // The results of the last kEndStep round: one chunk for each leaf, in ascending leaf order.
  [[nodiscard]] std::vector<metrics::ResultChunk> take_results();

  // Appends the whole state of `leaf` between two rounds, inbound batches included, but not the
  // results that take_results returns. The state does not depend on the rest of the partition.
  // This and restore_leaf may run concurrently for different leaves.
  void save_leaf(std::uint32_t leaf, ArchiveWriter& archive);
  // Replaces the state of `leaf`, before the partition's first round, with one that the same build
  // saved. The model may have gained faults since, as Model::add_fault allows.
  void restore_leaf(std::uint32_t leaf, ArchiveReader& archive);

  // One line for each of up to `limit` writes that are not complete.
  [[nodiscard]] std::vector<std::string> describe_open_writes(std::size_t limit) const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace spray::engine
