#include "net/channel/tcp_channel.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <asio/connect.hpp>
#include <asio/dispatch.hpp>
#include <asio/post.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <utility>

#include "net/channel/socket_owner.hpp"

namespace spray::cluster {
namespace {

using asio::ip::tcp;

constexpr std::size_t kMinReadSize = 4096;
constexpr std::size_t kMaxReadSize = std::size_t{256} * 1024;
constexpr std::size_t kQueuedMessageOverhead = 256;
constexpr std::size_t kMemoryCheckInterval = std::size_t{32} << 20;  // Of a message's bytes.
// From this size, copying and authenticating a message cost as much as waking another thread.
constexpr std::size_t kMinLargeMessageSize = std::size_t{16} * 1024;
constexpr Milliseconds kReadRetryInterval{2};

CloseReason get_close_reason(const std::exception& error) {
  return dynamic_cast<const std::bad_alloc*>(&error) != nullptr ? CloseReason::kOutOfMemory
                                                                : CloseReason::kDisconnected;
}

template <typename Value>
auto get_buffer(Value& value) {
  return asio::buffer(&value, sizeof(value));
}

}  // namespace

TcpChannel::TcpChannel(asio::io_context& context, SocketThreads& socket_threads,
                       const Credentials& credentials, MemoryCheck can_allocate,
                       const Liveness& liveness, ChannelHandlers handlers)
    : context_(context),
      socket_threads_(socket_threads),
      socket_(context),
      timer_(context),
      read_timer_(context),
      credentials_(credentials),
      can_allocate_(can_allocate),
      liveness_(liveness),
      handlers_(std::make_shared<const ChannelHandlers>(std::move(handlers))) {}

template <typename Continuation>
auto TcpChannel::make_completion_handler(Continuation continuation) {
  return [self = shared_from_this(), continuation = std::move(continuation)](std::error_code error,
                                                                             const auto& result) {
    if (self->is_closed_) {
      return;
    }
    if (error) {
      self->close_with_error(CloseReason::kDisconnected,
                             error == asio::error::eof ? "connection closed" : error.message());
    } else {
      continuation(result);
    }
  };
}

template <typename Function>
void TcpChannel::dispatch_if_open(Function function) {
  asio::dispatch(*socket_context_,
                 [self = shared_from_this(), function = std::move(function)]() mutable {
                   if (!self->is_closed_) {
                     function();
                   }
                 });
}

template <typename Function>
void TcpChannel::post_to_network_thread(Function function) {
  asio::post(context_, [self = shared_from_this(), function = std::move(function)]() mutable {
    if (self->moved_handlers_) {
      function();
    }
  });
}

void TcpChannel::start_connecting(const Address& address) {
  if (is_closed_) {
    return;
  }
  is_connecting_end_ = true;
  schedule_liveness_check();
  const auto resolver = std::make_shared<tcp::resolver>(context_);
  const auto connect_to_endpoints = [this, resolver](const tcp::resolver::results_type& results) {
    std::vector<tcp::endpoint> endpoints(results.begin(), results.end());
    std::erase_if(endpoints, [this](const tcp::endpoint& endpoint) {
      return !credentials_.has_secret && !endpoint.address().is_loopback();
    });
    if (endpoints.empty()) {
      close_with_error(CloseReason::kRefused,
                       "an address other than loopback requires SPRAY_TOKEN or --token-file");
      return;
    }
    asio::async_connect(socket_, endpoints,
                        make_completion_handler([this](const auto&) { exchange_greetings(); }));
  };
  // An asynchronous lookup starts a thread, which a resource limit can refuse at every attempt.
  std::error_code error;
  const auto numeric_results =
      resolver->resolve(address.host, std::to_string(address.port),
                        tcp::resolver::numeric_host | tcp::resolver::numeric_service, error);
  if (!error) {
    asio::post(context_,
               [handler = make_completion_handler(connect_to_endpoints),
                numeric_results]() mutable { handler(std::error_code{}, numeric_results); });
    return;
  }
  resolver->async_resolve(address.host, std::to_string(address.port),
                          tcp::resolver::numeric_service,
                          make_completion_handler(connect_to_endpoints));
}

void TcpChannel::start_accepted(tcp::socket socket) {
  socket_ = std::move(socket);
  schedule_liveness_check();
  exchange_greetings();
}

void TcpChannel::exchange_greetings() {
  std::error_code ignored_error;  // The first write reports a broken socket.
  socket_.set_option(tcp::no_delay(true), ignored_error);
  fcntl(socket_.native_handle(), F_SETFD, FD_CLOEXEC);
  const tcp::endpoint local_endpoint = socket_.local_endpoint(ignored_error);
  const tcp::endpoint remote_endpoint = socket_.remote_endpoint(ignored_error);
  // Machines without IPv6 must be able to connect to the host of an IPv4 peer.
  const asio::ip::address address = remote_endpoint.address();
  remote_host_ = address.is_v6() && address.to_v6().is_v4_mapped()
                     ? asio::ip::make_address_v4(asio::ip::v4_mapped, address.to_v6()).to_string()
                     : address.to_string();
  if (local_endpoint == remote_endpoint) {
    // TCP connects a socket to itself if the kernel picks the destination port as the source port.
    asio::post(context_, [self = shared_from_this()] {
      self->close_with_error(CloseReason::kDisconnected, "connection refused");
    });
    return;
  }
  local_greeting_ = make_greeting(credentials_);
  const auto read_greeting = [this](std::size_t) {
    asio::async_read(socket_, get_buffer(remote_greeting_),
                     make_completion_handler([this](std::size_t) { exchange_proofs(); }));
  };
  asio::async_write(socket_, get_buffer(local_greeting_), make_completion_handler(read_greeting));
}

bool TcpChannel::check_peer_user() {
  if (credentials_.has_secret) {
    return true;
  }
  std::string problem;
  try {
    const std::optional<uid_t> user = find_peer_user(socket_);
    if (!user) {
      close_with_error(CloseReason::kDisconnected, "connection closed");
      return false;
    }
    if (*user == geteuid()) {
      return true;
    }
    problem =
        fmt::format("the peer belongs to user {} and this process to user {}", *user, geteuid());
  } catch (const std::system_error& error) {
    problem = fmt::format("the peer's user is unknown ({})", error.what());
  }
  close_with_error(CloseReason::kRefused,
                   problem + "; give both ends a secret (SPRAY_TOKEN or --token-file)");
  return false;
}

void TcpChannel::exchange_proofs() {
  try {
    keys_ =
        derive_session_keys(credentials_, local_greeting_, remote_greeting_, is_connecting_end_);
  } catch (const RunError& error) {
    close_with_error(CloseReason::kRefused, error.what());
    return;
  }
  silent_duration_ = {};
  const auto finish = make_completion_handler([this](std::size_t) { finish_handshake(); });
  if (is_connecting_end_) {
    if (!check_peer_user()) {
      return;
    }
    const auto read_proof = [this, finish](std::size_t) {
      asio::async_read(socket_, get_buffer(remote_proof_), finish);
    };
    asio::async_write(socket_, get_buffer(keys_.outbound.proof),
                      make_completion_handler(read_proof));
  } else {
    const auto write_proof = [this, finish](std::size_t) {
      if (!verify_proof(keys_, remote_proof_)) {
        keys_.outbound.proof = {};  // Reports the refusal, and reveals nothing about the secret.
      } else if (!check_peer_user()) {
        return;
      }
      asio::async_write(socket_, get_buffer(keys_.outbound.proof), finish);
    };
    asio::async_read(socket_, get_buffer(remote_proof_), make_completion_handler(write_proof));
  }
}

void TcpChannel::finish_handshake() {
  if (!verify_proof(keys_, remote_proof_)) {
    close_with_error(CloseReason::kRefused,
                     "the peer has a different secret (SPRAY_TOKEN or --token-file)");
    return;
  }
  silent_duration_ = {};
  const TagKind tag_kind = credentials_.has_secret ? TagKind::kAuthenticator : TagKind::kChecksum;
  encoder_.emplace(keys_.outbound.frame_key, tag_kind);
  decoder_.emplace(keys_.inbound.frame_key, tag_kind);
  read_buffer_.resize(kMinReadSize);
  write_frames();
  read_frames();
}

void TcpChannel::read_frames() {
  const bool is_congested = handlers_->is_congested && handlers_->is_congested();
  is_reading_paused_ =
      !has_write_error_ && (is_congested || queued_size_ > handlers_->max_queued_size);
  if (is_reading_paused_) {
    if (is_congested) {
      silent_duration_ = {};
    }
    read_timer_.expires_after(kReadRetryInterval);
    read_timer_.async_wait([self = shared_from_this()](std::error_code /*error*/) {
      if (!self->is_closed_) {
        self->read_frames();
      }
    });
    return;
  }
  const auto handle_input = [this](std::size_t size) {
    silent_duration_ = {};
    deliver_messages(ByteSpan(read_buffer_).first(size));
    if (size == read_buffer_.size()) {
      read_buffer_.resize(std::min(2 * size, kMaxReadSize));
    }
    if (!is_closed_) {
      // The next message carries the ACK: on a virtual machine, a packet costs more than its bytes.
      // The kernel sets the option again whenever its timer for a delayed ACK expires.
      const int is_enabled = 0;
      setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_QUICKACK, &is_enabled,
                 sizeof(is_enabled));
      if (!try_move_to_socket_thread()) {
        read_frames();
      }
    }
  };
  socket_.async_read_some(asio::buffer(read_buffer_), make_completion_handler(handle_input));
}

// No read is in progress, and no write may be.
bool TcpChannel::try_move_to_socket_thread() {
  if (!handlers_->is_bulk || !has_large_messages_ || !write_buffer_.empty()) {
    return false;
  }
  asio::io_context* const context = socket_threads_.acquire_context();
  if (context == nullptr) {
    return false;
  }
  const auto socket_handlers = std::make_shared<const ChannelHandlers>(
      ChannelHandlers{[this](Bytes message) {
                        post_to_network_thread([this, message = std::move(message)]() mutable {
                          try {
                            // The copy keeps the handler alive while it closes the channel.
                            std::shared_ptr(moved_handlers_)->handle_message(std::move(message));
                          } catch (const RunError& error) {
                            close_with_exception(error);
                          }
                        });
                      },
                      [this](CloseReason reason, const std::string& description) {
                        post_to_network_thread([=, this] {
                          std::exchange(moved_handlers_, {})->handle_close(reason, description);
                        });
                      }});
  tcp::socket socket(*context);
  asio::steady_timer timer(*context);
  asio::steady_timer read_timer(*context);
  const tcp protocol = tcp::v6();  // Only its family differs, which nothing reads any more.
  socket.assign(protocol, socket_.release());
  socket_ = std::move(socket);
  timer_ = std::move(timer);
  read_timer_ = std::move(read_timer);
  moved_handlers_ = std::exchange(handlers_, socket_handlers);
  socket_context_ = context;
  dispatch_if_open([this] {
    schedule_liveness_check();
    read_frames();
  });
  return true;
}

void TcpChannel::deliver_messages(ByteSpan input) {
  const std::size_t earlier_size = decoder_->get_partial_message_size();
  std::vector<Bytes> messages;
  try {
    messages = decoder_->decode_messages(input);
  } catch (const std::exception& error) {
    close_with_error(get_close_reason(error), error.what());
    return;
  }
  try {
    for (Bytes& message : messages) {
      has_large_messages_ |= message.size() >= kMinLargeMessageSize;
      // The copy keeps a handler alive while it replaces the handlers or closes the channel.
      if (const auto handlers = handlers_; handlers && !message.empty()) {
        handlers->handle_message(std::move(message));
      }
    }
    if (const auto handlers = handlers_; handlers && handlers->handle_read_end) {
      handlers->handle_read_end();
    }
    if (handlers_ && decoder_->get_partial_message_size() > handlers_->max_message_size) {
      throw RunError(
          fmt::format("a message exceeds the limit of {} bytes", handlers_->max_message_size));
    }
  } catch (const RunError& error) {
    close_with_error(CloseReason::kDisconnected, error.what());
  }
  // Results and images have no fixed limit. Both growing and decoding a message copy it.
  if (const std::size_t size = decoder_->get_partial_message_size();
      !is_closed_ && size / kMemoryCheckInterval > earlier_size / kMemoryCheckInterval &&
      !can_allocate_(size)) {
    close_with_error(CloseReason::kOutOfMemory,
                     fmt::format("a message of more than {} bytes exceeds the free memory", size));
  }
}

void TcpChannel::queue_message(std::shared_ptr<const Bytes> message) {
  has_large_messages_ |= message->size() >= kMinLargeMessageSize;
  queued_size_ += message->size() + kQueuedMessageOverhead;
  queued_messages_.push_back(std::move(message));
}

void TcpChannel::fill_write_buffer() {
  while (!queued_messages_.empty() && write_buffer_.size() < kMaxFramePayloadSize) {
    const ByteSpan message = *queued_messages_.front();
    framed_size_ += encoder_->append_frame(message.subspan(framed_size_), write_buffer_);
    if (framed_size_ == message.size()) {
      queued_size_ -= message.size() + kQueuedMessageOverhead;
      queued_messages_.pop_front();
      framed_size_ = 0;
    }
  }
}

bool TcpChannel::write_without_blocking() {
  while (!write_buffer_.empty()) {
    const ssize_t size = ::send(socket_.native_handle(), write_buffer_.data(), write_buffer_.size(),
                                MSG_DONTWAIT | MSG_NOSIGNAL);
    if (size <= 0) {
      return false;  // The asynchronous write waits for the socket, or handles the error.
    }
    write_buffer_.erase(write_buffer_.begin(), write_buffer_.begin() + size);
    if (write_buffer_.empty()) {
      fill_write_buffer();
    }
  }
  return true;
}

// The caller of send_message may hold a lock that handle_drain takes.
void TcpChannel::schedule_drain() {
  if (std::exchange(is_drain_scheduled_, true)) {
    return;
  }
  asio::post(context_, [this, self = shared_from_this()] {
    is_drain_scheduled_ = false;
    if (const auto handlers = handlers_;
        handlers && handlers->handle_drain && write_buffer_.empty()) {
      handlers->handle_drain();
    }
  });
}

void TcpChannel::write_frames() {
  if (!encoder_ || !write_buffer_.empty() || queued_messages_.empty()) {
    return;
  }
  fill_write_buffer();
  if (handlers_->writes_synchronously && write_without_blocking()) {
    schedule_drain();
    return;
  }
  const auto write_next_frames = [this](std::size_t) {
    write_buffer_.clear();
    if (is_reading_paused_) {
      silent_duration_ = {};  // The peer reads, and its keepalives are waiting.
    }
    if (!queued_messages_.empty()) {
      write_frames();
    } else if (const auto handlers = handlers_; handlers->handle_drain) {
      handlers->handle_drain();
    }
  };
  // Unlike Asio's default of 64 KiB, this hands the whole buffer to one system call.
  const auto get_max_write_size = [](std::error_code error, std::size_t) {
    return error ? 0 : std::numeric_limits<std::size_t>::max();
  };
  const auto handle_result = [this, continue_writing = make_completion_handler(write_next_frames)](
                                 std::error_code error, std::size_t size) {
    if (!error) {
      continue_writing(error, size);
      return;
    }
    // The peer's last messages may be unread. The read that follows them closes the channel.
    has_write_error_ = true;
    socket_.shutdown(tcp::socket::shutdown_both, error);
  };
  asio::async_write(socket_, asio::buffer(write_buffer_), get_max_write_size, handle_result);
}

void TcpChannel::schedule_liveness_check() {
  timer_.expires_after(liveness_.keepalive_interval);
  timer_.async_wait(
      [this, self = shared_from_this(), context = socket_context_.load()](std::error_code error) {
        if (error || context != socket_context_ || is_closed_) {
          return;
        }
        if (silent_duration_ >= liveness_.timeout) {
          close_with_error(CloseReason::kTimeout,
                           fmt::format("no answer for {:g} s", Seconds(silent_duration_).count()));
          return;
        }
        silent_duration_ += liveness_.keepalive_interval;
        if (!std::exchange(has_sent_since_check_, false) && queued_messages_.empty()) {
          queue_message(std::make_shared<const Bytes>());  // A keepalive.
          write_frames();
        }
        schedule_liveness_check();
      });
}

void TcpChannel::send_shared_message(std::shared_ptr<const Bytes> message) {
  dispatch_if_open([this, message = std::move(message)]() mutable {
    has_sent_since_check_ = true;
    queue_message(std::move(message));
    write_frames();
  });
}

void TcpChannel::send_messages(std::vector<Bytes> messages) {
  dispatch_if_open([this, messages = std::move(messages)]() mutable {
    for (Bytes& message : messages) {
      has_sent_since_check_ = true;
      queue_message(std::make_shared<const Bytes>(std::move(message)));
    }
    write_frames();
  });
}

void TcpChannel::set_liveness(const Liveness& liveness) {
  dispatch_if_open([this, liveness] {
    liveness_ = liveness;
    silent_duration_ = {};
    schedule_liveness_check();
  });
}

void TcpChannel::set_handlers(ChannelHandlers handlers) {
  dispatch_if_open([this, handlers = std::move(handlers)]() mutable {
    handlers_ = std::make_shared<const ChannelHandlers>(std::move(handlers));
  });
}

void TcpChannel::close() {
  if (is_moved()) {
    moved_handlers_.reset();
  }
  dispatch_if_open([this] { close_socket(); });
}

void TcpChannel::close_socket() {
  is_closed_ = true;
  std::error_code ignored_error;
  socket_.close(ignored_error);
  timer_.cancel();
  read_timer_.cancel();
  queued_messages_.clear();
  handlers_.reset();
  if (decoder_) {
    decoder_->drop_partial_message();
  }
}

void TcpChannel::close_with_exception(const std::exception& error) {
  if (!is_moved()) {
    close_with_error(get_close_reason(error), error.what());
  } else if (const auto handlers = moved_handlers_) {
    close();
    handlers->handle_close(get_close_reason(error), error.what());
  }
}

void TcpChannel::close_with_error(CloseReason reason, const std::string& description) {
  const auto handlers = handlers_;
  close_socket();
  if (handlers && handlers->handle_close) {
    handlers->handle_close(reason, description);
  }
}

}  // namespace spray::cluster
