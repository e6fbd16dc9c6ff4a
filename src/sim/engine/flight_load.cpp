#include "sim/engine/flight_load.hpp"

#include <algorithm>
#include <bit>
#include <chrono>
#include <cmath>

#include "transport/parity/parity_code.hpp"

namespace spray::engine {
namespace {

using Seconds = std::chrono::duration<double>;

// A NIC's packets stay in the tables of the leaves for at least this part of a round trip.
constexpr double kMinActiveRoundTripCount = 0.7;
// The writes that end within so many round trips of a NIC's last have parity at once. Equal writes
// end in turn, unless jitter or losses disturb the order. Of drawn ones, the short end early.
constexpr double kOrderedTailRoundTripCount = 2.4;
constexpr double kDisturbedTailRoundTripCount = 5.3;
constexpr double kMinDisturbingLossRate = 0.004;
constexpr double kDrawnTailRoundTripCount = 1.4;
// As in Sender::count_parity_rows: the packets for each row with one peer, and with several.
constexpr double kMinPacketsPerParityRow = 16.0;
constexpr double kMaxPacketsPerParityRow = 100.0;
// A NIC that has confirmed a loss sends the most rows, also for a write below a full stripe. These
// shares of the writes have them if a plane's packets are lost for that many round trips.
constexpr double kLossyLongWriteShare = 0.3;
constexpr double kLossyShortWriteShare = 0.12;
constexpr double kLossyRoundTripCount = 8.0;

// The share of the writes of `block` that are larger than `size`.
double compute_larger_share(const TrafficBlock& block, double size) {
  const auto min_size = static_cast<double>(block.min_size);
  const auto max_size = static_cast<double>(block.max_size);
  return size < min_size    ? 1.0
         : size >= max_size ? 0.0
                            : std::log(max_size / size) / std::log(max_size / min_size);
}

// The writes of one NIC in one step.
struct NicWrites {
  workload::TrafficLoad load;
  Seconds duration;                  // At its line rate.
  double active_packet_count = 0.0;  // Weighted by the share of their jitter in which it sends.
  double long_write_count = 0.0;     // Those that fill a stripe.
  bool has_drawn_sizes = false;
  bool has_jitter = false;
};

NicWrites sum_nic_writes(const Model& model, NicId nic) {
  const FabricConfig& config = model.scenario.fabric;
  const workload::TrafficPlan& plan = model.environment.plan;
  const workload::TrafficLoad load = plan.compute_outgoing_load({&nic, 1});
  const double rate = std::popcount(model.topology.get_location(nic).plane_mask) *
                      config.link_rate.get_bytes_per_picosecond();
  NicWrites writes{load, std::chrono::duration<double, std::pico>(
                             (load.payload_bytes + kHeaderSize * load.packet_count) / rate)};
  const Seconds active_duration = std::max<Seconds>(
      writes.duration, kMinActiveRoundTripCount * config.get_unloaded_round_trip());
  const double short_size = (transport::kMaxStripeSize - 1.0) * model.scenario.transport.mtu;
  for (const workload::TrafficPlan::Segment& segment : plan.get_segments(nic)) {
    const TrafficBlock& block = plan.get_config(segment.traffic_block);
    const workload::TrafficLoad part =
        plan.compute_load(segment, workload::EdgeDirection::kOutgoing);
    const auto write_count = static_cast<double>(part.write_count);
    writes.has_jitter |= block.jitter != Picoseconds{0};
    writes.active_packet_count +=
        part.packet_count * (active_duration / std::max<Seconds>(block.jitter, active_duration));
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
  const double row_count =
      std::lerp(kLossyShortWriteShare * loss_weight,
                std::lerp(min_row_count, max_row_count, kLossyLongWriteShare * loss_weight),
                writes.long_write_count / static_cast<double>(load.write_count));
  return std::min<double>(write_count * row_count, transport::kParityAccumulatorCount);
}

}  // namespace

FlightLoad estimate_flight_load(const Model& model, std::uint32_t leaf) {
  const FabricConfig& config = model.scenario.fabric;
  const std::span<const NicId> nics = model.topology.get_leaf_nics(leaf);
  const Seconds round_trip = config.get_unloaded_round_trip();
  FlightLoad flight;
  double packet_count = 0.0;
  double active_count = 0.0;
  double queued_count = 0.0;
  for (const NicId nic : nics) {
    const NicWrites writes = sum_nic_writes(model, nic);
    if (writes.load.packet_count == 0.0) {
      continue;
    }
    packet_count += writes.load.packet_count;
    active_count += writes.active_packet_count;
    queued_count += writes.load.packet_count * std::min(1.0, writes.duration / round_trip);
    flight.packet_count += writes.load.packet_count * std::min(1.0, round_trip / writes.duration);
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
  flight.active_share = std::min(1.0, share + std::sqrt(share * (1 - share) / host_count) / 2);
  flight.queued_share = queued_count / packet_count;
  flight.packet_count *= flight.active_share;
  flight.parity_row_count *= flight.active_share;
  return flight;
}

}  // namespace spray::engine
