#include "host/udp/parallel_receiver.hpp"

#include <cstring>
#include <thread>

#include "host/udp/prefetch.hpp"
#include "host/udp/spin_policy.hpp"
#include "transport/bits.hpp"

namespace spray::udp {
namespace {

// A round is parallel after one of this size: the receiver is then behind its senders.
constexpr std::size_t kMinParallelRoundSize = 400'000;
// The application reads a shorter message while it is cached, and would fetch it from other cores.
constexpr std::size_t kMinParallelMessageSize = 1 << 20;

// The handler ends sooner than a sleeping thread would wake up.
std::unique_lock<std::mutex> lock_without_sleep(std::mutex& mutex) {
  while (!mutex.try_lock()) {
    std::this_thread::yield();
  }
  return {mutex, std::adopt_lock};
}

}  // namespace

void ParallelReceiver::Placement::copy_payload() const {
  prefetch_later_payload<true>(address, payload.size());
  std::memcpy(reinterpret_cast<void*>(address), payload.data(), payload.size());
}

void ParallelReceiver::Lane::copy_payloads() {
  std::ranges::for_each(placements, &Placement::copy_payload);
  placements.clear();
}

void ParallelReceiver::record_delivery(std::uint64_t size) {
  if (size < kMinParallelMessageSize) {
    undelivered_size_ = 0;
  }
}

void ParallelReceiver::receive_planes(PlaneMask planes, const Handler& handle_datagrams) {
  if (planes == 0) {
    return;
  }
  const std::uint32_t plane_count = transport::count_bits(planes);
  const bool is_behind = last_round_size_ >= kMinParallelRoundSize;
  const WallTime start_time = is_behind ? std::chrono::steady_clock::now() : WallTime{};
  const bool is_parallel = is_behind && plane_count > 1 && start_time >= contention_end_ &&
                           undelivered_size_ >= kMinParallelMessageSize &&
                           serial_byte_time_.count() != 0 && threads_.can_share_tasks();
  if (is_parallel) {
    threads_.run_tasks(
        plane_count,
        [&](std::uint32_t index) {
          receive_plane(
              transport::find_lowest_bit(transport::get_member_planes(planes, 1U << index)),
              handle_datagrams);
        },
        {}, plane_count - 1);
  } else {
    visit_planes(planes, [&](std::uint32_t plane) {
      do {
        handle_datagrams(receiver_.receive_batch(plane));
      } while (receiver_.needs_batch(plane));
    });
  }
  last_round_size_ = receiver_.finish_round();
  undelivered_size_ += last_round_size_;
  if (is_behind && last_round_size_ != 0) {
    record_round_time(start_time, is_parallel);
  }
}

// A round waits for each of its threads, so on busy processors one thread is faster.
void ParallelReceiver::record_round_time(WallTime start_time, bool is_parallel) {
  const WallTime end_time = std::chrono::steady_clock::now();
  const auto size = static_cast<double>(last_round_size_);
  if (!is_parallel) {
    const ByteTime byte_time = (end_time - start_time) / size;
    serial_byte_time_ =
        serial_byte_time_.count() == 0 ? byte_time : std::min(byte_time, 1.1 * serial_byte_time_);
  } else if (end_time - start_time > size * serial_byte_time_ + SpinPolicy::kMaxYieldTime) {
    // The delay is then at most a twentieth of the time.
    contention_end_ = end_time + 20 * (end_time - start_time);
  }
}

void ParallelReceiver::receive_plane(std::uint32_t plane, const Handler& handle_datagrams) {
  const std::uint32_t thread_index = HelperThreads::get_thread_index();
  Lane& lane = lanes_[thread_index];
  do {
    const std::span datagrams = receiver_.receive_batch(plane, thread_index);
    decode_packets(datagrams, lane);
    auto lock = lock_without_sleep(handler_mutex_);
    if (handler_lane_ != nullptr) {
      return;  // The handler has thrown on another thread, and its state is inconsistent.
    }
    handler_lane_ = &lane;
    handle_datagrams(datagrams);
    handler_lane_ = nullptr;
    ++copying_thread_count_;
    lock.unlock();
    lane.copy_payloads();
    --copying_thread_count_;
  } while (receiver_.needs_batch(plane));
}

void ParallelReceiver::decode_packets(std::span<ReceivedDatagram> datagrams, Lane& lane) const {
  lane.packets.clear();
  lane.packets.reserve(datagrams.size());
  for (ReceivedDatagram& datagram : datagrams) {
    if (datagram.bytes.size() < kDatagramHeaderSize) {
      continue;
    }
    if (const auto packet =
            transport::decode_packet(datagram.bytes.subspan<sizeof(Envelope), kHeaderSize>(),
                                     datagram.bytes.subspan(kDatagramHeaderSize), mtu_)) {
      datagram.first_packet = &lane.packets.emplace_back(*packet);
    }
  }
}

void ParallelReceiver::place_payload(std::uint64_t address, std::span<const std::byte> payload) {
  if (handler_lane_ != nullptr) {
    handler_lane_->placements.push_back({address, payload});
  } else {
    Placement{address, payload}.copy_payload();
  }
}

void ParallelReceiver::finish_placements() {
  if (handler_lane_ == nullptr) {
    return;
  }
  while (copying_thread_count_ != 0) {
    std::this_thread::yield();
  }
  handler_lane_->copy_payloads();
}

}  // namespace spray::udp
