#pragma once

#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "host/messaging/channel_context.hpp"

namespace spray::messaging {

// The writes to one peer, which complete in order. The append functions defer a write until
// flush_entries, so that several share a system call.
//
// When the peer rejects an RMA write of the application, libspray flushes the writes behind it.
// They are not at fault and the peer has been told of none of them, so the queue posts them again.
// A closed peer rejects writes too, so an empty write takes the place of the rejected write, and
// its result decides the error.
class WriteQueue {
 public:
  using SharedBytes = std::shared_ptr<const std::vector<std::byte>>;

  struct Entry {
    spray_write write;
    std::vector<std::byte> staged_bytes = {};       // The source, if it is not empty.
    SharedBytes injected_bytes = {};                // Owns the source of an injected RMA write.
    std::vector<Operation> operations = {};         // They end with this write.
    spray_write_status rejection = SPRAY_WRITE_OK;  // Of the RMA write that this one replaces.
    std::size_t* counter = nullptr;  // Includes `counter_increment` until this write ends.
    std::size_t counter_increment = 0;

    void attach_counter(std::size_t& count, std::size_t increment = 1) {
      counter = &count;
      counter_increment = increment;
      count += increment;
    }
  };

  WriteQueue(ChannelContext& context, spray_peer peer) : context_(context), peer_(peer) {}

  // The peer's empty region. It must be set before a notification is appended.
  void set_contact_key(spray_key key) { contact_key_ = key; }
  [[nodiscard]] spray_key get_contact_key() const { return contact_key_; }
  [[nodiscard]] bool has_contact_key() const { return contact_key_ != 0; }

  // The key of the peer's ring, or 0 without one. Notifications go there if they can, so that the
  // revocation of the ring fails a lost notification, and with it the records behind it.
  void set_ring_key(spray_key key) { ring_key_ = key; }

  // The result is valid until flush_entries.
  Entry& append_write(RmaTarget target, std::span<const std::byte> source,
                      std::optional<Notification> notification);
  Entry& append_notification(Notification notification) {
    return append_write({ring_key_ != 0 ? ring_key_ : contact_key_}, {}, notification);
  }

  // Fills the region `key` from `source`, in as many writes as that takes. `write_count` counts
  // them until they end. Returns the last.
  Entry& append_payload(spray_key key, std::span<const std::byte> source, Notification notification,
                        std::size_t& write_count);

  // It reaches a peer whose side has failed, too.
  void append_status(PeerStatus status) {
    append_write({contact_key_}, {}, make_status_notification(status));
  }
  // Succeeds only if the peer has not revoked its ring, which must exist.
  void append_ring_probe(std::optional<Notification> notification) {
    append_write({ring_key_}, {}, notification);
  }
  // Shows whether the peer's endpoint is open, and gives it no completion.
  void append_empty_write() { append_write({contact_key_}, {}, std::nullopt); }

  void append_receipts(std::uint32_t count) {
    append_notification({NotificationKind::kReceipt, count}).attach_counter(unobserved_count_);
  }

  // Every accepted send, write and read passes through both, also after a failure.
  void begin_transmit(const Operation& operation);
  void finish_transmit(const Operation& operation, spray_write_status status);
  [[nodiscard]] std::size_t get_transmit_count() const { return transmit_count_; }

  // Returns null if every entry has been flushed.
  [[nodiscard]] Entry* find_last_deferred_entry() {
    return deferred_entries_.empty() ? nullptr : &deferred_entries_.back();
  }

  // Posts at once, or returns false. Throws Error, with no completion, if libspray refuses the
  // call.
  [[nodiscard]] bool post_rma_write(const Operation& operation, RmaTarget target);

  // Posts as many entries as libspray has space for. After a failure, it ends the entries'
  // operations instead.
  void flush_entries();

  // Takes the completion of the oldest outstanding write.
  void handle_completion(spray_write_status status);

  // Ends the use of the peer, with `status` as the cause.
  void fail_queue(spray_write_status status);

  // Tells the peer of the failure and of lost transmits, unless it knows or an earlier write is
  // still outstanding.
  void report_failure();

  // The peer has reported that its side has failed.
  void handle_failure_report();

  // Writes are numbered from 1, in the order in which they are appended. Applies before a failure.
  [[nodiscard]] std::uint64_t get_last_number() const {
    return completed_count_ + entries_.size() + deferred_entries_.size();
  }
  // The last write to a region that a failure of the peer's side does not revoke, or 0.
  [[nodiscard]] std::uint64_t get_last_irrevocable_number() const {
    return last_irrevocable_number_;
  }
  // Whether the write `number` has completed before any failure.
  [[nodiscard]] bool has_completed(std::uint64_t number) const {
    return number <= completed_count_;
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool has_deferred_entries() const { return !deferred_entries_.empty(); }

  // The outstanding receipts and transmits for which the application cannot wait.
  [[nodiscard]] std::size_t get_unobserved_count() const { return unobserved_count_; }

  // SPRAY_WRITE_OK while the peer is usable.
  [[nodiscard]] spray_write_status get_failure() const { return failure_; }
  [[nodiscard]] bool has_lost_transmit() const { return has_lost_transmit_; }
  // Applies after a failure.
  [[nodiscard]] bool has_unreported_status() const {
    return reported_status_ < get_failure_status();
  }
  [[nodiscard]] bool has_failed_report() const { return has_failed_report_; }

 private:
  Entry& append_entry(RmaTarget target, std::span<const std::byte> source,
                      std::optional<Notification> notification);
  [[nodiscard]] SharedBytes copy_injected_bytes(std::span<const std::byte> source) const;
  [[nodiscard]] PeerStatus get_failure_status() const {
    return has_lost_transmit_ ? PeerStatus::kLostTransmit : PeerStatus::kFailed;
  }
  [[nodiscard]] std::size_t get_free_write_count() const;
  void post_deferred_entries();
  void finish_first_entry(std::list<Entry>& entries, spray_write_status status);

  ChannelContext& context_;
  spray_peer peer_;
  spray_key contact_key_ = 0;
  spray_key ring_key_ = 0;
  std::uint64_t completed_count_ = 0;
  std::uint64_t last_irrevocable_number_ = 0;
  std::uint32_t upper_bits_ = 0;  // The value of the latest kUpperBits.
  spray_write_status failure_ = SPRAY_WRITE_OK;
  bool has_lost_transmit_ = false;
  bool has_failed_report_ = false;
  PeerStatus reported_status_ = PeerStatus::kAlive;  // What the peer knows of this side.
  std::optional<PeerStatus> outstanding_report_;
  // A channel's queues are lists because an empty std::deque allocates 576 bytes.
  std::list<Entry> deferred_entries_;
  std::list<Entry> entries_;
  std::size_t flushed_count_ = 0;  // The prefix of `entries_` that waits to be posted again.
  // Limits `entries_` from a rejection until no entry is deferred, since the next rejection flushes
  // them all again. It grows with each success.
  std::optional<std::size_t> repost_window_;
  std::size_t transmit_count_ = 0;
  std::size_t unobserved_count_ = 0;
};

}  // namespace spray::messaging
