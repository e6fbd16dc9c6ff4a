#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "base/hash.hpp"
#include "scenario/hardware_config.hpp"
#include "sim/fabric/link.hpp"
#include "sim/fabric/packet.hpp"

namespace spray::fabric {

// What the cables between one leaf switch and its NICs, or its spines, add to the link delay.
class CableDelays {
 public:
  CableDelays(std::uint64_t seed, Picoseconds spread) : seed_(seed), spread_(spread) {}

  [[nodiscard]] bool is_zero() const { return spread_ == Picoseconds{0}; }

  // `port` is the downlink, the spine index or the core port.
  [[nodiscard]] Picoseconds draw_delay(std::uint32_t port) const {
    return DurationRange{.max = spread_}.draw_duration(mix_bits(seed_ + port));
  }

 private:
  std::uint64_t seed_;
  Picoseconds spread_;
};

// Between a NIC's ports and its transport. A packet leaves after its stripe's latency, and not
// before the packet that arrived ahead of it.
class ReceivePipeline {
 public:
  // The latency is a function of this many low bits of the stripe's salt, so that it is known
  // without reading the header. The plane takes the other bits of the order key.
  static constexpr int kDrawBitCount = kSaltBitCount - std::bit_width(kMaxPlaneCount - 1);
  static constexpr OrderKey kDrawMask = (OrderKey{1} << kDrawBitCount) - 1;

  ReceivePipeline(std::uint64_t seed, DurationRange latency) : seed_(seed), latency_(latency) {}

  // `key` is the stripe's salt, or the key of a member at the NIC.
  [[nodiscard]] Picoseconds draw_latency(OrderKey key) const {
    const auto level = static_cast<std::int64_t>((key ^ seed_) & kDrawMask);
    return latency_.min +
           Picoseconds{level * (latency_.max - latency_.min).count() >> kDrawBitCount};
  }

  // When `packet` leaves if no packet is ahead of it. `reference_time` is as in get_key_time.
  [[nodiscard]] Picoseconds get_ready_time(const Packet& packet, Picoseconds reference_time) const {
    return get_key_time(packet.key, reference_time) + draw_latency(packet.key);
  }

  // Takes the NIC's undelivered `packets` in order of arrival. Returns how many leave before `end`,
  // and gives their keys those times. The next one is ready at `end` or later, so no earlier packet
  // can delay it and the pipeline needs no state.
  [[nodiscard]] std::size_t release_packets(std::span<Packet> packets, Picoseconds end) const {
    if (latency_.is_zero()) {
      const auto is_due = [end](const Packet& packet) {
        return get_key_time(packet.key, end) < end;
      };
      return static_cast<std::size_t>(packets.rend() -
                                      std::find_if(packets.rbegin(), packets.rend(), is_due));
    }
    Picoseconds time = Picoseconds::min();
    std::size_t count = 0;
    for (; count < packets.size(); ++count) {
      time = select_max_time(time, get_ready_time(packets[count], end));
      if (time >= end) {
        break;
      }
      packets[count].key = make_order_key(time, 0);
    }
    return count;
  }

 private:
  std::uint64_t seed_;
  DurationRange latency_;
};

// The delays that the [hardware] table adds to a packet's path. Each is a function of the seed and
// of what it is drawn for, so none is stored in a checkpoint or sent between workers.
class HardwareDelays {
 public:
  HardwareDelays(const HardwareConfig& config, std::uint64_t seed)
      : config_(config),
        cable_seed_(hash_values(seed, 0x6361626c65)),
        fetch_seed_(hash_values(seed, 0x6665746368)),
        receive_seed_(hash_values(seed, 0x72656376)) {}

  [[nodiscard]] const HardwareConfig& get_config() const { return config_; }

  [[nodiscard]] Picoseconds get_cable_spread(Hop hop) const {
    return is_nic_hop(hop) ? config_.nic_link_delay_spread : config_.fabric_link_delay_spread;
  }

  // The two directions of a link share a cable.
  [[nodiscard]] CableDelays get_cables(Hop hop, std::uint32_t plane, std::uint32_t leaf) const {
    return {hash_values(cable_seed_, is_core_hop(hop) ? 2 : int{is_nic_hop(hop)}, plane, leaf),
            get_cable_spread(hop)};
  }

  // Of the data stripe with `header`, which the transport emits at `time`.
  [[nodiscard]] Picoseconds draw_fetch_latency(const transport::PacketHeader& header,
                                               Picoseconds time) const {
    return config_.nic_latency.draw_duration(hash_values(
        fetch_seed_ + time.count(), std::uint64_t{header.source} << 32 | header.sequence));
  }

  [[nodiscard]] ReceivePipeline get_receive_pipeline(std::uint32_t leaf,
                                                     std::uint32_t nic_index) const {
    return {mix_bits(receive_seed_ + (std::uint64_t{leaf} << 32 | nic_index)), config_.nic_latency};
  }

  // The salt bits that a packet keeps on its way to a NIC, below those of get_plane_salt.
  [[nodiscard]] OrderKey get_nic_salt_mask() const {
    return config_.nic_latency.is_zero() ? 0 : ReceivePipeline::kDrawMask;
  }

 private:
  HardwareConfig config_;
  std::uint64_t cable_seed_;
  std::uint64_t fetch_seed_;
  std::uint64_t receive_seed_;
};

// A NIC takes simultaneous arrivals in plane order.
constexpr OrderKey get_plane_salt(std::uint32_t plane) {
  return OrderKey{plane} << ReceivePipeline::kDrawBitCount;
}

}  // namespace spray::fabric
