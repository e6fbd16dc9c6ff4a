#include "sim/engine/nic_prefetcher.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/prefetch.hpp"

namespace spray::engine {

void NicPrefetcher::list_stripes(const NicTask& task, const fabric::StripeTable& stripes,
                                 StripeLists& lists) {
  // Other leaves and earlier intervals have used the same indexes.
  constexpr std::uint32_t kEpochStep = 0x9e3779b1;
  const std::uint32_t epoch = epoch_ += kEpochStep;
  lists.data.resize(task.arrival_count);
  lists.control.resize(task.arrival_count);
  std::uint32_t* data = lists.data.begin();
  std::uint32_t* control = lists.control.begin();
  for (std::span<const fabric::Packet> packets = task.get_arrivals(); !packets.empty();) {
    const auto chunk = packets.first(std::min<std::size_t>(packets.size(), 64));
    packets = packets.subspan(chunk.size());
    // Bit 0 is the last packet. With a list, each load would wait for the previous store's address.
    std::uint64_t first_members = 0;
#pragma GCC unroll 2
    for (const fabric::Packet& packet : chunk) {
      const std::uint32_t tag = packet.stripe + epoch;
      const bool is_first = std::exchange(recent_stripes_[tag % kRecentStripeCount], tag) != tag;
      first_members = 2 * first_members + (is_first ? 1 : 0);
    }
    for (; first_members != 0; first_members &= first_members - 1) {
      const fabric::Packet& packet = chunk.end()[-1 - std::countr_zero(first_members)];
      const std::uint32_t stripe = packet.stripe;
      const std::size_t is_control = packet.flags / fabric::PacketFlags::kControl % 2;
      prefetch_line<CacheLevel::kL2>(&stripes.get_stripe(stripe));
      *data = stripe;
      *control = stripe;
      data += 1 - is_control;
      control += is_control;
    }
  }
  lists.data.set_end(data);
  lists.control.set_end(control);
}

[[gnu::flatten]] LineCursor NicPrefetcher::prefetch_tasks(const Context& context,
                                                          std::span<const NicTask> tasks,
                                                          std::ptrdiff_t position) {
  using transport::PrefetchLevel;
  const auto visit_task = [&](std::ptrdiff_t distance, auto visit) {
    if (const auto index = static_cast<std::size_t>(position + distance); index < tasks.size()) {
      visit(tasks[index], context.nics->get_nic(tasks[index].nic_index), lists_[index % kRingSize]);
    }
  };
  const auto prefetch_level = [&](std::ptrdiff_t distance, PrefetchLevel level) {
    visit_task(distance, [&](const NicTask&, const nic::SimulatedNic& nic,
                             const StripeLists& lists) {
      for (const std::uint32_t stripe : lists.control) {
        nic.get_endpoint().prefetch_packet_state(level, context.stripes->get_stripe(stripe).header);
      }
      nic.get_endpoint().prefetch_state(level, context.turn_count);
    });
  };

  prefetch_level(1, PrefetchLevel::kWindows);
  prefetch_level(2, PrefetchLevel::kDependents);
  visit_task(2, [&](const NicTask&, const nic::SimulatedNic& nic, const StripeLists& lists) {
    for (const std::uint32_t stripe : lists.data) {
      nic.get_endpoint().prefetch_packet_state(PrefetchLevel::kDependents,
                                               context.stripes->get_stripe(stripe).header);
    }
  });
  prefetch_level(3, PrefetchLevel::kRecords);
  visit_task(3, [&](const NicTask& task, const nic::SimulatedNic& nic, const StripeLists& lists) {
    for (const std::uint32_t stripe : lists.data) {
      const transport::PacketHeader& header = context.stripes->get_stripe(stripe).header;
      nic.prefetch_state(header);
      context.recorder->prefetch_placement(task.nic_index, header);
    }
  });
  visit_task(4, [&](const NicTask& task, const nic::SimulatedNic& nic, StripeLists& lists) {
    nic.get_endpoint().prefetch_state(PrefetchLevel::kQueues, context.turn_count);
    list_stripes(task, *context.stripes, lists);
  });
  LineCursor cursor;
  visit_task(kDepth, [&](const NicTask& task, const nic::SimulatedNic& nic, const StripeLists&) {
    // The first line starts the page walk while the other misses of this call hide it.
    prefetch_line(&nic);
    const std::size_t spread_size =
        position < 0 ? 0 : std::min(sizeof(nic), tasks[position].arrival_count * kCacheLineSize);
    const auto* const bytes = reinterpret_cast<const std::byte*>(&nic);
    prefetch_bytes(bytes + spread_size, sizeof(nic) - spread_size);
    cursor = LineCursor({bytes, spread_size});
    context.ports->prefetch_ports(task.nic_index);
    context.recorder->prefetch_receiver(task.nic_index);
  });
  return cursor;
}

}  // namespace spray::engine
