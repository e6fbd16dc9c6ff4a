#include "sim/nic/client_endpoint.hpp"

#include <algorithm>
#include <utility>

#include "analysis/metrics/counter_fields.hpp"
#include "base/hash.hpp"
#include "sim/nic/payload_parity.hpp"
#include "sim/workload/address.hpp"

namespace spray::nic {
namespace {

constexpr auto kFlushedStatus = static_cast<std::uint32_t>(transport::WriteStatus::kFlushed);

// Like kClientPacketBit, for the data of a split write.
constexpr std::uint32_t kFirstPartBit = kClientPacketBit >> 1;
constexpr std::uint32_t kLaterPartBit = kClientPacketBit >> 2;

// A post on a crashed host fails at the restart or after this time, so a client that retries it
// lets the clock advance.
constexpr std::chrono::milliseconds kCrashedPostDelay{1};

std::uint32_t get_part_bit(const ClientCommand& command) {
  if ((command.flags & ClientCommand::kIsFirstPart) != 0) {
    return kFirstPartBit;
  }
  return command.flags >> ClientCommand::kPartCountShift != 0 ? kLaterPartBit : 0;
}

// Extends one of `placements` by `next` if it can. Each staged one costs its client a system call,
// so the search goes on through the latest of the same write, which arrive in any order.
bool join_placement(std::vector<ClientPlacement>& placements, const ClientPlacement& next) {
  const bool is_staged = next.staging_address != 0;
  const std::size_t count = std::min<std::size_t>(placements.size(), is_staged ? 16 : 1);
  for (std::size_t age = 1; age <= count; ++age) {
    ClientPlacement& earlier = placements[placements.size() - age];
    if (earlier.key != next.key || earlier.source_nic != next.source_nic ||
        earlier.staging_address !=
            (is_staged ? next.staging_address + earlier.offset - next.offset : 0)) {
      return false;
    }
    if (earlier.offset + earlier.size == next.offset) {
      earlier.size += next.size;
      return true;
    }
  }
  return false;
}

}  // namespace

ClientEndpoint::ClientEndpoint(const Environment& environment, NicId id, PlaneMask down_planes)
    : environment_(&environment), id_(id), endpoint_(environment, id) {
  for (; down_planes != 0; down_planes &= down_planes - 1) {
    endpoint_.handle_link_signal(transport::find_lowest_bit(down_planes), false, Picoseconds{0});
  }
}

void ClientEndpoint::handle_input(const ClientInput& input, std::uint64_t epoch,
                                  bool is_host_crashed, Picoseconds now) {
  if (input.client != client_) {
    detach_client();
    client_ = input.client;
    epoch_ = epoch;
    start_boot(now);
    is_answering_ = true;
  }
  std::span<const std::byte> payload = input.payload;
  for (const ClientCommand& command : input.commands) {
    if (command.payload_size != 0) {
      uploaded_source_.reserve(command.size);
      uploaded_source_.insert(uploaded_source_.end(), payload.begin(),
                              payload.begin() + command.payload_size);
      payload = payload.subspan(command.payload_size);
    }
    apply_command(command, is_host_crashed, now);
  }
  output_.request_number = std::max(output_.request_number, input.request_number);
}

// A write that was posted before its receiver's restart therefore fails, and is not placed twice.
transport::MemoryKey ClientEndpoint::compute_key_mask(ClientId client, NicId nic,
                                                      Picoseconds now) const {
  return static_cast<transport::MemoryKey>(
      hash_values(epoch_, client, environment_->host_schedule.get_restart_count(nic, now)));
}

// It rises with each restart of the host of `nic`, and with each new client.
std::uint32_t ClientEndpoint::compute_boot_count(ClientId client, NicId nic,
                                                 Picoseconds now) const {
  return static_cast<std::uint32_t>(client +
                                    environment_->host_schedule.get_restart_count(nic, now));
}

void ClientEndpoint::start_boot(Picoseconds now) {
  key_mask_ = compute_key_mask(client_, id_, now);
  endpoint_.set_boot_count(compute_boot_count(client_, id_, now));
}

void ClientEndpoint::detach_client() {
  endpoint_.reset_with_drains();
  registrations_.clear();
  placed_registrations_.clear();
  failed_generations_.clear();
  uploaded_source_ = {};
  writes_.clear();
  free_slots_.clear();
  crashed_slots_.clear();
  has_posted_ = false;
  reported_counters_ = endpoint_.get_counters();
  evidence_.take_planes();
  output_ = {};
}

void ClientEndpoint::apply_command(const ClientCommand& command, bool is_host_crashed,
                                   Picoseconds now) {
  switch (command.kind) {
    case ClientCommand::Kind::kRegister:
      registrations_[command.key] = {command.size, ++registration_count_};
      SPRAY_CHECK(endpoint_.register_region(command.key ^ key_mask_, 0, command.size));
      break;
    case ClientCommand::Kind::kRevoke:
      registrations_.erase(command.key);
      endpoint_.revoke_region(command.key ^ key_mask_);
      break;
    case ClientCommand::Kind::kDrain: {
      const transport::Drain drain = {
          {command.key, command.peer, command.generation, command.peer_nic},
          Picoseconds{command.remote_offset},
          Picoseconds{command.remote_offset + command.size}};
      endpoint_.add_drain(drain, now);
      break;
    }
    case ClientCommand::Kind::kUpload:
      break;
    case ClientCommand::Kind::kPost:
      post_write(command, is_host_crashed, now);
      break;
    case ClientCommand::Kind::kClose:
      for (const auto& [key, registration] : std::exchange(registrations_, {})) {
        endpoint_.revoke_region(key ^ key_mask_);
      }
      break;
    case ClientCommand::Kind::kCrash:
      detach_client();
      is_answering_ = false;
      break;
  }
}

void ClientEndpoint::post_write(const ClientCommand& command, bool is_host_crashed,
                                Picoseconds now) {
  SPRAY_CHECK(uploaded_source_.size() == (command.staging_address != 0 ? 0 : command.size));
  if (free_slots_.empty()) {
    free_slots_.push_back(writes_.size());
    writes_.emplace_back();
  }
  const std::size_t slot = free_slots_.back();
  free_slots_.pop_back();
  writes_[slot] = {std::exchange(uploaded_source_, {}), command.peer, command.peer_nic,
                   command.generation, get_part_bit(command)};

  if (is_host_crashed) {
    if (crashed_slots_.empty()) {
      crashed_post_deadline_ = now + kCrashedPostDelay;
    }
    crashed_slots_.push_back(slot);
    return;
  }
  fail_crashed_posts();
  if (is_flushed(writes_[slot])) {
    complete_write(slot, kFlushedStatus);
    return;
  }
  const bool has_count = (command.flags & ClientCommand::kHasCount) != 0;
  const std::uint32_t fan_in_flag = has_count ? command.flags & ClientCommand::kIsFanIn : 0;
  const auto hint = static_cast<std::uint16_t>(
      (command.flags ^ fan_in_flag) >> ClientCommand::kRoundShift & transport::kMaxExchangeRound);
  const std::uint32_t incarnation = endpoint_.post_write(
      {.destination = command.peer_nic,
       .key = command.key ^ compute_key_mask(command.peer, command.peer_nic, now),
       .remote_offset = command.remote_offset,
       .source_address = command.staging_address != 0
                             ? command.staging_address
                             : workload::kRealPayloadBit | slot << workload::kOffsetBits,
       .size = command.size,
       .context = slot,
       .immediate = command.immediate,
       .has_immediate = (command.flags & ClientCommand::kHasImmediate) != 0,
       .priority = (command.flags & ClientCommand::kHasHighPriority) != 0
                       ? transport::Priority::kHigh
                       : transport::Priority::kNormal,
       .exchange_round = has_count ? std::uint16_t{0} : hint,
       .successor_count = has_count && fan_in_flag == 0 ? hint : std::uint16_t{0},
       .fan_in = fan_in_flag != 0 ? hint : std::uint16_t{0},
       .peer_boot_count = compute_boot_count(command.peer, command.peer_nic, now)},
      now);
  writes_[slot].identity = {incarnation, command.flags & ClientCommand::kHasImmediate};
  if (!std::exchange(has_posted_, true)) {
    output_.first_incarnation = incarnation;
  }
  if (const std::uint64_t part_count = command.flags >> ClientCommand::kPartCountShift;
      part_count != 0 && (command.flags & ClientCommand::kHasImmediate) != 0) {
    output_.split_writes.push_back({command.size + part_count * ClientCommand::kPartSize,
                                    command.peer, command.peer_nic, incarnation});
  }
  drain_completions();
}

bool ClientEndpoint::is_flushed(const Write& write) const {
  const auto failure = failed_generations_.find(write.peer);
  return failure != failed_generations_.end() && write.generation <= failure->second;
}

void ClientEndpoint::fail_crashed_posts() {
  for (const std::size_t slot : std::exchange(crashed_slots_, {})) {
    complete_write(slot, is_flushed(writes_[slot]) ? kFlushedStatus : kHostCrashedStatus);
  }
}

void ClientEndpoint::complete_write(std::size_t slot, std::uint32_t status) {
  const Write write = std::exchange(writes_[slot], {});
  free_slots_.push_back(slot);
  output_.completions.push_back({write.peer, write.peer_nic, status});
  output_.completed_writes.push_back(write.identity);
  if (status != static_cast<std::uint32_t>(transport::WriteStatus::kOk)) {
    failed_generations_[write.peer] = write.generation;
  }
}

void ClientEndpoint::drain_completions() {
  evidence_.drain_observations(endpoint_);
  while (const std::optional<transport::Completion> completion = endpoint_.poll_completion()) {
    if (completion->kind == transport::CompletionKind::kSend) {
      // The C API reports a peer's restart as a timeout, as on UDP.
      const transport::WriteStatus status =
          completion->status == transport::WriteStatus::kHostCrashed
              ? transport::WriteStatus::kTimeout
              : completion->status;
      complete_write(completion->context, static_cast<std::uint32_t>(status));
    } else {
      output_.deliveries.push_back(
          {completion->size, completion->immediate, completion->peer, completion->incarnation, 0});
    }
  }
}

std::optional<ClientOutput> ClientEndpoint::take_output(Picoseconds now) {
  if (now >= crashed_post_deadline_) {
    fail_crashed_posts();
  }
  const transport::Counters& counters = endpoint_.get_counters();
  bool has_new_counts = false;
  for (const metrics::CounterField& field : metrics::kCounterFields) {
    output_.counter_increments.*field.member =
        counters.*field.member - reported_counters_.*field.member;
    has_new_counts |= output_.counter_increments.*field.member != 0;
  }
  // Counts alone wait until the endpoint is idle, which saves a message in each window.
  if (output_.request_number == 0 && output_.first_incarnation == ClientOutput::kNoIncarnation &&
      output_.placements.empty() && output_.deliveries.empty() && output_.completions.empty() &&
      output_.split_writes.empty() && !(has_new_counts && get_next_deadline() == kNever)) {
    return std::nullopt;
  }
  reported_counters_ = counters;
  output_.evidence_increments = evidence_.take_planes();
  output_.client = client_;
  output_.nic = id_;
  return std::exchange(output_, {});
}

// A revocation fails only the writes that are in progress in the transport, and between two parts
// there is none. The source's latest first part is of the same split write, so a part that would
// reach another registration gets an unregistered key, which the transport rejects.
transport::MemoryKey ClientEndpoint::resolve_part_key(const transport::PacketHeader& header) const {
  transport::MemoryKey key = header.data.key ^ key_mask_;
  const auto current = registrations_.find(key);
  const auto placed = placed_registrations_.find(header.source);
  if (current != registrations_.end() && placed != placed_registrations_.end() &&
      current->second.number == placed->second) {
    return header.data.key;
  }
  for (std::uint64_t attempt = 0; registrations_.contains(key); ++attempt) {
    key = static_cast<transport::MemoryKey>(hash_values(key, attempt));
  }
  return key ^ key_mask_;
}

void ClientEndpoint::handle_packet(transport::PacketHeader header, transport::Member member,
                                   const workload::Payload& payload, Picoseconds now) {
  if (!is_answering_) {
    return;
  }
  if ((header.incarnation & kLaterPartBit) != 0) {
    header.data.key = resolve_part_key(header);
  }
  const bool is_first_part = (header.incarnation & kFirstPartBit) != 0;
  header.incarnation &= ~(kClientPacketBit | kFirstPartBit | kLaterPartBit);
  evidence_.count_arrival(header, member);
  const auto place_payload = [&](const transport::PacketHeader& /*header*/,
                                 transport::Placement placement, const workload::Payload& content) {
    if (is_first_part) {
      placed_registrations_[header.source] = registrations_.at(header.data.key ^ key_mask_).number;
    }
    record_placement(header, placement, content);
  };
  const auto placement = endpoint_.handle_packet(header, member, now);
  if (placement) {
    place_payload(header, *placement, payload);
  }
  if (transport::is_decoder_input(header, member, placement.has_value())) {
    decode_payload_parity(endpoint_, header, member, payload, environment_->profile.config.mtu, now,
                          place_payload);
  }
  drain_completions();
}

// The payload of a staged write is synthetic: its source address is its address in the file.
void ClientEndpoint::record_placement(const transport::PacketHeader& header,
                                      transport::Placement placement,
                                      const workload::Payload& payload) {
  const bool is_staged = (payload.source_address & workload::kRealPayloadBit) == 0;
  SPRAY_CHECK(payload.bytes.size() == (is_staged ? 0 : placement.size));
  output_.payload.insert(output_.payload.end(), payload.bytes.begin(), payload.bytes.end());
  const ClientPlacement next{placement.address, placement.size, header.data.key ^ key_mask_,
                             header.source, is_staged ? payload.source_address : 0};
  if (!join_placement(output_.placements, next)) {
    output_.placements.push_back(next);
  }
}

void ClientEndpoint::handle_link_signal(std::uint32_t plane, bool is_up, Picoseconds now) {
  endpoint_.handle_link_signal(plane, is_up, now);
  evidence_.count_link_signal(plane, is_up);
}

void ClientEndpoint::handle_port_backlog(std::uint32_t plane, Picoseconds idle_time) {
  idle_times_[plane] = std::max(idle_times_[plane], idle_time);
  endpoint_.handle_port_backlog(plane, idle_time);
}

void ClientEndpoint::handle_host_crash() {
  endpoint_.reset();
  fail_crashed_posts();
  // These completions are all alike, so their order does not matter.
  for (std::size_t slot = 0; slot < writes_.size(); ++slot) {
    if (writes_[slot].peer != 0) {
      complete_write(slot, kHostCrashedStatus);
    }
  }
}

void ClientEndpoint::handle_host_restart(Picoseconds now) {
  fail_crashed_posts();
  endpoint_.reset();
  start_boot(now);
  for (const auto& [key, registration] : registrations_) {
    SPRAY_CHECK(endpoint_.register_region(key ^ key_mask_, 0, registration.size));
  }
}

bool ClientEndpoint::poll_stripe(Picoseconds now, transport::Stripe& stripe) {
  // Completions free source buffers, so none is taken between a stripe and its read_payload.
  const bool has_stripe = endpoint_.poll_stripe(now, stripe);
  if (has_stripe) {
    stripe.header.incarnation |= kClientPacketBit;
    if (transport::is_data_class(stripe.header) &&
        (stripe.source_address & workload::kRealPayloadBit) != 0) {
      stripe.header.incarnation |= get_write(stripe.source_address).part_bit;
    }
    evidence_.count_sent_stripe(stripe.header);
  } else {
    drain_completions();
  }
  return has_stripe;
}

void ClientEndpoint::occupy_ports(const transport::PacketHeader& header, Picoseconds now) {
  if (transport::is_data_class(header)) {
    has_turn_ = !is_client_packet(header);
  }
  const Scenario& scenario = *environment_->scenario;
  std::uint32_t member_index = 0;
  for (PlaneMask planes = header.plane_mask; planes != 0; planes &= planes - 1) {
    Picoseconds& idle_time = idle_times_[transport::find_lowest_bit(planes)];
    idle_time = std::max(idle_time, now) +
                scenario.fabric.link_rate.compute_serialization_delay(
                    transport::get_payload_size(header, member_index++, scenario.transport.mtu) +
                    kHeaderSize);
  }
}

std::span<const std::byte> ClientEndpoint::read_payload(std::uint64_t source_address,
                                                        std::uint32_t size) const {
  const std::span source(get_write(source_address).source);
  const std::uint64_t offset = source_address & workload::kOffsetMask;
  SPRAY_CHECK(offset + size <= source.size());
  return source.subspan(offset, size);
}

const ClientEndpoint::Write& ClientEndpoint::get_write(std::uint64_t source_address) const {
  const std::size_t slot = (source_address & ~workload::kRealPayloadBit) >> workload::kOffsetBits;
  SPRAY_CHECK(slot < writes_.size());
  return writes_[slot];
}

}  // namespace spray::nic
