#pragma once

#include <functional>
#include <memory>

#include "net/channel/address.hpp"
#include "net/channel/authentication.hpp"
#include "net/channel/channel.hpp"

namespace spray::cluster {

// The host at which a listener accepts every connection: "::", or "0.0.0.0" without IPv6.
std::string get_wildcard_host();

// The kernel grants an allocation that it cannot back, and later kills the process.
bool has_free_memory(std::uint64_t size);

// A process's sockets and the one thread that serves them, so that keepalives and relayed packets
// flow while the other threads compute. Further threads can take the system calls and the
// authentication of bulk channels, but run no handler. Every method may be called on any thread.
//
// An exception on that thread can leave any handler's state incomplete. It therefore closes every
// channel, as a lost network would, and the thread goes on.
class Network {
 public:
  // Receives a new channel's first message, and either sets its handlers or closes it. A RunError
  // closes it too.
  using AcceptHandler = std::function<void(const ChannelPointer& channel, Bytes first_message)>;

  // Far above any request to a coordinator.
  static constexpr std::size_t kMaxRequestSize = std::size_t{64} << 20;

  explicit Network(const Credentials& credentials, MemoryCheck can_allocate = has_free_memory,
                   std::uint32_t max_socket_thread_count = 0);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  ~Network();

  // Returns the bound address, with a numeric host. Throws InputError if `address` cannot be bound,
  // or is not loopback and there is no secret.
  Address listen_at(const Address& address, AcceptHandler handle_accept,
                    std::size_t max_first_message_size = kMaxRequestSize);

  // Returns at once; a failure to connect arrives at `handlers.handle_close`.
  ChannelPointer connect_to(const Address& address, const Liveness& liveness,
                            ChannelHandlers handlers);

  // Run `task` on the network thread, in the order of the calls if there is no delay.
  void post_task(std::function<void()> task);
  void schedule_task(Clock::duration delay, std::function<void()> task);

  // User and system time of the network thread and the socket threads, which must not be stopped.
  [[nodiscard]] double get_cpu_seconds() const;

  // Closes every channel, and returns when no handler or task can run any more. Not for the network
  // thread.
  void stop_thread();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace spray::cluster
