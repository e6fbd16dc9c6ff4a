#include "host/udp/admission_queue.hpp"

#include <algorithm>
#include <utility>

namespace spray::udp {

void AdmissionQueue::record_data(NicId peer, std::uint64_t size, bool has_backlog, Picoseconds now,
                                 transport::Priority priority) {
  senders_.resize(std::max<std::size_t>(senders_.size(), peer + 1));
  Sender& sender = senders_[peer];
  if (sender.state == State::kAdmitted) {
    sender.received_size += size;
    if (count_waiting_peers() == 0) {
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
  } else if (count_waiting_peers() == 0 && admitted_peers_.size() < slot_count_) {
    begin_turn(peer, now);
  } else {
    pause_sender(peer, priority);
  }
}

void AdmissionQueue::admit_senders(bool is_idle, Picoseconds now) {
  std::erase_if(admitted_peers_, [&](NicId peer) {
    Sender& sender = senders_[peer];
    sender.state = now < sender.turn_end_time ? State::kAdmitted : State::kIdle;
    return sender.state == State::kIdle;
  });
  while (count_waiting_peers() != 0 &&
         (admitted_peers_.size() < slot_count_ || (is_idle && now >= get_next_deadline()))) {
    const std::size_t preferred_index = ++admission_count_ % kNormalPriorityPeriod == 0 ? 0 : 1;
    const std::size_t queue_index =
        waiting_peers_[preferred_index].empty() ? 1 - preferred_index : preferred_index;
    const NicId peer = waiting_peers_[queue_index].front();
    waiting_peers_[queue_index].pop_front();
    senders_[peer].is_queued[queue_index] = false;
    if (senders_[peer].state == State::kWaiting) {
      begin_turn(peer, now);
      commands_.push_back({peer, true, Picoseconds{0}});
    }
  }
}

void AdmissionQueue::begin_turn(NicId peer, Picoseconds now) {
  Sender& sender = senders_[peer];
  sender.state = State::kAdmitted;
  sender.received_size = 0;
  sender.turn_end_time = now + kMaxTurnTime;
  admitted_peers_.push_back(peer);
  last_admission_time_ = now;
}

// The pause outlasts the turns of all who wait, so it expires only if the admission is lost.
void AdmissionQueue::pause_sender(NicId peer, transport::Priority priority) {
  const auto queue_index = static_cast<std::size_t>(priority);
  senders_[peer].state = State::kWaiting;
  if (!std::exchange(senders_[peer].is_queued[queue_index], true)) {
    waiting_peers_[queue_index].push_back(peer);
  }
  const auto turn_count = static_cast<std::int64_t>(count_waiting_peers() / slot_count_ + 2);
  commands_.push_back({peer, false, turn_count * kMaxTurnTime});
}

}  // namespace spray::udp
