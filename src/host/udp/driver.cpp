#include "host/udp/driver.hpp"

#include <fmt/core.h>

#include <bit>
#include <cstring>
#include <utility>

#include "base/error.hpp"
#include "host/backend/conversion.hpp"
#include "host/backend/random.hpp"
#include "host/udp/pack.hpp"

namespace spray::udp {
namespace {

using transport::PacketMarks;

constexpr transport::HostNetwork kDefaultNetwork;

// How long a plane rests after its socket buffer was full.
constexpr Picoseconds kBacklogDelay = std::chrono::microseconds{200};

// A post this soon after a deferred batch continues that round: it does not read the sockets again,
// and carries the ACKs.
constexpr std::chrono::microseconds kMaxReplyDelay{20};

// Behind two writes in flight, posts are held for about the time of five bursts, or until they are
// enough for several threads.
constexpr std::chrono::microseconds kMaxHoldTime{100};
constexpr std::uint64_t kMaxHeldSize = 4 * transport::HostNetwork::kBurstSize;
constexpr std::uint32_t kMinWriteCountForHold = 2;

// While one plane is read on a prediction, a datagram on another waits this long at most.
constexpr std::chrono::microseconds kMaxPredictionTime{20};

// With this many completions unpolled, the driver drops data, so that peers cannot exhaust memory.
constexpr std::size_t kMaxCompletionCount = std::size_t{2} * SPRAY_MAX_OUTSTANDING_WRITES;

// Further queries are dropped, and their senders repeat them.
constexpr std::size_t kMaxDeferredQueryCount = 1 << 16;

// Bounds `max_answer_age_`, so that a long timeout does not delay the search for a route.
constexpr std::chrono::milliseconds kMaxAnswerAge{2500};

// An outage that removes a neighbor entry, of any host or router on the path, lasts until the next
// ARP or NDP request. Those are a second apart.
constexpr Picoseconds kMaxResolutionDelay = std::chrono::milliseconds{1250};

transport::Profile make_profile(const backend::Options& options, const PlaneSockets& sockets) {
  transport::TransportConfig config;
  config.path_label = transport::PathLabel::kEntropy;
  config.mtu = sockets.get_address().mtu;
  config.timeout = options.timeout;
  if (!std::ranges::all_of(std::span(sockets.get_address().ip_addresses).first(options.plane_count),
                           is_loopback)) {
    config.timeout += std::min(config.timeout / 4, kMaxResolutionDelay);
  }
  transport::HostNetwork network;
  network.plane_count = options.plane_count;
  network.buffer_size = sockets.get_buffer_size();
  return {config, network, backend::draw_secret<std::uint64_t>()};
}

// The ACKs of one batch take the route of the first, which makes them one send. So do the queries
// that do not follow their stripes.
void share_route(ControlRoute& route, transport::PacketHeader& header, Picoseconds now) {
  if (route.time != now) {
    route = {now, header.plane_mask, header.label};
  }
  header.plane_mask = route.planes;
  header.label = route.label;
}

// Sends the query or probe `header` on one of its planes, and asks for a single reply.
void remove_copies(transport::PacketHeader& header) {
  using transport::HeaderFlags;
  header.plane_mask =
      PlaneMask{1} << transport::find_next_plane(
          header.plane_mask, backend::draw_secret<std::uint32_t>() % backend::kMaxUdpPlaneCount);
  header.flags |= HeaderFlags::kHasLowPriority;
  if (header.kind == transport::PacketKind::kProbe) {
    header.flags &= static_cast<std::uint8_t>(~HeaderFlags::kRequestsCopies);
  }
}

}  // namespace

Driver::Driver(const backend::Options& options)
    : sockets_(options, backend::draw_secret<Identity>()),
      peers_(sockets_.get_address()),
      receiver_(sockets_),
      reassembler_(options.timeout),
      path_mtu_(sockets_),
      sender_(sockets_, path_mtu_, options.send_thread_count),
      parallel_receiver_(receiver_, sender_.get_threads(), sockets_.get_address().mtu),
      profile_(make_profile(options, sockets_)),
      endpoint_(profile_, kLocalNicId),
      evidence_(options.plane_count),
      drains_(endpoint_, profile_),
      flow_control_(sockets_, peers_, endpoint_, profile_.config),
      route_search_(sockets_, peers_, endpoint_, profile_.config.timeout),
      port_checker_(sockets_, peers_),
      silence_monitor_(peers_, endpoint_, port_checker_, packs_, options.timeout),
      close_handshake_(sockets_, peers_, endpoint_, port_checker_, options.timeout),
      max_answer_age_(std::min(options.timeout / 2, kMaxAnswerAge)),
      wall_time_(std::chrono::steady_clock::now()),
      clock_(wall_time_, kDefaultNetwork.max_scheduling_delay),
      posts_(endpoint_, flow_control_.get_window_limiter(), completions_, profile_.config.mtu) {}

bool Driver::register_region(spray_key key, std::span<std::byte> memory) {
  return endpoint_.register_region(key, reinterpret_cast<std::uintptr_t>(memory.data()),
                                   memory.size());
}

bool Driver::revoke_region(spray_key key) {
  packs_.handle_revocation(key);
  return endpoint_.revoke_region(key);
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

void Driver::plan_drain(const transport::DrainedComponent& component, Picoseconds delay,
                        Picoseconds duration) {
  advance_clock();
  const WallTime start_time = wall_time_ + std::chrono::ceil<WallTime::duration>(delay);
  drains_.add_drain(component.plane, start_time,
                    start_time + std::chrono::ceil<WallTime::duration>(duration));
  drains_.advance_time(clock_.get_time(), wall_time_);
}

void Driver::reset_peer(spray_peer peer) {
  check_peer(peer);
  posts_.clear_error_state(peer);
}

bool Driver::post_writes(std::span<const spray_write> writes, bool may_hold) {
  for (const spray_write& write : writes) {
    check_peer(write.peer);
  }
  may_hold = may_hold && !writes.empty() && !deferral_time_;
  advance_clock();
  for (const spray_write& write : writes) {
    may_hold = may_hold && posts_.count_transport_writes(write.peer) >= kMinWriteCountForHold;
    posts_.add_write(write);
  }
  if (may_hold && posts_.get_new_size() < kMaxHeldSize && wall_time_ < hold_end_time_) {
    hold_end_time_ = std::min(hold_end_time_, wall_time_ + kMaxHoldTime);
    return true;
  }
  if ((hold_end_time_ != WallTime::max() || endpoint_.get_next_deadline() <= clock_.get_time()) &&
      !is_awaiting_reply()) {
    receive_round();  // As in make_progress.
  }
  if (!postponed_acks_.empty()) {
    send_batch(/*holds_acks=*/true);  // A write may have to wait for `postponed_acks_`.
    handle_postponed_acks();
  }
  send_batch();
  return false;
}

spray_counters Driver::get_counters() const {
  spray_counters counters = backend::convert_counters(endpoint_.get_counters());
  counters.stray_datagrams = stray_count_;
  counters.malformed_datagrams = malformed_count_;
  counters.send_errors = sender_.get_error_count();
  return counters;
}

bool Driver::make_progress(bool defers_sending) {
  // Receiving comes first, so that no timer expires on an acknowledgement that has arrived.
  advance_clock();
  // A caller polls until its queue is empty before it replies. In such an exchange, the next
  // datagram follows that reply.
  if (std::exchange(skips_next_poll_, false) && defers_sending && is_awaiting_reply()) {
    return false;
  }
  handle_postponed_acks();
  const bool has_received = can_skip_round()
                                ? receive_predicted_message(defers_sending && !deferral_time_)
                                : receive_round();
  if (defers_sending && has_received && !deferral_time_) {
    has_new_receive_completion_ = false;
    collect_completions();
    if (has_new_receive_completion_) {
      visible_completion_count_ = completions_.get_size();
      deferral_time_ = wall_time_;
      skips_next_poll_ = receiver_.has_prediction();
      return true;
    }
  }
  handle_postponed_acks();
  return send_batch(/*holds_acks=*/defers_sending && !has_received && is_awaiting_reply()) ||
         has_received;
}

bool Driver::is_awaiting_reply() const {
  return deferral_time_ && wall_time_ <= *deferral_time_ + kMaxReplyDelay;
}

void Driver::handle_postponed_acks() {
  for (const transport::DecodedPacket& ack : postponed_acks_) {
    handle_packet(ack, {});
  }
  postponed_acks_.clear();
}

// The ACKs of a deferred batch are due, but they are no timer.
bool Driver::can_skip_round() const {
  return receiver_.has_prediction() && wall_time_ <= round_time_ + kMaxPredictionTime &&
         deferred_queries_.empty() &&
         (deferral_time_ || endpoint_.get_next_deadline() > clock_.get_time());
}

bool Driver::receive_predicted_message(bool postpones_acks) {
  const std::span datagrams = receiver_.receive_predicted_message();
  if (datagrams.empty()) {
    return false;
  }
  postpones_acks_ = postpones_acks;
  handle_datagrams(datagrams);
  postpones_acks_ = false;
  finish_round();
  return true;
}

void Driver::begin_abort() {
  close_handshake_.begin_abort();
  advance_clock();
  silence_monitor_.begin_abort(clock_.get_time(), wall_time_);
  send_batch();
}

void Driver::begin_close() {
  is_closing_ = true;
  make_progress();  // Every later ACK has the final cumulative sequence.
  has_final_acknowledgements_ = true;
  close_handshake_.begin_close(clock_.get_time(), wall_time_);
}

std::optional<WallTime> Driver::continue_close() {
  make_progress();
  const std::optional<WallTime> round_time =
      close_handshake_.queue_acknowledgements(clock_.get_time(), wall_time_);
  return round_time ? std::min(*round_time, get_next_deadline()) : round_time;
}

bool Driver::receive_round() {
  handle_postponed_acks();
  round_time_ = wall_time_;
  const std::size_t query_count = deferred_queries_.size();
  const PlaneMask readable_planes = receiver_.poll_planes();
  parallel_receiver_.receive_planes(readable_planes,
                                    [this](auto datagrams) { handle_datagrams(datagrams); });
  handle_deferred_queries(query_count);
  finish_round();
  return readable_planes != 0;
}

void Driver::finish_round() {
  packs_.restore_order();
  flow_control_.finish_round(clock_.get_time());
  route_search_.send_due_stage(clock_.get_time());
}

void Driver::handle_deferred_queries(std::size_t count) {
  for (; count != 0; --count) {
    DeferredQuery query = deferred_queries_.front();
    deferred_queries_.pop_front();
    query.lagging_planes &= receiver_.find_lagging_planes(query.arrival_time);
    if (query.lagging_planes == 0) {
      handle_packet(query.packet, {});
      flow_control_.record_query(query.packet.header, query.packet.member.plane, clock_.get_time(),
                                 wall_time_);
    } else {
      deferred_queries_.push_back(query);
    }
  }
}

std::size_t Driver::take_completions(std::span<spray_completion> completions) {
  const std::size_t count = std::min(completions.size(), visible_completion_count_);
  visible_completion_count_ -= count;
  for (spray_completion& completion : completions.first(count)) {
    completion = completions_[0];
    completions_.pop_front();
  }
  return count;
}

void Driver::check_peer(spray_peer peer) const {
  if (!peers_.contains_peer(peer)) {
    throw InputError(fmt::format("peer {} is not a peer of this endpoint", peer));
  }
}

void Driver::advance_clock() {
  wall_time_ = std::chrono::steady_clock::now();
  drains_.advance_time(clock_.advance_time(wall_time_, get_protocol_deadline()), wall_time_);
}

void Driver::handle_datagrams(std::span<const ReceivedDatagram> datagrams) {
  for (const ReceivedDatagram& datagram : datagrams) {
    handle_datagram(datagram);
  }
}

void Driver::handle_datagram(const ReceivedDatagram& datagram) {
  if (datagram.bytes.size() < sizeof(Notice)) {
    ++malformed_count_;
    return;
  }
  Envelope envelope{};
  std::memcpy(&envelope, datagram.bytes.data(), sizeof(envelope));
  const bool is_for_endpoint = envelope.destination == sockets_.get_address().identity;
  const std::optional<NicId> source = peers_.find_peer(envelope.source);
  const auto kind = static_cast<DatagramKind>(datagram.bytes[sizeof(Envelope)]);
  if (is_for_endpoint && envelope.source == 0) {
    handle_introduction(datagram);
  } else if (!is_for_endpoint) {
    ++stray_count_;
    port_checker_.refuse_check(datagram);
  } else if (!source) {
    ++stray_count_;
  } else if (kind == DatagramKind::kRouteProbe) {
    if (flow_control_.is_stale_datagram(datagram.arrival_time)) {
      flow_control_.send_keepalive(*source, datagram.plane, wall_time_);
    } else if (!route_search_.handle_probe(*source, datagram.bytes, clock_.get_time(),
                                           wall_time_)) {
      ++malformed_count_;
    }
  } else if (kind > DatagramKind::kFragment) {
    handle_notice(*source, datagram);
  } else if (datagram.bytes.size() < kDatagramHeaderSize) {
    ++malformed_count_;
  } else if (kind == DatagramKind::kFragment) {
    handle_fragment(*source, datagram);
  } else {
    handle_packets(*source, datagram);
  }
}

void Driver::handle_notice(NicId source, const ReceivedDatagram& datagram) {
  Notice notice{};
  std::memcpy(&notice, datagram.bytes.data(), sizeof(notice));
  Peer& peer = peers_.get_peer(source);
  if (notice.checksum != notice.compute_checksum() ||
      notice.kind > DatagramKind::kCloseConfirmation ||
      notice.plane >= sockets_.get_address().plane_count ||
      datagram.bytes.size() != notice.get_datagram_size()) {
    ++malformed_count_;
  } else if (notice.kind == DatagramKind::kMtuProbe) {
    sockets_.send_notice(peer, notice.plane, DatagramKind::kMtuProbeReply, notice.number,
                         notice.value);
  } else if (notice.kind == DatagramKind::kMtuProbeReply) {
    const Picoseconds now = clock_.get_time();
    WindowLimiter& limiter = flow_control_.get_window_limiter();
    if (notice.value == 0 && notice.number == peer.mtu_probe_series.round_number) {
      limiter.record_probe_round_trip(source, now - peer.path_mtus[notice.plane].round_send_time,
                                      now);
    }
    path_mtu_.handle_probe_reply(
        peer, notice.plane, notice, now,
        limiter.may_have_full_queue(source, now) || limiter.is_losing_to_other_senders(source));
  } else if (notice.kind == DatagramKind::kFinalAck) {
    ReceivedDatagram packet = datagram;
    packet.bytes = datagram.bytes.last(kDatagramHeaderSize);
    packet.first_packet = nullptr;
    if (handle_packets(source, packet)) {
      peer.has_confirmed_close = true;
      close_handshake_.send_confirmation(peer, datagram.plane);
    }
  } else if (notice.kind == DatagramKind::kCloseConfirmation) {
    peer.has_confirmed_close = true;
  } else if (notice.kind <= DatagramKind::kKeepalive) {
    flow_control_.handle_notice(source, notice, clock_.get_time());
  }
}

void Driver::handle_fragment(NicId source, ReceivedDatagram datagram) {
  if (!Reassembler::is_valid_fragment(datagram.bytes)) {
    ++malformed_count_;
    return;
  }
  datagram.bytes = reassembler_.add_fragment(datagram.bytes, wall_time_);
  datagram.first_packet = nullptr;
  if (!datagram.bytes.empty()) {
    handle_packets(source, datagram);
    parallel_receiver_.finish_placements();  // The reassembler reuses its buffer.
  }
}

void Driver::handle_introduction(const ReceivedDatagram& datagram) {
  Introduction introduction{};
  const bool is_request = datagram.bytes.size() == sizeof(AddressRequest);
  if (is_request || datagram.bytes.size() == sizeof(introduction)) {
    std::memcpy(&introduction, datagram.bytes.data(), sizeof(introduction));
  }
  const std::optional<EndpointAddress> address = decode_address(introduction.source_address);
  if (!address) {
    ++malformed_count_;
    return;
  }
  try {
    Peer& peer = peers_.get_peer(peers_.add_peer(*address));
    peer.needs_introduction = false;
    if (is_request) {
      sockets_.send_introduction(peer, peer.working_routes.select_route(draw_route(datagram.plane)),
                                 /*is_request=*/false);
    }
  } catch (const InputError&) {
    ++stray_count_;
  }
}

Route Driver::draw_route(std::uint32_t plane) const {
  return {plane, backend::draw_secret<std::uint32_t>() % sockets_.get_ports_per_plane()};
}

// The transport's own packets and their repetitions pace the requests.
void Driver::request_address(Peer& peer) {
  if (wall_time_ < peer.next_address_request_time) {
    return;
  }
  peer.next_address_request_time = wall_time_ + std::chrono::milliseconds{1};
  for (std::uint32_t plane = 0; plane < peer.known_plane_count; ++plane) {
    sockets_.send_introduction(peer, peer.working_routes.select_port(draw_route(plane)),
                               /*is_request=*/true);
  }
}

bool Driver::handle_packets(NicId source, const ReceivedDatagram& datagram) {
  const EndpointAddress& local_address = sockets_.get_address();
  for (auto bytes = datagram.bytes.subspan(sizeof(Envelope)); !bytes.empty();) {
    std::optional<transport::DecodedPacket> packet;
    if (datagram.first_packet != nullptr && bytes.data() == &datagram.bytes[sizeof(Envelope)]) {
      packet = *datagram.first_packet;
    } else if (bytes.size() >= kHeaderSize) {
      packet = transport::decode_packet(bytes.first<kHeaderSize>(), bytes.subspan(kHeaderSize),
                                        local_address.mtu);
    }
    if (!packet || packet->header.plane_mask >> local_address.plane_count != 0 ||
        (packet->member.plane != datagram.plane && !transport::is_data_class(packet->header) &&
         packet->header.kind != transport::PacketKind::kAck)) {
      ++malformed_count_;
      return false;
    }
    packet->header.source = source;
    packet->header.destination = kLocalNicId;
    bytes = bytes.subspan(kHeaderSize);
    if (transport::is_data_class(packet->header)) {
      packet->member.plane = static_cast<std::uint8_t>(datagram.plane);
      packet->member.marks |= datagram.has_congestion_mark ? PacketMarks::kEcn : 0;
      const bool is_packed = is_pack(packet->header);
      const bool is_intact = (packet->member.marks & PacketMarks::kCorruptPayload) == 0;
      if (is_packed && !PackReceiver::convert_header(packet->header, bytes, is_intact)) {
        ++malformed_count_;
        return false;
      }
      handle_packet(*packet, std::exchange(bytes, {}), is_packed);
    } else if (flow_control_.is_stale_request(packet->header, datagram.arrival_time)) {
      flow_control_.send_keepalive(source, datagram.plane, wall_time_);
    } else {
      packet->member.marks = 0;  // The bytes after a control packet are not its payload.
      if (postpones_acks_ && packet->header.kind == transport::PacketKind::kAck) {
        postponed_acks_.push_back(*packet);
      } else if (packet->header.kind != transport::PacketKind::kQuery) {
        handle_packet(*packet, {});
      } else if (deferred_queries_.size() < kMaxDeferredQueryCount) {
        deferred_queries_.push_back({*packet, datagram.arrival_time, ~PlaneMask{0}});
      }
    }
  }
  return true;
}

void Driver::handle_packet(const transport::DecodedPacket& packet,
                           std::span<const std::byte> payload, bool is_pack) {
  const auto& [header, member] = packet;
  malformed_count_ += (member.marks & PacketMarks::kCorruptPayload) != 0 ? 1 : 0;
  Peer& peer = peers_.get_peer(header.source);
  peer.needs_introduction = false;
  peer.last_packet_time = wall_time_;
  if (peer.needs_liveness_watch) [[unlikely]] {
    port_checker_.watch_peer(header.source);
  }
  if (header.kind == transport::PacketKind::kData) {
    peer.has_sent_data = true;
    if ((is_closing_ || completions_.get_size() >= kMaxCompletionCount ||
         peer.abandoned_incarnation == header.incarnation) &&
        !endpoint_.is_placed(header, member.index)) {
      return;
    }
    flow_control_.record_data(header, member.plane, kDatagramHeaderSize + payload.size());
  } else if (header.kind == transport::PacketKind::kAck && header.ack.arrived != 0) {
    if (const PlaneMask planes = endpoint_.find_arrival_planes(header); planes != 0) {
      peer.reached_plane = transport::find_lowest_bit(planes);
    }
    flow_control_.get_window_limiter().record_acknowledgement(
        header.source, transport::count_bits(header.ack.arrived));
  } else if (header.kind == transport::PacketKind::kProbeReply) {
    flow_control_.get_window_limiter().record_probe_round_trip(
        header.source, header.probe.compute_rtt(clock_.get_time()), clock_.get_time());
  }
  evidence_.count_arrival(header, member);
  const auto placement = endpoint_.handle_packet(header, member, clock_.get_time());
  if (!placement) {
    return;
  }
  SPRAY_CHECK(!is_closing_);
  // Only these can overlap an earlier packet that is not yet acknowledged.
  if (std::exchange(peer.placed_incarnation, header.incarnation) != header.incarnation || is_pack) {
    parallel_receiver_.finish_placements();
  }
  if (is_pack) {
    packs_.place_pack(header, placement->address, payload);
    return;
  }
  packs_.record_packet(header, member.index);
  if (placement->size != 0) {
    SPRAY_CHECK(placement->size == payload.size());
    parallel_receiver_.place_payload(placement->address, payload);
  }
}

bool Driver::send_batch(bool holds_acks) {
  peers_.complete_addresses();
  const Picoseconds now = clock_.get_time();
  collect_completions();
  silence_monitor_.release_ended_senders(wall_time_);
  port_checker_.close_expired_probes(wall_time_);
  hold_end_time_ = WallTime::max();
  if (!is_closing_) {
    posts_.submit_writes(now, wall_time_);
  }
  bool has_sent = false;
  transport::Stripe stripe;
  while (!sender_.is_full() && endpoint_.get_next_deadline() <= now &&
         endpoint_.poll_stripe(now, stripe)) {
    // A closing endpoint has discarded its writes, and needs no answer.
    if (!is_closing_ || stripe.header.kind == transport::PacketKind::kAck ||
        stripe.header.kind == transport::PacketKind::kProbeReply) {
      add_stripe(stripe);
    }
    has_sent = true;
    // A round can read more requests than a batch answers. Their backlog must stay in the sockets,
    // where it is bounded and its age shows, so all control packets leave before the next round.
    if (sender_.is_full() && !transport::is_data_class(stripe.header)) {
      sender_.send_batch(now);
    }
  }
  silence_monitor_.abort_connections();
  drain_observations();
  // The application can take these only after the batch, which points to their sources, has left.
  collect_completions();
  visible_completion_count_ = completions_.get_size();
  if (holds_acks && sender_.has_only_acks()) {
    return false;
  }
  deferral_time_.reset();
  has_sent |= !sender_.is_empty();
  if (has_sent) {
    const PlaneMask blocked_planes = sender_.send_batch(now, [this] {
      advance_clock();
      return receive_round();
    });
    visit_planes(blocked_planes, [&](std::uint32_t plane) {
      endpoint_.handle_port_backlog(plane, now + kBacklogDelay);
    });
    collect_completions();
  }
  return has_sent;
}

void Driver::add_stripe(transport::Stripe& stripe) {
  const Picoseconds now = clock_.get_time();
  transport::PacketHeader& header = stripe.header;
  Peer& peer = peers_.get_peer(header.destination);
  WindowLimiter& limiter = flow_control_.get_window_limiter();
  if (wall_time_ >= peer.route_expiry_time) {
    peer.working_routes = {};
    peer.route_expiry_time = WallTime::max();
  }
  if (peer.known_plane_count != sockets_.get_address().plane_count) {
    request_address(peer);
  }
  if (transport::is_data_class(header)) {
    const std::uint64_t retransmission_count = endpoint_.get_counters().retransmitted_packets;
    if (std::exchange(retransmission_count_, retransmission_count) != retransmission_count) {
      drain_observations();
      limiter.record_retransmission(header.destination, transport::count_bits(header.plane_mask),
                                    now);
      if (!limiter.may_have_full_queue(header.destination, now)) {
        path_mtu_.record_loss(peer, transport::get_payload_size(header, 0, profile_.config.mtu),
                              now);
      }
    }
    if (is_pack(header)) {
      const std::span payload = sender_.allocate_payload(header.data.write_size);
      posts_.encode_pack(stripe, payload);
      stripe.source_address = reinterpret_cast<std::uintptr_t>(payload.data());
    }
    const std::uint32_t plane =
        sender_.add_data_stripe(stripe, peer, endpoint_.get_plane_burst_size(header.destination));
    endpoint_.set_shared_plane(header, plane);
    evidence_.count_sent_packets(plane, transport::count_bits(header.plane_mask));
    return;
  }
  if (header.kind == transport::PacketKind::kAck && has_final_acknowledgements_ &&
      !peer.has_confirmed_close) {
    close_handshake_.send_final_acknowledgement(header);
    return;
  }
  if (header.kind == transport::PacketKind::kQuery ||
      header.kind == transport::PacketKind::kProbe) {
    if (!silence_monitor_.check_connection(header.destination, now, wall_time_)) {
      return;
    }
    if (limiter.is_losing_to_other_senders(header.destination) &&
        wall_time_ < peer.last_packet_time + max_answer_age_) {
      remove_copies(header);
    } else {
      route_search_.check_connection(header.destination, limiter, now, wall_time_);
    }
  }
  if (header.kind == transport::PacketKind::kQuery && !std::has_single_bit(header.plane_mask)) {
    share_route(peer.query_route, header, now);
  } else if (header.kind == transport::PacketKind::kAck && std::has_single_bit(header.plane_mask) &&
             (header.ack.arrived != 0 || peer.ack_route.time == now)) {
    share_route(peer.ack_route, header, now);
  }
  sender_.add_control_stripe(header, peer);
}

void Driver::drain_observations() {
  evidence_.drain_observations(endpoint_, [this](const transport::RouteObservation& observation) {
    if (observation.kind == transport::RouteObservation::Kind::kLost) {
      peers_.get_peer(observation.peer).mtu_probe_series.lossy_planes |= observation.planes;
    }
  });
}

void Driver::collect_completions() {
  while (const std::optional<transport::Completion> completion = endpoint_.poll_completion()) {
    const std::uint32_t earlier_count = completions_.get_size();
    if (completion->kind == transport::CompletionKind::kSend) {
      posts_.handle_completion(*completion, wall_time_);
      continue;
    }
    if (completion->size == 0) {
      packs_.deliver_pack(*completion, completions_);
    } else {
      completions_.append() = backend::convert_completion(*completion);
    }
    if (completions_.get_size() != earlier_count) {
      has_new_receive_completion_ = true;
      parallel_receiver_.record_delivery(completion->size);
    }
  }
}

}  // namespace spray::udp
