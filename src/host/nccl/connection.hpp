#pragma once

#include <memory>
#include <vector>

#include "host/messaging/group_endpoint.hpp"
#include "host/nccl/abi.hpp"

namespace spray::nccl {

using EndpointPointer = std::shared_ptr<messaging::GroupEndpoint>;

// What NCCL carries from `listen` to the peer's `connect`.
struct Handle {
  std::uint64_t connection_id = 0;  // Unique in the listener's process.
  std::array<std::byte, messaging::kShortNameSize> name{};

  [[nodiscard]] std::uint64_t get_setup_tag() const { return 2 * connection_id; }
  [[nodiscard]] std::uint64_t get_data_tag() const { return 2 * connection_id + 1; }

  auto operator<=>(const Handle& other) const = default;
};
static_assert(sizeof(Handle) <= kHandleSize);

// One direction between two ranks: messages with one tag. One thread uses it at a time.
class Connection {
 public:
  // The request that NCCL holds.
  struct Transfer {
    // Returns the message's size once it has succeeded, which frees the transfer.
    [[nodiscard]] std::optional<std::size_t> test_completion();

    messaging::Request request;
    Connection* connection = nullptr;  // Null while the transfer is free.
    const void* registration = nullptr;
    std::byte* polled_destination = nullptr;
    std::vector<std::byte> staging_buffer;
  };

  Connection(EndpointPointer endpoint, const messaging::Name& peer, std::uint64_t tag)
      : endpoint_(std::move(endpoint)), peer_(peer), tag_(tag) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { abort_transfers(nullptr); }

  // These return null if NCCL must retry.
  [[nodiscard]] Transfer* post_send(std::span<const std::byte> buffer, const void* registration);
  // With `is_polled`, the message arrives in a staging buffer, since its packets have no order.
  [[nodiscard]] Transfer* post_receive(std::span<std::byte> buffer, const void* registration,
                                       int peer_rank, bool is_polled);

  // NCCL abandons transfers only when it aborts the communicator, and then frees their buffers. A
  // write cannot be canceled, so an outstanding transfer of `registration`, or any if that is null,
  // fails the group.
  void abort_transfers(const void* registration);

 private:
  Transfer* find_free_transfer();

  EndpointPointer endpoint_;
  messaging::Name peer_;
  std::uint64_t tag_;
  std::array<Transfer, kMaxRequestCount> transfers_;
};

// The setup of a connection is one message, with the sender's name. The receiver needs that name to
// direct its receives, since only a directed receive detects a dead peer.
class ConnectionSetup {
 public:
  // The receiver's side.
  explicit ConnectionSetup(EndpointPointer endpoint);
  // The sender's side. Throws InputError if `handle` is not of this protocol version.
  ConnectionSetup(EndpointPointer endpoint, const Handle& handle);
  ConnectionSetup(const ConnectionSetup&) = delete;
  ConnectionSetup& operator=(const ConnectionSetup&) = delete;
  ~ConnectionSetup();

  [[nodiscard]] const Handle& get_handle() const { return handle_; }

  // Returns null until the message has arrived.
  [[nodiscard]] std::unique_ptr<Connection> poll_connection();

 private:
  EndpointPointer endpoint_;
  Handle handle_;
  messaging::Name peer_;
  messaging::Request request_;
  bool is_posted_ = false;
};

}  // namespace spray::nccl
