#include "unit/transport/test_network.hpp"

#include <algorithm>

namespace spray::transport {

TestNetwork::TestNetwork(const TransportConfig& config, std::uint32_t leaf_count,
                         const std::optional<HostNetwork>& host_network)
    : topology_({.host_count = 2 * leaf_count, .nics_per_host = 1, .nics_per_leaf = 2}),
      profile_(host_network ? Profile(config, *host_network, 1) : Profile(config, topology_, 1)),
      completions_(std::size_t{2} * leaf_count) {
  for (NicId nic = 0; nic < 2 * leaf_count; ++nic) {
    SPRAY_CHECK(endpoints_.emplace_back(profile_, nic).register_region(kKey, 0, kMemorySize));
    std::vector<std::uint8_t>& memory = memories_.emplace_back(kMemorySize);
    for (std::size_t offset = 0; offset < kMemorySize; offset += sizeof(std::uint64_t)) {
      const std::uint64_t word = hash_values(nic, offset);
      std::memcpy(&memory[offset], &word, sizeof(word));
    }
  }
}

WriteRequest TestNetwork::make_request(NicId destination, std::uint64_t offset,
                                       std::uint64_t size) {
  return {.destination = destination,
          .key = kKey,
          .remote_offset = offset,
          .source_address = offset,
          .size = size,
          .context = offset,
          .immediate = static_cast<std::uint32_t>(offset),
          .has_immediate = true};
}

void TestNetwork::run_for(Picoseconds duration) {
  const Picoseconds end_time = now_ + duration;
  static_cast<void>(run_until_idle(duration));
  now_ = end_time;
}

bool TestNetwork::run_until_idle(Picoseconds timeout) {
  const Picoseconds end_time = now_ + timeout;
  for (Picoseconds time = find_next_event_time(); time <= end_time; time = find_next_event_time()) {
    now_ = std::max(now_, time);
    run_events();
  }
  const bool is_idle = packets_.empty() && std::ranges::all_of(endpoints_, &Endpoint::is_idle);
  for (const Endpoint& endpoint : endpoints_) {
    SPRAY_CHECK(!is_idle || endpoint.get_unacknowledged_count() == 0);
  }
  return is_idle;
}

bool TestNetwork::is_range_copied(NicId source, NicId destination, std::uint64_t offset,
                                  std::uint64_t size) const {
  return std::ranges::equal(std::span(memories_[source]).subspan(offset, size),
                            std::span(memories_[destination]).subspan(offset, size));
}

std::vector<WriteStatus> TestNetwork::get_statuses(NicId nic) const {
  std::vector<WriteStatus> statuses;
  for (const Completion& completion : completions_[nic]) {
    statuses.push_back(completion.status);
  }
  return statuses;
}

Picoseconds TestNetwork::find_next_event_time() const {
  Picoseconds time = packets_.empty() ? kNever : packets_.begin()->first;
  for (const Endpoint& endpoint : endpoints_) {
    time = std::min(time, endpoint.get_next_deadline());
  }
  return time;
}

void TestNetwork::deliver_packet(const TestPacket& packet) {
  const PacketHeader& header = packet.stripe.header;
  const std::uint32_t mtu = profile_.config.mtu;
  Endpoint& endpoint = endpoints_[header.destination];
  const auto read_source = [&](std::uint64_t offset, std::uint32_t size) {
    return std::as_bytes(
        std::span(memories_[header.source]).subspan(packet.stripe.source_address + offset, size));
  };
  const auto place_payload = [&](const PacketHeader& /*header*/, Placement placement,
                                 std::span<const std::byte> bytes) {
    std::ranges::copy(bytes.first(placement.size),
                      std::as_writable_bytes(std::span(memories_[header.destination]))
                          .subspan(placement.address)
                          .begin());
  };
  std::span<const std::byte> payload;
  const auto placement = endpoint.handle_packet(header, packet.member, now_);
  if (placement) {
    payload = read_source(std::uint64_t{packet.member.index} * mtu, placement->size);
    place_payload(header, *placement, payload);
  }
  if (decodes_parity_ && is_decoder_input(header, packet.member, placement.has_value())) {
    std::vector<std::byte> row(mtu);
    if (is_parity(header)) {
      visit_parity_row(header, packet.member.index, mtu,
                       [&](std::uint64_t offset, std::uint32_t size) {
                         add_payload(row, read_source(offset, size));
                       });
      payload = std::span(row).first(get_payload_size(header, packet.member.index, mtu));
    }
    endpoint.decode_parity(header, packet.member, {payload, mtu}, now_, place_payload);
  }
}

void TestNetwork::run_events() {
  while (!packets_.empty() && packets_.begin()->first <= now_) {
    deliver_packet(packets_.extract(packets_.begin()).mapped());
  }
  for (NicId nic = 0; nic < endpoints_.size(); ++nic) {
    Stripe stripe{};
    while (endpoints_[nic].poll_stripe(now_, stripe)) {
      const bool shares_plane = !profile_.is_fabric() && is_data_class(stripe.header);
      if (shares_plane) {
        shared_plane_ = find_next_plane(stripe.header.plane_mask, shared_plane_ + 1);
        endpoints_[nic].set_shared_plane(stripe.header, shared_plane_);
      }
      std::uint8_t index = 0;
      for (PlaneMask planes = stripe.header.plane_mask; planes != 0; planes &= planes - 1) {
        const std::uint32_t plane = shares_plane ? shared_plane_ : find_lowest_bit(planes);
        TestPacket packet = {
            stripe, {index++, static_cast<std::uint8_t>(plane), 0}, profile_.round_trip / 2};
        if (filter_(packet)) {
          inject_packet(packet);
        }
      }
    }
    SPRAY_CHECK(endpoints_[nic].get_next_deadline() > now_);
    while (const auto completion = endpoints_[nic].poll_completion()) {
      completions_[nic].push_back(*completion);
    }
  }
}

}  // namespace spray::transport
