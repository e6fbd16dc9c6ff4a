#pragma once

#include <algorithm>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/fabric_config.hpp"
#include "scenario/graph/collective.hpp"
#include "scenario/graph/shared_graph.hpp"
#include "scenario/hardware_config.hpp"
#include "scenario/host_set.hpp"
#include "transport/config.hpp"
#include "transport/priority.hpp"

// A validated scenario with every default and drawn fault filled in. docs/scenario.md describes
// the keys.
namespace spray {

enum class PayloadMode : std::uint8_t { kSynthetic, kBytes };

struct JobConfig {
  std::uint32_t step_count = 1;
  Picoseconds step_period = std::chrono::milliseconds{300};
  PayloadMode payload = PayloadMode::kSynthetic;
  // From a step's last completion to the next step's start. If it is set, step_period is 0.
  std::optional<Picoseconds> compute_time;
  // These place a run inside a longer job: when its first step starts, and that step's index there.
  Picoseconds start_time{0};
  std::uint64_t first_step = 0;
  // Only a forecast reads these two. 0: a failed step costs no restart, or no work.
  Picoseconds restart_time{0};
  Picoseconds checkpoint_period{0};

  [[nodiscard]] Picoseconds get_min_step_interval() const {
    return compute_time.value_or(step_period);
  }
  // When the step after one from `start` to `end` starts, unless the fabric has yet to settle.
  [[nodiscard]] Picoseconds get_next_start(Picoseconds start, Picoseconds end) const {
    return compute_time ? std::max(start, end) + *compute_time : start + step_period;
  }

  bool operator==(const JobConfig&) const = default;
};

enum class TrafficPattern : std::uint8_t {
  kAllToAll,
  kRing,
  kPermutation,
  kIncast,
  kList,
  kAllReduce,
  kAllGather,
  kReduceScatter,
  kBroadcast,
  kReduce,
  kGraph
};
enum class TrafficScope : std::uint8_t { kFabric, kPod };
enum class HostPlacement : std::uint8_t { kContiguous, kStrided, kRandom };

inline constexpr std::uint32_t kNoTrigger = UINT32_MAX;

// A row of a list file. A trigger is a counter that is zero at the start of each step. A write
// with a `start_trigger` is posted when its source has observed
// `required_activations`; this expresses htsim's one-shot, multi-shot and barrier triggers.
struct ListedWrite {
  NicId source = 0;
  NicId destination = 0;
  std::uint64_t size = 0;
  Picoseconds start{0};  // Zero if there is a start_trigger.
  std::uint32_t start_trigger = kNoTrigger;
  std::uint32_t required_activations = 0;
  std::uint32_t send_done_trigger = kNoTrigger;     // Incremented by the sender's success.
  std::uint32_t receive_done_trigger = kNoTrigger;  // Incremented by the receiver's completion.

  auto operator<=>(const ListedWrite&) const = default;
};

// The first rows of a list file, in its order, which `spray check` prints. It does not affect a
// run, so it is neither compared nor saved.
struct ListPreview {
  static constexpr std::size_t kMaxRowCount = 3;

  std::vector<ListedWrite> rows;

  bool operator==(const ListPreview& /*other*/) const { return true; }
};

// A host whose compute nodes take `factor` times as long.
struct Straggler {
  std::uint32_t host = 0;
  double factor = 1.0;

  bool operator==(const Straggler&) const = default;
};

inline constexpr std::uint32_t kNoBlock = UINT32_MAX;

struct TrafficBlock {
  std::string name;  // Can be empty.
  TrafficPattern pattern = TrafficPattern::kAllToAll;
  std::uint64_t min_size = 0;  // Log-uniform up to max_size. Of a collective: one NIC's buffer.
  std::uint64_t max_size = 0;
  HostSet hosts;
  std::uint32_t group_size = 0;  // 0: one group.
  HostPlacement placement = HostPlacement::kContiguous;
  TrafficScope scope = TrafficScope::kFabric;  // What no group exceeds.
  std::uint32_t stride = 0;  // Between the hosts of a strided group; 0: the number of groups.
  bool is_reversed = false;  // A ring writes to the previous host.
  bool wraps = true;         // The last host of a ring writes to the first.
  double skew = 0.0;
  std::uint32_t write_count = 1;
  bool overlaps = false;          // The `write_count` writes of a connection target one buffer.
  std::uint32_t round_count = 1;  // Of a collective: in its largest group.
  Picoseconds start{0};
  Picoseconds jitter{0};
  std::vector<std::uint32_t> predecessors;  // The ascending indexes of the blocks in `after`.
  DurationRange compute;
  std::uint32_t window = 0;  // The block's open writes on one NIC; 0: no limit.
  transport::Priority priority = transport::Priority::kNormal;
  std::uint32_t step_interval = 1;  // The block is posted in the job's steps that this divides.
  std::uint32_t sender_count = 512;
  NicId receiver = 0;
  std::uint32_t trigger_count = 0;         // Trigger indices in listed_writes are below this.
  std::vector<ListedWrite> listed_writes;  // Sorted, so the file's row order has no effect.
  ListPreview list_preview;
  // An all-to-all with the groups and sizes of that block, with source and destination exchanged.
  std::uint32_t transposed_block = kNoBlock;
  // Of a collective, and of the collectives of a graph.
  CollectiveAlgorithm algorithm = CollectiveAlgorithm::kRing;
  std::uint32_t channel_count = 1;
  std::uint32_t root = 0;  // Of a broadcast or a reduce: the index in each group.
  // Rank r has NIC r % `ranks_per_host` of the block's host r / `ranks_per_host`.
  graph::SharedGraph graph;
  std::uint32_t ranks_per_host = 0;
  std::uint32_t iteration_count = 1;
  std::uint64_t intra_host_rate = 0;  // Of each rank, in bits per second; 0: no limit.
  std::vector<Straggler> stragglers;  // By ascending host.

  [[nodiscard]] bool has_graph() const { return static_cast<bool>(graph); }
  [[nodiscard]] bool is_collective() const {
    return pattern >= TrafficPattern::kAllReduce && pattern <= TrafficPattern::kReduce;
  }
  [[nodiscard]] bool is_transposed() const { return transposed_block != kNoBlock; }
  [[nodiscard]] bool is_ring() const { return pattern == TrafficPattern::kRing || is_collective(); }
  [[nodiscard]] bool has_groups() const {
    return pattern == TrafficPattern::kAllToAll || is_ring();
  }
  // Hosts in each group but the last.
  [[nodiscard]] std::uint32_t get_full_group_size() const {
    return std::min(group_size == 0 ? UINT32_MAX : group_size, hosts.get_host_count());
  }
  // Of a collective in a group of `host_count` hosts.
  [[nodiscard]] std::uint32_t count_collective_rounds(std::uint32_t host_count) const {
    return (pattern == TrafficPattern::kAllReduce ? 2 : 1) * (host_count - 1);
  }
  // Whether writes of the block wait for other writes of it.
  [[nodiscard]] bool has_internal_dependencies() const {
    return round_count > 1 || window != 0 || trigger_count != 0 || has_graph();
  }

  bool operator==(const TrafficBlock&) const = default;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(name, pattern, min_size, max_size, hosts, group_size, placement, scope, stride,
            is_reversed, wraps, skew, write_count, overlaps, round_count, start, jitter,
            predecessors, compute, window, priority, step_interval, sender_count, receiver,
            trigger_count, listed_writes, transposed_block, algorithm, channel_count, root, graph,
            ranks_per_host, iteration_count, intra_host_rate, stragglers);
  }
};

enum class FaultTarget : std::uint8_t {
  kFabricLink,
  kNicLink,
  kNic,
  kLeaf,
  kSpine,
  kPlane,
  kHost,
  kCoreLink,
  kCore
};
enum class FaultKind : std::uint8_t {
  kDown,
  kFlap,
  kDrop,
  kCorrupt,
  kDuplicate,
  kDegrade,
  kDelay,
  kCrash,
  kPause,
  kDrain,  // Only in scenario text: the Fault is a kDown with a `notice`.
};
enum class FaultDirection : std::uint8_t { kBoth, kUp, kDown };

// One fault on one target. Coordinates and parameters that do not apply keep their defaults.
struct Fault {
  FaultTarget target = FaultTarget::kFabricLink;
  FaultKind kind = FaultKind::kDown;
  FaultDirection direction = FaultDirection::kBoth;
  bool is_silent = false;
  std::uint32_t plane = 0;
  std::uint32_t leaf = 0;
  std::uint32_t spine = 0;
  NicId nic = 0;
  std::uint32_t host = 0;
  Picoseconds start{0};
  Picoseconds end = kNever;
  Picoseconds period{0};
  Picoseconds down_time{0};
  double probability = 0.0;
  std::uint64_t bits_per_second = 0;
  Picoseconds extra_delay{0};
  Picoseconds notice{0};  // Of a planned outage: the NICs are told this long before `start`.
  std::uint32_t pod = 0;
  std::uint32_t core = 0;
  bool has_pod = false;  // `pod` applies to the target, and the fabric has several.

  // The kind as scenario files and reports spell it.
  [[nodiscard]] FaultKind get_named_kind() const {
    return notice.count() != 0 ? FaultKind::kDrain : kind;
  }

  [[nodiscard]] bool is_in_core_tier() const {
    return target == FaultTarget::kCoreLink || target == FaultTarget::kCore;
  }

  bool operator==(const Fault&) const = default;
};

struct OutputConfig {
  // Share of the connections in writes.csv; 0: no file; unset: at most 10 million rows.
  std::optional<double> write_share;
  Picoseconds bin = std::chrono::microseconds{10};
  bool watches_all_nics = false;
  std::vector<NicId> watched_nics;  // Sorted.
  // `watch_links`: at most one is set. Only the targets and their coordinates count.
  std::uint32_t deepest_port_count = 0;
  std::vector<Fault> watched_targets;
  // Has no key, and is not saved. False for a control run and for a forecast's samples.
  bool finds_suspects = true;

  [[nodiscard]] bool watches_links() const {
    return deepest_port_count != 0 || !watched_targets.empty();
  }

  bool operator==(const OutputConfig&) const = default;

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(write_share, bin, watches_all_nics, watched_nics, deepest_port_count, watched_targets,
            finds_suspects);
  }
};

struct Scenario {
  std::uint64_t seed = 1;
  FabricConfig fabric;
  HardwareConfig hardware;
  transport::TransportConfig transport;
  JobConfig job;
  std::vector<TrafficBlock> traffic;
  std::vector<Fault> faults;
  OutputConfig output;
  // Not in scenario files. A control run has no `faults`, and is judged at the times of these.
  std::vector<Fault> control_faults;

  [[nodiscard]] bool has_graph_pattern() const {
    return std::ranges::count(traffic, TrafficPattern::kGraph, &TrafficBlock::pattern) != 0;
  }
  [[nodiscard]] bool is_control() const { return !control_faults.empty(); }
  [[nodiscard]] const std::vector<Fault>& get_judged_faults() const {
    return is_control() ? control_faults : faults;
  }

  bool operator==(const Scenario&) const = default;

  // The archive includes padding bytes: to identify a scenario, hash format_scenario's text.
  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(seed, fabric, hardware, transport, job, traffic, faults, output, control_faults);
  }
};

}  // namespace spray
