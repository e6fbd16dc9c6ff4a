#pragma once

#include <chrono>
#include <optional>

#include "host/messaging/write_queue.hpp"

namespace spray::messaging {

// The sender's account of the eager messages that one peer may have to buffer.
class BufferWindow {
 public:
  explicit BufferWindow(WriteQueue& writes) : writes_(writes) {}

  // `size` is a message's. A send that is not admitted uses the rendezvous protocol.
  [[nodiscard]] bool admits_send(std::size_t size) const;
  // For an inject of any size. Asks the peer for credit if it returns false.
  [[nodiscard]] bool admit_inject();
  void add_message(std::size_t size);

  void handle_credit(std::uint32_t size);
  void handle_extension();

 private:
  WriteQueue& writes_;
  std::size_t buffered_size_ = 0;   // An upper bound of what the peer buffers.
  std::size_t extension_size_ = 0;  // What injects may still add beyond kMaxBufferedSize.
  std::optional<std::chrono::steady_clock::time_point> request_time_;  // While it has no answer.
};

}  // namespace spray::messaging
