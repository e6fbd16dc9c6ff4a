#include "transport/congestion/leaf_arbiter.hpp"

#include "transport/congestion_feedback.hpp"
#include "transport/scheduling/share_table.hpp"

namespace spray::transport {
namespace {

// Two consecutive reports or replies may be lost.
Picoseconds compute_expiry_time(const Profile& profile, Picoseconds now) {
  return now + 4 * profile.demand_report_interval;
}

// The leaf's first NIC with the same ports, since NICs of different planes share no link.
NicId find_leaf_arbiter(const NicContext& nic) {
  const Topology& topology = *nic.profile->topology;
  return *std::ranges::find(topology.get_leaf_nics(nic.location.leaf), nic.location.plane_mask,
                            [&](NicId id) { return topology.get_location(id).plane_mask; });
}

// With its current weight, a NIC near its end would yield to one that a fault has delayed.
void hold_peak_weight(LeafDemand& demand, float& peak_weight) {
  demand.weight = peak_weight = demand.weight == 0 ? 0 : std::max(peak_weight, demand.weight);
}

}  // namespace

void LeafArbiter::send_report(NicContext& nic, DemandFields demands, PlaneMask planes,
                              Picoseconds now) {
  const Profile& profile = *nic.profile;
  const bool was_active = outgoing_weight_ + incoming_weight_ != 0;
  if (now >= expiry_time_) {
    nic.leaf_shares = {profile.equal_uplink_share, 1, 0};
    outgoing_weight_ = incoming_weight_ = 0;
  }
  hold_peak_weight(demands.outgoing, outgoing_weight_);
  hold_peak_weight(demands.incoming, incoming_weight_);
  // An idle NIC is silent, or reports and replies would sustain each other.
  if (outgoing_weight_ + incoming_weight_ == 0 && !was_active) {
    return;
  }
  next_report_time_ = std::max(next_report_time_ - profile.demand_report_interval / 2, now) +
                      profile.demand_report_interval;
  if (const NicId arbiter = find_leaf_arbiter(nic); arbiter == nic.id) {
    record_report(nic, {demands, compute_expiry_time(profile, now), nic.id, planes}, now);
  } else {
    ++report_count_;
    nic.queue_control_packet(PacketKind::kDemand, arbiter, nic.ports.take_in_rotation(planes, 1), 0)
        .demands = demands;
  }
}

void LeafArbiter::handle_packet(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (!profile.paces_uplinks) {
    return;
  }
  if ((header.flags & HeaderFlags::kIsDemandReply) != 0) {
    apply_shares(nic, header.shares, now);
  } else {
    record_report(
        nic, {header.demands, compute_expiry_time(profile, now), header.source, header.plane_mask},
        now);
  }
}

void LeafArbiter::apply_shares(NicContext& nic, const ShareFields& shares, Picoseconds now) {
  // Neighbors that pause between two writes return without notice, and a silent drop then costs
  // more than their shares have gained. Like slow start, growth is fast until the first overshoot.
  constexpr float kInitialGrowth = 1.25F;
  constexpr float kLaterGrowth = 1.03F;
  const float earlier_share = nic.leaf_shares.outgoing;
  const float equal_share = nic.profile->equal_uplink_share;
  float outgoing = shares.outgoing == 0 ? earlier_share : shares.outgoing;
  if (nic.leaf_shares.is_granted() && !nic.profile->has_trimming) {
    has_overshot_ = has_overshot_ || earlier_share > kInitialGrowth * outgoing;
    outgoing = std::min(
        outgoing,
        std::max((has_overshot_ ? kLaterGrowth : kInitialGrowth) * earlier_share, equal_share));
  }
  nic.leaf_shares = {outgoing, shares.incoming, shares.plane_count};
  expiry_time_ = compute_expiry_time(*nic.profile, now);
}

// The reply waits for the reports of NICs that start at the same time. They arrive half a local
// round trip after the arbiter's own.
void LeafArbiter::record_report(NicContext& nic, const Report& report, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const auto found = std::ranges::find(reports_, report.nic, &Report::nic);
  const bool is_first =
      report.nic == nic.id &&
      std::ranges::none_of(reports_, [&](const Report& other) { return other.expiry_time > now; });
  (found != reports_.end() ? *found : reports_.emplace_back()) = report;
  if (reply_time_ == kNever) {
    const Picoseconds round_trip = profile.get_base_round_trip(Distance::kLeaf);
    reply_time_ = now + (is_first ? round_trip * 3 / 4 : round_trip / 8);
    nic.wake_arbiters(reply_time_);
  }
}

void LeafArbiter::send_replies(NicContext& nic, Picoseconds now) {
  const Profile& profile = *nic.profile;
  reply_time_ = kNever;
  std::erase_if(reports_, [&](const Report& report) { return report.expiry_time <= now; });
  const std::uint32_t plane_count = count_working_planes(nic.location.plane_mask);
  const FlatArray<DemandFields> all_demands = compute_demands(profile);
  const Allocation outgoing = allocate_links(profile, all_demands, &DemandFields::outgoing);
  const Allocation incoming = allocate_links(profile, all_demands, &DemandFields::incoming);
  for (std::uint32_t index = 0; index < reports_.size(); ++index) {
    Report& report = reports_[index];
    const PlaneMask planes = std::exchange(report.reply_planes, 0);
    if (planes == 0) {
      continue;
    }
    const DemandFields& demands = all_demands[index];
    const ShareFields shares = {
        demands.outgoing.weight == 0 ? 0 : outgoing.get_share(demands.outgoing),
        demands.incoming.weight == 0 ? 1 : incoming.get_share(demands.incoming), plane_count};
    if (report.nic == nic.id) {
      apply_shares(nic, shares, now);
    } else {
      PacketHeader& reply = nic.queue_control_packet(PacketKind::kDemand, report.nic, planes, 0);
      reply.flags = HeaderFlags::kIsDemandReply;
      reply.shares = shares;
    }
  }
}

// A flapping plane delivers for a few NICs at any time, so a plane needs half of the best one's.
std::uint32_t LeafArbiter::count_working_planes(PlaneMask planes) const {
  std::array<std::uint32_t, kMaxPlaneCount> nic_counts{};
  for (const Report& report : reports_) {
    visit_planes((report.demands.outgoing.planes | report.demands.incoming.planes) & planes,
                 [&](std::uint32_t plane) { ++nic_counts[plane]; });
  }
  const std::uint32_t max_count = std::ranges::max(nic_counts);
  std::uint32_t plane_count = 0;
  visit_planes(planes, [&](std::uint32_t plane) {
    plane_count += 2 * nic_counts[plane] >= max_count ? 1 : 0;
  });
  return plane_count;
}

// A NIC that lags behind the others by over a round trip gets the weight with which it would finish
// with them. A smaller lag is left alone: equal NICs keep equal rates, and thereby their phases.
FlatArray<DemandFields> LeafArbiter::compute_demands(const Profile& profile) const {
  constexpr float kMaxWeightFactor = 4;
  const float tolerance =
      convert_to_float(profile.round_trip) * profile.byte_rate * profile.equal_uplink_share;
  FlatArray<DemandFields> all_demands;
  float weight_sum = 0;
  float unsent_sum = 1;
  for (const Report& report : reports_) {
    all_demands.push_back(report.demands);
    weight_sum += report.demands.outgoing.weight;
    unsent_sum += report.demands.unsent_size;
  }
  for (DemandFields& demands : all_demands) {
    float& weight = demands.outgoing.weight;
    weight = std::max(weight, std::min((demands.unsent_size - tolerance) * weight_sum / unsent_sum,
                                       kMaxWeightFactor * weight));
  }
  return all_demands;
}

// Weighted max-min fairness: what a NIC does not demand goes to the others.
LeafArbiter::Allocation LeafArbiter::allocate_links(const Profile& profile,
                                                    std::span<const DemandFields> demands,
                                                    LeafDemand DemandFields::*direction) {
  float weight_sum = 0;
  float nic_count = 0;
  for (const DemandFields& fields : demands) {
    if (const LeafDemand& demand = fields.*direction; demand.weight != 0) {
      weight_sum += demand.weight;
      ++nic_count;
    }
  }
  // The rest drains the queues of a start or a failure.
  constexpr float kUtilization = 0.99F;
  // A measured rate varies, and omits the slots of retired routes.
  constexpr float kDemandMargin = 1.125F;
  const float capacity =
      kUtilization * static_cast<float>(profile.topology->get_config().get_uplink_capacity());
  Allocation allocation = {0, ShareTable::kMinEqualShare * weight_sum / std::max(nic_count, 1.0F)};
  for (;;) {
    float free_capacity = capacity;
    float limited_weight = 0;
    float demanded_level = 0;
    for (const DemandFields& fields : demands) {
      const LeafDemand& demand = fields.*direction;
      if (demand.weight == 0) {
        continue;
      }
      const float weight = std::max(demand.weight, allocation.min_weight);
      const float rate = std::min(kDemandMargin * demand.rate, 1.0F);
      if (rate <= allocation.level * weight) {
        free_capacity -= rate;
        demanded_level = std::max(demanded_level, rate / weight);
      } else {
        limited_weight += weight;
      }
    }
    if (limited_weight == 0) {
      allocation.level = demanded_level + free_capacity / std::max(weight_sum, 1.0F);
      return allocation;
    }
    if (free_capacity / limited_weight <= allocation.level) {
      return allocation;
    }
    allocation.level = free_capacity / limited_weight;
  }
}

}  // namespace spray::transport
