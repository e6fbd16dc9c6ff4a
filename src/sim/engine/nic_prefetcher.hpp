#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "analysis/metrics/leaf_recorder.hpp"
#include "sim/fabric/buffer.hpp"
#include "sim/fabric/nic_ports.hpp"
#include "sim/fabric/stripe_table.hpp"
#include "sim/nic/leaf_nics.hpp"

namespace spray::engine {

// One NIC's work in one interval.
struct NicTask {
  std::uint32_t nic_index;
  std::uint32_t arrival_count;
  const fabric::Packet* arrivals;

  [[nodiscard]] std::span<const fabric::Packet> get_arrivals() const {
    return {arrivals, arrival_count};
  }
};

// Hides the cache misses of a list of tasks, in a software pipeline: before each task runs, it
// loads one more level of the state of each of the next kDepth. No effect on results.
class NicPrefetcher {
 public:
  // The NIC object, then each transport::PrefetchLevel.
  static constexpr std::ptrdiff_t kDepth = 5;

  struct Context {
    const nic::LeafNics* nics;
    const metrics::LeafRecorder* recorder;
    const fabric::NicPortGroup* ports;
    const fabric::StripeTable* stripes;
    std::uint32_t turn_count;  // Stripes that a NIC sends in one interval at line rate.
  };

  // Call before each of `tasks`, with every `position` from -kDepth on. The task at `position`
  // must load one line of the result for each of its arrivals.
  LineCursor prefetch_tasks(const Context& context, std::span<const NicTask> tasks,
                            std::ptrdiff_t position);

 private:
  static constexpr std::size_t kRingSize = 4;  // Tasks between the first and last use of a list.
  static constexpr std::uint32_t kRecentStripeCount = 256;

  // The stripes of one task's arrivals, mostly once each.
  struct StripeLists {
    fabric::Buffer<std::uint32_t> data;
    fabric::Buffer<std::uint32_t> control;
  };

  // Also starts loading their headers.
  void list_stripes(const NicTask& task, const fabric::StripeTable& stripes, StripeLists& lists);

  std::array<StripeLists, kRingSize> lists_;
  std::uint32_t epoch_ = 0;  // Changes with each task.
  // Each is `epoch_` plus a stripe's index, at that position modulo the size.
  std::array<std::uint32_t, kRecentStripeCount> recent_stripes_{};
};

}  // namespace spray::engine
