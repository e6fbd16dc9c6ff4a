#pragma once

#include <algorithm>
#include <cstdint>

#include "sim/fabric/network.hpp"
#include "sim/fabric/port.hpp"

namespace spray::fabric {

// Runs a port without building its queues, in the common case: the link is healthy, every packet is
// full-size data or control, and the data queue stays within its peak so far, so that nothing is
// trimmed. The queue behind a departure then has n packets or more if the n-th next one has
// arrived. The results equal those of GeneralPort.
//
// Times are OrderKeys relative to the horizon, so a negative time is before it.
class UniformPort {
 public:
  struct Parameters {
    Hop hop;
    std::uint32_t plane;
    std::uint64_t ecn_multiplier;
    Picoseconds horizon;
  };

  UniformPort(const Network& network, const Parameters& parameters)
      : ecn_(&network.ecn),
        horizon_(parameters.horizon),
        horizon_key_(make_order_key(horizon_, 0)),
        min_departure_offset_(make_order_key(
            horizon_ + network.get_hop_delay(parameters.hop),
            parameters.hop == Hop::kLeafToNic ? get_plane_salt(parameters.plane) : 0)),
        departure_offset_(min_departure_offset_),
        kept_salt_mask_(parameters.hop == Hop::kLeafToNic ? network.hardware.get_nic_salt_mask()
                                                          : kSaltMask),
        ecn_multiplier_(parameters.ecn_multiplier),
        data_duration_(network.get_timing(parameters.hop).full_packet_duration.count()
                       << kSaltBitCount),
        control_duration_(network.get_timing(parameters.hop).header_duration.count()
                          << kSaltBitCount),
        max_control_count_(network.config.control_buffer_size / kHeaderSize),
        full_wire_size_(network.mtu + kHeaderSize) {}

  void set_peak_queue_size(std::uint64_t size) {
    max_data_count_ = static_cast<std::uint32_t>(size) / full_wire_size_;
  }

  // Of the port that runs next.
  void set_cable_delay(Picoseconds delay) {
    departure_offset_ = min_departure_offset_ + make_order_key(delay, 0);
  }

  // Returns false, with nothing changed, if the port needs a GeneralPort. Otherwise advances
  // `output` past the departures, whose `port` is unchanged, and leaves the other packets in
  // `arrivals`.
  [[gnu::always_inline]] bool try_run_port(Port& port, PortArrivals& arrivals,
                                           Packet*& output) const {
    if (arrivals.other.size() > max_control_count_ || port.trimmed_size != 0) {
      return false;
    }
    // Only a lane that is longer than the peak can exceed it.
    return arrivals.full_size.size() > max_data_count_
               ? try_send_packets<true>(port, arrivals, output)
               : try_send_packets<false>(port, arrivals, output);
  }

  // From the horizon to when `port` can next send one of `arrivals`; about 70 s if it has none.
  [[nodiscard]] Picoseconds get_next_delay(const Port& port, const PortArrivals& arrivals) const {
    const auto first_time =
        std::min(static_cast<std::int64_t>(arrivals.full_size.data()->key - horizon_key_),
                 static_cast<std::int64_t>(arrivals.other.data()->key - horizon_key_));
    return std::max(Picoseconds{first_time >> kSaltBitCount}, port.idle_time - horizon_);
  }

 private:
  static bool is_plain_control(const Packet& packet) {
    return (packet.flags & (PacketFlags::kControl | PacketFlags::kTraced)) == PacketFlags::kControl;
  }

  [[nodiscard]] std::int64_t get_time(const Packet& packet) const {
    return static_cast<std::int64_t>((packet.key - horizon_key_) & ~kSaltMask);
  }

  // Whether a packet from `control` on has arrived that is not plain control.
  [[nodiscard]] bool has_irregular_arrival(const Packet* control) const {
    for (; get_time(*control) < 0; ++control) {
      if (!is_plain_control(*control)) {
        return true;
      }
    }
    return false;
  }

  template <bool kChecksPeak>
  [[gnu::always_inline]] bool try_send_packets(Port& port, PortArrivals& arrivals,
                                               Packet*& output) const {
    const Packet* data = arrivals.full_size.data();
    const Packet* const data_end = data + arrivals.full_size.size();
    const Packet* control = arrivals.other.data();
    const auto exceeds_peak = [&](std::int64_t time) {
      return kChecksPeak && get_time(*std::min(data + max_data_count_, data_end)) <= time;
    };
    Packet* departure = output;
    std::int64_t idle_time =
        std::max<Picoseconds>(port.idle_time - horizon_, -kMaxQueueingDelay).count() *
        (std::int64_t{1} << kSaltBitCount);
    while (true) {
      const std::int64_t control_time = std::min<std::int64_t>(get_time(*control), 0);
      for (std::int64_t start_time = std::max(idle_time, get_time(*data));
           start_time < control_time; start_time = std::max(idle_time, get_time(*data))) {
        idle_time = start_time;
        if (exceeds_peak(idle_time)) [[unlikely]] {
          return false;
        }
        send_data_packet(data++, data_end, idle_time, *departure++);
      }
      idle_time = std::max(idle_time, control_time);
      if (idle_time >= 0) {
        break;
      }
      if (!is_plain_control(*control)) [[unlikely]] {
        return false;
      }
      idle_time += control_duration_;
      store_departure(*control++, idle_time, 0, *departure++);
    }

    if (exceeds_peak(-1) || has_irregular_arrival(control)) [[unlikely]] {
      return false;
    }
    port.idle_time = horizon_ + Picoseconds{idle_time >> kSaltBitCount};
    output = departure;
    arrivals = {.full_size = {data, data_end},
                .other = {control, std::to_address(arrivals.other.end())}};
    return true;
  }

  // Sends `*data` at `time`, which it advances.
  [[gnu::always_inline]] void send_data_packet(const Packet* data, const Packet* data_end,
                                               std::int64_t& time, Packet& departure) const {
    const Packet* const marker =
        std::min(data + ecn_->draw_packet_count(ecn_multiplier_, data->key), data_end);
    // Negative if `*marker` has arrived by `time`.
    const OrderKey lead = marker->key - (horizon_key_ + kSaltMask + 1) - time;
    time += data_duration_;
    store_departure(*data, time, lead >> 63, departure);
  }

  // `marks` is 0 or PacketFlags::kEcn.
  [[gnu::always_inline]] void store_departure(const Packet& packet, std::int64_t end_time,
                                              std::uint64_t marks, Packet& departure) const {
    static_assert(PacketFlags::kEcn == 1);
    const auto [key, fields] = std::bit_cast<PacketWords>(packet);
    store_words({end_time + departure_offset_ + (key & kept_salt_mask_),
                 fields | marks << get_field_shift(offsetof(Packet, flags))},
                departure);
  }

  const EcnMarker* ecn_;
  Picoseconds horizon_;
  OrderKey horizon_key_;
  OrderKey min_departure_offset_;
  OrderKey departure_offset_;
  OrderKey kept_salt_mask_;
  std::uint64_t ecn_multiplier_;
  std::int64_t data_duration_;
  std::int64_t control_duration_;
  std::size_t max_control_count_;
  std::uint32_t full_wire_size_;
  std::size_t max_data_count_ = 0;
};

}  // namespace spray::fabric
