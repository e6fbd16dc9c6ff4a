#include "cluster/exchange/detour_router.hpp"

#include <algorithm>
#include <utility>

namespace spray::cluster {

DetourRouter::DetourRouter(Exchange& exchange, DetourHandlers handlers)
    : exchange_(exchange),
      handlers_(std::move(handlers)),
      neighbors_(exchange.get_routing().list_neighbors(exchange.get_rank())) {}

void DetourRouter::send_messages(std::vector<HopMessage> messages) {
  // This rank has started a round, so every other one has started the round before it.
  while (!sent_messages_.empty() &&
         sent_messages_.begin()->first.round + 1 < exchange_.get_round()) {
    sent_messages_.erase(sent_messages_.begin());
  }
  for (HopMessage& message : messages) {
    handlers_.send_on_link(message.target, message.contents);
    SentMessage& sent = sent_messages_[read_hop_header(*message.contents)];
    sent.size += message.contents->size();
    if (sent.size > kMaxCopiedSize) {
      sent.parts.clear();
      continue;
    }
    if (const auto entry = detours_.find(message.target);
        entry != detours_.end() && handlers_.get_time() < entry->second.end_time) {
      handlers_.send_on_link(entry->second.witness, message.contents);
    }
    if (read_part_header(*message.contents).is_last != 0) {
      sent.send_time = handlers_.get_time();
    }
    sent.parts.push_back(std::move(message.contents));
  }
}

void DetourRouter::submit_round(RoundData data) {
  exchange_.submit_round(std::move(data));
  watch_missing_message();
}

void DetourRouter::handle_message(std::uint32_t peer, Bytes message) {
  const HopHeader header = read_hop_header(message);
  const bool is_request = message.size() == sizeof(HopHeader);
  const std::uint32_t sender = is_request ? header.target : header.source;
  const std::uint32_t recipient = is_request ? header.source : header.target;
  if (recipient != exchange_.get_rank()) {
    SPRAY_CHECK(sender == peer && std::ranges::binary_search(neighbors_, recipient));
    if (!is_request || exchange_.has_received(header)) {
      handlers_.send_on_link(recipient, std::make_shared<const Bytes>(std::move(message)));
    }
  } else if (is_request) {
    send_copy(peer, header);
  } else {
    if (peer != header.source && !exchange_.has_received(header) &&
        read_part_header(message).is_last != 0) {
      start_detour(header.source, peer);
    }
    exchange_.handle_message(std::move(message));
    watch_missing_message();
  }
}

void DetourRouter::start_detour(std::uint32_t peer, std::uint32_t witness) {
  detours_[peer] = {witness, handlers_.get_time() + kDetourDuration};
}

void DetourRouter::watch_missing_message() {
  if (const auto header = exchange_.find_last_missing_message();
      header && std::exchange(watched_header_, header) != header) {
    schedule_request(*header, Milliseconds{0});
  }
}

void DetourRouter::schedule_request(const HopHeader& header, Milliseconds waited_duration) {
  constexpr int kWaitPerRequestInterval = 8;
  const Milliseconds delay = std::max(kStallTimeout, waited_duration / kWaitPerRequestInterval);
  handlers_.schedule_task(delay, [this, header, total_duration = waited_duration + delay] {
    if (!exchange_.has_received(header)) {
      send_request(header);
      schedule_request(header, total_duration);
    }
  });
}

void DetourRouter::send_request(const HopHeader& header) {
  std::vector<std::uint32_t> witnesses =
      exchange_.get_routing().list_targets(header.source, header.hop);
  std::erase_if(witnesses, [&](std::uint32_t rank) {
    return rank == header.source || !std::ranges::binary_search(neighbors_, rank);
  });
  if (!witnesses.empty()) {
    handlers_.send_on_link(witnesses[(header.target + request_count_++) % witnesses.size()],
                           std::make_shared<const Bytes>(serialize_values(header)));
  }
}

void DetourRouter::send_copy(std::uint32_t witness, const HopHeader& header) {
  const auto entry = sent_messages_.find(header);
  if (entry != sent_messages_.end() &&
      handlers_.get_time() - kStallTimeout >= entry->second.send_time) {
    for (const std::shared_ptr<const Bytes>& part : entry->second.parts) {
      handlers_.send_on_link(witness, part);
    }
    start_detour(header.target, witness);
  }
}

}  // namespace spray::cluster
