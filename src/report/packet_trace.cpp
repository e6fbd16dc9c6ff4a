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

constexpr std::array kHopNames{"NIC port",      "leaf uplink",  "spine port",
                               "leaf downlink", "spine uplink", "core port"};
constexpr std::array kOutcomeNames{"delivered", "duplicated", "corrupted",
                                   "trimmed",   "dropped",    "lost"};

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

// What is left of a packet. The copies of a duplicated one can differ in it.
enum class Content : std::uint8_t { kData, kCorruptData, kHeader, kControl };
constexpr std::array kContentNames{"data", "corrupt data", "header", "control"};

Content get_earlier_content(const HopEvent& event) {
  if (!is_data(event)) {
    return Content::kControl;
  }
  if (is_trimmed(event) && event.outcome != HopOutcome::kTrimmed) {
    return Content::kHeader;
  }
  return event.has_intact_data ? Content::kData : Content::kCorruptData;
}

Content get_later_content(const HopEvent& event) {
  const Content content = is_trimmed(event) ? Content::kHeader : get_earlier_content(event);
  return content == Content::kData && event.outcome == HopOutcome::kCorrupted
             ? Content::kCorruptData
             : content;
}

// What `event.outcome` applies to. summary.json counts exactly the events of "data": a full buffer
// takes corrupt data for data, whereas a fault cannot destroy it again.
std::string_view get_packet_class_name(const HopEvent& event) {
  const Content content = get_earlier_content(event);
  const bool is_buffer_full =
      event.outcome == HopOutcome::kTrimmed || event.outcome == HopOutcome::kDropped;
  return content == Content::kCorruptData && is_buffer_full
             ? "data"
             : kContentNames.at(static_cast<std::size_t>(content));
}

std::string format_packet_arguments(const HopEvent& event) {
  return fmt::format(R"("sequence":{},"label":{},"plane":{})",
                     event.header.sequence + (is_data(event) ? event.member.index : 0U),
                     event.header.label, event.link.plane);
}

std::string format_link_arguments(const fabric::Link& link) {
  return fabric::is_core_hop(link.hop)
             ? fmt::format(R"("pod":{},"spine":{},"core":{})", link.pod, link.peer, link.core)
             : fmt::format(R"("leaf":{},"{}":{})", link.leaf,
                           fabric::is_nic_hop(link.hop) ? "nic" : "spine", link.peer);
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
  using Continuation = std::tuple<Picoseconds, decltype(get_identity(events.front())), Content>;
  std::vector<Journey> journeys;
  std::multimap<Continuation, std::size_t> open_journeys;
  for (const HopEvent& event : events) {
    const auto identity = get_identity(event);
    std::size_t index = journeys.size();
    if (const auto [entry, end] =
            open_journeys.equal_range({event.enqueue_time, identity, get_earlier_content(event)});
        entry != end && event.outcome != HopOutcome::kDuplicated) {
      index = open_journeys.extract(entry).mapped();
    } else {
      journeys.emplace_back();
    }
    journeys[index].push_back(&event);
    if (event.outcome == HopOutcome::kTrimmed) {
      open_journeys.insert({{event.enqueue_time, identity, Content::kHeader}, index});
    } else if (event.arrival_time != kNever && event.link.hop != Hop::kLeafToNic) {
      open_journeys.insert({{event.arrival_time, identity, get_later_content(event)}, index});
    }
  }
  return journeys;
}

// Whether the destination's host discards the packet of each journey. `discards` must be sorted by
// time. Copies of one packet can fit the same discard, which then goes to the earlier one.
std::vector<bool> match_discards(const std::vector<Journey>& journeys,
                                 const std::vector<HopEvent>& discards) {
  std::multimap<std::tuple<decltype(get_identity(discards.front())), Content, Picoseconds>,
                std::size_t>
      arrivals;
  for (std::size_t index = 0; !discards.empty() && index < journeys.size(); ++index) {
    if (const HopEvent& last = *journeys[index].back(); last.link.hop == Hop::kLeafToNic) {
      arrivals.insert({{get_identity(last), get_later_content(last), last.arrival_time}, index});
    }
  }
  std::vector<bool> is_discarded(journeys.size());
  for (const HopEvent& discard : discards) {
    const auto make_key = [&](Picoseconds time) {
      return std::tuple(get_identity(discard), get_earlier_content(discard), time);
    };
    if (const auto arrival = arrivals.lower_bound(make_key(discard.enqueue_time));
        arrival != arrivals.end() && arrival->first <= make_key(discard.start_time)) {
      is_discarded[arrivals.extract(arrival).mapped()] = true;
    }
  }
  return is_discarded;
}

// The last event that summary.json counts, or for other packets than data the worst.
HopOutcome find_fate(const Journey& journey, bool is_discarded) {
  const Content content = get_later_content(*journey.back());
  if (content == Content::kHeader) {
    return HopOutcome::kTrimmed;
  }
  const HopOutcome last_outcome = is_discarded ? HopOutcome::kLost : journey.back()->outcome;
  if (last_outcome == HopOutcome::kDropped ||
      (last_outcome == HopOutcome::kLost && content != Content::kCorruptData)) {
    return last_outcome;
  }
  const bool is_corrupt =
      content == Content::kCorruptData ||
      std::ranges::count(journey, HopOutcome::kCorrupted, &HopEvent::outcome) != 0;
  return is_corrupt ? HopOutcome::kCorrupted : HopOutcome::kSent;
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

  // `is_discarded`: by the destination's host.
  void add_journey(const Journey& journey, bool is_discarded) {
    const HopEvent& first = *journey.front();
    const Picoseconds end_time = get_exit_time(*journey.back());
    const Track track = allocate_lane(first, end_time);
    const std::string_view name = classify_journey(first);

    const HopOutcome fate = find_fate(journey, is_discarded);
    std::string arguments = format_packet_arguments(first);
    if (first.outcome == HopOutcome::kDuplicated) {
      arguments += R"(,"duplicate":true)";
    }
    for (const HopEvent* event : journey) {
      if (event->link.hop == Hop::kLeafToSpine && event->outcome != HopOutcome::kTrimmed) {
        arguments += fmt::format(R"(,"spine":{})", event->link.peer);
      } else if (event->link.hop == Hop::kSpineToCore && event->outcome != HopOutcome::kTrimmed) {
        arguments += fmt::format(R"(,"core":{})", event->link.core);
      }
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
  }

  void add_discard(const HopEvent& discard) {
    add_instant(fmt::format("{} lost at the host", get_packet_class_name(discard)),
                discard.start_time, format_packet_arguments(discard));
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
    if (first.outcome == HopOutcome::kDuplicated) {
      return is_trimmed(first) ? "header" : "data";
    }
    if (transport::is_parity(first.header)) {
      return "parity";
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
              format_link_arguments(event.link));
    if (event.outcome == HopOutcome::kDuplicated) {
      return;
    }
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
    if (is_data(event) && !transport::is_parity(event.header)) {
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
                      event.start_time, get_identity(event), event.outcome, event.has_intact_data,
                      event.member.marks, event.arrival_time);
  };
  std::sort(events_.begin(), events_.end(), [&](const HopEvent& left, const HopEvent& right) {
    return get_order(left) < get_order(right);
  });
  std::ranges::sort(discards_, {}, [](const HopEvent& event) {
    return std::tuple(event.start_time, get_identity(event), get_earlier_content(event));
  });
  TraceFormatter formatter(selection_, earlier_packets_);
  const std::vector<Journey> journeys = join_journeys(events_);
  const std::vector<bool> is_discarded = match_discards(journeys, discards_);
  for (std::size_t index = 0; index < journeys.size(); ++index) {
    formatter.add_journey(journeys[index], is_discarded[index]);
  }
  for (const HopEvent& discard : discards_) {
    formatter.add_discard(discard);
  }
  return formatter.format_document();
}

}  // namespace spray::report
