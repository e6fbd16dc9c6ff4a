#include "report/write_causes.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <tuple>

#include "analysis/metrics/fault_scope.hpp"
#include "analysis/metrics/ideal_time.hpp"
#include "analysis/metrics/path_latency.hpp"
#include "analysis/metrics/write_rows.hpp"
#include "base/parallel.hpp"
#include "report/derived_metrics.hpp"
#include "scenario/writer.hpp"

namespace spray::report {
namespace {

using metrics::ResourceKind;

// A lower bound explains a write's time if it is at least this share of it.
constexpr double kOwnSizeShare = 0.8;
constexpr double kSharedLoadShare = 0.6;

bool is_nic_resource(ResourceKind kind) {
  return kind == ResourceKind::kNicOutbound || kind == ResourceKind::kNicInbound;
}

bool explains_time(Picoseconds bound, Picoseconds time, double share) {
  return static_cast<double>(bound.count()) >= share * static_cast<double>(time.count());
}

// The busy periods of the resources that several slow writes share. Thread-safe.
class BusyPeriodCache {
 public:
  explicit BusyPeriodCache(const RunSummary& summary) : summary_(&summary) {}

  // Of the ports of `nic`, or of the fabric links of its leaf.
  const std::vector<metrics::BusyPeriod>& get_periods(std::uint32_t step_index, ResourceKind kind,
                                                      NicId nic) {
    const StepResult& step = summary_->results.steps.at(step_index);
    const std::uint32_t leaf = summary_->topology.get_location(nic).leaf;
    const auto list_periods = [=, summary = summary_, &step] {
      return metrics::list_busy_periods(
          {&summary->scenario, &summary->topology, &summary->plan, leaf},
          {step_index, step.start_time, step.start_time + step.slowest_time}, kind, nic);
    };
    std::unique_lock lock(mutex_);
    const auto periods = periods_
                             .try_emplace({step_index, kind, is_nic_resource(kind) ? nic : leaf},
                                          std::async(std::launch::deferred, list_periods))
                             .first->second;
    lock.unlock();
    return periods.get();
  }

 private:
  const RunSummary* summary_;
  std::mutex mutex_;
  std::map<std::tuple<std::uint32_t, ResourceKind, std::uint32_t>,
           std::shared_future<std::vector<metrics::BusyPeriod>>>
      periods_;
};

class CauseFinder {
 public:
  CauseFinder(const RunSummary& summary, BusyPeriodCache& cache, const metrics::SlowWrite& write)
      : summary_(&summary),
        cache_(&cache),
        write_(write),
        record_(write.record),
        distance_(summary.topology.get_distance(record_.source, record_.destination)) {}

  [[nodiscard]] WriteCause find_cause() const {
    const metrics::WriteLosses& losses = write_.losses;
    if (record_.outcome != WriteOutcome::kOk) {
      return {"error", fmt::format("It ended as {}.{}", metrics::get_outcome_name(record_.outcome),
                                   describe_faults())};
    }
    if (losses.lost_packets != 0 && losses.last_repair_time >= record_.placement_time) {
      return {"packet loss",
              fmt::format("Its last bytes replaced a packet lost {} earlier to {}.",
                          format_time(losses.last_repair_duration), describe_loss_fault())};
    }
    const Picoseconds duration = record_.completion_time - record_.post_time;
    if (const Picoseconds wait = record_.delivery_time - record_.placement_time;
        record_.delivery_time != kNever && 2 * wait > duration) {
      return {
          "earlier write",
          fmt::format(
              "Its bytes were placed, then it waited {} for an earlier write on its connection.",
              format_time(wait))};
    }
    const Picoseconds own_time = compute_own_time();
    const std::string own_text = fmt::format("Alone it needs {}", format_time(own_time));
    if (explains_time(own_time, duration, kOwnSizeShare)) {
      return {"own size", own_text + " at line rate." + describe_losses()};
    }
    if (const std::optional<metrics::IdealBound> load = find_shared_load()) {
      return describe_shared_load(*load);
    }
    if (losses.lost_packets != 0) {
      return {"packet loss", own_text + "." + describe_losses()};
    }
    if (const std::string faults = describe_faults(); !faults.empty()) {
      return {"fault on path", own_text + "; it lost no packet to a fault." + faults};
    }
    if (write_.receiver_trimmed_packets != 0) {
      return {"congestion", own_text + "." + describe_trims()};
    }
    return {"queueing", own_text + "; no fault, trim or overloaded link explains the rest."};
  }

  // Empty unless the write spent most of the step waiting to be posted.
  [[nodiscard]] std::string describe_late_post() const {
    const Picoseconds wait = record_.post_time - write_.step_start;
    if (wait <= record_.completion_time - record_.post_time) {
      return {};
    }
    return fmt::format(" It was posted {} into the step{}.", format_time(wait),
                       get_block().round_count > 1 ? ", after earlier ring rounds" : "");
  }

 private:
  [[nodiscard]] const TrafficBlock& get_block() const {
    return summary_->scenario.traffic[record_.traffic_block];
  }

  [[nodiscard]] Picoseconds get_round_trip() const {
    return metrics::get_data_latency(summary_->scenario, distance_) +
           metrics::get_ack_latency(summary_->scenario, distance_);
  }

  [[nodiscard]] Picoseconds compute_own_time() const {
    return metrics::compute_serialization_time(summary_->scenario, summary_->topology,
                                               record_.source, record_.size) +
           get_round_trip();
  }

  // How long the resource needs for the busy period that holds the write, if that explains the time
  // from the period's start to the write's completion.
  [[nodiscard]] std::optional<metrics::IdealBound> measure_load(ResourceKind kind,
                                                                NicId nic) const {
    const StepResult& step = summary_->results.steps.at(record_.step);
    const std::uint32_t leaf = summary_->topology.get_location(nic).leaf;
    const std::vector<metrics::BusyPeriod>& periods = cache_->get_periods(record_.step, kind, nic);
    const auto next_period = std::ranges::upper_bound(periods, record_.post_time - step.start_time,
                                                      {}, &metrics::BusyPeriod::start);
    if (next_period == periods.begin()) {
      return std::nullopt;
    }
    metrics::BusyPeriod load = next_period[-1];
    Picoseconds end_time = record_.completion_time - step.start_time;
    // Dependent writes spread their load over the whole step.
    if (summary_->plan.is_in_dependency_chain(record_.traffic_block)) {
      load = {periods.front().start, Picoseconds{0}, 0};
      for (const metrics::BusyPeriod& period : periods) {
        load.duration = period.duration == kNever ? kNever : load.duration + period.duration;
        load.wire_size += period.wire_size;
      }
      end_time = step.slowest_time;
    }
    const Picoseconds time = end_time - load.start;
    if (load.wire_size <= metrics::get_wire_size(record_.size, summary_->scenario.transport.mtu) ||
        !explains_time(load.duration, time - get_round_trip(), kSharedLoadShare)) {
      return std::nullopt;
    }
    return metrics::IdealBound{load.duration, kind, is_nic_resource(kind) ? nic : leaf};
  }

  // The longest load on the write's paths that explains its time.
  [[nodiscard]] std::optional<metrics::IdealBound> find_shared_load() const {
    std::optional<metrics::IdealBound> longest;
    const auto add_resource = [&](ResourceKind kind, NicId nic) {
      const std::optional<metrics::IdealBound> load = measure_load(kind, nic);
      if (load && (!longest || load->duration > longest->duration)) {
        longest = load;
      }
    };
    add_resource(ResourceKind::kNicOutbound, record_.source);
    add_resource(ResourceKind::kNicInbound, record_.destination);
    if (distance_ != Distance::kLeaf) {
      add_resource(ResourceKind::kLeafUplinks, record_.source);
      add_resource(ResourceKind::kLeafDownlinks, record_.destination);
    }
    // Only the step's bound covers the core links, since their load is that of a whole pod.
    const StepResult& step = summary_->results.steps.at(record_.step);
    const bool is_up = step.ideal.kind == ResourceKind::kPodUplinks;
    if (distance_ == Distance::kFabric &&
        (is_up || step.ideal.kind == ResourceKind::kPodDownlinks) &&
        step.ideal.index == (is_up ? record_.source : record_.destination) /
                                summary_->topology.get_pod_nic_count() &&
        explains_time(step.ideal.duration, record_.completion_time - step.start_time,
                      kSharedLoadShare)) {
      return step.ideal;
    }
    return longest;
  }

  [[nodiscard]] WriteCause describe_shared_load(const metrics::IdealBound& bound) const {
    constexpr std::array kCategories{"busy sender", "busy receiver", "busy uplinks",
                                     "busy downlinks"};
    std::string text = fmt::format("It shares {}, whose load needs {}.", describe_resource(bound),
                                   format_time(bound.duration));
    if (bound.kind != ResourceKind::kNicOutbound && write_.receiver_trimmed_packets != 0) {
      text += describe_trims();
    }
    const auto kind = static_cast<std::size_t>(bound.kind);
    return {kind < kCategories.size() ? kCategories.at(kind) : "busy cores",
            text + (write_.losses.lost_packets != 0 ? describe_losses()
                                                    : describe_faults(/*is_ports_only=*/true))};
  }

  [[nodiscard]] std::string describe_trims() const {
    return fmt::format(" Its receiver got {} trimmed packets.",
                       format_count(write_.receiver_trimmed_packets));
  }

  [[nodiscard]] std::string describe_loss_fault() const {
    const std::uint32_t index = write_.losses.last_repair_fault;
    return fmt::format("fault {}, {}", index, describe_fault(summary_->scenario.faults.at(index)));
  }

  [[nodiscard]] std::string describe_losses() const {
    if (write_.losses.lost_packets == 0) {
      return {};
    }
    return fmt::format(" It lost {} at {} to {}.",
                       write_.losses.lost_packets == 1
                           ? "one packet"
                           : format_count(write_.losses.lost_packets) + " packets, the last",
                       format_time(write_.losses.last_repair_time -
                                   write_.losses.last_repair_duration - write_.step_start),
                       describe_loss_fault());
  }

  // The faults on the write's paths while it was open; those on an end's own ports come first.
  [[nodiscard]] std::string describe_faults(bool is_ports_only = false) const {
    const Topology& topology = summary_->topology;
    const auto covers_ports = [&](const Fault* fault) {
      return (metrics::get_covered_ports(*fault, topology, record_.source) |
              metrics::get_covered_ports(*fault, topology, record_.destination)) != 0;
    };
    metrics::FaultList faults = metrics::select_faults(summary_->scenario.faults, record_.post_time,
                                                       record_.completion_time + Picoseconds{1});
    std::erase_if(faults, [&](const Fault* fault) {
      return is_ports_only ? !covers_ports(fault)
                           : !metrics::covers_connection(*fault, topology, record_.source,
                                                         record_.destination);
    });
    if (faults.empty()) {
      return {};
    }
    const auto port_fault = std::find_if(faults.begin(), faults.end(), covers_ports);
    return fmt::format(" On its paths: {}{}.",
                       describe_fault(port_fault == faults.end() ? *faults.front() : **port_fault),
                       faults.size() > 1 ? fmt::format(", and {} more", faults.size() - 1) : "");
  }

  const RunSummary* summary_;
  BusyPeriodCache* cache_;
  metrics::SlowWrite write_;
  WriteRecord record_;
  Distance distance_;
};

}  // namespace

std::vector<WriteCause> find_write_causes(const RunSummary& summary,
                                          std::span<const metrics::SlowWrite> writes) {
  constexpr std::uint64_t kMinParallelWriteCount = 10'000;  // Of a step.
  BusyPeriodCache cache(summary);
  std::vector<WriteCause> causes(writes.size());
  const bool uses_threads = summary.plan.get_write_count() >= kMinParallelWriteCount;
  run_in_parallel(writes.size(), uses_threads ? summary.thread_count : 1, [&](std::size_t index) {
    const CauseFinder finder(summary, cache, writes[index]);
    WriteCause& cause = causes[index] = finder.find_cause();
    const std::string late_post = finder.describe_late_post();
    if (!late_post.empty() && (cause.category == "own size" || cause.category == "queueing")) {
      cause.category = "late post";
    }
    cause.explanation += late_post;
  });
  return causes;
}

}  // namespace spray::report
