#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <queue>
#include <tuple>
#include <vector>

#include "sim/fabric/link.hpp"
#include "sim/fabric/packet.hpp"

namespace spray::engine {

struct WholePacket {
  transport::Stripe stripe;
  transport::Member member;
  std::uint32_t label;
  std::uint32_t wire_size;
  std::uint64_t salt;
  std::uint32_t flipped_bit = fabric::kNoFlippedBit;
  std::vector<std::byte> payload;
  Picoseconds enqueue_time{0};

  [[nodiscard]] bool is_trimmed() const {
    return (member.marks & transport::PacketMarks::kTrimmed) != 0;
  }
  [[nodiscard]] bool has_data() const {
    return stripe.header.kind == transport::PacketKind::kData && !is_trimmed();
  }
};

// In the order in which simultaneous events happen.
enum class EventKind : std::uint8_t {
  kPortArrival,
  kDequeue,
  kNicArrival,
  kNicDelivery,
  kNicTimer
};

struct Event {
  Picoseconds time;
  EventKind kind;
  fabric::Link link;
  WholePacket packet{};
};

inline bool is_later(const Event& left, const Event& right) {
  const auto get_rank = [](const Event& event) {
    const WholePacket& packet = event.packet;
    return std::tuple(event.time, event.kind,
                      event.kind == EventKind::kNicArrival ? packet.member.plane : 0, packet.salt,
                      std::bit_cast<std::array<std::uint8_t, sizeof(transport::PacketHeader)>>(
                          packet.stripe.header),
                      packet.member.marks, packet.flipped_bit);
  };
  return left.time != right.time ? left.time > right.time : get_rank(left) > get_rank(right);
}

// The oracle's one heap of events, and its clock.
class EventQueue {
 public:
  [[nodiscard]] Picoseconds get_time() const { return now_; }
  void set_time(Picoseconds time) { now_ = time; }

  // kNever if the queue is empty.
  [[nodiscard]] Picoseconds get_next_time() const {
    return events_.empty() ? kNever : events_.top().time;
  }
  [[nodiscard]] const Event& get_next_event() const { return events_.top(); }

  void push_event(const Event& event) { events_.push(event); }
  void discard_event() { events_.pop(); }

  // Advances the clock to the event.
  Event pop_event() {
    Event event = events_.top();
    events_.pop();
    now_ = event.time;
    return event;
  }

 private:
  std::priority_queue<Event, std::vector<Event>, decltype(&is_later)> events_{is_later};
  Picoseconds now_{0};
};

}  // namespace spray::engine
