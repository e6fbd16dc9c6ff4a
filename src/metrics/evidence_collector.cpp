#include "metrics/evidence_collector.hpp"

#include <algorithm>
#include <utility>

namespace spray::metrics {
namespace {

// A link is in an outage once this many arrivals are missing, at its usual ratio to its sent
// packets.
constexpr double kMinMissingArrivalCount = 6;
// Without data in the other direction, one ACK arrives for each stripe.
constexpr double kMinArrivalRatio = 1.0 / transport::kMaxStripeSize;
// Of one stripe. More show a silent receiver, a lost ACK or full queues.
constexpr int kMaxIndependentLossCount = 3;

}  // namespace

EvidenceCollector::EvidenceCollector(const LeafContext& context)
    : members_(context),
      plane_count_(context.scenario->fabric.plane_count),
      nic_count_(static_cast<std::uint32_t>(context.get_nics().size())),
      last_spine_(std::max(count_named_spines(*context.scenario), 1U) - 1),
      context_(context) {
  counters_.resize(std::size_t{nic_count_ + last_spine_ + 2} * plane_count_);
  histories_.resize(counters_.size());
}

bool EvidenceCollector::count_loss(LinkId link, const LinkCounters& counters) {
  LinkHistory& history = histories_[&counters - counters_.data()];
  const std::uint32_t unanswered_count = counters.sent_count - counters.sent_count_at_arrival;
  const std::uint32_t step_count = counters.sent_count - history.sent_count_at_step;
  const double arrival_ratio =
      unanswered_count >= step_count
          ? 1.0
          : static_cast<double>(counters.arrival_counts % kMarkedIncrement) /
                (step_count - unanswered_count);
  LinkOutages& outages = evidence_.outages[link];
  ++outages.loss_count;
  if (unanswered_count * std::min(arrival_ratio + kMinArrivalRatio, 1.0) <
      kMinMissingArrivalCount) {
    return false;
  }
  ++outages.outage_loss_count;
  if (std::exchange(history.sent_count_at_outage, counters.sent_count_at_arrival) !=
      counters.sent_count_at_arrival) {
    ++outages.outage_count;
  }
  return true;
}

void EvidenceCollector::add_events(const RouteEvents& events, std::uint16_t label,
                                   std::uint32_t plane, EvidenceKind kind) {
  const bool is_named = has_spine(events.peer, label);
  const EvidenceKey key{is_named ? context_.leaf : events.observer,
                        is_named ? label : EvidenceKey::kNoSpine, static_cast<std::uint8_t>(plane),
                        kind};
  evidence_.samples[key].add_events(events);
}

void EvidenceCollector::record_observation(std::uint32_t nic_index,
                                           const transport::RouteObservation& observation,
                                           Picoseconds time) {
  using Kind = transport::RouteObservation::Kind;
  const auto& [peer, planes, label, kind, excess_delay_ns] = observation;
  const NicId nic = context_.get_nics()[nic_index];
  const RouteEvents events{nic, peer, kind == Kind::kSpuriousLoss ? -1 : 1, time, excess_delay_ns};
  const EvidenceKind loss_kind = std::popcount(planes) > kMaxIndependentLossCount
                                     ? EvidenceKind::kStripeLost
                                     : EvidenceKind::kLost;
  for (PlaneMask remaining_planes = planes; remaining_planes != 0;
       remaining_planes &= remaining_planes - 1) {
    const std::uint32_t plane = std::countr_zero(remaining_planes);
    add_events(events, label, plane, kind == Kind::kLate ? EvidenceKind::kLate : loss_kind);
    if (kind != Kind::kLost) {
      continue;
    }
    const bool is_port_silent = count_loss(make_nic_link(plane, nic), get_ports(nic_index)[plane]);
    const bool is_uplink_silent =
        has_spine(peer, label) &&
        count_loss(make_fabric_link(plane, context_.leaf, label), get_uplinks(peer, label)[plane]);
    if ((is_port_silent || is_uplink_silent) && loss_kind == EvidenceKind::kLost) {
      add_events(events, label, plane, EvidenceKind::kOutage);
    }
  }
}

PathEvidence EvidenceCollector::end_step() {
  std::vector<LinkTraffic> links(counters_.size() - plane_count_);
  bool has_traffic = false;
  for (std::size_t index = 0; index < links.size(); ++index) {
    LinkCounters& counters = counters_[index];
    const std::uint32_t sent_count =
        counters.sent_count -
        std::exchange(histories_[index].sent_count_at_step, counters.sent_count);
    const std::uint64_t arrival_counts = std::exchange(counters.arrival_counts, 0);
    links[index] = {sent_count + arrival_counts % kMarkedIncrement,
                    arrival_counts / kMarkedIncrement};
    has_traffic = has_traffic || links[index].data_packets != 0;
  }
  if (has_traffic) {
    evidence_.traffic[context_.leaf].links = std::move(links);
  }
  return std::exchange(evidence_, {});
}

}  // namespace spray::metrics
