#include "analysis/suspects/evidence_collector.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"

namespace spray::metrics {
namespace {

// A link is in an outage once it has sent this many times as many packets without an arrival as is
// usual in the other planes.
constexpr std::uint64_t kMinUnansweredRatio = 6;
// Of one stripe. More show a silent receiver, a lost ACK or full queues.
constexpr int kMaxIndependentLossCount = 3;
// These bound the work of fault localization. The first is shared by all leaves.
constexpr std::uint32_t kStratumRouteCount = 1 << 14;
constexpr std::uint32_t kMinStratumRouteCount = 32;
constexpr std::uint32_t kMaxStratumRouteCount = 512;
constexpr std::uint32_t kFullStratumCount = 16;  // Of one leaf and kind, after a step.
constexpr double kMinSamplingPeriod = 16;

std::uint32_t get_stripe_size(const FabricConfig& fabric) {
  return fabric.nic_ports == NicPorts::kOnePlane
             ? 1
             : std::min(fabric.plane_count, transport::kMaxStripeSize);
}

std::uint64_t compute_sampling_period(const LeafContext& context) {
  const std::uint32_t stripe_size = get_stripe_size(context.scenario->fabric);
  const double stripe_count = context.plan->compute_incoming_load(context.get_nics()).packet_count *
                              context.scenario->job.step_count / stripe_size;
  return static_cast<std::uint64_t>(
      std::clamp(stripe_count * context.topology->get_leaf_count() / kSampledStripeCount,
                 kMinSamplingPeriod, 0x1p32));
}

std::uint64_t hash_header(const transport::PacketHeader& header) {
  return hash_values(
      std::uint64_t{header.destination} << 32 | header.source, header.data.stripe_id,
      std::uint64_t{header.incarnation} << 32 | header.sequence,
      std::uint64_t{header.plane_mask} << 32 | std::uint32_t{header.label} << 8 | header.flags);
}

std::uint32_t get_last_payload_size(const transport::PacketHeader& header, std::uint32_t mtu) {
  return transport::get_payload_size(header, std::popcount(header.plane_mask) - 1, mtu);
}

}  // namespace

std::uint64_t compute_logging_period(const Scenario& scenario, const workload::TrafficPlan& plan) {
  const double stripe_count = std::max(plan.get_packet_count() / get_stripe_size(scenario.fabric),
                                       static_cast<double>(plan.get_write_count())) *
                              scenario.job.step_count;
  return static_cast<std::uint64_t>(std::min(1 + stripe_count / kSampledStripeCount, 0x1p32));
}

EvidenceCollector::EvidenceCollector(const LeafContext& context)
    : members_(context),
      plane_count_(context.scenario->fabric.plane_count),
      nic_count_(static_cast<std::uint32_t>(context.get_nics().size())),
      last_spine_(std::max(count_named_spines(*context.scenario), 1U) - 1),
      sampling_threshold_(UINT64_MAX / compute_sampling_period(context)),
      logging_threshold_(UINT64_MAX / compute_logging_period(*context.scenario, *context.plan)),
      max_threshold_(std::max(sampling_threshold_, logging_threshold_)),
      context_(context),
      evidence_(make_empty_evidence()) {
  counters_.resize(std::size_t{nic_count_ + last_spine_ + 2} * plane_count_);
}

LeafEvidence EvidenceCollector::make_empty_evidence() const {
  // An epoch has 2 to 4 round trips, in which senders notice a failure and stop using its routes.
  const auto round_trip =
      static_cast<std::uint64_t>(context_.scenario->fabric.get_unloaded_round_trip().count());
  LeafEvidence evidence;
  const auto epoch_shift = static_cast<std::uint16_t>(std::bit_width(2 * round_trip));
  const std::uint32_t route_count =
      std::clamp(kStratumRouteCount / context_.topology->get_leaf_count(), kMinStratumRouteCount,
                 kMaxStratumRouteCount);
  evidence.events.fill(EventSample(epoch_shift, route_count, kFullStratumCount * route_count));
  // Congestion causes these in most epochs, and they name a component only in large numbers.
  for (const EvidenceKind kind : {EvidenceKind::kStripeLost, EvidenceKind::kOutage,
                                  EvidenceKind::kDuplicate, EvidenceKind::kLate}) {
    evidence.events.at(static_cast<std::size_t>(kind)) =
        EventSample(epoch_shift, route_count, kFullStratumCount / 4 * route_count);
  }
  evidence.sampling_period = UINT64_MAX / sampling_threshold_;
  evidence.logging_period = UINT64_MAX / logging_threshold_;
  return evidence;
}

std::uint16_t EvidenceCollector::get_spine(NicId peer, std::uint16_t label) const {
  return !members_.contains(peer) && label < count_named_spines(*context_.scenario) ? label
                                                                                    : kNoSpine;
}

[[gnu::noinline]] void EvidenceCollector::record_departure(const transport::PacketHeader& header,
                                                           Picoseconds time) {
  if (evidence_.departures.size() < kMaxLoggedStripeCount) {
    const std::uint32_t mtu = context_.scenario->transport.mtu;
    evidence_.departures.push_back({hash_header(header), time, header.source, header.destination,
                                    header.plane_mask, get_spine(header.destination, header.label),
                                    static_cast<std::uint16_t>(std::min<std::uint32_t>(
                                        mtu - get_last_payload_size(header, mtu), UINT16_MAX))});
  }
}

[[gnu::noinline]] void EvidenceCollector::record_selected_member(
    const transport::PacketHeader& header, transport::Member member, Picoseconds time) {
  if (hash_sequence(header) < sampling_threshold_) {
    record_sampled_member(header, member.index, member.marks, time);
  }
  if (hash_sequence(header) < logging_threshold_ && receipts_.size() < kMaxLoggedStripeCount) {
    const std::uint64_t key = hash_header(header);
    StripeReceipt& receipt = receipts_[key];
    receipt.key = key;
    receipt.time = std::min(receipt.time, time);
    const PlaneMask bit = PlaneMask{1} << member.plane;
    receipt.arrived |= (member.marks & transport::PacketMarks::kTrimmed) == 0 ? bit : 0;
    receipt.marked |= is_marked(member.marks) ? bit : 0;
  }
}

void EvidenceCollector::record_sampled_member(const transport::PacketHeader& header,
                                              std::uint32_t member_index, std::uint8_t marks,
                                              Picoseconds time) {
  const std::uint32_t plane = std::countr_zero(header.plane_mask);
  if (get_ports(context_.topology->get_location(header.destination).index)[plane].is_half_full() ||
      get_uplinks(header.source, header.label)[plane].is_half_full()) {
    flush_counters();
  }
  SampledStripe& stripe = stripes_[hash_header(header)];
  if (stripe.first_time == kNever) {
    stripe = {time, header.source, header.destination, header.plane_mask,
              get_spine(header.source, header.label)};
    stripe.last_payload_size = get_last_payload_size(header, context_.scenario->transport.mtu);
  }
  const auto bit = static_cast<transport::MemberMask>(1U << member_index);
  stripe.marked |= is_marked(marks) ? bit : transport::MemberMask{0};
  if ((marks & transport::PacketMarks::kTrimmed) == 0 && (stripe.arrived & bit) == 0) {
    stripe.arrived |= bit;
    stripe.arrival_offsets_ns.at(member_index) = static_cast<std::uint32_t>(
        std::min<std::int64_t>((time - stripe.first_time).count() / 1000, UINT32_MAX));
  }
}

bool EvidenceCollector::count_loss(LinkId link, const LinkCounters* row) {
  LinkOutages& outages = evidence_.outages[link];
  ++outages.loss_count;
  // Without data in the other direction, one ACK arrives for each stripe.
  std::uint64_t usual_sum = 0;
  for (std::uint32_t plane = 0; plane < plane_count_; ++plane) {
    usual_sum += plane == link.plane ? 1
                                     : std::min<std::uint64_t>(row[plane].unanswered_count + 1,
                                                               transport::kMaxStripeSize);
  }
  const std::uint64_t unanswered_count = row[link.plane].unanswered_count;
  if (unanswered_count * plane_count_ < kMinUnansweredRatio * usual_sum) {
    return false;
  }
  ++outages.outage_loss_count;
  const auto outage_id =
      static_cast<std::uint16_t>(row[link.plane].packet_count - unanswered_count);
  const auto [entry, is_first] = outage_ids_.try_emplace(link);
  if (std::exchange(entry->second, outage_id) != outage_id || is_first) {
    ++outages.outage_count;
  }
  return true;
}

void EvidenceCollector::add_event(const RouteEvents& event) {
  evidence_.events.at(static_cast<std::size_t>(event.kind)).add_events(event);
}

void EvidenceCollector::record_observation(std::uint32_t nic_index,
                                           const transport::RouteObservation& observation,
                                           Picoseconds time) {
  using Kind = transport::RouteObservation::Kind;
  const NicId nic = context_.get_nics()[nic_index];
  const std::uint16_t spine = get_spine(observation.peer, observation.label);
  EvidenceKind kind =
      observation.kind == Kind::kLate ? EvidenceKind::kLate : EvidenceKind::kSpuriousLoss;
  if (observation.kind == Kind::kLost) {
    kind = std::popcount(observation.planes) > kMaxIndependentLossCount ? EvidenceKind::kStripeLost
                                                                        : EvidenceKind::kLost;
  }
  for (PlaneMask planes = observation.planes; planes != 0; planes &= planes - 1) {
    const auto plane = static_cast<std::uint8_t>(std::countr_zero(planes));
    RouteEvents event{nic,  observation.peer,           spine, plane, kind, 1,
                      time, observation.excess_delay_ns};
    add_event(event);
    if (observation.kind != Kind::kLost) {
      continue;
    }
    const bool is_port_silent = count_loss(make_nic_link(plane, nic), get_ports(nic_index));
    const bool is_uplink_silent =
        spine != kNoSpine && count_loss(make_fabric_link(plane, context_.leaf, spine),
                                        get_uplinks(observation.peer, spine));
    if ((is_port_silent || is_uplink_silent) && kind == EvidenceKind::kLost) {
      event.kind = EvidenceKind::kOutage;
      add_event(event);
    }
  }
}

[[gnu::noinline]] void EvidenceCollector::flush_counters() {
  for (auto& [link, outage_id] : outage_ids_) {
    const std::uint32_t row = link.scope == LinkId::Scope::kNicLink
                                  ? context_.topology->get_location(link.node).index
                                  : nic_count_ + link.spine;
    outage_id = static_cast<std::uint16_t>(outage_id - get_ports(row)[link.plane].packet_count);
  }
  const std::size_t link_count = counters_.size() - plane_count_;
  for (std::size_t index = 0; index < counters_.size(); ++index) {
    const LinkTraffic traffic{std::exchange(counters_[index].packet_count, 0),
                              std::exchange(counters_[index].marked_count, 0)};
    if (traffic.data_packets + traffic.marked_packets != 0 && index < link_count) {
      evidence_.traffic.resize(link_count);
      evidence_.traffic[index].merge(traffic);
    }
  }
}

PathEvidence EvidenceCollector::end_step() {
  flush_counters();
  for (const auto& [hash, stripe] : std::exchange(stripes_, {})) {
    evidence_.stripes.push_back(stripe);
  }
  std::ranges::sort(evidence_.stripes);
  for (const auto& [key, receipt] : std::exchange(receipts_, {})) {
    evidence_.receipts.push_back(receipt);
  }
  std::ranges::sort(evidence_.receipts, {}, &StripeReceipt::key);
  std::ranges::for_each(evidence_.events, &EventSample::limit_total_size);
  PathEvidence evidence;
  evidence[context_.leaf] = std::exchange(evidence_, make_empty_evidence());
  return evidence;
}

}  // namespace spray::metrics
