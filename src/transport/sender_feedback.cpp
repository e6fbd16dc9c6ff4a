#include "transport/arrival_offsets.hpp"
#include "transport/sender.hpp"

namespace spray::transport {
namespace {

float decode_share(std::uint8_t share) { return static_cast<float>(share) * (1.0F / 255); }

}  // namespace

void Sender::handle_ack(NicContext& nic, PathHealth& health, const PacketHeader& header,
                        Picoseconds now) {
  // The stripe's record usually names the connection, which saves a hash lookup.
  const AckFields& ack = header.ack;
  const SentStripes& stripes = recovery_.get_stripes();
  const SentStripe* stripe =
      ack.stripe_id < stripes.get_id_bound() ? &stripes[ack.stripe_id] : nullptr;
  const bool is_stripe_known =
      stripe != nullptr && stripe->get_unresolved_members() != 0 &&
      stripe->sequence == ack.stripe_sequence &&
      ((stripe->generation ^ header.flags) & HeaderFlags::kGenerationMask) == 0 &&
      connections_[stripe->connection_index].paths.peer == header.source;
  const std::uint32_t* found_index =
      is_stripe_known ? &stripe->connection_index : connection_indices_.find(header.source);
  if (found_index == nullptr || connections_[*found_index].incarnation != header.incarnation) {
    ++nic.counters.rejected_packets;
    return;
  }
  const std::uint32_t index = *found_index;
  SendConnection& connection = connections_[index];
  connection.liveness.record_answer(now);
  connection.paths.advertisement = extract_advertisement(*nic.profile, header);
  const bool has_advanced = connection.writes.record_acknowledgement(header.sequence);
  const bool was_stalled = connection.liveness.get_stall_time(now) > nic.profile->loss_deadline;
  // A trim that is reported too late to slow the sender could recur forever, and is no progress.
  if (has_advanced || (header.flags & HeaderFlags::kHasNewBytes) != 0 ||
      (is_stripe_known && (ack.arrived | ack.trimmed | (ack.placed & stripe->outstanding)) != 0)) {
    connection.liveness.record_progress(*nic.profile, now);
    connection.paths.has_verified_route = false;
  }
  if (is_stripe_known) {
    handle_stripe_ack(nic, health, header, now);
  } else {
    congestion_.record_late_arrivals(connection.window, count_bits(ack.arrived));
    // A deadline that expires before the ACKs come leaves the sender without round-trip samples
    // and congestion reports, and its repeats then keep the queues full.
    if (nic.profile->topology != nullptr &&
        (ack.trimmed != 0 || (was_stalled && ack.arrived != 0))) {
      recovery_.back_off(*nic.profile, now);
    }
    // On a route slower than the loss deadline, every rejection outlives its stripe's record.
    const auto status = static_cast<WriteStatus>(ack.status);
    const std::uint32_t write_index =
        status == WriteStatus::kOk ? kNoIndex
                                   : connection.writes.find_write(writes_, ack.stripe_sequence);
    if (write_index != kNoIndex) {
      connection.writes.reject_write(writes_, write_index, status);
    }
  }
  complete_writes(nic, index);
  recovery_.track_cumulative_sequence(connection, index, now);
  // Repeats that are sent at once circulate through a slightly overloaded leaf, a round trip each,
  // until its trims look like an incast. They wait for the connection's next turn instead.
  if (2 * decode_share(ack.trim_share) >= nic.profile->target_trim_share && ack.corrupt == 0 &&
      connection.is_scheduled && nic.profile->has_stale_feedback(count_sending_connections())) {
    wake_transmission();
  } else {
    schedule_connection(index);
  }
}

void Sender::handle_stripe_ack(NicContext& nic, PathHealth& health, const PacketHeader& header,
                               Picoseconds now) {
  const Profile& profile = *nic.profile;
  const AckFields& ack = header.ack;
  const SentStripe& stripe = recovery_.get_stripes()[ack.stripe_id];
  SendConnection& connection = connections_[stripe.connection_index];
  const LossRecovery::Context context = {nic, health, connection, now};
  const LossRecovery::AckResult result = recovery_.measure_ack(context, header, !is_draining());
  const auto [arrived, trimmed, corrupt] = result.outcomes;
  const CongestionFeedback feedback = {
      .send_time = stripe.send_time,
      .base_round_trip = result.min_rtt,
      .queueing_delay = result.queueing_delay,
      .arrived_count = count_bits(arrived),
      .dropped_count = count_bits(trimmed),
      .is_marked = (ack.marked & arrived) != 0,
      .is_dropped_at_last_hop = (header.flags & HeaderFlags::kTrimmedAtLastHop) != 0,
      .sender_count = ack.sender_count,
      .fair_share = 1 / ack.share_divisor.decode(),
      .trim_share = decode_share(ack.trim_share),
      .mark_share = decode_share(ack.mark_share)};
  handle_congestion(nic, health, stripe.connection_index, feedback, now);
  if (profile.balances_uplinks) {
    balance_uplinks(nic, health, header, {arrived, trimmed, corrupt}, feedback, now);
  }
  path_selector_.get_detour_limiter().record_queues(stripe.planes, ack.marked | trimmed);
  if (profile.balances_labels || profile.recycles_labels) {
    update_labels(nic, header, {arrived, trimmed, corrupt}, feedback);
  }
  const std::uint32_t write_index = stripe.write_index;
  const auto status = static_cast<WriteStatus>(ack.status);
  if (recovery_.apply_ack(context, ack, result) != 0 && status != WriteStatus::kOk) {
    connection.writes.reject_write(writes_, write_index, status);
  }
}

void Sender::update_labels(NicContext& nic, const PacketHeader& header, MemberOutcomes outcomes,
                           const CongestionFeedback& feedback) {
  const Profile& profile = *nic.profile;
  const AckFields& ack = header.ack;
  const SentStripe& stripe = recovery_.get_stripes()[ack.stripe_id];
  if (profile.balances_labels) {
    label_balancer_.record_report(
        nic, ack.stripe_id, stripe,
        {.arrived = outcomes.arrived,
         .trimmed = feedback.is_dropped_at_last_hop ? MemberMask{0} : outcomes.trimmed,
         .delays = extract_member_delays(profile, header, feedback.queueing_delay),
         .sender_count = feedback.sender_count});
    label_balancer_.replace_labels(nic, ack.stripe_id, stripe, outcomes.corrupt);
  } else if (outcomes.corrupt != 0) {
    path_selector_.record_loss(profile, stripe.connection_index, stripe.send_time);
  } else if (outcomes.arrived != 0 && (stripe.outstanding & ~ack.placed) == 0 &&
             !stripe.has_lost_member && !feedback.is_marked) {
    path_selector_.record_delivery(stripe.connection_index, {stripe.planes, stripe.label});
  }
}

void Sender::handle_congestion(NicContext& nic, const PathHealth& health,
                               std::uint32_t connection_index, CongestionFeedback feedback,
                               Picoseconds now) {
  const Profile& profile = *nic.profile;
  SendConnection& connection = connections_[connection_index];
  const float weight = connection.weight.decode();
  feedback.posted_share = weight / posted_weight_sum_;
  feedback.current_share = weight / std::max(static_cast<float>(weight_sum_), weight);
  feedback.remaining_share = std::min(connection.backlog / weight, 1.0F);
  feedback.in_flight_count = connection.flight.packet_count;
  feedback.is_same_leaf = connection.paths.leaf == nic.location.leaf;
  feedback.peer_count = count_sending_connections();
  constexpr float kShareTolerance = 0.1F;
  if (profile.paces_uplinks && !profile.has_stale_feedback(feedback.sender_count) &&
      std::abs(feedback.fair_share * static_cast<float>(feedback.sender_count) - 1) <
          kShareTolerance) {
    feedback.equal_share = feedback.fair_share;
  }
  // A receiver with more backlog than its senders is overrun, above all when their other
  // connections finish. If its reports are stale, trimming costs less than following them.
  const bool has_finished_peers =
      feedback.current_share >= kExcessShareMultiple * feedback.posted_share;
  const float max_multiple = has_finished_peers ? kExcessShareMultiple : 2;
  // A receiver without queues shows that its senders with more backlog do not use their shares.
  const float available_share =
      feedback.mark_share < kBusyMarkShare / 4
          ? std::max(feedback.fair_share,
                     1 / static_cast<float>(std::max(feedback.sender_count, 1U)))
          : feedback.fair_share;
  feedback.has_excess_share =
      feedback.current_share >= max_multiple * available_share &&
      connection.writes.has_unsent_packets() &&
      !(profile.has_trimming && profile.has_stale_feedback(feedback.sender_count));
  if (feedback.has_excess_share) {
    const std::uint32_t plane_count =
        count_bits(PathHealth::get_usable_planes(connection.paths, health.get_usable_planes(nic)));
    feedback.fair_share *= static_cast<float>(plane_count) / static_cast<float>(profile.port_count);
  }
  congestion_.handle_feedback(nic, connection.window, feedback, now);
}

}  // namespace spray::transport
