#include "base/prefetch.hpp"

#include "transport/endpoint.hpp"

namespace spray::transport {
namespace {

// Four levels of a heap, which its pushes and pops mostly stay in.
constexpr std::size_t kPrefetchedHeapSize = 15;

}  // namespace

void Endpoint::prefetch_state(PrefetchLevel level, std::uint32_t turn_count) const {
  if (level == PrefetchLevel::kQueues) {
    nic_.control_packets.prefetch_slots(0, 1);
    health_.prefetch_routes();
  }
  receiver_.prefetch_state(level, turn_count);
  sender_.prefetch_state(level, health_.get_directory(), turn_count);
}

void Endpoint::prefetch_packet_state(PrefetchLevel level, const PacketHeader& header) const {
  if (header.kind == PacketKind::kAck) {
    sender_.prefetch_ack_state(level, header.ack);
  } else {
    receiver_.prefetch_connection(level, header.source);
  }
}

void Receiver::prefetch_connection(PrefetchLevel level, NicId source) const {
  if (level == PrefetchLevel::kRecords) {
    connections_.prefetch_slots(source);
  } else if (level == PrefetchLevel::kDependents) {
    connections_.prefetch_value(source);
  }
}

void Receiver::prefetch_state(PrefetchLevel level, std::uint32_t stripe_count) const {
  const RingQueue<PendingAck>& pending = acks_.get_pending();
  if (level == PrefetchLevel::kQueues) {
    pending.prefetch_slots(0, pending.get_size() + stripe_count);
  }
}

void Sender::prefetch_policies(std::uint32_t connection_index) const {
  congestion_.visit(
      [&](const auto& controller) { return controller.prefetch_connection(connection_index); });
  paths_.visit([&](const auto& policy) { return policy.prefetch_connection(connection_index); });
}

void Sender::prefetch_state(PrefetchLevel level, const LinkDirectory& directory,
                            std::uint32_t turn_count) const {
  recovery_.get_stripes().prefetch_state(level);
  if (level == PrefetchLevel::kQueues) {
    scheduler_.prefetch_queues(turn_count);
    return;
  }
  const auto prefetch_turn = [&](std::uint32_t index) {
    const SendConnection& connection = connections_[index];
    if (level == PrefetchLevel::kRecords) {
      prefetch_object(connection);
      prefetch_policies(index);
    } else if (connection.writes.has_unsent_packets()) {
      prefetch_object(writes_[connection.writes.get_current_index()]);
    }
  };
  if (level != PrefetchLevel::kWindows) {
    scheduler_.visit_next_connections(turn_count, prefetch_turn);
  }
  if (level != PrefetchLevel::kRecords && directory.has_long_lists()) {
    scheduler_.visit_next_connections(turn_count, [&](std::uint32_t index) {
      const PeerLinks links = connections_[index].paths.links;
      level == PrefetchLevel::kDependents ? directory.prefetch_leaf(links)
                                          : directory.prefetch_list(links);
    });
  }
}

void Sender::prefetch_ack_state(PrefetchLevel level, const AckFields& ack) const {
  const std::uint32_t stripe_id = ack.stripe_id;
  if (stripe_id >= recovery_.get_stripes().get_id_bound()) {
    return;
  }
  const SentStripe& stripe = recovery_.get_stripes()[stripe_id];
  if (level == PrefetchLevel::kRecords) {
    prefetch_object(stripe);
    paths_.visit([&](const auto& policy) { return policy.prefetch_stripe(stripe_id); });
  } else if (level == PrefetchLevel::kDependents) {
    prefetch_object(connections_[stripe.connection_index]);
    recovery_.get_stripes().prefetch_neighbors(stripe);
    prefetch_policies(stripe.connection_index);
    paths_.visit([&](const auto& policy) { return policy.prefetch_report(stripe, ack); });
  } else if (level == PrefetchLevel::kWindows) {
    const SendConnection& connection = connections_[stripe.connection_index];
    if (stripe.write_index != connection.writes.get_current_index()) {
      writes_.prefetch_value(stripe.write_index);  // The ACK may complete it.
    }
  }
}

void SentStripes::prefetch_state(PrefetchLevel level) const {
  if (level == PrefetchLevel::kQueues) {
    for (const std::uint32_t stripe_id :
         {queues_[0].ends.older_id, queues_[0].ends.newer_id, first_free_id_}) {
      if (stripe_id != kNoIndex) {
        prefetch_object(stripes_[stripe_id]);
      }
    }
    prefetch_elements(timers_.get_first_entries(kPrefetchedHeapSize));
  } else if (level == PrefetchLevel::kRecords) {
    for (const auto& timer : timers_.get_first_entries(3)) {
      prefetch_object(stripes_[timer.index]);
    }
    if (first_free_id_ != kNoIndex) {
      prefetch_object(stripes_[std::min(stripes_[first_free_id_].timer_state.next_free_id,
                                        get_id_bound() - 1)]);
    }
  }
}

void SentStripes::prefetch_neighbors(const SentStripe& stripe) const {
  if (stripe.is_queued) {
    const auto [older_id, newer_id] = stripe.timer_state.queue_links;
    prefetch_object(stripes_[std::min(older_id, get_id_bound() - 1)]);
    prefetch_object(stripes_[std::min(newer_id, get_id_bound() - 1)]);
  }
}

}  // namespace spray::transport
