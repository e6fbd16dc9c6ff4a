#include "sim/engine/estimate.hpp"

#include <algorithm>
#include <cmath>
#include <functional>
#include <tuple>
#include <vector>

#include "analysis/metrics/chain_recorder.hpp"
#include "analysis/metrics/write_rows.hpp"
#include "analysis/suspects/evidence_collector.hpp"
#include "analysis/suspects/log_join.hpp"
#include "analysis/verdicts/failure_period.hpp"
#include "scenario/block_dependencies.hpp"
#include "scenario/limits.hpp"
#include "sim/engine/flight_load.hpp"
#include "sim/engine/round.hpp"
#include "transport/path/link_directory.hpp"
#include "transport/recovery/sent_stripes.hpp"

namespace spray::engine {
namespace {

// A packet in one table, queue or outbox: with its share of a full stripe, and with its own stripe.
// The factors of these sizes are fitted: journal/memory-estimate.md.
constexpr double kMemberSize =
    sizeof(fabric::Packet) + 1.0 * sizeof(transport::Stripe) / transport::kMaxStripeSize;
constexpr double kLonePacketSize = sizeof(fabric::Packet) + sizeof(transport::Stripe);
// For each packet of FlightLoad::window, in the NICs' pools and in the leaf's tables.
constexpr double kNicBytesPerPacket =
    1.5 * sizeof(transport::SentStripe) / transport::kMaxStripeSize;
constexpr double kLeafBytesPerPacket = 1.7 * kMemberSize;
// Long writes fill the queues, and those of several peers do so within a round trip. With entropy
// labels their members take unrelated paths, and a fault splits their stripes.
constexpr double kLongQueueBytesPerPacket = 2.0 * kMemberSize;
constexpr double kPeerQueueBytesPerPacket = 1.3 * kMemberSize;
constexpr double kEntropyQueueBytesPerPacket = 5.5 * kMemberSize;
constexpr double kFaultQueueBytesPerPacket = 1.7 * kLonePacketSize;
constexpr double kMaxFaultQueuePacketsPerConnection = 2.0 / 3;
// For each further stripe of a fabric with few planes, or of a baseline: at its NIC, and queued.
constexpr double kNicBytesPerStripe = 1.1 * sizeof(transport::SentStripe);
constexpr double kQueueBytesPerStripe = 4.3 * sizeof(transport::Stripe);
// For each packet in flight with real bytes, which has its own stripe and an attachment. The
// buffers that hold those keep their peak size.
constexpr double kPayloadBytesPerPacket = 1.2 * (kLonePacketSize + sizeof(fabric::Attachment));
constexpr double kPayloadBytesPerPeakPacket = 0.7 * kPayloadBytesPerPacket;
// Real bytes are borrowed from the source, except those of a parity row's accumulator.
constexpr double kPayloadsPerParityRow = 1.1;
// For each further stripe that short writes add in a round trip, at both ends.
constexpr double kBytesPerShortStripe = 4.7 * kLonePacketSize + sizeof(transport::SentStripe);
// For each packet that a leaf sends and receives in HardwareConfig::get_max_round_trip_delay.
constexpr double kHardwareBytesPerPacket = 0.37 * kMemberSize;
// Beyond two round trips, they add to the other terms' packets and no longer overlap with them.
constexpr double kLongDelayBytesPerPacket = 2.7 * kMemberSize;
constexpr double kBytesPerBatch = 2.3 * sizeof(Batch);
// At a loss rate of 1: for each NIC, for each packet of a round trip, and more without a signal.
constexpr double kLossBurstBytesPerNic = 25'000;
constexpr double kLossBurstBytesPerPacket = 3.2 * (kLonePacketSize + sizeof(fabric::LossNotice));
constexpr double kUnsignalledBytesPerPacket = 0.46 * kLossBurstBytesPerPacket;
constexpr double kMaxBurstLossRate = 0.5;
constexpr int kBurstRoundTripCount = 10;
// Unavoidable losses split stripes for good. This grows with the square root of their rate.
constexpr double kSplitBytesPerPacket = 9.0 * kLonePacketSize;
constexpr double kMaxSplitLossRate = 0.2;
// The evidence for suspects.csv, whose samples are bounded.
constexpr double kEvidenceBytesPerLoss = 200.0;
constexpr double kMaxLeafEvidenceSize = 15 << 20;
constexpr double kMaxEvidenceSize = 60 << 20;
// A dead fabric link: its SenderExposure and its notice for each NIC of its leaf, the records of
// each packet that it destroys, and its entry and that of its leaf in a peer's LinkDirectory.
constexpr double kBytesPerDeadLinkAndNic = 335.0;
constexpr double kBytesPerDeadLinkLoss = 217.0;
constexpr double kDirectoryBytesPerLink = 3.75;
constexpr double kDirectoryBytesPerLeaf = 23.0;
// For each byte of the packet logs: during the run, and in the analysis that follows it.
constexpr double kBytesPerLoggedByte = 0.8;
constexpr double kAnalysisBytesPerLoggedByte = 2.5;
constexpr double kThreadedAnalysisBytesPerLoggedByte = 5.5;  // Each thread has its own heap.
constexpr double kLogGrowthPerLossRate = 8.0;  // Each retransmission is a stripe of its own.
constexpr double kThreadBytesPerPacket = 2.5 * kMemberSize;
constexpr double kBytesPerRow = 156.0;          // Of writes.csv: the record, then its text.
constexpr double kBytesPerWatchedBin = 48.0;    // Of throughput.csv, held for a step.
constexpr double kBytesPerIncastWrite = 450.0;  // Its record, and the copies that judge it.
// The records for P3 after a fault. Those for the pace include the replay at the step's end.
constexpr double kRecoveryBytesPerPacket = 0.06;
constexpr double kPaceBytesPerPacket = 1.0;
constexpr double kPaceBytesPerWrite = 96.0;
// With workers, the coordinator decodes and replays those while the workers keep their memory.
constexpr double kCoordinatorPaceBytesPerPacket = 10.0;
constexpr double kBytesPerLeafBin = 32.0;
constexpr double kBytesPerTotalBin = 200.0;  // The report keeps those of five steps.
// The results, and then their tree and text for summary.json.
constexpr double kBytesPerStep = 2500.0;
constexpr double kBytesPerCriticalPath = 1450.0;
constexpr double kBytesPerCriticalBlock = 1250.0;
constexpr double kBytesPerStepAndBlock = 50.0;
constexpr double kBytesPerFault = 2500.0;
// What the heap keeps of a control run's summary, which is written and then parsed.
constexpr double kControlSummaryShare = 0.2;
// What checkpoint images, messages and decoded batches add to the leaves of workers.
constexpr double kWorkerShare = 0.23;
constexpr double kBytesPerPort = 24.0;
// The first allocations of the pools, queues and buffers of a NIC and of a leaf.
constexpr std::uint64_t kNicBaseSize = 1800;
constexpr std::uint64_t kLeafBaseSize = 118 << 10;
constexpr std::uint64_t kThreadBaseSize = 3 << 19;  // Most heaps have a partly used huge page.
constexpr std::uint64_t kProcessBaseSize = 12 << 20;
constexpr std::uint64_t kModelBytesPerNic = 32;
constexpr std::uint64_t kModelBytesPerNicAndBlock = 60;  // The output has its own plan.

// The packets that the NICs of `leaf` send and receive in `duration`, at most.
double estimate_packet_count(const Model& model, std::uint32_t leaf, Picoseconds duration) {
  const FabricConfig& config = model.scenario.fabric;
  const double port_count = config.nic_ports == NicPorts::kAllPlanes ? config.plane_count : 1;
  const double line_rate_count =
      port_count * (1.0 + static_cast<double>(duration.count()) /
                              static_cast<double>(model.network.full_packet_duration.count()));
  const workload::TrafficPlan& plan = model.environment.plan;
  double packet_count = 0.0;
  for (const NicId& nic : model.topology.get_leaf_nics(leaf)) {
    packet_count += std::min(line_rate_count, plan.compute_outgoing_load({&nic, 1}).packet_count) +
                    std::min(line_rate_count, plan.compute_incoming_load({&nic, 1}).packet_count);
  }
  return packet_count;
}

double estimate_window_packet_count(const Model& model, std::uint32_t leaf) {
  return estimate_packet_count(model, leaf, get_window_duration(model.scenario.fabric));
}

// The writes of one block that a NIC posts within a round trip.
struct PostBurst {
  const TrafficBlock* block;
  double write_count;
  double mean_wire_size;
  double connection_count;

  // From the end of the predecessors, or from the step's start if there are none.
  [[nodiscard]] Picoseconds get_start() const { return block->start + block->compute.min; }
};

// Sorted by predecessors, and then by start.
std::vector<PostBurst> list_post_bursts(const Model& model, NicId nic) {
  const Scenario& scenario = model.scenario;
  const std::chrono::duration<double> round_trip = scenario.fabric.get_unloaded_round_trip();
  std::vector<PostBurst> bursts;
  for (const workload::TrafficPlan::Segment& segment : model.environment.plan.get_segments(nic)) {
    const TrafficBlock& block = scenario.traffic[segment.traffic_block];
    // Each row of a list has its own start.
    if (block.round_count > 1 || block.overlaps || block.pattern == TrafficPattern::kList ||
        segment.outgoing_end == segment.outgoing_begin) {
      continue;
    }
    const workload::TrafficLoad load =
        model.environment.plan.compute_load(segment, workload::EdgeDirection::kOutgoing);
    const auto total_count = static_cast<double>(load.write_count);
    const double count =
        block.window == 0 ? total_count : std::min<double>(total_count, block.window);
    const auto duration = block.jitter + block.compute.max - block.compute.min +
                          count * scenario.hardware.post_interval.max;
    bursts.push_back({&block, count / std::max(duration / round_trip, 1.0),
                      (load.payload_bytes + kHeaderSize * load.packet_count) / total_count,
                      static_cast<double>(load.connection_count)});
  }
  std::ranges::sort(bursts, {}, [](const PostBurst& burst) {
    return std::make_tuple(std::cref(burst.block->predecessors), burst.get_start());
  });
  return bursts;
}

// The most writes that `nic` has in flight: at most `flight_size` wire bytes, and `window_count`
// writes on each connection.
double count_writes_in_flight(const Model& model, NicId nic, double flight_size,
                              double window_count) {
  const Picoseconds round_trip = model.scenario.fabric.get_unloaded_round_trip();
  std::vector<PostBurst> bursts = list_post_bursts(model, nic);
  double max_count = 0.0;
  for (auto first = bursts.begin(); first != bursts.end();) {
    const auto last = std::find_if(first, bursts.end(), [&](const PostBurst& burst) {
      return burst.block->predecessors != first->block->predecessors ||
             burst.get_start() > first->get_start() + round_trip;
    });
    std::ranges::sort(first, last, {}, &PostBurst::mean_wire_size);
    double count = 0.0;
    double connection_count = 0.0;  // Blocks can share their connections.
    for (double remaining_size = flight_size; first != last; ++first) {
      const double burst_count =
          std::min({first->write_count, first->connection_count * window_count,
                    remaining_size / first->mean_wire_size});
      count += burst_count;
      remaining_size -= burst_count * first->mean_wire_size;
      connection_count = std::max(connection_count, first->connection_count);
    }
    max_count = std::max(max_count, std::min(count, connection_count * window_count));
  }
  const std::chrono::duration<double> post_interval = model.scenario.hardware.post_interval.max;
  return max_count / std::max(max_count * post_interval / round_trip, 1.0);
}

// Each write has a stripe of its own, however short it is. The other terms assume full stripes.
double estimate_short_stripe_size(const Model& model, std::uint32_t leaf) {
  const FabricConfig& config = model.scenario.fabric;
  const double port_count = config.nic_ports == NicPorts::kAllPlanes ? config.plane_count : 1;
  const double flight_size = port_count * config.link_rate.get_bytes_per_picosecond() *
                             static_cast<double>(config.get_unloaded_round_trip().count());
  const double full_packet_count = flight_size / (model.scenario.transport.mtu + kHeaderSize);
  const double full_stripe_count =
      full_packet_count / std::min<double>(port_count, transport::kMaxStripeSize);
  double stripe_count = 0.0;
  for (const NicId nic : model.topology.get_leaf_nics(leaf)) {
    // A connection's window counts packets, whatever their size.
    const double count =
        count_writes_in_flight(model, nic, flight_size, model.environment.profile.max_window);
    stripe_count += std::max(count - full_stripe_count, 0.0);
  }
  return kBytesPerShortStripe * stripe_count;
}

// The time in which `peak_rate` gives `integral`.
Picoseconds compute_loss_duration(double peak_rate, double integral) {
  return integral < peak_rate * static_cast<double>(kMaxRunTime.count())
             ? Picoseconds{static_cast<std::int64_t>(integral / peak_rate)}
             : kMaxRunTime;
}

// The share of a lasting loss's effects that one of `duration` has.
double compute_lasting_share(const Model& model, std::chrono::duration<double> duration) {
  return std::min(
      1.0, duration / (kBurstRoundTripCount * model.scenario.fabric.get_unloaded_round_trip()));
}

double estimate_split_bytes_per_packet(const Model& model) {
  const LossRates& rates = model.loss_rates;
  const Picoseconds duration = compute_loss_duration(rates.unavoidable, rates.unavoidable_integral);
  return kSplitBytesPerPacket * std::sqrt(std::min(rates.unavoidable, kMaxSplitLossRate)) *
         compute_lasting_share(model, duration);
}

// Of the packets that longer cables and the NICs' latency keep in flight.
double estimate_hardware_size(const Model& model, const FlightLoad& flight) {
  const std::chrono::duration<double> limit = 2 * model.scenario.fabric.get_unloaded_round_trip();
  const std::chrono::duration<double> delay = model.scenario.hardware.get_max_round_trip_delay();
  return kHardwareBytesPerPacket * flight.hardware.peak_sum +
         kLongDelayBytesPerPacket * (1 - limit / std::max(delay, limit)) *
             flight.hardware.concurrent;
}

// Of the packets in the switches' queues.
double estimate_queue_size(const Model& model, const FlightLoad& flight, bool has_several_peers) {
  double size = kLongQueueBytesPerPacket * flight.long_share;
  if (has_several_peers) {
    size +=
        kPeerQueueBytesPerPacket * flight.queued_share +
        (model.network.has_entropy_labels ? kEntropyQueueBytesPerPacket * flight.long_share : 0.0);
  }
  return size * flight.window.concurrent;
}

// Of the losses, queries and short stripes until the NICs have retired their routes.
double estimate_loss_burst_size(const Model& model, const FlightLoad& flight, double nic_count) {
  const double rate = std::min(model.loss_rates.mean, kMaxBurstLossRate);
  const double unsignalled_rate = std::min(model.loss_rates.unsignalled, kMaxBurstLossRate);
  return flight.exposed_share *
         (kLossBurstBytesPerNic * rate * nic_count +
          (kLossBurstBytesPerPacket * rate + kUnsignalledBytesPerPacket * unsignalled_rate) *
              flight.round_trip.peak_sum);
}

// Of the packets in flight, and of their records.
double estimate_flight_size(const Model& model, std::uint32_t leaf) {
  const std::span<const NicId> nics = model.topology.get_leaf_nics(leaf);
  const FlightLoad flight = estimate_flight_load(model, leaf);
  const auto nic_count = static_cast<double>(nics.size());
  const auto connection_count =
      static_cast<double>(model.environment.plan.compute_outgoing_load(nics).connection_count);
  const bool has_several_peers = connection_count > nic_count;
  const double further_stripe_share =
      1.0 / model.environment.profile.stripe_size - 1.0 / transport::kMaxStripeSize;
  double size =
      (kNicBytesPerPacket + estimate_split_bytes_per_packet(model)) * flight.window.peak_sum +
      kLeafBytesPerPacket * flight.window.concurrent + estimate_hardware_size(model, flight) +
      further_stripe_share *
          (kNicBytesPerStripe * flight.round_trip.peak_sum +
           kQueueBytesPerStripe * flight.queued_share * flight.window.concurrent) +
      estimate_queue_size(model, flight, has_several_peers) +
      estimate_loss_burst_size(model, flight, nic_count) +
      kBytesPerBatch * std::min<double>(model.topology.get_leaf_count(), connection_count);
  if (has_several_peers && !model.scenario.faults.empty()) {
    size +=
        kFaultQueueBytesPerPacket * flight.exposed_share * (1 + flight.long_share) *
        std::min(flight.window.concurrent, kMaxFaultQueuePacketsPerConnection * connection_count);
  }
  if (model.scenario.job.payload == PayloadMode::kBytes) {
    size += kPayloadBytesPerPacket * flight.round_trip.concurrent +
            kPayloadBytesPerPeakPacket * flight.round_trip.peak_sum +
            kPayloadsPerParityRow * flight.parity_row_count * model.scenario.transport.mtu;
  }
  return size;
}

// The planned packets of all steps that the NICs of `leaf` receive during lasting random losses.
double estimate_exposed_packet_count(const Model& model, std::uint32_t leaf) {
  const LossRates& rates = model.loss_rates;
  if (rates.weighted == 0.0) {
    return 0.0;
  }
  const double step_count =
      std::min<double>(rates.weighted_step_sum / rates.weighted, model.scenario.job.step_count);
  const Picoseconds duration = compute_loss_duration(rates.weighted, rates.weighted_integral);
  const auto step_duration = std::chrono::duration_cast<Picoseconds>(duration / step_count);
  const workload::TrafficPlan& plan = model.environment.plan;
  const std::span<const NicId> nics = model.topology.get_leaf_nics(leaf);
  const double run_packet_count =
      plan.compute_run_load(nics, workload::EdgeDirection::kOutgoing).packet_count +
      plan.compute_run_load(nics, workload::EdgeDirection::kIncoming).packet_count;
  // Each packet counts at its sender and at its receiver.
  return compute_lasting_share(model, duration) *
         std::min(step_count * estimate_packet_count(model, leaf, step_duration),
                  run_packet_count) /
         2;
}

double estimate_evidence_size(const Model& model, std::uint32_t leaf) {
  const double loss_count = model.loss_rates.weighted * estimate_exposed_packet_count(model, leaf);
  return std::min({kEvidenceBytesPerLoss * loss_count, kMaxLeafEvidenceSize,
                   kMaxEvidenceSize / model.topology.get_leaf_count()});
}

// A connection sends about one stripe before it learns the dead links of its two leaves.
double estimate_dead_link_size(const Model& model, std::uint32_t leaf) {
  const FabricConfig& config = model.scenario.fabric;
  const std::span<const NicId> nics = model.topology.get_leaf_nics(leaf);
  const double leaf_count = model.topology.get_leaf_count();
  const double link_count = model.loss_rates.dead_link_count / leaf_count;
  const double uplink_count = static_cast<double>(config.plane_count) * config.spine_count;
  if (link_count == 0 || nics.empty()) {
    return 0.0;
  }
  const workload::TrafficLoad load = model.environment.plan.compute_outgoing_load(nics);
  const auto nic_count = static_cast<double>(nics.size());
  const auto connection_count = static_cast<double>(load.connection_count);
  const double live_share = std::max(1 - link_count / uplink_count, 0.0);
  const double loss_count =
      (1 - live_share * live_share) *
      std::min(load.packet_count, connection_count * model.environment.profile.stripe_size);
  const double peer_leaf_count =
      leaf_count * (1 - std::exp(-connection_count / nic_count / leaf_count));
  // A leaf with one dead link needs no directory entry, and a NIC needs no credits for detours.
  const double directory_size =
      std::min(link_count / 2, 1.0) *
      (uplink_count + kDirectoryBytesPerLeaf * peer_leaf_count +
       kDirectoryBytesPerLink * std::min<double>(peer_leaf_count * link_count,
                                                 transport::LinkDirectory::kMaxRemoteLinkCount));
  return kBytesPerDeadLinkLoss * loss_count + kBytesPerDeadLinkAndNic * link_count * nic_count +
         directory_size * std::min(nic_count, connection_count);
}

// Of the writes that the P4 verdict keeps for a step.
double estimate_incast_size(const Model& model, std::uint32_t leaf) {
  const workload::TrafficPlan& plan = model.environment.plan;
  double receiver_write_count = 0.0;
  for (const NicId nic : model.topology.get_leaf_nics(leaf)) {
    const bool is_receiver = std::ranges::any_of(plan.get_segments(nic), [&](const auto& segment) {
      const TrafficBlock& block = plan.get_config(segment.traffic_block);
      return block.pattern == TrafficPattern::kIncast && block.receiver == nic;
    });
    receiver_write_count += is_receiver ? plan.get_incoming_count(nic) : 0;
  }
  return kBytesPerIncastWrite * receiver_write_count;
}

bool records_pace(const Model& model) {
  return metrics::has_complete_records(model.environment.plan) &&
         std::ranges::any_of(model.scenario.get_judged_faults(), [&](const Fault& fault) {
           return metrics::is_judged_failure(fault, model.scenario.fabric);
         });
}

// Of the records that the P3 verdict keeps for a step.
double estimate_failover_size(const Model& model, std::uint32_t leaf) {
  const std::vector<Fault>& faults = model.scenario.get_judged_faults();
  const workload::TrafficPlan& plan = model.environment.plan;
  const workload::TrafficLoad load = plan.compute_incoming_load(model.topology.get_leaf_nics(leaf));
  const auto write_count = static_cast<double>(load.write_count);
  return (faults.empty() ? 0.0 : kRecoveryBytesPerPacket * load.packet_count) +
         (records_pace(model)
              ? kPaceBytesPerPacket * load.packet_count + kPaceBytesPerWrite * write_count
              : 0.0);
}

// The output bins in which a NIC places a packet, if it receives `load` in `step_count` steps.
double estimate_bin_count(const Model& model, const workload::TrafficLoad& load,
                          std::uint32_t step_count) {
  const FabricConfig& config = model.scenario.fabric;
  const workload::TrafficPlan& plan = model.environment.plan;
  const double port_count = config.nic_ports == NicPorts::kAllPlanes ? config.plane_count : 1;
  const double oversubscription =
      std::max(1.0, config.nics_per_leaf / config.get_uplink_capacity());
  const auto busy_time =
      load.packet_count * oversubscription / port_count * model.network.full_packet_duration;
  // A write that waits for another may have a bin of its own.
  const auto gap_count =
      static_cast<double>(metrics::has_critical_path(plan) ? load.write_count : step_count);
  return std::min(load.packet_count, busy_time / model.scenario.output.bin + gap_count);
}

// Of one step.
double estimate_bin_count(const Model& model, NicId nic) {
  return estimate_bin_count(model, model.environment.plan.compute_incoming_load({&nic, 1}), 1);
}

double estimate_throughput_size(const Model& model, std::uint32_t leaf) {
  const OutputConfig& output = model.scenario.output;
  double watched_count = 0.0;
  double max_count = 0.0;
  for (const NicId nic : model.topology.get_leaf_nics(leaf)) {
    const double count = estimate_bin_count(model, nic);
    max_count = std::max(max_count, count);
    if (output.watches_all_nics || std::ranges::binary_search(output.watched_nics, nic)) {
      watched_count += count;
    }
  }
  return kBytesPerWatchedBin * watched_count + kBytesPerLeafBin * max_count;
}

struct WatchedPorts {
  double port_count = 0.0;
  double bin_count = 0.0;  // Of each, in one step.
};

WatchedPorts estimate_watched_ports(const Model& model, std::uint32_t leaf) {
  const Scenario& scenario = model.scenario;
  if (!scenario.output.watches_links()) {
    return {};
  }
  const workload::TrafficPlan& plan = model.environment.plan;
  double bin_count = 0.0;
  for (const NicId nic : model.topology.get_leaf_nics(leaf)) {
    std::uint32_t step_count = 0;
    for (const workload::TrafficPlan::Segment& segment : plan.get_segments(nic)) {
      step_count = std::max(step_count, plan.count_posting_steps(segment.traffic_block));
    }
    const workload::TrafficLoad load =
        plan.compute_run_load({&nic, 1}, workload::EdgeDirection::kIncoming);
    bin_count = std::max(bin_count, estimate_bin_count(model, load, step_count));
  }
  double port_count = 0.0;
  for (std::uint32_t plane = 0; plane < scenario.fabric.plane_count; ++plane) {
    for (const NicId nic : model.topology.get_leaf_nics(leaf)) {
      port_count += model.network.is_watched({fabric::Hop::kLeafToNic, plane, leaf, nic}) ? 1 : 0;
    }
    for (std::uint32_t spine = 0; spine < scenario.fabric.spine_count; ++spine) {
      port_count += model.network.is_watched(fabric::make_uplink(
                        model.topology, fabric::Hop::kLeafToSpine, plane, leaf, spine))
                        ? 2
                        : 0;
    }
    for (std::uint32_t port = 0; port < model.topology.count_core_ports(leaf); ++port) {
      port_count += model.network.is_watched(
                        fabric::make_core_link(model.topology, fabric::Hop::kSpineToCore, plane,
                                               model.topology.get_core_link(leaf, port)))
                        ? 2
                        : 0;
    }
  }
  return {port_count, bin_count};
}

// Of the series for links.csv, which are kept for the whole run.
double estimate_port_series_size(const Model& model, std::uint32_t leaf) {
  const Scenario& scenario = model.scenario;
  const auto [port_count, bin_count] = estimate_watched_ports(model, leaf);
  // The vectors grow by doubling. Named ports all become rows, too.
  const double sample_size = 1.5 * sizeof(fabric::PortSample) +
                             (scenario.output.watched_targets.empty() ? 0 : kBytesPerWatchedBin);
  return port_count * (sizeof(fabric::PortSeries) + sample_size * bin_count);
}

// A critical path has an entry for each block of a chain of `after` keys.
double estimate_critical_path_size(std::span<const TrafficBlock> blocks) {
  std::vector<std::uint32_t> chain_lengths(blocks.size(), 1);
  for (const std::uint32_t index : sort_blocks_topologically(blocks)) {
    for (const std::uint32_t predecessor : blocks[index].predecessors) {
      chain_lengths[index] = std::max(chain_lengths[index], chain_lengths[predecessor] + 1);
    }
  }
  return kBytesPerCriticalPath + kBytesPerCriticalBlock * std::ranges::max(chain_lengths);
}

double estimate_packet_log_size(const Model& model) {
  const double planned_size =
      suspects::estimate_complete_log_size(model.scenario, model.environment.plan);
  return std::min(planned_size * (1 + kLogGrowthPerLossRate * model.loss_rates.weighted),
                  suspects::kPlannedLogSize);
}

// Of the results of the steps and the faults.
double estimate_summary_size(const Model& model) {
  const Scenario& scenario = model.scenario;
  const double step_size = kBytesPerStep +
                           kBytesPerStepAndBlock * static_cast<double>(scenario.traffic.size()) +
                           (metrics::has_critical_path(model.environment.plan)
                                ? estimate_critical_path_size(scenario.traffic)
                                : 0.0);
  return step_size * scenario.job.step_count +
         kBytesPerFault * static_cast<double>(scenario.faults.size());
}

// Of what the process that writes the output keeps until the run's end.
double estimate_result_size(const Model& model) {
  const Scenario& scenario = model.scenario;
  double bin_count = 0.0;
  for (NicId nic = 0; nic < scenario.fabric.get_nic_count(); ++nic) {
    bin_count = std::max(bin_count, estimate_bin_count(model, nic));
  }
  return estimate_summary_size(model) + kBytesPerTotalBin * bin_count;
}

std::uint64_t sum_leaf_memory_sizes(const Model& model) {
  std::uint64_t size = 0;
  for (std::uint32_t leaf = 0; leaf < model.topology.get_leaf_count(); ++leaf) {
    size += estimate_leaf_memory_size(model, leaf);
  }
  return size;
}

}  // namespace

double estimate_leaf_load(const Model& model, std::uint32_t leaf) {
  const std::span<const NicId> nics = model.topology.get_leaf_nics(leaf);
  const workload::TrafficPlan& plan = model.environment.plan;
  return plan.compute_outgoing_load(nics).packet_count +
         plan.compute_incoming_load(nics).packet_count;
}

double estimate_link_row_count(const Model& model) {
  double row_count = 0.0;
  double max_bin_count = 0.0;
  for (std::uint32_t leaf = 0; leaf < model.topology.get_leaf_count(); ++leaf) {
    const auto [port_count, bin_count] = estimate_watched_ports(model, leaf);
    row_count += port_count * bin_count;
    max_bin_count = std::max(max_bin_count, bin_count);
  }
  if (const std::uint32_t port_count = model.scenario.output.deepest_port_count; port_count != 0) {
    row_count = std::min(row_count, port_count * max_bin_count);
  }
  return row_count * model.scenario.job.step_count;
}

std::uint64_t estimate_leaf_memory_size(const Model& model, std::uint32_t leaf) {
  const FabricConfig& config = model.scenario.fabric;
  const double port_count = 2.0 * config.plane_count * (config.nics_per_leaf + config.spine_count);
  const workload::TrafficPlan& plan = model.environment.plan;
  const double row_count =
      static_cast<double>(
          plan.compute_incoming_load(model.topology.get_leaf_nics(leaf)).write_count) *
      metrics::compute_write_share(model.scenario, plan);
  // The vector of records grows by doubling.
  const std::uint64_t chain_size = metrics::has_critical_path(plan)
                                       ? plan.get_awaited_write_count() * 3 / 2 *
                                             sizeof(metrics::ChainRecord) /
                                             model.topology.get_leaf_count()
                                       : 0;
  return kLeafBaseSize + kNicBaseSize * model.topology.get_leaf_nics(leaf).size() + chain_size +
         static_cast<std::uint64_t>(kBytesPerRow * row_count) +
         nic::estimate_memory_size(model.environment, model.topology.get_leaf_nics(leaf)) +
         static_cast<std::uint64_t>(
             kBytesPerPort * port_count + estimate_incast_size(model, leaf) +
             estimate_failover_size(model, leaf) + estimate_short_stripe_size(model, leaf) +
             estimate_dead_link_size(model, leaf) + estimate_evidence_size(model, leaf) +
             estimate_flight_size(model, leaf) + estimate_throughput_size(model, leaf) +
             estimate_port_series_size(model, leaf));
}

std::uint64_t estimate_model_memory_size(const Model& model) {
  std::uint64_t row_count = 0;
  for (const TrafficBlock& block : model.scenario.traffic) {
    row_count += block.listed_writes.size();
  }
  std::uint64_t graph_size = 0;
  for (std::uint32_t index = 0; index < model.scenario.traffic.size(); ++index) {
    // The writer of the outputs has a plan of its own.
    if (const workload::GraphLayout* layout = model.environment.plan.find_graph_layout(index)) {
      graph_size +=
          layout->get_graph().compute_memory_size() + 2 * layout->compute_memory_size() +
          metrics::estimate_graph_bounds_size(*layout, model.scenario.faults.empty() ? 1 : 2);
    }
  }
  return kProcessBaseSize + graph_size +
         2 * row_count * (sizeof(ListedWrite) + sizeof(workload::PeerEdge)) +
         model.scenario.fabric.get_nic_count() *
             (kModelBytesPerNic + kModelBytesPerNicAndBlock * model.scenario.traffic.size());
}

std::uint64_t estimate_thread_memory_size(const Model& model) {
  return kThreadBaseSize +
         static_cast<std::uint64_t>(kThreadBytesPerPacket * estimate_window_packet_count(model, 0));
}

std::uint64_t estimate_control_memory_size(const Model& model) {
  return static_cast<std::uint64_t>(kControlSummaryShare * estimate_summary_size(model));
}

std::uint64_t estimate_memory_size(const Model& model, std::uint32_t thread_count) {
  const std::uint32_t leaf_count = model.topology.get_leaf_count();
  const std::uint64_t model_size = estimate_model_memory_size(model);
  thread_count = std::min(thread_count, leaf_count);
  const std::uint64_t engine_size =
      thread_count * estimate_thread_memory_size(model) + sum_leaf_memory_sizes(model);
  // The logs are analyzed before the results become text. That reuses the engine's memory only if
  // the same thread has allocated it.
  const double log_size = estimate_packet_log_size(model);
  const auto output_size = static_cast<std::uint64_t>(
      std::max(estimate_result_size(model), kBytesPerLoggedByte * log_size));
  const std::uint64_t analysis_size =
      thread_count > 1
          ? engine_size + static_cast<std::uint64_t>(kThreadedAnalysisBytesPerLoggedByte * log_size)
          : static_cast<std::uint64_t>(kAnalysisBytesPerLoggedByte * log_size);
  return model_size + std::max(engine_size + output_size, analysis_size);
}

std::uint64_t estimate_workers_memory_size(const Model& model, std::uint32_t worker_count) {
  // The coordinator analyzes the logs on several threads.
  const std::uint64_t size = estimate_memory_size(model, std::max(worker_count, 2U));
  const double pace_size = records_pace(model) ? kCoordinatorPaceBytesPerPacket *
                                                     model.environment.plan.get_packet_count()
                                               : 0.0;
  return size + worker_count * estimate_model_memory_size(model) +
         static_cast<std::uint64_t>(
             pace_size + kWorkerShare * static_cast<double>(sum_leaf_memory_sizes(model)));
}

}  // namespace spray::engine
