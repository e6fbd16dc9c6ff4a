#include "cluster/serve/input_window.hpp"

#include <new>
#include <utility>

#include "host/attach/protocol.hpp"

namespace spray::serve {

std::shared_ptr<const cluster::Bytes> InputWindow::make_counted_message(cluster::Bytes message,
                                                                        std::uint64_t credit_size) {
  queued_size_ += message.size();
  return {new cluster::Bytes(std::move(message)),
          [self = shared_from_this(), credit_size](const cluster::Bytes* bytes) {
            self->queued_size_ -= bytes->size();
            delete bytes;
            self->return_credit(credit_size);
          }};
}

void InputWindow::return_credit(std::uint64_t size) noexcept {
  unsent_credit_size_ += size;
  const cluster::ChannelPointer channel = channel_.lock();
  if (!channel || unsent_credit_size_ < attach::kUploadWindowSize / 4) {
    return;
  }
  try {
    channel->send_message(
        cluster::encode_message<attach::GatewayMessage>(attach::UploadCredit{unsent_credit_size_}));
    unsent_credit_size_ = 0;
  } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch): the next call sends the sum.
  }
}

bool InputWindow::is_congested() const { return queued_size_ > 2 * attach::kUploadWindowSize; }

}  // namespace spray::serve
