#include "analysis/verdicts/surviving_ports.hpp"

#include <algorithm>
#include <set>
#include <unordered_map>
#include <utility>

#include "analysis/metrics/capacity.hpp"
#include "analysis/metrics/resource_bound.hpp"
#include "base/flat_array.hpp"

namespace spray::metrics {
namespace {

// A change of what one connection can send.
struct Event {
  enum class Kind : std::uint8_t { kPost, kFailure, kOutageStart, kOutageEnd };

  Picoseconds time;
  NicId source;
  Kind kind;
  std::size_t write_index = 0;  // Of a post or a failure.
};

// In time order.
std::vector<Event> list_events(std::span<const WriteRecord> writes, const OutageTable& outages) {
  std::vector<Event> events;
  for (std::size_t index = 0; index < writes.size(); ++index) {
    events.push_back({writes[index].post_time, writes[index].source, Event::Kind::kPost, index});
    if (const WriteRecord& write = writes[index];
        write.outcome != WriteOutcome::kOk && write.completion_time != kNever) {
      events.push_back({write.completion_time, write.source, Event::Kind::kFailure, index});
    }
  }
  for (const auto& [source, path_outages] : outages) {
    for (const PathOutages::Outage& outage : path_outages.get_outages()) {
      if (outage.end != kNever) {
        events.push_back({outage.start, source, Event::Kind::kOutageStart});
        events.push_back({outage.end, source, Event::Kind::kOutageEnd});
      }
    }
  }
  std::ranges::stable_sort(events, {}, &Event::time);
  return events;
}

}  // namespace

SurvivingPorts::SurvivingPorts(const LeafContext& context, const FaultList& faults, NicId nic,
                               FaultDirection direction, Picoseconds end_time)
    : context_(context), nic_(nic), direction_(direction), end_time_(end_time) {
  std::ranges::copy_if(faults, std::back_inserter(faults_), [&](const Fault* fault) {
    return get_covered_ports(*fault, *context.topology, nic) != 0;
  });
}

bool SurvivingPorts::has_degraded_port() const {
  return std::ranges::count(faults_, FaultKind::kDegrade, &Fault::kind) != 0;
}

double SurvivingPorts::carry_bytes(Picoseconds& time, Picoseconds deadline, double size,
                                   bool is_one_packet) const {
  const FaultList no_faults;
  while (size > 0.0 && time < deadline) {
    const FaultList& faults = time < end_time_ ? faults_ : no_faults;
    const CapacityInterval interval = find_capacity_interval(
        faults, time, get_packet_duration(*context_.scenario), [&](const FaultList& subset) {
          const PlaneCapacities capacities =
              compute_port_capacities(*context_.topology, subset, nic_, direction_, time);
          return is_one_packet ? std::ranges::max(capacities) : sum_capacities(capacities);
        });
    const double rate =
        context_.scenario->fabric.link_rate.get_bytes_per_picosecond() * interval.capacity;
    const Picoseconds next_time =
        faults.empty() ? deadline : std::min({interval.end, end_time_, deadline});
    const double capacity = rate * static_cast<double>((next_time - time).count());
    if (capacity >= size) {
      time += Picoseconds{static_cast<std::int64_t>(size / rate)};
      return 0.0;
    }
    size -= capacity;
    time = next_time;
  }
  return std::max(size, 0.0);
}

Picoseconds SurvivingPorts::compute_finish_time(Picoseconds time, double size) const {
  carry_bytes(time, kNever, size);
  return time;
}

Picoseconds SurvivingPorts::compute_packet_finish_time(Picoseconds time, double size) const {
  carry_bytes(time, kNever, size, /*is_one_packet=*/true);
  return time;
}

std::vector<Picoseconds> SurvivingPorts::compute_fair_durations(std::span<const WriteRecord> writes,
                                                                const OutageTable& outages) const {
  return share_ports(writes, outages, [&](const WriteRecord& write, bool /*is_queued*/) {
    return get_wire_size(write.size, context_.scenario->transport.mtu);
  });
}

std::vector<Picoseconds> SurvivingPorts::compute_ack_durations(std::span<const WriteRecord> writes,
                                                               const OutageTable& outages) const {
  return share_ports(writes, outages, [](const WriteRecord& /*write*/, bool is_queued) {
    return is_queued ? 0 : kHeaderSize;
  });
}

// Processor sharing in virtual time: the bytes that a connection that is always active has got.
std::vector<Picoseconds> SurvivingPorts::share_ports(std::span<const WriteRecord> writes,
                                                     const OutageTable& outages,
                                                     const SizeFunction& compute_size) const {
  struct Connection {
    RingQueue<std::size_t> open_writes;  // Indexes in `writes`.
    // When its first open write ends, in virtual time. During an outage, the bytes left of it.
    double tag = 0.0;
    bool has_path = true;

    [[nodiscard]] bool is_active() const { return has_path && !open_writes.is_empty(); }
  };
  std::unordered_map<NicId, Connection> connections;
  std::set<std::pair<double, NicId>> active_tags;
  std::vector<Picoseconds> durations(writes.size());
  std::vector<bool> has_failed(writes.size());
  Picoseconds time{0};
  double virtual_time = 0.0;
  const auto get_size = [&](std::size_t index, bool is_queued) {
    return has_failed[index] ? 0.0 : static_cast<double>(compute_size(writes[index], is_queued));
  };
  const auto activate_connection = [&](NicId source, Connection& connection) {
    if (connection.is_active()) {
      connection.tag += virtual_time;
      active_tags.emplace(connection.tag, source);
    }
  };
  const auto run_until = [&](Picoseconds deadline) {
    while (!active_tags.empty()) {
      const auto [tag, source] = *active_tags.begin();
      const auto connection_count = static_cast<double>(active_tags.size());
      const double remaining_size =
          carry_bytes(time, deadline, (tag - virtual_time) * connection_count);
      virtual_time = tag - remaining_size / connection_count;
      if (remaining_size > 0.0) {
        break;
      }
      active_tags.erase(active_tags.begin());
      Connection& connection = connections.at(source);
      const std::size_t index = connection.open_writes[0];
      durations[index] = time - writes[index].post_time;
      if (const auto entry = outages.find(source); entry != outages.end()) {
        durations[index] -= entry->second.sum_durations(writes[index].post_time, time);
      }
      connection.open_writes.pop_front();
      if (connection.is_active()) {
        connection.tag = get_size(connection.open_writes[0], /*is_queued=*/true);
        activate_connection(source, connection);
      }
    }
    time = deadline;
  };
  for (const Event& event : list_events(writes, outages)) {
    run_until(event.time);
    Connection& connection = connections[event.source];
    if (connection.is_active()) {
      active_tags.erase({connection.tag, event.source});
      connection.tag -= virtual_time;
    }
    if (event.kind == Event::Kind::kPost) {
      if (connection.open_writes.is_empty()) {
        connection.tag = get_size(event.write_index, /*is_queued=*/false);
      }
      connection.open_writes.append() = event.write_index;
    } else if (event.kind == Event::Kind::kFailure) {
      has_failed[event.write_index] = true;
      if (!connection.open_writes.is_empty() && connection.open_writes[0] == event.write_index) {
        connection.tag = 0.0;
      }
    } else {
      connection.has_path = event.kind == Event::Kind::kOutageEnd;
    }
    activate_connection(event.source, connection);
  }
  run_until(kNever);
  return durations;
}

}  // namespace spray::metrics
