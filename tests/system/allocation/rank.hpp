#pragma once

#include <cstddef>
#include <span>
#include <string>
#include <vector>

#include "system/allocation/allocation_fault.hpp"

// Two processes that exchange messages, of which rank 0 has the fault. Their buffers are shared
// memory, so that each can check the other's bytes at the moment of a completion.
namespace spray::test {

inline constexpr std::size_t kMessageCount = 192;
inline constexpr std::size_t kSlotSize = 300'000;

// A load keeps calling after an error, until this many.
inline constexpr int kMaxErrorCount = 50;

struct SharedState;

// No function allocates.
class Rank {
 public:
  Rank(int index, SharedState& state) : index_(index), state_(state) {}

  [[nodiscard]] int get_index() const { return index_; }

  // This rank's message `number`, and all bytes that its messages are part of.
  [[nodiscard]] std::span<std::byte> get_message(std::size_t number) const;
  [[nodiscard]] std::span<std::byte> get_source() const;
  // The slots for the peer's messages, in their order.
  [[nodiscard]] std::span<std::byte> get_region() const;
  [[nodiscard]] std::span<std::byte> get_slot(std::size_t number) const {
    return get_region().subspan(number * kSlotSize, kSlotSize);
  }

  // These report a violation unless the receiver's slot holds the message.
  void check_sent_message(std::size_t number) const;
  void check_received_message(std::size_t number, std::size_t size) const;
  void check_promise(bool condition, const char* violation, std::size_t number) const;

  // Replaces `value` with the peer's. Returns false if the peer has ended.
  template <typename Value>
  [[nodiscard]] bool exchange_value(Value& value) {
    return exchange_bytes(std::as_writable_bytes(std::span(&value, 1)));
  }

  // All operations of this rank have succeeded.
  void record_success() const;
  // Whether the peer has called record_success, or its process has ended.
  [[nodiscard]] bool has_peer_finished() const;
  void wait_for_peer() const;

  // Any later use of this rank's buffers is a crash.
  void protect_buffers() const;

 private:
  bool exchange_bytes(std::span<std::byte> bytes);

  int index_;
  SharedState& state_;
  std::size_t exchange_count_ = 0;
};

using Load = void (*)(Rank& rank);

struct LoadResult {
  std::string violation;  // Empty without one. A crash and a hang are violations too.
  bool is_complete = false;
  bool has_injected_fault = false;
  std::vector<AllocationFault> last_allocations;  // Of each of rank 0's call stacks.
};

// The caller must have no other thread.
LoadResult run_load(Load load, const AllocationFault& fault);

void run_api_load(Rank& rank);
void run_fabric_load(Rank& rank);
void run_nccl_load(Rank& rank);
void run_collective_load(Rank& rank);

// These load a library before the fork, so that it has the same addresses in every case.
void load_provider();
void load_nccl_plugin();

}  // namespace spray::test
