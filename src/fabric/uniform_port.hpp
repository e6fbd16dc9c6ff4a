#pragma once

#include <algorithm>
#include <cstdint>

#include "fabric/leaf_links.hpp"
#include "fabric/port.hpp"

namespace spray::fabric {

// Runs a port without building its queues, in the common case: the link is healthy, every packet is
// full-size data or control, and the data queue stays within `peak_queue_size`, so that nothing is
// trimmed. The queue behind a departure then has n packets or more if the n-th next one has
// arrived. The results equal those of GeneralPort.
//
// Times are OrderKeys relative to the horizon, so a negative time is before it.
template <Hop kHop>
class UniformPort {
 public:
  UniformPort(const LeafLinks& links, std::uint32_t plane, std::uint64_t ecn_multiplier,
              Picoseconds horizon, std::uint64_t peak_queue_size)
      : ecn_(&links.network->ecn),
        targets_(links.stripes.get_targets()),
        horizon_(horizon),
        horizon_key_(make_order_key(horizon, 0)),
        // A NIC takes simultaneous arrivals in plane order.
        departure_offset_(make_order_key(horizon + links.network->get_hop_delay(kHop),
                                         kHop == Hop::kLeafToNic ? plane : 0)),
        ecn_multiplier_(ecn_multiplier),
        data_duration_(links.network->full_packet_duration.count() << kSaltBitCount),
        control_duration_(links.network->header_duration.count() << kSaltBitCount),
        max_control_count_(links.network->config.control_buffer_size / kHeaderSize),
        max_data_count_(static_cast<std::uint32_t>(peak_queue_size) /
                        (links.network->mtu + kHeaderSize)) {}

  // Returns false, with nothing changed, if the port needs a GeneralPort. Otherwise advances
  // `output` past the departures, and leaves the other packets in `arrivals`.
  [[gnu::always_inline]] bool try_run_port(Port& port, PortArrivals& arrivals,
                                           Packet*& output) const {
    const Packet* data = arrivals.full_size.data();
    const Packet* const data_end = data + arrivals.full_size.size();
    const Packet* control = arrivals.other.data();
    const Packet* const control_end = control + arrivals.other.size();
    if (arrivals.other.size() > max_control_count_ || port.trimmed_size != 0) {
      return false;
    }
    // From here on, fewer packets are left than a queue may hold.
    const Packet* const safe_data = data_end - std::min(max_data_count_, arrivals.full_size.size());
    Packet* departure = output;
    std::int64_t idle_time =
        std::max<Picoseconds>(port.idle_time - horizon_, -kMaxQueueingDelay).count() *
        (std::int64_t{1} << kSaltBitCount);
    std::int64_t control_time = std::min<std::int64_t>(get_time(*control), 0);

    while (true) {
      const std::int64_t start_time = std::max(idle_time, get_time(*data));
      if (control_time <= start_time) {
        idle_time = std::max(idle_time, control_time);
        if (idle_time >= 0) {
          break;
        }
        if (!is_plain_control(*control)) {
          return false;
        }
        idle_time += control_duration_;
        store_departure(*control++, idle_time, 0, *departure++);
        control_time = std::min<std::int64_t>(get_time(*control), 0);
        continue;
      }
      if (data < safe_data && get_time(data[max_data_count_]) <= start_time) {
        return false;
      }
      const std::ptrdiff_t marking_distance = std::min<std::ptrdiff_t>(
          ecn_->draw_packet_count(ecn_multiplier_, data->key), data_end - data);
      const bool is_marked = get_time(data[marking_distance]) <= start_time;
      idle_time = start_time + data_duration_;
      store_departure(*data++, idle_time, is_marked ? PacketFlags::kEcn : 0, *departure++);
    }

    if ((data < safe_data && get_time(data[max_data_count_]) < 0) ||
        !std::all_of(control, control_end, is_plain_control)) {
      return false;
    }
    port.idle_time = horizon_ + Picoseconds{idle_time >> kSaltBitCount};
    output = departure;
    arrivals = {.full_size = {data, data_end}, .other = {control, control_end}};
    return true;
  }

 private:
  static bool is_plain_control(const Packet& packet) {
    return (packet.flags & (PacketFlags::kControl | PacketFlags::kTraced)) == PacketFlags::kControl;
  }

  [[nodiscard]] std::int64_t get_time(const Packet& packet) const {
    return static_cast<std::int64_t>((packet.key - horizon_key_) & ~kSaltMask);
  }

  void store_departure(const Packet& packet, std::int64_t end_time, std::uint8_t marks,
                       Packet& departure) const {
    const OrderKey salt = kHop == Hop::kLeafToNic ? 0 : packet.key & kSaltMask;
    const std::uint32_t stripe = packet.stripe;
    const auto flags = static_cast<std::uint8_t>(packet.flags | marks);
    prefetch_ahead(&departure);
    departure = packet;
    departure.key = end_time + departure_offset_ + salt;
    departure.flags = flags;
    if constexpr (kHop == Hop::kSpineToLeaf) {
      departure.port = static_cast<std::uint16_t>(targets_[stripe]);
    }
  }

  const EcnMarker* ecn_;
  const std::uint32_t* targets_;  // Valid until a stripe is added.
  Picoseconds horizon_;
  OrderKey horizon_key_;
  OrderKey departure_offset_;
  std::uint64_t ecn_multiplier_;
  std::int64_t data_duration_;
  std::int64_t control_duration_;
  std::size_t max_control_count_;
  std::size_t max_data_count_;
};

}  // namespace spray::fabric
