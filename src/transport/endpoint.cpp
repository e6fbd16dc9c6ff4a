#include "transport/endpoint.hpp"

#include "base/inlining.hpp"

namespace spray::transport {
namespace {

template <typename Value>
std::optional<Value> poll_queue(RingQueue<Value>& queue) {
  if (queue.is_empty()) {
    return std::nullopt;
  }
  const Value value = queue[0];
  queue.pop_front();
  return value;
}

}  // namespace

Endpoint::Endpoint(const Profile& profile, NicId id)
    : receiver_(profile), health_(profile, id), sender_(profile, 0), nic_(profile, id) {}

bool Endpoint::register_region(MemoryKey key, std::uint64_t base_address, std::uint64_t size,
                               RegionLifetime lifetime) {
  return receiver_.register_region(key, base_address, size, lifetime);
}

bool Endpoint::revoke_region(MemoryKey key) { return receiver_.revoke_region(key); }

void Endpoint::reserve_connections(std::uint32_t send_count, std::uint32_t receive_count) {
  sender_.reserve_connections(send_count);
  receiver_.reserve_connections(receive_count);
}

std::uint32_t Endpoint::post_write(const WriteRequest& request, Picoseconds now) {
  SPRAY_CHECK(request.size <= kMaxWriteSize &&
              request.remote_offset + request.size >= request.size);
  if (const Profile& profile = *nic_.profile;
      health_.is_step_start(profile, now) && profile.is_fabric() && profile.balances_planes()) {
    health_.record_omitted_ports(nic_, receiver_.find_omitted_planes(profile, now), now);
  }
  const std::uint32_t incarnation = sender_.post_write(nic_, health_, request, now);
  health_.record_post(*nic_.profile, now);
  if (request.exchange_round != 0 && nic_.profile->orders_exchanges()) {
    receiver_.get_slot_arbiter().record_post(nic_, health_.get_receive_planes(nic_),
                                             request.exchange_round, sender_.get_lookahead(), now);
  }
  update_deadline();
  return incarnation;
}

SPRAY_FLATTEN void Endpoint::handle_ack(const PacketHeader& header, Picoseconds now) {
  if (!sender_.try_handle_plain_ack(nic_, health_, header, now)) [[unlikely]] {
    sender_.handle_ack(nic_, health_, header, now);
    update_probe_deadline();
  }
  update_transfer_deadline();
}

void Endpoint::handle_control_packet(const PacketHeader& header, Member member, Picoseconds now) {
  if (header.kind <= PacketKind::kProbeReply && !is_keepalive(header)) {
    detect_backlog(header, member.plane, now);
  }
  switch (header.kind) {
    case PacketKind::kQuery:
      receiver_.handle_query(nic_, health_, header, member, now);
      break;
    case PacketKind::kProbe:
      if (header.probe.test_id == ProbeFields::kRouteCheckId && nic_.profile->is_fabric()) {
        route_checker_.record_probe(*nic_.profile, header, member.plane, now);
        break;
      }
      if (keepalives_.defer_probe(*nic_.profile, {header, member.plane}, now)) {
        break;
      }
      if (!keepalives_.is_active()) {
        ack_copier_.handle_probe(*nic_.profile, header, now);
      }
      receiver_.handle_probe(nic_, health_, header, member, now);
      sender_.handle_peer_probe(nic_, health_, header, member.plane, now);
      held_probes_.handle_probe(nic_, {header, member.plane}, now);
      break;
    case PacketKind::kProbeReply:
      sender_.handle_probe_reply(nic_, health_, header, member.plane, now);
      receiver_.announce_paths(nic_, health_, now);
      break;
    case PacketKind::kDemand:
      if ((header.flags & HeaderFlags::kIsCoreDemand) != 0 && nic_.profile->paces_cores) {
        sender_.handle_core_demand(nic_, header, now);
      } else if ((header.flags & HeaderFlags::kIsSlot) == 0 || !nic_.profile->orders_exchanges()) {
        leaf_arbiter_.handle_packet(nic_, header, now);
      } else if ((header.flags & (HeaderFlags::kIsDemandReply | HeaderFlags::kIsSchedule)) != 0) {
        sender_.handle_slot(nic_, health_, header, now);
      } else {
        receiver_.get_slot_arbiter().set_links(health_.get_advertisement(nic_).links);
        receiver_.get_slot_arbiter().handle_request(nic_, health_.get_receive_planes(nic_), header,
                                                    sender_.has_open_writes(), now);
      }
      break;
    default:
      health_.handle_link_packet(nic_, header, now);
      receiver_.announce_paths(nic_, health_, now);
  }
}

void Endpoint::detect_backlog(const PacketHeader& header, std::uint32_t plane, Picoseconds now) {
  const Profile& profile = *nic_.profile;
  const bool was_active = keepalives_.is_active();
  if (!profile.is_fabric() || !keepalives_.record_arrival(profile, header.source, plane,
                                                          health_.get_receive_planes(nic_), now)) {
    if (was_active && !keepalives_.is_active()) {
      sender_.record_own_backlog(profile, Picoseconds{0}, now);
    }
    return;
  }
  if (!was_active) {
    receiver_.visit_incomplete_sources(
        [&](NicId source) { keepalives_.add_peer(profile, source, now); });
  }
  // The answers to this NIC's own writes wait in the same backlog.
  sender_.record_own_backlog(profile, keepalives_.get_round_time(), now);
}

void Endpoint::handle_link_signal(std::uint32_t plane, bool is_up, Picoseconds now) {
  const PlaneMask plane_bit = (PlaneMask{1} << plane) & nic_.location.plane_mask;
  if (((is_up ? ~nic_.up_planes : nic_.up_planes) & plane_bit) != 0) {
    health_.handle_link_signal(nic_, plane, is_up, now);
  }
  nic_.up_planes = is_up ? nic_.up_planes | plane_bit : nic_.up_planes & ~plane_bit;
  sender_.wake_ports();
  update_deadline();
}

void Endpoint::handle_port_backlog(std::uint32_t plane, Picoseconds idle_time) {
  nic_.ports.extend_backlog(plane, idle_time);
}

SPRAY_FLATTEN bool Endpoint::run_due_events(Picoseconds now, Stripe& stripe) {
  const Profile& profile = *nic_.profile;
  if (receiver_.get_next_deadline() <= now) {
    receiver_.send_expired_acks(nic_, health_, now);
  }
  if (select_min_time(sender_.get_next_timer_time(), nic_.arbiter_time, probe_deadline_) <= now ||
      profile.paces_uplinks) [[unlikely]] {
    run_timers(now);
  }
  bool has_stripe = poll_control_packet(now, stripe);
  if (!has_stripe && sender_.get_next_send_time() <= now) {
    has_stripe = sender_.poll_data(nic_, health_, now, stripe);
    if (has_stripe && health_.has_due_timer(now)) [[unlikely]] {
      health_.run_timers(nic_, nic_.id, now);
      update_probe_deadline();
    }
  }
  if (profile.paces_uplinks && has_stripe &&
      (is_data_class(stripe.header) || stripe.header.kind == PacketKind::kAck)) {
    leaf_arbiter_.record_traffic();
  }
  if (nic_.control_packets.is_empty()) {
    if (const PlaneMask planes = receiver_.take_silent_planes(); planes != 0) [[unlikely]] {
      health_.record_silent_ports(nic_, planes, now);
      update_probe_deadline();
    }
    receiver_.announce_paths(nic_, health_, now);
    receiver_.announce_grants(nic_, health_, now);
  }
  update_transfer_deadline();
  return has_stripe;
}

void Endpoint::run_timers(Picoseconds now) {
  const Profile& profile = *nic_.profile;
  if (sender_.get_next_timer_time() <= now) {
    sender_.run_timers(nic_, health_, now);
  }
  if (profile.paces_uplinks && leaf_arbiter_.is_report_due(profile, sender_.has_leaf_demand(),
                                                           receiver_.has_leaf_demand(), now)) {
    report_leaf_demands(now);
  }
  if (health_.get_next_deadline() <= now) {
    health_.run_deadlines(nic_, now);
  }
  if (nic_.arbiter_time <= now) {
    run_arbiters(now);
  }
  while (const std::optional<HeldProbes::Probe> probe = held_probes_.poll_due_probe(now)) {
    receiver_.answer_held_probe(nic_, health_, probe->header,
                                static_cast<std::uint32_t>(probe->plane), now);
  }
  if (route_checker_.get_next_deadline() <= now) {
    // While the keepalives are active, the probes wait in queues of unequal lengths.
    route_checker_.send_reports(
        nic_, keepalives_.is_active() ? PlaneMask{0} : health_.get_usable_planes(nic_), now);
  }
  if (keepalives_.get_next_deadline() <= now) {
    const auto has_incomplete_write = [&](NicId peer) {
      return receiver_.has_incomplete_write(peer);
    };
    if (const std::optional<KeepaliveScheduler::Keepalive> keepalive = keepalives_.poll_keepalive(
            nic_, health_.get_usable_planes(nic_), has_incomplete_write, now)) {
      receiver_.send_keepalive(nic_, health_, *keepalive);
    }
  }
  update_probe_deadline();
}

bool Endpoint::poll_control_packet(Picoseconds now, Stripe& stripe) {
  const Profile& profile = *nic_.profile;
  while (!nic_.control_packets.is_empty()) {
    stripe = {nic_.control_packets[0], 0};
    nic_.control_packets.pop_front();
    if (keepalives_.is_active() && !keepalives_.admit_packet(profile, stripe.header, now))
        [[unlikely]] {
      continue;
    }
    if (ack_copier_.is_active(now)) [[unlikely]] {
      ack_copier_.add_planes(nic_, stripe.header, now);
    }
    const PlaneMask planes = control_limiter_.admit_packet(nic_, stripe.header, now);
    if (planes == 0) [[unlikely]] {
      continue;
    }
    // A store into the header would stall the driver's copy of it.
    if (planes != stripe.header.plane_mask) [[unlikely]] {
      stripe.header.plane_mask = planes;
    }
    if (profile.is_fabric()) {
      report_congestion(stripe.header, now);
    }
    // A NIC can be the arbiter of its own loss report.
    if (stripe.header.destination == nic_.id && stripe.header.kind == PacketKind::kLossReport)
        [[unlikely]] {
      health_.handle_link_packet(nic_, stripe.header, now);
      update_probe_deadline();
      continue;
    }
    nic_.ports.occupy_with_control(planes, health_.get_usable_planes(nic_), now,
                                   profile.header_time);
    nic_.counters.control_packets += count_bits(planes);
    return true;
  }
  return false;
}

// Tells a sender whose data never arrives whether other senders fill this NIC's queues. `header` is
// an outgoing control packet.
void Endpoint::report_congestion(PacketHeader& header, Picoseconds now) {
  if (header.kind == PacketKind::kAck && (header.flags & HeaderFlags::kHasNewBytes) != 0 &&
      (header.ack.marked != 0 || keepalives_.is_active())) {
    last_congestion_time_ = now;
  } else if (header.kind == PacketKind::kProbeReply && last_congestion_time_ != kNever) {
    header.flags |= HeaderFlags::kHasCongestionAge;
    header.probe.congestion_age_ps = (now - last_congestion_time_).count();
  }
}

void Endpoint::report_leaf_demands(Picoseconds now) {
  leaf_arbiter_.send_report(nic_,
                            {sender_.take_leaf_demand(*nic_.profile, now),
                             receiver_.take_leaf_demand(nic_), sender_.get_remote_backlog()},
                            health_.get_usable_planes(nic_), now);
}

void Endpoint::run_arbiters(Picoseconds now) {
  if (leaf_arbiter_.get_reply_time() <= now) {
    leaf_arbiter_.send_replies(nic_, now);
  }
  nic_.arbiter_time = leaf_arbiter_.get_reply_time();
  if (nic_.profile->paces_cores) {
    sender_.run_core_timers(nic_, health_, now);
  }
}

std::optional<Completion> Endpoint::poll_completion() { return poll_queue(nic_.completions); }

std::optional<PathEvent> Endpoint::poll_path_event() { return poll_queue(nic_.path_events); }

std::optional<RouteObservation> Endpoint::poll_route_observation() {
  return poll_queue(nic_.route_observations);
}

void Endpoint::reset(bool keeps_drains) {
  Endpoint restarted(*nic_.profile, nic_.id);
  restarted.sender_ = Sender(*nic_.profile, sender_.get_unused_incarnation());
  restarted.set_boot_count(get_boot_count() + 1);
  restarted.nic_.up_planes = nic_.up_planes;
  restarted.nic_.counters = nic_.counters;
  restarted.nic_.ports = nic_.ports;
  if (keeps_drains) {
    restarted.health_.take_drains(health_);
  }
  *this = std::move(restarted);
  update_deadline();
}

bool Endpoint::is_placed(const PacketHeader& header, std::uint32_t member_index) const {
  return receiver_.is_placed(header, member_index);
}

double Endpoint::get_window(NicId peer) const { return sender_.get_window(*nic_.profile, peer); }

std::size_t Endpoint::get_memory_size() const {
  return sizeof(*this) + receiver_.get_memory_size() + health_.get_memory_size() +
         sender_.get_memory_size() + nic_.get_memory_size() + leaf_arbiter_.get_memory_size() +
         keepalives_.get_memory_size() + route_checker_.get_memory_size();
}

}  // namespace spray::transport
