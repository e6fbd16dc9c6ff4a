#include "host/nccl/endpoint.hpp"

#include "base/error.hpp"

namespace spray::nccl {
namespace {

constexpr std::uint64_t kControlTag = 0;

using Kind = ControlMessage::Kind;

}  // namespace

Endpoint::Endpoint(const messaging::EndpointSettings& settings, bool has_marked_receives)
    : has_marked_receives_(has_marked_receives),
      group_(settings, [this] { poll_control_messages(); }) {
  const std::lock_guard lock(mutex_);
  post_control_receive();
}

void Endpoint::add_connection(ConnectionState& state) {
  const std::lock_guard lock(mutex_);
  connections_.insert_or_assign({state.handle, state.is_sender}, &state);
}

// The message leaves with a later poll, so a communicator that closes its endpoint sends none.
void Endpoint::remove_connection(const ConnectionState& state) noexcept {
  const std::lock_guard lock(mutex_);
  connections_.erase({state.handle, state.is_sender});
  established_count_ -= state.is_established ? 1 : 0;
  close_if_due();
  try {
    if (state.peer && state.peer_message_count == UINT64_MAX && !group_.has_failed()) {
      add_send(*state.peer, state.is_sender ? Kind::kSenderClose : Kind::kReceiverClose,
               state.handle, state.message_count);
    }
  } catch (...) {
    group_.fail_group(std::current_exception());
  }
}

bool Endpoint::poll_setup(ConnectionState& state) {
  std::unique_lock lock(mutex_);
  if (state.is_sender && !state.setup_send) {
    state.setup_send = add_send(*state.peer, Kind::kConnect, state.handle, 0);
  }
  const auto is_finished = [&] {
    return state.is_sender ? state.setup_send->request.is_done.load() : state.peer.has_value();
  };
  if (!is_finished()) {
    lock.unlock();
    make_progress();
    lock.lock();
  }
  if (state.is_sender && state.setup_send->request.has_failed) {
    throw messaging::PeerError("the listener of a new connection has ended or is unreachable");
  }
  state.is_established = is_finished();
  established_count_ += state.is_established ? 1 : 0;
  return state.is_established;
}

void Endpoint::make_progress() {
  group_.make_progress();
  poll_control_messages();
}

void Endpoint::close_after_connections() {
  const std::lock_guard lock(mutex_);
  is_close_requested_ = true;
  close_if_due();
}

void Endpoint::close_if_due() {
  if (is_close_requested_ && established_count_ == 0) {
    group_.close_group("the communicator was destroyed");
  }
}

std::shared_ptr<ControlSend> Endpoint::add_send(const messaging::Name& destination, Kind kind,
                                                const Handle& handle, std::uint64_t message_count) {
  auto send = std::make_shared<ControlSend>();
  send->destination = destination;
  send->message = {kind, handle, message_count, get_name()};
  send->request.is_optional = true;
  sends_.push_back(send);
  post_sends();
  return send;
}

void Endpoint::post_sends() {
  for (const std::shared_ptr<ControlSend>& send : sends_) {
    send->is_posted = send->is_posted ||
                      group_.post_send(send->destination, kControlTag,
                                       std::as_bytes(std::span(&send->message, 1)), send->request);
  }
  sends_.remove_if([](const std::shared_ptr<ControlSend>& send) {
    return send->request.is_done || send->request.has_failed;
  });
}

void Endpoint::post_control_receive() {
  receive_.is_optional = true;
  receive_.has_failed = false;
  group_.post_receive(nullptr, kControlTag,
                      std::as_writable_bytes(std::span(&received_message_, 1)), receive_);
}

void Endpoint::poll_control_messages() {
  const std::lock_guard lock(mutex_);
  try {
    while (receive_.is_done || receive_.has_failed) {
      if (receive_.is_done) {
        handle_message(received_message_);
      }
      post_control_receive();
    }
    post_sends();
  } catch (...) {
    group_.fail_group(std::current_exception());
    throw;
  }
}

void Endpoint::handle_message(const ControlMessage& message) {
  SPRAY_CHECK(receive_.size == sizeof(message) && message.source.is_valid());
  const auto entry = connections_.find({message.handle, message.kind == Kind::kReceiverClose});
  ConnectionState* state = entry == connections_.end() ? nullptr : entry->second;
  if (message.kind != Kind::kConnect) {
    if (state != nullptr) {
      state->peer_message_count = message.message_count;
    }
  } else if (state == nullptr) {  // The listener has closed.
    add_send(message.source, Kind::kReceiverClose, message.handle, 0);
  } else if (!state->peer) {
    state->peer = message.source;
  }
}

}  // namespace spray::nccl
