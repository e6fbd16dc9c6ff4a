#include "sim/engine/nic_runner.hpp"

#include <algorithm>
#include <bit>

namespace spray::engine {

using fabric::Packet;
using fabric::PacketFlags;

namespace {

// fabric::get_member for a full-size packet.
transport::Member get_plain_member(PlaneMask stripe_planes, const Packet& packet) {
  const PlaneMask lower_planes = stripe_planes & (transport::get_bit(packet.plane) - 1);
  return {.index = static_cast<std::uint8_t>(transport::count_bits(lower_planes)),
          .plane = packet.plane,
          .marks = static_cast<std::uint8_t>(packet.flags & PacketFlags::kEcn)};
}

}  // namespace

NicRunner::NicRunner(fabric::LeafLinks& links, nic::LeafNics& nics)
    : links_(&links),
      nics_(&nics),
      ports_(*links.network, links.leaf),
      signals_(nics.get_nic_count()),
      wake_times_(nics.get_nic_count()) {}

void NicRunner::refresh_wake_time(std::uint32_t index) {
  wake_times_[index] = compute_wake_time(nics_->get_nic(index), signals_[index]);
}

void NicRunner::invalidate_signals() {
  for (SignalState& signal : signals_) {
    signal.next_change_time = Picoseconds{0};
  }
}

inline Picoseconds NicRunner::compute_wake_time(const nic::SimulatedNic& nic,
                                                const SignalState& signal) {
  const Picoseconds deadline = nic.get_next_deadline();
  const Picoseconds signal_time = signal.next_change_time;
  return signal_time < deadline && !nic.is_transport_idle() ? signal_time : deadline;
}

[[gnu::noinline]] bool NicRunner::open_stripe(nic::SimulatedNic& nic, const Packet& packet,
                                              Picoseconds now, CheckedStripeCache& cache) {
  const transport::Stripe& stripe = links_->stripes.get_stripe(packet.stripe);
  if ((packet.flags & ~unsigned{PacketFlags::kEcn}) != PacketFlags::kFullSize ||
      nic::is_client_packet(stripe.header)) [[unlikely]] {
    return false;
  }
  const bool is_plain = nic.open_plain_stripe(stripe, packet.plane, now, cache.get_entry(packet));
  cache.check_version(nic.get_plain_version());
  cache.validate_entry(packet, is_plain);
  return is_plain;
}

[[gnu::noinline]] void NicRunner::place_watched_member(nic::SimulatedNic& nic, std::uint32_t index,
                                                       const nic::CheckedStripe& checked,
                                                       const Packet& packet, Picoseconds now) {
  if (!nic.try_place_watched_member(checked, links_->stripes.get_stripe(packet.stripe),
                                    fabric::get_member(checked.planes, packet), now)) {
    deliver_packet(nic, index, packet, now);
  }
}

void NicRunner::run_nic(const NicTask& task, Picoseconds begin, Picoseconds end, LineCursor cursor,
                        Workspace& workspace) {
  const std::uint32_t index = task.nic_index;
  nic::SimulatedNic& nic = nics_->get_nic(index);
  const SignalState& signal = signals_[index];
  Picoseconds wake_time = std::max(wake_times_[index], begin);
  links_->counts.delivered += task.arrival_count;
  links_->counts.delivered_data += task.arrival_count;
  std::span<const Packet> arrivals = task.get_arrivals();
  if (signal.next_change_time >= end && nic.is_running_until(end) && !nic.has_client_endpoint())
      [[likely]] {
    arrivals = run_plain_nic(task, wake_time, end, cursor, workspace);
    if (arrivals.empty()) [[likely]] {
      wake_times_[index] = compute_wake_time(nic, signal);
      return;
    }
  }
  for (const Packet& packet : arrivals) {
    const Picoseconds now = fabric::get_key_time(packet.key, end);
    run_timers<false>(nic, index, wake_time, now, workspace);
    deliver_packet(nic, index, packet, now);
    wake_time = std::max(compute_wake_time(nic, signal), now);
  }
  wake_times_[index] = run_timers<false>(nic, index, wake_time, end, workspace);
}

[[gnu::noinline]] std::span<const Packet> NicRunner::run_plain_nic(const NicTask& task,
                                                                   Picoseconds& next_wake_time,
                                                                   Picoseconds end,
                                                                   LineCursor cursor,
                                                                   Workspace& workspace) {
  const std::uint32_t index = task.nic_index;
  nic::SimulatedNic& nic = nics_->get_nic(index);
  CheckedStripeCache& cache = workspace.checked_stripes;
  cache.set_version(nic.get_plain_version());
  Picoseconds wake_time = next_wake_time;
  for (const Packet& packet : task.get_arrivals()) {
    cursor.load_next_line();
    const Picoseconds now = fabric::get_key_time(packet.key, end);
    if (wake_time < now) {
      wake_time = run_timers<true>(nic, index, wake_time, now, workspace);
      cache.check_version(nic.get_plain_version());
    }
    // The flag is tested first, so that an ACK costs one mispredicted branch and not two.
    bool is_checked = (packet.flags & PacketFlags::kFullSize) != 0;
    if (is_checked && !cache.has_entry(packet)) {
      is_checked = open_stripe(nic, packet, now, cache);
      wake_time = select_max_time(nic.get_plain_deadline(), now);
    }
    if (is_checked) {
      const nic::CheckedStripe& checked = cache.get_entry(packet);
      const transport::Member member = get_plain_member(checked.planes, packet);
      const auto get_header = [&]() -> auto& { return links_->get_header(packet); };
      // CheckedStripe::kAllMembers has the bit of kFullSize.
      if ((packet.flags & checked.watched_marks) != 0 ||
          !nic.try_place_member(checked, member, now, get_header)) [[unlikely]] {
        place_watched_member(nic, index, checked, packet, now);
      } else if (checked.plain.is_complete()) {
        nic.complete_stripe(checked, member.index, now);
      } else {
        continue;
      }
    } else if (!deliver_plain_packet(nic, index, packet, now)) [[unlikely]] {
      next_wake_time = wake_time;
      return {&packet, task.arrivals + task.arrival_count};
    }
    cache.check_version(nic.get_plain_version());
    wake_time = select_max_time(nic.get_plain_deadline(), now);
  }
  if (wake_time < end) {
    run_timers<true>(nic, index, wake_time, end, workspace);
  }
  return {};
}

[[gnu::noinline]] bool NicRunner::deliver_plain_packet(nic::SimulatedNic& nic, std::uint32_t index,
                                                       const Packet& packet, Picoseconds now) {
  const transport::PacketHeader& header = links_->get_header(packet);
  // A corrupt header can name a client.
  if (nic::is_client_packet(header) ||
      links_->stripes.get_flipped_bit(packet) != fabric::kNoFlippedBit) [[unlikely]] {
    return false;
  }
  if (packet.flags == PacketFlags::kControl && header.kind == transport::PacketKind::kAck)
      [[likely]] {
    --links_->counts.delivered_data;
    nic.handle_ack(header, fabric::get_member(header, packet), now);
  } else {
    deliver_packet(nic, index, packet, now);
  }
  return true;
}

[[gnu::noinline]] void NicRunner::deliver_packet(nic::SimulatedNic& nic, std::uint32_t index,
                                                 const Packet& packet, Picoseconds now) {
  if (signals_[index].next_change_time <= now) [[unlikely]] {
    update_signals(index, now);
  }
  links_->counts.delivered_data -=
      (packet.flags & (PacketFlags::kControl | PacketFlags::kTrimmed)) != 0 ? 1 : 0;
  if ((packet.flags & PacketFlags::kHasAttachment) != 0) [[unlikely]] {
    deliver_attached_packet(nic, packet, now);
  } else {
    const transport::Stripe& stripe = links_->stripes.get_stripe(packet.stripe);
    nic.handle_packet(stripe, fabric::get_member(stripe.header, packet), now);
  }
  if ((packet.flags & PacketFlags::kTraced) != 0 && !nic.is_running_until(now)) [[unlikely]] {
    links_->trace_discarded_packet(packet, now);
  }
}

template <bool kIsPlain>
[[gnu::noinline]] Picoseconds NicRunner::run_timers(nic::SimulatedNic& nic, std::uint32_t index,
                                                    Picoseconds wake_time, Picoseconds end,
                                                    Workspace& workspace) {
  while (wake_time < end) {
    const Picoseconds now = wake_time;
    if (!kIsPlain && signals_[index].next_change_time <= now) [[unlikely]] {
      update_signals(index, now);
      if (nic.get_next_deadline() > now) {
        wake_time = compute_wake_time(nic, signals_[index]);
        continue;
      }
    }
    transport::Stripe stripe;
    while (nic.poll_stripe<kIsPlain>(now, stripe)) {
      ports_.send_stripe({.stripe = &stripe,
                          .member_labels = nic.find_member_labels(stripe),
                          .nic_index = index,
                          .now = now,
                          .has_real_payload = nic::has_real_payload(stripe)},
                         nic, *links_, workspace.remote_packets, workspace.local_packets);
      nic.handle_departure(stripe, ports_.get_idle_times(index));
      if (kIsPlain && !nic.needs_poll(now)) {
        break;
      }
    }
    wake_time = kIsPlain ? nic.get_plain_deadline() : compute_wake_time(nic, signals_[index]);
    SPRAY_CHECK(wake_time > now);
  }
  return wake_time;
}

void NicRunner::deliver_attached_packet(nic::SimulatedNic& nic, const Packet& packet,
                                        Picoseconds now) {
  const transport::Stripe& stripe = links_->stripes.get_stripe(packet.stripe);
  const transport::Member member = fabric::get_member(stripe.header, packet);
  const fabric::Attachment attachment = std::move(links_->stripes.get_attachment(packet));
  if (attachment.flipped_bit == fabric::kNoFlippedBit) {
    nic.handle_packet(stripe, member, now, attachment.payload.get_bytes());
  } else {
    nic.handle_corrupt_packet(stripe, member, attachment.flipped_bit, now,
                              attachment.payload.get_bytes());
  }
}

void NicRunner::update_signals(std::uint32_t index, Picoseconds now) {
  const fabric::Network& network = *links_->network;
  const NicId id = network.topology.get_leaf_nics(links_->leaf)[index];
  SignalState& signal = signals_[index];
  signal.next_change_time = kNever;
  for (PlaneMask planes = network.topology.get_location(id).plane_mask; planes != 0;
       planes &= planes - 1) {
    const auto plane = static_cast<std::uint32_t>(std::countr_zero(planes));
    const fabric::FaultList faults = network.faults.find_signalled_faults(
        {.hop = fabric::Hop::kNicToLeaf, .plane = plane, .leaf = links_->leaf, .peer = id});
    const bool is_down = network.faults.is_signalled_down(faults, now);
    if (is_down != ((signal.down_planes >> plane & 1) != 0)) {
      signal.down_planes ^= std::uint64_t{1} << plane;
      nics_->get_nic(index).handle_link_signal(plane, !is_down, now);
    }
    signal.next_change_time =
        std::min(signal.next_change_time, network.faults.get_next_signal_change(faults, now));
  }
}

}  // namespace spray::engine
