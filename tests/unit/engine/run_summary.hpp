#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <tuple>
#include <utility>

#include "analysis/metrics/result_chunk.hpp"
#include "analysis/verdicts/step_verdicts.hpp"
#include "sim/engine/simulation.hpp"

namespace spray::engine {

// The results of all leaves and steps of one run.
struct RunSummary {
  metrics::Totals totals;
  fabric::PacketCounts packets;
  std::uint64_t round_count = 0;
  bool is_stuck = false;
  metrics::ResultChunk open_step;  // Of the leaves that have ended the current step.

  // By the port and the bin: the five values of a PortSample, unless all are 0.
  std::map<std::tuple<fabric::Hop, std::uint32_t, std::uint32_t, std::uint32_t, std::uint32_t,
                      std::uint32_t, std::int64_t>,
           std::array<std::uint64_t, 5>>
      port_samples;

  void add_port_sample(const fabric::Link& link, const fabric::PortSample& sample) {
    if (sample.sent_size + sample.peak_queue_size + sample.trimmed_count + sample.dropped_count !=
        0) {
      auto& values = port_samples[{link.hop, link.plane, link.leaf, link.peer, link.pod, link.core,
                                   sample.bin}];
      values = {values[0] + sample.sent_size,
                std::max<std::uint64_t>(values[1], sample.peak_queue_size),
                values[2] + sample.marked_count, values[3] + sample.trimmed_count,
                values[4] + sample.dropped_count};
    }
  }

  void add_chunk(const Model& model, metrics::ResultChunk chunk) {
    for (const auto& [link, samples] : std::exchange(chunk.totals.watched_ports, {})) {
      for (const fabric::PortSample& sample : samples) {
        add_port_sample(link, sample);
      }
    }
    open_step.merge(std::move(chunk));
    if (open_step.leaf_count == model.topology.get_leaf_count()) {
      std::ranges::sort(open_step.rows, {}, &metrics::LeafRows::leaf);
      metrics::judge_step(model.scenario, model.topology, model.environment.plan, open_step);
      totals.merge(std::exchange(open_step, {}).totals);
    }
  }

  [[nodiscard]] bool is_fabric_empty() const {
    return packets.sent + packets.duplicated == packets.delivered + packets.dropped + packets.lost;
  }

  [[nodiscard]] metrics::WriteTotals sum_writes() const {
    metrics::WriteTotals sum;
    for (const auto& [block, writes] : totals.blocks) {
      sum.merge(writes);
    }
    return sum;
  }

  [[nodiscard]] metrics::PortTotals sum_ports() const {
    metrics::PortTotals sum;
    for (const auto& [group, ports] : totals.ports) {
      sum.merge(ports);
    }
    return sum;
  }
};

inline RunSummary run_model(const Model& model, std::uint32_t thread_count = 1,
                            Picoseconds min_end_time = {}) {
  RunSummary summary;
  run_simulation(
      model,
      {.thread_count = thread_count,
       .handle_result = [&](const metrics::ResultChunk& chunk) { summary.add_chunk(model, chunk); },
       .handle_progress =
           [&](const Progress& progress) {
             summary.packets = progress.packets;
             ++summary.round_count;
           },
       .min_end_time = min_end_time});
  return summary;
}

inline RunSummary run_staged(const Scenario& scenario, std::uint32_t thread_count = 1,
                             fabric::TraceOptions trace = {}) {
  return run_model(Model(scenario, std::move(trace)), thread_count);
}

}  // namespace spray::engine
