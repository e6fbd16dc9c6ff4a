#include "analysis/metrics/chain_recorder.hpp"

#include <algorithm>
#include <span>
#include <utility>

#include "analysis/metrics/added_delay.hpp"
#include "analysis/metrics/path_latency.hpp"
#include "sim/fabric/network.hpp"

namespace spray::metrics {
namespace {

bool is_slow_link_fault(const Fault& fault) {
  return fault.kind == FaultKind::kDegrade || fault.kind == FaultKind::kDelay;
}

// The part of a wait at a slow link that is due to `fault`. A queue or a trim would also take time
// at the nominal rate, so a degrade is charged the share of that rate which it removes.
Picoseconds compute_fault_share(Picoseconds wait, const Fault& fault, const Scenario& scenario) {
  if (fault.kind == FaultKind::kDelay) {
    return wait;
  }
  const LinkTier tier = fault.is_in_core_tier()  ? LinkTier::kCore
                        : is_on_one_spine(fault) ? LinkTier::kUplink
                                                 : LinkTier::kNic;
  const double remaining_share =
      static_cast<double>(fault.bits_per_second) /
      static_cast<double>(scenario.fabric.get_rate(tier).get_bits_per_second());
  return std::chrono::duration_cast<Picoseconds>(wait * std::max(0.0, 1 - remaining_share));
}

// The most that one link of `fault`, a delay or a degrade, adds to a packet's latency.
Picoseconds compute_max_link_delay(const Fault& fault, const Scenario& scenario) {
  if (fault.kind == FaultKind::kDelay) {
    return fault.extra_delay;
  }
  const double queue_size = scenario.fabric.port_buffer_size + scenario.transport.mtu + kHeaderSize;
  const Picoseconds queue_time{static_cast<std::int64_t>(
      queue_size / LinkRate{fault.bits_per_second}.get_bytes_per_picosecond())};
  return compute_fault_share(queue_time, fault, scenario);
}

}  // namespace

bool has_critical_path(const workload::TrafficPlan& plan) {
  return (plan.get_awaited_write_count() != 0 || plan.has_graphs()) && plan.records_nodes() &&
         plan.get_awaited_write_count() <= kMaxChainRecordCount;
}

ChainRecorder::ChainRecorder(const LeafContext& context, const fabric::Network& network)
    : context_(context),
      network_(&network),
      is_enabled_(has_critical_path(*context.plan)),
      fault_selector_(context) {}

void ChainRecorder::record_fault_delay(const transport::PacketHeader& header,
                                       const FaultDelay& delay, Picoseconds time) {
  if (const Arrival arrival{header.destination, header.source, time.count()};
      arrival != latest_arrival_) {
    latest_arrival_ = arrival;
    latest_delay_ = {};
  }
  latest_delay_ = std::max(latest_delay_, delay);
}

void ChainRecorder::record_final_packet(const transport::PacketHeader& header,
                                        transport::Member member, Picoseconds step_start,
                                        Picoseconds time) {
  if (!is_enabled_) {
    return;
  }
  if (std::ranges::any_of(fault_selector_.get_faults(step_start, time), [&](const Fault* fault) {
        return is_slow_link_fault(*fault) && fault->start <= time &&
               covers_connection(*fault, *context_.topology, header.source, header.destination);
      })) {
    packets_[make_packet_key(header, member.index)].final_time = time;
    if (const FaultDelay delay = find_route_delay(header, member.plane, step_start, time);
        delay.duration.count() != 0) {
      record_fault_delay(header, delay, time);
    }
  }
  if (latest_arrival_ == Arrival{header.destination, header.source, time.count()}) {
    FaultDelay& longest = fault_delays_[latest_arrival_];
    longest = std::max(longest, latest_delay_);
  }
}

void ChainRecorder::record_unplaced_packet(const transport::PacketHeader& header,
                                           transport::Member member, Picoseconds step_start,
                                           Picoseconds time) {
  if (!is_enabled_) {
    return;
  }
  const FaultDelay delay = find_route_delay(header, member.plane, step_start, time);
  if (delay.duration.count() == 0) {
    return;
  }
  // The queue of a fabric link is not the one that trims at the last hop.
  if ((member.marks & transport::PacketMarks::kTrimmedAtLastHop) != 0 &&
      get_covered_ports(context_.scenario->faults[delay.fault_index], *context_.topology,
                        header.destination) == 0) {
    return;
  }
  if (PacketCopies& copies = packets_[make_packet_key(header, member.index)];
      copies.unplaced_time == kNever) {
    copies.unplaced_time = time;
    copies.unplaced_delay = delay;
  }
}

FaultDelay ChainRecorder::find_route_delay(const transport::PacketHeader& header,
                                           std::uint32_t plane, Picoseconds step_start,
                                           Picoseconds time) {
  FaultDelay longest;
  for (const Fault* fault : fault_selector_.get_faults(step_start, time)) {
    if (!is_slow_link_fault(*fault) || fault->start > time) {
      continue;
    }
    if (const int link_count = count_route_links(*fault, header, plane); link_count != 0) {
      const Picoseconds duration = link_count * compute_max_link_delay(*fault, *context_.scenario);
      if (time - duration < fault->end) {
        longest = std::max(longest, {duration, fault_selector_.get_index(*fault)});
      }
    }
  }
  return longest;
}

int ChainRecorder::count_route_links(const Fault& fault, const transport::PacketHeader& header,
                                     std::uint32_t plane) const {
  const PathEnd source = make_path_end(*context_.topology, header.source);
  const PathEnd destination = make_path_end(*context_.topology, header.destination);
  const std::uint32_t spine =
      network_->has_entropy_labels
          ? network_->select_uplink(network_->hash_flow(header, header.label),
                                    context_.topology->get_location(header.source).leaf,
                                    header.destination, plane, {}, Picoseconds{0})
          : network_->label_format.get_spine(header.label);
  if (!covers_plane(fault, plane) || (is_on_one_spine(fault) && fault.spine != spine) ||
      (fault.is_in_core_tier() &&
       fault.core != network_->select_core(header, header.label, plane, spine, *source.pod,
                                           Picoseconds{0}))) {
    return 0;
  }
  return count_covered_links(fault, source, destination,
                             context_.topology->get_distance(header.source, header.destination));
}

void ChainRecorder::record_write(const WriteRecord& record) {
  if (is_enabled_ && record.outcome == WriteOutcome::kOk &&
      (record.ends_block ||
       context_.plan->get_config(record.traffic_block).has_internal_dependencies())) {
    records_.push_back({record.destination,
                        record.incoming_index,
                        record.post_time,
                        record.delivery_time,
                        record.completion_time,
                        {}});
  }
}

std::vector<ChainRecord> ChainRecorder::end_step() {
  for (const auto& [packet, copies] : packets_) {
    if (copies.final_time != kNever && copies.unplaced_time != kNever) {
      FaultDelay delay = copies.unplaced_delay;
      delay.duration =
          std::max(delay.duration, compute_fault_share(copies.final_time - copies.unplaced_time,
                                                       context_.scenario->faults[delay.fault_index],
                                                       *context_.scenario));
      FaultDelay& longest =
          fault_delays_[{packet.destination, packet.source, copies.final_time.count()}];
      longest = std::max(longest, delay);
    }
  }
  for (ChainRecord& record :
       fault_delays_.empty() ? std::span<ChainRecord>() : std::span(records_)) {
    const NicId source =
        context_.plan->get_incoming_write(0, record.destination, record.incoming_index).source;
    record.fault_delay =
        fault_delays_.get_value({record.destination, source, record.delivery_time.count()});
  }
  packets_ = {};
  fault_delays_ = {};
  std::ranges::sort(records_, {}, [](const ChainRecord& record) {
    return std::pair(record.destination, record.incoming_index);
  });
  return std::exchange(records_, std::vector<ChainRecord>());
}

}  // namespace spray::metrics
