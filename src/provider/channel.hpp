#pragma once

#include <memory>

#include "provider/mailbox.hpp"
#include "provider/write_queue.hpp"

namespace spray::provider {

// Both directions of the message protocol with one peer. Once the peer is unreachable, every
// operation that involves it ends with an error.
class Channel {
 public:
  Channel(ChannelContext& context, spray_peer peer);

  // Must precede post_send and post_rma_write. Only the first call has an effect.
  void send_greeting(spray_key key);

  // Returns false if the peer has not greeted yet or its mailbox is full.
  [[nodiscard]] bool post_send(const Operation& operation);
  void post_rma_write(const Operation& operation, spray_key key, std::uint64_t offset);

  // Takes a completion of libspray that concerns the peer. Returns whether a message has arrived.
  [[nodiscard]] bool handle_completion(const spray_completion& completion);

  // Matches the oldest unmatched message with `receive`.
  void deliver_message(Operation receive);

  // If an operation depends on the peer and no write is outstanding, posts one, so that a dead peer
  // causes a timeout instead of an endless wait. Called periodically.
  void check_liveness();

  // Prepares for the endpoint's close. Only the destructor may follow.
  void revoke_regions() {
    mailbox_region_ = {};
    granted_receives_.clear();
  }

 private:
  struct GrantedReceive {
    Operation operation;
    std::uint64_t message_size;
    Region region;
  };

  void post_notification(std::uint32_t immediate);
  void send_credit();
  void handle_greeting(spray_key key);
  void report_failure();
  bool handle_notification(const spray_completion& completion);
  void handle_grant();
  void fail_waiting_operations();

  ChannelContext& context_;
  WriteQueue writes_;
  std::unique_ptr<Mailbox> mailbox_;
  Region mailbox_region_;
  std::optional<spray_key> peer_key_;  // Its contact key, and after its greeting its mailbox's.
  bool has_peer_greeting_ = false;

  // Sending. The counts wrap around.
  std::uint32_t sent_count_ = 0;
  std::uint32_t credit_count_ = 0;
  std::uint32_t received_grant_count_ = 0;
  std::uint32_t sent_upper_data_ = 0;
  bool has_refused_send_ = false;
  std::deque<Operation> ungranted_sends_;

  // Receiving.
  std::uint32_t matched_count_ = 0;
  std::uint32_t unreported_credit_count_ = 0;
  std::uint32_t sent_grant_count_ = 0;
  std::uint32_t received_upper_data_ = 0;
  std::deque<GrantedReceive> granted_receives_;
};

}  // namespace spray::provider
