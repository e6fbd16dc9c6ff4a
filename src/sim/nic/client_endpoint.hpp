#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "sim/nic/client_messages.hpp"
#include "sim/nic/clocked_endpoint.hpp"
#include "sim/nic/environment.hpp"
#include "sim/workload/simulated_memory.hpp"
#include "transport/endpoint.hpp"

namespace spray::nic {

// Set in the incarnation of every packet between two ClientEndpoints while it is in the fabric.
inline constexpr std::uint32_t kClientPacketBit = 1U << 31;

inline bool is_client_packet(const transport::PacketHeader& header) {
  return (header.incarnation & kClientPacketBit) != 0;
}

// A NIC's second transport endpoint, for an attached client program. Like a virtual function, it
// shares only the ports with the endpoint that carries the scenario's traffic, so that neither can
// fail the other's connections. A NIC without a client gets one when a client's packet arrives,
// because probes and loss reports can be addressed to any NIC.
class ClientEndpoint {
 public:
  // `environment` must outlive the endpoint.
  ClientEndpoint(const Environment& environment, NicId id, PlaneMask down_planes);

  // Keys on the wire depend on `epoch`, so that a packet from before a rollback places nothing.
  void handle_input(const ClientInput& input, std::uint64_t epoch, bool is_host_crashed,
                    Picoseconds now);
  // Call it after each round. Returns nothing if there has been no event since the last call.
  [[nodiscard]] std::optional<ClientOutput> take_output(Picoseconds now);
  [[nodiscard]] std::size_t get_open_write_count() const {
    return writes_.size() - free_slots_.size();
  }

  void handle_packet(transport::PacketHeader header, transport::Member member,
                     const workload::Payload& payload, Picoseconds now);
  void handle_link_signal(std::uint32_t plane, bool is_up, Picoseconds now);
  void handle_port_backlog(std::uint32_t plane, Picoseconds idle_time);
  void handle_host_crash();
  void handle_host_restart(Picoseconds now);

  // Endpoint::poll_stripe for this endpoint and the scenario's, which take turns.
  template <typename Endpoint>
  [[nodiscard]] bool poll_shared_ports(Endpoint& scenario_endpoint, Picoseconds now,
                                       transport::Stripe& stripe) {
    if (!(has_turn_ && poll_stripe(now, stripe)) && !scenario_endpoint.poll_stripe(now, stripe) &&
        !poll_stripe(now, stripe)) {
      return false;
    }
    occupy_ports(stripe.header, now);
    for (PlaneMask planes = stripe.header.plane_mask; planes != 0; planes &= planes - 1) {
      const std::uint32_t plane = transport::find_lowest_bit(planes);
      if (is_client_packet(stripe.header)) {
        scenario_endpoint.handle_port_backlog(plane, idle_times_[plane]);
      } else {
        endpoint_.handle_port_backlog(plane, idle_times_[plane]);
      }
    }
    return true;
  }

  [[nodiscard]] std::span<const std::byte> read_payload(std::uint64_t source_address,
                                                        std::uint32_t size) const;
  [[nodiscard]] const transport::MemberLabels& get_member_labels() const {
    return endpoint_.get_member_labels();
  }
  [[nodiscard]] Picoseconds get_next_deadline() const { return endpoint_.get_next_deadline(); }
  [[nodiscard]] bool is_idle() const { return endpoint_.is_idle(); }

  // A client cannot roll back, so the restored endpoint has crashed. Only its incarnation counter
  // matters: an acknowledgement in the checkpoint must not match a later write.
  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(endpoint_, idle_times_);
    if constexpr (Archive::kIsReader) {
      endpoint_.reset();
    }
  }

 private:
  struct Write {
    std::vector<std::byte> source;
    ClientId peer = 0;  // 0 if the slot is free.
    NicId peer_nic = 0;
    std::uint32_t generation = 0;
    std::uint32_t part_bit = 0;  // Marks the packets of a split write.
    ClientCompletedWrite identity{};
  };

  struct Registration {
    std::uint64_t size = 0;
    std::uint64_t number = 0;  // Unlike the key, it is never reused.
  };

  [[nodiscard]] transport::MemoryKey compute_key_mask(ClientId client, NicId nic,
                                                      Picoseconds now) const;
  [[nodiscard]] std::uint32_t compute_boot_count(ClientId client, NicId nic, Picoseconds now) const;
  void start_boot(Picoseconds now);
  void detach_client();
  void apply_command(const ClientCommand& command, bool is_host_crashed, Picoseconds now);
  void post_write(const ClientCommand& command, bool is_host_crashed, Picoseconds now);
  [[nodiscard]] bool is_flushed(const Write& write) const;
  void fail_crashed_posts();
  void complete_write(std::size_t slot, std::uint32_t status);
  [[nodiscard]] const Write& get_write(std::uint64_t source_address) const;
  void drain_completions();
  void record_placement(const transport::PacketHeader& header, transport::Placement placement,
                        const workload::Payload& payload);
  // Returns the key with which the transport handles a packet of a split write's later part.
  [[nodiscard]] transport::MemoryKey resolve_part_key(const transport::PacketHeader& header) const;
  [[nodiscard]] bool poll_stripe(Picoseconds now, transport::Stripe& stripe);
  void occupy_ports(const transport::PacketHeader& header, Picoseconds now);

  const Environment* environment_;
  NicId id_;
  ClockedEndpoint<transport::Endpoint> endpoint_;
  transport::PlaneEvidenceCounter evidence_{environment_->scenario->fabric.plane_count};
  std::array<Picoseconds, kMaxPlaneCount> idle_times_{};  // Of the ports, with both endpoints.
  bool has_turn_ = true;
  bool is_answering_ = true;

  ClientId client_ = 0;
  std::uint64_t epoch_ = 0;
  transport::MemoryKey key_mask_ = 0;  // A key on the wire is the client's key XOR this.
  std::map<transport::MemoryKey, Registration> registrations_;
  std::uint64_t registration_count_ = 0;
  // By source: the number of the registration that took the first part of its latest split write.
  std::map<NicId, std::uint64_t> placed_registrations_;
  std::map<ClientId, std::uint32_t> failed_generations_;
  std::vector<std::byte> uploaded_source_;  // Of the next write.
  std::vector<Write> writes_;               // By slot.
  std::vector<std::size_t> free_slots_;
  std::vector<std::size_t> crashed_slots_;  // Posted on the crashed host, in order.
  Picoseconds crashed_post_deadline_{0};
  bool has_posted_ = false;
  transport::Counters reported_counters_;
  ClientOutput output_;
};

}  // namespace spray::nic
