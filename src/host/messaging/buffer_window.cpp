#include "host/messaging/buffer_window.hpp"

#include "host/messaging/limits.hpp"

namespace spray::messaging {

bool BufferWindow::admits_send(std::size_t size) const {
  return buffered_size_ + compute_buffered_size(size) <= kMaxBufferedSize - kReservedInjectSize;
}

bool BufferWindow::admit_inject() {
  // Every inject needs the space of the largest. Otherwise the credits for small ones would answer
  // each request of a refused one, without making space for it.
  constexpr std::size_t kRequiredSize = compute_buffered_size(kMaxInjectSize);
  if (buffered_size_ + kRequiredSize <= kMaxBufferedSize || kRequiredSize <= extension_size_) {
    return true;
  }
  const auto now = std::chrono::steady_clock::now();
  if (!request_time_) {
    writes_.append_notification(make_status_notification(PeerStatus::kBufferFull));
    request_time_ = now;
  } else if (now - *request_time_ >= kMaxInjectStall) {
    handle_extension();
    return true;
  }
  return false;
}

void BufferWindow::add_message(std::size_t size) {
  buffered_size_ += compute_buffered_size(size);
  if (buffered_size_ > kMaxBufferedSize) {
    extension_size_ -= compute_buffered_size(size);
  }
}

void BufferWindow::handle_credit(std::uint32_t size) {
  check_protocol(size <= buffered_size_, "a credit for more bytes than it has buffered");
  buffered_size_ -= size;
  request_time_.reset();
}

void BufferWindow::handle_extension() {
  // A credit may have crossed the request.
  if (request_time_) {
    extension_size_ = kMaxBufferedSize;
    request_time_.reset();
  }
}

}  // namespace spray::messaging
