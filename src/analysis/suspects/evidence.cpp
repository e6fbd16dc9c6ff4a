#include "analysis/suspects/evidence.hpp"

#include <algorithm>
#include <bit>

#include "base/hash.hpp"

namespace spray::suspects {
namespace {

void erase_unselected_stripes(PacketLog& log) {
  const auto is_unselected = [&](const auto& entry) {
    return PacketLog::get_hash(entry.key) >= log.threshold;
  };
  std::erase_if(log.departures, is_unselected);
  std::erase_if(log.receipts, is_unselected);
  log.departures.shrink_to_fit();
  log.receipts.shrink_to_fit();
}

// Scans only `others`, so that the cost of a step's merge does not grow with the run's log.
template <typename Entry>
void append_selected_entries(std::vector<Entry>& entries, const std::vector<Entry>& others,
                             std::uint64_t threshold) {
  const auto old_size = std::ssize(entries);
  append_entries<Entry>(entries, others);
  entries.erase(std::remove_if(entries.begin() + old_size, entries.end(),
                               [&](const Entry& entry) {
                                 return PacketLog::get_hash(entry.key) >= threshold;
                               }),
                entries.end());
}

}  // namespace

std::uint64_t PacketLog::compute_key(const transport::PacketHeader& header, std::uint64_t hash) {
  std::uint64_t digest =
      hash_values(std::uint64_t{header.destination} << 32 | header.source,
                  std::uint64_t{header.incarnation} << 32 | header.sequence,
                  std::uint64_t{header.plane_mask} << 32 | std::uint32_t{header.label} << 16 |
                      static_cast<std::uint32_t>(header.kind) << 8 | header.flags);
  digest = transport::is_data_class(header)
               ? hash_values(digest, header.data.stripe_id)
               : hash_values(digest, header.words[0] + mix_bits(header.words[1]));
  return hash << kHashShift | digest >> (64 - kHashShift);
}

void PacketLog::limit_size() {
  while (departures.size() * sizeof(Departure) + receipts.size() * sizeof(Receipt) > max_size) {
    threshold /= 2;
    erase_unselected_stripes(*this);
  }
}

void PacketLog::merge(const PacketLog& other) {
  if (other.threshold < threshold) {
    threshold = other.threshold;
    erase_unselected_stripes(*this);
  }
  append_selected_entries(departures, other.departures, threshold);
  append_selected_entries(receipts, other.receipts, threshold);
  max_size = std::min(max_size, other.max_size);
  limit_size();
}

int get_congestion_epoch_shift(const FabricConfig& fabric) {
  const Picoseconds duration =
      fabric.get_unloaded_round_trip() +
      fabric.link_rate.compute_serialization_delay(fabric.port_buffer_size);
  return static_cast<int>(std::bit_width(static_cast<std::uint64_t>(duration.count())));
}

void LeafEvidence::merge(const LeafEvidence& other) {
  data_log.merge(other.data_log);
  control_log.merge(other.control_log);
  end_time = std::max(end_time, other.end_time);
  for (std::size_t kind = 0; kind < kEventKindCount; ++kind) {
    events.at(kind).merge(other.events.at(kind));
  }
  ports.merge(other.ports);
  traffic.resize(std::max(traffic.size(), other.traffic.size()));
  for (std::size_t index = 0; index < other.traffic.size(); ++index) {
    traffic[index].merge(other.traffic[index]);
  }
  congested_epochs.resize(std::max(congested_epochs.size(), other.congested_epochs.size()));
  for (std::size_t index = 0; index < other.congested_epochs.size(); ++index) {
    congested_epochs[index] |= other.congested_epochs[index];
  }
}

}  // namespace spray::suspects
