#include "provider/messenger.hpp"

#include <rdma/fi_errno.h>

#include <algorithm>

namespace spray::provider {
namespace {

constexpr std::chrono::milliseconds kLivenessPeriod{500};

}  // namespace

Messenger::Messenger(const spray_options& options, CompletionList& transmit_completions,
                     CompletionList& receive_completions)
    : endpoint_(std::in_place, options),
      context_{*endpoint_, transmit_completions, receive_completions},
      contact_region_(endpoint_->register_memory({})) {}

// Outstanding writes read the channels' staged bytes until the endpoint has closed, and a region
// must be revoked before that.
Messenger::~Messenger() {
  contact_region_ = {};
  exposed_regions_.clear();
  for (auto& [peer, channel] : channels_) {
    channel.revoke_regions();
  }
  endpoint_.reset();
}

Name Messenger::get_name() const {
  return {.contact_key = contact_region_.get_key(), .address = endpoint_->get_address()};
}

void Messenger::expose_region(spray_key key, std::span<std::byte> memory) {
  exposed_regions_.emplace(key, endpoint_->register_memory(memory, key));
}

bool Messenger::post_send(const Name& destination, const Operation& operation) {
  return context_.write_count < kQueueSize && connect_channel(destination).post_send(operation);
}

bool Messenger::post_rma_write(const Name& destination, const Operation& operation, spray_key key,
                               std::uint64_t offset) {
  if (context_.write_count >= kQueueSize) {
    return false;
  }
  connect_channel(destination).post_rma_write(operation, key, offset);
  return true;
}

bool Messenger::post_receive(const Operation& operation) {
  if (unmatched_receives_.size() == kQueueSize) {
    return false;
  }
  unmatched_receives_.push_back(operation);
  match_messages();
  return true;
}

bool Messenger::cancel_receive(void* context) {
  const auto receive = std::ranges::find(unmatched_receives_, context, &Operation::context);
  // fi_endpoint(3): an operation without a context cannot be canceled.
  if (context == nullptr || receive == unmatched_receives_.end()) {
    return false;
  }
  fail_operation(context_.receive_completions, *receive, FI_ECANCELED, SPRAY_WRITE_OK);
  unmatched_receives_.erase(receive);
  return true;
}

void Messenger::drain_injected_operations() {
  while (context_.injected_write_count != 0) {
    poll_endpoint(kLivenessPeriod);
  }
}

Channel& Messenger::get_channel(spray_peer peer) {
  return channels_.try_emplace(peer, context_, peer).first->second;
}

Channel& Messenger::connect_channel(const Name& name) {
  if (const auto entry = named_channels_.find(name); entry != named_channels_.end()) {
    return *entry->second;
  }
  Channel& channel = get_channel(endpoint_->connect_peer(name.address));
  channel.send_greeting(name.contact_key);
  return *(named_channels_[name] = &channel);
}

void Messenger::poll_endpoint(std::chrono::nanoseconds timeout) {
  std::array<spray_completion, 64> buffer;
  for (const spray_completion& completion : endpoint_->poll_completions(buffer, timeout)) {
    Channel& channel = get_channel(completion.peer);
    if (channel.handle_completion(completion)) {
      unmatched_messages_.push_back(&channel);
      match_messages();
    }
  }
  if (const auto now = std::chrono::steady_clock::now(); now >= next_liveness_check_) {
    next_liveness_check_ = now + kLivenessPeriod;
    for (auto& [peer, channel] : channels_) {
      channel.check_liveness();
    }
  }
}

void Messenger::match_messages() {
  while (!unmatched_messages_.empty() && !unmatched_receives_.empty()) {
    Channel& channel = *unmatched_messages_.front();
    const Operation receive = unmatched_receives_.front();
    unmatched_messages_.pop_front();
    unmatched_receives_.pop_front();
    channel.deliver_message(receive);
  }
}

}  // namespace spray::provider
