#pragma once

#include <array>
#include <cstdint>

#include "analysis/suspects/component_index.hpp"

namespace spray::suspects {

// What an endpoint can observe of a fault.
enum class Signal : std::uint8_t {
  // From the joined logs. No queue explains these.
  kLost,  // Or corrupt, which a control packet cannot be without being lost.
  kLateData,
  kLateControl,
  // From a NIC's own port.
  kPortDown,
  kPortSlow,
  // From the transports, if the logs are a sample. Congestion can cause the last two.
  kReportedCorrupt,
  kReportedLost,
  kReportedLate,
};
inline constexpr std::size_t kSignalCount = static_cast<std::size_t>(Signal::kReportedLate) + 1;

constexpr bool is_port_signal(Signal signal) {
  return signal == Signal::kPortDown || signal == Signal::kPortSlow;
}
constexpr bool is_reported_signal(Signal signal) { return signal >= Signal::kReportedCorrupt; }

template <typename Value>
struct BySignal : std::array<Value, kSignalCount> {
  Value& operator[](Signal signal) { return this->data()[static_cast<std::size_t>(signal)]; }
  const Value& operator[](Signal signal) const {
    return this->data()[static_cast<std::size_t>(signal)];
  }
};

// One occurrence of a signal. A port's own has a route from its NIC to itself.
struct Event {
  Route route{};
  std::uint8_t plane = 0;
  Signal signal = Signal::kLost;
  bool is_data = true;
  bool is_corrupt = false;
  bool is_doubtful =
      false;  // A report of lateness, or of a loss while most such packets did arrive.
  Congestion congestion = Congestion::kNone;  // On its route at its time.
  Picoseconds time{0};              // For a logged packet, that of its stripe's departure.
  Picoseconds observation_time{0};  // When an endpoint could know of it.
  float count = 1.0F;               // The packets or port events that it stands for.
  float excess_delay_ns = 0.0F;
  // Until a port's last event, or until a logged packet has surely passed its last switch.
  Picoseconds duration{0};
  std::uint32_t core_code = 0;  // See RouteLabelFormat.
  float period = 1.0F;          // One in this many sampled reports like it became an event.
};

// A stripe in the joined logs.
struct LoggedStripe {
  Route route{};
  std::uint32_t delay_ns = 0;  // Until its last member arrived. 0 if the logs are a sample.
  Picoseconds time{0};
  // The planes of the members that show the absence of each signal. A member that congestion can
  // have delayed or dropped shows neither its presence nor its absence.
  BySignal<PlaneMask> unaffected{};
};

}  // namespace spray::suspects
