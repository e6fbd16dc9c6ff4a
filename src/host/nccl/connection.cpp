#include "host/nccl/connection.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.hpp"
#include "host/nccl/polled_copy.hpp"

namespace spray::nccl {
namespace {

constexpr const char* kAbortCause = "the communicator was aborted";

// Makes progress unless `request` has succeeded. A later failure does not undo a success.
bool poll_request(messaging::GroupEndpoint& endpoint, const messaging::Request& request) {
  if (!request.is_done) {
    endpoint.make_progress();
  }
  return request.is_done;
}

}  // namespace

std::optional<std::size_t> Connection::Transfer::test_completion() {
  if (!poll_request(*connection->endpoint_, request)) {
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

Connection::Transfer* Connection::post_send(std::span<const std::byte> buffer,
                                            const void* registration) {
  Transfer* transfer = find_free_transfer();
  if (transfer == nullptr || !endpoint_->post_send(peer_, tag_, buffer, transfer->request)) {
    endpoint_->make_progress();
    return nullptr;
  }
  transfer->connection = this;
  transfer->registration = registration;
  return transfer;
}

Connection::Transfer* Connection::post_receive(std::span<std::byte> buffer,
                                               const void* registration, int peer_rank,
                                               bool is_polled) {
  Transfer* transfer = find_free_transfer();
  if (transfer == nullptr) {
    return nullptr;
  }
  transfer->polled_destination = is_polled ? buffer.data() : nullptr;
  if (is_polled) {
    transfer->staging_buffer.resize(std::max(transfer->staging_buffer.size(), buffer.size()));
    buffer = std::span(transfer->staging_buffer).first(buffer.size());
  }
  transfer->request.peer_rank = peer_rank;
  endpoint_->post_receive(&peer_, tag_, buffer, transfer->request);
  transfer->connection = this;
  transfer->registration = registration;
  return transfer;
}

void Connection::abort_transfers(const void* registration) {
  const auto is_affected = [&](const Transfer& transfer) {
    return transfer.connection != nullptr && !transfer.request.is_done &&
           (registration == nullptr || transfer.registration == registration);
  };
  if (std::ranges::any_of(transfers_, is_affected)) {
    endpoint_->fail_group(kAbortCause);
  }
}

ConnectionSetup::ConnectionSetup(EndpointPointer endpoint) : endpoint_(std::move(endpoint)) {
  static std::atomic<std::uint64_t> next_connection_id = 0;
  handle_.connection_id = next_connection_id++;
  std::memcpy(handle_.name.data(), &endpoint_->get_name(), handle_.name.size());
  endpoint_->post_receive(nullptr, handle_.get_setup_tag(),
                          std::as_writable_bytes(std::span(&peer_, 1)), request_);
  is_posted_ = true;
}

ConnectionSetup::ConnectionSetup(EndpointPointer endpoint, const Handle& handle)
    : endpoint_(std::move(endpoint)), handle_(handle) {
  std::memcpy(static_cast<void*>(&peer_), handle.name.data(), handle.name.size());
  if (!peer_.is_valid()) {
    throw InputError(
        fmt::format("the peer's handle is not that of a spray plug-in with protocol "
                    "version {}; every rank needs the same plug-in",
                    messaging::kProtocolVersion));
  }
}

ConnectionSetup::~ConnectionSetup() {
  if (is_posted_ && !endpoint_->cancel_receive(request_)) {
    endpoint_->fail_group(kAbortCause);
  }
}

std::unique_ptr<Connection> ConnectionSetup::poll_connection() {
  is_posted_ = is_posted_ ||
               endpoint_->post_send(peer_, handle_.get_setup_tag(),
                                    std::as_bytes(std::span(&endpoint_->get_name(), 1)), request_);
  return poll_request(*endpoint_, request_)
             ? std::make_unique<Connection>(endpoint_, peer_, handle_.get_data_tag())
             : nullptr;
}

}  // namespace spray::nccl
