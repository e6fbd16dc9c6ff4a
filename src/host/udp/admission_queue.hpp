#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <utility>
#include <vector>

#include "base/units.hpp"
#include "transport/priority.hpp"

namespace spray::udp {

// What a receiver tells one of its senders.
struct FlowCommand {
  NicId peer;
  bool is_admitted;
  Picoseconds pause_time;  // Unless admitted: the sender restarts with a small window after this.
};

// The receiver's half of flow control. A host pays for each send, so a sender is efficient only
// with a window of hundreds of packets, and the socket buffers hold few such windows. Senders
// beyond that number are paused, and admitted in round-robin order. No I/O and no clock.
class AdmissionQueue {
 public:
  // A turn ends after `quantum_size` bytes.
  AdmissionQueue(std::size_t slot_count, std::uint64_t quantum_size)
      : slot_count_(slot_count), quantum_size_(quantum_size) {}

  // `size` bytes of data have arrived from `peer`. `has_backlog`: it has an incomplete write.
  void record_data(NicId peer, std::uint64_t size, bool has_backlog, Picoseconds now,
                   transport::Priority priority = transport::Priority::kNormal);

  // A sender's data was dropped on its way. Empty sockets then do not show spare capacity.
  void record_loss(Picoseconds now) { loss_end_time_ = now + kMaxTurnTime; }

  // Ends expired turns and admits waiting senders. `is_idle`: the sockets are empty.
  void admit_senders(bool is_idle, Picoseconds now);
  [[nodiscard]] Picoseconds get_next_deadline() const {
    return count_waiting_peers() == 0
               ? kNever
               : std::max(last_admission_time_ + kIdleAdmissionInterval, loss_end_time_);
  }

  [[nodiscard]] std::size_t count_waiting_peers() const {
    return waiting_peers_[0].size() + waiting_peers_[1].size();
  }
  [[nodiscard]] std::size_t get_admitted_count() const { return admitted_peers_.size(); }

  [[nodiscard]] std::vector<FlowCommand> take_commands() { return std::exchange(commands_, {}); }

 private:
  // A slow or dead sender holds its slot for this long.
  static constexpr Picoseconds kMaxTurnTime = std::chrono::milliseconds{40};
  // While the admitted senders leave the receiver idle, it admits one more in each such interval.
  static constexpr Picoseconds kIdleAdmissionInterval = std::chrono::milliseconds{2};

  // While senders of both priorities wait, normal ones get one in this many admissions.
  static constexpr std::uint32_t kNormalPriorityPeriod = 8;

  enum class State : std::uint8_t { kIdle, kAdmitted, kWaiting };

  struct Sender {
    State state = State::kIdle;
    std::array<bool, 2> is_queued{};  // In `waiting_peers_`, which it leaves only at the front.
    std::uint64_t received_size = 0;  // In this turn.
    Picoseconds turn_end_time{0};
  };

  void begin_turn(NicId peer, Picoseconds now);
  void pause_sender(NicId peer, transport::Priority priority);

  std::size_t slot_count_;
  std::uint64_t quantum_size_;
  std::vector<Sender> senders_;  // By peer.
  std::vector<NicId> admitted_peers_;
  std::array<std::deque<NicId>, 2> waiting_peers_;  // By priority.
  std::uint32_t admission_count_ = 0;
  Picoseconds last_admission_time_{0};
  Picoseconds loss_end_time_{0};
  std::vector<FlowCommand> commands_;
};

}  // namespace spray::udp
