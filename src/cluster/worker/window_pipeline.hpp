#pragma once

#include <array>
#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "cluster/exchange/parcel_codec.hpp"
#include "cluster/worker/owner_context.hpp"
#include "cluster/worker/owner_state.hpp"

namespace spray::cluster {

// The merge function for the summaries that a WindowPipeline submits.
Bytes merge_first_half_summaries(const std::vector<Bytes>& summaries);

// Both are called concurrently, for different leaves.
struct PipelineHandlers {
  engine::InboundLoader load_inbound;  // From the result of the last round.
  // Takes all batches of a leaf's window, and those of them that the round still has to deliver.
  std::function<void(std::uint32_t leaf, const engine::RoundStatus& status, EncodedBatches batches,
                     EncodedBatches unsent_batches)>
      handle_output;
};

// Runs an owner's windows in halves, so that a late peer or a stopped core leaves it other work.
//
// The batches of the first halves have an exchange of their own, which overlaps the second halves.
// A leaf runs the first half of the next window as soon as that exchange and its own second half
// are complete, which overlaps the round's exchange. Between two rounds, some leaves can therefore
// be ahead by half a window: see OwnerState::first_halves. journal/half-windows.md has the reasons.
class WindowPipeline {
 public:
  // The same on all owners, unless noted.
  struct WindowOptions {
    Picoseconds start_time;
    // Otherwise the round delivers the batches of both halves, and no leaf runs ahead.
    bool exchanges_first_halves = false;
    // If a first half emits a batch, the next round is the next window and exchanges its first
    // halves too.
    bool has_successor = false;
  };

  // `partition` has `leaves`. The references must outlive the pipeline. If the system refuses a
  // thread, run_window runs the halves on its caller's thread.
  WindowPipeline(OwnerState& state, OwnerContext& context, engine::Partition& partition,
                 std::span<const std::uint32_t> leaves, PipelineHandlers handlers);
  WindowPipeline(const WindowPipeline&) = delete;
  WindowPipeline& operator=(const WindowPipeline&) = delete;
  ~WindowPipeline();

  // Returns the merged status once every leaf has run both halves. Rethrows the error of any half.
  engine::RoundStatus run_window(const WindowOptions& options);
  // Whether this owner has told all others to run no leaf ahead of the last window, because it had
  // a directive. Also true if none could anyway.
  [[nodiscard]] bool holds_window_boundary();
  // Call after the round's exchange. Returns false if `stop_token` is triggered before the batches
  // of all first halves have arrived.
  [[nodiscard]] bool finish_window(const std::stop_token& stop_token);
  // Lets the running halves end, and starts no other. Rethrows the error of any half.
  void stop_running_ahead();

  // An engine::InboundLoader for the last window's first halves, if the next round is not run here.
  std::span<const engine::Batch* const> take_batches(std::uint32_t leaf, std::uint32_t thread) {
    return reader_.take_batches(leaf, thread);
  }

  // What the threads have done since the last call of take_usage.
  struct Usage {
    double busy_seconds = 0.0;  // Mean of the threads.
    Clock::duration packing_duration{0};
    std::uint64_t packed_size = 0;
  };
  Usage take_usage();

 private:
  // Window w has the half indices 2w and 2w + 1. Two windows are open at most.
  static constexpr std::size_t kOpenHalfCount = 4;

  struct OpenWindow {
    std::optional<engine::Window> window;
    bool exchanges_first_halves = false;
    bool is_ahead = false;     // Its first halves do not wait for the last round's result.
    bool has_emitted = false;  // In a first half.
    bool holds_boundary = true;
  };

  struct Half {
    std::deque<std::uint32_t> ready_leaves;  // They have run the previous half.
    std::size_t unfinished_count = 0;
  };

  struct HalfResult {
    engine::RoundStatus status;
    bool has_emitted = false;
    Clock::duration packing_duration{0};
  };

  // These require `mutex_`.
  [[nodiscard]] OpenWindow& get_window(std::uint64_t half_index) {
    return windows_[half_index / 2 % 2];
  }
  [[nodiscard]] Half& get_half(std::uint64_t index) { return halves_[index % kOpenHalfCount]; }
  void open_window(std::uint64_t half_index, Picoseconds start_time, bool exchanges_first_halves);
  void load_first_halves(RoundData result);
  // Returns false if no half is ready. Releases `lock` while one runs.
  bool run_next_half(std::uint32_t thread, std::unique_lock<std::mutex>& lock);
  void submit_first_halves(OpenWindow& window);

  void run_thread(std::uint32_t thread);
  void stop_threads();
  HalfResult run_half(std::uint32_t leaf, std::uint32_t thread, const OpenWindow& window,
                      engine::WindowPart part);
  void pack_output(const engine::LeafOutput& output, const OpenWindow& window,
                   engine::WindowPart part);

  OwnerState& state_;
  OwnerContext& context_;
  engine::Partition& partition_;
  std::size_t leaf_count_;
  PipelineHandlers handlers_;
  ParcelWriter writer_;  // These two are for the first halves.
  ParcelReader reader_;

  std::mutex mutex_;
  std::condition_variable condition_;  // Of the thread that calls the public methods.
  std::array<OpenWindow, 2> windows_;
  std::array<Half, kOpenHalfCount> halves_;
  std::uint64_t first_half_index_ = 0;  // Of the window that has not been finished.
  std::uint64_t end_half_index_ = 0;    // The halves before it may run.
  std::uint32_t running_count_ = 0;
  bool awaits_first_halves_ = false;
  bool has_successor_ = false;
  bool is_stopping_ = false;
  engine::RoundStatus status_;
  Usage usage_;
  std::exception_ptr error_;
  std::vector<std::jthread> threads_;
};

}  // namespace spray::cluster
