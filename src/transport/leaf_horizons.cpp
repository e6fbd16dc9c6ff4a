#include "transport/leaf_horizons.hpp"

#include "transport/congestion_feedback.hpp"

namespace spray::transport {
namespace {

// Two consecutive reports or replies may be lost.
Picoseconds compute_expiry_time(const Profile& profile, Picoseconds now) {
  return now + 4 * profile.backlog_report_interval;
}

// The leaf's first NIC with the same ports, since NICs of different planes share no link.
NicId find_arbiter(const NicContext& nic) {
  const Topology& topology = *nic.profile->topology;
  return *std::ranges::find(topology.get_leaf_nics(nic.location.leaf), nic.location.plane_mask,
                            [&](NicId id) { return topology.get_location(id).plane_mask; });
}

void set_deadlines(NicContext& nic, const HorizonFields& horizons, Picoseconds now) {
  // The arbiter's reports are half an interval old on average.
  const Picoseconds start_time = now - nic.profile->backlog_report_interval / 2;
  nic.leaf_deadlines = {.outgoing = start_time + Picoseconds{horizons.outgoing_ps},
                        .incoming = start_time + Picoseconds{horizons.incoming_ps}};
}

}  // namespace

void LeafHorizons::send_report(NicContext& nic, const BacklogFields& backlogs, PlaneMask planes,
                               Picoseconds now) {
  const Profile& profile = *nic.profile;
  next_report_time_ = now + profile.backlog_report_interval;
  const NicId arbiter = find_arbiter(nic);
  if (arbiter == nic.id) {
    set_deadlines(nic, record_report(profile, nic.id, backlogs, now), now);
    return;
  }
  if (now >= expiry_time_) {
    nic.leaf_deadlines = {};
  }
  nic.queue_control_packet(PacketKind::kBacklogReport, arbiter,
                           nic.ports.take_in_rotation(planes, 1), 0)
      .backlogs = backlogs;
}

void LeafHorizons::handle_packet(NicContext& nic, const PacketHeader& header, Picoseconds now) {
  const Profile& profile = *nic.profile;
  if (!profile.balances_uplinks) {
    return;
  }
  if ((header.flags & HeaderFlags::kHasHorizons) != 0) {
    set_deadlines(nic, header.horizons, now);
    expiry_time_ = compute_expiry_time(profile, now);
    return;
  }
  const HorizonFields horizons = record_report(profile, header.source, header.backlogs, now);
  PacketHeader& reply =
      nic.queue_control_packet(PacketKind::kBacklogReport, header.source, header.plane_mask, 0);
  reply.flags = HeaderFlags::kHasHorizons;
  reply.horizons = horizons;
}

float LeafHorizons::compute_share(const Profile& profile, float backlog, Picoseconds deadline,
                                  Picoseconds now) {
  return std::clamp(backlog / (convert_to_float(deadline - now) * profile.byte_rate),
                    kEqualPart * profile.equal_uplink_share, 1.0F);
}

HorizonFields LeafHorizons::record_report(const Profile& profile, NicId source,
                                          const BacklogFields& backlogs, Picoseconds now) {
  std::erase_if(reports_, [&](const Report& report) { return report.expiry_time <= now; });
  const auto found = std::ranges::find(reports_, source, &Report::nic);
  Report& report = found != reports_.end() ? *found : reports_.emplace_back();
  const auto make_load = [](const Load& earlier, const NicBacklog& backlog) {
    return Load{backlog, std::max(earlier.peak_size, backlog.remote_size)};
  };
  report = {.outgoing = make_load(report.outgoing, backlogs.outgoing),
            .incoming = make_load(report.incoming, backlogs.incoming),
            .expiry_time = compute_expiry_time(profile, now),
            .nic = source};
  return {.outgoing_ps = compute_horizon(profile, &Report::outgoing).count(),
          .incoming_ps = compute_horizon(profile, &Report::incoming).count()};
}

// NICs that started with about equal backlogs keep equal shares. Their later differences come from
// faults, and promise P3 does not allow one NIC to yield to another that a fault has delayed.
bool LeafHorizons::has_even_loads(const Profile& profile, Load Report::*direction) const {
  constexpr float kMaxPeakMultiple = 1.1F;  // Of the mean.
  float max_size = 0;
  float size_sum = 0;
  float nic_count = 0;
  for (const Report& report : reports_) {
    const float size = (report.*direction).peak_size;
    max_size = std::max(max_size, size);
    size_sum += size;
    nic_count += size > 0 ? 1 : 0;
  }
  // A peak is sampled up to an interval late.
  const float sampling_error =
      convert_to_float(profile.backlog_report_interval) * profile.byte_rate;
  return (max_size - sampling_error) * nic_count <= kMaxPeakMultiple * size_sum;
}

// Returns 0 for even loads, or if the links are no bottleneck. A NIC that needs longer than the
// horizon at its line rate takes less than its proportional share, which shortens the horizon.
Picoseconds LeafHorizons::compute_horizon(const Profile& profile, Load Report::*direction) const {
  if (has_even_loads(profile, direction)) {
    return Picoseconds{0};
  }
  float horizon_size = std::numeric_limits<float>::infinity();  // At a NIC's line rate.
  for (;;) {
    auto link_count = static_cast<float>(profile.topology->get_config().spine_count);
    float shared_size = 0;
    for (const Report& report : reports_) {
      const NicBacklog& backlog = (report.*direction).backlog;
      if (backlog.total_size > horizon_size) {
        link_count -= backlog.remote_size / backlog.total_size;
      } else {
        shared_size += backlog.remote_size;
      }
    }
    if (link_count <= 0 || shared_size / link_count >= horizon_size) {
      return convert_to_duration(horizon_size / profile.byte_rate);
    }
    horizon_size = shared_size / link_count;
  }
}

}  // namespace spray::transport
