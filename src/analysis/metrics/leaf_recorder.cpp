#include "analysis/metrics/leaf_recorder.hpp"

#include <algorithm>
#include <utility>

#include "analysis/metrics/counter_fields.hpp"
#include "base/hash.hpp"
#include "sim/fabric/network.hpp"

namespace spray::metrics {
namespace {

void add_write(WriteTotals& totals, const WriteRecord& record, Picoseconds step_start) {
  ++totals.outcome_counts.at(static_cast<std::size_t>(record.outcome));
  if (record.completion_time != kNever) {
    totals.slowest_time = std::max(totals.slowest_time, record.completion_time - step_start);
  }
  if (record.first_placement_time != kNever) {
    totals.max_first_wait =
        std::max(totals.max_first_wait, record.first_placement_time - record.post_time);
  }
  if (record.max_gap != kNever) {
    totals.max_gap = std::max(totals.max_gap, record.max_gap);
  }
  if (record.outcome == WriteOutcome::kOk) {
    totals.ok_size += record.size;
    totals.completion_times.add_value(record.completion_time - record.post_time);
  }
}

}  // namespace

LeafRecorder::LeafRecorder(const Scenario& scenario, const fabric::Network& network,
                           const workload::TrafficPlan& plan,
                           const PropagatedBoundsCache& bounds_cache, std::uint32_t leaf)
    : context_{&scenario, &network.topology, &plan, leaf, &network.judged_fault_times},
      bounds_cache_(&bounds_cache),
      sampler_(scenario, plan),
      fault_selector_(context_),
      progress_(context_.get_nics().size()),
      endpoints_(progress_.size()),
      chains_(context_, network),
      throughput_(context_),
      transfers_(context_),
      failover_(context_, bounds_cache.get_outgoing_sizes()),
      incasts_(context_),
      evidence_(context_) {}

void LeafRecorder::begin_step(std::uint32_t step, Picoseconds start_time) {
  chunk_.step = step;
  chunk_.start_time = start_time;
  failover_.begin_step(start_time);
  for (std::size_t index = 0; index < progress_.size(); ++index) {
    progress_[index].is_incast_receiver = incasts_.is_receiver(context_.get_nics()[index]) ? 1 : 0;
  }
}

ResultChunk LeafRecorder::end_step(Picoseconds next_start_time) {
  chunk_.leaf_count = 1;
  IdealBounds bounds = compute_leaf_ideal(
      context_,
      *bounds_cache_->get_bounds(context_, {chunk_.step, chunk_.start_time, next_start_time}),
      std::exchange(first_posts_, {}));
  chunk_.block_ideals = std::move(bounds.blocks);
  chunk_.chain_ideals = std::move(bounds.chains);
  chunk_.fault_delays = std::move(bounds.fault_delays);
  chunk_.ideal = bounds.with_faults;
  chunk_.fault_free_ideal = bounds.fault_free;
  attach_evidence(chunk_.totals.longest_writes);
  attach_evidence(chunk_.totals.last_writes);
  losses_ = {};
  chunk_.totals.evidence = evidence_.end_step(next_start_time);
  transfers_.end_step(chunk_.transfer_times);
  incasts_.add_transfer_times(chunk_.transfer_times);
  incasts_.end_step(chunk_.totals);

  LeafRows rows{context_.leaf,
                sampled_writes_.get_row_count(),
                sampled_writes_.format_rows(),
                {},
                chains_.end_step(),
                {}};
  rows.ranks = std::exchange(ranks_, {});
  sampled_writes_ = WriteRowBuffer();
  for (std::uint32_t nic_index = 0; nic_index < progress_.size(); ++nic_index) {
    const NicProgress progress = std::exchange(progress_[nic_index], {});
    failover_.close_slot(nic_index, progress.placed_size);
    throughput_.end_step(nic_index, next_start_time, progress.placed_size, chunk_, rows);
    if (progress.placed_size != 0) {
      chunk_.placed_size += progress.placed_size;
      ++chunk_.receiver_count;
      const ReceiverLoad load{chunk_.step, context_.get_nics()[nic_index], progress.placed_size,
                              progress.trimmed_count,
                              progress.last_placement_time - chunk_.start_time};
      insert_top_element(chunk_.busiest_receivers, load, kBusiestReceiverCount, is_busier);
    }
  }
  rows.receivers = failover_.end_step(next_start_time, chunk_);
  chunk_.rows.push_back(std::move(rows));

  ResultChunk chunk = std::exchange(chunk_, {});
  begin_step(chunk.step + 1, next_start_time);
  return chunk;
}

void LeafRecorder::record_missing_packet(std::uint32_t nic_index,
                                         const transport::PacketHeader& header,
                                         std::uint32_t member_index, std::uint32_t fault_index,
                                         Picoseconds loss_time) {
  if (losses_.add_loss(header, member_index, fault_index, loss_time)) {
    ++progress_[nic_index].missing_count;
  }
}

void LeafRecorder::record_write(const WriteRecord& record) {
  Totals& totals = chunk_.totals;
  totals.digest += hash_write(record);
  add_write(totals.blocks[record.traffic_block], record, chunk_.start_time);
  if (!context_.plan->get_config(record.traffic_block).predecessors.empty()) {
    add_post({record.destination, record.traffic_block, /*is_outgoing=*/0}, record.post_time);
  }
  if (record.outcome != WriteOutcome::kOk && record.post_time != kNever) {
    attribute_failed_write(record);
  }
  if (incasts_.is_receiver(record.destination)) {
    incasts_.record_write(record);
  }
  chains_.record_write(record);
  if (sampler_.is_sampled(record)) {
    if (sampled_writes_.get_row_count() == 0) {
      sampled_writes_.reserve_rows(sampler_.estimate_max_count(
          context_.plan->compute_incoming_load(context_.get_nics()).write_count));
    }
    sampled_writes_.add_row(record);
  }
  if (record.completion_time != kNever && record.post_time != kNever) {
    const SlowWrite write{.record = record, .step_start = chunk_.start_time, .losses = {}};
    insert_top_element(totals.longest_writes, write, kSlowestWriteCount, has_longer_duration);
    insert_top_element(totals.last_writes, write, kSlowestWriteCount, has_later_completion);
  }
}

void LeafRecorder::attribute_failed_write(const WriteRecord& record) {
  // These follow from a crash or from an earlier write's error, which can precede the post.
  if (record.outcome == WriteOutcome::kHostCrashed || record.outcome == WriteOutcome::kFlushed) {
    return;
  }
  // A timeout fails all open writes of its connection, also those that were posted while it ran.
  const Picoseconds start_time =
      record.outcome == WriteOutcome::kTimeout
          ? std::min(record.post_time,
                     record.completion_time - context_.scenario->transport.timeout)
          : record.post_time;
  FaultList faults;
  for (const Fault* fault : fault_selector_.get_faults(chunk_.start_time, record.completion_time)) {
    if (fault->start <= record.completion_time && fault->end > start_time &&
        covers_connection(*fault, *context_.topology, record.source, record.destination)) {
      faults.push_back(fault);
    }
  }
  if (faults.size() == 1) {
    ++chunk_.totals.faults[fault_selector_.get_index(*faults.front())].failed_writes;
  }
}

void LeafRecorder::record_first_post(NicId nic, std::uint32_t traffic_block, Picoseconds time) {
  add_post({nic, traffic_block, /*is_outgoing=*/1}, time);
}

void LeafRecorder::record_rank(RankRecord record) {
  chunk_.graphs[record.traffic_block].add_rank(record);
  if (!record.iterations.empty() && record.iterations.back().end != kNever) {
    const Picoseconds end_time = record.iterations.back().end;
    Picoseconds& slowest_time = chunk_.totals.blocks[record.traffic_block].slowest_time;
    slowest_time = std::max(slowest_time, end_time - chunk_.start_time);
    chunk_.totals.digest +=
        hash_values(chunk_.step, record.traffic_block, record.rank, end_time.count());
    if (const TrafficBlock& block = context_.plan->get_config(record.traffic_block);
        block.is_collective()) {
      for (const graph::Binding& group : block.graph->get_bindings(record.rank)) {
        chunk_.transfer_times[record.traffic_block].rings[group.communicator].merge(
            {record.iterations.front().start, end_time});
      }
    }
  }
  if (record.crash_time != kNever) {
    // Every reader of the results recognises a failed step by its failed writes.
    if (!record.has_cancelled_write) {
      ++chunk_.totals.blocks[record.traffic_block].outcome_counts.at(
          static_cast<std::size_t>(WriteOutcome::kHostCrashed));
    }
    const std::uint32_t host = context_.plan->get_members(record.traffic_block)[record.rank] /
                               context_.scenario->fabric.nics_per_host;
    for (const Fault* fault :
         select_faults(context_, record.crash_time, record.crash_time + Picoseconds{1})) {
      if (fault->kind == FaultKind::kCrash && fault->host == host) {
        ++chunk_.totals.faults[fault_selector_.get_index(*fault)].failed_writes;
      }
    }
  }
  if (context_.plan->records_nodes()) {
    ranks_.push_back(std::move(record));
  }
}

void LeafRecorder::add_post(const SegmentKey& segment, Picoseconds time) {
  Picoseconds& first_post = first_posts_.try_emplace(segment, kNever).first->second;
  first_post = std::min(first_post, add_saturating(time, -chunk_.start_time));
}

void LeafRecorder::record_path_event(NicId nic, const transport::PathEvent& event) {
  const LinkId link = event.scope == LinkId::Scope::kFabricLink
                          ? make_fabric_link(event.plane, event.node, event.spine)
                          : make_nic_link(event.plane, event.node);
  chunk_.totals.links[link].merge(
      event.is_retired ? LinkTotals{.retirement_count = 1, .first_retirement_time = event.time}
                       : LinkTotals{.restoration_count = 1});

  for (const Fault* fault : fault_selector_.get_link_faults(chunk_.start_time, event.time, link)) {
    if (event.time >= fault->start && event.time < fault->end) {
      chunk_.totals.faults[fault_selector_.get_index(*fault)].senders.add_verdict(nic, event.time,
                                                                                  event.is_retired);
    }
  }
}

void LeafRecorder::record_endpoint(std::uint32_t nic_index, const transport::Counters& counters,
                                   std::uint64_t memory_size) {
  EndpointTotals& endpoint = endpoints_[nic_index];
  for (const CounterField& field : kCounterFields) {
    chunk_.totals.counters.*field.member +=
        counters.*field.member - endpoint.counters.*field.member;
  }
  endpoint.counters = counters;
  if (memory_size > endpoint.peak_memory_size) {
    chunk_.totals.transport_memory_size += memory_size - endpoint.peak_memory_size;
    endpoint.peak_memory_size = memory_size;
  }
}

void LeafRecorder::record_ports(std::uint32_t plane, PortTier tier, const PortTotals& totals) {
  if (totals != PortTotals{}) {
    const PortGroup group{context_.leaf, static_cast<std::uint16_t>(plane),
                          static_cast<std::uint16_t>(tier)};
    chunk_.totals.ports[group].merge(totals);
  }
}

void LeafRecorder::record_fault_loss(std::uint32_t fault_index, LinkId link, NicId source,
                                     Picoseconds time, bool is_parity) {
  // The fabric discards a failed switch's queues only when their transmissions in progress end.
  time = std::min(time, context_.scenario->faults[fault_index].end - Picoseconds{1});
  chunk_.totals.links[link].merge({.lost_packets = 1, .first_loss_time = time});
  FaultTotals& totals = chunk_.totals.faults[fault_index];
  ++totals.lost_packets;
  totals.last_loss_time = std::max(totals.last_loss_time, time);
  if (get_lossy_link(context_.scenario->faults[fault_index])) {
    // Nothing acknowledges a parity packet, so its sender cannot learn from that loss.
    totals.senders.add_use(source, time, is_parity ? kNever : time);
  }
}

void LeafRecorder::record_fault_crossing(std::uint32_t fault_index, NicId source,
                                         Picoseconds time) {
  const Fault& fault = context_.scenario->faults[fault_index];
  if (time < fault.start) {
    if (fault.end != kNever && time >= fault.start - FaultTotals::kBaselineDuration) {
      ++chunk_.totals.faults[fault_index].baseline_packets;
    }
  } else if (time < fault.end) {
    if (get_lossy_link(fault)) {
      chunk_.totals.faults[fault_index].senders.add_use(source, time, kNever);
    }
  } else if (time - fault.end < FaultTotals::kReuseHorizon) {
    std::vector<std::uint64_t>& bins = chunk_.totals.faults[fault_index].reuse_packets;
    const auto bin = static_cast<std::size_t>((time - fault.end) / FaultTotals::kReuseBin);
    bins.resize(std::max(bins.size(), bin + 1));
    ++bins[bin];
  }
}

void LeafRecorder::advance_time(std::uint32_t nic_index, Picoseconds time) {
  NicProgress& progress = progress_[nic_index];
  const std::int64_t slot = time / kSlotDuration;
  progress.is_recorded_by_write =
      failover_.begin_slot(nic_index, slot, progress.placed_size) ? 1 : 0;
  progress.next_boundary =
      std::min(throughput_.advance_time(nic_index, time, progress.placed_size, chunk_),
               (slot + 1) * kSlotDuration);
}

void LeafRecorder::record_watched_placement(std::uint32_t nic_index,
                                            const transport::PacketHeader& header,
                                            std::uint32_t member_index, Picoseconds time) {
  NicProgress& progress = progress_[nic_index];
  if (const auto delay =
          progress.missing_count == 0
              ? std::nullopt
              : losses_.repair_loss(header, member_index, time, chunk_.totals.loss_repair_times)) {
    chains_.record_fault_delay(header, *delay, time);
    --progress.missing_count;
  }
  if (progress.is_incast_receiver != 0) {
    incasts_.record_placement(header, time);
  }
}

void LeafRecorder::attach_evidence(std::vector<SlowWrite>& writes) const {
  for (SlowWrite& write : writes) {
    write.losses = losses_.get_write_losses(write.record);
    write.receiver_trimmed_packets =
        progress_[context_.topology->get_location(write.record.destination).index].trimmed_count;
  }
}

}  // namespace spray::metrics
