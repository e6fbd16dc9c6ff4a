#include "transport/congestion/core_arbiter.hpp"

#include "transport/congestion_feedback.hpp"
#include "transport/scheduling/share_table.hpp"

namespace spray::transport {
namespace {

// One report or reply may be lost.
Picoseconds get_report_lifetime(const Profile& profile) {
  return profile.core_report_interval * 5 / 2;
}

// The arbiter among the leaves from `first_leaf` on, after `failover_count` others did not answer:
// on the next leaf, or else on the next host. It has the ports of `nic`, since NICs of different
// planes share no link.
NicId find_core_arbiter(const NicContext& nic, std::uint32_t first_leaf, std::uint32_t leaf_count,
                        std::uint32_t failover_count) {
  const Topology& topology = *nic.profile->topology;
  for (const std::uint32_t leaf : {first_leaf + failover_count % leaf_count, first_leaf}) {
    const std::span<const NicId> nics = topology.get_leaf_nics(leaf);
    const std::size_t first_index =
        std::size_t{failover_count / leaf_count} *
        find_coprime(topology.get_config().nics_per_host, static_cast<std::uint32_t>(nics.size()));
    for (std::size_t offset = 0; offset < nics.size(); ++offset) {
      const NicId candidate = nics[(first_index + offset) % nics.size()];
      if (topology.get_location(candidate).plane_mask == nic.location.plane_mask) {
        return candidate;
      }
    }
  }
  return nic.id;
}

// Weighted max-min fairness, as one step of an iteration that the reports continue: the limited
// NICs divide what the others leave of `capacity`.
float compute_share_per_weight(const CoreDemand& demand, float capacity) {
  constexpr float kMinLimitedShare = 1.0F / 1024;
  return std::max((capacity - demand.unlimited_rate) /
                      std::max(demand.limited_weight, kMinLimitedShare * demand.weight),
                  capacity / demand.weight);
}

// In line rates.
float predict_rate(const CoreDemand& demand, float share_per_weight) {
  return std::min(demand.unlimited_rate + share_per_weight * demand.limited_weight,
                  demand.nic_count);
}

}  // namespace

Picoseconds CoreArbiter::get_level_lifetime(const Profile& profile) {
  return 2 * profile.round_trip + get_report_lifetime(profile);
}

// After a pause, the first arbiter gets another chance.
void CoreArbiter::Parent::record_request(Picoseconds timeout, Picoseconds now) {
  const Picoseconds wait = now - (request_time == kNever ? reply_time : request_time);
  if (wait > 2 * timeout) {
    failover_count = 0;
  } else if (request_time != kNever && wait > timeout) {
    ++failover_count;
  }
  request_time = request_time == kNever || wait > timeout ? now : request_time;
}

// The NICs of a step start at different times. The first must not get the shares of the later ones,
// so a new peak is extrapolated over the delay of a report and its reply.
float CoreArbiter::SenderCounts::record_count(const Profile& profile, float count,
                                              Picoseconds now) {
  constexpr float kExtrapolationFactor = 3;
  const float elapsed_time = convert_to_float(now - std::exchange(time, now));
  const auto decay = [&](float value, Picoseconds lifetime) {
    return value * std::max(1 - elapsed_time / convert_to_float(lifetime), 0.0F);
  };
  peak = decay(peak, 2 * get_level_lifetime(profile));
  const float known_count = std::max(peak, std::exchange(latest_count, count));
  growth = decay(growth, profile.get_base_round_trip(Distance::kPod) / 2) +
           std::max(count - known_count, 0.0F);
  peak = std::max(peak, count);
  return count + kExtrapolationFactor * growth;
}

CoreArbiter::Parent& CoreArbiter::get_parent(Tier tier, std::uint32_t pod) {
  if (tier != kDestinationTier) {
    return tiers_[tier].parent;
  }
  destinations_.resize(std::max<std::size_t>(destinations_.size(), pod + 1));
  return destinations_[pod].parent;
}

void CoreArbiter::send_report(NicContext& nic, Tier tier, const Sum& sum, PlaneMask planes,
                              Picoseconds now) {
  const std::uint32_t pod = sum.pod;
  const Profile& profile = *nic.profile;
  const Topology& topology = *profile.topology;
  // A leaf's arbiter gets the time to replace the pod's.
  const std::array timeouts = {3 * get_report_lifetime(profile), get_report_lifetime(profile),
                               get_level_lifetime(profile)};
  Parent& parent = get_parent(tier, pod);
  parent.record_request(timeouts[tier], now);
  const std::uint32_t leaf_count = topology.get_pod_leaf_count();
  const std::uint32_t arbiter_pod = tier == kPodTier ? topology.get_pod(nic.location.leaf) : pod;
  const NicId arbiter =
      tier == kLeafTier
          ? find_core_arbiter(nic, nic.location.leaf, 1, parent.failover_count)
          : find_core_arbiter(nic, arbiter_pod * leaf_count, leaf_count, parent.failover_count);
  const CoreFields fields = {tier, sum.is_lasting, static_cast<std::uint16_t>(pod), sum.demand, {}};
  if (arbiter == nic.id) {
    record_report(nic, fields, nic.id, planes, ++report_count_, now);
    return;
  }
  // The loss of a sum would delay many NICs.
  PacketHeader& header = nic.queue_control_packet(
      PacketKind::kDemand, arbiter, nic.ports.take_in_rotation(planes, tier == kLeafTier ? 1 : 2),
      nic.draw_label());
  header.flags = HeaderFlags::kIsCoreDemand;
  header.sequence = ++report_count_;
  header.core = fields;
}

void CoreArbiter::handle_packet(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  if (header.core.tier >= kTierCount ||
      header.core.pod >= nic.profile->topology->get_config().pod_count) {
    ++nic.counters.rejected_packets;
  } else if ((header.flags & HeaderFlags::kIsDemandReply) != 0) {
    record_reply(nic, header.core, now);
  } else {
    record_report(nic, header.core, header.source, header.plane_mask, header.sequence, now);
  }
}

// The sum waits for the reports that were sent at the same time. They arrive half a round trip
// after the arbiter's own. More frequent sums would fill the ports of the next arbiter.
void CoreArbiter::record_report(const NicContext& nic, const CoreFields& fields, NicId source,
                                PlaneMask planes, std::uint32_t number, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const std::uint32_t leaf = profile.get_location(source).leaf;
  const std::array origins = {source, leaf, profile.topology->get_pod(leaf)};
  const std::uint64_t key = std::uint64_t{fields.pod} << 32 | origins[fields.tier];
  TierState& tier = tiers_[fields.tier];
  auto report = std::ranges::lower_bound(tier.reports, key, {}, &Report::key);
  if (report == tier.reports.end() || report->key != key) {
    report = tier.reports.insert(report, {.key = key});
  } else if (report->nic == source && compute_distance(report->number, number) < 0 &&
             now - report->time < profile.core_report_interval) {
    return;
  }
  report->demand = fields.demand;
  report->is_lasting = fields.is_lasting != 0;
  report->nic = source;
  report->planes = planes;
  report->time = now;
  report->number = number;
  report->is_new = true;
  const Picoseconds round_trip =
      profile.get_base_round_trip(fields.tier == kLeafTier ? Distance::kLeaf : Distance::kPod);
  tier.due_time =
      std::min(tier.due_time, now + round_trip * (source == nic.id ? 1 : 0) / 2 +
                                  std::max(round_trip / 8, 2 * profile.core_round_time));
}

std::vector<CoreArbiter::Sum> CoreArbiter::sum_reports(const Profile& profile, Tier tier,
                                                       Picoseconds now) {
  TierState& state = tiers_[tier];
  state.due_time = kNever;
  std::erase_if(state.reports, [&](const Report& report) {
    return now - report.time >
           get_report_lifetime(profile) +
               (report.is_lasting ? profile.core_refresh_interval : Picoseconds{0});
  });
  std::vector<Sum> sums;
  for (Report& report : state.reports) {
    if (sums.empty() || sums.back().pod != report.get_pod()) {
      sums.push_back({report.get_pod(), {}, false, false});
    }
    sums.back().demand += report.demand;
    sums.back().is_lasting = sums.back().is_lasting || report.is_lasting;
    sums.back().is_new = sums.back().is_new || report.is_new;
    report.awaits_reply = std::exchange(report.is_new, false) || report.awaits_reply;
    report.summed_weight = report.demand.weight;
  }
  return sums;
}

void CoreArbiter::run_timers(NicContext& nic, PlaneMask planes, Picoseconds now) {
  if (tiers_[kLeafTier].due_time <= now) {
    for (const Sum& sum : sum_reports(*nic.profile, kLeafTier, now)) {
      if (sum.is_new) {
        send_report(nic, kPodTier, sum, planes, now);
      }
    }
  }
  if (tiers_[kPodTier].due_time <= now) {
    divide_outgoing_links(nic, planes, now);
  }
  if (tiers_[kDestinationTier].due_time <= now) {
    divide_incoming_links(nic, now);
  }
}

void CoreArbiter::divide_outgoing_links(NicContext& nic, PlaneMask planes, Picoseconds now) {
  const Profile& profile = *nic.profile;
  const Topology& topology = *profile.topology;
  std::vector<Sum> sums = sum_reports(profile, kPodTier, now);
  CoreDemand total{};
  for (const Sum& sum : sums) {
    total += sum.demand;
    if (sum.demand.weight == 0) {
      send_replies(nic, kPodTier, sum.pod, {}, now);
    }
  }
  std::erase_if(sums, [](const Sum& sum) { return sum.demand.weight == 0; });
  const float expected_count =
      std::min(sender_counts_.record_count(profile, total.nic_count, now),
               static_cast<float>(topology.get_pod_nic_count() * sums.size()));
  if (sums.empty()) {
    return;
  }
  const float capacity = profile.compute_core_capacity(total.nic_count);
  const float mean_weight = total.weight / total.nic_count;
  const float expected_weight = mean_weight * (expected_count - total.nic_count);
  destinations_.resize(std::max<std::size_t>(destinations_.size(), sums.back().pod + 1));
  const auto get_limit = [&](const Sum& sum) {
    const Destination& destination = destinations_[sum.pod];
    return destination.max_rate != 0 &&
                   now - destination.parent.reply_time < get_report_lifetime(profile)
               ? destination.max_rate
               : capacity;
  };

  // What a destination does not admit goes to the others.
  float share_per_weight = 0;
  for (std::size_t count = 0; count <= sums.size(); ++count) {
    CoreDemand demand = {expected_weight, expected_weight, 0, 0};
    float free_capacity = capacity;
    for (const Sum& sum : sums) {
      if (count != 0 &&
          get_limit(sum) < std::min(predict_rate(sum.demand, share_per_weight), capacity)) {
        free_capacity -= get_limit(sum);
      } else {
        demand += sum.demand;
      }
    }
    const float earlier_share = share_per_weight;
    share_per_weight = std::max(
        share_per_weight, demand.weight == 0 ? 0 : compute_share_per_weight(demand, free_capacity));
    if (share_per_weight == earlier_share) {
      break;
    }
  }

  for (const Sum& sum : sums) {
    const float limit = get_limit(sum);
    const float rate = predict_rate(sum.demand, share_per_weight);
    const bool is_capped = limit < std::min(rate, capacity);
    send_replies(
        nic, kPodTier, sum.pod,
        {.share_per_weight =
             is_capped ? compute_share_per_weight(sum.demand, limit) : share_per_weight,
         .min_weight = ShareTable::kMinEqualShare * mean_weight,
         .equal_share = std::min(capacity / sender_counts_.peak, limit / sum.demand.nic_count)},
        now);
    // With two pods, the outgoing links of one are the incoming links of the other.
    Picoseconds& report_time = destinations_[sum.pod].next_report_time;
    if (topology.get_config().pod_count > 2 && (now >= report_time || sender_counts_.growth != 0)) {
      report_time = now + profile.core_report_interval / 2;
      // A limit would come too late for writes that end within a round trip. A new one also has to
      // be worth the next, in which it would hold back later writes.
      const Picoseconds min_duration =
          limit < capacity ? profile.round_trip : 2 * profile.round_trip;
      const float lasting_rate =
          std::min({rate, capacity,
                    sum.demand.weight / (profile.byte_rate * convert_to_float(min_duration))});
      send_report(
          nic, kDestinationTier,
          {sum.pod, {sum.demand.weight, 0, lasting_rate, sum.demand.nic_count}, sum.is_lasting},
          planes, now);
    }
  }
}

// Weighted max-min fairness among the source pods, whose reports have the rates that they could
// send.
void CoreArbiter::divide_incoming_links(NicContext& nic, Picoseconds now) {
  for (const Sum& sum : sum_reports(*nic.profile, kDestinationTier, now)) {
    const float capacity = nic.profile->compute_core_capacity(sum.demand.nic_count);
    float share_per_weight = 0;
    // Where the links of both pods are full, rounding must not set a limit.
    for (bool is_rising = sum.demand.unlimited_rate > 1.001F * capacity; is_rising;) {
      CoreDemand demand{};
      for (const Report& report : tiers_[kDestinationTier].reports) {
        const bool is_limited =
            report.demand.unlimited_rate > share_per_weight * report.demand.weight;
        (is_limited ? demand.limited_weight : demand.unlimited_rate) +=
            is_limited ? report.demand.weight : report.demand.unlimited_rate;
      }
      const float next_share = (capacity - demand.unlimited_rate) / demand.limited_weight;
      is_rising = demand.limited_weight != 0 && next_share > share_per_weight;
      share_per_weight = is_rising ? next_share : share_per_weight;
    }
    send_replies(nic, kDestinationTier, sum.pod, {share_per_weight, 0, 0}, now);
  }
}

// A steep cut does not wait for the next report.
void CoreArbiter::send_replies(NicContext& nic, Tier tier, std::uint32_t pod,
                               const CoreLevel& level, Picoseconds now) {
  constexpr float kMinUnannouncedRatio = 15.0F / 16;
  CoreFields fields = {tier, 0, static_cast<std::uint16_t>(pod), {}, level};
  for (Report& report : std::ranges::equal_range(tiers_[tier].reports, pod, {}, &Report::get_pod)) {
    const bool is_cut =
        level.share_per_weight < kMinUnannouncedRatio * report.sent_share_per_weight &&
        report.demand.weight != 0 && level.share_per_weight * level.min_weight < 1;
    if (report.summed_weight < 0 || !(std::exchange(report.awaits_reply, false) || is_cut)) {
      continue;
    }
    report.sent_share_per_weight = level.share_per_weight;
    fields.demand.weight = report.summed_weight;
    if (report.nic == nic.id) {
      record_reply(nic, fields, now);
    } else {
      PacketHeader& reply = nic.queue_control_packet(PacketKind::kDemand, report.nic, report.planes,
                                                     nic.draw_label());
      reply.flags = HeaderFlags::kIsCoreDemand | HeaderFlags::kIsDemandReply;
      reply.core = fields;
    }
  }
}

void CoreArbiter::record_reply(NicContext& nic, const CoreFields& fields, Picoseconds now) {
  Parent& parent = get_parent(static_cast<Tier>(fields.tier), fields.pod);
  parent.reply_time = now;
  parent.request_time = kNever;
  if (fields.tier == kLeafTier) {
    replies_.push_back(fields);
  } else if (fields.tier == kPodTier) {
    // The leaf keeps its share, although its weight may have changed since the report that this
    // answers.
    constexpr float kMaxRaise = 1.25F;
    float weight = 0;
    for (const Report& report :
         std::ranges::equal_range(tiers_[kLeafTier].reports, fields.pod, {}, &Report::get_pod)) {
      weight += std::max(report.summed_weight, 0.0F);
    }
    if (weight != 0 && fields.demand.weight == 0) {
      return;
    }
    CoreLevel level = fields.level;
    level.share_per_weight *= weight == 0 ? 1 : std::min(fields.demand.weight / weight, kMaxRaise);
    send_replies(nic, kLeafTier, fields.pod, level, now);
  } else {
    float& limit = destinations_[fields.pod].max_rate;
    if (limit == 0 && fields.level.share_per_weight != 0) {
      tiers_[kPodTier].due_time = now;
    }
    limit = fields.level.share_per_weight * fields.demand.weight;
  }
}

std::optional<CoreFields> CoreArbiter::poll_reply() {
  if (replies_.empty()) {
    return std::nullopt;
  }
  const CoreFields reply = replies_.back();
  replies_.pop_back();
  return reply;
}

std::size_t CoreArbiter::get_memory_size() const {
  std::size_t size = destinations_.get_memory_size();
  for (const TierState& tier : tiers_) {
    size += tier.reports.get_memory_size();
  }
  return size;
}

}  // namespace spray::transport
