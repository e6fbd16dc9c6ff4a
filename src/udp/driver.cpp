#include "udp/driver.hpp"

#include <fmt/core.h>

#include <bit>
#include <cstring>
#include <utility>

#include "backend/conversion.hpp"
#include "backend/random.hpp"
#include "base/error.hpp"

namespace spray::udp {
namespace {

using transport::PacketMarks;

constexpr transport::HostNetwork kDefaultNetwork;

// How long a plane rests after its socket buffer was full.
constexpr Picoseconds kBacklogDelay = std::chrono::microseconds{200};

// With this many completions unpolled, the driver drops data, so that peers cannot exhaust memory.
constexpr std::size_t kMaxCompletionCount = std::size_t{2} * SPRAY_MAX_OUTSTANDING_WRITES;

transport::Profile make_profile(const backend::Options& options, const PlaneSockets& sockets) {
  transport::TransportConfig config;
  config.path_label = transport::PathLabel::kEntropy;
  config.mtu = sockets.get_address().mtu;
  config.timeout = options.timeout;
  transport::HostNetwork network;
  network.plane_count = options.plane_count;
  network.buffer_size = sockets.get_buffer_size();
  return {config, network, backend::draw_secret<std::uint64_t>()};
}

}  // namespace

Driver::Driver(const backend::Options& options)
    : sockets_(options, backend::draw_secret<Identity>()),
      peers_(sockets_.get_address()),
      receiver_(sockets_),
      sender_(sockets_),
      profile_(make_profile(options, sockets_)),
      endpoint_(profile_, kLocalNicId),
      wall_time_(std::chrono::steady_clock::now()),
      clock_(wall_time_, kDefaultNetwork.max_scheduling_delay) {}

bool Driver::register_region(spray_key key, std::span<std::byte> memory) {
  return endpoint_.register_region(key, reinterpret_cast<std::uintptr_t>(memory.data()),
                                   memory.size());
}

spray_peer Driver::connect_peer(const spray_address& address) {
  const std::optional<EndpointAddress> decoded = decode_address(address);
  if (!decoded) {
    throw InputError(
        "address is not that of a UDP endpoint of this version: it is damaged, or its endpoint is "
        "attached to a simulated cluster");
  }
  const NicId id = peers_.add_peer(*decoded);
  reset_peer(id);
  return id;
}

void Driver::reset_peer(spray_peer peer) {
  check_peer(peer);
  peers_.get_peer(peer).is_in_error_state = false;
}

void Driver::post_writes(std::span<const spray_write> writes) {
  for (const spray_write& write : writes) {
    check_peer(write.peer);
  }
  advance_clock();
  for (const spray_write& write : writes) {
    if (peers_.get_peer(write.peer).is_in_error_state) {
      completions_.push_back(backend::make_failed_completion(write, SPRAY_WRITE_FLUSHED));
    } else {
      endpoint_.post_write(backend::convert_write(write), clock_.get_time());
    }
  }
  send_batch();
}

spray_counters Driver::get_counters() const {
  spray_counters counters = backend::convert_counters(endpoint_.get_counters());
  counters.stray_datagrams = stray_count_;
  counters.malformed_datagrams = malformed_count_;
  counters.send_errors = sender_.get_error_count();
  return counters;
}

bool Driver::make_progress() {
  // Receiving comes first, so that no timer expires on an acknowledgement that has arrived.
  advance_clock();
  const PlaneMask readable_planes = receiver_.poll_planes();
  for (PlaneMask mask = readable_planes; mask != 0; mask &= mask - 1) {
    const std::uint32_t plane = std::countr_zero(mask);
    for (const ReceivedDatagram& datagram : receiver_.receive_batch(plane)) {
      handle_datagram(datagram, plane);
    }
  }
  return send_batch() || readable_planes != 0;
}

std::size_t Driver::take_completions(std::span<spray_completion> completions) {
  const auto count = static_cast<std::ptrdiff_t>(std::min(completions.size(), completions_.size()));
  std::copy_n(completions_.begin(), count, completions.begin());
  completions_.erase(completions_.begin(), completions_.begin() + count);
  return count;
}

void Driver::check_peer(spray_peer peer) const {
  if (!peers_.contains_peer(peer)) {
    throw InputError(fmt::format("peer {} is not a peer of this endpoint", peer));
  }
}

void Driver::advance_clock() {
  wall_time_ = std::chrono::steady_clock::now();
  clock_.advance_time(wall_time_, endpoint_.get_next_deadline());
}

void Driver::handle_datagram(const ReceivedDatagram& datagram, std::uint32_t plane) {
  if (datagram.bytes.size() < kDatagramHeaderSize) {
    ++malformed_count_;
    return;
  }
  Envelope envelope{};
  std::memcpy(&envelope, datagram.bytes.data(), sizeof(envelope));
  const bool is_for_endpoint = envelope.destination == sockets_.get_address().identity;
  const std::optional<NicId> source = peers_.find_peer(envelope.source);
  if (is_for_endpoint && source) {
    handle_packets(*source, datagram, plane);
  } else if (is_for_endpoint && envelope.source == 0) {
    handle_introduction(datagram.bytes);
  } else {
    ++stray_count_;
  }
}

void Driver::handle_introduction(std::span<const std::byte> bytes) {
  Introduction introduction{};
  if (bytes.size() == sizeof(introduction)) {
    std::memcpy(&introduction, bytes.data(), sizeof(introduction));
  }
  const std::optional<EndpointAddress> address = decode_address(introduction.source_address);
  if (!address) {
    ++malformed_count_;
    return;
  }
  try {
    peers_.get_peer(peers_.add_peer(*address)).needs_introduction = false;
  } catch (const InputError&) {
    ++stray_count_;
  }
}

void Driver::handle_packets(NicId source, const ReceivedDatagram& datagram, std::uint32_t plane) {
  const EndpointAddress& local_address = sockets_.get_address();
  for (auto bytes = datagram.bytes.subspan(sizeof(Envelope)); !bytes.empty();) {
    std::optional<transport::DecodedPacket> packet;
    if (bytes.size() >= kHeaderSize) {
      packet = transport::decode_packet(bytes.first<kHeaderSize>(), bytes.subspan(kHeaderSize),
                                        local_address.mtu);
    }
    if (!packet || packet->header.plane_mask >> local_address.plane_count != 0 ||
        packet->member.plane != plane) {
      ++malformed_count_;
      return;
    }
    packet->header.source = source;
    packet->header.destination = kLocalNicId;
    bytes = bytes.subspan(kHeaderSize);
    if (transport::is_data_class(packet->header)) {
      packet->member.marks |= datagram.has_congestion_mark ? PacketMarks::kEcn : 0;
      handle_packet(*packet, std::exchange(bytes, {}));
    } else {
      packet->member.marks = 0;  // The bytes after a control packet are not its payload.
      handle_packet(*packet, {});
    }
  }
}

void Driver::handle_packet(const transport::DecodedPacket& packet,
                           std::span<const std::byte> payload) {
  const auto& [header, member] = packet;
  malformed_count_ += (member.marks & PacketMarks::kCorruptPayload) != 0 ? 1 : 0;
  peers_.get_peer(header.source).needs_introduction = false;
  if (header.kind == transport::PacketKind::kData) {
    last_data_time_ = wall_time_;
    if ((is_closing_ || completions_.size() >= kMaxCompletionCount) &&
        !endpoint_.is_placed(header, member.index)) {
      return;
    }
  }
  const auto placement = endpoint_.handle_packet(header, member, clock_.get_time());
  if (placement && placement->size != 0) {
    SPRAY_CHECK(placement->size == payload.size() && !is_closing_);
    std::memcpy(reinterpret_cast<void*>(placement->address), payload.data(), payload.size());
  }
}

bool Driver::send_batch() {
  const Picoseconds now = clock_.get_time();
  bool has_sent = false;
  transport::Stripe stripe;
  while (!sender_.is_full() && endpoint_.get_next_deadline() <= now &&
         endpoint_.poll_stripe(now, stripe)) {
    if (!is_closing_ || !transport::is_data_class(stripe.header)) {
      sender_.add_stripe(stripe, peers_.get_peer(stripe.header.destination));
    }
    has_sent = true;
  }
  if (has_sent) {
    for (PlaneMask mask = sender_.send_batch(); mask != 0; mask &= mask - 1) {
      endpoint_.handle_port_backlog(std::countr_zero(mask), now + kBacklogDelay);
    }
  }
  // The batch has left, so a completion may release the source buffers to which it pointed.
  collect_completions();
  return has_sent;
}

void Driver::collect_completions() {
  while (const std::optional<transport::Completion> completion = endpoint_.poll_completion()) {
    if (completion->status != transport::WriteStatus::kOk) {
      peers_.get_peer(completion->peer).is_in_error_state = true;
    }
    completions_.push_back(backend::convert_completion(*completion));
  }
}

}  // namespace spray::udp
