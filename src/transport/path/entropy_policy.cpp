#include "transport/path/entropy_policy.hpp"

#include <cmath>

#include "transport/congestion_feedback.hpp"

namespace spray::transport {

void EntropyPolicy::add_connection(NicContext& nic) {
  if (connections_.empty()) {
    plane_count_ = nic.profile->plane_count;
    change_credit_ = nic.draw_fraction();
  }
  connections_.emplace_back();
  for (std::uint32_t plane = 0; plane < nic.profile->plane_count; ++plane) {
    single_labels_.push_back(nic.draw_label());
  }
}

MemberLabels& EntropyPolicy::open_member_labels(std::uint32_t stripe_id) {
  if (stripe_id >= sent_labels_.size()) {
    sent_labels_.resize(stripe_id + 1);
  }
  latest_stripe_id_ = stripe_id;
  return sent_labels_[stripe_id];
}

// Takes over a table that has been unused for a loss deadline, so the tables' memory depends on the
// NIC's packet rate and not on its connection count.
std::uint32_t EntropyPolicy::allocate_table(const Profile& profile, std::uint32_t connection_index,
                                            Picoseconds now) {
  const auto oldest = std::ranges::min_element(tables_, {}, &Table::last_use_time);
  auto index = static_cast<std::uint32_t>(oldest - tables_.begin());
  if (oldest != tables_.end() &&
      oldest->last_use_time + profile.single_label_interval + profile.loss_deadline < now) {
    connections_[oldest->connection_index].table_index = kNoIndex;
  } else {
    index = static_cast<std::uint32_t>(tables_.size());
    tables_.emplace_back();
  }
  tables_[index] = {
      .queues = {}, .ack_labels = {}, .last_use_time = now, .connection_index = connection_index};
  tables_[index].queues.resize(profile.plane_count);
  return index;
}

Route EntropyPolicy::select_route(NicContext& nic, const PathHealth& health,
                                  SendConnection& connection, const RouteRequest& request) const {
  Route route = PathPolicyBase::select_route(nic, health, connection, request);
  const std::uint32_t table_index = connections_[request.connection_index].table_index;
  if (table_index != kNoIndex && !tables_[table_index].ack_labels.is_empty()) {
    route.label = tables_[table_index].ack_labels[0];
  }
  return route;
}

void EntropyPolicy::record_stripe(NicContext& nic, const SendConnection& connection,
                                  std::uint32_t stripe_id, const SentStripe& stripe) {
  if (connection.paths.has_verified_route) {
    open_member_labels(stripe_id).fill(
        static_cast<std::uint16_t>(connections_[stripe.connection_index].verified_label));
  } else if (connection.paths.leaf == nic.location.leaf) {
    open_member_labels(stripe_id).fill(stripe.label);
  } else {
    assign_labels(nic, connection.paths.peer, stripe_id, stripe,
                  connection.liveness.has_recent_progress(*nic.profile, stripe.send_time));
  }
}

void EntropyPolicy::assign_labels(NicContext& nic, NicId peer, std::uint32_t stripe_id,
                                  const SentStripe& stripe, bool has_progress) {
  // Stripe intervals, in units of Profile::single_label_interval, below which a connection gets a
  // table and continues to use it.
  constexpr float kMaxAllocationInterval = 0.9F;
  constexpr float kMaxTableInterval = 1.5F;
  const Profile& profile = *nic.profile;
  const Picoseconds now = stripe.send_time;
  Connection& connection = connections_[stripe.connection_index];
  const float single_label_interval = convert_to_float(profile.single_label_interval);
  if (connection.last_send_time != kNever) {
    // One short interval, as before a retransmission, does not allocate a table.
    connection.stripe_interval =
        std::max({convert_to_float(now - connection.last_send_time),
                  std::min(connection.stripe_interval / 2, single_label_interval), 1.0F});
    if (connection.table_index == kNoIndex &&
        connection.stripe_interval < kMaxAllocationInterval * single_label_interval) {
      connection.table_index = allocate_table(profile, stripe.connection_index, now);
    }
  }
  connection.last_send_time = now;
  if (connection.table_index != kNoIndex &&
      !tables_[connection.table_index].ack_labels.is_empty()) {
    tables_[connection.table_index].ack_labels.pop_front();
  }

  MemberLabels& labels = open_member_labels(stripe_id);
  if (connection.table_index == kNoIndex ||
      connection.stripe_interval > kMaxTableInterval * single_label_interval) {
    visit_members(stripe.planes, stripe.outstanding, [&](std::uint32_t index, std::uint32_t plane) {
      labels[index] = (connection.skipped_labels >> plane & 1) != 0
                          ? nic.draw_label()
                          : get_single_label(stripe.connection_index, plane);
    });
    connection.skipped_labels &= ~stripe.planes;
    return;
  }
  Table& table = tables_[connection.table_index];
  table.last_use_time = now;
  if (now >= table.next_probe_time) {
    table.next_probe_time = now + profile.probe_interval;
    if (now >= table.loss_end_time) {
      table.queues[table.loss_plane].unfreeze_labels();
    }
    for (std::uint32_t plane = 0; plane < profile.plane_count; ++plane) {
      table.queues[plane].probe_retired_labels(
          nic, peer, plane, has_progress ? 0 : HeaderFlags::kHasLowPriority, now);
    }
  }
  visit_members(stripe.planes, stripe.outstanding, [&](std::uint32_t index, std::uint32_t plane) {
    labels[index] = table.queues[plane].take_label(nic, now);
  });
}

void EntropyPolicy::record_report(NicContext& nic, const StripeReport& report) {
  const auto& [stripe_id, stripe, header, outcomes, feedback] = report;
  record_delays(nic, stripe_id, stripe,
                {.arrived = outcomes.arrived,
                 .trimmed = feedback.is_dropped_at_last_hop ? MemberMask{0} : outcomes.trimmed,
                 .delays = extract_member_delays(*nic.profile, header, feedback.queueing_delay)});
  replace_labels(nic, stripe_id, stripe, outcomes.corrupt, 0);
}

void EntropyPolicy::record_loss(NicContext& nic, const StripeLoss& loss) {
  replace_labels(nic, loss.stripe_id, loss.stripe, loss.members, loss.backlog);
}

void EntropyPolicy::record_delays(NicContext& nic, std::uint32_t stripe_id,
                                  const SentStripe& stripe, const Report& report) {
  if (stripe_id >= sent_labels_.size()) {
    return;
  }
  const Profile& profile = *nic.profile;
  Connection& connection = connections_[stripe.connection_index];
  const MemberLabels& labels = sent_labels_[stripe_id];
  const MemberMask other_members = update_single_labels(nic, stripe, labels, report);
  if (connection.table_index == kNoIndex) {
    return;
  }
  Table& table = tables_[connection.table_index];
  // Of a stripe's several ACKs, only one reports member 0.
  if (((report.arrived | report.trimmed) & 1) != 0 &&
      static_cast<float>(table.ack_labels.get_size()) < profile.max_window) {
    table.ack_labels.append() = stripe.label;
  }
  const float max_delay =
      report.delays.first_delay +
      report.delays.offset_unit * static_cast<float>(std::ranges::max(report.delays.offsets));
  const float drain_time = convert_to_float(profile.drain_time);
  visit_members(stripe.planes, other_members, [&](std::uint32_t index, std::uint32_t plane) {
    LabelQueue& queue = table.queues[plane];
    const bool is_trimmed = (report.trimmed >> index & 1) != 0;
    const float delay =
        is_trimmed ? std::clamp(queue.get_mean_delay() + drain_time / 2, drain_time, 3 * drain_time)
                   : std::max(report.delays.get_delay(index), 1.0F);
    queue.return_label(nic, {.label = labels[index],
                             .send_time = stripe.send_time,
                             .delay = delay,
                             .hold_time = max_delay - delay,
                             .is_trimmed = is_trimmed});
  });
}

// If a link's labels are skipped once with a probability of its excess delay over the stripe
// interval, that excess is gone. That is the proportional term of the controller, and a replacement
// is its integral term.
MemberMask EntropyPolicy::update_single_labels(NicContext& nic, const SentStripe& stripe,
                                               const MemberLabels& labels, const Report& report) {
  constexpr float kProportionalGain = 1.5F;
  constexpr float kIntegralGain = 0.5F;
  constexpr float kTotalGain = kProportionalGain + kIntegralGain;
  constexpr float kMeanGain = 1.0F / 256;
  const Profile& profile = *nic.profile;
  Connection& connection = connections_[stripe.connection_index];
  const float mean_delay = mean_delay_;
  const float tolerance = convert_to_float(profile.packet_time);
  const float gain = connection.stripe_interval == 0
                         ? 0
                         : kTotalGain / std::max(connection.stripe_interval,
                                                 convert_to_float(profile.single_label_interval));
  float credit = change_credit_;
  float excess_sum = 0;
  MemberMask other_members = 0;
  visit_members(stripe.planes, report.arrived | report.trimmed,
                [&](std::uint32_t index, std::uint32_t plane) {
                  std::uint16_t& label = get_single_label(stripe.connection_index, plane);
                  if (label != labels[index]) {
                    other_members |= static_cast<MemberMask>(1U << index);
                    return;
                  }
                  if ((report.trimmed >> index & 1) != 0) {
                    label = nic.draw_label();
                    return;
                  }
                  const float excess_delay = report.delays.get_delay(index) - mean_delay;
                  excess_sum += excess_delay;
                  credit += gain * compute_positive_part(excess_delay - tolerance);
                  if (credit >= 1) [[unlikely]] {
                    credit -= std::floor(credit);
                    if (nic.draw_fraction() < kIntegralGain / kTotalGain) {
                      label = nic.draw_label();
                    } else {
                      connection.skipped_labels |= PlaneMask{1} << plane;
                    }
                  }
                });
  change_credit_ = credit;
  mean_delay_ = std::max(mean_delay + kMeanGain * excess_sum, 1.0F);
  return other_members;
}

// One gray link takes few packets, in one plane. Fewer labels avoid no other kind of loss, and only
// load the links less evenly. So do they in the round trips until the copies have settled.
void EntropyPolicy::Table::retire_label(const Profile& profile, std::uint32_t plane,
                                        std::uint16_t label, float backlog) {
  constexpr float kMinBacklogRttCount = 16;
  constexpr std::uint32_t kMaxLossCount = 3;
  if (last_use_time >= loss_end_time) {
    queues[loss_plane].unfreeze_labels();
    loss_plane = plane;
    loss_count = 0;
    // With fewer spines, half of the plane's labels would still be likely to include the link.
    const bool has_many_spines =
        static_cast<float>(4 * profile.topology->get_config().spine_count * profile.port_count) >=
        3 * profile.bandwidth_delay_product;
    if (has_many_spines &&
        backlog >= kMinBacklogRttCount * profile.byte_rate * convert_to_float(profile.round_trip)) {
      queues[plane].freeze_labels(label);
    }
  }
  if (plane != loss_plane || ++loss_count > kMaxLossCount) {
    queues[loss_plane].unfreeze_labels();
  }
  loss_end_time = last_use_time + profile.hold_down_time;
  queues[plane].retire_label(profile, label);
}

void EntropyPolicy::replace_labels(NicContext& nic, std::uint32_t stripe_id,
                                   const SentStripe& stripe, MemberMask members, float backlog) {
  if (stripe_id >= sent_labels_.size()) {
    return;
  }
  const std::uint32_t table_index = connections_[stripe.connection_index].table_index;
  visit_members(stripe.planes, members, [&](std::uint32_t index, std::uint32_t plane) {
    const std::uint16_t label = sent_labels_[stripe_id][index];
    if (std::uint16_t& single_label = get_single_label(stripe.connection_index, plane);
        label == single_label) {
      single_label = nic.draw_label();
    } else if (table_index != kNoIndex && !stripe.has_congestion) {
      tables_[table_index].retire_label(*nic.profile, plane, label, backlog);
    }
  });
}

void EntropyPolicy::handle_probe_reply(const PeerPaths& paths, std::uint32_t connection_index,
                                       std::uint32_t plane, const PacketHeader& reply) {
  const auto label = static_cast<std::uint16_t>(reply.label ^ reply.probe.label_difference);
  if (paths.verified_label == reply.label && paths.verified_plane == plane) {
    connections_[connection_index].verified_label = label;
  }
  if (connections_[connection_index].table_index != kNoIndex) {
    tables_[connections_[connection_index].table_index].queues[plane].handle_probe_reply(label);
  }
}

std::size_t EntropyPolicy::get_memory_size() const {
  std::size_t size = connections_.get_memory_size() + single_labels_.get_memory_size() +
                     tables_.get_memory_size() + sent_labels_.get_memory_size();
  for (const Table& table : tables_) {
    size += table.queues.get_memory_size() + table.ack_labels.get_memory_size();
    for (const LabelQueue& queue : table.queues) {
      size += queue.get_memory_size();
    }
  }
  return size;
}

}  // namespace spray::transport
