#include "analysis/metrics/result_chunk.hpp"

#include <iterator>
#include <numeric>
#include <tuple>

#include "analysis/metrics/counter_fields.hpp"

namespace spray::metrics {
namespace {

template <typename Value>
void update_maximum(Value& maximum, const Value& value) {
  maximum = std::max(maximum, value);
}

template <typename Element, typename Compare>
void merge_top_elements(std::vector<Element>& elements, const std::vector<Element>& other,
                        std::size_t limit, Compare precedes) {
  for (const Element& element : other) {
    insert_top_element(elements, element, limit, precedes);
  }
}

// Orders `record` by the time from `origin` to its completion.
auto get_sort_key(const WriteRecord& record, Picoseconds origin) {
  return std::tuple(record.outcome == WriteOutcome::kOk, origin - record.completion_time,
                    record.step, record.source, record.destination, record.connection,
                    record.message);
}

}  // namespace

void LinkTotals::merge(const LinkTotals& other) {
  lost_packets += other.lost_packets;
  retirement_count += other.retirement_count;
  restoration_count += other.restoration_count;
  first_loss_time = std::min(first_loss_time, other.first_loss_time);
  first_retirement_time = std::min(first_retirement_time, other.first_retirement_time);
}

void WriteTotals::merge(const WriteTotals& other) {
  for (std::size_t outcome = 0; outcome < kOutcomeCount; ++outcome) {
    outcome_counts[outcome] += other.outcome_counts[outcome];
  }
  ok_size += other.ok_size;
  update_maximum(slowest_time, other.slowest_time);
  update_maximum(max_first_wait, other.max_first_wait);
  update_maximum(max_gap, other.max_gap);
  completion_times.merge(other.completion_times);
}

std::uint64_t WriteTotals::get_write_count() const {
  return std::accumulate(outcome_counts.begin(), outcome_counts.end(), std::uint64_t{0});
}

void Recovery::merge(const Recovery& other) {
  if (std::tie(other.duration, nic) > std::tie(duration, other.nic)) {
    duration = other.duration;
    nic = other.nic;
  }
  update_maximum(certain_duration, other.certain_duration);
  update_maximum(certain_end, other.certain_end);
}

void PaceScore::merge(const PaceScore& other) {
  const std::uint32_t has_any_miss = has_certain_miss | other.has_certain_miss;
  if (std::tie(other.score, other.start_time, other.nic) < std::tie(score, start_time, nic)) {
    *this = other;
  }
  has_certain_miss = has_any_miss;
}

void DurationRatio::merge(const DurationRatio& other) {
  if (std::tuple(other.get_ratio(), other.duration, other.reference, index) >
      std::tuple(get_ratio(), duration, reference, other.index)) {
    *this = other;
  }
}

double IncastStep::get_severity() const {
  return failed_count != 0 ? std::numeric_limits<double>::infinity()
                           : std::max(tail.get_ratio() / kMaxTailRatio, stall.get_ratio());
}

bool IncastStep::is_worse_than(const IncastStep& other) const {
  return std::tuple(is_broken(), get_severity(), other.start_time) >
         std::tuple(other.is_broken(), other.get_severity(), start_time);
}

void IncastTotals::merge(const IncastTotals& other) {
  update_maximum(max_stall, other.max_stall);
  if (other.worst_step.is_worse_than(worst_step)) {
    worst_step = other.worst_step;
  }
}

void FaultTotals::merge(const FaultTotals& other) {
  lost_packets += other.lost_packets;
  update_maximum(last_loss_time, other.last_loss_time);
  recovery.merge(other.recovery);
  pace.merge(other.pace);
  failed_writes += other.failed_writes;
  baseline_packets += other.baseline_packets;
  reuse_packets.resize(std::max(reuse_packets.size(), other.reuse_packets.size()));
  for (std::size_t bin = 0; bin < other.reuse_packets.size(); ++bin) {
    reuse_packets[bin] += other.reuse_packets[bin];
  }
  senders.merge(other.senders);
}

bool has_longer_duration(const SlowWrite& left, const SlowWrite& right) {
  return get_sort_key(left.record, left.record.post_time) <
         get_sort_key(right.record, right.record.post_time);
}

bool has_later_completion(const SlowWrite& left, const SlowWrite& right) {
  return get_sort_key(left.record, left.step_start) < get_sort_key(right.record, right.step_start);
}

bool is_busier(const ReceiverLoad& left, const ReceiverLoad& right) {
  return std::tie(right.placed_size, right.last_placement_offset, left.step, left.nic) <
         std::tie(left.placed_size, left.last_placement_offset, right.step, right.nic);
}

void Totals::merge(Totals other) {
  digest += other.digest;
  for (const CounterField& field : kCounterFields) {
    counters.*field.member += other.counters.*field.member;
  }
  transport_memory_size += other.transport_memory_size;
  blocks.merge(other.blocks);
  faults.merge(std::move(other.faults));
  incasts.merge(other.incasts);
  ports.merge(std::move(other.ports));
  links.merge(std::move(other.links));
  evidence.merge(std::move(other.evidence));
  std::ranges::move(other.watched_ports, std::back_inserter(watched_ports));
  loss_repair_times.merge(other.loss_repair_times);
  merge_top_elements(longest_writes, other.longest_writes, kSlowestWriteCount, has_longer_duration);
  merge_top_elements(last_writes, other.last_writes, kSlowestWriteCount, has_later_completion);
}

void IdealBound::merge(const IdealBound& other) {
  if (std::tie(other.duration, kind, index) > std::tie(duration, other.kind, other.index)) {
    *this = other;
  }
}

void TransferTime::merge(const TransferTime& other) {
  update_maximum(max_nic_duration, other.max_nic_duration);
  rings.merge(other.rings);
  full_group_payload_size += other.full_group_payload_size;
  full_group_sender_count += other.full_group_sender_count;
}

Picoseconds TransferTime::compute_duration() const {
  Picoseconds duration = max_nic_duration;
  for (const auto& [ring, span] : rings) {
    update_maximum(duration, span.end_time - span.last_start_time);
  }
  return duration;
}

void ResultChunk::merge(ResultChunk&& other) {
  if (other.leaf_count == 0) {
    return;
  }
  if (leaf_count == 0) {
    *this = std::move(other);
    return;
  }
  SPRAY_CHECK(step == other.step && start_time == other.start_time);
  leaf_count += other.leaf_count;
  ideal.merge(other.ideal);
  fault_free_ideal.merge(other.fault_free_ideal);
  fault_delays.merge(other.fault_delays);
  block_ideals.merge(other.block_ideals);
  chain_ideals.merge(other.chain_ideals);
  transfer_times.merge(std::move(other.transfer_times));
  graphs.merge(std::move(other.graphs));
  totals.merge(std::move(other.totals));
  placed_size += other.placed_size;
  receiver_count += other.receiver_count;
  merge_top_elements(busiest_receivers, other.busiest_receivers, kBusiestReceiverCount, is_busier);
  goodput.merge(other.goodput);
  open_goodput.merge(other.open_goodput);
  drain_times.merge(other.drain_times);
  std::move(other.rows.begin(), other.rows.end(), std::back_inserter(rows));
}

}  // namespace spray::metrics
