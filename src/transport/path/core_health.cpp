#include "transport/path/core_health.hpp"

namespace spray::transport {
namespace {

constexpr int kFieldWidth = 8;  // Of a key's plane, and of its core code.

std::uint64_t make_core_key(const CoreHealth::Route& route, std::uint32_t plane) {
  return std::uint64_t{route.pod} << 32 | route.spine << 2 * kFieldWidth |
         route.core_code << kFieldWidth | plane;
}

std::uint32_t get_key_plane(std::uint64_t key) { return static_cast<std::uint8_t>(key); }

// As for other components: a loss costs about a round trip, and so does doing without one of n
// routes for n round trips.
Picoseconds compute_core_hold_time(const Profile& profile, std::uint64_t earlier_hold_count) {
  constexpr std::uint64_t kMaxFirstRoundTripCount = 256;
  constexpr std::uint64_t kMaxRoundTripCount = 4096;
  const std::uint64_t route_count = std::uint64_t{profile.port_count} * profile.label_count *
                                    profile.label_format.get_core_count();
  return profile.round_trip * static_cast<std::int64_t>(std::min(
                                  std::min(route_count, kMaxFirstRoundTripCount)
                                      << 2 * std::min<std::uint64_t>(earlier_hold_count, 8),
                                  kMaxRoundTripCount));
}

}  // namespace

std::span<const CoreHealth::Entry> CoreHealth::find_entries(std::uint64_t key, int width) const {
  return std::ranges::equal_range(entries_, key >> width, {},
                                  [&](const Entry& entry) { return entry.key >> width; });
}

CoreHealth::Cause CoreHealth::record_loss(const Profile& profile, const Route& route,
                                          std::uint32_t plane, Picoseconds send_time,
                                          Picoseconds now) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.expiry_time <= now; });
  const std::uint64_t key = make_core_key(route, plane);
  std::uint32_t retired_count = 0;
  const Entry* suspect = nullptr;
  for (const Entry& other : find_entries(key, 2 * kFieldWidth)) {
    if (other.key != key && get_key_plane(other.key) == plane) {
      retired_count += other.hold_end_time > now ? 1 : 0;
      suspect = other.hold_count == 0 ? &other : suspect;
    }
  }
  const auto entry = std::ranges::lower_bound(entries_, key, {}, &Entry::key);
  const bool is_repeated = entry != entries_.end() && entry->key == key;
  // The spine's last core is retired with the spine.
  if (retired_count + 1 >= profile.label_format.get_core_count()) {
    return Cause::kSpine;
  }
  if (is_repeated) {
    if (send_time >= entry->hold_end_time) {
      entry->hold_end_time = now + compute_core_hold_time(profile, entry->hold_count++);
      entry->expiry_time =
          entry->hold_end_time + compute_core_hold_time(profile, entry->hold_count);
    }
    return Cause::kCore;
  }
  const Cause cause = suspect != nullptr ? Cause::kSpine : Cause::kUnknown;
  insert_entry({.key = key, .expiry_time = now + compute_core_hold_time(profile, 0)});
  return cause;
}

void CoreHealth::retire_core(const Profile& profile, const Route& route, std::uint32_t plane,
                             Picoseconds duration, Picoseconds now) {
  const std::uint64_t key = make_core_key(route, plane);
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.expiry_time <= now || entry.key == key; });
  // The step follows the scan within this time, unless it is irregular. No notice reports a repair,
  // so data tests the core again after a first hold time, as it would after its own losses.
  constexpr std::int64_t kMaxLeadRoundTripCount = 64;
  const Picoseconds hold_time = compute_core_hold_time(profile, 0);
  const Picoseconds end_time =
      now +
      std::clamp(duration, hold_time, hold_time + kMaxLeadRoundTripCount * profile.round_trip);
  // With a `hold_count` of 2, neither a dead port nor a late packet cancels it.
  insert_entry({.key = key, .hold_end_time = end_time, .expiry_time = end_time, .hold_count = 2});
}

void CoreHealth::insert_entry(const Entry& entry) {
  entries_.insert(std::ranges::lower_bound(entries_, entry.key, {}, &Entry::key), entry);
  if (entries_.size() > kMaxEntryCount) {
    entries_.erase(std::ranges::min_element(entries_, {}, &Entry::expiry_time));
  }
}

void CoreHealth::forget_losses(std::uint32_t plane) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return get_key_plane(entry.key) == plane && entry.hold_count <= 1;
  });
}

void CoreHealth::cancel_loss(const Route& route, std::uint32_t plane) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return entry.key == make_core_key(route, plane) && entry.hold_count <= 1;
  });
}

PlaneMask CoreHealth::find_retired_planes(const Route& route, Picoseconds now) const {
  PlaneMask planes = 0;
  for (const Entry& entry : find_entries(make_core_key(route, 0), kFieldWidth)) {
    planes |= entry.hold_end_time > now ? PlaneMask{1} << get_key_plane(entry.key) : 0;
  }
  return planes;
}

PlaneMask CoreHealth::find_suspect_planes(const Route& route, Picoseconds now) const {
  PlaneMask planes = 0;
  for (const Entry& entry : find_entries(make_core_key(route, 0), kFieldWidth)) {
    // An entry of retire_core has lost no packet, and has no effect after its hold time.
    if (entry.expiry_time > now && entry.expiry_time != entry.hold_end_time) {
      planes |= PlaneMask{1} << get_key_plane(entry.key);
    }
  }
  return planes;
}

}  // namespace spray::transport
