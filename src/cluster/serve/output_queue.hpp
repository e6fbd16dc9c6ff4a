#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "net/channel/serialization.hpp"
#include "sim/nic/client_messages.hpp"

namespace spray::serve {

// One client's outputs, until their payloads have arrived: see cluster::ClientPayload.
class OutputQueue {
 public:
  void add_output(nic::ClientOutput output) { outputs_.push_back(std::move(output)); }
  void add_payload(cluster::Bytes payload) { payloads_.push_back(std::move(payload)); }

  [[nodiscard]] bool is_empty() const { return outputs_.empty(); }
  // Returns the oldest output, unless it lacks its payload.
  [[nodiscard]] std::optional<nic::ClientOutput> take_output();
  // Empties the queue, and returns how many of its outputs needed a confirmation.
  std::uint64_t discard_outputs();

 private:
  std::deque<nic::ClientOutput> outputs_;
  std::deque<cluster::Bytes> payloads_;
};

}  // namespace spray::serve
