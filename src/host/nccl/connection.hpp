#pragma once

#include <memory>
#include <vector>

#include "host/nccl/endpoint.hpp"

namespace spray::nccl {

// One direction between two ranks: messages with one tag. One thread uses it at a time.
class Connection {
 public:
  // The request that NCCL holds.
  struct Transfer {
    // Returns the message's size once it has succeeded, which frees the transfer.
    [[nodiscard]] std::optional<std::size_t> test_completion();

    messaging::Request request;
    Connection* connection = nullptr;  // Null while the transfer is free.
    std::uint64_t index = 0;           // Among the connection's messages.
    const void* registration = nullptr;
    std::byte* polled_destination = nullptr;
    std::vector<std::byte> staging_buffer;
  };

  // The receiver's side, which does not know its peer until poll_setup has succeeded.
  explicit Connection(EndpointPointer endpoint);
  // The sender's side. Throws InputError if `handle` is not of this protocol version.
  Connection(EndpointPointer endpoint, const Handle& handle);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();

  [[nodiscard]] const Handle& get_handle() const { return state_.handle; }
  [[nodiscard]] bool has_failed() const { return endpoint_->get_group().has_failed(); }

  // Returns whether the connection is established.
  [[nodiscard]] bool poll_setup() { return endpoint_->poll_setup(state_); }

  // These return null if NCCL must retry.
  [[nodiscard]] Transfer* post_send(std::span<const std::byte> buffer, const void* registration);
  // A message that NCCL may poll arrives in a staging buffer, since its packets have no order.
  [[nodiscard]] Transfer* post_receive(std::span<std::byte> buffer, const void* registration,
                                       int peer_rank, bool is_marked);

  // NCCL abandons transfers only when it aborts the communicator, and then frees their buffers. A
  // write cannot be canceled, so an outstanding transfer of `registration`, or any if that is null,
  // fails the group.
  void abort_transfers(const void* registration);

 private:
  Transfer* find_free_transfer();
  Transfer* begin_transfer(Transfer& transfer, const void* registration);
  [[nodiscard]] bool poll_transfer(const Transfer& transfer);

  EndpointPointer endpoint_;
  ConnectionState state_;
  std::array<Transfer, kMaxRequestCount> transfers_;
};

}  // namespace spray::nccl
