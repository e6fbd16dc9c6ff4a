#include "analysis/suspects/evidence.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "base/parallel.hpp"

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
    traffic[index] += other.traffic[index];
  }
}

void append_step_evidence(const Scenario& scenario, const Topology& topology,
                          Evidence step_evidence, Evidence& run_evidence,
                          std::uint32_t thread_count) {
  // Without trimming, marks precede an overflow only if a full queue holds this many marked
  // packets.
  constexpr double kMinMarkedPacketCount = 6.0;
  const FabricConfig& fabric = scenario.fabric;
  const double marked_packet_count = (1 - (fabric.ecn_min_share + fabric.ecn_max_share) / 2) *
                                     fabric.port_buffer_size /
                                     (scenario.transport.mtu + kHeaderSize);
  const bool can_overflow_unmarked =
      !fabric.trimming && marked_packet_count < kMinMarkedPacketCount;
  const Picoseconds epoch{std::int64_t{1} << get_congestion_epoch_shift(fabric)};
  std::vector<CongestionLog> logs(topology.get_leaf_count());
  std::vector<LeafEvidence*> leaves;
  std::size_t departure_count = 0;
  for (auto& [leaf, leaf_evidence] : step_evidence) {
    logs[leaf] = std::exchange(leaf_evidence.congestion, {});
    leaves.push_back(&leaf_evidence);
    departure_count += leaf_evidence.data_log.departures.size();
  }
  const auto find_congestion = [&](const auto& packets, Picoseconds time) {
    Congestion congestion = can_overflow_unmarked ? Congestion::kOverflow : Congestion::kNone;
    const auto add_link = [&](std::uint32_t leaf, std::size_t link_index) {
      congestion =
          std::max(congestion, logs[leaf].find_congestion(static_cast<std::uint32_t>(link_index),
                                                          time - 2 * epoch, time + epoch));
    };
    const std::uint32_t source_leaf = topology.get_location(packets.source).leaf;
    const NicLocation& destination = topology.get_location(packets.destination);
    add_link(destination.leaf, destination.index);
    if (source_leaf != destination.leaf) {
      for (const std::uint32_t leaf : {source_leaf, std::uint32_t{destination.leaf}}) {
        add_link(leaf, topology.get_leaf_nics(leaf).size() +
                           (packets.spine == kNoSpine ? 0 : packets.spine));
      }
    }
    return static_cast<std::uint8_t>(congestion);
  };
  constexpr std::size_t kMinParallelDepartureCount = 4096;
  thread_count = departure_count < kMinParallelDepartureCount ? 1 : thread_count;
  run_in_parallel(leaves.size(), thread_count, [&](std::size_t index) {
    LeafEvidence& leaf_evidence = *leaves[index];
    for (PacketLog* log : {&leaf_evidence.data_log, &leaf_evidence.control_log}) {
      for (Departure& departure : log->departures) {
        departure.congestion = find_congestion(departure, departure.time);
      }
    }
    leaf_evidence.events.at(static_cast<std::size_t>(EventKind::kLost))
        .visit_routes([&](RouteEvents& events) {
          events.congestion = find_congestion(events, events.first_time) & 3U;
        });
  });
  run_evidence.merge(std::move(step_evidence));
}

}  // namespace spray::suspects
