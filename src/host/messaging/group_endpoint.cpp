#include "host/messaging/group_endpoint.hpp"

#include <fmt/core.h>

namespace spray::messaging {
namespace {

// A peer that the report does not reach finds the ports closed, some seconds later.
constexpr std::chrono::seconds kFailureReportTimeout{1};

// Collectives keep several messages outstanding, which hides a rendezvous but not the two copies of
// an eager message. See journal/nccl-plugin.md.
constexpr std::size_t kMaxEagerSize = 64 << 10;

std::exception_ptr make_error(const Completion& completion, const Request& request) {
  const std::string peer =
      request.peer_rank < 0 ? "" : fmt::format("; the peer is rank {}", request.peer_rank);
  if (completion.error != CompletionError::kTruncated) {
    return std::make_exception_ptr(PeerError(describe_peer_failure(completion.status) + peer));
  }
  return std::make_exception_ptr(GroupError(
      fmt::format("a message of {} bytes exceeds its receive buffer of {} bytes, so its sender has "
                  "called another collective or passed another size{}",
                  completion.size + completion.truncated_size, completion.size, peer)));
}

}  // namespace

GroupEndpoint::GroupEndpoint(const EndpointSettings& settings,
                             std::function<void()> handle_background_poll)
    : handle_background_poll_(std::move(handle_background_poll)) {
  const std::lock_guard lock(mutex_);
  name_ = messenger_.emplace(settings, completions_, completions_, progress_thread_).get_name();
}

// `progress_thread_` can poll until it is destroyed.
GroupEndpoint::~GroupEndpoint() { close_group("the endpoint is closed"); }

template <typename Function>
void GroupEndpoint::use_messenger(Function function) {
  const std::lock_guard lock(mutex_);
  if (messenger_) {
    try {
      function(*messenger_);
      finish_requests();
      return;
    } catch (...) {
      failure_ = std::current_exception();
      abort_messenger();
    }
  }
  throw_failure();
}

void GroupEndpoint::throw_failure() const {
  if (!failure_) {
    throw GroupError(failure_cause_);
  }
  try {
    std::rethrow_exception(failure_);
  } catch (const GroupError&) {
    throw;
  } catch (const std::exception& error) {
    throw GroupError(error.what());
  }
}

bool GroupEndpoint::post_send(const Name& destination, std::uint64_t tag,
                              std::span<const std::byte> buffer, Request& request,
                              std::uint32_t remote_data) {
  const Operation send{.buffer = {const_cast<std::byte*>(buffer.data()), buffer.size()},
                       .context = &request,
                       .kind = OperationKind::kSend,
                       .is_tagged = true,
                       .tag = tag,
                       .remote_data = remote_data,
                       .level = buffer.size() > kMaxEagerSize ? CompletionLevel::kMatch
                                                              : CompletionLevel::kTransmit};
  request.is_done = false;
  request.size = buffer.size();
  bool is_accepted = false;
  use_messenger([&](Messenger& messenger) {
    is_accepted = !has_refused_send_ &&
                  messenger.post_transmit(destination, send, {}, /*has_successor=*/true);
    has_refused_send_ = !is_accepted;
  });
  return is_accepted;
}

void GroupEndpoint::post_receive(const Name* source, std::uint64_t tag, std::span<std::byte> buffer,
                                 Request& request) {
  const Operation receive{.buffer = buffer,
                          .context = &request,
                          .kind = OperationKind::kReceive,
                          .is_tagged = true,
                          .tag = tag};
  request.is_done = false;
  use_messenger([&](Messenger& messenger) { messenger.post_receive(receive, source); });
}

bool GroupEndpoint::has_unexpected_message(std::uint64_t tag) {
  bool has_message = false;
  use_messenger([&](const Messenger& messenger) {
    has_message = messenger.has_unexpected_message(
        {.buffer = {}, .kind = OperationKind::kReceive, .is_tagged = true, .tag = tag});
  });
  return has_message;
}

// A group sends only tagged messages, so the peek finds none.
bool GroupEndpoint::has_peer_ended(const Name& peer) {
  bool has_ended = false;
  use_messenger([&](Messenger& messenger) {
    messenger.peek_message({.buffer = {}, .kind = OperationKind::kReceive}, &peer,
                           PeekAction::kKeep);
    has_ended = completions_.back().error == CompletionError::kTransport;
    completions_.pop_back();
  });
  return has_ended;
}

void GroupEndpoint::make_progress(std::chrono::nanoseconds timeout) {
  progress_thread_.record_application_poll();
  use_messenger([&](Messenger& messenger) {
    has_refused_send_ = false;
    messenger.make_progress(timeout);
  });
}

void GroupEndpoint::close_group(const char* cause) noexcept {
  const std::lock_guard lock(mutex_);
  if (messenger_) {
    failure_cause_ = cause;
    close_messenger();
  }
}

void GroupEndpoint::fail_group(const char* cause) noexcept {
  const std::lock_guard lock(mutex_);
  if (messenger_) {
    failure_cause_ = cause;
    abort_messenger();
  }
}

void GroupEndpoint::fail_group(std::exception_ptr error) noexcept {
  const std::lock_guard lock(mutex_);
  if (messenger_) {
    failure_ = std::move(error);
    abort_messenger();
  }
}

void GroupEndpoint::finish_requests() {
  std::exception_ptr failure;
  for (; !completions_.empty(); completions_.pop_front()) {
    const Completion& completion = completions_.front();
    Request& request = *static_cast<Request*>(completion.context);
    if (completion.error != CompletionError::kNone) {
      if (request.is_optional) {
        request.has_failed = true;
      } else if (!failure || completion.error == CompletionError::kTruncated) {
        failure = make_error(completion, request);
      }
      continue;
    }
    if (completion.kind == OperationKind::kReceive) {
      request.size = completion.size;
      request.remote_data = completion.remote_data.value_or(0);
    }
    request.is_done = true;
  }
  if (failure) {
    std::rethrow_exception(failure);
  }
}

void GroupEndpoint::abort_messenger() noexcept {
  messenger_->begin_abort();
  close_messenger();
}

void GroupEndpoint::close_messenger() noexcept {
  messenger_->set_abort_flag(is_close_shortened_);
  messenger_->abort_channels(kFailureReportTimeout);
  messenger_.reset();
  has_failed_ = true;
}

bool GroupEndpoint::make_background_progress() {
  bool has_completion = false;
  try {
    use_messenger([&](Messenger& messenger) {
      has_completion = messenger.needs_progress() && messenger.make_progress();
    });
    handle_background_poll_();
  } catch (...) {
    fail_group(std::current_exception());  // The next call of the application reports it.
    return false;
  }
  return has_completion;
}

}  // namespace spray::messaging
