#include "cluster/worker/window_pipeline.hpp"

#include <system_error>
#include <utility>

#include "base/machine.hpp"
#include "base/timing_trace.hpp"
#include "sim/engine/thread_pool.hpp"

namespace spray::cluster {
namespace {

using engine::WindowPart;

struct FirstHalfSummary {
  bool has_emitted = false;
  bool holds_boundary = false;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(has_emitted, holds_boundary);
  }
};

}  // namespace

Bytes merge_first_half_summaries(const std::vector<Bytes>& summaries) {
  FirstHalfSummary merged;
  for (const Bytes& bytes : summaries) {
    FirstHalfSummary summary;
    deserialize_values(bytes, summary);
    merged.has_emitted |= summary.has_emitted;
    merged.holds_boundary |= summary.holds_boundary;
  }
  return serialize_values(merged);
}

WindowPipeline::WindowPipeline(OwnerState& state, OwnerContext& context,
                               engine::Partition& partition, std::span<const std::uint32_t> leaves,
                               PipelineHandlers handlers)
    : state_(state),
      context_(context),
      partition_(partition),
      leaf_count_(leaves.size()),
      handlers_(std::move(handlers)),
      writer_(context.plan->leaf_owners, context.plan->routing.owner_count),
      reader_(state.model, partition.get_thread_count()) {
  for (Half& half : halves_) {
    half.unfinished_count = leaf_count_;
  }
  for (const std::uint32_t leaf : leaves) {
    const bool is_ahead = state_.first_halves[leaf].has_value();
    halves_[is_ahead ? 1 : 0].ready_leaves.push_back(leaf);
    halves_[0].unfinished_count -= is_ahead ? 1 : 0;
  }
  // The destructor does not run after an exception, but that of threads_ joins the threads.
  try {
    for (std::uint32_t thread = 0; thread < partition.get_thread_count(); ++thread) {
      threads_.emplace_back([this, thread] { run_thread(thread); });
    }
  } catch (const std::system_error&) {
    stop_threads();  // The rest of the worker needs the remaining threads.
  } catch (...) {
    stop_threads();
    throw;
  }
}

WindowPipeline::~WindowPipeline() { stop_threads(); }

void WindowPipeline::stop_threads() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  context_.wake_pipeline();
  threads_.clear();
}

void WindowPipeline::open_window(std::uint64_t half_index, Picoseconds start_time,
                                 bool exchanges_first_halves) {
  get_window(half_index) = {.window = engine::Window(state_.model, start_time),
                            .exchanges_first_halves = exchanges_first_halves};
  end_half_index_ = half_index + 1;
}

engine::RoundStatus WindowPipeline::run_window(const WindowOptions& options) {
  std::unique_lock lock(mutex_);
  if (end_half_index_ == first_half_index_) {
    partition_.update_faults();
    open_window(first_half_index_, options.start_time, options.exchanges_first_halves);
  }
  const OpenWindow& window = get_window(first_half_index_);
  SPRAY_CHECK(window.window && window.window->get_start_time() == options.start_time &&
              window.exchanges_first_halves == options.exchanges_first_halves);
  end_half_index_ = first_half_index_ + 2;
  awaits_first_halves_ = options.exchanges_first_halves;
  has_successor_ = options.has_successor;
  context_.wake_pipeline();
  const Half& second_half = get_half(first_half_index_ + 1);
  while (threads_.empty() && run_next_half(/*thread=*/0, lock)) {
  }
  condition_.wait(lock,
                  [&] { return error_ ? running_count_ == 0 : second_half.unfinished_count == 0; });
  if (error_) {
    std::rethrow_exception(error_);
  }
  if (window.has_emitted) {
    status_.mark_emission();
  }
  return std::exchange(status_, {});
}

bool WindowPipeline::holds_window_boundary() {
  const std::lock_guard lock(mutex_);
  return end_half_index_ == first_half_index_ || !has_successor_ ||
         get_window(first_half_index_).holds_boundary;
}

bool WindowPipeline::finish_window(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (end_half_index_ == first_half_index_) {
    return true;  // The round has not run here.
  }
  if (std::exchange(awaits_first_halves_, false)) {
    lock.unlock();
    std::optional<RoundData> result = context_.first_half_results.wait_for_value(stop_token);
    if (!result) {
      return false;
    }
    lock.lock();
    load_first_halves(std::move(*result));
  }
  get_half(first_half_index_).unfinished_count = leaf_count_;
  get_half(first_half_index_ + 1).unfinished_count = leaf_count_;
  first_half_index_ += 2;
  return true;
}

void WindowPipeline::stop_running_ahead() {
  stop_threads();
  if (error_) {
    std::rethrow_exception(error_);
  }
}

WindowPipeline::Usage WindowPipeline::take_usage() {
  const std::lock_guard lock(mutex_);
  return std::exchange(usage_, {});
}

void WindowPipeline::load_first_halves(RoundData result) {
  FirstHalfSummary summary;
  deserialize_values(result.summary, summary);
  reader_.set_parcels(std::move(result.parcels));
  if (has_successor_ && summary.has_emitted && !summary.holds_boundary) {
    const std::optional<engine::Window>& window = get_window(first_half_index_).window;
    SPRAY_CHECK(window.has_value());
    open_window(
        first_half_index_ + 2,
        window->get_start_time() + engine::get_window_duration(state_.model.scenario.fabric),
        /*exchanges_first_halves=*/true);
    get_window(first_half_index_ + 2).is_ahead = true;
    context_.wake_pipeline();
  }
}

void WindowPipeline::run_thread(std::uint32_t thread) {
  const bool has_spare_cores = partition_.get_thread_count() <= get_usable_core_count();
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const std::uint32_t event_count = context_.pipeline_event_count;
    try {
      if (awaits_first_halves_ && !context_.first_half_results.is_empty()) {
        awaits_first_halves_ = false;
        load_first_halves(std::move(context_.first_half_results.take_values().front()));
      }
      if (!error_ && run_next_half(thread, lock)) {
        continue;
      }
    } catch (...) {
      error_ = error_ ? error_ : std::current_exception();
    }
    if (error_) {
      condition_.notify_one();
    }
    lock.unlock();
    engine::wait_for_change(context_.pipeline_event_count, event_count, has_spare_cores);
    lock.lock();
  }
}

bool WindowPipeline::run_next_half(std::uint32_t thread, std::unique_lock<std::mutex>& lock) {
  // The oldest half first, because the other owners need its batches first.
  std::uint64_t index = first_half_index_;
  while (index < end_half_index_ && get_half(index).ready_leaves.empty()) {
    ++index;
  }
  if (index == end_half_index_) {
    return false;
  }
  Half& half = get_half(index);
  OpenWindow& window = get_window(index);
  const WindowPart part = index % 2 == 0 ? WindowPart::kFirstHalf : WindowPart::kSecondHalf;
  const std::uint32_t leaf = half.ready_leaves.front();
  half.ready_leaves.pop_front();
  ++running_count_;
  lock.unlock();
  const auto start_time = Clock::now();
  HalfResult result;
  std::exception_ptr error;
  try {
    result = run_half(leaf, thread, window, part);
  } catch (...) {
    error = std::current_exception();
  }
  const Seconds duration = Clock::now() - start_time;
  lock.lock();
  --running_count_;
  if (error) {
    std::rethrow_exception(error);
  }
  usage_.busy_seconds += duration.count() / partition_.get_thread_count();
  usage_.packing_duration += result.packing_duration;
  get_half(index + 1).ready_leaves.push_back(leaf);
  --half.unfinished_count;
  if (part == WindowPart::kFirstHalf) {
    window.has_emitted |= result.has_emitted;
    if (half.unfinished_count == 0 && window.exchanges_first_halves) {
      submit_first_halves(window);
    }
    return true;
  }
  status_.merge(result.status);
  if (result.has_emitted) {
    status_.mark_emission();
  }
  if (half.unfinished_count == 0) {
    condition_.notify_one();
  }
  return true;
}

void WindowPipeline::submit_first_halves(OpenWindow& window) {
  window.holds_boundary = !context_.directives.is_empty();
  FirstHalfSummary summary{window.has_emitted, window.holds_boundary};
  RoundData data{serialize_values(summary), writer_.take_parcels()};
  usage_.packed_size += sum_parcel_sizes(data.parcels);
  context_.submit_first_halves(std::move(data));
}

WindowPipeline::HalfResult WindowPipeline::run_half(std::uint32_t leaf, std::uint32_t thread,
                                                    const OpenWindow& window, WindowPart part) {
  const TimingSpan span("tasks");
  HalfResult result;
  const auto load_inbound = [&](std::uint32_t /*leaf*/, std::uint32_t /*thread*/) {
    const auto start_time = Clock::now();
    std::span<const engine::Batch* const> batches;
    if (part == WindowPart::kFirstHalf) {
      batches = reader_.take_batches(leaf, thread);
    }
    if (batches.empty() && (part == WindowPart::kSecondHalf || !window.is_ahead)) {
      batches = handlers_.load_inbound(leaf, thread);
    }
    result.packing_duration += Clock::now() - start_time;
    return batches;
  };
  const auto handle_outbound = [&](const engine::LeafOutput& output) {
    const auto start_time = Clock::now();
    result.status = output.status;
    result.has_emitted = !output.batches.empty();
    pack_output(output, window, part);
    result.packing_duration += Clock::now() - start_time;
  };
  SPRAY_CHECK(window.window.has_value());
  partition_.run_half_window(leaf, thread, *window.window, part, std::cref(load_inbound),
                             std::cref(handle_outbound));
  return result;
}

void WindowPipeline::pack_output(const engine::LeafOutput& output, const OpenWindow& window,
                                 WindowPart part) {
  const EncodedBatches batches = encode_batches(state_.model, output.batches, {}, part);
  std::optional<StoredBatches>& stored = state_.first_halves[output.leaf];
  if (part == WindowPart::kFirstHalf) {
    stored.emplace().append_batches(batches);
    if (window.exchanges_first_halves) {
      writer_.add_batches(
          batches, [](std::uint32_t /*leaf*/) { return true; }, SIZE_MAX);
    }
    return;
  }
  SPRAY_CHECK(stored.has_value());
  stored->append_batches(batches);
  handlers_.handle_output(output.leaf, output.status, stored->get_batches(),
                          window.exchanges_first_halves ? batches : stored->get_batches());
  stored.reset();
}

}  // namespace spray::cluster
