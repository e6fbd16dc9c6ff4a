#pragma once

#include <bit>
#include <cstdint>

namespace spray::transport {

// Which direction of a port that is down still works. Each round of probes tests each direction by
// itself: a probe leaves through the port and returns through another, or the reverse.
class PortDirections {
 public:
  void begin_round() {
    transmit_history_ = static_cast<std::uint8_t>(transmit_history_ << 1);
    receive_history_ = static_cast<std::uint8_t>(receive_history_ << 1);
    has_data_ = false;
  }
  void record_transmit_answer() { transmit_history_ |= 1U; }
  void record_receive_answer() { receive_history_ |= 1U; }
  void record_data() { has_data_ = true; }

  // Whether any packet has lately arrived through the port.
  [[nodiscard]] bool has_received() const { return has_data_ || receive_history_ != 0; }
  [[nodiscard]] bool is_transmit_only() const {
    return has_recent_answers(transmit_history_) && receive_history_ == 0;
  }
  [[nodiscard]] bool is_receive_only() const {
    return has_recent_answers(receive_history_) && transmit_history_ == 0;
  }

 private:
  // In two of the last four rounds. A single answer can be the first of a port that is up again.
  static bool has_recent_answers(std::uint8_t history) {
    return std::popcount(history & 0x0fU) >= 2;
  }

  // Bit i is set if an answer arrived i rounds ago.
  std::uint8_t transmit_history_ = 0;
  std::uint8_t receive_history_ = 0;
  bool has_data_ = false;  // Data has arrived in this round.
};

}  // namespace spray::transport
