#include "sim/engine/partition.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <limits>
#include <mutex>
#include <optional>
#include <utility>

#include "base/error.hpp"
#include "sim/engine/leaf.hpp"
#include "sim/engine/thread_pool.hpp"

namespace spray::engine {
namespace {

constexpr std::uint32_t kNotOwned = std::numeric_limits<std::uint32_t>::max();
constexpr std::uint32_t kLeafStateVersion = 10;

// A round that is expected to take less than this is not worth waking other threads for.
constexpr std::chrono::microseconds kMinParallelDuration{20};
// A leaf whose window takes longer has outgrown a core's cache, and loses nothing on another core.
constexpr std::chrono::microseconds kMinSuspendableDuration{500};

// The batches that one thread has emitted for the partition's leaves in one round.
struct Mailbox {
  std::vector<std::vector<Batch>> batches;  // By slot.
  std::vector<std::uint32_t> used_slots;

  void add_batch(std::uint32_t slot, const Batch& batch) {
    if (batches[slot].empty()) {
      used_slots.push_back(slot);
    }
    batches[slot].push_back(batch);
  }
};

struct alignas(64) ThreadState {
  explicit ThreadState(std::size_t slot_count) {
    for (Mailbox& mailbox : mailboxes) {
      mailbox.batches.resize(slot_count);
    }
  }

  std::unique_ptr<Workspace> workspace;  // Null while a leaf has it.
  std::array<Mailbox, 2> mailboxes;      // By the parity of the round that reads them.
  Outbox transient_outbox{.is_transient = true};
  std::vector<Batch> local_batches;
  std::vector<Batch> remote_batches;
  bool has_emitted = false;  // Any batch, in this round.
};

// One leaf of the partition.
struct alignas(64) Slot {
  std::shared_ptr<Leaf> leaf;
  std::uint32_t leaf_index = 0;
  RoundStatus status;
  std::chrono::nanoseconds duration{0};  // Of the leaf's last round.
  bool is_suspendable = false;           // In this round, between the steps of its window.
  std::unique_ptr<Workspace> workspace;  // Between those steps.
  bool expects_inbound = false;          // From other partitions.
  std::array<Outbox, 2> local_outboxes;  // With transient outboxes; by parity.
};

}  // namespace

Window::Window(const Model& model, Picoseconds start_time)
    : start_time_(start_time), end_(start_time + get_lookahead(model.scenario)) {
  const Picoseconds begin = start_time - get_window_duration(model.scenario.fabric);
  begin_ = std::max(begin, Picoseconds{0});
  active_faults_ = model.network.faults.find_active_faults(begin, end_);
  measured_faults_ = model.network.faults.find_active_faults(
      begin - metrics::FaultTotals::kReuseHorizon, end_ + metrics::FaultTotals::kBaselineDuration);
}

struct Partition::Implementation {
  Implementation(const Model& shared_model, std::span<const std::uint32_t> leaves,
                 std::uint32_t thread_count, LeafMap adopted_leaves);

  [[nodiscard]] std::uint32_t get_slot_index(std::uint32_t leaf) const {
    SPRAY_CHECK(leaf < slot_indices.size() && slot_indices[leaf] != kNotOwned);
    return slot_indices[leaf];
  }
  [[nodiscard]] std::uint32_t get_home_thread(std::size_t slot) const {
    return static_cast<std::uint32_t>(slot * threads.size() / slots.size());
  }

  // Queues the leaves that have work in the round; returns whether to run them in parallel.
  bool queue_leaves(const RoundCommand& command, bool allows_suspension);
  // Gives `thread` a spare workspace if it has none.
  Workspace& get_workspace(ThreadState& thread);
  // Makes the workspace of `slot` that of `thread`.
  void resume_leaf(Slot& slot, ThreadState& thread);
  // `loader` may be null.
  void receive_batches(std::uint32_t slot, bool runs_window, std::uint32_t thread,
                       const InboundLoader* loader);
  [[nodiscard]] const InboundLoader* take_loader(std::uint32_t slot) {
    return std::exchange(slots[slot].expects_inbound, false) ? &load_inbound : nullptr;
  }
  void emit_batches(Slot& slot, ThreadState& thread, const OutboundHandler& handle_outbound);
  void run_leaf(std::uint32_t slot, std::uint32_t thread_index, const RoundCommand& command,
                const OutboundHandler& handle_outbound);
  // For a suspendable leaf. Returns whether a step follows.
  bool run_window_step(std::uint32_t slot_index, std::uint32_t step, std::uint32_t thread_index);

  const Model* model;
  InboundLoader load_inbound;
  OutboxAllocator allocate_outbox;
  std::vector<std::uint32_t> slot_indices;  // By leaf.
  std::vector<Slot> slots;                  // In ascending leaf order.
  std::vector<ThreadState> threads;
  std::vector<std::uint8_t> has_inbound;  // By slot.
  std::vector<std::uint32_t> queued_slots;
  std::vector<metrics::ResultChunk> results;  // By slot.
  std::size_t parity = 0;
  std::size_t fault_count;
  std::optional<Window> window;  // Of the last kRunWindow round.
  std::mutex save_mutex;         // Guards the first thread's workspace in save_leaf.
  std::mutex spare_mutex;
  std::vector<std::unique_ptr<Workspace>> spare_workspaces;
  ThreadPool pool;
};

Partition::Implementation::Implementation(const Model& shared_model,
                                          std::span<const std::uint32_t> leaves,
                                          std::uint32_t thread_count, LeafMap adopted_leaves)
    : model(&shared_model),
      slot_indices(model->topology.get_leaf_count(), kNotOwned),
      slots(leaves.size()),
      has_inbound(leaves.size()),
      fault_count(model->scenario.faults.size()),
      pool(static_cast<std::uint32_t>(
          std::max<std::size_t>(1, std::min<std::size_t>(thread_count, leaves.size())))) {
  threads.reserve(pool.get_thread_count());
  for (std::uint32_t thread = 0; thread < pool.get_thread_count(); ++thread) {
    threads.emplace_back(slots.size());
  }
  std::vector<std::uint32_t> sorted_leaves(leaves.begin(), leaves.end());
  std::ranges::sort(sorted_leaves);
  for (std::uint32_t slot = 0; slot < slots.size(); ++slot) {
    SPRAY_CHECK(slot_indices.at(sorted_leaves[slot]) == kNotOwned);
    slot_indices[sorted_leaves[slot]] = slot;
    slots[slot].leaf_index = sorted_leaves[slot];
    slots[slot].leaf = std::move(adopted_leaves[sorted_leaves[slot]]);
    pool.add_task(slot, get_home_thread(slot));
  }
  pool.run_tasks(
      [&](std::uint32_t slot, std::uint32_t /*thread*/) {
        if (!slots[slot].leaf) {
          slots[slot].leaf = std::make_shared<Leaf>(*model, sorted_leaves[slot]);
        }
        slots[slot].status = slots[slot].leaf->get_status();
      },
      /*is_parallel=*/true);
}

bool Partition::Implementation::queue_leaves(const RoundCommand& command, bool allows_suspension) {
  for (ThreadState& thread : threads) {
    for (const std::uint32_t slot : thread.mailboxes[parity].used_slots) {
      has_inbound[slot] = 1;
    }
    thread.mailboxes[parity].used_slots.clear();
  }
  const bool is_waiting = command.kind == RoundKind::kWait;
  const bool skips_idle_leaves = is_waiting || command.kind == RoundKind::kRunWindow;
  const Picoseconds end =
      is_waiting ? Picoseconds::min() : command.time + get_window_duration(model->scenario.fabric);
  std::chrono::nanoseconds expected_duration{0};
  queued_slots.clear();
  for (std::uint32_t slot = 0; slot < slots.size(); ++slot) {
    if (std::exchange(has_inbound[slot], 0) != 0 || !skips_idle_leaves ||
        slots[slot].status.next_event_time < end) {
      queued_slots.push_back(slot);
      expected_duration += slots[slot].duration;
    }
  }
  // A leaf that takes far longer than the others must start first, and never wait.
  const auto long_slots = std::ranges::partition(queued_slots, [&](std::uint32_t slot) {
    return slots[slot].duration * queued_slots.size() < expected_duration * 5 / 4;
  });
  std::ranges::sort(long_slots, {}, [&](std::uint32_t slot) { return slots[slot].duration; });
  for (const std::uint32_t& slot : queued_slots) {
    slots[slot].is_suspendable = allows_suspension && &slot < long_slots.data() &&
                                 slots[slot].duration >= kMinSuspendableDuration;
  }
  std::ranges::reverse(queued_slots);
  for (const std::uint32_t slot : queued_slots) {
    pool.add_task(slot, get_home_thread(slot));
  }
  return !skips_idle_leaves || expected_duration >= kMinParallelDuration;
}

Workspace& Partition::Implementation::get_workspace(ThreadState& thread) {
  if (thread.workspace == nullptr) {
    const std::lock_guard lock(spare_mutex);
    if (spare_workspaces.empty()) {
      thread.workspace = std::make_unique<Workspace>(model->network);
    } else {
      thread.workspace = std::move(spare_workspaces.back());
      spare_workspaces.pop_back();
    }
  }
  return *thread.workspace;
}

void Partition::Implementation::resume_leaf(Slot& slot, ThreadState& thread) {
  if (thread.workspace != nullptr) {
    const std::lock_guard lock(spare_mutex);
    spare_workspaces.push_back(std::move(thread.workspace));
  }
  thread.workspace = std::move(slot.workspace);
}

void Partition::Implementation::receive_batches(std::uint32_t slot, bool runs_window,
                                                std::uint32_t thread, const InboundLoader* loader) {
  Leaf& leaf = *slots[slot].leaf;
  Workspace& workspace = get_workspace(threads[thread]);
  workspace.inbound_batches.clear();
  for (ThreadState& sender : threads) {
    for (const Batch& batch : sender.mailboxes[parity].batches[slot]) {
      workspace.inbound_batches.push_back(&batch);
    }
  }
  leaf.start_receiving();
  leaf.receive_batches(workspace.inbound_batches, workspace);
  for (bool has_more = loader != nullptr; has_more;) {
    const std::span<const Batch* const> batches = (*loader)(slots[slot].leaf_index, thread);
    leaf.receive_batches(batches, workspace);
    has_more = !batches.empty();
  }
  leaf.finish_receiving(runs_window, workspace);
  for (ThreadState& sender : threads) {
    if (std::vector<Batch>& batches = sender.mailboxes[parity].batches[slot]; !batches.empty()) {
      batches.clear();
    }
  }
}

// Where most batches leave the partition, they are built in the thread's cache and encoded from
// there, and only the others are copied to memory of the leaf's own.
void Partition::Implementation::emit_batches(Slot& slot, ThreadState& thread,
                                             const OutboundHandler& handle_outbound) {
  const bool is_transient = !allocate_outbox && 2 * slots.size() <= slot_indices.size();
  const std::span<const Batch> batches = slot.leaf->emit_batches(
      *thread.workspace, is_transient ? &thread.transient_outbox : nullptr, allocate_outbox);
  thread.has_emitted |= !batches.empty();
  const auto add_local_batch = [&](const Batch& batch) {
    thread.mailboxes[parity ^ 1].add_batch(slot_indices[batch.destination_leaf], batch);
  };
  thread.local_batches.clear();
  thread.remote_batches.clear();
  for (const Batch& batch : batches) {
    if (slot_indices[batch.destination_leaf] == kNotOwned) {
      thread.remote_batches.push_back(batch);
    } else if (is_transient) {
      thread.local_batches.push_back(batch);
    } else {
      add_local_batch(batch);
    }
  }
  slot.status = slot.leaf->get_status();
  if (handle_outbound) {
    handle_outbound({slot.leaf_index, slot.status, batches, thread.remote_batches});
  }
  if (!thread.local_batches.empty()) {
    slot.local_outboxes[parity].store_batches(thread.local_batches);
    std::ranges::for_each(thread.local_batches, add_local_batch);
  }
}

void Partition::Implementation::run_leaf(std::uint32_t slot, std::uint32_t thread_index,
                                         const RoundCommand& command,
                                         const OutboundHandler& handle_outbound) {
  const auto start_time = std::chrono::steady_clock::now();
  Leaf& leaf = *slots[slot].leaf;
  ThreadState& thread = threads[thread_index];
  receive_batches(slot, command.kind == RoundKind::kRunWindow, thread_index, take_loader(slot));
  switch (command.kind) {
    case RoundKind::kStartStep:
      leaf.start_step(command.step, command.time);
      break;
    case RoundKind::kRunWindow:
      leaf.run_window(command.time, window->get_faults(), *thread.workspace);
      break;
    case RoundKind::kCancelBlocked:
      leaf.cancel_blocked_writes();
      break;
    case RoundKind::kWait:
      break;
    default:
      SPRAY_CHECK(command.kind == RoundKind::kEndStep);
      slots[slot].local_outboxes[parity].release_storage();
      results[slot] = leaf.end_step(command.time);
  }
  emit_batches(slots[slot], thread, handle_outbound);
  slots[slot].duration = std::chrono::steady_clock::now() - start_time;
}

bool Partition::Implementation::run_window_step(std::uint32_t slot_index, std::uint32_t step,
                                                std::uint32_t thread_index) {
  const auto start_time = std::chrono::steady_clock::now();
  Slot& slot = slots[slot_index];
  ThreadState& thread = threads[thread_index];
  if (step == 0) {
    slot.duration = {};
    receive_batches(slot_index, /*runs_window=*/true, thread_index, take_loader(slot_index));
  } else {
    resume_leaf(slot, thread);
  }
  slot.leaf->run_window_step(step, window->get_start_time(), window->get_faults(),
                             *thread.workspace);
  const bool has_next_step = step + 1 < Leaf::kWindowStepCount;
  if (has_next_step) {
    slot.workspace = std::move(thread.workspace);
  } else {
    emit_batches(slot, thread, {});
  }
  slot.duration += std::chrono::steady_clock::now() - start_time;
  return has_next_step;
}

Partition::Partition(const Model& model, std::span<const std::uint32_t> leaves,
                     std::uint32_t thread_count, InboundLoader load_inbound, LeafMap adopted_leaves)
    : implementation_(std::make_unique<Implementation>(model, leaves, thread_count,
                                                       std::move(adopted_leaves))) {
  implementation_->load_inbound = std::move(load_inbound);
}

// One thread takes seconds to free the tables of a large run.
Partition::~Partition() {
  Implementation& self = *implementation_;
  for (std::uint32_t slot = 0; slot < self.slots.size(); ++slot) {
    self.pool.add_task(slot, self.get_home_thread(slot));
  }
  self.pool.run_tasks(
      [&](std::uint32_t slot, std::uint32_t /*thread*/) { self.slots[slot].leaf.reset(); },
      /*is_parallel=*/true);
}

void Partition::update_faults() {
  Implementation& self = *implementation_;
  if (self.fault_count != self.model->scenario.faults.size()) {
    self.fault_count = self.model->scenario.faults.size();
    for (Slot& slot : self.slots) {
      slot.leaf->invalidate_signals();
      slot.status = slot.leaf->get_status();
    }
  }
}

std::uint32_t Partition::get_thread_count() const {
  return implementation_->pool.get_thread_count();
}

void Partition::run_half_window(std::uint32_t leaf, std::uint32_t thread, const Window& window,
                                WindowPart part, const InboundLoader& load_inbound,
                                const OutboundHandler& handle_outbound) {
  Implementation& self = *implementation_;
  const std::uint32_t slot_index = self.get_slot_index(leaf);
  Slot& slot = self.slots[slot_index];
  ThreadState& state = self.threads[thread];
  self.receive_batches(slot_index, /*runs_window=*/true, thread, &load_inbound);
  slot.leaf->run_window(window.get_start_time(), window.get_faults(), *state.workspace, part);
  const std::span<const Batch> batches =
      slot.leaf->emit_batches(*state.workspace, &state.transient_outbox);
  slot.status = slot.leaf->get_status();
  handle_outbound({leaf, slot.status, batches, batches});
}

RoundStatus Partition::run_round(const RoundCommand& command,
                                 const OutboundHandler& handle_outbound) {
  Implementation& self = *implementation_;
  update_faults();
  if (command.kind == RoundKind::kRunWindow) {
    self.window.emplace(*self.model, command.time);
  } else if (command.kind == RoundKind::kEndStep) {
    self.results.resize(self.slots.size());
    self.spare_workspaces.clear();
  }
  // Suspension would delay the batches that `handle_outbound` sends to other processes.
  const bool is_parallel =
      self.queue_leaves(command, command.kind == RoundKind::kRunWindow && !handle_outbound &&
                                     self.threads.size() > 1);
  self.pool.run_task_steps(
      [&](std::uint32_t slot, std::uint32_t step, std::uint32_t thread) {
        if (self.slots[slot].is_suspendable) {
          return self.run_window_step(slot, step, thread);
        }
        self.run_leaf(slot, thread, command, handle_outbound);
        return false;
      },
      is_parallel);
  self.parity ^= 1;

  RoundStatus status;
  for (const Slot& slot : self.slots) {
    status.merge(slot.status);
  }
  for (ThreadState& thread : self.threads) {
    if (std::exchange(thread.has_emitted, false)) {
      status.mark_emission();
    }
  }
  return status;
}

void Partition::set_outbox_allocator(OutboxAllocator allocate) {
  implementation_->allocate_outbox = std::move(allocate);
}

void Partition::expect_inbound(std::uint32_t leaf) {
  const std::uint32_t slot = implementation_->get_slot_index(leaf);
  implementation_->slots[slot].expects_inbound = true;
  implementation_->has_inbound[slot] = 1;  // Also after save_leaf has loaded the batches.
}

LeafMap Partition::release_leaves() {
  LeafMap leaves;
  for (Slot& slot : implementation_->slots) {
    leaves[slot.leaf_index] = std::move(slot.leaf);
  }
  return leaves;
}

const RoundStatus& Partition::get_leaf_status(std::uint32_t leaf) const {
  return implementation_->slots[implementation_->get_slot_index(leaf)].status;
}

nic::ClientEndpoint& Partition::handle_client_input(const nic::ClientInput& input,
                                                    std::uint64_t epoch, Picoseconds now) {
  Implementation& self = *implementation_;
  const NicLocation& location = self.model->topology.get_location(input.nic);
  Slot& slot = self.slots[self.get_slot_index(location.leaf)];
  nic::SimulatedNic& nic = slot.leaf->get_nic(location.index);
  nic.handle_client_input(input, epoch, now);
  slot.leaf->refresh_deadlines();
  slot.status = slot.leaf->get_status();
  return nic.ensure_client_endpoint();
}

std::vector<metrics::ResultChunk> Partition::take_results() {
  return std::exchange(implementation_->results, {});
}

void Partition::save_leaf(std::uint32_t leaf, ArchiveWriter& archive) {
  Implementation& self = *implementation_;
  const std::uint32_t slot = self.get_slot_index(leaf);
  {
    const std::lock_guard lock(self.save_mutex);
    self.receive_batches(slot, /*runs_window=*/false, /*thread=*/0, self.take_loader(slot));
  }
  std::uint32_t version = kLeafStateVersion;
  archive(version, leaf, self.fault_count, *self.slots[slot].leaf);
}

void Partition::restore_leaf(std::uint32_t leaf, ArchiveReader& archive) {
  Slot& slot = implementation_->slots[implementation_->get_slot_index(leaf)];
  std::uint32_t version = 0;
  std::uint32_t saved_leaf = 0;
  archive(version, saved_leaf);
  if (version != kLeafStateVersion || saved_leaf != leaf) {
    throw RunError(
        fmt::format("expected the state of leaf {} in version {}, got leaf {} in version {}", leaf,
                    kLeafStateVersion, saved_leaf, version));
  }
  std::size_t fault_count = 0;
  archive(fault_count, *slot.leaf);
  // A needless invalidation would give a replay other statuses than the original's.
  if (fault_count != implementation_->model->scenario.faults.size()) {
    slot.leaf->invalidate_signals();
  }
  slot.status = slot.leaf->get_status();
}

std::vector<std::string> Partition::describe_open_writes(std::size_t limit) const {
  std::vector<std::string> descriptions;
  for (const Slot& slot : implementation_->slots) {
    std::ranges::move(slot.leaf->describe_open_writes(limit - descriptions.size()),
                      std::back_inserter(descriptions));
  }
  return descriptions;
}

}  // namespace spray::engine
