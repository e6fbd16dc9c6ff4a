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

GroupEndpoint::GroupEndpoint(EndpointSettings settings) {
  settings.has_directed_receive = true;
  name_ = messenger_.emplace(settings, completions_, completions_, progress_thread_)
              .get_name()
              .make_short_name();
}

GroupEndpoint::~GroupEndpoint() {
  const std::lock_guard lock(mutex_);
  if (messenger_ && request_count_ != 0) {
    messenger_->abort_channels(kFailureReportTimeout);
  }
  messenger_.reset();
  // `progress_thread_` can poll until it is destroyed.
  failure_ = std::make_exception_ptr(GroupError("the endpoint is closed"));
}

template <typename Function>
void GroupEndpoint::use_messenger(Function function) {
  const std::lock_guard lock(mutex_);
  if (messenger_) {
    try {
      function(*messenger_);
      finish_requests();
      return;
    } catch (const GroupError&) {
      close_after_failure(std::current_exception());
    } catch (const std::exception& error) {
      close_after_failure(std::make_exception_ptr(GroupError(error.what())));
    }
  }
  std::rethrow_exception(failure_);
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
    request_count_ += is_accepted ? 1 : 0;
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
  use_messenger([&](Messenger& messenger) {
    messenger.post_receive(receive, source);
    ++request_count_;
  });
}

bool GroupEndpoint::cancel_receive(Request& request) {
  const std::lock_guard lock(mutex_);
  if (!messenger_ || request.is_done) {
    return true;
  }
  if (!messenger_->cancel_receive(&request)) {
    return false;
  }
  completions_.pop_back();
  --request_count_;
  return true;
}

void GroupEndpoint::make_progress(std::chrono::nanoseconds timeout) {
  progress_thread_.record_application_poll();
  use_messenger([&](Messenger& messenger) {
    has_refused_send_ = false;
    messenger.make_progress(timeout);
  });
}

void GroupEndpoint::fail_group(const std::string& cause) {
  const std::lock_guard lock(mutex_);
  if (messenger_) {
    close_after_failure(std::make_exception_ptr(GroupError(cause)));
  }
}

void GroupEndpoint::finish_requests() {
  std::exception_ptr failure;
  for (; !completions_.empty(); completions_.pop_front()) {
    const Completion& completion = completions_.front();
    Request& request = *static_cast<Request*>(completion.context);
    --request_count_;
    if (completion.error != CompletionError::kNone) {
      if (!failure || completion.error == CompletionError::kTruncated) {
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

void GroupEndpoint::close_after_failure(std::exception_ptr failure) {
  messenger_->abort_channels(kFailureReportTimeout);
  messenger_.reset();
  has_failed_ = true;
  failure_ = std::move(failure);
}

bool GroupEndpoint::make_background_progress() {
  bool has_completion = false;
  try {
    use_messenger([&](Messenger& messenger) {
      has_completion = messenger.needs_progress() && messenger.make_progress();
    });
  } catch (const std::exception&) {
    return false;  // The next call of the application reports the failure.
  }
  return has_completion;
}

}  // namespace spray::messaging
