#include "provider/channel.hpp"

#include <algorithm>
#include <utility>

namespace spray::provider {
namespace {

using Kind = NotificationKind;

spray_write make_write(spray_key key, std::uint64_t offset, std::span<const std::byte> source,
                       std::optional<std::uint32_t> immediate) {
  spray_write write{};
  write.key = key;
  write.remote_offset = offset;
  write.source = source.data();
  write.size = source.size();
  write.immediate = immediate.value_or(0);
  write.flags = immediate ? SPRAY_WRITE_WITH_IMMEDIATE : 0;
  return write;
}

template <typename Header>
std::vector<std::byte> stage_bytes(const Header& header, std::span<const std::byte> payload = {}) {
  std::vector<std::byte> bytes(sizeof(header) + payload.size());
  const auto header_end =
      std::ranges::copy(std::as_bytes(std::span{&header, 1}), bytes.begin()).out;
  std::ranges::copy(payload, header_end);
  return bytes;
}

}  // namespace

// The mailbox is not initialized, so that a slot takes physical memory only once it is used.
Channel::Channel(ChannelContext& context, spray_peer peer)
    : context_(context),
      writes_(context, peer),
      mailbox_(std::make_unique_for_overwrite<Mailbox>()),
      mailbox_region_(
          context.endpoint.register_memory(std::as_writable_bytes(std::span{mailbox_.get(), 1}))) {}

void Channel::send_greeting(spray_key key) {
  if (!peer_key_) {
    peer_key_ = key;
    post_notification(mailbox_region_.get_key());
  }
}

void Channel::post_notification(std::uint32_t immediate) {
  writes_.post_entry({.write = make_write(*peer_key_, 0, {}, immediate)});
}

bool Channel::post_send(const Operation& operation) {
  if (writes_.get_failure() != SPRAY_WRITE_OK) {
    complete_operation(context_.transmit_completions, operation, writes_.get_failure());
    return true;
  }
  has_refused_send_ = credit_count_ == 0;
  if (has_refused_send_) {
    return false;
  }
  const bool is_eager = operation.buffer.size() <= kMaxEagerSize;
  const MessageHeader header{.size = operation.buffer.size(),
                             .remote_data = operation.remote_data.value_or(0),
                             .has_remote_data = operation.remote_data ? 1U : 0U};
  const std::uint64_t offset = sent_count_ % kSlotCount * sizeof(MessageSlot);
  writes_.post_entry(
      {.write = make_write(*peer_key_, offset, {}, make_notification(Kind::kMessage)),
       .staged_bytes = stage_bytes(header, operation.buffer.first(is_eager ? header.size : 0)),
       .operation = is_eager ? std::optional{operation} : std::nullopt});
  if (!is_eager) {
    ungranted_sends_.push_back(operation);
  }
  ++sent_count_;
  --credit_count_;
  return true;
}

void Channel::post_rma_write(const Operation& operation, spray_key key, std::uint64_t offset) {
  std::optional<std::uint32_t> immediate;
  if (operation.remote_data) {
    const std::uint32_t upper_data = *operation.remote_data >> kNotificationValueBitCount;
    if (upper_data != sent_upper_data_) {
      post_notification(make_notification(Kind::kUpperData, upper_data));
      sent_upper_data_ = upper_data;
    }
    immediate = make_notification(Kind::kRemoteWrite, *operation.remote_data);
  }
  const auto copied_bytes =
      operation.buffer.first(operation.is_injected ? operation.buffer.size() : 0);
  writes_.post_entry({.write = make_write(key, offset, operation.buffer, immediate),
                      .staged_bytes = {copied_bytes.begin(), copied_bytes.end()},
                      .operation = operation});
}

bool Channel::handle_completion(const spray_completion& completion) {
  bool has_message = false;
  if (completion.kind == SPRAY_COMPLETION_SEND) {
    writes_.handle_completion(completion.status);
  } else if (completion.immediate == make_notification(Kind::kFailure) && completion.size != 0) {
    writes_.fail_queue(SPRAY_WRITE_TIMEOUT);
  } else {
    has_message = has_peer_greeting_ && handle_notification(completion);
    if (!has_peer_greeting_ && completion.size == 0) {
      handle_greeting(completion.immediate);
    }
    report_failure();
  }
  fail_waiting_operations();
  return has_message;
}

void Channel::handle_greeting(spray_key key) {
  send_greeting(key);
  peer_key_ = key;
  has_peer_greeting_ = true;
  credit_count_ = kSlotCount;
}

// A peer that was only paused or cut off does not know of the failure, and would wait for ever for
// a greeting, grant or credit. Its liveness checks repeat until a report gets through.
void Channel::report_failure() {
  static constexpr std::array<std::byte, 1> kMarker{};
  if (writes_.get_failure() != SPRAY_WRITE_OK && has_peer_greeting_) {
    writes_.post_after_failure(make_write(*peer_key_, offsetof(Mailbox, failure_marker), kMarker,
                                          make_notification(Kind::kFailure)));
  }
}

bool Channel::handle_notification(const spray_completion& completion) {
  const std::uint32_t value = completion.immediate & kNotificationValueMask;
  switch (static_cast<Kind>(completion.immediate >> kNotificationValueBitCount)) {
    case Kind::kMessage:
      return true;
    case Kind::kGrant:
      handle_grant();
      break;
    case Kind::kPayload:
      if (!granted_receives_.empty()) {
        const GrantedReceive& receive = granted_receives_.front();
        complete_operation(context_.receive_completions, receive.operation, SPRAY_WRITE_OK,
                           receive.message_size);
        granted_receives_.pop_front();
      }
      break;
    case Kind::kCredit:
      credit_count_ += value;
      break;
    case Kind::kFailure:
      break;
    case Kind::kUpperData:
      received_upper_data_ = value;
      break;
    case Kind::kRemoteWrite: {
      fi_cq_err_entry& entry = context_.receive_completions.emplace_back();
      entry.flags = FI_RMA | FI_REMOTE_WRITE | FI_REMOTE_CQ_DATA;
      entry.len = completion.size;
      entry.data = received_upper_data_ << kNotificationValueBitCount | value;
    }
  }
  return false;
}

void Channel::handle_grant() {
  const Grant grant = mailbox_->grants[received_grant_count_++ % kSlotCount];
  if (ungranted_sends_.empty()) {
    return;  // The send has already failed.
  }
  const Operation& send = ungranted_sends_.front();
  const auto payload = send.buffer.first(std::min(grant.size, send.buffer.size()));
  writes_.post_entry({.write = make_write(static_cast<spray_key>(grant.key), 0, payload,
                                          make_notification(Kind::kPayload)),
                      .operation = send});
  ungranted_sends_.pop_front();
}

void Channel::deliver_message(Operation receive) {
  const MessageSlot& slot = mailbox_->slots[matched_count_++ % kSlotCount];
  const MessageHeader header = slot.header;
  if (header.has_remote_data != 0) {
    receive.remote_data = header.remote_data;
  }
  const auto destination = receive.buffer.first(std::min(header.size, receive.buffer.size()));
  if (header.size <= kMaxEagerSize) {
    std::copy_n(slot.payload.begin(), destination.size(), destination.begin());
    complete_operation(context_.receive_completions, receive, SPRAY_WRITE_OK, header.size);
  } else {
    granted_receives_.push_back(
        {receive, header.size, context_.endpoint.register_memory(destination)});
    const Grant grant{destination.size(), granted_receives_.back().region.get_key()};
    // The grant precedes its slot's credit, so the peer reads it before the ring can wrap around.
    const std::uint64_t offset =
        offsetof(Mailbox, grants) + sent_grant_count_++ % kSlotCount * sizeof(Grant);
    writes_.post_entry(
        {.write = make_write(*peer_key_, offset, {}, make_notification(Kind::kGrant)),
         .staged_bytes = stage_bytes(grant)});
    fail_waiting_operations();
  }
  if (++unreported_credit_count_ == kSlotCount / 2) {
    send_credit();
  }
}

void Channel::send_credit() {
  post_notification(make_notification(Kind::kCredit, std::exchange(unreported_credit_count_, 0)));
}

void Channel::check_liveness() {
  const bool depends_on_peer = std::exchange(has_refused_send_, false) ||
                               !ungranted_sends_.empty() || !granted_receives_.empty();
  if (depends_on_peer && writes_.is_empty()) {
    send_credit();
  }
}

void Channel::fail_waiting_operations() {
  const spray_write_status failure = writes_.get_failure();
  if (failure == SPRAY_WRITE_OK) {
    return;
  }
  for (const Operation& send : std::exchange(ungranted_sends_, {})) {
    complete_operation(context_.transmit_completions, send, failure);
  }
  for (const GrantedReceive& receive : std::exchange(granted_receives_, {})) {
    complete_operation(context_.receive_completions, receive.operation, failure);
  }
}

}  // namespace spray::provider
