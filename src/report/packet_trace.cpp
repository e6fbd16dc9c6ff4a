#include "report/packet_trace.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <iterator>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>

#include "report/run_summary.hpp"

namespace spray::report {
namespace {

using fabric::Hop;
using fabric::HopEvent;
using fabric::HopOutcome;
using transport::PacketKind;

// The events of one transmission of a packet, hop by hop.
using Journey = std::vector<const HopEvent*>;

constexpr std::array kHopNames{"NIC port", "leaf uplink", "spine port", "leaf downlink"};
constexpr std::array kOutcomeNames{"delivered", "corrupted", "trimmed", "dropped", "lost"};

// The connection's counters and instants are process 1; plane p is process 2 + p.
constexpr std::uint32_t kConnectionProcess = 1;
constexpr std::uint32_t kFirstPlaneProcess = 2;
constexpr std::uint32_t kFirstControlLane = 1'000'000;

const char* get_hop_name(const HopEvent& event) {
  return kHopNames.at(static_cast<std::size_t>(event.link.hop));
}

bool is_data(const HopEvent& event) { return event.header.kind == PacketKind::kData; }

bool is_trimmed(const HopEvent& event) {
  return is_data(event) && (event.member.marks & transport::PacketMarks::kTrimmed) != 0;
}

// What `event.outcome` applies to. After a trim, only the header is left.
std::string_view get_packet_class_name(const HopEvent& event) {
  if (!is_data(event)) {
    return "control";
  }
  return is_trimmed(event) && event.outcome != HopOutcome::kTrimmed ? "header" : "data";
}

std::uint64_t get_data_key(const HopEvent& event) {
  return std::uint64_t{event.header.incarnation} << 32 |
         (event.header.sequence + event.member.index);
}

std::string_view get_control_name(PacketKind kind) {
  switch (kind) {
    case PacketKind::kAck:
      return "ACK";
    case PacketKind::kProbe:
      return "probe";
    case PacketKind::kProbeReply:
      return "probe reply";
    default:
      return "control";
  }
}

// What the events of one journey share.
auto get_identity(const HopEvent& event) {
  const transport::PacketHeader& header = event.header;
  return std::tuple(header.source, header.kind, header.incarnation, header.sequence, header.label,
                    header.words, event.link.plane);
}

// `events` must be sorted by time, with a trim before the fate of its header.
std::vector<Journey> join_journeys(const std::vector<HopEvent>& events) {
  using Continuation = std::pair<Picoseconds, decltype(get_identity(events.front()))>;
  std::vector<Journey> journeys;
  std::map<Continuation, std::size_t> open_journeys;
  for (const HopEvent& event : events) {
    const auto entry = open_journeys.extract({event.enqueue_time, get_identity(event)});
    const std::size_t index = entry ? entry.mapped() : journeys.size();
    (entry ? journeys[index] : journeys.emplace_back()).push_back(&event);
    if (event.outcome == HopOutcome::kTrimmed) {
      open_journeys[{event.enqueue_time, get_identity(event)}] = index;
    } else if (event.arrival_time != kNever && event.link.hop != Hop::kLeafToNic) {
      open_journeys[{event.arrival_time, get_identity(event)}] = index;
    }
  }
  return journeys;
}

// The event in which a host discards the packet of `last_hop`, or null. `discards` must be sorted
// by identity, then by time.
const HopEvent* find_discard(const std::vector<HopEvent>& discards, const HopEvent& last_hop) {
  if (last_hop.link.hop != Hop::kLeafToNic) {
    return nullptr;
  }
  for (const HopEvent& discard :
       std::ranges::equal_range(discards, get_identity(last_hop), {}, get_identity)) {
    if (discard.enqueue_time <= last_hop.arrival_time &&
        last_hop.arrival_time <= discard.start_time) {
      return &discard;
    }
  }
  return nullptr;
}

Picoseconds get_exit_time(const HopEvent& event) {
  return event.arrival_time == kNever ? event.end_time : event.arrival_time;
}

// Viewers keep nanoseconds. Rounding both ends of a slice keeps it inside its parent.
std::int64_t get_nanoseconds(Picoseconds time) {
  return std::chrono::floor<std::chrono::nanoseconds>(time).count();
}

std::string format_microseconds(std::int64_t nanoseconds) {
  return fmt::format("{}.{:03}", nanoseconds / 1000, nanoseconds % 1000);
}

// Every string that it writes is a constant or a number, so none needs escaping.
class TraceFormatter {
 public:
  TraceFormatter(const TraceSelection& selection, std::unordered_set<std::uint64_t> sent_packets)
      : sent_packets_(std::move(sent_packets)) {
    add_name("process_name", {kConnectionProcess, 0},
             fmt::format("NIC {} to NIC {}", selection.source, selection.destination));
    add_name("thread_name", {kConnectionProcess, kConnectionProcess}, "trims, losses and repeats");
  }

  // `discard` is null unless the destination's host has discarded the packet.
  void add_journey(const Journey& journey, const HopEvent* discard) {
    const HopEvent& first = *journey.front();
    const Picoseconds end_time = get_exit_time(*journey.back());
    const Track track = allocate_lane(first, end_time);
    const std::string_view name = classify_journey(first);

    HopOutcome fate = discard == nullptr ? HopOutcome::kSent : HopOutcome::kLost;
    std::string arguments =
        fmt::format(R"("sequence":{},"label":{},"plane":{})",
                    first.header.sequence + (is_data(first) ? first.member.index : 0U),
                    first.header.label, first.link.plane);
    for (const HopEvent* event : journey) {
      fate = std::max(fate, event->outcome);
      if (event->link.hop == Hop::kLeafToSpine && event->outcome != HopOutcome::kTrimmed) {
        arguments += fmt::format(R"(,"spine":{})", event->link.peer);
      }
    }
    if (is_trimmed(*journey.back())) {
      fate = HopOutcome::kTrimmed;
    }
    const char* fate_name = kOutcomeNames.at(static_cast<std::size_t>(fate));
    const bool is_marked = (journey.back()->member.marks & transport::PacketMarks::kEcn) != 0;
    add_slice(
        track,
        fate == HopOutcome::kSent ? std::string(name) : fmt::format("{} ({})", name, fate_name),
        first.enqueue_time, end_time,
        fmt::format(R"({},"ecn":{},"fate":"{}")", arguments, is_marked, fate_name));
    if (name == "repeat") {
      add_instant("repeat", first.enqueue_time, arguments);
    }
    for (const HopEvent* event : journey) {
      add_hop(track, *event, arguments);
    }
    if (discard != nullptr) {
      add_instant(fmt::format("{} lost at the host", get_packet_class_name(*journey.back())),
                  discard->start_time, arguments);
    }
  }

  [[nodiscard]] std::string format_document() const {
    return fmt::format(
        "{{\"displayTimeUnit\":\"ns\",\"otherData\":{{\"format_version\":{}}},\"traceEvents\":[\n{}"
        "\n]}}\n",
        kOutputFormatVersion, text_);
  }

 private:
  struct Track {
    std::uint32_t process;
    std::uint32_t thread;
  };

  std::string_view classify_journey(const HopEvent& first) {
    if (!is_data(first)) {
      return get_control_name(first.header.kind);
    }
    const bool is_new = sent_packets_.insert(get_data_key(first)).second;
    if (first.link.hop != Hop::kNicToLeaf) {
      return "data, joined in flight";
    }
    return is_new ? "data" : "repeat";
  }

  // Slices on one track must nest, so packets in flight together get different lanes.
  Track allocate_lane(const HopEvent& first, Picoseconds end_time) {
    const std::uint32_t process = kFirstPlaneProcess + first.link.plane;
    if (!lane_end_times_.contains({process, true}) && !lane_end_times_.contains({process, false})) {
      add_name("process_name", {process, 0}, fmt::format("plane {}", first.link.plane));
    }
    std::vector<Picoseconds>& end_times = lane_end_times_[{process, is_data(first)}];
    const auto lane = static_cast<std::uint32_t>(
        std::find_if(end_times.begin(), end_times.end(),
                     [&](Picoseconds time) { return time <= first.enqueue_time; }) -
        end_times.begin());
    // A thread id is unique in the file.
    const Track track{
        process, process * 2 * kFirstControlLane + (is_data(first) ? 0 : kFirstControlLane) + lane};
    if (lane == end_times.size()) {
      end_times.emplace_back();
      add_name("thread_name", track, is_data(first) ? "data" : "control");
    }
    end_times[lane] = end_time;
    return track;
  }

  void add_hop(Track track, const HopEvent& event, std::string_view packet_arguments) {
    const char* hop_name = get_hop_name(event);
    if (event.outcome != HopOutcome::kSent) {
      add_instant(fmt::format("{} {} at the {}", get_packet_class_name(event),
                              kOutcomeNames.at(static_cast<std::size_t>(event.outcome)), hop_name),
                  event.start_time, packet_arguments);
    }
    if (event.start_time > event.enqueue_time) {
      add_slice(track, fmt::format("queue at {}", hop_name), event.enqueue_time, event.start_time,
                "");
    }
    if (get_exit_time(event) == event.start_time) {
      return;
    }
    add_slice(track, hop_name, event.start_time, get_exit_time(event),
              fmt::format(R"("leaf":{},"{}":{})", event.link.leaf,
                          fabric::is_nic_hop(event.link.hop) ? "nic" : "spine", event.link.peer));
    if (is_data(event) && (event.member.marks & transport::PacketMarks::kTrimmed) == 0) {
      add_counter(fmt::format("queueing at {}", hop_name), event.enqueue_time, "ns",
                  static_cast<double>(get_nanoseconds(event.start_time - event.enqueue_time)));
    }
    if (is_data(event) && event.link.hop == Hop::kNicToLeaf && event.window != window_) {
      window_ = event.window;
      add_counter("window", event.enqueue_time, "packets", window_);
    }
  }

  void add_name(std::string_view kind, Track track, std::string_view name) {
    add_record("M", kind, track, Picoseconds{0}, "", fmt::format(R"("name":"{}")", name));
  }

  void add_slice(Track track, std::string_view name, Picoseconds start_time, Picoseconds end_time,
                 std::string_view arguments) {
    const std::int64_t duration = get_nanoseconds(end_time) - get_nanoseconds(start_time);
    add_record("X", name, track, start_time, R"(,"dur":)" + format_microseconds(duration),
               arguments);
  }

  void add_instant(std::string_view name, Picoseconds time, std::string_view arguments) {
    add_record("i", name, {kConnectionProcess, kConnectionProcess}, time, R"(,"s":"t")", arguments);
  }

  void add_counter(std::string_view name, Picoseconds time, std::string_view unit, double value) {
    add_record("C", name, {kConnectionProcess, kConnectionProcess}, time, "",
               fmt::format(R"("{}":{})", unit, value));
  }

  void add_record(std::string_view phase, std::string_view name, Track track, Picoseconds time,
                  std::string_view fields, std::string_view arguments) {
    fmt::format_to(std::back_inserter(text_),
                   R"({}{{"ph":"{}","name":"{}","pid":{},"tid":{},"ts":{}{},"args":{{{}}}}})",
                   text_.empty() ? "" : ",\n", phase, name, track.process, track.thread,
                   format_microseconds(get_nanoseconds(time)), fields, arguments);
  }

  std::string text_;
  std::unordered_set<std::uint64_t> sent_packets_;
  std::map<std::pair<std::uint32_t, bool>, std::vector<Picoseconds>> lane_end_times_;
  double window_ = -1.0;
};

}  // namespace

void PacketTrace::add_event(const HopEvent& event) {
  const bool is_reply =
      event.header.kind == PacketKind::kAck || event.header.kind == PacketKind::kProbeReply;
  if (event.header.source != (is_reply ? selection_.destination : selection_.source) ||
      event.start_time >= selection_.end_time) {
    return;
  }
  if (event.outcome == HopOutcome::kDiscarded) {
    if (event.start_time >= selection_.start_time && !has_overflowed_) {
      discards_.push_back(event);
    }
  } else if (event.enqueue_time < selection_.start_time) {
    if (is_data(event)) {
      earlier_packets_.insert(get_data_key(event));
    }
  } else if (events_.size() < kMaxEventCount) {
    events_.push_back(event);
  } else {
    has_overflowed_ = true;
  }
}

std::string PacketTrace::format_json() {
  const auto get_order = [](const HopEvent& event) {
    return std::tuple(event.enqueue_time, event.link.hop, event.outcome != HopOutcome::kTrimmed,
                      event.start_time, get_identity(event), event.outcome);
  };
  std::sort(events_.begin(), events_.end(), [&](const HopEvent& left, const HopEvent& right) {
    return get_order(left) < get_order(right);
  });
  std::ranges::sort(discards_, {}, [](const HopEvent& event) {
    return std::pair(get_identity(event), event.start_time);
  });
  TraceFormatter formatter(selection_, earlier_packets_);
  for (const Journey& journey : join_journeys(events_)) {
    formatter.add_journey(journey, find_discard(discards_, *journey.back()));
  }
  return formatter.format_document();
}

}  // namespace spray::report
