#include "analysis/suspects/queue_bounds.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

namespace spray::suspects {
namespace {

// Logged bytes at a port.
struct Backlog {
  float data = 0.0F;
  float stale_data = 0.0F;  // That waits for half of a full queue's drain time.
  float headers = 0.0F;     // These two stand for the unlogged ones too.
  float control = 0.0F;

  void add_backlog(const Backlog& other, float factor) {
    *this = {data + factor * other.data, stale_data + factor * other.stale_data,
             headers + factor * other.headers, control + factor * other.control};
  }
  void take_maximum(const Backlog& other) {
    *this = {std::max(data, other.data), std::max(stale_data, other.stale_data),
             std::max(headers, other.headers), std::max(control, other.control)};
  }
};

struct PortVisit {
  double entry_time;  // The earliest.
  PacketPassage* packet;
};

// The bytes that a queue can have held if its logged packets had `size`. The margin for the others
// is a Poisson bound that about one window in 10,000 exceeds.
double compute_size_bound(double size, double packet_size, double period) {
  if (period == 1) {
    return size;
  }
  const double count = size / packet_size;
  return period * (size + packet_size * (1 - 1 / period) * (3.7 * std::sqrt(count) + 9));
}

class PortAnalysis {
 public:
  PortAnalysis(const Scenario& scenario, LoggingPeriods periods, LinkTier tier)
      : fabric_(scenario.fabric),
        periods_(periods),
        full_size_(scenario.transport.mtu + kHeaderSize),
        byte_time_(static_cast<double>(
                       fabric_.get_rate(tier).compute_serialization_delay(1 << 16).count()) /
                   (1 << 16)),
        drain_time_(byte_time_ * fabric_.port_buffer_size),
        timestamp_error_(static_cast<double>(get_entry_error(scenario).count())) {}

  // What one port adds to the bound of a packet of that class, if it has no other logged packet.
  [[nodiscard]] double get_min_wait(PacketClass packet_class) const {
    return byte_time_ *
           (packet_class == PacketClass::kControl
                ? full_size_
                : std::min(bound_data_size(0.0), fabric_.port_buffer_size + full_size_));
  }

  // Adds one port's part to the results of the `visits` to it that are in doubt.
  void bound_queues(std::span<PortVisit> visits, bool is_last_hop) {
    if (!std::ranges::is_sorted(visits, {}, &PortVisit::entry_time)) {
      std::ranges::stable_sort(visits, {}, &PortVisit::entry_time);
    }
    visits_ = visits;
    sum_backlogs(is_last_hop);
    for (std::size_t index = 0; index < visits_.size(); ++index) {
      if (visits_[index].packet->is_in_doubt) {
        bound_visit(index);
      }
    }
  }

 private:
  static constexpr std::size_t kBlockSize = 16;

  [[nodiscard]] double bound_data_size(double logged_size) const {
    return compute_size_bound(std::max(logged_size, 0.0), full_size_, periods_.data);
  }
  // In a sparse log, the margin for unlogged headers stays below a packet time.
  [[nodiscard]] double bound_priority_size(double size) const {
    const double period = std::max(periods_.data, periods_.control);
    return size < 1 ? std::min(compute_size_bound(0.0, kHeaderSize, period), full_size_)
                    : compute_size_bound(size / period, kHeaderSize, period);
  }

  // The index of the first visit that enters more than `delay` after visit `index`.
  [[nodiscard]] std::size_t find_visit_after(std::size_t index, double delay) const {
    const double time = visits_[index].entry_time + delay;
    while (index + kBlockSize < visits_.size() && visits_[index + kBlockSize].entry_time <= time) {
      index += kBlockSize;
    }
    while (index < visits_.size() && visits_[index].entry_time <= time) {
      ++index;
    }
    return index;
  }

  // What `packet` adds to the port while it stays for `duration`.
  [[nodiscard]] Backlog compute_own_backlog(const PacketPassage& packet, double duration,
                                            bool is_last_hop) const {
    Backlog size;
    if (packet.packet_class != PacketClass::kData) {
      (packet.packet_class == PacketClass::kControl ? size.control : size.headers) =
          static_cast<float>(std::round(periods_.control * kHeaderSize));
    } else {
      size.headers =
          packet.is_trimmed ? static_cast<float>(std::round(periods_.data * kHeaderSize)) : 0.0F;
      size.data = packet.is_trimmed && is_last_hop ? 0.0F : packet.wire_size;
      if (packet.is_expedited) {
        size.headers += static_cast<float>(std::round(periods_.data * size.data));
      }
      size.stale_data =
          duration + 2 * byte_time_ * full_size_ >= drain_time_ / 2 ? size.data : 0.0F;
    }
    return size;
  }

  // A packet can be at the port from its earliest entry, for as long as its whole delay. One that
  // was lost, or trimmed at a later port, stays no longer than the next of its class that arrived.
  void sum_backlogs(bool is_last_hop) {
    struct Stay {
      double entry_time = HUGE_VAL;
      double duration = 0.0;
    };
    std::array<Stay, 3> next_stays{};
    backlogs_.assign(visits_.size() + 1, {});
    priority_sums_.assign(visits_.size() + 1, 0.0);
    own_sizes_.resize(visits_.size());
    for (std::size_t index = visits_.size(); index-- != 0;) {
      const auto& [entry_time, packet] = visits_[index];
      const Stay next_stay = next_stays.at(static_cast<std::size_t>(packet->packet_class));
      double duration = -1.0;
      if (packet->excess_delay >= 0) {
        duration = packet->excess_delay + byte_time_ * packet->wire_size;
        next_stays.at(static_cast<std::size_t>(packet->is_trimmed ? PacketClass::kHeader
                                                                  : packet->packet_class)) = {
            entry_time, duration};
      }
      if (packet->excess_delay < 0 || (packet->is_trimmed && !is_last_hop)) {
        const bool has_next = next_stay.entry_time <= entry_time + drain_time_;
        duration = std::max(
            {duration, has_next ? next_stay.duration : 0.0, byte_time_ * packet->wire_size});
      }
      const Backlog size = compute_own_backlog(*packet, duration, is_last_hop);
      priority_sums_[index] = priority_sums_[index + 1] + size.headers + size.control;
      own_sizes_[index] = size;
      backlogs_[index].add_backlog(size, 1.0F);
      backlogs_[find_visit_after(index, duration)].add_backlog(size, -1.0F);
    }
    block_maxima_.assign(visits_.size() / kBlockSize + 1, {});
    Backlog sum;
    for (std::size_t index = 0; index < visits_.size(); ++index) {
      sum.add_backlog(backlogs_[index], 1.0F);
      backlogs_[index] = sum;
      block_maxima_[index / kBlockSize].take_maximum(sum);
    }
  }

  void bound_visit(std::size_t index) {
    PacketPassage& packet = *visits_[index].packet;
    // It can have met a later queue here, after its waits at earlier ports.
    const double upstream_wait =
        packet.excess_delay < 0 ? packet.max_wait : std::min(packet.max_wait, packet.excess_delay);
    const std::size_t end = find_visit_after(index, upstream_wait + timestamp_error_);
    Backlog backlog;
    for (std::size_t position = index; position < end;) {
      const bool is_block = position % kBlockSize == 0 && position + kBlockSize <= end;
      backlog.take_maximum(is_block ? block_maxima_[position / kBlockSize] : backlogs_[position]);
      position += is_block ? kBlockSize : 1;
    }
    backlog.add_backlog(own_sizes_[index], -1.0F);
    const double control_size = bound_priority_size(backlog.control);
    if (packet.packet_class == PacketClass::kControl) {
      packet.may_overflow |= 2 * control_size >= fabric_.control_buffer_size;
      packet.max_wait += byte_time_ * (full_size_ + control_size);
      return;
    }
    const double data_size = bound_data_size(backlog.data);
    const double header_size = bound_priority_size(backlog.headers);
    if (packet.packet_class == PacketClass::kHeader || fabric_.trimming) {
      packet.may_overflow |= 2 * header_size >= fabric_.control_buffer_size;
    } else {
      // At least half of a full queue is stale.
      packet.may_overflow |=
          data_size + 2 * full_size_ >= fabric_.port_buffer_size &&
          bound_data_size(backlog.stale_data) + 2 * full_size_ >= fabric_.port_buffer_size / 2.0;
    }
    // Control packets, headers and expedited data pass it while it waits.
    const std::size_t exit_index =
        find_visit_after(index, packet.excess_delay < 0 ? drain_time_ : packet.excess_delay);
    packet.max_wait +=
        byte_time_ *
        (std::min(data_size, fabric_.port_buffer_size + full_size_) + control_size + header_size +
         bound_priority_size(priority_sums_[index + 1] - priority_sums_[exit_index]));
  }

  const FabricConfig& fabric_;
  LoggingPeriods periods_;
  double full_size_;
  double byte_time_;
  double drain_time_;
  double timestamp_error_;
  // Of the current port, in the order of the entry times.
  std::span<PortVisit> visits_;
  std::vector<Backlog> backlogs_;  // The most that the port can have held as each visit can enter.
  std::vector<Backlog> block_maxima_;
  std::vector<Backlog> own_sizes_;
  std::vector<double> priority_sums_;  // The headers and control bytes from each visit on.
};

// Returns a bound on the sites of their queues.
SiteId mark_doubtful_packets(std::span<const PortAnalysis> analyses, double tolerance,
                             std::span<PacketPassage> packets) {
  std::array<std::array<double, 2>, ComponentIndex::kMaxLinkCount> min_waits{};
  for (std::size_t hop = 1; hop < min_waits.size(); ++hop) {
    min_waits.at(hop) = {analyses[hop].get_min_wait(PacketClass::kData),
                         analyses[hop].get_min_wait(PacketClass::kControl)};
  }
  SiteId site_count = 0;
  for (PacketPassage& packet : packets) {
    double min_wait = 0.0;
    for (std::size_t hop = 1; hop < packet.links.size(); ++hop) {
      if (const SiteId link = packet.links.at(hop); link != ComponentIndex::kNoSite) {
        min_wait += min_waits.at(hop).at(packet.packet_class == PacketClass::kControl ? 1 : 0);
        site_count = std::max(site_count, link + 1);
      }
    }
    const bool is_header = packet.is_trimmed || packet.packet_class == PacketClass::kHeader;
    packet.is_in_doubt =
        packet.excess_delay < 0 || (!is_header && packet.excess_delay > min_wait + tolerance);
    packet.max_wait = packet.is_in_doubt ? 0.0 : HUGE_VAL;
  }
  return site_count;
}

}  // namespace

void compute_queue_bounds(const Scenario& scenario, LoggingPeriods periods, double tolerance,
                          std::span<PacketPassage> packets) {
  std::vector<PortAnalysis> analyses;  // By hop.
  analyses.reserve(ComponentIndex::kMaxLinkCount);
  for (std::size_t hop = 0; hop < ComponentIndex::kMaxLinkCount; ++hop) {
    analyses.emplace_back(scenario, periods, ComponentIndex::get_tier(hop));
  }
  const SiteId site_count = mark_doubtful_packets(analyses, tolerance, packets);
  if (std::ranges::none_of(packets, &PacketPassage::is_in_doubt)) {
    return;
  }
  std::vector<PortVisit> visits(packets.size());
  for (std::size_t hop = 1; hop < ComponentIndex::kMaxLinkCount; ++hop) {
    if (ComponentIndex::get_tier(hop) == LinkTier::kCore && !scenario.fabric.has_pods()) {
      continue;
    }
    // A counting sort of the visits to the ports that have a packet in doubt.
    std::vector<bool> are_needed(site_count);
    std::vector<std::uint32_t> offsets(site_count + 1);
    for (const PacketPassage& packet : packets) {
      if (const SiteId link = packet.links.at(hop); link != ComponentIndex::kNoSite) {
        are_needed[link] = are_needed[link] || packet.is_in_doubt;
        ++offsets[link + 1];
      }
    }
    std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
    for (PacketPassage& packet : packets) {
      if (const SiteId link = packet.links.at(hop); link != ComponentIndex::kNoSite) {
        visits[offsets[link]++] = {packet.entry_times.at(hop), &packet};
      }
    }
    for (SiteId link = 0; link < site_count; ++link) {
      if (are_needed[link]) {
        analyses[hop].bound_queues(
            std::span(visits).first(offsets[link]).subspan(link == 0 ? 0 : offsets[link - 1]),
            hop + 1 == ComponentIndex::kMaxLinkCount);
      }
    }
  }
}

}  // namespace spray::suspects
