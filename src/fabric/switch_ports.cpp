#include "fabric/switch_ports.hpp"

#include <fmt/format.h>

#include <limits>
#include <utility>

#include "base/error.hpp"

namespace spray::fabric {
namespace {

// Half the range of an OrderKey, which leaves room for the slowest transmission and the window.
constexpr std::chrono::seconds kMaxQueueingDelay{70};

// The arrivals of one port: the data class with the trimmed headers, and the control class.
struct PortArrivals {
  std::uint32_t port;
  std::span<const Packet> data;
  std::span<const Packet> control;
};

// A FIFO over a reused buffer.
class PacketQueue {
 public:
  explicit PacketQueue(Buffer<Packet>& storage) : storage_(&storage) { storage.clear(); }

  [[nodiscard]] bool empty() const { return head_ == storage_->size(); }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::span<const Packet> get_packets() const {
    return {storage_->begin() + head_, storage_->end()};
  }

  // Returns false if the packet does not fit in `limit` bytes.
  bool try_push(const Packet& packet, std::uint32_t wire_size, std::uint32_t limit) {
    if (byte_count_ + wire_size > limit) {
      return false;
    }
    byte_count_ += wire_size;
    storage_->push_back(packet);
    return true;
  }

  Packet pop_packet(std::uint32_t wire_size) {
    byte_count_ -= wire_size;
    return (*storage_)[head_++];
  }

 private:
  Buffer<Packet>* storage_;
  std::size_t head_ = 0;
  std::uint64_t byte_count_ = 0;
};

}  // namespace

// The common case without queues: a healthy port whose data packets all have the full size, and
// whose queue stays within the group's peak so far, so that nothing is trimmed. The queue behind a
// departure then exceeds n packets if the n-th next packet has arrived. Times are OrderKeys
// relative to the horizon, so a negative time is before it.
class SwitchPorts::UniformRun {
 public:
  UniformRun(const SwitchPorts& group, Picoseconds horizon, const LeafLinks& links)
      : network_(links.network),
        targets_(group.hop_ == Hop::kSpineToLeaf ? links.stripes.get_targets() : nullptr),
        horizon_(horizon),
        horizon_key_(make_order_key(horizon, 0)),
        departure_offset_(make_order_key(horizon + network_->get_hop_delay(group.hop_),
                                         group.hop_ == Hop::kLeafToNic ? group.plane_ : 0)),
        salt_mask_(group.hop_ == Hop::kLeafToNic ? 0 : kSaltMask),
        ecn_multiplier_(group.ecn_multiplier_),
        data_duration_(network_->full_packet_duration.count() << kSaltBitCount),
        control_duration_(network_->header_duration.count() << kSaltBitCount),
        max_control_count_(network_->config.control_buffer_size / kHeaderSize),
        max_data_count_(group.counters_.peak_queue_size / (network_->mtu + kHeaderSize)) {}

  // Returns false, with nothing changed, if the port needs a GeneralRun. Otherwise leaves the
  // waiting packets in `arrivals`. `output` must have room for all of them.
  bool try_run_port(Port& port, PortArrivals& arrivals, Buffer<Packet>& output) const {
    if (arrivals.control.size() > max_control_count_ || port.trimmed_size != 0) {
      return false;
    }
    const Packet* const data = arrivals.data.data();
    const std::size_t data_count = arrivals.data.size();
    const Packet* control = arrivals.control.data();
    const Packet* const control_end = control + arrivals.control.size();
    Packet* departure = output.end();
    std::int64_t idle_time =
        std::max<Picoseconds>(port.idle_time - horizon_, -kMaxQueueingDelay).count() *
        (std::int64_t{1} << kSaltBitCount);
    std::int64_t control_time = control != control_end ? get_time(*control) : 0;
    unsigned irregular_flags = 0;

    // Sends the control packets that have arrived when the port could start a packet at `time`.
    const auto send_control_packets = [&](std::int64_t time) {
      while (control_time <= std::max(idle_time, time) && std::max(idle_time, control_time) < 0) {
        idle_time = std::max(idle_time, control_time) + control_duration_;
        irregular_flags |= control->flags & PacketFlags::kTraced;
        *departure++ = make_departure(*control++, idle_time, 0);
        control_time = control != control_end ? get_time(*control) : 0;
      }
    };

    std::size_t index = 0;
    for (; index < data_count; ++index) {
      const Packet& packet = data[index];
      const std::int64_t arrival_time = get_time(packet);
      std::int64_t start_time = std::max(idle_time, arrival_time);
      if (control_time <= start_time) {
        send_control_packets(arrival_time);
        start_time = std::max(idle_time, arrival_time);
        if (start_time >= 0) {
          break;
        }
      }
      if (index + max_data_count_ < data_count &&
          get_time(data[index + max_data_count_]) <= start_time) {
        return false;
      }
      const std::size_t marking_index =
          index + network_->ecn.draw_packet_count(ecn_multiplier_, packet.key);
      const unsigned has_arrived =
          get_time(data[std::min(marking_index, data_count - 1)]) <= start_time ? 1 : 0;
      const unsigned is_marked = has_arrived & (marking_index < data_count ? 1 : 0);
      irregular_flags |= get_irregular_flags(packet);
      idle_time = start_time + data_duration_;
      *departure++ = make_departure(packet, idle_time, is_marked * PacketFlags::kEcn);
    }
    send_control_packets(0);
    const std::span<const Packet> waiting_data = arrivals.data.subspan(index);
    for (const Packet& packet : waiting_data) {
      irregular_flags |= get_irregular_flags(packet);
    }
    if (irregular_flags != 0 || waiting_data.size() > max_data_count_) {
      return false;
    }
    port.idle_time = horizon_ + Picoseconds{idle_time >> kSaltBitCount};
    output.set_end(departure);
    arrivals.data = waiting_data;
    arrivals.control = {control, control_end};
    return true;
  }

 private:
  static unsigned get_irregular_flags(const Packet& packet) {
    return (packet.flags & (PacketFlags::kFullSize | PacketFlags::kTraced)) ^
           PacketFlags::kFullSize;
  }

  [[nodiscard]] std::int64_t get_time(const Packet& packet) const {
    return static_cast<std::int64_t>((packet.key - horizon_key_) & ~kSaltMask);
  }

  [[nodiscard]] Packet make_departure(Packet packet, std::int64_t end_time, unsigned marks) const {
    packet.key = end_time + departure_offset_ + (packet.key & salt_mask_);
    packet.flags = static_cast<std::uint8_t>(packet.flags | marks);
    if (targets_ != nullptr) {
      packet.port = static_cast<std::uint16_t>(targets_[packet.stripe]);
    }
    return packet;
  }

  const Network* network_;
  const std::uint32_t* targets_;  // Null unless the departures need their downlink.
  Picoseconds horizon_;
  OrderKey horizon_key_;
  OrderKey departure_offset_;
  OrderKey salt_mask_;
  std::uint64_t ecn_multiplier_;
  std::int64_t data_duration_;
  std::int64_t control_duration_;
  std::size_t max_control_count_;
  std::size_t max_data_count_;
};

// The whole model of one port: three finite classes, trimming, faults and tracing.
class SwitchPorts::GeneralRun {
 public:
  GeneralRun(SwitchPorts& group, std::uint32_t port_index, Picoseconds horizon, LeafLinks& links,
             PortWorkspace& workspace)
      : group_(&group),
        port_(&group.ports_[port_index]),
        links_(&links),
        config_(&links.network->config),
        link_(links.get_link(group.hop_, group.plane_, port_index)),
        faults_(workspace.link_faults),
        horizon_(horizon),
        data_(workspace.data_queue),
        trimmed_(workspace.trimmed_queue),
        control_(workspace.control_queue) {}

  // Appends the waiting packets to the group's held packets.
  void run_port(PortArrivals arrivals, Buffer<Packet>& output) {
    while (!is_empty() || !arrivals.data.empty() || !arrivals.control.empty()) {
      if (is_empty()) {
        port_->idle_time = std::max(port_->idle_time, std::min(get_first_time(arrivals.data),
                                                               get_first_time(arrivals.control)));
      }
      for (; get_first_time(arrivals.control) <= port_->idle_time;
           arrivals.control = arrivals.control.subspan(1)) {
        enqueue_header(arrivals.control.front(), control_,
                       group_->counters_.dropped_control_packets);
      }
      for (; get_first_time(arrivals.data) <= port_->idle_time;
           arrivals.data = arrivals.data.subspan(1)) {
        enqueue_data(arrivals.data.front());
      }
      if (port_->idle_time >= horizon_) {
        break;
      }
      if (!is_empty()) {
        send_packet(dequeue_packet(), output);
      }
    }
    hold_waiting_packets();
  }

 private:
  [[nodiscard]] bool is_empty() const {
    return data_.empty() && trimmed_.empty() && control_.empty();
  }

  [[nodiscard]] Picoseconds get_time(const Packet& packet) const {
    return get_key_time(packet.key, horizon_);
  }

  [[nodiscard]] Picoseconds get_first_time(std::span<const Packet> packets) const {
    return packets.empty() ? kNever : get_time(packets.front());
  }

  void enqueue_header(const Packet& packet, PacketQueue& queue, std::uint64_t& drop_count) {
    if (!queue.try_push(packet, kHeaderSize, config_->control_buffer_size)) {
      ++drop_count;
      links_->drop_packet(packet, link_, get_time(packet));
    }
  }

  void enqueue_data(Packet packet) {
    PortCounters& counters = group_->counters_;
    if ((packet.flags & PacketFlags::kTrimmed) == 0) {
      if (data_.try_push(packet, links_->get_wire_size(packet), config_->port_buffer_size)) {
        counters.peak_queue_size = std::max(counters.peak_queue_size, data_.get_byte_count());
        return;
      }
      if (!config_->trimming) {
        ++counters.dropped_data_packets;
        links_->drop_packet(packet, link_, get_time(packet));
        return;
      }
      ++counters.trimmed_packets;
      links_->trim_packet(packet, link_, get_time(packet));
    }
    enqueue_header(packet, trimmed_, counters.dropped_headers);
  }

  Packet dequeue_packet() {
    if (!control_.empty()) {
      return control_.pop_packet(kHeaderSize);
    }
    if (data_.empty()) {
      return trimmed_.pop_packet(kHeaderSize);
    }
    const std::uint32_t data_size = links_->get_wire_size(data_.get_packets().front());
    if (!trimmed_.empty() && port_->trimmed_size + kHeaderSize <= data_size) {
      port_->trimmed_size += kHeaderSize;
      return trimmed_.pop_packet(kHeaderSize);
    }
    port_->trimmed_size = 0;
    Packet packet = data_.pop_packet(data_size);
    const bool is_marked = data_.get_byte_count() >
                           links_->network->ecn.draw_threshold(group_->ecn_multiplier_, packet.key);
    packet.flags |= is_marked ? PacketFlags::kEcn : std::uint8_t{0};
    return packet;
  }

  void send_packet(const Packet& packet, Buffer<Packet>& output) {
    if (faults_.empty() && (packet.flags & PacketFlags::kTraced) == 0) {
      port_->idle_time +=
          config_->link_rate.compute_serialization_delay(links_->get_wire_size(packet));
      route_packet({packet, port_->idle_time + links_->network->get_hop_delay(link_.hop)}, output);
      return;
    }
    LeafLinks::Result result =
        links_->transmit_packet(packet, link_, faults_, get_time(packet), port_->idle_time);
    port_->idle_time = result.end_time;
    for (const LeafLinks::Arrival& arrival : result.get_arrivals()) {
      route_packet(arrival, output);
    }
  }

  void route_packet(LeafLinks::Arrival arrival, Buffer<Packet>& output) {
    Packet& packet = arrival.packet;
    if (link_.hop == Hop::kSpineToLeaf) {
      packet.port = static_cast<std::uint16_t>(links_->stripes.get_targets()[packet.stripe]);
    } else if (link_.hop == Hop::kLeafToNic) {
      packet.key = packet.plane;  // A NIC takes simultaneous arrivals in plane order.
    }
    links_->forward_packet(arrival, static_cast<Stage>(link_.hop), output);
  }

  void hold_waiting_packets() {
    const std::span<const Packet> data = data_.get_packets();
    const std::span<const Packet> trimmed = trimmed_.get_packets();
    if (std::min(get_first_time(data), get_first_time(trimmed)) < horizon_ - kMaxQueueingDelay) {
      throw RunError(
          fmt::format("a packet has waited over {} s in a queue of leaf {} in plane {}; reduce "
                      "fabric.port_buffer or raise the link's rate",
                      kMaxQueueingDelay.count(), link_.leaf, link_.plane));
    }
    Buffer<Packet>& held = group_->held_;
    held.set_end(std::ranges::merge(data, trimmed, held.reserve_tail(data.size() + trimmed.size()),
                                    is_key_lower, &Packet::key, &Packet::key)
                     .out);
    held.append(control_.get_packets());
  }

  SwitchPorts* group_;
  Port* port_;
  LeafLinks* links_;
  const FabricConfig* config_;
  Link link_;
  FaultSpan faults_;
  Picoseconds horizon_;
  PacketQueue data_;
  PacketQueue trimmed_;
  PacketQueue control_;
};

SwitchPorts::SwitchPorts(const Network& network, Hop hop, std::uint32_t plane)
    : hop_(hop),
      plane_(plane),
      ecn_multiplier_(network.ecn.get_multiplier(hop, plane)),
      ports_(is_nic_hop(hop) ? network.config.nics_per_leaf : network.config.spine_count) {}

void SwitchPorts::run_ports(Picoseconds horizon, Picoseconds period, Buffer<Packet>& arrivals,
                            Buffer<Packet>& output, LeafLinks& links, PortWorkspace& workspace) {
  const LaneLayout layout{.lane_count = 2 * static_cast<std::uint32_t>(ports_.size()),
                          .port_stride = 2,
                          .plane_stride = 0,
                          .control_offset = 1};
  const std::span<const Lane> lanes =
      workspace.sorter.sort_packets(held_, arrivals, layout, horizon, period, links.stripes);
  Picoseconds next_event_time = find_first_arrival(held_, horizon);
  links.select_plane_faults(hop_, plane_, workspace.plane_faults);
  workspace.link_faults.clear();

  UniformRun uniform_run(*this, horizon, links);
  for (auto lane = lanes.begin(); lane != lanes.end();) {
    PortArrivals port_arrivals{.port = lane->index / 2, .data = {}, .control = {}};
    if (lane->index % 2 == 0) {
      port_arrivals.data = {lane->packets, lane->count};
      ++lane;
    }
    if (lane != lanes.end() && lane->index == 2 * port_arrivals.port + 1) {
      port_arrivals.control = {lane->packets, lane->count};
      ++lane;
    }
    if (!workspace.plane_faults.empty()) {
      links.select_link_faults(workspace.plane_faults,
                               links.get_link(hop_, plane_, port_arrivals.port),
                               workspace.link_faults);
    }
    Port& port = ports_[port_arrivals.port];
    const std::size_t held_count = held_.size();
    output.reserve_tail(port_arrivals.data.size() + port_arrivals.control.size());
    if (workspace.link_faults.empty() && uniform_run.try_run_port(port, port_arrivals, output)) {
      held_.append(port_arrivals.data);
      held_.append(port_arrivals.control);
    } else {
      GeneralRun(*this, port_arrivals.port, horizon, links, workspace)
          .run_port(port_arrivals, output);
      uniform_run = UniformRun(*this, horizon, links);
    }
    next_event_time =
        std::min(next_event_time, held_.size() != held_count ? port.idle_time : kNever);
  }
  next_event_time_ = next_event_time;
}

void SwitchPorts::hold_packets(Buffer<Packet>& arrivals) {
  if (!arrivals.empty()) {
    held_.append(arrivals);
    arrivals.clear();
    next_event_time_ = Picoseconds{0};
  }
}

PortCounters SwitchPorts::take_counters() {
  return std::exchange(counters_, {.peak_queue_size = counters_.peak_queue_size});
}

Picoseconds find_first_arrival(std::span<const Packet> packets, Picoseconds reference_time) {
  const OrderKey reference_key = make_order_key(reference_time, 0);
  std::int64_t offset = std::numeric_limits<std::int64_t>::max();
  for (const Packet& packet : packets) {
    offset = std::min(offset, static_cast<std::int64_t>(packet.key - reference_key));
  }
  return packets.empty() ? kNever : reference_time + Picoseconds{offset >> kSaltBitCount};
}

}  // namespace spray::fabric
