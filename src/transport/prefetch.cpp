#include "base/prefetch.hpp"

#include "transport/endpoint.hpp"

// A driver of many endpoints finds each one's state outside the cache. These hints walk the chains
// of dependent loads one level at a time, so that it can overlap them across endpoints.
namespace spray::transport {

void Endpoint::prefetch_queues() const {
  nic_.control_packets.prefetch_ends(1);
  receiver_.prefetch_queues();
  health_.prefetch_routes();
  sender_.prefetch_queues();
}

void Endpoint::prefetch_state(const PacketHeader& header) const {
  if (header.kind == PacketKind::kAck) {
    sender_.prefetch_stripe(header.ack.stripe_id);
  } else {
    receiver_.prefetch_connection(header.source);
  }
}

void Endpoint::prefetch_acknowledged_connection(const PacketHeader& header) const {
  if (header.kind == PacketKind::kAck) {
    sender_.prefetch_stripe_connection(header.ack.stripe_id);
  }
}

void Receiver::prefetch_queues() const { acks_.prefetch_pending(); }

void Sender::prefetch_queues() const {
  scheduler_.prefetch_order();
  loss_detector_.prefetch_queues();
}

void Sender::prefetch_stripe_connection(std::uint32_t stripe_id) const {
  if (stripe_id < loss_detector_.get_id_bound()) {
    prefetch_object(connections_[loss_detector_.get_stripe(stripe_id).connection_index]);
  }
}

void Sender::prefetch_next_connections(std::uint32_t turn_count) const {
  loss_detector_.prefetch_next_stripes(turn_count);
  for (std::uint32_t turn = 0; turn < turn_count; ++turn) {
    const std::uint32_t index = scheduler_.predict_connection(turn);
    if (index == kNoIndex) {
      return;
    }
    prefetch_object(connections_[index]);
  }
}

void Sender::prefetch_next_writes(std::uint32_t turn_count) const {
  for (std::uint32_t turn = 0; turn < turn_count; ++turn) {
    const std::uint32_t index = scheduler_.predict_connection(turn);
    if (index == kNoIndex || !connections_[index].writes.has_unsent_packets()) {
      return;
    }
    prefetch_object(writes_[connections_[index].writes.get_current_index()]);
  }
}

void LossDetector::prefetch_queues() const {
  send_order_.prefetch_ends(1);
  stripes_.prefetch_free_list();
  timers_.prefetch_top();
}

void LossDetector::prefetch_next_stripes(std::uint32_t count) const {
  for (std::uint32_t position = 0; position < std::min(count, send_order_.get_size()); ++position) {
    prefetch_object(stripes_[send_order_[position].stripe_id]);
  }
  stripes_.prefetch_free_value();
}

}  // namespace spray::transport
