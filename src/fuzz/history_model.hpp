#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "transport/work.hpp"

namespace spray::fuzz {

// The contract of docs/api.md for the writes to one receiver. It shares no state with the
// transport. Each record function throws RunError if its event contradicts the earlier ones.
class HistoryModel {
 public:
  [[nodiscard]] bool has_region(transport::MemoryKey key) const { return regions_.contains(key); }
  void record_registration(transport::MemoryKey key, std::uint64_t size);
  void record_revocation(transport::MemoryKey key);
  void record_receiver_restart();
  void record_sender_restart(NicId sender);

  // The context and the immediate of the next write.
  [[nodiscard]] std::uint32_t get_write_count() const {
    return static_cast<std::uint32_t>(writes_.size());
  }
  [[nodiscard]] std::uint64_t count_errors() const;
  [[nodiscard]] bool has_open_write() const;

  void record_post(NicId sender, const transport::WriteRequest& request, std::uint32_t incarnation);
  void record_placement(std::uint32_t write_index, const transport::Placement& placement);
  void record_delivery(std::uint32_t write_index);
  void record_completion(std::uint32_t write_index, transport::WriteStatus status);

 private:
  struct Region {
    std::uint32_t registration_index;
    std::uint64_t size;
  };

  struct Write {
    NicId sender = 0;
    std::uint32_t incarnation = 0;
    transport::MemoryKey key = 0;
    std::uint64_t size = 0;
    std::optional<std::uint32_t> previous_index;  // In the same incarnation.
    std::optional<transport::WriteStatus> status;
    std::optional<std::uint32_t> registration_index;  // Of its placements.
    std::set<std::uint64_t> placed_addresses;
    std::uint64_t placed_size = 0;
    bool is_open = true;
    bool is_delivered = false;
    bool may_be_rejected = false;
    bool spans_revocation = false;  // Of its key, while it was open.
    bool spans_restart = false;     // Of the receiver.
  };

  struct Sender {
    std::optional<std::uint32_t> last_posted_index;
    std::optional<std::uint32_t> last_delivered_index;
    std::uint32_t placed_incarnation = 0;
  };

  std::map<transport::MemoryKey, Region> regions_;
  std::uint32_t registration_count_ = 0;
  std::vector<Write> writes_;
  std::map<NicId, Sender> senders_;
};

}  // namespace spray::fuzz
