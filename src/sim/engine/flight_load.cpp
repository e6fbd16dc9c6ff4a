#include "sim/engine/flight_load.hpp"

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>

#include "sim/engine/round.hpp"
#include "transport/parity/parity_code.hpp"

namespace spray::engine {
namespace {

using Seconds = std::chrono::duration<double>;

// A NIC's packets stay in the tables of the leaves for at least this part of a round trip.
constexpr double kMinActiveRoundTripCount = 0.7;
// Short writes among drawn ones end before the peak.
constexpr double kDrawnActiveShare = 0.8;
// Of a ring's rounds: those that a typical host posts at once after any jitter.
constexpr double kMaxBurstRoundShare = 0.25;
// The queues reach their full depth in this many round trips.
constexpr double kLongRoundTripCount = 10.0;
// Each stores a whole packet, which takes longer than its delay with a large MTU.
constexpr double kForwardingLinkCount = 4.0;
// The writes that end within so many round trips of a NIC's last have parity at once. Equal writes
// end in turn, unless jitter or losses disturb the order. Of drawn ones, the short end early.
constexpr double kOrderedTailRoundTripCount = 2.4;
constexpr double kDisturbedTailRoundTripCount = 5.3;
constexpr double kMinDisturbingLossRate = 0.004;
constexpr double kDrawnTailRoundTripCount = 1.4;
// As in Sender::count_parity_rows: the packets for each row with one peer, and with several.
constexpr double kMinPacketsPerParityRow = 16.0;
constexpr double kMaxPacketsPerParityRow = 100.0;
// A NIC that has confirmed a loss sends the most rows, also for a write below a full stripe. This
// share of the long writes has them if a plane's packets are lost for that many round trips.
constexpr double kLossyLongWriteShare = 0.3;
constexpr double kLossyRoundTripCount = 8.0;
// A block whose rows are lost keeps its accumulators after its write: for each NIC at a rate of 1.
constexpr double kStrandedRowCount = 0.4;

// The share of the writes of `block` that are larger than `size`.
double compute_larger_share(const TrafficBlock& block, double size) {
  const auto min_size = static_cast<double>(block.min_size);
  const auto max_size = static_cast<double>(block.max_size);
  return size < min_size    ? 1.0
         : size >= max_size ? 0.0
                            : std::log(max_size / size) / std::log(max_size / min_size);
}

// The writes of one NIC in one direction that can be in flight together.
struct NicWrites {
  workload::TrafficLoad load;        // One round of each ring, and one window of each block.
  Seconds duration{0};               // Of `load`, at the NIC's line rate.
  double burst_packet_count = 0.0;   // With the rounds that a late host posts at once.
  double active_packet_count = 0.0;  // Weighted by the share of their jitter in which it sends.
  double exposed_packet_count = 0.0;
  double long_write_count = 0.0;  // Those that fill a stripe.
  bool has_drawn_sizes = false;
  bool has_jitter = false;
};

Seconds compute_transmit_time(const Model& model, NicId nic, const workload::TrafficLoad& load) {
  const double rate = std::popcount(model.topology.get_location(nic).plane_mask) *
                      model.scenario.fabric.link_rate.get_bytes_per_picosecond();
  return std::chrono::duration<double, std::pico>(
      (load.payload_bytes + kHeaderSize * load.packet_count) / rate);
}

workload::TrafficLoad compute_round_load(const Model& model,
                                         const workload::TrafficPlan::Segment& segment,
                                         workload::EdgeDirection direction) {
  const TrafficBlock& block = model.scenario.traffic[segment.traffic_block];
  workload::TrafficLoad load = model.environment.plan.compute_load(segment, direction);
  const std::uint64_t write_count =
      std::min<std::uint64_t>((load.write_count + block.round_count - 1) / block.round_count,
                              block.window == 0 ? UINT32_MAX : block.window);
  const double share =
      static_cast<double>(write_count) / std::max(static_cast<double>(load.write_count), 1.0);
  return {write_count, load.connection_count, share * load.payload_bytes,
          share * load.packet_count};
}

// The share of the NICs whose writes of `block`, which take `duration` at their line rate, are not
// complete when the first fault starts. 1 if their end is not that easy to predict.
double compute_exposed_share(const Model& model, std::uint32_t block_index, Seconds duration) {
  const Scenario& scenario = model.scenario;
  const TrafficBlock& block = scenario.traffic[block_index];
  const FabricConfig& config = scenario.fabric;
  if (scenario.job.step_count > 1 || scenario.traffic.size() > 1 || config.has_pods() ||
      model.environment.plan.is_in_dependency_chain(block_index) || block.skew != 0.0 ||
      block.pattern == TrafficPattern::kIncast || block.pattern == TrafficPattern::kList) {
    return 1.0;
  }
  const Seconds end =
      scenario.job.start_time + block.start + block.compute.max + block.jitter +
      duration * std::max(1.0, config.nics_per_leaf / config.get_uplink_capacity()) +
      config.get_unloaded_round_trip();
  return std::clamp((end - model.loss_rates.first_fault_time) /
                        std::max<Seconds>(block.jitter, config.get_unloaded_round_trip()),
                    0.0, 1.0);
}

NicWrites sum_nic_writes(const Model& model, NicId nic, workload::EdgeDirection direction) {
  const workload::TrafficPlan& plan = model.environment.plan;
  NicWrites writes;
  for (const workload::TrafficPlan::Segment& segment : plan.get_segments(nic)) {
    writes.load += compute_round_load(model, segment, direction);
  }
  writes.duration = compute_transmit_time(model, nic, writes.load);
  const Seconds round_trip = model.scenario.fabric.get_unloaded_round_trip();
  const Seconds active_duration = std::max(writes.duration, kMinActiveRoundTripCount * round_trip);
  const double short_size = (transport::kMaxStripeSize - 1.0) * model.scenario.transport.mtu;
  for (const workload::TrafficPlan::Segment& segment : plan.get_segments(nic)) {
    const TrafficBlock& block = plan.get_config(segment.traffic_block);
    const workload::TrafficLoad part = compute_round_load(model, segment, direction);
    const auto write_count = static_cast<double>(part.write_count);
    // The earlier hosts of a ring run ahead, by up to one round for each host before a late one.
    const Seconds round_duration = writes.duration + round_trip / 2;
    const double round_count = std::min(1 + block.jitter / round_duration / 2,
                                        std::max(kMaxBurstRoundShare * block.round_count, 1.0));
    writes.has_jitter |= block.jitter != Picoseconds{0};
    writes.burst_packet_count += part.packet_count * round_count;
    const Seconds block_duration =
        block.round_count > 1 ? block.round_count * round_duration : active_duration;
    writes.active_packet_count +=
        part.packet_count * (block.min_size != block.max_size ? kDrawnActiveShare : 1.0) *
        (block_duration / std::max<Seconds>(block.jitter, block_duration));
    writes.exposed_packet_count +=
        part.packet_count * compute_exposed_share(model, segment.traffic_block, writes.duration);
    if (block.min_size != block.max_size) {
      writes.has_drawn_sizes = true;
      writes.long_write_count += write_count * compute_larger_share(block, short_size);
    } else if (part.payload_bytes > short_size * write_count) {
      writes.long_write_count += write_count;
    }
  }
  return writes;
}

// Requires at least one packet.
double estimate_parity_row_count(const Model& model, const NicWrites& writes) {
  const workload::TrafficLoad& load = writes.load;
  const Seconds round_trip = model.environment.profile.round_trip;
  const bool is_disturbed = writes.has_jitter || model.loss_rates.mean >= kMinDisturbingLossRate;
  const Seconds tail_duration = round_trip * (writes.has_drawn_sizes ? kDrawnTailRoundTripCount
                                              : is_disturbed         ? kDisturbedTailRoundTripCount
                                                                     : kOrderedTailRoundTripCount);
  const double write_count = std::max(1.0, static_cast<double>(load.connection_count) *
                                               std::min(1.0, tail_duration / writes.duration));
  const double packet_count = load.packet_count / static_cast<double>(load.write_count);
  const double max_row_count = std::min<double>(std::ceil(packet_count / kMinPacketsPerParityRow),
                                                transport::kMaxParityRowCount);
  const double min_row_count =
      load.connection_count == 1
          ? max_row_count
          : std::min(std::max(std::floor(packet_count / kMaxPacketsPerParityRow), 1.0),
                     max_row_count);
  const double loss_weight =
      std::min(1.0, writes.duration / (kLossyRoundTripCount * round_trip)) *
      std::min(1.0, model.loss_rates.mean * model.scenario.fabric.plane_count);
  // As in Sender::open_parity_block, a short write has a row only in its share of the tail.
  const double short_row_count =
      std::min(packet_count, transport::kMaxStripeSize / 2.0) / kMinPacketsPerParityRow;
  const double row_count =
      std::lerp(short_row_count * loss_weight,
                std::lerp(min_row_count, max_row_count, kLossyLongWriteShare * loss_weight),
                writes.long_write_count / static_cast<double>(load.write_count));
  return std::min<double>(write_count * row_count, transport::kParityAccumulatorCount);
}

double count_busy_ports(const Model& model, NicId nic, const NicWrites& writes) {
  const FabricConfig& config = model.scenario.fabric;
  const double port_count = std::popcount(model.topology.get_location(nic).plane_mask);
  const transport::PathSelection selection = model.scenario.transport.path_selection;
  if (selection == transport::PathSelection::kEcmp ||
      selection == transport::PathSelection::kSinglePath) {
    return std::min(port_count, static_cast<double>(writes.load.connection_count) *
                                    model.scenario.transport.queue_pair_count);
  }
  // The uplinks limit only the part of the traffic that leaves the leaf.
  return port_count * std::sqrt(std::min(1.0, config.get_uplink_capacity() / config.nics_per_leaf));
}

double count_line_rate_packets(const Model& model, NicId nic, const NicWrites& writes,
                               Picoseconds duration) {
  return count_busy_ports(model, nic, writes) *
         (kForwardingLinkCount + Seconds(duration) / model.network.full_packet_duration);
}

// If the first ACK takes far longer than the configured round trip, the packets that precede it are
// retransmitted meanwhile, at growing intervals.
NicWrites add_spurious_packets(const Model& model, NicId nic, NicWrites writes) {
  const Picoseconds round_trip = model.scenario.fabric.get_unloaded_round_trip();
  const double copy_count =
      std::sqrt(Seconds(model.scenario.hardware.get_max_round_trip_delay()) / (2 * round_trip));
  const double first_count = 2 * count_line_rate_packets(model, nic, writes, round_trip);
  for (double* const count : {&writes.burst_packet_count, &writes.load.packet_count}) {
    *count = std::max(*count, copy_count * std::min(*count, first_count));
  }
  return writes;
}

// Adds the packets of `writes` that cross the ports of `nic` in `duration`.
void add_packets(const Model& model, NicId nic, const NicWrites& writes, Picoseconds duration,
                 PacketCounts& counts) {
  const double line_rate_count = count_line_rate_packets(model, nic, writes, duration);
  counts.peak_sum += std::min(line_rate_count, writes.burst_packet_count);
  counts.concurrent += std::min(line_rate_count, writes.load.packet_count);
}

}  // namespace

FlightLoad estimate_flight_load(const Model& model, std::uint32_t leaf) {
  const FabricConfig& config = model.scenario.fabric;
  const std::span<const NicId> nics = model.topology.get_leaf_nics(leaf);
  const Picoseconds round_trip = config.get_unloaded_round_trip();
  const Picoseconds hardware_delay = model.scenario.hardware.get_max_round_trip_delay();
  FlightLoad flight;
  double packet_count = 0.0;
  double active_count = 0.0;
  for (const NicId nic : nics) {
    const NicWrites writes = sum_nic_writes(model, nic, workload::EdgeDirection::kOutgoing);
    for (const NicWrites& part :
         {writes, sum_nic_writes(model, nic, workload::EdgeDirection::kIncoming)}) {
      add_packets(model, nic, part, get_window_duration(config), flight.window);
      if (hardware_delay != Picoseconds{0}) {
        add_packets(model, nic, add_spurious_packets(model, nic, part), hardware_delay,
                    flight.hardware);
      }
    }
    if (writes.load.packet_count == 0.0) {
      continue;
    }
    add_packets(model, nic, writes, round_trip, flight.round_trip);
    packet_count += writes.load.packet_count;
    active_count += writes.active_packet_count;
    flight.queued_share += writes.load.packet_count * std::min(1.0, writes.duration / round_trip);
    flight.long_share += writes.load.packet_count *
                         std::min(1.0, writes.duration / (kLongRoundTripCount * round_trip));
    flight.exposed_share += writes.exposed_packet_count;
    if (model.environment.profile.sends_parity) {
      flight.parity_row_count += estimate_parity_row_count(model, writes);
    }
  }
  if (packet_count == 0.0) {
    return flight;
  }
  // Each host has one draw of the jitter, so the peak is half a deviation above the mean.
  const double share = std::min(active_count / packet_count, 1.0);
  const double host_count = std::max(static_cast<double>(nics.size()) / config.nics_per_host, 1.0);
  const double active_share =
      std::min(1.0, share + std::sqrt(share * (1 - share) / host_count) / 2);
  flight.queued_share /= packet_count;
  flight.exposed_share /= packet_count;
  flight.long_share /= packet_count;
  for (double* const count : {&flight.window.concurrent, &flight.round_trip.concurrent,
                              &flight.hardware.concurrent, &flight.parity_row_count}) {
    *count *= active_share;
  }
  if (flight.parity_row_count != 0.0) {
    flight.parity_row_count += kStrandedRowCount * std::min(model.loss_rates.mean, 1.0) *
                               flight.exposed_share * static_cast<double>(nics.size());
  }
  return flight;
}

}  // namespace spray::engine
