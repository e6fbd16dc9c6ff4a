#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <string>
#include <thread>

#include "host/udp/datagram.hpp"
#include "net/socket/file_descriptor.hpp"

namespace spray::udp {

inline constexpr IpAddress kLoopback = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 127, 0, 0, 1};

// An address in 127.128.0.0/9 that no other test process binds or sends to.
std::string make_process_loopback_address(pid_t process_id);

// A UDP socket on a free port of 127.0.0.1.
class LoopbackSocket {
 public:
  LoopbackSocket();

  [[nodiscard]] int get_descriptor() const { return socket_.get_value(); }
  void send_datagram(std::span<const std::byte> bytes, std::uint16_t port,
                     const IpAddress& ip_address = kLoopback) const;

 private:
  FileDescriptor socket_;
};

// Forwards the datagrams for one endpoint on loopback, through a filter.
class Relay {
 public:
  struct Datagram {
    std::vector<std::byte> bytes;
    std::uint32_t plane = 0;
    std::uint16_t source_port = 0;
    std::uint32_t copy_count = 1;        // 0 drops it.
    std::chrono::microseconds delay{0};  // Copy n arrives after n + 1 times this.
  };
  using Filter = std::function<void(Datagram&)>;

  explicit Relay(const spray_address& target);

  // The target's address, with the relay's ports.
  [[nodiscard]] spray_address get_address() const;

  // The previous filter does not run after this call.
  void set_filter(Filter filter);

 private:
  void forward_datagrams(const std::stop_token& stop_token);
  void receive_datagrams(std::uint32_t plane);

  EndpointAddress target_;
  std::vector<LoopbackSocket> sockets_;
  std::mutex filter_mutex_;
  Filter filter_ = [](Datagram&) {};
  std::multimap<std::chrono::steady_clock::time_point, Datagram> queue_;
  std::jthread thread_;
};

}  // namespace spray::udp
