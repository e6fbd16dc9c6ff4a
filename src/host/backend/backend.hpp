#pragma once

#include <spray/spray.h>

#include <atomic>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <span>

#include "transport/plane_evidence.hpp"
#include "transport/work.hpp"

namespace spray::backend {

// The first byte of a spray_address. The rest belongs to the back end.
enum class AddressKind : std::uint8_t { kUdp = 1, kSimulated = 2 };

// The network under one spray_endpoint. spray/spray.h states the contract of each call.
//
// An implementation is thread-safe, and makes progress (sends, places and acknowledges) while the
// application makes no call. It throws InputError for an invalid argument and RunError or
// std::system_error for a failure of the system. A call that throws has had no effect, or the
// endpoint has failed for ever: it then sends, places and acknowledges nothing, also in its
// destructor, and revoke_region still succeeds. The API layer has already checked pointers, flags,
// sizes and the number of outstanding writes. The destructor is spray_close_endpoint.
class Backend {
 public:
  Backend() = default;
  Backend(const Backend&) = delete;
  Backend& operator=(const Backend&) = delete;
  virtual ~Backend() = default;

  [[nodiscard]] virtual spray_address get_address() = 0;

  // Returns false if `key` is in use.
  [[nodiscard]] virtual bool register_region(spray_key key, std::span<std::byte> memory) = 0;
  // Returns false if `key` is unknown. No byte of the region changes after this call.
  [[nodiscard]] virtual bool revoke_region(spray_key key) = 0;

  // Returns the handle that completions from the endpoint at `address` carry, and clears that
  // peer's error state. An endpoint may connect to itself.
  [[nodiscard]] virtual spray_peer connect_peer(const spray_address& address) = 0;

  // Clears the error state of `peer`.
  virtual void reset_peer(spray_peer peer) = 0;

  // Queues all of `writes`, or none if it throws. The peer of a receive completion is a valid
  // destination without connect_peer. Once a write fails, every write to that peer that was posted
  // after it and before that state is cleared completes with SPRAY_WRITE_FLUSHED, in order, and
  // gives the peer no completion: otherwise the receiver could observe a gap.
  virtual void post_writes(std::span<const spray_write> writes) = 0;

  // Fills a prefix of `completions`, which is not empty, and returns its length. Waits for the
  // first completion until `deadline`: time_point::min() is a poll, time_point::max() has no limit.
  [[nodiscard]] virtual std::size_t poll_completions(
      std::span<spray_completion> completions, std::chrono::steady_clock::time_point deadline) = 0;

  // Has no effect on a network whose acknowledgements cost the host nothing.
  virtual void defer_acknowledgements() {}

  // See host/api/abort.hpp. They have no effect on a network where a close waits for no peer.
  virtual void begin_abort() noexcept {}
  virtual void set_abort_flag(const std::atomic<bool>* /*flag*/) noexcept {}

  virtual void plan_drain(const transport::DrainedComponent& component, Picoseconds delay,
                          Picoseconds duration) = 0;

  [[nodiscard]] virtual spray_counters get_counters() = 0;
  [[nodiscard]] virtual std::vector<transport::PlaneEvidence> get_plane_evidence() = 0;
  [[nodiscard]] virtual std::chrono::nanoseconds get_time() = 0;
};

}  // namespace spray::backend
