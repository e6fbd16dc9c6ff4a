#include "cluster/serve/gateway.hpp"

#include <fmt/core.h>
#include <sys/resource.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <map>
#include <set>
#include <utility>

#include "cluster/serve/clock_pacer.hpp"
#include "cluster/serve/completion_gate.hpp"
#include "cluster/serve/input_window.hpp"
#include "cluster/serve/nic_allocator.hpp"
#include "cluster/serve/output_queue.hpp"
#include "cluster/serve/outstanding_writes.hpp"
#include "cluster/serve/peer_window.hpp"
#include "cluster/serve/planned_drains.hpp"
#include "cluster/serve/staging_owner.hpp"
#include "host/attach/protocol.hpp"
#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"
#include "sim/engine/model.hpp"

namespace spray::serve {
namespace {

using cluster::ChannelPointer;
using CommandKind = nic::ClientCommand::Kind;

// The gateway reads nothing from a client that has this much queued for itself.
constexpr std::size_t kMaxQueuedOutputSize = 4 * cluster::ClientPayload::kWindowSize;

// A running client can be silent for two keepalive intervals before it is stopped, and for longer
// if its timer is late. That time does not count towards `client_timeout`.
cluster::Liveness compute_liveness(cluster::Milliseconds client_timeout) {
  constexpr int kKeepalivesPerTimeout = 24;
  const cluster::Milliseconds keepalive_interval = client_timeout / kKeepalivesPerTimeout;
  return {keepalive_interval, client_timeout + 3 * keepalive_interval};
}

// The latest client of a NIC. It stays after it has left, for the writes that were sent to it.
struct Client {
  nic::ClientId id = 0;
  NicId nic = 0;
  ChannelPointer channel;               // Null once the client has left.
  ChannelPointer confirmation_channel;  // Null unless it is open.
  bool is_disconnected = false;         // It leaves at the end of `confirmation_channel`.
  bool has_crashed = false;
  std::map<transport::MemoryKey, std::uint64_t> region_sizes;
  PlannedDrains drains;
  std::uint64_t request_number = attach::kAttachRequestNumber;
  std::uint64_t answered_request_number = 0;
  std::uint32_t restart_count = 0;
  std::uint32_t first_incarnation = nic::ClientOutput::kNoIncarnation;
  OutstandingWrites writes;
  std::set<nic::ClientId> hidden_failure_peers;  // The latest completion had Entry::hides_failure.
  std::map<NicId, nic::ClientSplitWrite> split_writes;  // To this client, by source NIC.
  std::shared_ptr<InputWindow> input_window;
  OutputQueue outputs;
  std::uint64_t forwarded_size = 0;  // Of the payloads that still count towards the owner's window.
  CompletionGate gate;
};

class Gateway final : public cluster::ClientService {
 public:
  Gateway(const Scenario& scenario, const Topology& topology, cluster::Milliseconds client_timeout,
          TaskScheduler schedule_task)
      : topology_(topology),
        allocator_(topology),
        peer_window_(scenario),
        liveness_(compute_liveness(client_timeout)),
        schedule_task_(std::move(schedule_task)),
        pacer_(engine::get_window_duration(topology.get_config())) {}

  bool accept_client(const ChannelPointer& channel, cluster::ByteSpan first_message) override {
    attach::AttachRequest request;
    if (first_message.size() != sizeof(request)) {
      return accept_confirmation_channel(channel, first_message);
    }
    cluster::deserialize_values(first_message, request);
    if (request.magic != attach::AttachRequest::kMagic) {
      return false;
    }
    attach::AttachReply reply;
    try {
      const Client& client = add_client(channel, choose_nic(request));
      reply.address = {cluster_id_, client.id, client.nic,
                       topology_.get_location(client.nic).plane_mask};
      reply.liveness = liveness_;
      reply.peer_window_size = peer_window_.get_size();
      reply.staging = staging_.add_client(client.id);
    } catch (const std::runtime_error& error) {
      reply.error = error.what();
      reply.is_input_error = dynamic_cast<const InputError*>(&error) != nullptr;
      channel->set_handlers(cluster::make_refusing_handlers());
    }
    channel->send_message(cluster::serialize_values(reply));
    update_clock();
    return true;
  }

  void start_epoch(const cluster::Plan& plan, std::vector<ChannelPointer> owners) override {
    epoch_ = plan.epoch;
    leaf_owners_ = plan.leaf_owners;
    owners_ = std::move(owners);
    pending_rounds_.clear();
    next_round_number_ = 0;
    pacer_.start_epoch();
    replaced_gates_.clear();
    // Rank 0 starts the clock once it knows of no input in transit, so it hears of all at once.
    input_count_ =
        static_cast<std::uint64_t>(std::ranges::count_if(clients_, [](const auto& entry) {
          return entry.second.channel || entry.second.has_crashed;
        }));
    fail_outstanding_writes();
    update_pacer();
    for (const auto& [nic, client] : clients_) {
      if (client.channel || client.has_crashed) {
        send_order(get_owner_rank(nic), make_attach_input(client));
      }
    }
    send_order(0, {});
  }

  void add_faults(const std::vector<Fault>& faults) override {
    if (peer_window_.add_faults(faults)) {
      for (const auto& [nic, client] : clients_) {
        send_message(client, attach::PeerWindowUpdate{peer_window_.get_size()});
      }
    }
  }

  void end_epoch() override {
    schedule_task_(liveness_.timeout, [this, epoch = epoch_] {
      if (epoch == epoch_) {
        abandoned_epoch_ = epoch;
        fail_outstanding_writes();
        for (auto& [nic, client] : clients_) {
          answer_requests(client);
        }
        end_epoch();  // For the writes that are posted from now on.
      }
    });
  }

  void handle_report(std::uint64_t epoch, cluster::ClientReport report) override {
    if (epoch != epoch_ || epoch == abandoned_epoch_) {
      return;
    }
    pending_rounds_[report.round_number].push_back(std::move(report));
    for (auto round = pending_rounds_.begin();
         round != pending_rounds_.end() && round->first == next_round_number_ &&
         round->second.size() == round->second.front().reporter_count;
         round = pending_rounds_.erase(round), ++next_round_number_) {
      commit_round(round->second);
    }
    update_clock();
  }

  [[nodiscard]] std::string format_status() const override {
    return fmt::format("attached clients: {}\n", attached_count_.load());
  }

 private:
  void fail_outstanding_writes() {
    for (auto& [nic, client] : clients_) {
      client.gate.discard_completions(client.outputs.discard_outputs());
      client.forwarded_size = 0;
      client.first_incarnation = nic::ClientOutput::kNoIncarnation;
      client.writes = {};
      client.split_writes.clear();
      ++client.restart_count;
      if (client.channel) {
        pacer_.record_restart(nic);
        send_message(client, attach::NicRestarted{});
      }
    }
  }

  // Without an epoch no byte is placed, and the next one gets the regions and drains at its start.
  void answer_requests(Client& client) {
    if (epoch_ == abandoned_epoch_ && client.answered_request_number < client.request_number) {
      nic::ClientOutput output;
      output.request_number = client.request_number;
      forward_output(client, std::move(output));
    }
  }

  [[nodiscard]] NicId choose_nic(const attach::AttachRequest& request) const {
    const std::uint32_t nic_count = topology_.get_config().get_nic_count();
    if (request.version != attach::kProtocolVersion) {
      throw InputError(
          fmt::format("libspray has attach protocol version {}, and spray serve version {}; "
                      "use the libspray of the same release as spray serve",
                      request.version, attach::kProtocolVersion));
    }
    if (request.nic == attach::kAnyNic) {
      if (const std::optional<NicId> nic = allocator_.find_free_nic()) {
        return *nic;
      }
      throw RunError(fmt::format("all {} NICs have a client", nic_count));
    }
    if (request.nic >= nic_count) {
      throw InputError(fmt::format("option nic (SPRAY_NIC) is {}, but the fabric has {} NICs",
                                   request.nic, nic_count));
    }
    if (!allocator_.is_free(request.nic)) {
      throw RunError(fmt::format("NIC {} has a client", request.nic));
    }
    return request.nic;
  }

  // The reference stays valid, and names this client while `channel` is open.
  Client& add_client(const ChannelPointer& channel, NicId nic) {
    allocator_.acquire_nic(nic);
    ++attached_count_;
    if (const auto predecessor = clients_.find(nic); predecessor != clients_.end()) {
      retain_gate(predecessor->second);
    }
    Client& client = clients_[nic] = Client{};
    closed_flags_.push_back(false);
    client.id = ++last_client_id_;
    client.nic = nic;
    client.channel = channel;
    client.input_window = std::make_shared<InputWindow>(channel);
    pacer_.add_client(nic);
    channel->set_liveness(liveness_);
    channel->set_handlers(
        {[this, &client](const cluster::Bytes& bytes) {
           auto message = cluster::decode_message<attach::ClientMessage>(bytes);
           pacer_.record_message(client.nic);
           std::visit([&](auto& body) { handle_message(client, std::move(body)); }, message);
           update_clock();
         },
         [this, &client](cluster::CloseReason reason, const std::string& description) {
           cluster::log_event(
               fmt::format("the client on NIC {} has crashed: {}", client.nic, description));
           handle_disconnection(client, reason);
           update_clock();
         },
         [this, &client] { return_payload_window(client); }, 2 * attach::kMaxBatchSize,
         kMaxQueuedOutputSize, [&client] { return client.input_window->is_congested(); }});
    send_input(make_attach_input(client));
    close_excess_confirmation_channels();
    return client;
  }

  // A client works without its confirmation channel, so those must not take the descriptors of
  // further clients. A quarter of RLIMIT_NOFILE is left for handshakes and files.
  void close_excess_confirmation_channels() {
    constexpr std::size_t kDescriptorsPerWorker = 4;
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const std::size_t max_count = limit.rlim_cur - limit.rlim_cur / 4;
    std::size_t descriptor_count = attached_count_ + kDescriptorsPerWorker * owners_.size();
    if (descriptor_count + attached_count_ <= max_count) {
      return;
    }
    for (auto& [nic, client] : clients_) {
      if (client.confirmation_channel && ++descriptor_count > max_count &&
          !client.is_disconnected) {
        std::exchange(client.confirmation_channel, nullptr)->close();
      }
    }
  }

  bool accept_confirmation_channel(const ChannelPointer& channel, cluster::ByteSpan first_message) {
    attach::ConfirmationChannelRequest request;
    if (first_message.size() != sizeof(request)) {
      return false;
    }
    cluster::deserialize_values(first_message, request);
    if (request.magic != attach::ConfirmationChannelRequest::kMagic) {
      return false;
    }
    Client* const client = find_client(request.address.client, request.address.nic);
    if (request.address.cluster_id != cluster_id_ || client == nullptr || !client->channel ||
        client->confirmation_channel) {
      channel->close();
      return true;
    }
    client->confirmation_channel = channel;
    const auto handle_count = [this, client](const cluster::Bytes& bytes) {
      attach::ConfirmationCount message;
      cluster::deserialize_values(bytes, message);
      client->gate.record_confirmation_count(message.count);
      release_completions(*client);
      update_clock();
    };
    const auto handle_close = [this, client](cluster::CloseReason, const std::string&) {
      client->confirmation_channel = nullptr;
      if (client->is_disconnected) {
        remove_client(*client, CommandKind::kCrash);
        update_clock();
      }
    };
    channel->set_liveness({attach::kInfiniteInterval, attach::kInfiniteInterval});
    channel->set_handlers({.handle_message = handle_count,
                           .handle_close = handle_close,
                           .max_message_size = sizeof(attach::ConfirmationCount)});
    channel->send_message(cluster::serialize_values(request));
    close_excess_confirmation_channels();
    return true;
  }

  void handle_disconnection(Client& client, cluster::CloseReason reason) {
    if (!client.confirmation_channel || reason == cluster::CloseReason::kTimeout) {
      remove_client(client, CommandKind::kCrash);
      return;
    }
    // With a timeout of 0 the channel ends after one interval, and sends no keepalive.
    client.is_disconnected = true;
    client.confirmation_channel->set_liveness({liveness_.timeout, cluster::Milliseconds{0}});
  }

  // The acknowledgements of the writes that `predecessor` has confirmed can still be in the fabric.
  void retain_gate(Client& predecessor) {
    predecessor.gate.end_recording();
    replaced_gates_.emplace(predecessor.id, std::move(predecessor.gate));
    std::erase_if(replaced_gates_, [this](const auto& gate_entry) {
      return std::ranges::none_of(clients_, [&](const auto& client_entry) {
        return client_entry.second.writes.has_write_to(gate_entry.first);
      });
    });
  }

  void remove_client(Client& client, CommandKind kind) {
    std::exchange(client.channel, nullptr)->close();
    if (client.confirmation_channel) {
      std::exchange(client.confirmation_channel, nullptr)->close();
    }
    allocator_.release_nic(client.nic);
    --attached_count_;
    staging_.remove_client(client.id);
    pacer_.remove_client(client.nic);
    client.has_crashed = kind == CommandKind::kCrash;
    closed_flags_[client.id] = !client.has_crashed;
    client.region_sizes.clear();
    client.drains = {};
    client.writes = {};
    client.outputs = {};
    client.gate.close_gate();
    release_completions(client);
    send_input({client.id, client.nic, 0, {{.kind = kind}}, {}});
  }

  static nic::ClientInput make_attach_input(const Client& client) {
    nic::ClientInput input{
        client.id, client.nic, client.request_number, client.drains.get_commands(), {}};
    for (const auto& [key, size] : client.region_sizes) {
      input.commands.push_back({.kind = CommandKind::kRegister, .key = key, .size = size});
    }
    if (client.has_crashed) {
      input.commands.push_back({.kind = CommandKind::kCrash});
    }
    return input;
  }

  // A message that breaks the protocol throws RunError, which ends only its own connection.
  void handle_message(Client& client, const attach::RegionRequest& request) {
    const nic::ClientCommand& command = request.command;
    SPRAY_CHECK(command.payload_size == 0);
    if (command.kind == CommandKind::kClose) {
      remove_client(client, CommandKind::kClose);
      return;
    }
    SPRAY_CHECK(request.request_number > client.request_number &&
                request.request_number - client.answered_request_number <=
                    attach::kMaxOpenRequestCount);
    if (command.kind == CommandKind::kRegister) {
      SPRAY_CHECK(client.region_sizes.size() < attach::kMaxRegionCount &&
                  client.region_sizes.emplace(command.key, command.size).second);
    } else if (command.kind == CommandKind::kDrain) {
      SPRAY_CHECK(command.key < topology_.get_config().plane_count &&
                  std::cmp_less_equal(std::max(command.remote_offset, command.size),
                                      nic::ClientCommand::kMaxDrainTime.count()));
      client.drains.add_command(command, pacer_.get_time());
    } else {
      SPRAY_CHECK(command.kind == CommandKind::kRevoke &&
                  client.region_sizes.erase(command.key) == 1);
    }
    client.request_number = request.request_number;
    pacer_.handle_region_request(client.nic);
    send_input({client.id, client.nic, client.request_number, {command}, {}});
    answer_requests(client);
  }

  void handle_message(Client& client, attach::WriteBatch batch) {
    pacer_.handle_batch(client.nic);
    const std::uint64_t credit_size = attach::get_charged_size(batch);
    if (batch.restart_count != client.restart_count || epoch_ == abandoned_epoch_) {
      client.input_window->return_credit(credit_size);
      return;
    }
    for (const nic::ClientCommand& command : batch.commands) {
      validate_peer(client, command);
      if (command.staging_address != 0) {
        SPRAY_CHECK(
            !nic::ClientCommand::is_part(command.flags) &&
            attach::StagingFile::is_in_slice(client.id, command.staging_address, command.size));
        staging_.record_write(client.id, command.peer);
      }
    }
    client.writes.add_batch(batch, peer_window_.get_size(),
                            [this](nic::ClientId peer) -> bool { return closed_flags_[peer]; });
    if (batch.commands.empty()) {
      client.input_window->return_credit(credit_size);
    } else {
      send_input({client.id, client.nic, 0, std::move(batch.commands), std::move(batch.payload)},
                 /*forwarded_size=*/0, credit_size);
    }
  }

  void validate_peer(const Client& client, const nic::ClientCommand& command) const {
    SPRAY_CHECK(command.peer != 0 && command.peer <= last_client_id_ &&
                clients_.contains(command.peer_nic) &&
                (topology_.get_location(command.peer_nic).plane_mask &
                 topology_.get_location(client.nic).plane_mask) != 0);
  }

  void handle_message(Client& client, attach::Confirmation /*message*/) {
    client.gate.record_confirmation();
    release_completions(client);
  }

  void handle_message(const Client& client, attach::TimeRequest /*message*/) {
    pacer_.handle_time_request(client.nic);
  }

  void handle_message(const Client& client, attach::StateReport report) {
    pacer_.handle_report(client.nic, report);
  }

  static void handle_message(const Client& /*client*/, attach::PingReply /*message*/) {}

  // Placements go first, so that each gate knows what the round's completions depend on.
  void commit_round(std::vector<cluster::ClientReport>& reports) {
    pacer_.handle_round(reports);
    std::vector<std::pair<Client*, nic::ClientOutput*>> outputs;
    for (cluster::ClientReport& report : reports) {
      for (nic::ClientOutput& output : report.outputs) {
        if (Client* client = find_client(output.client, output.nic)) {
          client->first_incarnation = std::min(client->first_incarnation, output.first_incarnation);
          outputs.emplace_back(client, &output);
        }
        for (const nic::ClientSplitWrite& write : output.split_writes) {
          if (Client* receiver = find_client(write.peer, write.peer_nic)) {
            receiver->split_writes[output.nic] = write;
          }
        }
      }
    }
    for (cluster::ClientReport& report : reports) {
      for (cluster::ClientPayload& payload : report.payloads) {
        if (Client* client = find_client(payload.client, payload.nic);
            client != nullptr && client->channel) {
          client->outputs.add_payload(std::move(payload.bytes));
          send_outputs(*client);
        }
      }
    }
    std::vector<CompletionGate::Entry> entries;
    for (const auto& [client, output] : outputs) {
      const std::vector<nic::ClientCompletion> completions = std::exchange(output->completions, {});
      for (std::size_t index = 0; index < completions.size(); ++index) {
        const nic::ClientCompletion& completion = completions[index];
        entries.push_back(
            {client->id, client->nic, completion,
             completion.status == static_cast<std::uint32_t>(transport::WriteStatus::kFlushed),
             output->completed_writes.at(index)});
      }
      forward_output(*client, std::move(*output));
    }
    pass_completions(entries);
  }

  void forward_output(Client& client, nic::ClientOutput output) {
    // The late writes of a source NIC's earlier client have no sender to name.
    std::erase_if(output.deliveries, [&](const nic::ClientDelivery& delivery) {
      return delivery.incarnation < clients_.at(delivery.source_nic).first_incarnation;
    });
    for (nic::ClientDelivery& delivery : output.deliveries) {
      delivery.source = clients_.at(delivery.source_nic).id;
      if (const auto write = client.split_writes.find(delivery.source_nic);
          write != client.split_writes.end() && write->second.incarnation == delivery.incarnation) {
        delivery.size = client.split_writes.extract(write).mapped().size;
      }
    }
    if (attach::needs_confirmation(output)) {
      client.gate.record_output(output);
    }
    if (client.channel) {
      client.answered_request_number =
          std::max(client.answered_request_number, output.request_number);
      client.outputs.add_output(std::move(output));
      send_outputs(client);
    }
  }

  void send_outputs(Client& client) {
    while (std::optional<nic::ClientOutput> output = client.outputs.take_output()) {
      client.forwarded_size += output->payload.size();
      send_events(client, std::move(*output));
    }
    pacer_.set_backlog(client.nic, !client.outputs.is_empty());
  }

  void send_events(const Client& client, nic::ClientOutput output) {
    pacer_.record_output(client.nic, output);
    send_message(client, attach::NicEvents{pacer_.get_time(), std::move(output)});
  }

  // The client's socket has taken all that was sent to it.
  void return_payload_window(Client& client) {
    if (client.forwarded_size >= cluster::ClientPayload::kWindowSize / 4) {
      send_input({client.id, client.nic, 0, {}, {}}, std::exchange(client.forwarded_size, 0));
      update_clock();
    }
  }

  void pass_completions(const std::vector<CompletionGate::Entry>& entries) {
    std::set<CompletionGate*> gates;
    std::vector<CompletionGate::Entry> unconfirmable_entries;
    for (const CompletionGate::Entry& entry : entries) {
      if (Client* receiver = find_client(entry.completion.peer, entry.completion.peer_nic)) {
        receiver->gate.add_completion(entry);
        gates.insert(&receiver->gate);
      } else if (const auto replaced = replaced_gates_.find(entry.completion.peer);
                 replaced != replaced_gates_.end()) {
        replaced->second.add_completion(entry);
        gates.insert(&replaced->second);
      } else {
        // The NIC's new client also rejects the repeats of what its predecessor had received.
        nic::ClientCompletion& completion = unconfirmable_entries.emplace_back(entry).completion;
        if (completion.status != nic::kHostCrashedStatus) {
          completion.status = static_cast<std::uint32_t>(transport::WriteStatus::kTimeout);
        }
      }
    }
    send_completions(unconfirmable_entries);
    for (CompletionGate* gate : gates) {
      send_completions(gate->take_released_entries());
    }
  }

  void release_completions(Client& receiver) {
    send_completions(receiver.gate.take_released_entries());
  }

  void send_completions(const std::vector<CompletionGate::Entry>& entries) {
    std::map<const Client*, nic::ClientOutput> outputs;
    for (const CompletionGate::Entry& entry : entries) {
      if (Client* sender = find_client(entry.sender, entry.sender_nic);
          sender != nullptr && sender->channel) {
        nic::ClientCompletion& completion =
            outputs[sender].completions.emplace_back(entry.completion);
        // A flush needs an earlier error, so the first write after a hidden failure reports that.
        bool is_flushed = entry.is_flushed;
        const bool follows_hidden_failure =
            sender->hidden_failure_peers.erase(completion.peer) != 0;
        if (entry.hides_failure) {
          sender->hidden_failure_peers.insert(completion.peer);
        } else if (follows_hidden_failure && std::exchange(is_flushed, false)) {
          completion.status = static_cast<std::uint32_t>(transport::WriteStatus::kTimeout);
        }
        // No process has the bytes of a write that follows the close, whatever the NIC reports.
        if (sender->writes.remove_write(completion.peer) &&
            completion.status != nic::kHostCrashedStatus) {
          completion.status = static_cast<std::uint32_t>(
              is_flushed ? transport::WriteStatus::kFlushed : transport::WriteStatus::kInvalidKey);
        }
      }
    }
    for (auto& [sender, output] : outputs) {
      send_events(*sender, std::move(output));
    }
  }

  // Returns null if the NIC has a later client.
  Client* find_client(nic::ClientId id, NicId nic) {
    const auto entry = clients_.find(nic);
    return entry != clients_.end() && entry->second.id == id ? &entry->second : nullptr;
  }

  static void send_message(const Client& client, const attach::GatewayMessage& message) {
    if (client.channel) {
      client.channel->send_message(cluster::encode_message(message));
    }
  }

  [[nodiscard]] std::uint32_t get_owner_rank(NicId nic) const {
    return leaf_owners_[topology_.get_location(nic).leaf];
  }

  // Before the first epoch there is no owner; start_epoch sends what matters again.
  void send_input(nic::ClientInput input, std::uint64_t forwarded_size = 0,
                  std::uint64_t credit_size = 0) {
    if (owners_.empty()) {
      return;
    }
    ++input_count_;
    const std::uint32_t rank = get_owner_rank(input.nic);
    send_order(rank, std::move(input), forwarded_size, credit_size);
  }

  [[nodiscard]] cluster::GatewayStatus get_status() const {
    cluster::GatewayStatus status = pacer_.get_status();
    status.input_count = input_count_;
    return status;
  }

  void update_pacer() {
    const cluster::Clock::time_point now = cluster::Clock::now();
    for (const ClockPacer::Message& message : pacer_.update_status(now)) {
      send_message(clients_.at(message.nic), message.body);
    }
    if (const auto deadline = pacer_.get_deadline(); deadline < timer_deadline_) {
      schedule_task_(deadline - now, [this, deadline] {
        if (deadline == timer_deadline_) {
          timer_deadline_ = cluster::Clock::time_point::max();
          update_clock();
        }
      });
      timer_deadline_ = deadline;
    }
  }

  // Ends the handling of every message, so that rank 0 never sees a state in between.
  void update_clock() {
    update_pacer();
    // Rank 0 is never behind a time that it has reported, other than at the start of an epoch.
    sent_status_.client_time = pacer_.get_time();
    if (!owners_.empty() && get_status() != sent_status_) {
      send_order(0, {});
    }
  }

  void send_order(std::uint32_t rank, nic::ClientInput input, std::uint64_t forwarded_size = 0,
                  std::uint64_t credit_size = 0) {
    const cluster::GatewayStatus status = get_status();
    if (rank == 0) {
      sent_status_ = status;
    }
    const Client* const client = find_client(input.client, input.nic);
    cluster::Bytes message = cluster::encode_message<cluster::Order>(
        cluster::ClientOrder{epoch_, status, std::move(input), forwarded_size});
    auto shared_message =
        client != nullptr
            ? client->input_window->make_counted_message(std::move(message), credit_size)
            : std::make_shared<const cluster::Bytes>(std::move(message));
    if (const ChannelPointer& owner = owners_[rank]) {
      owner->send_shared_message(std::move(shared_message));
    }
  }

  const Topology& topology_;
  NicAllocator allocator_;
  PeerWindow peer_window_;
  cluster::Liveness liveness_;
  TaskScheduler schedule_task_;
  ClockPacer pacer_;
  cluster::Clock::time_point timer_deadline_ = cluster::Clock::time_point::max();
  std::uint64_t cluster_id_ = cluster::generate_id();
  StagingOwner staging_{cluster_id_};
  std::map<NicId, Client> clients_;
  // Of the clients whose NIC has a later one, at least while a write to them is outstanding.
  std::map<nic::ClientId, CompletionGate> replaced_gates_;
  std::atomic<std::size_t> attached_count_ = 0;
  nic::ClientId last_client_id_ = 0;
  std::vector<bool> closed_flags_{false};  // By client id: whether it has closed its endpoint.

  std::uint64_t epoch_ = 0;
  std::optional<std::uint64_t> abandoned_epoch_;  // Its writes have failed without a successor.
  std::vector<std::uint32_t> leaf_owners_;
  std::vector<ChannelPointer> owners_;
  std::uint64_t input_count_ = 0;
  cluster::GatewayStatus sent_status_;  // To rank 0.
  std::map<std::uint64_t, std::vector<cluster::ClientReport>> pending_rounds_;
  std::uint64_t next_round_number_ = 0;
};

}  // namespace

std::unique_ptr<cluster::ClientService> make_gateway(const Scenario& scenario,
                                                     const Topology& topology,
                                                     cluster::Milliseconds client_timeout,
                                                     TaskScheduler schedule_task) {
  return std::make_unique<Gateway>(scenario, topology, client_timeout, std::move(schedule_task));
}

}  // namespace spray::serve
