#include "host/nccl/connection.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "host/nccl/polled_copy.hpp"

namespace spray::nccl {

Connection::Connection(EndpointPointer endpoint) : endpoint_(std::move(endpoint)) {
  static std::atomic<std::uint64_t> next_connection_id = 0;
  state_.handle.connection_id = next_connection_id++;
  const messaging::Name name = endpoint_->get_name();
  std::memcpy(state_.handle.name.data(), &name, state_.handle.name.size());
  endpoint_->add_connection(state_);
}

Connection::Connection(EndpointPointer endpoint, const Handle& handle)
    : endpoint_(std::move(endpoint)) {
  state_.handle = handle;
  state_.is_sender = true;
  messaging::Name& peer = state_.peer.emplace();
  std::memcpy(static_cast<void*>(&peer), handle.name.data(), handle.name.size());
  if (handle.version != Handle{}.version || !peer.is_valid()) {
    throw InputError(
        "the peer's handle is not that of this version of the spray plug-in; every rank needs the "
        "same plug-in");
  }
  endpoint_->add_connection(state_);
}

Connection::~Connection() {
  abort_transfers(nullptr);
  endpoint_->remove_connection(state_);
}

// Makes progress unless the transfer has succeeded. A later failure does not undo a success.
bool Connection::poll_transfer(const Transfer& transfer) {
  if (!transfer.request.is_done) {
    endpoint_->make_progress();
  }
  if (transfer.request.is_done) {
    return true;
  }
  if (transfer.index >= state_.peer_message_count) {
    constexpr const char* kCause = "a transfer waits for a peer that has closed its connection";
    endpoint_->get_group().fail_group(kCause);
    throw messaging::PeerError(kCause);
  }
  return false;
}

std::optional<std::size_t> Connection::Transfer::test_completion() {
  if (!connection->poll_transfer(*this)) {
    return std::nullopt;
  }
  if (polled_destination != nullptr) {
    copy_polled_payload(std::span(staging_buffer).first(request.size), polled_destination);
  }
  connection = nullptr;
  return request.size;
}

// The first free one, so that only as many staging buffers exist as NCCL has receives outstanding.
Connection::Transfer* Connection::find_free_transfer() {
  auto* transfer = std::ranges::find(transfers_, nullptr, &Transfer::connection);
  return transfer == transfers_.end() ? nullptr : transfer;
}

Connection::Transfer* Connection::begin_transfer(Transfer& transfer, const void* registration) {
  transfer.connection = this;
  transfer.index = state_.message_count++;
  transfer.registration = registration;
  return &transfer;
}

Connection::Transfer* Connection::post_send(std::span<const std::byte> buffer,
                                            const void* registration) {
  Transfer* transfer = find_free_transfer();
  if (transfer == nullptr ||
      !endpoint_->get_group().post_send(*state_.peer, state_.handle.get_tag(), buffer,
                                        transfer->request)) {
    endpoint_->make_progress();
    return nullptr;
  }
  return begin_transfer(*transfer, registration);
}

Connection::Transfer* Connection::post_receive(std::span<std::byte> buffer,
                                               const void* registration, int peer_rank,
                                               bool is_marked) {
  Transfer* transfer = find_free_transfer();
  if (transfer == nullptr) {
    return nullptr;
  }
  const bool is_polled = is_marked || !endpoint_->has_marked_receives();
  transfer->polled_destination = is_polled ? buffer.data() : nullptr;
  if (is_polled) {
    transfer->staging_buffer.resize(std::max(transfer->staging_buffer.size(), buffer.size()));
    buffer = std::span(transfer->staging_buffer).first(buffer.size());
  }
  transfer->request.peer_rank = peer_rank;
  endpoint_->get_group().post_receive(&*state_.peer, state_.handle.get_tag(), buffer,
                                      transfer->request);
  return begin_transfer(*transfer, registration);
}

void Connection::abort_transfers(const void* registration) {
  const auto is_affected = [&](const Transfer& transfer) {
    return transfer.connection != nullptr && !transfer.request.is_done &&
           (registration == nullptr || transfer.registration == registration);
  };
  if (std::ranges::any_of(transfers_, is_affected)) {
    endpoint_->get_group().fail_group("the communicator was aborted");
  }
}

}  // namespace spray::nccl
