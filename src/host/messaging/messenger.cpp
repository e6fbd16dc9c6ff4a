#include "host/messaging/messenger.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "host/api/abort.hpp"

namespace spray::messaging {
namespace {

constexpr std::chrono::milliseconds kLivenessPeriod{500};

// The longest poll of a call that waits, between two checks of its condition.
constexpr std::chrono::milliseconds kWaitPeriod{10};

// For the rest of a longer poll this process was suspended, and its peers may have been too.
constexpr std::chrono::milliseconds kMaxCountedPollTime = 2 * kWaitPeriod;

// No more completions than this can precede a given one in libspray's queue: docs/api.md#limits.
constexpr std::size_t kMaxDrainCount = std::size_t{4} * SPRAY_MAX_OUTSTANDING_WRITES;

// Removes the entries that a queue gains during its life. Other endpoints may share the queue.
class EntryDiscarder {
 public:
  explicit EntryDiscarder(CompletionList& entries) : entries_(&entries), size_(entries.size()) {}
  EntryDiscarder(const EntryDiscarder&) = delete;
  EntryDiscarder& operator=(const EntryDiscarder&) = delete;
  ~EntryDiscarder() { entries_->resize(size_); }

 private:
  CompletionList* entries_;
  std::size_t size_;
};

}  // namespace

// An Error of libspray and an InputError are thrown only where the call has had no effect.
template <typename Function>
auto Messenger::run_or_terminate(Function function) {
  check_termination();
  const std::size_t transmit_entry_count = context_.transmit_completions.size();
  const std::size_t receive_entry_count = context_.receive_completions.size();
  try {
    return function();
  } catch (const Error&) {
    throw;
  } catch (const InputError&) {
    throw;
  } catch (const std::exception& error) {
    // One of the new entries could be that of the operation whose post is failing.
    context_.transmit_completions.resize(transmit_entry_count);
    context_.receive_completions.resize(receive_entry_count);
    if (endpoint_) {
      endpoint_failure_ = std::current_exception();
      context_.settings.handle_failure(is_resource_error(error)
                                           ? "no memory is left for a message or an operation"
                                           : error.what());
      revoke_all_regions();
      begin_abort();
      endpoint_.reset();
    }
    throw;
  }
}

void Messenger::check_termination() const {
  if (!endpoint_) {
    std::rethrow_exception(endpoint_failure_);
  }
}

Messenger::Messenger(const EndpointSettings& settings, CompletionList& transmit_completions,
                     CompletionList& receive_completions, ProgressThread& progress_thread)
    : endpoint_(std::in_place, settings.options),
      context_{*endpoint_, transmit_completions, receive_completions, settings},
      contact_region_(endpoint_->register_memory({})),
      progress_thread_(progress_thread) {
  endpoint_->defer_acknowledgements();
}

// Outstanding writes read the channels' staged bytes until the endpoint has closed, and a region
// must be revoked before that.
Messenger::~Messenger() {
  if (endpoint_) {
    revoke_all_regions();
    endpoint_.reset();
  }
}

void Messenger::close_endpoint(std::unique_lock<std::mutex>& lock) {
  revoke_all_regions();
  lock.unlock();
  endpoint_.reset();
  lock.lock();
}

void Messenger::revoke_all_regions() {
  contact_region_ = {};
  writable_regions_.clear();
  for (auto& [peer, channel] : channels_) {
    channel.revoke_regions();
  }
}

spray_write_status Messenger::finish_operations(const std::function<void()>& poll_other_endpoints) {
  check_termination();
  context_.is_closing = true;
  matcher_ = {};
  linger_before_close(poll_other_endpoints);
  return context_.close_status;
}

// A channel with unobserved work keeps its regions: a rejected write would fail the peer's side,
// which would then reject that work. While a write is outstanding, libspray's timeout applies, so
// only the rest of the time counts towards `linger_timeout`.
void Messenger::linger_before_close(const std::function<void()>& poll_other_endpoints) {
  using Clock = std::chrono::steady_clock;
  struct PeerWait {
    std::size_t unobserved_count = 0;
    Clock::duration idle_time{};  // Since `unobserved_count` last reached a new minimum.
  };
  std::unordered_map<spray_peer, PeerWait> waits;
  for (Clock::duration poll_time{};;) {
    const auto start_time = Clock::now();
    poll_other_endpoints();
    const EntryDiscarder transmit_discarder(context_.transmit_completions);
    const EntryDiscarder receive_discarder(context_.receive_completions);
    bool is_lingering = false;
    run_or_terminate([&] {
      for (auto& [peer, channel] : channels_) {
        const std::size_t count = channel.get_unobserved_count();
        if (count == 0) {
          channel.revoke_regions();
          continue;
        }
        is_lingering = true;
        PeerWait& wait = waits.try_emplace(peer, PeerWait{count}).first->second;
        if (count < wait.unobserved_count) {
          wait = {count};
        } else if (!channel.has_outstanding_writes()) {
          wait.idle_time += poll_time;
        }
        if (wait.idle_time >=
            (channel.is_peer_closing() ? kMinLingerTimeout : context_.settings.linger_timeout)) {
          channel.fail_channel(SPRAY_WRITE_TIMEOUT);
          schedule_channel(channel);
        }
      }
    });
    if (!is_lingering) {
      return;
    }
    make_progress(kWaitPeriod);
    poll_time = std::min<Clock::duration>(Clock::now() - start_time, kMaxCountedPollTime);
  }
}

void Messenger::begin_abort() noexcept {
  if (endpoint_) {
    spray_private_begin_abort(endpoint_->get_handle());
  }
}

void Messenger::set_abort_flag(const std::atomic<bool>& flag) noexcept {
  if (endpoint_) {
    spray_private_set_abort_flag(endpoint_->get_handle(), &flag);
  }
}

void Messenger::abort_channels(std::chrono::nanoseconds timeout) noexcept try {
  run_or_terminate([&] {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    std::vector<Channel*> uninformed_channels;
    for (auto& [peer, channel] : channels_) {
      if (channel.get_failure() == SPRAY_WRITE_OK && channel.get_contact_key() != 0) {
        uninformed_channels.push_back(&channel);
      }
      channel.fail_channel(SPRAY_WRITE_TIMEOUT);
      schedule_channel(channel);
    }
    flush_channels();
    while (!uninformed_channels.empty() && std::chrono::steady_clock::now() < deadline) {
      for (Channel* channel : uninformed_channels) {
        channel->report_failure();
      }
      make_progress(kWaitPeriod);
      std::erase_if(uninformed_channels, [](const Channel* channel) {
        return !channel->needs_progress() || channel->has_failed_report();
      });
    }
  });
} catch (const std::exception& error) {
  context_.settings.log_error(error);
}

Name Messenger::get_name() const {
  check_termination();
  return Name::make_name(endpoint_->get_address(), contact_region_.get_key());
}

void Messenger::expose_region(spray_key key, std::span<std::byte> memory, RegionAccess access) {
  if (access.is_writable && endpoint_) {
    writable_regions_.emplace(key, endpoint_->register_memory(memory, key));
  }
  if (access.is_readable) {
    context_.readable_regions[key] = std::make_shared<ReadableRegion>(ReadableRegion{memory});
  }
}

void Messenger::revoke_region(spray_key key) {
  writable_regions_.erase(key);
  const auto node = context_.readable_regions.extract(key);
  revoked_region_ = node.empty() ? nullptr : std::move(node.mapped());
}

void Messenger::finish_reads(const std::function<void()>& poll_other_endpoints) {
  const std::shared_ptr<ReadableRegion> region = std::move(revoked_region_);
  if (!region) {
    return;
  }
  try {
    while (region.use_count() > 1) {
      make_progress(kWaitPeriod);
      poll_other_endpoints();
    }
  } catch (const std::exception& error) {
    context_.settings.log_error(error);
  }
  region->memory = {};
}

void Messenger::expect_peers(std::size_t count) {
  context_.peer_count = std::max(context_.peer_count, count);
}

void Messenger::remove_peer(const Name& name) {
  run_or_terminate([&] {
    // A peer that has only sent has a channel, but no entry in `peers_`.
    if (peers_.contains(name) || peers_.size() < channels_.size()) {
      connect_channel(name).remove_peer();
      flush_channels();
    }
  });
}

bool Messenger::post_transmit(const Name& destination, const Operation& operation, RmaTarget target,
                              bool has_successor) {
  return run_or_terminate([&] {
    if (endpoint_failure_) {
      std::rethrow_exception(endpoint_failure_);
    }
    Channel& channel = open_channel(destination);
    const bool is_accepted = channel.post_transmit(operation, target);
    if (!is_accepted) {
      stall_detector_.record_retry();
    }
    if (has_successor) {
      progress_thread_.request_poll();
    } else {
      flush_channels();
    }
    return is_accepted;
  });
}

// A grant waits for the next transmit call or poll. In an exchange it then shares a write with the
// announcement that follows, and the peer can send its own grant ahead of its payload.
void Messenger::post_receive(const Operation& receive, const Name* source) {
  run_or_terminate([&] {
    const SourceFilter filter = make_filter(source);
    if (const UnexpectedMessage* match = matcher_.find_message(receive, filter)) {
      const UnexpectedMessage message = matcher_.take_message(*match);
      get_channel(message.source).deliver_message(message, receive);
      stall_detector_.reset_stall();
    } else {
      matcher_.add_receive(receive, filter);
    }
    progress_thread_.request_poll();
  });
}

void Messenger::peek_message(const Operation& receive, const Name* source, PeekAction action) {
  run_or_terminate([&] {
    const bool is_claimed = action == PeekAction::kClaim;
    if (is_claimed && (receive.context == nullptr || claimed_messages_.contains(receive.context))) {
      throw InputError(
          "the context of a peek with a claim is null or has already claimed a message");
    }
    // A queue that has an entry makes no progress when it is read, and every peek adds one.
    if (!endpoint_failure_) {
      try {
        make_progress();
      } catch (const Error& error) {
        context_.settings.log_error(error);
      }
    }
    const SourceFilter filter = make_filter(source);
    const UnexpectedMessage* match = matcher_.find_message(receive, filter);
    if (match == nullptr) {
      if (endpoint_failure_) {
        std::rethrow_exception(endpoint_failure_);
      }
      const spray_write_status failure =
          filter ? channels_.at(*filter).get_failure() : take_undirected_failure();
      context_.receive_completions.push_back(failure == SPRAY_WRITE_OK
                                                 ? make_entry(receive, CompletionError::kNoMessage)
                                                 : context_.end_operation(receive, failure));
      if (filter) {
        get_channel(*filter).record_empty_peek();
      }
      stall_detector_.record_retry();
      return;
    }
    const Completion entry = make_peek_entry(receive, match->header);
    if (action == PeekAction::kDiscard) {
      const UnexpectedMessage message = matcher_.take_message(*match);
      get_channel(message.source).discard_message(message, entry);
      stall_detector_.reset_stall();
      flush_channels();
      return;
    }
    context_.receive_completions.push_back(entry);
    if (is_claimed) {
      claimed_messages_.emplace(receive.context, matcher_.take_message(*match));
    }
  });
}

void Messenger::receive_claimed_message(const Operation& receive, bool is_discarded) {
  run_or_terminate([&] {
    const auto claim = claimed_messages_.extract(receive.context);
    if (claim.empty()) {
      throw InputError("the receive's context has claimed no message in a peek");
    }
    const UnexpectedMessage& message = claim.mapped();
    Channel& channel = get_channel(message.source);
    if (!is_discarded) {
      channel.deliver_message(message, receive);
    } else if (receive.reports_success) {
      channel.discard_message(message, make_peek_entry(receive, message.header));
    } else {
      channel.discard_message(message, std::nullopt);
    }
    stall_detector_.reset_stall();
    flush_channels();
  });
}

bool Messenger::cancel_receive(void* context) {
  return run_or_terminate([&] {
    // An operation without a context cannot be canceled.
    const auto receive =
        context == nullptr ? std::nullopt : matcher_.take_receive_by_context(context);
    if (receive) {
      context_.receive_completions.push_back(make_entry(*receive, CompletionError::kCanceled));
    }
    return receive.has_value();
  });
}

void Messenger::schedule_channel(Channel& channel) {
  if (unflushed_channels_.empty() || unflushed_channels_.back() != &channel) {
    unflushed_channels_.push_back(&channel);
  }
}

Channel& Messenger::get_channel(spray_peer peer) {
  Channel& channel = channels_.try_emplace(peer, context_, matcher_, peer).first->second;
  expect_peers(channels_.size());
  schedule_channel(channel);
  return channel;
}

// A failed endpoint resolves no address, but holds the messages of the peers that have greeted it.
// A greeting has the random contact key of the peer's name.
spray_peer Messenger::connect_peer(const Name& name) {
  try {
    return endpoint_->connect_peer(name.expand_address());
  } catch (const Error& error) {
    context_.settings.handle_failure(error.what());
    drain_completions();
    flush_channels();
    const auto has_key = [&](const auto& entry) {
      return entry.second.get_contact_key() == name.get_contact_key();
    };
    if (!endpoint_failure_ || std::ranges::count_if(channels_, has_key) != 1) {
      throw;
    }
    return std::ranges::find_if(channels_, has_key)->first;
  }
}

Channel& Messenger::connect_channel(const Name& name) {
  if (const auto entry = peers_.find(name); entry != peers_.end()) {
    return get_channel(entry->second);
  }
  const spray_peer peer = connect_peer(name);
  // That call has cleared the peer's error state. If the peer has opened the channel, a write may
  // have failed already, and the channel must learn of it before it posts past the gap.
  if (get_channel(peer).has_outstanding_writes()) {
    drain_completions();
    flush_channels();
  }
  peers_.emplace(name, peer);
  return get_channel(peer);
}

Channel& Messenger::open_channel(const Name& name) {
  Channel& channel = connect_channel(name);
  channel.record_use();
  channel.send_greeting(name.get_contact_key(), contact_region_.get_key());
  return channel;
}

SourceFilter Messenger::make_filter(const Name* source) {
  return source == nullptr ? SourceFilter{} : open_channel(*source).get_peer();
}

spray_write_status Messenger::take_undirected_failure() {
  if (!context_.settings.has_directed_receive || failed_sources_.empty()) {
    return SPRAY_WRITE_OK;
  }
  const spray_write_status failure = channels_.at(*failed_sources_.begin()).get_failure();
  std::erase_if(failed_sources_, [this](spray_peer peer) {
    Channel& channel = channels_.at(peer);
    channel.record_failed_undirected_receive();
    return !channel.is_failed_source();
  });
  return failure;
}

void Messenger::flush_channels() {
  while (!unflushed_channels_.empty()) {
    bool has_revoked = false;
    for (Channel* channel : unflushed_channels_) {
      if (channel->needs_revocation()) {
        channel->revoke_regions();
        has_revoked = true;
      }
    }
    if (has_revoked) {
      drain_completions();  // It can fail further channels.
      continue;
    }
    for (Channel* channel : unflushed_channels_) {
      flush_channel(*channel);
    }
    std::erase_if(unflushed_channels_,
                  [](const Channel* channel) { return !channel->needs_revocation(); });
  }
  const spray_write_status failure =
      matcher_.has_receive({}) ? take_undirected_failure() : SPRAY_WRITE_OK;
  if (failure != SPRAY_WRITE_OK) {
    for (const Operation& receive : matcher_.take_receives({})) {
      context_.receive_completions.push_back(context_.end_operation(receive, failure));
    }
  }
  // Sends the ACKs that no grant or credit has carried, before the application sees a message.
  if (std::exchange(context_.needs_acknowledgement, false) &&
      spray_post_writes(endpoint_->get_handle(), nullptr, 0) != SPRAY_SUCCESS) {
    drain_completions();  // It ends with that error, which fails every channel.
    flush_channels();
  }
  if (needs_progress()) {
    progress_thread_.request_poll();
  }
}

void Messenger::flush_channel(Channel& channel) {
  channel.flush_writes();
  const auto update_set = [&](std::set<spray_peer>& peers, bool is_member) {
    if (is_member) {
      peers.insert(channel.get_peer());
    } else {
      peers.erase(channel.get_peer());
    }
  };
  update_set(failed_sources_, channel.is_failed_source());
  update_set(pending_channels_, channel.needs_progress());
  update_set(blocked_senders_, channel.is_sender_blocked());
}

std::size_t Messenger::handle_completions(std::chrono::nanoseconds timeout) {
  std::array<spray_completion, 256> buffer;
  std::span<const spray_completion> completions;
  try {
    completions = endpoint_->poll_completions(buffer, timeout);
  } catch (const Error& error) {
    if (!context_.is_closing) {
      context_.settings.handle_failure(error.what());
    }
    if (!std::exchange(endpoint_failure_, std::current_exception())) {
      for (auto& [peer, channel] : channels_) {
        channel.fail_channel();
        schedule_channel(channel);
      }
    }
  }
  if (context_.write_count == SPRAY_MAX_OUTSTANDING_WRITES) {
    // A completion of any peer makes space for their writes.
    for (const spray_peer peer : pending_channels_) {
      get_channel(peer);
    }
  }
  for (const spray_completion& completion : completions) {
    get_channel(completion.peer).handle_completion(completion);
  }
  return completions.size();
}

// Without credits the peers' records cease, but their RMA writes need not.
void Messenger::drain_completions() {
  for (std::size_t total_count = 0; total_count < kMaxDrainCount;) {
    const std::size_t count = handle_completions({});
    if (count == 0) {
      return;
    }
    total_count += count;
  }
}

// The operation that waits can depend on any blocked peer through a third one, as in a barrier.
void Messenger::extend_buffers_if_stalled(std::chrono::steady_clock::time_point now) {
  if (blocked_senders_.empty()) {
    stall_detector_.reset_stall();
  } else if (stall_detector_.record_poll(matcher_.has_any_receive() || context_.transmit_count != 0,
                                         now)) {
    for (const spray_peer peer : blocked_senders_) {
      get_channel(peer).extend_buffer();
    }
    flush_channels();
  }
}

bool Messenger::make_progress(std::chrono::nanoseconds timeout) {
  return run_or_terminate([&] {
    flush_channels();
    const bool has_completion = handle_completions(timeout) != 0;
    flush_channels();
    if (endpoint_failure_) {
      std::rethrow_exception(endpoint_failure_);
    }
    const auto now = std::chrono::steady_clock::now();
    extend_buffers_if_stalled(now);
    if (now >= next_liveness_check_) {
      next_liveness_check_ = now + kLivenessPeriod;
      for (auto& [peer, channel] : channels_) {
        if (channel.check_liveness()) {
          schedule_channel(channel);
        }
      }
      flush_channels();
    }
    return has_completion;
  });
}

}  // namespace spray::messaging
