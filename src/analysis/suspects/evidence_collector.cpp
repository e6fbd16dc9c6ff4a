#include "analysis/suspects/evidence_collector.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/prefetch.hpp"

namespace spray::suspects {
namespace {

// The links' counters take at least one stripe in this many.
constexpr std::uint64_t kMaxCountingPeriod = 32;
// These bound the samples of events. The first is shared by all leaves.
constexpr std::uint32_t kStratumRouteCount = 1 << 14;
constexpr std::uint32_t kMinStratumRouteCount = 32;
constexpr std::uint32_t kMaxStratumRouteCount = 512;
constexpr std::uint32_t kFullStratumCount = 16;  // Of one leaf and kind, after a step.
// These bound a step's CongestionLog. The first is shared by all leaves.
constexpr std::uint32_t kCongestionEntryCount = 1 << 17;
constexpr std::uint32_t kMinCongestionEntriesPerLink = 4;

}  // namespace

double estimate_complete_log_size(const Scenario& scenario, const workload::TrafficPlan& plan) {
  const std::uint32_t stripe_size =
      scenario.fabric.nic_ports == NicPorts::kOnePlane
          ? 1
          : std::min(scenario.fabric.plane_count, transport::kMaxStripeSize);
  const workload::TrafficLoad load = plan.compute_run_load();
  const double stripe_count =
      std::max(load.packet_count / stripe_size, static_cast<double>(load.write_count));
  return stripe_count * (2 * sizeof(Departure) + sizeof(Receipt)) +
         load.packet_count * sizeof(Receipt);
}

EvidenceCollector::EvidenceCollector(const metrics::LeafContext& context)
    : congestion_marks_(context.scenario->fabric.trimming ? transport::PacketMarks::kTrimmed
                                                          : transport::PacketMarks::kEcn),
      link_count_(static_cast<std::uint32_t>(context.get_nics().size()) +
                  std::max(count_named_spines(*context.scenario), 1U)),
      congestion_detector_(context.scenario->fabric, link_count_),
      label_format_(count_named_spines(*context.scenario) == 0
                        ? RouteLabelFormat()
                        : RouteLabelFormat(context.scenario->fabric)),
      members_(context),
      context_(context),
      evidence_(make_empty_evidence()) {
  const double period =
      1 +
      std::floor(estimate_complete_log_size(*context.scenario, *context.plan) / kPlannedLogSize);
  const double share = std::max(
      1.0 / context.topology->get_leaf_count(),
      context.plan->compute_run_load(context.get_nics(), workload::EdgeDirection::kIncoming)
              .packet_count /
          std::max(context.plan->compute_run_load().packet_count, 1.0));
  const std::uint64_t threshold = context.scenario->output.finds_suspects
                                      ? static_cast<std::uint64_t>(PacketLog::kHashCount / period)
                                      : 0;
  evidence_.data_log = {threshold, static_cast<std::uint64_t>(share * kMaxDataLogSize), {}, {}};
  evidence_.control_log = {
      threshold, static_cast<std::uint64_t>(share * kMaxControlLogSize), {}, {}};
  limit_log_size(evidence_.data_log);
}

LeafEvidence EvidenceCollector::make_empty_evidence() const {
  // An epoch has 2 to 4 round trips, in which senders notice a failure and stop using its routes.
  const auto round_trip =
      static_cast<std::uint64_t>(context_.scenario->fabric.get_unloaded_round_trip().count());
  const auto epoch_shift = static_cast<std::uint16_t>(std::bit_width(2 * round_trip));
  const std::uint32_t route_count =
      std::clamp(kStratumRouteCount / context_.topology->get_leaf_count(), kMinStratumRouteCount,
                 kMaxStratumRouteCount);
  LeafEvidence evidence;
  evidence.events.fill(EventSample(epoch_shift, route_count, kFullStratumCount * route_count));
  evidence.congestion =
      CongestionLog(get_congestion_epoch_shift(context_.scenario->fabric),
                    std::max(kCongestionEntryCount / context_.topology->get_leaf_count(),
                             kMinCongestionEntriesPerLink * link_count_));
  return evidence;
}

PacketLog& EvidenceCollector::get_log(const transport::PacketHeader& header) {
  return transport::is_data_class(header) ? evidence_.data_log : evidence_.control_log;
}

void EvidenceCollector::limit_log_size(PacketLog& log) {
  log.limit_size();
  counting_threshold_ = std::max({evidence_.data_log.threshold, evidence_.control_log.threshold,
                                  PacketLog::kHashCount / kMaxCountingPeriod});
  counting_period_ = static_cast<std::uint8_t>(PacketLog::kHashCount / counting_threshold_);
}

std::uint16_t EvidenceCollector::get_spine(NicId peer, std::uint16_t label) const {
  const std::uint16_t spine = label_format_.get_spine(label);
  return !members_.contains(peer) && spine < count_named_spines(*context_.scenario) ? spine
                                                                                    : kNoSpine;
}

std::uint32_t EvidenceCollector::get_uplink_index(std::uint32_t label) const {
  return std::min(
      static_cast<std::uint32_t>(context_.get_nics().size()) + label_format_.get_spine(label),
      link_count_ - 1);
}

void EvidenceCollector::count_traffic(NicId nic, NicId peer, std::uint16_t label,
                                      PlaneMask planes) {
  constexpr std::size_t kMaxPendingCount = 256;
  pending_counts_.push_back({nic, peer, planes, label, counting_period_});
  if (pending_counts_.size() == kMaxPendingCount) {
    apply_pending_counts();
  }
}

void EvidenceCollector::apply_pending_counts() {
  if (pending_counts_.empty()) {
    return;
  }
  const std::size_t plane_count = context_.scenario->fabric.plane_count;
  evidence_.traffic.resize(link_count_ * plane_count);
  const auto visit_counters = [&](const auto& visit) {
    for (const PendingCount& count : pending_counts_) {
      const auto visit_link = [&](std::size_t link_index) {
        visit_planes(count.planes, [&](std::uint32_t plane) {
          visit(evidence_.traffic[link_index * plane_count + plane], count);
        });
      };
      visit_link(context_.topology->get_location(count.nic).index);
      if (!members_.contains(count.peer)) {
        visit_link(get_uplink_index(count.label));
      }
    }
  };
  visit_counters(
      [](const std::uint64_t& traffic, const PendingCount&) { prefetch_line(&traffic); });
  visit_counters(
      [](std::uint64_t& traffic, const PendingCount& count) { traffic += count.packet_count; });
  pending_counts_.clear();
}

[[gnu::noinline]] void EvidenceCollector::record_sampled_departure(
    const transport::PacketHeader& header, const Picoseconds* end_times) {
  const bool is_data = transport::is_data_class(header);
  if (is_data) {
    count_traffic(header.source, header.destination, header.label, header.plane_mask);
  }
  PacketLog& log = get_log(header);
  const std::uint64_t hash = hash_stripe(header);
  if (hash >= log.threshold) {
    return;
  }
  const PacketClass control_class =
      transport::is_low_priority(header) ? PacketClass::kHeader : PacketClass::kControl;
  Departure departure{
      .key = PacketLog::compute_key(header, hash),
      .source = header.source,
      .destination = header.destination,
      .planes = header.plane_mask,
      .last_wire_size =
          kHeaderSize + transport::get_payload_size(header, std::popcount(header.plane_mask) - 1,
                                                    context_.scenario->transport.mtu),
      .spine = get_spine(header.destination, header.label),
      .core_code = get_core_code(header.label),
      .packet_class = static_cast<std::uint8_t>(is_data ? PacketClass::kData : control_class),
      .is_expedited = static_cast<std::uint8_t>(is_data && transport::is_expedited(header))};
  visit_planes(header.plane_mask, [&](std::uint32_t plane) {
    departure.time = std::min(departure.time, end_times[plane]);
  });
  const Picoseconds unit = get_offset_unit(*context_.scenario);
  std::size_t member_index = 0;
  visit_planes(header.plane_mask, [&](std::uint32_t plane) {
    departure.time_offsets.at(member_index++) = static_cast<std::uint16_t>(
        std::min<std::int64_t>((end_times[plane] - departure.time) / unit, UINT16_MAX));
  });
  append_entries<Departure>(log.departures, {&departure, 1});
  limit_log_size(log);
}

[[gnu::noinline]] void EvidenceCollector::record_sampled_arrival(
    const transport::PacketHeader& header, transport::Member member, Picoseconds time) {
  if (transport::is_data_class(header)) {
    count_traffic(header.destination, header.source, header.label, PlaneMask{1} << member.plane);
  }
  PacketLog& log = get_log(header);
  if (const std::uint64_t hash = hash_stripe(header); hash < log.threshold) {
    const Receipt receipt{PacketLog::compute_key(header, hash) & (UINT64_MAX >> 9),
                          member.plane & 31U, member.marks & 15U, time};
    append_entries<Receipt>(log.receipts, {&receipt, 1});
    limit_log_size(log);
  }
}

// An ACK shows the queues of the sender's uplink, which its receiver does not count.
[[gnu::noinline]] void EvidenceCollector::record_congestion(const transport::PacketHeader& header,
                                                            Picoseconds time) {
  const bool is_data = transport::is_data_class(header);
  const auto mark_count =
      static_cast<std::uint32_t>(is_data ? 1 : std::popcount(get_echoed_marks(header)));
  const auto count_marks = [&](std::uint32_t link_index) {
    congestion_detector_.count_marks(link_index, mark_count, time, evidence_.congestion);
  };
  if (is_data) {
    count_marks(context_.topology->get_location(header.destination).index);
  }
  if (!members_.contains(header.source)) {
    count_marks(get_uplink_index(header.label));
  }
}

void EvidenceCollector::record_observation(NicId nic,
                                           const transport::RouteObservation& observation,
                                           Picoseconds time) {
  using Kind = transport::RouteObservation::Kind;
  const EventKind loss_kind =
      observation.kind == Kind::kLost ? EventKind::kLost : EventKind::kSpuriousLoss;
  EventSample& sample = evidence_.events.at(
      static_cast<std::size_t>(observation.kind == Kind::kLate ? EventKind::kLate : loss_kind));
  visit_planes(observation.planes, [&](std::uint32_t plane) {
    sample.add_events({nic, observation.peer, get_spine(observation.peer, observation.label),
                       static_cast<std::uint8_t>(plane), get_core_code(observation.label), 1, 0,
                       time, observation.excess_delay_ns});
  });
}

void EvidenceCollector::record_discarded_packet(const transport::PacketHeader& header,
                                                std::uint32_t plane, EventKind kind,
                                                Picoseconds time) {
  evidence_.events.at(static_cast<std::size_t>(kind))
      .add_events({header.source, header.destination, get_spine(header.source, header.label),
                   static_cast<std::uint8_t>(plane), get_core_code(header.label), 1, 0, time, 0});
}

Evidence EvidenceCollector::end_step(Picoseconds end_time) {
  apply_pending_counts();
  Evidence evidence;
  LeafEvidence& result = evidence[context_.leaf] = std::exchange(evidence_, make_empty_evidence());
  result.end_time = end_time;
  result.congestion.compact_entries();
  congestion_detector_.clear_counts();
  std::ranges::for_each(result.events, &EventSample::limit_total_size);
  for (const auto log : {&LeafEvidence::data_log, &LeafEvidence::control_log}) {
    (evidence_.*log).threshold = (result.*log).threshold;
    (evidence_.*log).max_size = (result.*log).max_size;
  }
  return evidence;
}

}  // namespace spray::suspects
