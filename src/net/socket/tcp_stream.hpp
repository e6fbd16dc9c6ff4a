#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <type_traits>

#include "base/error.hpp"
#include "net/socket/file_descriptor.hpp"

// Blocking TCP for the small out-of-band exchanges that precede writes. An unresolvable address
// throws InputError, and a failed system call std::system_error.
namespace spray {

// The peer has closed the connection.
class EndOfStreamError : public RunError {
 public:
  using RunError::RunError;
};

// The numeric forms of a host and of a port or service.
struct NumericAddress {
  std::string host;
  std::string port;
};

// Prefers IPv4 where `host` has both families.
NumericAddress resolve_numeric_address(const std::string& host, const std::string& port);

class TcpStream {
 public:
  // Retries a refused connection for `retry_time`, since the listener may be starting.
  static TcpStream connect_to(const std::string& host, const std::string& port,
                              std::chrono::milliseconds retry_time);

  explicit TcpStream(FileDescriptor socket);

  // The numeric address of this end.
  [[nodiscard]] std::string get_local_host() const;

  // Whether receive_bytes would return, or throw, without waiting.
  [[nodiscard]] bool is_readable() const;

  void send_bytes(std::span<const std::byte> bytes);
  void receive_bytes(std::span<std::byte> bytes);

  template <typename Value>
  void send_value(const Value& value) {
    static_assert(std::has_unique_object_representations_v<Value>);
    send_bytes(std::as_bytes(std::span{&value, 1}));
  }

  template <typename Value>
  Value receive_value() {
    Value value{};
    receive_bytes(std::as_writable_bytes(std::span{&value, 1}));
    return value;
  }

 private:
  FileDescriptor socket_;
};

class TcpListener {
 public:
  TcpListener(const std::string& host, const std::string& port);

  [[nodiscard]] std::uint16_t get_port() const;
  [[nodiscard]] TcpStream accept_stream();

 private:
  FileDescriptor socket_;
};

}  // namespace spray
