#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/hash.hpp"
#include "sim/nic/environment.hpp"
#include "transport/endpoint.hpp"

namespace spray::nic {

// How far the clock of NIC `id` is ahead of the simulated time.
inline Picoseconds draw_clock_offset(const Scenario& scenario, NicId id) {
  return DurationRange{.max = scenario.hardware.clock_offset}.draw_duration(
      hash_values(scenario.seed, 0x636c6f636b, id));
}

// A transport endpoint that runs on its NIC's own clock, for a driver that uses the simulated time.
// The inheritance is private, so that no time crosses the interface without its conversion.
template <typename Endpoint>
class ClockedEndpoint : private Endpoint {
 public:
  ClockedEndpoint(const Environment& environment, NicId id)
      : Endpoint(environment.profile, id),
        clock_offset_(draw_clock_offset(*environment.scenario, id)),
        drain_notices_(&environment.drain_notices) {}

  // These neither take nor return a time.
  using Endpoint::get_counters;
  using Endpoint::get_member_labels;
  using Endpoint::get_memory_size;
  using Endpoint::get_plain_version;
  using Endpoint::get_window;
  using Endpoint::has_completion;
  using Endpoint::has_path_event;
  using Endpoint::has_route_observation;
  using Endpoint::has_train;
  using Endpoint::is_idle;
  using Endpoint::is_placed;
  using Endpoint::poll_completion;
  using Endpoint::poll_route_observation;
  using Endpoint::prefetch_packet_state;
  using Endpoint::prefetch_state;
  using Endpoint::register_region;
  using Endpoint::reserve_connections;
  using Endpoint::reset;
  using Endpoint::revoke_region;
  using Endpoint::set_boot_count;

  std::uint32_t post_write(const transport::WriteRequest& request, Picoseconds now) {
    return Endpoint::post_write(request, now + clock_offset_);
  }

  [[nodiscard, gnu::always_inline]] std::optional<transport::Placement> handle_packet(
      const transport::PacketHeader& header, transport::Member member, Picoseconds now) {
    return Endpoint::handle_packet(header, member, now + clock_offset_);
  }

  [[nodiscard, gnu::always_inline]] bool open_plain_stripe(const transport::PacketHeader& header,
                                                           std::uint32_t plane, Picoseconds now,
                                                           transport::PlainStripe& stripe,
                                                           std::uint64_t& address) {
    return Endpoint::open_plain_stripe(header, plane, now + clock_offset_, stripe, address);
  }

  [[nodiscard, gnu::always_inline]] bool try_place_member(const transport::PlainStripe& stripe,
                                                          transport::Member member,
                                                          Picoseconds now) {
    return Endpoint::try_place_member(stripe, member, now + clock_offset_);
  }

  [[gnu::always_inline]] void complete_plain_stripe(const transport::PlainStripe& stripe,
                                                    std::uint32_t member_index, Picoseconds now) {
    Endpoint::complete_plain_stripe(stripe, member_index, now + clock_offset_);
  }

  void handle_ack(const transport::PacketHeader& header, Picoseconds now) {
    Endpoint::handle_ack(header, now + clock_offset_);
  }

  void decode_parity(const transport::PacketHeader& header, transport::Member member,
                     transport::BlockPayload payload, Picoseconds now,
                     const transport::RepairHandler& handle_repair) {
    Endpoint::decode_parity(header, member, payload, now + clock_offset_, handle_repair);
  }

  void handle_link_signal(std::uint32_t plane, bool is_up, Picoseconds now) {
    Endpoint::handle_link_signal(plane, is_up, now + clock_offset_);
  }

  void handle_port_backlog(std::uint32_t plane, Picoseconds idle_time) {
    Endpoint::handle_port_backlog(plane, idle_time + clock_offset_);
  }

  void add_drain(const transport::Drain& drain, Picoseconds now) {
    Endpoint::add_drain(drain.shift_times(clock_offset_), now + clock_offset_);
  }

  // Like reset, but keeps only the scenario's drains.
  void reset_with_drains() {
    Endpoint::reset(/*keeps_drains=*/false);
    notice_time_ = Picoseconds{-1};
  }

  [[nodiscard]] bool poll_stripe(Picoseconds now, transport::Stripe& stripe) {
    if (!drain_notices_->is_empty()) [[unlikely]] {
      take_drain_notices(now);
    }
    return Endpoint::poll_stripe(now + clock_offset_, stripe);
  }

  [[nodiscard]] std::optional<transport::PathEvent> poll_path_event() {
    std::optional<transport::PathEvent> event = Endpoint::poll_path_event();
    if (event.has_value()) {
      event->time -= clock_offset_;
    }
    return event;
  }

  [[nodiscard]] Picoseconds get_next_deadline() const {
    const Picoseconds deadline = Endpoint::get_next_deadline();
    return deadline == kNever ? kNever : get_finite_deadline();
  }
  // The same, with a time of over 100 days for kNever.
  [[nodiscard]] Picoseconds get_finite_deadline() const {
    return Endpoint::get_next_deadline() - clock_offset_;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    Endpoint::visit_state(archive);
    archive(notice_time_);
  }

 private:
  // A notice affects only what the endpoint sends, so an idle one gets it with its next event.
  [[gnu::noinline]] void take_drain_notices(Picoseconds now) {
    for (const auto& [time, drain] :
         drain_notices_->find_notices(std::exchange(notice_time_, now), now)) {
      if (drain.end > now) {
        add_drain(drain, now);
      }
    }
  }

  Picoseconds clock_offset_;
  const workload::DrainNotices* drain_notices_;
  Picoseconds notice_time_{-1};  // The endpoint has all notices up to it.
};

}  // namespace spray::nic
