#include "fuzz/history_runner.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "fuzz/history_model.hpp"
#include "fuzz/random_stream.hpp"
#include "transport/endpoint.hpp"

namespace spray::fuzz {
namespace {

class HistoryRunner {
 public:
  explicit HistoryRunner(std::uint64_t seed)
      : random_(~seed),
        topology_({.host_count = 4, .nics_per_host = 1, .nics_per_leaf = 2}),
        profile_(draw_profile(seed)),
        loss_probability_(random_.draw_element({0.0, 0.02, 0.2})),
        delay_probability_(random_.draw_element({0.0, 0.05, 0.5})) {
    for (NicId nic = 0; nic <= kSenderCount; ++nic) {
      endpoints_.emplace_back(profile_, nic);
    }
  }

  Verdict run_history() {
    Verdict verdict;
    try {
      run_calls();
    } catch (const RunError& error) {
      verdict.violation = fmt::format("{}\n{}", error.what(), event_log_);
    }
    verdict.coverage.write_count = model_.get_write_count();
    verdict.coverage.error_count = model_.count_errors();
    for (const transport::Endpoint& endpoint : endpoints_) {
      verdict.coverage.data_packet_count += endpoint.get_counters().data_packets;
      verdict.coverage.retransmission_count += endpoint.get_counters().retransmitted_packets;
    }
    return verdict;
  }

 private:
  static constexpr NicId kReceiver = 0;
  static constexpr NicId kSenderCount = 2;  // One on the receiver's leaf, and one on the other.
  static constexpr std::uint32_t kMtu = 4096;
  static constexpr std::uint32_t kRegionSize = 100 * kMtu;
  static constexpr std::uint32_t kKeyCount = 2;
  static constexpr std::uint32_t kCallCount = 48;
  static constexpr std::uint32_t kMaxReplayCount = 256;
  static constexpr int kMaxTimeoutCount = 64;  // In which the last writes must complete.

  struct Packet {
    transport::PacketHeader header;
    transport::Member member;
  };

  transport::Profile draw_profile(std::uint64_t seed) {
    using namespace std::chrono_literals;
    const bool is_host_network = random_.draw_boolean(0.5);
    transport::TransportConfig config;
    config.mtu = kMtu;
    config.timeout = is_host_network ? 200ms : 1ms;
    config.initial_sequence = 0 - random_.draw_index(200);
    return is_host_network ? transport::Profile(config, transport::HostNetwork{}, seed)
                           : transport::Profile(config, topology_, seed);
  }

  void run_calls() {
    toggle_region();
    for (std::uint32_t index = 0; index < kCallCount; ++index) {
      make_call();
      if (random_.draw_boolean(0.7)) {
        run_until(now_ + draw_delay());
      }
    }
    for (int count = 0; model_.has_open_write(); ++count) {
      if (count == kMaxTimeoutCount) {
        throw RunError("a write never completed");
      }
      run_until(now_ + profile_.config.timeout);
    }
    replay_packets();
    run_until(now_ + profile_.config.timeout);
  }

  void make_call() {
    const std::uint32_t percentile = random_.draw_index(100);
    const NicId sender = random_.draw_integer(1, kSenderCount);
    if (percentile < 50) {
      post_write(sender);
    } else if (percentile < 75) {
      toggle_region();
    } else if (percentile < 92) {
      replay_packets();
    } else if (percentile < 95) {
      log_event("the receiver restarts");
      endpoints_[kReceiver].reset();
      model_.record_receiver_restart();
      first_key_ += kKeyCount;
      toggle_region();
    } else if (percentile < 98) {
      log_event(fmt::format("NIC {} restarts", sender));
      endpoints_[sender].reset();
      model_.record_sender_restart(sender);
    } else {
      isolated_nic_ = random_.draw_element({kReceiver, sender});
      log_event(fmt::format("NIC {} receives nothing for about a timeout", *isolated_nic_));
      run_until(now_ +
                random_.draw_duration(profile_.config.timeout / 2, 2 * profile_.config.timeout));
      isolated_nic_.reset();
    }
  }

  void post_write(NicId sender) {
    transport::WriteRequest request;
    request.destination = kReceiver;
    request.key = first_key_ + random_.draw_index(kKeyCount);
    request.size = random_.draw_boolean(0.2) ? random_.draw_index(2)
                                             : random_.draw_log_uniform(kMtu / 2, kRegionSize);
    request.context = request.immediate = model_.get_write_count();
    request.remote_offset =
        random_.draw_integer(0, kRegionSize - static_cast<std::uint32_t>(request.size));
    request.source_address = request.context * kRegionSize;
    request.has_immediate = true;
    request.peer_boot_count = endpoints_[kReceiver].get_boot_count();
    log_event(fmt::format("NIC {} posts write {}: key {}, offset {}, size {}", sender,
                          request.context, request.key, request.remote_offset, request.size));
    model_.record_post(sender, request, endpoints_[sender].post_write(request, now_));
  }

  // Registers a key, revokes it, or does both.
  void toggle_region() {
    const transport::MemoryKey key = first_key_ + random_.draw_index(kKeyCount);
    if (model_.has_region(key)) {
      log_event(fmt::format("key {} is revoked", key));
      SPRAY_CHECK(endpoints_[kReceiver].revoke_region(key));
      model_.record_revocation(key);
      if (random_.draw_boolean(0.3)) {
        return;
      }
    }
    const std::uint64_t size = random_.draw_boolean(0.8) ? kRegionSize : kRegionSize / 2;
    log_event(fmt::format("key {} is registered with size {}", key, size));
    SPRAY_CHECK(endpoints_[kReceiver].register_region(key, 0, size));
    model_.record_registration(key, size);
  }

  void replay_packets() {
    if (sent_packets_.empty()) {
      return;
    }
    const std::size_t begin =
        sent_packets_.size() -
        std::min<std::size_t>(random_.draw_log_uniform(1, 2 * sent_packets_.size()),
                              sent_packets_.size());
    const std::size_t end = std::min(begin + kMaxReplayCount, sent_packets_.size());
    log_event(fmt::format("packets {} to {} are repeated", begin, end - 1));
    for (std::size_t index = begin; index < end; ++index) {
      arrivals_.emplace(now_ + draw_delay(), sent_packets_[index]);
    }
  }

  Picoseconds draw_delay() {
    return random_.draw_duration(profile_.round_trip / 8, 16 * profile_.round_trip);
  }

  void run_until(Picoseconds end_time) {
    while (true) {
      Picoseconds time = arrivals_.empty() ? kNever : arrivals_.begin()->first;
      for (const transport::Endpoint& endpoint : endpoints_) {
        time = std::min(time, endpoint.get_next_deadline());
      }
      now_ = std::clamp(time, now_, end_time);
      if (time > end_time) {
        return;
      }
      if (!arrivals_.empty() && arrivals_.begin()->first <= now_) {
        receive_packet(arrivals_.extract(arrivals_.begin()).mapped());
      }
      for (transport::Endpoint& endpoint : endpoints_) {
        send_packets(endpoint);
        record_completions(endpoint);
      }
    }
  }

  void receive_packet(const Packet& packet) {
    const NicId destination = packet.header.destination;
    if (destination == isolated_nic_ || destination > kSenderCount) {
      return;
    }
    transport::Endpoint& endpoint = endpoints_[destination];
    const auto record_placement = [&](const transport::PacketHeader& header,
                                      transport::Placement placement,
                                      std::span<const std::byte> /*bytes*/) {
      model_.record_placement(header.data.immediate, placement);
    };
    const auto placement = endpoint.handle_packet(packet.header, packet.member, now_);
    if (placement) {
      record_placement(packet.header, *placement, {});
    }
    if (transport::is_decoder_input(packet.header, packet.member, placement.has_value())) {
      endpoint.decode_parity(packet.header, packet.member, {}, now_, record_placement);
    }
  }

  void send_packets(transport::Endpoint& endpoint) {
    for (transport::Stripe stripe{}; endpoint.poll_stripe(now_, stripe);) {
      std::uint8_t index = 0;
      for (PlaneMask planes = stripe.header.plane_mask; planes != 0; planes &= planes - 1) {
        sent_packets_.push_back(
            {stripe.header,
             {index++, static_cast<std::uint8_t>(transport::find_lowest_bit(planes)), 0}});
        if (!random_.draw_boolean(loss_probability_)) {
          const bool is_delayed = random_.draw_boolean(delay_probability_);
          arrivals_.emplace(
              now_ + profile_.round_trip / 2 + (is_delayed ? draw_delay() : Picoseconds{0}),
              sent_packets_.back());
        }
      }
    }
  }

  void record_completions(transport::Endpoint& endpoint) {
    while (const std::optional<transport::Completion> completion = endpoint.poll_completion()) {
      if (completion->kind == transport::CompletionKind::kReceive) {
        log_event(fmt::format("write {} is delivered", completion->immediate));
        model_.record_delivery(completion->immediate);
      } else {
        log_event(fmt::format("write {} completes: {}", completion->context,
                              transport::get_status_name(completion->status)));
        model_.record_completion(static_cast<std::uint32_t>(completion->context),
                                 completion->status);
      }
    }
  }

  void log_event(std::string_view text) {
    event_log_ += fmt::format("{} ps: {}\n", now_.count(), text);
  }

  RandomStream random_;
  Topology topology_;
  transport::Profile profile_;
  double loss_probability_;
  double delay_probability_;
  std::vector<transport::Endpoint> endpoints_;
  std::vector<Packet> sent_packets_;
  std::multimap<Picoseconds, Packet> arrivals_;
  std::optional<NicId> isolated_nic_;
  transport::MemoryKey first_key_ = 1;  // A restarted receiver must use new keys.
  Picoseconds now_{0};
  HistoryModel model_;
  std::string event_log_;
};

}  // namespace

Verdict check_history(std::uint64_t seed) { return HistoryRunner(seed).run_history(); }

}  // namespace spray::fuzz
