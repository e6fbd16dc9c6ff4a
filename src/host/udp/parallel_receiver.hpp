#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "host/udp/batch_receiver.hpp"
#include "host/udp/helper_threads.hpp"

namespace spray::udp {

// Runs a round of receive calls, and places its payloads. In a long round each thread takes a
// plane: it reads, verifies and places by itself, and only the handler runs under a lock.
class ParallelReceiver {
 public:
  using Handler = std::function<void(std::span<const ReceivedDatagram> datagrams)>;

  // The references must outlive this object.
  ParallelReceiver(BatchReceiver& receiver, HelperThreads& threads, std::uint32_t mtu)
      : receiver_(receiver), threads_(threads), mtu_(mtu), lanes_(threads.get_thread_count()) {}

  // Follows BatchReceiver::poll_planes. Every payload is placed when it returns. After an exception
  // no thread calls the handler again, and this object can only be destroyed.
  void receive_planes(PlaneMask planes, const Handler& handle_datagrams);

  // The application has a new receive completion, of a write of `size` bytes.
  void record_delivery(std::uint64_t size);

  // For the handler. `payload` must stay valid until the handler's thread reads again.
  void place_payload(std::uint64_t address, std::span<const std::byte> payload);
  // For the handler: returns once every thread has placed the earlier payloads.
  void finish_placements();

 private:
  using ByteTime = std::chrono::duration<double, std::nano>;

  struct Placement {
    std::uint64_t address;
    std::span<const std::byte> payload;

    void copy_payload() const;
  };

  // The state of one thread.
  struct alignas(64) Lane {
    std::vector<transport::DecodedPacket> packets;
    std::vector<Placement> placements;

    void copy_payloads();
  };

  void record_round_time(WallTime start_time, bool is_parallel);
  void receive_plane(std::uint32_t plane, const Handler& handle_datagrams);
  void decode_packets(std::span<ReceivedDatagram> datagrams, Lane& lane) const;

  BatchReceiver& receiver_;
  HelperThreads& threads_;
  std::uint32_t mtu_;
  std::vector<Lane> lanes_;
  std::size_t last_round_size_ = 0;
  std::size_t undelivered_size_ = 0;  // Read since the delivery of a short write.
  ByteTime serial_byte_time_{0};      // Of the fastest recent round on one thread.
  WallTime contention_end_ = WallTime::min();

  std::mutex handler_mutex_;      // Guards `handler_lane_`, in a parallel round.
  Lane* handler_lane_ = nullptr;  // It stays set if the handler throws.
  std::atomic<int> copying_thread_count_ = 0;
};

}  // namespace spray::udp
