#include "udp/admission_queue.hpp"

#include <algorithm>
#include <utility>

namespace spray::udp {

void AdmissionQueue::record_data(NicId peer, std::uint64_t size, bool has_backlog,
                                 Picoseconds now) {
  senders_.resize(std::max<std::size_t>(senders_.size(), peer + 1));
  Sender& sender = senders_[peer];
  if (sender.state == State::kAdmitted) {
    sender.received_size += size;
    if (waiting_peers_.empty()) {
      sender.received_size = 0;
      sender.turn_end_time = now + kMaxTurnTime;
    }
    if (has_backlog && sender.received_size < quantum_size_) {
      return;
    }
    std::erase(admitted_peers_, peer);
    sender.state = State::kIdle;
  }
  if (!has_backlog) {
    // The receiver does not know of the writes that a paused sender has posted since.
    if (std::exchange(sender.state, State::kIdle) == State::kWaiting) {
      commands_.push_back({peer, false, Picoseconds{0}});
    }
  } else if (waiting_peers_.empty() && admitted_peers_.size() < slot_count_) {
    begin_turn(peer, now);
  } else {
    pause_sender(peer);
  }
}

void AdmissionQueue::admit_senders(bool is_idle, Picoseconds now) {
  std::erase_if(admitted_peers_, [&](NicId peer) {
    Sender& sender = senders_[peer];
    sender.state = now < sender.turn_end_time ? State::kAdmitted : State::kIdle;
    return sender.state == State::kIdle;
  });
  while (!waiting_peers_.empty() &&
         (admitted_peers_.size() < slot_count_ || (is_idle && now >= get_next_deadline()))) {
    const NicId peer = waiting_peers_.front();
    waiting_peers_.pop_front();
    senders_[peer].is_queued = false;
    if (senders_[peer].state == State::kWaiting) {
      begin_turn(peer, now);
      commands_.push_back({peer, true, Picoseconds{0}});
    }
  }
}

void AdmissionQueue::begin_turn(NicId peer, Picoseconds now) {
  senders_[peer] = {.state = State::kAdmitted, .turn_end_time = now + kMaxTurnTime};
  admitted_peers_.push_back(peer);
  last_admission_time_ = now;
}

// The pause outlasts the turns of all who wait, so it expires only if the admission is lost.
void AdmissionQueue::pause_sender(NicId peer) {
  senders_[peer].state = State::kWaiting;
  if (!std::exchange(senders_[peer].is_queued, true)) {
    waiting_peers_.push_back(peer);
  }
  const auto turn_count = static_cast<std::int64_t>(waiting_peers_.size() / slot_count_ + 2);
  commands_.push_back({peer, false, turn_count * kMaxTurnTime});
}

}  // namespace spray::udp
