#pragma once

#include <chrono>
#include <exception>
#include <mutex>
#include <set>
#include <unordered_map>

#include "host/messaging/channel.hpp"
#include "host/messaging/name.hpp"
#include "host/messaging/progress_thread.hpp"
#include "host/messaging/stall_detector.hpp"

namespace spray::messaging {

struct RegionAccess {
  bool is_readable = false;
  bool is_writable = false;
};

// What a peek does with the message that it finds.
enum class PeekAction : std::uint8_t { kKeep, kClaim, kDiscard };

// One libspray endpoint and its channels. Not thread-safe. post_transmit returns false if the
// application must retry.
//
// A call that throws Error or InputError has had no effect. Any other exception, such as
// std::bad_alloc, terminates the messenger: it closes the endpoint, so that nothing more is
// acknowledged, matched or sent and no buffer is used. The outstanding operations get no entries,
// and every later post and poll throws that exception.
class Messenger {
 public:
  // Both lists and `progress_thread` must outlive the messenger.
  Messenger(const EndpointSettings& settings, CompletionList& transmit_completions,
            CompletionList& receive_completions, ProgressThread& progress_thread);
  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;
  ~Messenger();

  // Precedes close_endpoint. Discards the outstanding operations, with no completions.
  // It first lingers for the unobserved ones, since the application cannot know when they end.
  // Returns the status of one that has failed meanwhile. Throws Error as make_progress does.
  // The wait calls `poll_other_endpoints`, since the peer may wait for one of those in turn.
  [[nodiscard]] spray_write_status finish_operations(
      const std::function<void()>& poll_other_endpoints);

  // See host/api/abort.hpp.
  void begin_abort() noexcept;
  void set_abort_flag(const std::atomic<bool>& flag) noexcept;

  // Fails every channel, and waits at most `timeout` until the peers that had not failed know it,
  // or have ended.
  void abort_channels(std::chrono::nanoseconds timeout) noexcept;

  // The last call before the destructor. libspray may wait for a peer, so `lock` is released
  // meanwhile. Its other holders must no longer refer to this messenger.
  void close_endpoint(std::unique_lock<std::mutex>& lock);

  [[nodiscard]] Name get_name() const;
  [[nodiscard]] const EndpointSettings& get_settings() const { return context_.settings; }

  void expose_region(spray_key key, std::span<std::byte> memory, RegionAccess access);
  // Refuses further writes and reads. finish_reads must follow. Neither function throws.
  void revoke_region(spray_key key);
  // Waits until the replies to the accepted reads of that region have been copied.
  void finish_reads(const std::function<void()>& poll_other_endpoints);

  // Later rings get the share of memory that `count` peers leave each.
  void expect_peers(std::size_t count);
  void remove_peer(const Name& name);

  // `target` applies to RMA only. With `has_successor`, a send may wait for the next call.
  [[nodiscard]] bool post_transmit(const Name& destination, const Operation& operation,
                                   RmaTarget target, bool has_successor);

  // A null `source` stands for every peer.
  void post_receive(const Operation& receive, const Name* source);

  // Whether `receive` would match a message of any peer. Unlike a peek, it has no effect.
  [[nodiscard]] bool has_unexpected_message(const Operation& receive) const {
    return matcher_.find_message(receive, std::nullopt) != nullptr;
  }

  // Throws InputError if the context of a claim is null or in use.
  void peek_message(const Operation& receive, const Name* source, PeekAction action);

  // Throws InputError if the context has claimed no message.
  void receive_claimed_message(const Operation& receive, bool is_discarded);

  // Returns false if no unmatched receive has `context`.
  bool cancel_receive(void* context);

  // Returns whether there was a completion. Throws Error if libspray's endpoint has failed.
  bool make_progress(std::chrono::nanoseconds timeout = {});

  // Whether an operation, or an answer that a peer waits for, may depend on make_progress. For a
  // posted receive, that is the ring, the credit or the grant that its sender needs.
  [[nodiscard]] bool needs_progress() const {
    return !endpoint_failure_ && (context_.transmit_count != 0 || matcher_.has_any_receive() ||
                                  !pending_channels_.empty() || !unflushed_channels_.empty());
  }

 private:
  struct NameHash {
    std::size_t operator()(const Name& name) const { return name.get_contact_key(); }
  };

  // Every change of the channels and the matcher goes through this.
  template <typename Function>
  auto run_or_terminate(Function function);
  void check_termination() const;

  spray_peer connect_peer(const Name& name);

  // These also schedule the channel for flush_channels.
  void schedule_channel(Channel& channel);
  Channel& get_channel(spray_peer peer);
  Channel& connect_channel(const Name& name);
  // For an operation that names the peer. Greets the peer at the first contact.
  Channel& open_channel(const Name& name);

  SourceFilter make_filter(const Name* source);
  // Returns the status with which the caller must fail its unmatched receives from any source, or
  // SPRAY_WRITE_OK.
  [[nodiscard]] spray_write_status take_undirected_failure();
  void flush_channels();
  void flush_channel(Channel& channel);
  // Returns the number of completions. An error of libspray sets `endpoint_failure_`, and fails
  // every channel.
  std::size_t handle_completions(std::chrono::nanoseconds timeout);
  // Handles every completion that libspray has queued before the call, and flushes no channel.
  void drain_completions();
  void extend_buffers_if_stalled(std::chrono::steady_clock::time_point now);
  void linger_before_close(const std::function<void()>& poll_other_endpoints);
  void revoke_all_regions();

  std::optional<Endpoint> endpoint_;  // Absent after the termination, and after the close.
  ChannelContext context_;
  Region contact_region_;
  std::unordered_map<spray_key, Region> writable_regions_;
  std::shared_ptr<ReadableRegion> revoked_region_;  // Until finish_reads.
  Matcher matcher_;
  std::unordered_map<void*, UnexpectedMessage> claimed_messages_;
  std::unordered_map<spray_peer, Channel> channels_;
  std::unordered_map<Name, spray_peer, NameHash> peers_;
  std::vector<Channel*> unflushed_channels_;  // May have duplicates.
  std::set<spray_peer> pending_channels_;     // Those for which Channel::needs_progress holds.
  ProgressThread& progress_thread_;
  std::exception_ptr endpoint_failure_;
  std::set<spray_peer> failed_sources_;   // The channels for which is_failed_source holds.
  std::set<spray_peer> blocked_senders_;  // Those for which is_sender_blocked holds.
  StallDetector stall_detector_;
  std::chrono::steady_clock::time_point next_liveness_check_;
};

}  // namespace spray::messaging
