#pragma once

#include <array>
#include <spray/spray.hpp>
#include <stdexcept>
#include <vector>

#include "net/socket/tcp_stream.hpp"

// What the two ends of `spray perf` share. They agree on each step over a TCP connection.
namespace spray::perf {

inline constexpr std::uint64_t kMaxWriteSize = std::uint64_t{1} << 30;
inline constexpr std::uint32_t kMaxDepth = 8192;

// A write completed with an error.
class WriteError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

enum class StepKind : std::uint32_t {
  kEnd,
  kBandwidth,
  kVerifiedBandwidth,  // The server checks each write, and then releases its slot.
  kLatency,
  kTcpBandwidth,
  kTcpLatency,
};

// One row of a table. Write i goes to slot i modulo `slot_count`, each of `size` bytes.
struct Step {
  StepKind kind;
  std::uint32_t slot_count;
  std::uint64_t size;
};

// The immediate of the empty write that ends a step. Over TCP, the first byte of the last message.
inline constexpr std::uint32_t kEndMarker = 1;

// The endpoint of one end, connected to the other.
class Session {
 public:
  // Without an address in `options` or the environment, it uses the local address of `control`.
  Session(TcpStream control, spray_options options);

  // Allocates the buffers of `step` and exchanges their keys. Both ends call it.
  void begin_step(const Step& step);

  [[nodiscard]] std::span<std::byte> get_source(std::uint64_t write_index) {
    return std::span(source_).subspan(get_offset(write_index), step_.size);
  }
  [[nodiscard]] std::span<std::byte> get_destination(std::uint64_t write_index) {
    return std::span(destination_).subspan(get_offset(write_index), step_.size);
  }

  [[nodiscard]] spray_write make_write(std::uint64_t write_index, bool has_immediate);
  void post_writes(std::span<const spray_write> writes);
  void post_empty_write(std::uint32_t immediate);

  // Returns at least one completion. Throws WriteError if a write failed, and EndOfStreamError if
  // the peer has gone while none is outstanding.
  std::span<const spray_completion> wait_for_completions();

  // Returns when every posted write has completed.
  void drain_writes();

  [[nodiscard]] TcpStream& get_control() { return control_; }
  [[nodiscard]] const Endpoint& get_endpoint() const { return endpoint_; }

 private:
  [[nodiscard]] std::uint64_t get_offset(std::uint64_t write_index) const {
    return write_index % step_.slot_count * step_.size;
  }

  TcpStream control_;
  Step step_{};
  std::vector<std::byte> source_;
  std::vector<std::byte> destination_;
  Endpoint endpoint_;  // Closes before the buffers are freed.
  Region region_;
  spray_peer peer_;
  spray_key peer_key_ = 0;
  std::uint64_t outstanding_count_ = 0;
  std::array<spray_completion, 256> completions_{};
};

// Fills `bytes` with content that depends on `write_index` and on the position.
void fill_pattern(std::span<std::byte> bytes, std::uint64_t write_index);

// Receives `bytes` from `stream`. Like libspray, it polls before it sleeps.
void receive_after_polling(TcpStream& stream, std::span<std::byte> bytes);

}  // namespace spray::perf
