#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <atomic>
#include <deque>
#include <optional>

#include "net/channel/address.hpp"
#include "net/channel/authentication.hpp"
#include "net/channel/channel.hpp"
#include "net/channel/frame.hpp"
#include "net/channel/socket_threads.hpp"

namespace spray::cluster {

// Stays alive until it is closed, whoever else holds it.
class TcpChannel final : public Channel, public std::enable_shared_from_this<TcpChannel> {
 public:
  TcpChannel(asio::io_context& context, SocketThreads& socket_threads,
             const Credentials& credentials, MemoryCheck can_allocate, const Liveness& liveness,
             ChannelHandlers handlers);

  // Call one of these, once, on the network thread.
  void start_connecting(const Address& address);
  void start_accepted(asio::ip::tcp::socket socket);

  // On the network thread: whether the channel is open and its peer has not been accepted yet.
  [[nodiscard]] bool is_in_handshake() const { return !decoder_ && !is_closed_; }
  // On the network thread: whether the peer has been accepted, even if the channel is closed now.
  [[nodiscard]] bool is_authenticated() const { return decoder_.has_value(); }

  // On the network thread: closes the channel, and reports `error` to its handlers.
  void close_with_exception(const std::exception& error);

  void send_shared_message(std::shared_ptr<const Bytes> message) override;
  void send_messages(std::vector<Bytes> messages) override;
  void set_liveness(const Liveness& liveness) override;
  void set_handlers(ChannelHandlers handlers) override;
  void close() override;
  [[nodiscard]] std::string get_remote_host() const override { return remote_host_; }

 private:
  // Wraps `continuation` as an Asio completion handler that closes the channel on an error.
  template <typename Continuation>
  auto make_completion_handler(Continuation continuation);
  template <typename Function>
  void dispatch_if_open(Function function);

  [[nodiscard]] bool is_moved() const { return socket_context_ != &context_; }

  void exchange_greetings();
  // Without a secret, only this user's processes are trusted. Returns false after closing the
  // channel. Each end calls it while its peer waits for a proof, and so still holds its socket.
  bool check_peer_user();
  void exchange_proofs();
  void finish_handshake();
  void read_frames();
  void deliver_messages(ByteSpan input);
  // Returns whether it has moved the socket, which the calling thread must then leave alone.
  bool try_move_to_socket_thread();
  // From a socket thread. Drops `function` if the network thread has seen the channel close.
  template <typename Function>
  void post_to_network_thread(Function function);
  void queue_message(std::shared_ptr<const Bytes> message);
  void fill_write_buffer();
  // Returns whether the socket has taken `write_buffer_` and all queued messages.
  bool write_without_blocking();
  void schedule_drain();
  void write_frames();
  void schedule_liveness_check();
  void close_socket();
  void close_with_error(CloseReason reason, const std::string& description);

  asio::io_context& context_;  // Of the network thread.
  SocketThreads& socket_threads_;
  // Of the thread that alone uses the members from `socket_` on.
  std::atomic<asio::io_context*> socket_context_ = &context_;
  // After a move, until the channel is closed. Used on the network thread only.
  std::shared_ptr<const ChannelHandlers> moved_handlers_;

  asio::ip::tcp::socket socket_;
  asio::steady_timer timer_;
  asio::steady_timer read_timer_;  // Runs while the handlers' limits forbid reading.
  Credentials credentials_;
  MemoryCheck can_allocate_;
  Liveness liveness_;
  std::shared_ptr<const ChannelHandlers> handlers_;
  std::string remote_host_;
  bool is_connecting_end_ = false;
  bool is_closed_ = false;
  bool has_large_messages_ = false;

  Greeting local_greeting_{};
  Greeting remote_greeting_{};
  SessionKeys keys_{};
  Key remote_proof_{};

  std::optional<FrameDecoder> decoder_;  // Set, with encoder_, by the handshake.
  Bytes read_buffer_;
  Milliseconds silent_duration_{0};
  bool is_reading_paused_ = false;
  bool has_write_error_ = false;
  bool is_drain_scheduled_ = false;

  std::optional<FrameEncoder> encoder_;
  std::deque<std::shared_ptr<const Bytes>> queued_messages_;
  std::size_t queued_size_ = 0;  // With an overhead for each message.
  std::size_t framed_size_ = 0;  // Of the first queued message.
  Bytes write_buffer_;           // Not empty while a write is in progress.
  bool has_sent_since_check_ = false;
};

}  // namespace spray::cluster
