#include "net/channel/network.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include <asio/ip/v6_only.hpp>
#include <asio/post.hpp>
#include <mutex>

#include "base/machine.hpp"
#include "net/channel/handshake_limiter.hpp"
#include "net/channel/log.hpp"
#include "net/channel/tcp_channel.hpp"

namespace spray::cluster {
namespace {

using asio::ip::tcp;

// A coordinator of 1,000 workers needs more descriptors than the usual soft limit of 1,024.
void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

// Creates channels and can close them all, which frees the handlers that refer to their channel.
class ChannelRegistry {
 public:
  ChannelRegistry(asio::io_context& context, const Credentials& credentials,
                  MemoryCheck can_allocate, SocketThreads& socket_threads)
      : context_(context),
        socket_threads_(socket_threads),
        credentials_(credentials),
        can_allocate_(can_allocate) {}

  [[nodiscard]] const Credentials& get_credentials() const { return credentials_; }

  std::shared_ptr<TcpChannel> create_channel(const Liveness& liveness, ChannelHandlers handlers) {
    auto channel = std::make_shared<TcpChannel>(context_, socket_threads_, credentials_,
                                                can_allocate_, liveness, std::move(handlers));
    const std::lock_guard lock(mutex_);
    std::erase_if(channels_, [](const auto& entry) { return entry.expired(); });
    channels_.push_back(channel);
    return channel;
  }

  void close_channels() {
    const std::lock_guard lock(mutex_);
    for (const std::weak_ptr<TcpChannel>& entry : channels_) {
      if (const auto channel = entry.lock()) {
        channel->close();
      }
    }
  }

  // Allocates nothing itself. The channels that the handlers open meanwhile stay open.
  void fail_channels(const std::exception& error) noexcept {
    std::unique_lock lock(mutex_);
    const std::vector<std::weak_ptr<TcpChannel>> channels = std::exchange(channels_, {});
    lock.unlock();
    for (const std::weak_ptr<TcpChannel>& entry : channels) {
      try {
        if (const auto channel = entry.lock()) {
          channel->close_with_exception(error);
        }
      } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the channel is closed.
      }
    }
  }

 private:
  asio::io_context& context_;
  SocketThreads& socket_threads_;
  Credentials credentials_;
  MemoryCheck can_allocate_;
  std::mutex mutex_;
  std::vector<std::weak_ptr<TcpChannel>> channels_;
};

class Listener : public std::enable_shared_from_this<Listener> {
 public:
  Listener(Network& network, asio::io_context& context, ChannelRegistry& channels,
           const tcp::endpoint& endpoint, Network::AcceptHandler handle_accept,
           std::size_t max_first_message_size)
      : network_(network),
        channels_(channels),
        acceptor_(context, endpoint.protocol()),
        handle_accept_(std::move(handle_accept)),
        max_first_message_size_(max_first_message_size) {
    fcntl(acceptor_.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor_.set_option(tcp::acceptor::reuse_address(true));
    if (endpoint.address().is_v6()) {
      acceptor_.set_option(asio::ip::v6_only(false));  // Overrides net.ipv6.bindv6only.
    }
    acceptor_.bind(endpoint);
    acceptor_.listen();
  }

  [[nodiscard]] Address get_address() const {
    const tcp::endpoint endpoint = acceptor_.local_endpoint();
    return {endpoint.address().to_string(), endpoint.port()};
  }

  void accept_connection() {
    acceptor_.async_accept([self = shared_from_this()](std::error_code error, tcp::socket socket) {
      if (error) {  // Typically out of descriptors, until handshakes time out.
        self->network_.schedule_task(Clock::duration{100}, [self] { self->accept_connection(); });
        return;
      }
      self->accept_connection();  // First, so that an exception does not end the listening.
      self->start_channel(std::move(socket));
    });
  }

 private:
  void start_channel(tcp::socket socket) {
    const auto channel = channels_.create_channel({}, {});
    const auto has_request = std::make_shared<bool>(false);
    const auto log_refusal = [self = shared_from_this(), &accepted = *channel, has_request,
                              accept_time = std::chrono::steady_clock::now()](
                                 CloseReason reason, const std::string& description) {
      constexpr int kMaxLoggedRefusalCount = 20;
      // A healthy peer can close at once, as when its epoch ends.
      const bool has_waited =
          std::chrono::steady_clock::now() - accept_time >= std::chrono::seconds{4};
      if (reason == CloseReason::kRefused && self->refusal_count_++ < kMaxLoggedRefusalCount) {
        log_event(fmt::format("refused a connection from {}: {}", accepted.get_remote_host(),
                              description));
      } else if ((reason == CloseReason::kTimeout ||
                  (reason == CloseReason::kDisconnected && has_waited)) &&
                 accepted.is_authenticated() && !*has_request &&
                 self->refusal_count_++ < kMaxLoggedRefusalCount) {
        log_event(
            fmt::format("{} has connected, but its request has not arrived ({}); the path may "
                        "drop full-size packets",
                        accepted.get_remote_host(), description));
      }
    };
    const auto hand_over = [self = shared_from_this(), &accepted = *channel,
                            has_request](Bytes message) {
      *has_request = true;
      self->handle_accept_(accepted.shared_from_this(), std::move(message));
    };
    channel->set_handlers({.handle_message = hand_over,
                           .handle_close = log_refusal,
                           .max_message_size = max_first_message_size_});
    channel->start_accepted(std::move(socket));
    handshakes_.add_channel(channel);
  }

  Network& network_;
  ChannelRegistry& channels_;
  tcp::acceptor acceptor_;
  Network::AcceptHandler handle_accept_;
  std::size_t max_first_message_size_;
  HandshakeLimiter handshakes_;
  std::int64_t refusal_count_ = 0;
};

}  // namespace

std::string get_wildcard_host() {
  asio::io_context context;
  std::error_code error;
  tcp::socket(context).open(tcp::v6(), error);
  return error ? "0.0.0.0" : "::";
}

bool has_free_memory(std::uint64_t size) {
  const std::uint64_t available_size = get_available_memory_size(/*counts_swap=*/true);
  // The heap's free blocks count as used, and take long to sum.
  return size <= available_size || size - available_size <= mallinfo2().fordblks;
}

struct Network::State {
  State(const Credentials& credentials, MemoryCheck can_allocate,
        std::uint32_t max_socket_thread_count)
      : socket_threads(max_socket_thread_count, [this](const std::exception&) { forward_error(); }),
        channels(context, credentials, can_allocate, socket_threads),
        thread(context, "the network thread",
               [this](const std::exception& error) { channels.fail_channels(error); }) {}

  // In a catch block of a socket thread. Without the memory for that, a channel whose operation was
  // lost falls silent, and times out.
  void forward_error() noexcept {
    try {
      asio::post(context, [error = std::current_exception()] { std::rethrow_exception(error); });
    } catch (const std::bad_alloc&) {  // NOLINT(bugprone-empty-catch)
    }
  }

  // First, because the handlers that `context` destroys can hold sockets of these threads.
  SocketThreads socket_threads;
  asio::io_context context{1};
  ChannelRegistry channels;
  EventThread thread;
  bool is_stopped = false;
};

Network::Network(const Credentials& credentials, MemoryCheck can_allocate,
                 std::uint32_t max_socket_thread_count)
    : state_(std::make_unique<State>(credentials, can_allocate, max_socket_thread_count)) {}

Network::~Network() { stop_thread(); }

Address Network::listen_at(const Address& address, AcceptHandler handle_accept,
                           std::size_t max_first_message_size) {
  raise_descriptor_limit();
  try {
    const tcp::endpoint endpoint =
        *tcp::resolver(state_->context)
             .resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service)
             .begin();
    if (!endpoint.address().is_loopback() && !state_->channels.get_credentials().has_secret) {
      throw InputError(fmt::format(
          "--listen {}: an address other than loopback requires SPRAY_TOKEN or --token-file",
          format_address(address)));
    }
    const auto listener =
        std::make_shared<Listener>(*this, state_->context, state_->channels, endpoint,
                                   std::move(handle_accept), max_first_message_size);
    Address bound_address = listener->get_address();
    post_task([listener] { listener->accept_connection(); });
    return bound_address;
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("--listen {}: {}", format_address(address), error.what()));
  }
}

ChannelPointer Network::connect_to(const Address& address, const Liveness& liveness,
                                   ChannelHandlers handlers) {
  auto channel = state_->channels.create_channel(liveness, std::move(handlers));
  post_task([channel, address] { channel->start_connecting(address); });
  return channel;
}

void Network::post_task(std::function<void()> task) {
  asio::post(state_->context, std::move(task));
}

void Network::schedule_task(Clock::duration delay, std::function<void()> task) {
  const auto timer = std::make_shared<asio::steady_timer>(state_->context, delay);
  timer->async_wait([timer, task = std::move(task)](std::error_code) { task(); });
}

double Network::get_cpu_seconds() const {
  return state_->thread.get_cpu_seconds() + state_->socket_threads.get_cpu_seconds();
}

void Network::stop_thread() {
  if (!std::exchange(state_->is_stopped, true)) {
    try {
      post_task([this] {
        state_->channels.close_channels();
        state_->context.stop();
      });
    } catch (const std::bad_alloc&) {
      state_->context.stop();  // The destruction of the context closes the sockets.
    }
    state_->thread.stop_thread();
    state_->socket_threads.stop_threads();
  }
}

}  // namespace spray::cluster
