#include "report/derived_metrics.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

namespace spray::report {
namespace {

std::optional<Picoseconds> compute_departure_time(const metrics::SenderExposure& sender) {
  if (sender.first_loss_time == kNever) {
    return std::nullopt;
  }
  Picoseconds retirement_time = kNever;
  for (const metrics::SenderExposure::Verdict& verdict : sender.verdicts) {
    if (verdict.time <= sender.first_loss_time) {
      // The lost packet was already in flight if the link is retired at this point.
      retirement_time = verdict.is_retired != 0 ? sender.first_loss_time : kNever;
    } else if (verdict.is_retired != 0) {
      retirement_time = std::min(retirement_time, verdict.time);
    }
  }
  return std::min(retirement_time, sender.last_use_time) - sender.first_loss_time;
}

std::size_t count_list_senders(const TrafficBlock& block) {
  std::size_t sender_count = 0;
  for (std::size_t row = 0; row < block.listed_writes.size(); ++row) {
    if (row == 0 || block.listed_writes[row].source != block.listed_writes[row - 1].source) {
      ++sender_count;
    }
  }
  return sender_count;
}

// A collective of nccl-tests: busbw = algbw * bus_factor.
struct Collective {
  std::string_view name;
  double bus_factor;
};

Collective classify_block(const TrafficBlock& block) {
  const std::uint32_t rank_count = block.get_full_group_size();
  const double peer_share = (rank_count - 1.0) / rank_count;
  switch (block.pattern) {
    case TrafficPattern::kAllToAll:
      return {"alltoall", peer_share};
    case TrafficPattern::kIncast:
      return {"gather", block.sender_count / (block.sender_count + 1.0)};
    case TrafficPattern::kAllReduce:
      return {"all_reduce", 2 * peer_share};
    case TrafficPattern::kAllGather:
      return {"all_gather", peer_share};
    case TrafficPattern::kReduceScatter:
      return {"reduce_scatter", peer_share};
    case TrafficPattern::kRing:
      if (block.round_count == 2 * (rank_count - 1)) {
        return {"all_reduce", 2 * peer_share};
      }
      if (block.round_count > 1 && block.round_count == rank_count - 1) {
        return {"all_gather", peer_share};
      }
      break;
    case TrafficPattern::kBroadcast:
      return {"broadcast", 1.0};
    case TrafficPattern::kReduce:
      return {"reduce", 1.0};
    case TrafficPattern::kGraph:
    case TrafficPattern::kList:
    case TrafficPattern::kPermutation:
      break;
  }
  return {"sendrecv", 1.0};
}

// The payload bytes, in all steps, of one rank: the mean over the senders of the full groups, or
// those that the receiver of an incast gets.
double compute_rank_payload(const TrafficBlock& block, const RunResults& results,
                            std::uint32_t block_index) {
  const auto total_size = static_cast<double>(results.totals.blocks.get_value(block_index).ok_size);
  if (block.pattern == TrafficPattern::kIncast) {
    return total_size;
  }
  if (block.pattern == TrafficPattern::kList) {
    return total_size / static_cast<double>(count_list_senders(block));
  }
  if (block.is_collective()) {
    const auto step_count = std::ranges::count_if(results.steps, [&](const StepResult& step) {
      return step.block_slowest_times[block_index] != metrics::kUnset;
    });
    return static_cast<double>(block.min_size) * static_cast<double>(step_count) *
           classify_block(block).bus_factor;
  }
  return results.sender_payload_sizes.at(block_index);
}

}  // namespace

std::optional<Picoseconds> compute_reuse_time(const metrics::FaultTotals& fault) {
  constexpr auto kBaselineBinCount =
      metrics::FaultTotals::kBaselineDuration / metrics::FaultTotals::kReuseBin;
  for (std::size_t bin = 0; fault.baseline_packets != 0 && bin < fault.reuse_packets.size();
       ++bin) {
    if (2 * kBaselineBinCount * fault.reuse_packets[bin] >= fault.baseline_packets) {
      return static_cast<std::int64_t>(bin + 1) * metrics::FaultTotals::kReuseBin;
    }
  }
  return std::nullopt;
}

metrics::Histogram compute_departure_times(const metrics::FaultTotals& fault) {
  metrics::Histogram times;
  fault.senders.visit_senders([&](const metrics::SenderExposure& sender) {
    if (const std::optional<Picoseconds> time = compute_departure_time(sender)) {
      times.add_value(*time);
    }
  });
  return times;
}

std::optional<BlockBandwidth> compute_bandwidth(const Scenario& scenario, const RunResults& results,
                                                std::uint32_t block_index) {
  const metrics::WriteTotals& writes = results.totals.blocks.get_value(block_index);
  const TrafficBlock& block = scenario.traffic[block_index];
  if (writes.get_ok_count() == 0 || writes.get_ok_count() != writes.get_write_count() ||
      block.pattern == TrafficPattern::kGraph) {
    return std::nullopt;
  }
  const std::chrono::duration<double> duration = results.transfer_durations.at(block_index);
  const Collective collective = classify_block(block);
  const double bus_bandwidth = compute_rank_payload(block, results, block_index) / duration.count();
  return BlockBandwidth{collective.name, bus_bandwidth / collective.bus_factor, bus_bandwidth};
}

Picoseconds get_percentile(std::span<const Picoseconds> sorted_times, std::size_t percent) {
  return sorted_times.empty() ? metrics::kUnset
                              : sorted_times[(sorted_times.size() * percent - 1) / 100];
}

std::vector<std::uint32_t> select_largest_indices(
    std::size_t count, std::size_t limit,
    const std::function<std::int64_t(std::uint32_t)>& get_weight) {
  std::vector<std::uint32_t> indices;
  for (std::uint32_t index = 0; index < count; ++index) {
    metrics::insert_top_element(indices, index, limit,
                                [&](std::uint32_t left, std::uint32_t right) {
                                  return get_weight(left) > get_weight(right);
                                });
  }
  std::sort(indices.begin(), indices.end());
  return indices;
}

std::string describe_resource(const metrics::IdealBound& bound) {
  constexpr std::array kPrefixes{
      "the ports out of NIC",           "the ports into NIC",     "the uplinks of leaf",
      "the spine links into leaf",      "a connection from NIC",  "the ring rounds from NIC",
      "the dependency chain up to NIC", "the window of NIC",      "the post interval of NIC",
      "the core links out of pod",      "the core links into pod"};
  return fmt::format("{} {}", kPrefixes.at(static_cast<std::size_t>(bound.kind)), bound.index);
}

std::string format_time(Picoseconds time) {
  if (time == kNever || time == metrics::kUnset) {
    return "-";
  }
  using namespace std::chrono_literals;
  // Instants within one late step must stay distinct, so every form resolves a microsecond.
  const auto format_decimal = [time](Picoseconds unit, Picoseconds resolution, int digit_count,
                                     std::string_view unit_name) {
    const std::int64_t count = (time + resolution / 2) / resolution;
    return fmt::format("{}.{:0{}} {}", format_count(count / (unit / resolution)),
                       count % (unit / resolution), digit_count, unit_name);
  };
  if (time >= 1s) {
    return format_decimal(1s, 1us, 6, "s");
  }
  return time >= 100ms ? format_decimal(1ms, 1us, 3, "ms") : format_decimal(1us, 100ns, 1, "us");
}

std::string format_outcome_time(Picoseconds time) {
  return time == kNever ? "failed" : format_time(time);
}

std::string format_byte_count(double byte_count) {
  constexpr std::array kUnits{"KiB", "MiB", "GiB", "TiB", "PiB"};
  std::size_t unit_index = 0;
  for (byte_count /= 1024; byte_count >= 1024 && unit_index + 1 < kUnits.size(); ++unit_index) {
    byte_count /= 1024;
  }
  return fmt::format("{:.1f} {}", byte_count, kUnits.at(unit_index));
}

std::string format_count(std::uint64_t count) {
  return fmt::format("{}", fmt::group_digits(count));
}

}  // namespace spray::report
