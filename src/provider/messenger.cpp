#include "provider/messenger.hpp"

#include <algorithm>

#include "base/error.hpp"
#include "provider/object.hpp"

namespace spray::provider {
namespace {

constexpr std::chrono::milliseconds kLivenessPeriod{500};

// A closing endpoint abandons its injected operations when none has ended for this long.
constexpr std::chrono::milliseconds kLingerTimeout{500};

}  // namespace

Messenger::Messenger(const spray_options& options, CompletionList& transmit_completions,
                     CompletionList& receive_completions, bool has_directed_receive)
    : endpoint_(std::in_place, options),
      context_{*endpoint_, transmit_completions, receive_completions},
      contact_region_(endpoint_->register_memory({})),
      has_directed_receive_(has_directed_receive) {
  endpoint_->defer_acknowledgements();
}

// Outstanding writes read the channels' staged bytes until the endpoint has closed, and a region
// must be revoked before that.
Messenger::~Messenger() {
  const std::size_t transmit_entry_count = context_.transmit_completions.size();
  const std::size_t receive_entry_count = context_.receive_completions.size();
  matcher_ = {};
  run_operation([this] {
    linger_before_close();
    return 0;
  });
  contact_region_ = {};
  writable_regions_.clear();
  for (auto& [peer, channel] : channels_) {
    channel.revoke_regions();
  }
  endpoint_.reset();
  context_.transmit_completions.resize(transmit_entry_count);
  context_.receive_completions.resize(receive_entry_count);
}

void Messenger::linger_before_close() {
  using Clock = std::chrono::steady_clock;
  auto deadline = Clock::now() + kLingerTimeout;
  for (auto now = Clock::now(); context_.unobserved_count != 0 && now < deadline;
       now = Clock::now()) {
    const std::size_t previous_count = context_.transmit_count;
    poll_endpoint(deadline - now);
    if (context_.transmit_count < previous_count) {
      deadline = Clock::now() + kLingerTimeout;
    }
  }
}

Name Messenger::get_name() const {
  return Name::make_name(endpoint_->get_address(), contact_region_.get_key());
}

void Messenger::expose_region(spray_key key, std::span<std::byte> memory, std::uint64_t access) {
  if ((access & FI_REMOTE_WRITE) != 0) {
    writable_regions_.emplace(key, endpoint_->register_memory(memory, key));
  }
  if ((access & FI_REMOTE_READ) != 0) {
    context_.readable_regions[key].memory = memory;
  }
}

void Messenger::revoke_region(spray_key key) {
  writable_regions_.erase(key);
  // New requests do not find the extracted region, and the replies' pointers to it stay valid.
  const auto region = context_.readable_regions.extract(key);
  run_operation([&] {
    while (!region.empty() && region.mapped().reply_count != 0) {
      poll_endpoint(kLivenessPeriod);
    }
    return 0;
  });
}

void Messenger::expect_peers(std::size_t count) {
  context_.peer_count = std::max(context_.peer_count, count);
}

void Messenger::remove_peer(const Name& name) {
  // A peer that has only sent has a channel, but no entry in `peers_`.
  if (peers_.contains(name) || peers_.size() < channels_.size()) {
    connect_channel(name).remove_peer();
    flush_channels();
  }
}

bool Messenger::post_transmit(const Name& destination, const Operation& operation, RmaTarget target,
                              bool has_successor) {
  if (context_.transmit_count >= kQueueSize) {
    return false;
  }
  Channel& channel = open_channel(destination);
  const bool is_accepted = channel.post_transmit(operation, target);
  if (!has_successor) {
    flush_channels();
  }
  return is_accepted;
}

// A grant waits for the next transmit call or poll. In an exchange it then shares a write with the
// announcement that follows, and the peer can send its own grant ahead of its payload.
bool Messenger::post_receive(const Operation& receive, const Name* source) {
  const SourceFilter filter = make_filter(source);
  if (const UnexpectedMessage* match = matcher_.find_message(receive, filter)) {
    const UnexpectedMessage message = matcher_.take_message(*match);
    get_channel(message.source).deliver_message(message, receive);
    return true;
  }
  if (matcher_.get_receive_count() >= kQueueSize) {
    return false;
  }
  matcher_.add_receive(receive, filter);
  return true;
}

void Messenger::peek_message(const Operation& receive, const Name* source, std::uint64_t flags) {
  const bool is_claimed = (flags & (FI_CLAIM | FI_DISCARD)) == FI_CLAIM;
  if (is_claimed && (receive.context == nullptr || claimed_messages_.contains(receive.context))) {
    throw InputError("the context of FI_PEEK | FI_CLAIM is null or has already claimed a message");
  }
  // A queue that has an entry makes no progress when it is read, and every peek adds one.
  make_progress();
  const SourceFilter filter = make_filter(source);
  const UnexpectedMessage* match = matcher_.find_message(receive, filter);
  if (match == nullptr) {
    const spray_write_status failure = find_source_failure(filter);
    context_.receive_completions.push_back(failure == SPRAY_WRITE_OK
                                               ? make_entry(receive, FI_ENOMSG)
                                               : make_status_entry(receive, failure));
    if (filter) {
      get_channel(*filter).record_empty_peek();
    }
    return;
  }
  context_.receive_completions.push_back(make_peek_entry(receive, match->header));
  if (is_claimed) {
    claimed_messages_.emplace(receive.context, matcher_.take_message(*match));
  } else if ((flags & FI_DISCARD) != 0) {
    const UnexpectedMessage message = matcher_.take_message(*match);
    get_channel(message.source).deliver_message(message, std::nullopt);
    flush_channels();
  }
}

void Messenger::receive_claimed_message(const Operation& receive, bool is_discarded) {
  const auto claim = claimed_messages_.extract(receive.context);
  if (claim.empty()) {
    throw InputError("the context of FI_CLAIM has claimed no message with FI_PEEK | FI_CLAIM");
  }
  const UnexpectedMessage& message = claim.mapped();
  if (is_discarded && receive.reports_success) {
    context_.receive_completions.push_back(make_peek_entry(receive, message.header));
  }
  get_channel(message.source)
      .deliver_message(message, is_discarded ? std::nullopt : std::optional{receive});
  flush_channels();
}

bool Messenger::cancel_receive(void* context) {
  // fi_endpoint(3): an operation without a context cannot be canceled.
  const auto receive =
      context == nullptr ? std::nullopt : matcher_.take_receive_by_context(context);
  if (receive) {
    context_.receive_completions.push_back(make_entry(*receive, FI_ECANCELED));
  }
  return receive.has_value();
}

Channel& Messenger::get_channel(spray_peer peer) {
  Channel& channel = channels_.try_emplace(peer, context_, matcher_, peer).first->second;
  expect_peers(channels_.size());
  if (unflushed_channels_.empty() || unflushed_channels_.back() != &channel) {
    unflushed_channels_.push_back(&channel);
  }
  return channel;
}

Channel& Messenger::connect_channel(const Name& name) {
  auto entry = peers_.find(name);
  if (entry == peers_.end()) {
    entry = peers_.emplace(name, endpoint_->connect_peer(name.expand_address())).first;
  }
  return get_channel(entry->second);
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

spray_write_status Messenger::find_source_failure(SourceFilter source) const {
  if (!source && has_directed_receive_ && !failed_sources_.empty()) {
    source = *failed_sources_.begin();
  }
  return source ? channels_.at(*source).get_failure() : SPRAY_WRITE_OK;
}

void Messenger::flush_channels() {
  for (Channel* channel : unflushed_channels_) {
    channel->flush_writes();
    if (channel->is_failed_source()) {
      failed_sources_.insert(channel->get_peer());
    } else {
      failed_sources_.erase(channel->get_peer());
    }
  }
  unflushed_channels_.clear();
  if (const spray_write_status failure = find_source_failure({}); failure != SPRAY_WRITE_OK) {
    for (const Operation& receive : matcher_.take_receives({})) {
      context_.receive_completions.push_back(make_status_entry(receive, failure));
    }
  }
}

void Messenger::poll_endpoint(std::chrono::nanoseconds timeout) {
  flush_channels();
  std::array<spray_completion, 256> buffer;
  bool has_received = false;
  for (const spray_completion& completion : endpoint_->poll_completions(buffer, timeout)) {
    get_channel(completion.peer).handle_completion(completion);
    has_received |= completion.kind == SPRAY_COMPLETION_RECEIVE;
  }
  flush_channels();
  if (has_received) {
    // Sends the ACKs that no grant or credit has carried, before the application sees a message.
    endpoint_->post_writes({});
  }
  if (const auto now = std::chrono::steady_clock::now(); now >= next_liveness_check_) {
    next_liveness_check_ = now + kLivenessPeriod;
    for (auto& [peer, channel] : channels_) {
      channel.check_liveness();
    }
  }
}

}  // namespace spray::provider
