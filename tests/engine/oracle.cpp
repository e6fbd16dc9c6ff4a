#include "engine/oracle.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <deque>
#include <map>
#include <memory>
#include <numeric>
#include <queue>
#include <tuple>

#include "engine/step_controller.hpp"
#include "nic/leaf_nics.hpp"

namespace spray::engine {
namespace {

using fabric::Hop;
using fabric::Link;
using transport::PacketMarks;

struct WholePacket {
  transport::Stripe stripe;
  transport::Member member;
  std::uint32_t label;
  std::uint32_t wire_size;
  std::uint64_t salt;
  std::uint32_t flipped_bit = fabric::kNoFlippedBit;
  std::vector<std::byte> payload;
  Picoseconds enqueue_time{0};

  [[nodiscard]] bool is_trimmed() const { return (member.marks & PacketMarks::kTrimmed) != 0; }
  [[nodiscard]] bool has_data() const {
    return stripe.header.kind == transport::PacketKind::kData && !is_trimmed();
  }
};

struct Queue {
  std::deque<WholePacket> packets;
  std::uint64_t size = 0;

  bool try_push(const WholePacket& packet, std::uint64_t limit) {
    if (size + packet.wire_size > limit) {
      return false;
    }
    size += packet.wire_size;
    packets.push_back(packet);
    return true;
  }

  WholePacket pop_packet() {
    WholePacket packet = std::move(packets.front());
    packets.pop_front();
    size -= packet.wire_size;
    return packet;
  }
};

struct Port {
  Queue control;
  Queue trimmed;
  Queue data;
  std::uint32_t trimmed_size = 0;  // Sent ahead of the first data packet.
  bool is_busy = false;
  Picoseconds idle_time{0};  // NIC ports only.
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
  Link link;
  WholePacket packet{};
};

bool is_later(const Event& left, const Event& right) {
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

// What one event at a switch port adds to the counters.
struct CounterUpdate {
  Picoseconds time;
  Link link;
  fabric::PacketCounts packets{};
  metrics::PortTotals ports{};
};

struct OracleLeaf {
  OracleLeaf(const Model& model, std::uint32_t leaf)
      : recorder(model.scenario, model.network, model.environment.plan,
                 model.environment.bounds_cache, leaf),
        nics(model.environment, leaf, recorder) {}

  metrics::LeafRecorder recorder;
  nic::LeafNics nics;
  std::vector<nic::LeafMessage> inbox;
};

struct NicState {
  Picoseconds timer_time = kNever;
  PlaneMask down_planes = 0;
  Picoseconds fetch_end_time{0};
  Picoseconds last_delivery_time{0};
  std::deque<WholePacket> received_packets;  // Not yet delivered to the transport.
};

class Oracle {
 public:
  explicit Oracle(const Scenario& scenario)
      : model_(scenario),
        config_(&model_.scenario.fabric),
        faults_(&model_.network.faults),
        all_faults_(scenario.faults.size()),
        nic_states_(config_->get_nic_count()),
        events_(is_later) {
    std::iota(all_faults_.begin(), all_faults_.end(), 0);
    for (std::uint32_t leaf = 0; leaf < model_.topology.get_leaf_count(); ++leaf) {
      leaves_.push_back(std::make_unique<OracleLeaf>(model_, leaf));
    }
  }

  RunSummary run_steps() {
    StepController controller(model_.scenario);
    RoundCommand command = controller.plan_round();
    for (; command.kind < RoundKind::kFinished; command = controller.plan_round()) {
      for (const auto& leaf : leaves_) {
        leaf->nics.handle_messages(leaf->inbox);
        leaf->inbox.clear();
        run_leaf_command(*leaf, command);
      }
      if (command.kind == RoundKind::kRunWindow) {
        run_window(command.time);
      }
      controller.handle_status(exchange_messages());
    }
    summary_.is_stuck = command.kind == RoundKind::kStuck;
    finish_counters();
    return summary_;
  }

 private:
  void run_leaf_command(OracleLeaf& leaf, const RoundCommand& command) {
    if (command.kind == RoundKind::kStartStep) {
      leaf.recorder.begin_step(command.step, command.time);
      leaf.nics.start_step(command.step, command.time);
    } else if (command.kind == RoundKind::kCancelBlocked) {
      leaf.nics.cancel_blocked_writes();
    } else if (command.kind == RoundKind::kEndStep) {
      end_time_ = command.time - command.time % get_window_duration(*config_);
      leaf.nics.finish_step();
      summary_.add_chunk(leaf.recorder.end_step(command.time));
    }
  }

  RoundStatus exchange_messages() {
    RoundStatus status;
    for (const auto& leaf : leaves_) {
      for (const nic::LeafMessage& message : std::exchange(leaf->nics.get_outbox(), {})) {
        leaves_[message.leaf]->inbox.push_back(message);
        status.next_event_time = now_;
      }
      const nic::StepProgress& progress = leaf->nics.get_progress();
      status.merge({.last_completion_time = progress.last_completion_time,
                    .open_count = progress.open_count,
                    .blocked_count = progress.blocked_count,
                    .packets = {}});
    }
    schedule_all_timers();
    while (!events_.empty() && is_stale(events_.top())) {
      events_.pop();
    }
    if (!events_.empty()) {
      status.next_event_time = std::min(status.next_event_time, events_.top().time);
    }
    status.packets = summary_.packets;
    return status;
  }

  void run_window(Picoseconds start_time) {
    now_ = start_time;
    schedule_all_timers();
    const Picoseconds end_time = start_time + get_window_duration(*config_);
    while (!events_.empty() && events_.top().time < end_time) {
      const Event event = pop_event();
      if (event.kind <= EventKind::kDequeue) {
        handle_port_event(event);
      } else if (event.kind == EventKind::kNicArrival) {
        receive_packet(event.link, event.packet);
      } else if (!is_stale(event)) {
        handle_nic_event(event);
      }
    }
    now_ = end_time;
  }

  // The counters of a switch port cover its events before this time: docs/fabric-model.md.
  [[nodiscard]] Picoseconds get_counter_horizon(Hop hop) const {
    const Picoseconds delay = config_->link_delay;
    return hop == Hop::kLeafToSpine   ? end_time_ + delay + config_->switch_latency
           : hop == Hop::kSpineToLeaf ? end_time_ - 2 * delay
                                      : end_time_ - delay;
  }

  void finish_counters() {
    while (!events_.empty() && events_.top().time < get_counter_horizon(Hop::kLeafToSpine)) {
      const Event event = pop_event();
      if (event.link.hop == Hop::kLeafToSpine) {
        handle_port_event(event);
      }
    }
    for (const auto& [time, link, packets, ports] : counter_updates_) {
      if (link.hop == Hop::kNicToLeaf || time < get_counter_horizon(link.hop)) {
        summary_.packets.merge(packets);
        if (ports != metrics::PortTotals{}) {
          summary_.totals
              .ports[{link.leaf, static_cast<std::uint16_t>(link.plane),
                      static_cast<std::uint16_t>(static_cast<int>(link.hop) - 1)}]
              .merge(ports);
        }
      }
    }
  }

  CounterUpdate& add_counter_update(const Link& link) {
    return counter_updates_.emplace_back(CounterUpdate{now_, link});
  }

  Event pop_event() {
    Event event = events_.top();
    events_.pop();
    now_ = event.time;
    return event;
  }

  void handle_port_event(const Event& event) {
    if (event.kind == EventKind::kPortArrival) {
      enqueue_packet(event.link, event.packet);
    } else {
      dequeue_packet(event.link);
    }
  }

  nic::SimulatedNic& get_nic(NicId id) {
    const NicLocation& location = model_.topology.get_location(id);
    return leaves_[location.leaf]->nics.get_nic(location.index);
  }

  [[nodiscard]] Link get_nic_link(Hop hop, NicId id, std::uint32_t plane) const {
    return {hop, plane, model_.topology.get_location(id).leaf, id};
  }

  static std::vector<std::uint32_t> list_planes(PlaneMask mask) {
    std::vector<std::uint32_t> planes;
    for (; mask != 0; mask &= mask - 1) {
      planes.push_back(std::countr_zero(mask));
    }
    return planes;
  }

  Port& get_port(const Link& link) { return ports_[{link.hop, link.plane, link.leaf, link.peer}]; }

  [[nodiscard]] bool is_stale(const Event& event) const {
    return event.kind == EventKind::kNicTimer &&
           event.time != nic_states_[event.link.peer].timer_time;
  }

  void schedule_all_timers() {
    for (NicId id = 0; id < nic_states_.size(); ++id) {
      schedule_timer(id, now_ - Picoseconds{1});
    }
  }

  // The NIC has the link signals up to `signal_time`.
  void schedule_timer(NicId id, Picoseconds signal_time) {
    const nic::SimulatedNic& nic = get_nic(id);
    Picoseconds time = nic.get_next_deadline();
    if (nic.get_endpoint().get_next_deadline() != kNever) {
      for (const std::uint32_t plane : list_planes(model_.topology.get_location(id).plane_mask)) {
        time = std::min(
            time, faults_->get_next_signal_change(
                      faults_->find_signalled_faults(get_nic_link(Hop::kNicToLeaf, id, plane)),
                      signal_time));
      }
    }
    time = std::max(time, now_);
    if (std::exchange(nic_states_[id].timer_time, time) != time && time != kNever) {
      events_.push({time, EventKind::kNicTimer, get_nic_link(Hop::kNicToLeaf, id, 0)});
    }
  }

  void receive_packet(const Link& link, const WholePacket& packet) {
    NicState& state = nic_states_[link.peer];
    const Picoseconds latency =
        model_.network.hardware
            .get_receive_pipeline(link.leaf, model_.topology.get_location(link.peer).index)
            .draw_latency(packet.salt);
    state.last_delivery_time = std::max(state.last_delivery_time, now_ + latency);
    state.received_packets.push_back(packet);
    events_.push({state.last_delivery_time, EventKind::kNicDelivery, link});
  }

  void handle_nic_event(const Event& event) {
    const NicId id = event.link.peer;
    nic::SimulatedNic& nic = get_nic(id);
    for (const std::uint32_t plane : list_planes(model_.topology.get_location(id).plane_mask)) {
      const bool is_down = faults_->is_signalled_down(
          faults_->find_signalled_faults(get_nic_link(Hop::kNicToLeaf, id, plane)), now_);
      if (is_down != ((nic_states_[id].down_planes >> plane & 1) != 0)) {
        nic_states_[id].down_planes ^= PlaneMask{1} << plane;
        nic.handle_link_signal(plane, !is_down, now_);
      }
    }
    if (event.kind == EventKind::kNicDelivery) {
      deliver_packet(nic, nic_states_[id].received_packets.front());
      nic_states_[id].received_packets.pop_front();
    } else {
      nic_states_[id].timer_time = kNever;
      if (nic.get_next_deadline() <= now_) {
        for (transport::Stripe stripe{}; nic.poll_stripe(now_, stripe);) {
          send_stripe(nic, stripe);
        }
      }
    }
    schedule_timer(id, now_);
  }

  void deliver_packet(nic::SimulatedNic& nic, const WholePacket& packet) {
    ++summary_.packets.delivered;
    summary_.packets.delivered_data += packet.has_data() ? 1 : 0;
    if (packet.flipped_bit < 8 * packet.wire_size) {
      nic.handle_corrupt_packet(packet.stripe, packet.member, packet.flipped_bit, now_,
                                packet.payload);
    } else {
      nic.handle_packet(packet.stripe, packet.member, now_, packet.payload);
    }
  }

  void send_stripe(nic::SimulatedNic& nic, const transport::Stripe& stripe) {
    const NicId source = stripe.header.source;
    const transport::MemberLabels* labels = nic.find_member_labels(stripe);
    Picoseconds ready_time = now_;
    if (transport::is_data_class(stripe.header)) {
      ready_time = std::max(nic_states_[source].fetch_end_time,
                            now_ + model_.network.hardware.draw_fetch_latency(stripe.header, now_));
      nic_states_[source].fetch_end_time = ready_time;
    }
    std::uint8_t index = 0;
    for (const std::uint32_t plane : list_planes(stripe.header.plane_mask)) {
      WholePacket packet{
          .stripe = stripe,
          .member = {.index = index, .plane = static_cast<std::uint8_t>(plane), .marks = 0},
          .label = labels != nullptr ? (*labels)[index] : stripe.header.label,
          .wire_size =
              kHeaderSize + transport::get_payload_size(stripe.header, index, model_.network.mtu),
          .salt = model_.network.draw_salt(source, now_),
          .payload = {}};
      if (nic::has_real_payload(stripe)) {
        const std::span<const std::byte> payload = nic.read_payload(stripe, index);
        packet.payload.assign(payload.begin(), payload.end());
      }
      ++index;
      ++summary_.packets.sent;
      const Link link = get_nic_link(Hop::kNicToLeaf, source, plane);
      Picoseconds& idle_time = get_port(link).idle_time;
      const Picoseconds start_time = std::max(ready_time, idle_time);
      const Picoseconds duration = transmit_packet(link, packet, start_time);
      idle_time = start_time + duration;
      if (duration > config_->link_rate.compute_serialization_delay(packet.wire_size)) {
        nic.handle_port_backlog(plane, idle_time - model_.scenario.hardware.nic_latency.max);
      }
    }
  }

  // Returns the duration of the transmission.
  Picoseconds transmit_packet(const Link& link, WholePacket packet, Picoseconds start_time) {
    const fabric::FaultList faults = faults_->find_link_faults(link);
    if (faults_->find_switch_outage(faults, link, packet.enqueue_time, start_time) !=
        fabric::kNoFault) {
      ++add_counter_update(link).packets.lost;
      return Picoseconds{0};
    }
    const fabric::Transmission transmission =
        faults_->compute_transmission(faults, link, start_time, packet.wire_size);
    if (transmission.loss_fault != fabric::kNoFault) {
      ++add_counter_update(link).packets.lost;
      return transmission.duration;
    }
    if (transmission.flipped_bit != fabric::kNoFlippedBit) {
      packet.flipped_bit = transmission.flipped_bit;
    }
    const Picoseconds time = start_time + transmission.duration +
                             model_.network.get_link_delay(link) + transmission.extra_delay;
    schedule_arrival(link, packet, time);
    if (transmission.duplicate_delay != kNever) {
      ++add_counter_update(link).packets.duplicated;
      schedule_arrival(link, packet, time + transmission.duplicate_delay);
    }
    return transmission.duration;
  }

  // `packet` reaches the port or NIC after `link` at `time`.
  void schedule_arrival(const Link& link, WholePacket packet, Picoseconds time) {
    if (link.hop == Hop::kLeafToNic) {
      packet.salt &= model_.network.hardware.get_nic_salt_mask();
      events_.push({time, EventKind::kNicArrival, link, packet});
      return;
    }
    const transport::PacketHeader& header = packet.stripe.header;
    Link next = get_nic_link(Hop::kLeafToNic, header.destination, link.plane);
    if (link.hop == Hop::kLeafToSpine) {
      next = {Hop::kSpineToLeaf, link.plane, next.leaf, link.peer};
    } else if (next.leaf != link.leaf) {
      next = {Hop::kLeafToSpine, link.plane, link.leaf,
              model_.network.has_entropy_labels
                  ? model_.network.select_uplink(model_.network.hash_flow(header, packet.label),
                                                 link.leaf, link.plane, all_faults_, time)
                  : packet.label};
    }
    events_.push({time, EventKind::kPortArrival, next, packet});
  }

  void enqueue_packet(const Link& link, WholePacket packet) {
    Port& port = get_port(link);
    CounterUpdate& update = add_counter_update(link);
    metrics::PortTotals& totals = update.ports;
    packet.enqueue_time = now_;
    std::uint64_t* drop_count = nullptr;
    if (!transport::is_data_class(packet.stripe.header)) {
      drop_count = port.control.try_push(packet, config_->control_buffer_size)
                       ? nullptr
                       : &totals.dropped_control_packets;
    } else if (!packet.is_trimmed() && !port.data.try_push(packet, config_->port_buffer_size)) {
      if (config_->trimming) {
        ++totals.trimmed_packets;
        trim_packet(link, packet);
      } else {
        drop_count = &totals.dropped_data_packets;
      }
    }
    if (packet.is_trimmed() && !port.trimmed.try_push(packet, config_->control_buffer_size)) {
      drop_count = &totals.dropped_headers;
    }
    if (drop_count != nullptr) {
      ++*drop_count;
      ++update.packets.dropped;
    }
    totals.peak_queue_size = port.data.size;
    if (!std::exchange(port.is_busy, true)) {
      events_.push({now_, EventKind::kDequeue, link});
    }
  }

  static void trim_packet(const Link& link, WholePacket& packet) {
    packet.member.marks |= PacketMarks::kTrimmed;
    if (link.hop == Hop::kLeafToNic) {
      packet.member.marks |= PacketMarks::kTrimmedAtLastHop;
    }
    packet.wire_size = kHeaderSize;
    packet.payload.clear();
    if (packet.flipped_bit >= 8 * kHeaderSize) {
      packet.flipped_bit = fabric::kNoFlippedBit;
    }
  }

  void dequeue_packet(const Link& link) {
    Port& port = get_port(link);
    WholePacket packet{};
    if (port.control.size != 0) {
      packet = port.control.pop_packet();
    } else if (port.trimmed.size != 0 &&
               (port.data.size == 0 ||
                port.trimmed_size + kHeaderSize <= port.data.packets.front().wire_size)) {
      port.trimmed_size += port.data.size == 0 ? 0 : kHeaderSize;
      packet = port.trimmed.pop_packet();
    } else if (port.data.size != 0) {
      port.trimmed_size = 0;
      packet = port.data.pop_packet();
      const fabric::EcnMarker& ecn = model_.network.ecn;
      if (port.data.size >
          ecn.draw_threshold(ecn.get_multiplier(link.hop, link.plane),
                             fabric::make_order_key(packet.enqueue_time, packet.salt))) {
        packet.member.marks |= PacketMarks::kEcn;
      }
    } else {
      port.is_busy = false;
      return;
    }
    events_.push({now_ + transmit_packet(link, packet, now_), EventKind::kDequeue, link});
  }

  Model model_;
  const FabricConfig* config_;
  const fabric::FaultSchedule* faults_;
  fabric::FaultList all_faults_;
  std::vector<std::unique_ptr<OracleLeaf>> leaves_;
  std::vector<NicState> nic_states_;
  std::map<std::tuple<Hop, std::uint32_t, std::uint32_t, std::uint32_t>, Port> ports_;
  std::priority_queue<Event, std::vector<Event>, decltype(&is_later)> events_;
  Picoseconds now_{0};
  Picoseconds end_time_{0};  // Of the last step's last window.
  std::vector<CounterUpdate> counter_updates_;
  RunSummary summary_;
};

}  // namespace

RunSummary run_oracle(const Scenario& scenario) { return Oracle(scenario).run_steps(); }

}  // namespace spray::engine
