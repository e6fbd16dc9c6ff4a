#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <optional>
#include <span>

#include "analysis/metrics/leaf_recorder.hpp"
#include "analysis/metrics/link_id.hpp"
#include "base/error.hpp"
#include "sim/nic/client_endpoint.hpp"
#include "sim/nic/clocked_endpoint.hpp"
#include "sim/nic/corruption.hpp"
#include "sim/nic/payload_parity.hpp"
#include "sim/nic/send_ledger.hpp"
#include "sim/workload/simulated_memory.hpp"
#include "sim/workload/source_memory.hpp"
#include "transport/prefetch_level.hpp"
#include "transport/receiver.hpp"

namespace spray::nic {

// Whether the fabric must carry the bytes of read_payload with each member of `stripe`.
inline bool has_real_payload(const transport::Stripe& stripe) {
  return stripe.header.kind == transport::PacketKind::kData &&
         (stripe.source_address & workload::kRealPayloadBit) != 0;
}

// Distinct sources of the writes to `nic`.
std::uint32_t count_sources(const workload::TrafficPlan& plan, NicId nic);

// What the full-size members of an arriving stripe share, once it is checked.
struct alignas(64) CheckedStripe {
  static constexpr std::uint8_t kAllMembers = 0xff;

  transport::PlainStripe plain;
  workload::ReceiverHalf* half;
  metrics::NicProgress* progress;
  std::uint64_t offset;  // Of member 0, in its write.
  PlaneMask planes;
  // The members that need more than their placement: kAllMembers, or those with these PacketMarks.
  std::uint8_t watched_marks;
  std::uint8_t recorded_marks;  // See EvidenceCollector::get_recorded_marks.
  bool may_repair_loss;
};

// One NIC and its share of a host: a transport endpoint, the application that posts the planned
// writes, the memory that checks them, and the host's crashes and pauses.
//
// The driver passes times that never decrease, and calls poll_stripe until it returns false
// whenever get_next_deadline() is not later than the current time. Any call can change the
// deadline. A failed self-check throws RunError. The template parameters let tests substitute a
// defective transport.
template <typename Endpoint, typename Recorder>
class BasicSimulatedNic {
 public:
  // `leaf` and `recorder` must outlive the NIC.
  BasicSimulatedNic(LeafState& leaf, Recorder& recorder, NicId id)
      : recorder_(&recorder),
        environment_(leaf.environment),
        id_(id),
        index_(environment_->topology->get_location(id).index),
        mtu_(environment_->profile.config.mtu),
        memory_(*environment_->scenario, environment_->plan, id),
        ledger_(leaf, id),
        endpoint_(*environment_, id) {
    start_endpoint(Picoseconds{0});
    update_host_deadline();
  }

  // `payload` holds the real bytes, if the stripe has them and the packet is not trimmed.
  [[gnu::always_inline]] void handle_packet(const transport::Stripe& stripe,
                                            transport::Member member, Picoseconds now,
                                            std::span<const std::byte> payload = {}) {
    receive_packet(stripe.header, member,
                   {.source_address = get_member_address(stripe, member.index),
                    .bytes = payload,
                    .is_corrupt = false},
                   now);
  }

  // Whether the host is running, and has no transition before `time`.
  [[nodiscard]] bool is_running_until(Picoseconds time) const {
    return host_state_ == workload::HostState::kRunning && host_deadline_ >= time;
  }
  // A NIC is plain while its host is running and it has no client endpoint.
  [[nodiscard]] bool has_client_endpoint() const { return client_ != nullptr; }
  // Replaces get_next_deadline for as long as the NIC is plain.
  [[nodiscard, gnu::always_inline]] Picoseconds get_plain_deadline() const {
    return select_min_time(ledger_.get_next_post_time(), endpoint_.get_finite_deadline());
  }

  // These are a shortcut of handle_packet on a running host, for intact synthetic payloads of one
  // MTU that are not a client's. See Endpoint::open_plain_stripe.
  [[nodiscard, gnu::always_inline]] bool open_plain_stripe(const transport::Stripe& stripe,
                                                           std::uint32_t plane, Picoseconds now,
                                                           CheckedStripe& checked) {
    const transport::PacketHeader& header = stripe.header;
    std::uint64_t address = 0;
    if (!endpoint_.open_plain_stripe(header, plane, now, checked.plain, address) ||
        !memory_.is_expected_payload(address, stripe.source_address)) [[unlikely]] {
      return false;
    }
    checked.half = &memory_.get_half(address);
    checked.progress = &recorder_->get_progress(index_);
    checked.offset = address & workload::kOffsetMask;
    checked.planes = header.plane_mask;
    checked.recorded_marks =
        static_cast<std::uint8_t>(recorder_->get_evidence_collector().get_recorded_marks(header));
    checked.may_repair_loss = recorder_->may_repair_loss(index_, header);
    const bool watches_all = (checked.recorded_marks & 1) != 0 || checked.may_repair_loss ||
                             header.data.parity_row_count != 0 ||
                             checked.plain.final_member_index != transport::kMaxStripeSize;
    checked.watched_marks = watches_all ? CheckedStripe::kAllMembers : checked.recorded_marks >> 1U;
    return true;
  }
  [[nodiscard]] std::uint32_t get_plain_version() const { return endpoint_.get_plain_version(); }
  // For a member outside CheckedStripe::watched_marks. `get_header` returns the stripe's header.
  [[nodiscard, gnu::always_inline]] bool try_place_member(const CheckedStripe& checked,
                                                          transport::Member member, Picoseconds now,
                                                          const auto& get_header) {
    if (!try_place_payload(checked, member, now)) [[unlikely]] {
      return false;
    }
    if (!checked.progress->try_add_placement(get_mtu(), now)) [[unlikely]] {
      recorder_->record_placement(index_, get_header(), member.index, get_mtu(), now,
                                  /*may_be_repair=*/false);
    }
    return true;
  }
  // Call if try_place_member has completed the stripe.
  [[gnu::always_inline]] void complete_stripe(const CheckedStripe& checked,
                                              std::uint32_t member_index, Picoseconds now) {
    endpoint_.complete_plain_stripe(checked.plain, member_index, now);
  }
  // Both of those, for any member.
  [[nodiscard, gnu::always_inline]] bool try_place_watched_member(const CheckedStripe& checked,
                                                                  const transport::Stripe& stripe,
                                                                  transport::Member member,
                                                                  Picoseconds now) {
    const transport::PacketHeader& header = stripe.header;
    if (member.index == checked.plain.final_member_index ||
        !try_place_payload(checked, member, now)) {
      return false;
    }
    if ((checked.recorded_marks >> member.marks & 1) != 0) {
      recorder_->get_evidence_collector().record_arrival(header, member, /*is_data=*/true, now);
    }
    recorder_->record_placement(index_, header, member.index, get_mtu(), now,
                                checked.may_repair_loss);
    if (checked.plain.is_complete()) {
      complete_stripe(checked, member.index, now);
    }
    if (transport::is_in_parity_block(header)) {
      decode_plain_member(stripe, member, now);
    }
    return true;
  }

  // handle_packet on a running host, for an intact ACK that is not a client's.
  [[gnu::always_inline]] void handle_ack(const transport::PacketHeader& header,
                                         transport::Member member, Picoseconds now) {
    recorder_->get_evidence_collector().record_arrival(header, member, /*is_data=*/false, now);
    endpoint_.handle_ack(header, now);
    drain_observations(now);
    drain_completions(now);
  }

  // As handle_packet, with bit `flipped_bit` of the wire bytes inverted.
  void handle_corrupt_packet(const transport::Stripe& stripe, transport::Member member,
                             std::uint32_t flipped_bit, Picoseconds now,
                             std::span<const std::byte> payload = {}) {
    if (transport::is_data_class(stripe.header) && !has_real_payload(stripe) &&
        (member.marks & transport::PacketMarks::kTrimmed) == 0) {
      payload = read_payload(stripe, member.index);
    }
    if (const auto packet =
            corrupt_packet(stripe.header, member, payload, flipped_bit, get_mtu())) {
      receive_packet(packet->header, packet->member,
                     {.source_address = get_member_address(stripe, member.index),
                      .bytes = has_real_payload(stripe) ? std::span(packet->payload)
                                                        : std::span<const std::byte>(),
                      .is_corrupt = packet->has_corrupt_payload},
                     now);
    }
  }

  // Takes note of a data packet to this NIC that a fault destroyed. For measurement only.
  void handle_loss(const transport::PacketHeader& header, std::uint32_t member_index,
                   std::uint32_t fault_index, Picoseconds loss_time) {
    if (!is_client_packet(header) && !transport::is_parity(header) &&
        !endpoint_.is_placed(header, member_index)) {
      recorder_->record_missing_packet(index_, header, member_index, fault_index, loss_time);
    }
  }

  void handle_link_signal(std::uint32_t plane, bool is_up, Picoseconds now) {
    const bool is_running = update_host_state(now);
    endpoint_.handle_link_signal(plane, is_up, now);
    if (!is_up) {
      recorder_->get_evidence_collector().record_port_event(id_, plane, suspects::PortState::kDown,
                                                            now);
    }
    down_planes_ = (down_planes_ & ~(PlaneMask{1} << plane)) | PlaneMask{is_up ? 0U : 1U} << plane;
    if (client_ != nullptr) {
      client_->handle_link_signal(plane, is_up, now);
    }
    if (is_running) {
      drain_completions(now);
    }
  }

  void handle_port_backlog(std::uint32_t plane, Picoseconds idle_time) {
    endpoint_.handle_port_backlog(plane, idle_time);
    recorder_->get_evidence_collector().record_port_event(id_, plane, suspects::PortState::kSlow,
                                                          idle_time);
    if (client_ != nullptr) {
      client_->handle_port_backlog(plane, idle_time);
    }
  }

  // Between two windows; `now` is the start of the next one.
  void handle_client_input(const ClientInput& input, std::uint64_t epoch, Picoseconds now) {
    ensure_client_endpoint().handle_input(input, epoch,
                                          host_state_ == workload::HostState::kCrashed, now);
  }

  [[gnu::noinline]] ClientEndpoint& ensure_client_endpoint() {
    if (client_ == nullptr) {
      client_ = std::make_unique<ClientEndpoint>(*environment_, id_, down_planes_);
    }
    return *client_;
  }

  // Posts the writes that are due, runs timers, and fills `stripe` if there is one to send now.
  template <bool kIsPlain = false>
  [[nodiscard, gnu::always_inline]] bool poll_stripe(Picoseconds now, transport::Stripe& stripe) {
    const bool is_running = kIsPlain || update_host_state(now);
    // A write that a timer fails can release the next write of its window.
    do {
      if (now >= ledger_.get_next_post_time()) [[unlikely]] {
        post_due_writes(now);
      }
      if (!is_running) [[unlikely]] {
        return false;
      }
      const bool has_stripe = kIsPlain || client_ == nullptr ? endpoint_.poll_stripe(now, stripe)
                                                             : poll_shared_ports(now, stripe);
      drain_completions(now);
      drain_observations(now);
      if (has_stripe) {
        return true;
      }
    } while (now >= ledger_.get_next_post_time());
    if (endpoint_.has_path_event()) [[unlikely]] {
      drain_path_events();
    }
    return false;
  }

  // Whether another poll_stripe of a plain NIC can have an effect, after one that returned a
  // stripe.
  [[nodiscard, gnu::always_inline]] bool needs_poll(Picoseconds now) const {
    return get_plain_deadline() <= now || endpoint_.has_train() || endpoint_.has_path_event();
  }

  // Takes the times, by plane, at which the members of `stripe` leave their ports.
  [[gnu::always_inline]] void handle_departure(const transport::Stripe& stripe,
                                               const Picoseconds* end_times) {
    recorder_->get_evidence_collector().record_departure(stripe.header, end_times);
  }

  // The labels of the members of `stripe`, which the latest poll_stripe returned. Null if all have
  // the label of its header.
  [[nodiscard]] const transport::MemberLabels* find_member_labels(
      const transport::Stripe& stripe) const {
    if (!environment_->profile.paths.has_member_labels ||
        !transport::is_data_class(stripe.header)) {
      return nullptr;
    }
    return is_client_packet(stripe.header) ? &client_->get_member_labels()
                                           : &endpoint_.get_member_labels();
  }

  // The payload of one member of a stripe that this NIC sends. Valid until the next call. The
  // workload's source never changes, so its parity rows are computed only at their delivery: until
  // then, any bytes of that size stand for them and take no memory.
  [[nodiscard]] std::span<const std::byte> read_payload(const transport::Stripe& stripe,
                                                        std::uint32_t member_index) const {
    const bool is_client_payload = is_client_packet(stripe.header) && has_real_payload(stripe);
    const auto read_source = [&](std::uint64_t offset, std::uint32_t size) {
      const std::uint64_t address = stripe.source_address + offset;
      return is_client_payload ? client_->read_payload(address, size)
                               : workload::read_source_memory(address, size);
    };
    if (transport::is_parity(stripe.header) && is_client_payload) [[unlikely]] {
      return compute_parity_row(stripe.header, member_index, get_mtu(), read_source);
    }
    return read_source(std::uint64_t{member_index} * get_mtu(),
                       transport::get_payload_size(stripe.header, member_index, get_mtu()));
  }

  // The earliest timer of the NIC's endpoints. kNever while the host is paused or crashed.
  [[nodiscard]] Picoseconds get_transport_deadline() const {
    if (host_state_ != workload::HostState::kRunning) [[unlikely]] {
      return kNever;
    }
    if (client_ != nullptr) [[unlikely]] {
      return std::min(endpoint_.get_next_deadline(), client_->get_next_deadline());
    }
    return endpoint_.get_next_deadline();
  }

  [[nodiscard]] bool is_transport_idle() const {
    return host_state_ != workload::HostState::kRunning ||
           (endpoint_.is_idle() && (client_ == nullptr || client_->is_idle()));
  }

  // kNever if the NIC is idle. A value in the past means now.
  [[nodiscard]] Picoseconds get_next_deadline() const {
    if (host_state_ == workload::HostState::kPaused) [[unlikely]] {
      return host_deadline_;
    }
    return std::min({host_deadline_, ledger_.get_next_post_time(), get_transport_deadline()});
  }

  // Starts loading the state that a packet with `header` will touch. No effect on results.
  void prefetch_state(const transport::PacketHeader& header) const {
    endpoint_.prefetch_packet_state(transport::PrefetchLevel::kRecords, header);
    if (header.kind == transport::PacketKind::kData) {
      memory_.prefetch_buffer(header.data.remote_offset);
    }
  }

  [[nodiscard]] const ClockedEndpoint<Endpoint>& get_endpoint() const { return endpoint_; }
  [[nodiscard]] workload::SimulatedMemory& get_memory() { return memory_; }
  [[nodiscard]] SendLedger& get_ledger() { return ledger_; }
  [[nodiscard]] const SendLedger& get_ledger() const { return ledger_; }

  // Gives the recorder the endpoint's totals and remaining path events.
  void record_endpoint() {
    drain_path_events();
    recorder_->record_endpoint(index_, endpoint_.get_counters(), endpoint_.get_memory_size());
  }

  // Call after Environment::host_schedule gained faults that start in the future.
  void update_host_deadline() {
    const auto transitions = environment_->host_schedule.get_transitions(id_);
    host_deadline_ =
        transition_count_ < transitions.size() ? transitions[transition_count_].time : kNever;
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    bool has_client = has_client_endpoint();
    archive(transition_count_, host_state_, down_planes_, memory_, ledger_, endpoint_, has_client);
    if (has_client) {
      archive(ensure_client_endpoint());
    }
    update_host_deadline();
  }

 private:
  [[nodiscard]] std::uint32_t get_mtu() const { return mtu_; }

  [[nodiscard]] std::uint64_t get_member_address(const transport::Stripe& stripe,
                                                 std::uint32_t member_index) const {
    return stripe.source_address + std::uint64_t{member_index} * get_mtu();
  }

  [[nodiscard, gnu::always_inline]] bool try_place_payload(const CheckedStripe& checked,
                                                           transport::Member member,
                                                           Picoseconds now) {
    if (!endpoint_.try_place_member(checked.plain, member, now)) [[unlikely]] {
      return false;
    }
    memory_.record_placement(
        *checked.half, checked.offset + std::uint64_t{member.index} * get_mtu(), get_mtu(), now);
    return true;
  }

  [[gnu::noinline]] bool poll_shared_ports(Picoseconds now, transport::Stripe& stripe) {
    return client_->poll_shared_ports(endpoint_, now, stripe);
  }

  void start_endpoint(Picoseconds now) {
    if (memory_.get_region_size() != 0) {
      SPRAY_CHECK(endpoint_.register_region(environment_->host_schedule.get_memory_key(id_, now), 0,
                                            memory_.get_region_size(),
                                            transport::RegionLifetime::kUntilReset));
    }
    endpoint_.reserve_connections(ledger_.get_peer_count(), count_sources(environment_->plan, id_));
  }

  // Returns whether the host is running at `now`.
  bool update_host_state(Picoseconds now) {
    while (now >= host_deadline_)
      [[unlikely]] { apply_host_transition(); }
    return host_state_ == workload::HostState::kRunning;
  }

  [[gnu::noinline]] void apply_host_transition() {
    const workload::HostTransition& transition =
        environment_->host_schedule.get_transitions(id_)[transition_count_++];
    const bool was_crashed = host_state_ == workload::HostState::kCrashed;
    const bool is_crashed = transition.state == workload::HostState::kCrashed;
    if (is_crashed && !was_crashed) {
      record_endpoint();
      endpoint_.reset();
      ledger_.fail_posted_writes(transition.time);
      if (client_ != nullptr) {
        client_->handle_host_crash();
      }
    } else if (was_crashed && !is_crashed) {
      start_endpoint(transition.time);
      if (client_ != nullptr) {
        client_->handle_host_restart(transition.time);
      }
    }
    host_state_ = transition.state;
    update_host_deadline();
    if (host_state_ == workload::HostState::kRunning) {
      drain_completions(transition.time);
    }
  }

  [[gnu::noinline]] void post_due_writes(Picoseconds now) {
    while (now >= ledger_.get_next_post_time() && host_state_ != workload::HostState::kPaused) {
      if (ledger_.run_graph_events(now)) {
        continue;
      }
      const workload::PlannedWrite write = ledger_.pop_scheduled_write();
      if (host_state_ == workload::HostState::kCrashed) {
        ledger_.record_post(write, std::nullopt, now);
      } else {
        recorder_->record_post(index_, write, now);
        ledger_.record_post(write, endpoint_.post_write(ledger_.make_request(write, now), now),
                            now);
        drain_completions(now);
      }
    }
  }

  [[gnu::always_inline]] void receive_packet(const transport::PacketHeader& header,
                                             transport::Member member,
                                             const workload::Payload& payload, Picoseconds now) {
    if (!update_host_state(now)) [[unlikely]] {
      // The fault that corrupted a packet has already counted its loss.
      if (!payload.is_corrupt) {
        drop_packet(header, member, now);
      }
      return;
    }
    const bool is_data = transport::is_data_class(header);
    recorder_->get_evidence_collector().record_arrival(header, member, is_data, now);
    if (is_client_packet(header)) [[unlikely]] {
      ensure_client_endpoint().handle_packet(header, member, payload, now);
      return;
    }
    if ((member.marks & transport::PacketMarks::kTrimmed) != 0 && is_data) [[unlikely]] {
      recorder_->record_trimmed_header(index_);
    }
    const std::uint64_t duplicate_count = endpoint_.get_counters().spurious_packets;
    const std::optional<transport::Placement> placement =
        endpoint_.handle_packet(header, member, now);
    if (placement.has_value()) {
      SPRAY_CHECK((member.marks & transport::PacketMarks::kTrimmed) == 0);
      place_payload(header, member, *placement, payload, now);
    } else if (header.kind == transport::PacketKind::kData) [[unlikely]] {
      if (!transport::is_parity(header)) {
        recorder_->record_unplaced_packet(header, member, now);
      }
      if ((member.marks & transport::PacketMarks::kCorruptPayload) != 0) {
        recorder_->get_evidence_collector().record_discarded_packet(
            header, member.plane, suspects::EventKind::kCorrupt, now);
      } else if (endpoint_.get_counters().spurious_packets != duplicate_count) {
        recorder_->get_evidence_collector().record_discarded_packet(
            header, member.plane, suspects::EventKind::kDuplicate, now);
      }
    }
    if (transport::is_decoder_input(header, member, placement.has_value())) [[unlikely]] {
      decode_parity(header, member, payload, now);
    }
    drain_observations(now);
    drain_completions(now);
  }

  [[gnu::always_inline]] void place_payload(const transport::PacketHeader& header,
                                            transport::Member member,
                                            transport::Placement placement,
                                            const workload::Payload& payload, Picoseconds now) {
    if (memory_.place_payload(placement, payload, now)) [[likely]] {
      recorder_->record_placement(index_, header, member.index, placement.size, now);
      if (endpoint_.has_completion()) [[unlikely]] {
        recorder_->record_final_packet(header, member, now);
      }
    }
  }

  [[gnu::noinline]] void decode_parity(const transport::PacketHeader& header,
                                       transport::Member member, workload::Payload payload,
                                       Picoseconds now) {
    if (transport::is_parity(header) && (payload.source_address & workload::kRealPayloadBit) != 0) {
      const std::uint64_t address =
          payload.source_address - std::uint64_t{member.index} * get_mtu();
      payload.bytes = compute_parity_row(
          header, member.index, get_mtu(), [&](std::uint64_t offset, std::uint32_t size) {
            return workload::read_source_memory(address + offset, size);
          });
    }
    decode_payload_parity(
        endpoint_, header, member, payload, get_mtu(), now,
        [&](const transport::PacketHeader& repaired, transport::Placement placement,
            const workload::Payload& content) {
          place_payload(repaired, {0, member.plane, member.marks}, placement, content, now);
        });
  }

  [[gnu::noinline]] void decode_plain_member(const transport::Stripe& stripe,
                                             transport::Member member, Picoseconds now) {
    decode_parity(stripe.header, member,
                  {.source_address = get_member_address(stripe, member.index),
                   .bytes = {},
                   .is_corrupt = false},
                  now);
    drain_completions(now);
  }

  // The host is paused or crashed.
  [[gnu::noinline]] void drop_packet(const transport::PacketHeader& header,
                                     transport::Member member, Picoseconds now) {
    if (header.kind == transport::PacketKind::kData &&
        (member.marks & transport::PacketMarks::kTrimmed) == 0) {
      const std::uint32_t fault_index =
          environment_->host_schedule.get_transitions(id_)[transition_count_ - 1].fault_index;
      recorder_->record_fault_loss(fault_index, metrics::make_nic_link(member.plane, id_),
                                   header.source, now);
      handle_loss(header, member.index, fault_index, now);
    }
  }

  void drain_completions(Picoseconds now) {
    while (endpoint_.has_completion())
      [[unlikely]] { handle_next_completion(now); }
  }

  [[gnu::noinline]] void handle_next_completion(Picoseconds now) {
    const std::optional<transport::Completion> completion = endpoint_.poll_completion();
    if (!completion.has_value()) {
      return;
    }
    if (completion->kind == transport::CompletionKind::kSend) {
      ledger_.handle_send_completion(*completion, now);
      recorder_->record_completion(index_, static_cast<std::uint32_t>(completion->context), now);
    } else if (memory_.deliver_write(completion->immediate, completion->peer, completion->size,
                                     now)) {
      ledger_.handle_delivery(completion->immediate, now);
    }
  }

  [[gnu::always_inline]] void drain_observations(Picoseconds now) {
    if (endpoint_.has_route_observation()) [[unlikely]] {
      record_observations(now);
    }
  }

  [[gnu::noinline]] void record_observations(Picoseconds now) {
    while (const auto observation = endpoint_.poll_route_observation()) {
      recorder_->get_evidence_collector().record_observation(id_, *observation, now);
    }
  }

  void drain_path_events() {
    while (const std::optional<transport::PathEvent> event = endpoint_.poll_path_event()) {
      recorder_->record_path_event(id_, *event);
    }
  }

  Picoseconds host_deadline_ = kNever;      // Of the next transition.
  std::unique_ptr<ClientEndpoint> client_;  // Only under `spray serve`.
  Recorder* recorder_;
  const Environment* environment_;
  NicId id_;
  std::uint32_t index_;  // In the leaf.
  std::uint32_t mtu_;
  std::uint32_t transition_count_ = 0;  // Host transitions applied.
  workload::HostState host_state_ = workload::HostState::kRunning;
  PlaneMask down_planes_ = 0;  // As signalled.
  workload::SimulatedMemory memory_;
  SendLedger ledger_;
  ClockedEndpoint<Endpoint> endpoint_;
};

}  // namespace spray::nic
