#pragma once

#include <chrono>
#include <deque>
#include <unordered_map>

#include "provider/channel.hpp"
#include "provider/name.hpp"

namespace spray::provider {

// One libspray endpoint, its channels, and the matching of messages with receives in the order of
// arrival. Not thread-safe. The post functions return false if the application must retry.
class Messenger {
 public:
  // Both lists must outlive the messenger.
  Messenger(const spray_options& options, CompletionList& transmit_completions,
            CompletionList& receive_completions);
  Messenger(const Messenger&) = delete;
  Messenger& operator=(const Messenger&) = delete;
  ~Messenger();

  [[nodiscard]] Name get_name() const;

  void expose_region(spray_key key, std::span<std::byte> memory);
  void revoke_region(spray_key key) { exposed_regions_.erase(key); }

  [[nodiscard]] bool post_send(const Name& destination, const Operation& operation);
  [[nodiscard]] bool post_rma_write(const Name& destination, const Operation& operation,
                                    spray_key key, std::uint64_t offset);
  [[nodiscard]] bool post_receive(const Operation& operation);

  // Returns false if no unmatched receive has `context`.
  bool cancel_receive(void* context);

  void make_progress() { poll_endpoint({}); }

  // Waits until the injected operations have ended, since the application cannot know when they do.
  void drain_injected_operations();

 private:
  struct NameHash {
    std::size_t operator()(const Name& name) const { return name.contact_key; }
  };

  Channel& get_channel(spray_peer peer);
  Channel& connect_channel(const Name& name);
  void poll_endpoint(std::chrono::nanoseconds timeout);
  void match_messages();

  std::optional<Endpoint> endpoint_;
  ChannelContext context_;
  Region contact_region_;
  std::unordered_map<spray_key, Region> exposed_regions_;
  std::unordered_map<spray_peer, Channel> channels_;
  std::unordered_map<Name, Channel*, NameHash> named_channels_;
  std::deque<Operation> unmatched_receives_;
  std::deque<Channel*> unmatched_messages_;
  std::chrono::steady_clock::time_point next_liveness_check_;
};

}  // namespace spray::provider
