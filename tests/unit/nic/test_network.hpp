#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/hash.hpp"
#include "sim/nic/leaf_nics.hpp"

namespace spray::nic {

// What the test network does to data packets. It also reorders all packets.
struct Impairments {
  std::uint32_t corruption_period = 0;   // Every n-th packet has a payload bit flipped; 0: none.
  std::uint32_t duplication_period = 0;  // Every n-th packet arrives again; 0: none.
  Picoseconds duplicate_delay{0};
};

// Keeps the joined records and ignores the other measurements.
struct RecordList {
  std::vector<WriteRecord> records;

  void record_write(const WriteRecord& record) { records.push_back(record); }
  void record_write_times(std::uint32_t /*nic_index*/, std::uint32_t /*write_index*/,
                          metrics::WriteTimes /*times*/) {}
  void record_first_post(const auto&... /*arguments*/) {}
  void record_rank(const auto&... /*arguments*/) {}
  RecordList& get_evidence_collector() { return *this; }
  void record_arrival(const auto&... /*arguments*/) {}
  void record_discarded_packet(const auto&... /*arguments*/) {}
  void record_port_event(const auto&... /*arguments*/) {}
  void record_observation(NicId /*nic*/, const transport::RouteObservation& /*observation*/,
                          Picoseconds /*time*/) {}
  void record_post(const auto&... /*arguments*/) {}
  void record_completion(const auto&... /*arguments*/) {}
  void record_final_packet(const auto&... /*arguments*/) {}
  void record_unplaced_packet(const auto&... /*arguments*/) {}
  void record_placement(const auto&... /*arguments*/) {}
  void record_missing_packet(const auto&... /*arguments*/) {}
  void record_trimmed_header(const auto&... /*arguments*/) {}
  void record_path_event(const auto&... /*arguments*/) {}
  void record_endpoint(const auto&... /*arguments*/) {}
  void record_fault_loss(const auto&... /*arguments*/) {}
};

// Runs a scenario whose NICs share one leaf, over a network with no queues, on any `Endpoint`.
template <typename Endpoint>
class TestNetwork {
 public:
  TestNetwork(const Scenario& scenario, Impairments impairments)
      : scenario_(scenario),
        impairments_(impairments),
        topology_(scenario.fabric),
        environment_(scenario_, topology_),
        leaf_(environment_, 0, recorder_) {
    SPRAY_CHECK(topology_.get_leaf_count() == 1);
  }

  // Returns the records in completion order. Throws RunError if a self-check fails.
  std::vector<WriteRecord> run_steps() {
    for (std::uint32_t step = 0; step < scenario_.job.step_count; ++step) {
      leaf_.start_step(step, std::max(now_, step * scenario_.job.step_period));
      while (leaf_.get_progress().open_count != 0) {
        run_next_event();
        deliver_messages();
      }
      leaf_.cancel_blocked_writes();
      deliver_messages();
      leaf_.finish_step();
    }
    return recorder_.records;
  }

 private:
  struct Packet {
    transport::Stripe stripe;
    transport::Member member;
    std::vector<std::byte> payload;
    bool is_corrupt;
  };

  void deliver_messages() {
    leaf_.handle_messages(leaf_.get_outbox());
    leaf_.get_outbox().clear();
  }

  void run_next_event() {
    Picoseconds time = packets_.empty() ? kNever : packets_.begin()->first;
    for (std::uint32_t index = 0; index < leaf_.get_nic_count(); ++index) {
      time = std::min(time, leaf_.get_nic(index).get_next_deadline());
    }
    SPRAY_CHECK(time != kNever);
    now_ = std::max(now_, time);
    while (!packets_.empty() && packets_.begin()->first <= now_) {
      receive_packet(packets_.extract(packets_.begin()).mapped());
    }
    for (std::uint32_t index = 0; index < leaf_.get_nic_count(); ++index) {
      auto& nic = leaf_.get_nic(index);
      transport::Stripe stripe{};
      while (nic.get_next_deadline() <= now_ && nic.poll_stripe(now_, stripe)) {
        send_stripe(nic, stripe);
      }
    }
  }

  void receive_packet(const Packet& packet) {
    auto& nic = leaf_.get_nic(packet.stripe.header.destination);
    if (packet.is_corrupt) {
      nic.handle_corrupt_packet(packet.stripe, packet.member, 8 * kHeaderSize + 3, now_,
                                packet.payload);
    } else {
      nic.handle_packet(packet.stripe, packet.member, now_, packet.payload);
    }
  }

  void send_stripe(const auto& nic, const transport::Stripe& stripe) {
    const bool is_data = stripe.header.kind == transport::PacketKind::kData;
    std::uint8_t member_index = 0;
    for (std::uint8_t plane = 0; plane < static_cast<std::uint8_t>(scenario_.fabric.plane_count);
         ++plane) {
      if ((stripe.header.plane_mask >> plane & 1) == 0) {
        continue;
      }
      data_count_ += is_data ? 1 : 0;
      const auto is_due = [&](std::uint32_t period) {
        return is_data && period != 0 && data_count_ % period == 0;
      };
      Packet packet{.stripe = stripe,
                    .member = {.index = member_index++, .plane = plane, .marks = 0},
                    .payload = {},
                    .is_corrupt = is_due(impairments_.corruption_period)};
      if (has_real_payload(stripe)) {
        const std::span<const std::byte> payload = nic.read_payload(stripe, packet.member.index);
        packet.payload.assign(payload.begin(), payload.end());
      }
      // Each route has its own fixed latency, so it is FIFO like a real one.
      const Picoseconds arrival_time =
          now_ + 2 * scenario_.fabric.link_delay +
          Picoseconds{reduce_to_range(hash_values(plane, stripe.header.label), 2'000'000)};
      packets_.emplace(arrival_time, packet);
      if (is_due(impairments_.duplication_period)) {
        packets_.emplace(arrival_time + impairments_.duplicate_delay, packet);
      }
    }
  }

  Scenario scenario_;
  Impairments impairments_;
  Topology topology_;
  Environment environment_;
  RecordList recorder_;
  BasicLeafNics<Endpoint, RecordList> leaf_;
  std::multimap<Picoseconds, Packet> packets_;
  Picoseconds now_{0};
  std::uint32_t data_count_ = 0;
};

}  // namespace spray::nic
