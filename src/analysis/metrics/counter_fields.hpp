#pragma once

#include <array>
#include <cstdint>

#include "transport/work.hpp"

namespace spray::metrics {

struct CounterField {
  const char* key;  // In the `packets` object of summary.json; null if it is reported elsewhere.
  std::uint64_t transport::Counters::*member;
};

// The transport counters that a run adds up.
inline constexpr std::array kCounterFields{
    CounterField{"data", &transport::Counters::data_packets},
    CounterField{"retransmitted", &transport::Counters::retransmitted_packets},
    CounterField{"parity", &transport::Counters::parity_packets},
    CounterField{"spurious", &transport::Counters::spurious_packets},
    CounterField{"marked", &transport::Counters::marked_packets},
    CounterField{"control", &transport::Counters::control_packets},
    CounterField{"timeouts", &transport::Counters::timeouts},
    CounterField{"rejected", &transport::Counters::rejected_packets},
    CounterField{nullptr, &transport::Counters::opened_connections},
};

}  // namespace spray::metrics
