#pragma once

#include "transport/nic_context.hpp"

namespace spray::transport {

// Tells the losses on one core from those of the links that all cores of a spine share, and retires
// that core for a hold time. A core is so small a part of the capacity that data can test it
// again when that time ends, unless a CoreScan has done so.
class CoreHealth {
 public:
  // The two links of a core to the NIC's pod and to `pod`.
  struct Route {
    std::uint32_t pod;
    std::uint32_t spine;
    std::uint32_t core_code;  // See RouteLabelFormat.
  };
  enum class Cause : std::uint8_t {
    kUnknown,  // The first loss through that spine.
    kCore,     // The core has lost a packet before.
    kSpine,    // Another core of the spine has.
  };

  // A packet that was sent at `send_time` has been lost on `route` in `plane`.
  [[nodiscard]] Cause record_loss(const Profile& profile, const Route& route, std::uint32_t plane,
                                  Picoseconds send_time, Picoseconds now);
  // A scan has found the core dead. It is retired for `duration`, but at least for a first hold
  // time.
  void retire_core(const Profile& profile, const Route& route, std::uint32_t plane,
                   Picoseconds duration, Picoseconds now);
  // A port explains the losses in `plane`.
  void forget_losses(std::uint32_t plane);
  // The packet of a record_loss was delivered.
  void cancel_loss(const Route& route, std::uint32_t plane);

  [[nodiscard]] PlaneMask find_retired_planes(const Route& route, Picoseconds now) const;
  // Those in which the core has lately lost a packet.
  [[nodiscard]] PlaneMask find_suspect_planes(const Route& route, Picoseconds now) const;

  [[nodiscard]] std::size_t get_memory_size() const { return entries_.get_memory_size(); }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(entries_);
  }

 private:
  static constexpr std::size_t kMaxEntryCount = 64;

  struct Entry {
    std::uint64_t key;  // From the high bits down: pod, spine, core code and plane.
    Picoseconds hold_end_time{0};
    Picoseconds expiry_time{0};
    std::uint64_t hold_count = 0;
  };

  // Those whose keys differ from `key` only in the lowest `width` bits.
  [[nodiscard]] std::span<const Entry> find_entries(std::uint64_t key, int width) const;

  void insert_entry(const Entry& entry);

  FlatArray<Entry> entries_;  // Sorted by key.
};

}  // namespace spray::transport
