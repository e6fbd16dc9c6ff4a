#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <string>

#include "host/messaging/messenger.hpp"

namespace spray::messaging {

class GroupError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A peer has failed, which may be the effect of an error elsewhere.
class PeerError : public GroupError {
 public:
  using GroupError::GroupError;
};

// A send or a receive. It and its buffer must stay valid until `is_done` or the group's failure.
struct Request {
  std::atomic<bool> is_done = false;  // Only a success sets it.
  std::uint64_t size = 0;             // Of the message.
  std::uint32_t remote_data = 0;      // Of the message that a receive has taken.
  int peer_rank = -1;                 // For an error message, unless it is negative.
  bool is_optional = false;           // Its failure sets `has_failed`, and leaves the group usable.
  std::atomic<bool> has_failed = false;
};

// One member of a group that fails as a whole, such as a communicator of NCCL. It is thread-safe,
// and a posted request needs no later call.
//
// The first failed request or exception fails the group: the endpoint tells its peers, whose
// requests then fail in turn, and closes. Every later post and poll throws, and no buffer is used
// any more. That takes no memory. The destructor tells the peers too.
class GroupEndpoint {
 public:
  // `handle_background_poll` follows each poll of the endpoint's own thread, and may call the
  // endpoint. The destructor waits for it.
  explicit GroupEndpoint(
      const EndpointSettings& settings, std::function<void()> handle_background_poll = [] {});
  GroupEndpoint(const GroupEndpoint&) = delete;
  GroupEndpoint& operator=(const GroupEndpoint&) = delete;
  ~GroupEndpoint();

  [[nodiscard]] const Name& get_name() const { return name_; }

  // The writes of these two leave with the next make_progress, or else within about 20 ms.
  // post_send returns false if too many sends are outstanding, and then until make_progress, so
  // that no send overtakes a refused one. A null `source` is any peer.
  [[nodiscard]] bool post_send(const Name& destination, std::uint64_t tag,
                               std::span<const std::byte> buffer, Request& request,
                               std::uint32_t remote_data = 0);
  void post_receive(const Name* source, std::uint64_t tag, std::span<std::byte> buffer,
                    Request& request);

  // Whether a receive from any peer would match at once.
  [[nodiscard]] bool has_unexpected_message(std::uint64_t tag);

  // Repeated calls detect a dead peer, as a receive from it does, but fail nothing.
  [[nodiscard]] bool has_peer_ended(const Name& peer);

  // Other threads' calls wait meanwhile, so `timeout` should be short.
  void make_progress(std::chrono::nanoseconds timeout = {});

  // These have no effect after a failure. `cause` is a literal. Only close_group and the destructor
  // wait until each peer has its last acknowledgement, which can take the timeout.
  void close_group(const char* cause) noexcept;
  void fail_group(const char* cause) noexcept;
  void fail_group(std::exception_ptr error) noexcept;
  // Makes a close that has begun, or a later one, as short as that of a failure. It does not wait.
  void shorten_close() noexcept { is_close_shortened_ = true; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  // Calls `function` with the lock, and ends the completed requests. An exception fails the group.
  template <typename Function>
  void use_messenger(Function function);
  void finish_requests();
  void abort_messenger() noexcept;
  void close_messenger() noexcept;
  [[noreturn]] void throw_failure() const;
  bool make_background_progress();

  std::atomic<bool> is_close_shortened_ = false;
  std::mutex mutex_;  // Guards the members up to `failure_`.
  CompletionList completions_;
  std::optional<Messenger> messenger_;  // Absent after a failure.
  bool has_refused_send_ = false;
  const char* failure_cause_ = "the endpoint is closed";  // Unless there is `failure_`.
  std::exception_ptr failure_;
  std::atomic<bool> has_failed_ = false;
  Name name_;
  std::function<void()> handle_background_poll_;
  ProgressThread progress_thread_{[this] { return make_background_progress(); }, false};
};

}  // namespace spray::messaging
