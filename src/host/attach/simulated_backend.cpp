#include "host/attach/simulated_backend.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <condition_variable>
#include <cstring>
#include <exception>
#include <future>
#include <mutex>

#include "analysis/metrics/counter_fields.hpp"
#include "base/hash.hpp"
#include "host/attach/thread_monitor.hpp"
#include "host/attach/write_tracker.hpp"
#include "host/backend/conversion.hpp"
#include "host/backend/library_thread.hpp"
#include "net/channel/network.hpp"

namespace spray::attach {
namespace {

using CommandKind = nic::ClientCommand::Kind;
using CallScope = ThreadMonitor::CallScope;
using Lock = std::unique_lock<std::mutex>;

// Every event carries the simulated time. get_time asks the gateway if the last one is older, or
// if the client has waited since.
constexpr cluster::Milliseconds kMaxTimeAge{1};

// With this many completions unpolled, the client confirms no write, which stops the senders once
// their windows are full.
constexpr std::size_t kMaxCompletionCount = std::size_t{2} * SPRAY_MAX_OUTSTANDING_WRITES;

// The contents of a spray_address, after its first byte.
struct AddressFields {
  ClientAddress address;
  std::uint64_t checksum;
};

std::uint64_t compute_address_checksum(const ClientAddress& address) {
  return hash_values(address.cluster_id, address.client, address.nic, address.plane_mask);
}

// The NIC and its transport are in a worker of the cluster. This end holds the memory: it uploads
// source bytes and applies placements, on the network thread.
class SimulatedBackend final : public backend::Backend {
 public:
  explicit SimulatedBackend(const backend::Options& options)
      : cluster_name_(options.cluster), uses_shared_memory_(options.uses_shared_memory) {
    const CallScope call(*monitor_);
    const cluster::Address address =
        cluster::parse_address(options.cluster, "option cluster (SPRAY_CLUSTER)");
    const cluster::Credentials credentials =
        cluster::make_library_credentials(cluster::load_secret({}));
    // The network's thread inherits the signal mask of this one.
    std::packaged_task start_network([&] { network_.emplace(credentials); });
    backend::start_library_thread("spray-cluster", std::ref(start_network)).join();
    start_network.get_future().get();
    network_->post_task([this] {
      backend::allocate_exception_state();
      monitor_->exclude_thread();
    });

    Lock lock(mutex_);
    cluster::ChannelHandlers handlers{
        [this](const cluster::Bytes& message) { handle_message(message); },
        [this](cluster::CloseReason reason, const std::string& description) {
          const Lock close_lock(mutex_);
          handle_close(reason, description);
        },
        [this] { handle_drain(); }};
    handlers.writes_synchronously = true;  // As for `confirmation_channel_`, which can fail.
    handlers.handle_read_end = [this] { apply_received_messages(); };
    channel_ = network_->connect_to(address, {}, std::move(handlers));
    try {
      channel_->send_message(
          cluster::serialize_values(AttachRequest{.nic = options.nic.value_or(kAnyNic)}));
      wait_for_request(lock, kAttachRequestNumber);
      check_failure();
      open_confirmation_channel(lock, address);
      check_failure();
    } catch (...) {
      stop_network(lock);
      throw;
    }
  }

  // Waits for the gateway, so that the NIC goes on acknowledging and is free when this returns.
  ~SimulatedBackend() override {
    Lock lock(mutex_);
    is_closing_ = true;
    try {
      check_failure();
      const CallScope call(*monitor_);
      writes_.fail_writes();
      send_request(lock, {.kind = CommandKind::kClose});
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the gateway sees a crash.
    }
    stop_network(lock);
  }

  spray_address get_address() override {
    spray_address address{};
    address.bytes[0] = static_cast<std::uint8_t>(backend::AddressKind::kSimulated);
    const AddressFields fields{*address_, compute_address_checksum(*address_)};
    std::memcpy(&address.bytes[1], &fields, sizeof(fields));
    return address;
  }

  bool register_region(spray_key key, std::span<std::byte> memory) override {
    const CallScope call(*monitor_);
    Lock lock(mutex_);
    check_failure();
    if (regions_.size() == kMaxRegionCount) {
      throw InputError(
          fmt::format("the endpoint has {} regions, a simulated cluster's limit", kMaxRegionCount));
    }
    if (!regions_.try_emplace(key, Region{memory, false}).second) {
      return false;
    }
    send_request(lock, {.kind = CommandKind::kRegister, .key = key, .size = memory.size()});
    check_failure();
    return true;
  }

  // The placements that the NIC made before it revoked the region arrive before its reply.
  bool revoke_region(spray_key key) override try {
    const CallScope call(*monitor_);
    Lock lock(mutex_);
    const auto entry = regions_.find(key);
    if (entry == regions_.end() || std::exchange(entry->second.is_revoking, true)) {
      return false;
    }
    send_request(lock, {.kind = CommandKind::kRevoke, .key = key});
    regions_.erase(key);
    return true;
  } catch (const std::exception&) {
    const Lock lock(mutex_);
    record_failure(std::current_exception());
    return true;  // A failed endpoint changes no byte of any region.
  }

  spray_peer connect_peer(const spray_address& address) override {
    const CallScope call(*monitor_);
    AddressFields fields{};
    std::memcpy(static_cast<void*>(&fields), &address.bytes[1], sizeof(fields));
    const ClientAddress& peer = fields.address;
    if (address.bytes[0] != static_cast<std::uint8_t>(backend::AddressKind::kSimulated) ||
        fields.checksum != compute_address_checksum(peer) ||
        peer.cluster_id != address_->cluster_id) {
      throw InputError(fmt::format("address is not of an endpoint on cluster {}", cluster_name_));
    }
    if ((peer.plane_mask & address_->plane_mask) == 0) {
      throw InputError(
          fmt::format("NIC {} and the peer's NIC {} share no plane", address_->nic, peer.nic));
    }
    const Lock lock(mutex_);
    check_failure();
    run_or_fail([&] { writes_.add_peer(peer.client, peer.nic); });
    writes_.clear_error_state(peer.client);
    return peer.client;
  }

  void reset_peer(spray_peer peer) override {
    const CallScope call(*monitor_);
    const Lock lock(mutex_);
    check_failure();
    check_peer(peer);
    writes_.clear_error_state(peer);
  }

  void plan_drain(const transport::DrainedComponent& component, Picoseconds delay,
                  Picoseconds duration) override {
    const CallScope call(*monitor_);
    Lock lock(mutex_);
    const Picoseconds start =
        std::min(read_time(lock), nic::ClientCommand::kMaxDrainTime - delay) + delay;
    send_request(lock, {.kind = CommandKind::kDrain,
                        .key = component.plane,
                        .peer = component.leaf,
                        .peer_nic = component.nic,
                        .generation = component.spine,
                        .remote_offset = static_cast<std::uint64_t>(start.count()),
                        .size = static_cast<std::uint64_t>(duration.count())});
  }

  void post_writes(std::span<const spray_write> writes) override {
    CallScope call(*monitor_);
    if (!writes.empty()) {
      call.record_work();
    }
    const Lock lock(mutex_);
    check_failure();
    for (const spray_write& write : writes) {
      check_peer(write.peer);
      if (write.size > nic::kMaxClientWriteSize) {
        throw InputError(fmt::format("write.size {} exceeds a simulated cluster's limit of {}",
                                     write.size, nic::kMaxClientWriteSize));
      }
    }
    run_or_fail([&] {
      for (const spray_write& write : writes) {
        writes_.post_write(write);
      }
      schedule_upload();
    });
    if (!completions_.empty()) {
      state_change_.notify_all();
    }
  }

  std::size_t poll_completions(std::span<spray_completion> completions,
                               cluster::Clock::time_point deadline) override {
    CallScope call(*monitor_);
    Lock lock(mutex_);
    if (completions_.empty() && deadline != cluster::Clock::time_point::min()) {
      call.record_blocking();
      ++blocked_call_count_;
      state_change_.wait_until(lock, deadline,
                               [this] { return !completions_.empty() || failure_; });
      --blocked_call_count_;
    }
    if (completions_.empty()) {
      check_failure();
      lock.unlock();
      // A caller that polls in a loop would keep the mutex and a processor from the network thread.
      if (call.record_idle_call()) {
        std::this_thread::yield();
      }
      return 0;
    }
    call.record_work();
    const std::size_t count = std::min(completions.size(), completions_.size());
    std::copy_n(completions_.begin(), count, completions.begin());
    completions_.erase(completions_.begin(),
                       completions_.begin() + static_cast<std::ptrdiff_t>(count));
    // A state from before this call is obsolete. Other blocked calls may now stay blocked.
    if (!failure_) {
      run_or_fail([this] {
        if (!reported_state_) {
          request_state();
        }
        send_confirmations();
      });
    }
    return count;
  }

  spray_counters get_counters() override {
    CallScope call(*monitor_);
    call.record_idle_call();
    const Lock lock(mutex_);
    return backend::convert_counters(counters_);
  }

  std::vector<transport::PlaneEvidence> get_plane_evidence() override {
    CallScope call(*monitor_);
    call.record_idle_call();
    const Lock lock(mutex_);
    std::vector<transport::PlaneEvidence> planes = plane_evidence_;
    planes.resize(std::bit_width(address_->plane_mask));
    return planes;
  }

  std::chrono::nanoseconds get_time() override {
    CallScope call(*monitor_);
    call.record_idle_call();
    Lock lock(mutex_);
    return std::chrono::floor<std::chrono::nanoseconds>(read_time(lock));
  }

 private:
  struct Region {
    std::span<std::byte> memory;
    bool is_revoking;
  };

  Picoseconds read_time(Lock& lock) {
    if (cluster::Clock::now() >= time_expiry_) {
      const std::uint64_t request_count = ++time_request_count_;
      run_or_fail([this] { send_message(TimeRequest{}); });
      state_change_.wait(lock, [&] { return time_reply_count_ >= request_count || failure_; });
    }
    check_failure();
    return time_;
  }

  void stop_network(Lock& lock) {
    is_closing_ = true;
    monitor_->cancel_request(this);
    lock.unlock();
    network_->stop_thread();
  }

  // The gateway holds the simulated clock until the report. This is called again after an upload
  // and when a blocked call takes its completion, so no report can precede those.
  void request_state(bool reports_running = false) {
    reported_state_.reset();
    const std::uint64_t request_number = ++state_request_number_;
    if (is_closing_ || writes_.has_upload() ||
        (blocked_call_count_ != 0 && !completions_.empty())) {
      return;
    }
    monitor_->request_state(this, reports_running, [this, request_number](ProgramState state) {
      network_->post_task([this, request_number, state] {
        const Lock lock(mutex_);
        if (request_number == state_request_number_ && !writes_.has_upload()) {
          run_or_fail([&] { report_state(state); });
        }
      });
    });
  }

  void report_state(ProgramState state) {
    send_message(StateReport{event_count_, state});
    if (state != ProgramState::kRunning) {
      reported_state_ = state;
      time_expiry_ = {};  // The clock may run from now on.
    }
  }

  // Returns when the gateway has the channel or it has failed. The endpoint works without it.
  void open_confirmation_channel(Lock& lock, const cluster::Address& address) {
    const auto end_wait = [this](const auto&... /*arguments*/) {
      const Lock reply_lock(mutex_);
      has_confirmation_channel_result_ = true;
      state_change_.notify_all();
    };
    // The program may exit as soon as it has polled a receive completion. The count is sent under
    // `mutex_`, so the socket has it by then.
    confirmation_channel_ = network_->connect_to(
        address, liveness_,
        {.handle_message = end_wait, .handle_close = end_wait, .writes_synchronously = true});
    confirmation_channel_->send_message(
        cluster::serialize_values(ConfirmationChannelRequest{.address = *address_}));
    state_change_.wait(lock, [this] { return has_confirmation_channel_result_ || failure_; });
    confirmation_channel_->set_liveness({liveness_.keepalive_interval, kInfiniteInterval});
  }

  void check_peer(spray_peer peer) const {
    if (!writes_.contains_peer(peer)) {
      throw InputError(fmt::format("peer {} is not a peer of this endpoint", peer));
    }
  }

  void check_failure() const {
    if (failure_) {
      std::rethrow_exception(failure_);
    }
  }

  // Every step that can throw between two changes goes through this, with the lock. After an
  // exception the endpoint uploads, places and confirms nothing.
  void run_or_fail(const auto& function) {
    check_failure();
    const std::size_t completion_count = completions_.size();
    try {
      function();
    } catch (const std::exception&) {
      completions_.resize(completion_count);  // One could be of a write whose post is failing.
      record_failure(std::current_exception());
      throw;
    }
  }

  // Keeps the first failure. The gateway frees the NIC after both channels' ends.
  void record_failure(const std::exception_ptr& failure) noexcept try {
    if (!failure_) {
      failure_ = failure;
      state_change_.notify_all();
    }
    channel_->close();
    if (confirmation_channel_) {
      confirmation_channel_->close();
    }
  } catch (const std::bad_alloc&) {
    return;  // The gateway's next message throws `failure_`, which closes every channel.
  }

  // The outstanding writes end with a status, unless an exception has interrupted a step.
  void handle_close(cluster::CloseReason reason, const std::string& description) {
    run_or_fail([&] {
      if (reason == cluster::CloseReason::kOutOfMemory) {
        throw std::bad_alloc();
      }
      writes_.fail_writes();
      const std::string message =
          fmt::format("simulated cluster {}: {}", cluster_name_, description);
      record_failure(reason == cluster::CloseReason::kRefused
                         ? std::make_exception_ptr(InputError(message))
                         : std::make_exception_ptr(RunError(message)));
    });
  }

  void wait_for_request(Lock& lock, std::uint64_t request_number) {
    state_change_.wait(lock,
                       [&] { return answered_request_number_ >= request_number || failure_; });
  }

  // Returns when the NIC has applied `command`, or the connection has ended.
  void send_request(Lock& lock, const nic::ClientCommand& command) {
    const std::uint64_t request_number = ++last_request_number_;
    run_or_fail([&] {
      send_message(RegionRequest{request_number, command});
      request_state();
    });
    wait_for_request(lock, request_number);
  }

  void send_message(const ClientMessage& message) {
    channel_->send_message(cluster::encode_message(message));
  }

  void send_confirmations() {
    if (unconfirmed_count_ != 0 && completions_.size() < kMaxCompletionCount) {
      channel_->send_messages(std::vector<cluster::Bytes>(
          unconfirmed_count_, cluster::encode_message<ClientMessage>(Confirmation{})));
      confirmed_count_ += std::exchange(unconfirmed_count_, 0);
      if (std::exchange(has_unconfirmed_delivery_, false) && confirmation_channel_) {
        confirmation_channel_->send_message(
            cluster::serialize_values(ConfirmationCount{confirmed_count_}));
      }
    }
  }

  // One batch at a time, so that source bytes are copied no faster than the socket takes them.
  // Within kUploadWindowSize the gateway keeps reading, so no request waits behind an upload.
  void schedule_upload() {
    if (!writes_.has_upload() || is_upload_scheduled_ || uncredited_size_ >= kUploadWindowSize) {
      return;
    }
    network_->post_task([this] {
      Lock lock(mutex_);
      WriteBatch batch;
      run_or_fail([&] {
        batch = writes_.take_batch();
        batch.restart_count = restart_count_;
        uncredited_size_ += get_charged_size(batch);
        request_state();
      });
      lock.unlock();
      is_batch_queued_ = true;
      send_message(std::move(batch));
    });
    is_upload_scheduled_ = true;
  }

  void handle_drain() {
    if (std::exchange(is_batch_queued_, false)) {
      const Lock lock(mutex_);
      is_upload_scheduled_ = false;
      run_or_fail([this] { schedule_upload(); });
    }
  }

  void handle_message(const cluster::Bytes& message) {
    if (address_) {
      received_messages_.push_back(cluster::decode_message<GatewayMessage>(message));
      return;
    }
    AttachReply reply;
    cluster::deserialize_values(message, reply);
    const Lock lock(mutex_);
    if (reply.error.empty()) {
      address_ = reply.address;
      liveness_ = reply.liveness;
      writes_.set_peer_window_size(reply.peer_window_size);
      if (uses_shared_memory_) {
        staging_area_ =
            StagingArea::open_area(reply.staging, address_->cluster_id, address_->client);
        writes_.set_staging_area(staging_area_.get());
      }
      channel_->set_liveness(liveness_);
    } else {
      channel_->close();
      handle_close(reply.is_input_error ? cluster::CloseReason::kRefused
                                        : cluster::CloseReason::kDisconnected,
                   reply.error);
    }
  }

  // The confirmations of one read share a TCP segment. With a segment each, a backlog would fill
  // the congestion window, and an exit would discard the rest.
  void apply_received_messages() {
    const std::vector<GatewayMessage> messages = std::exchange(received_messages_, {});
    if (messages.empty()) {
      return;
    }
    Lock lock(mutex_);
    const std::uint64_t earlier_request_number = answered_request_number_;
    const std::uint64_t earlier_event_count = event_count_;
    run_or_fail([&] {
      for (const GatewayMessage& message : messages) {
        std::visit([this](const auto& body) { handle_body(body); }, message);
      }
      send_confirmations();
      const bool is_queried = std::exchange(is_queried_, false);
      if (std::exchange(has_woken_program_, false) || is_queried) {
        request_state(is_queried);
      } else if (event_count_ != earlier_event_count && reported_state_) {
        report_state(*reported_state_);  // The program does not notice a placement.
      }
    });
    if (!completions_.empty() || answered_request_number_ != earlier_request_number) {
      lock.unlock();
      state_change_.notify_all();
    }
  }

  void record_event(bool wakes_program) {
    ++event_count_;
    has_woken_program_ |= wakes_program;
  }

  void update_time(Picoseconds time) {
    time_ = time;
    time_expiry_ = cluster::Clock::now() + kMaxTimeAge;
  }

  // Idle time can pass after the report.
  void handle_body(const StateQuery& /*message*/) {
    record_event(/*wakes_program=*/false);
    is_queried_ = true;
    time_expiry_ = {};
  }

  void handle_body(const Ping& /*message*/) { send_message(PingReply{}); }

  void handle_body(const UploadCredit& credit) {
    SPRAY_CHECK(credit.size <= uncredited_size_);
    uncredited_size_ -= credit.size;
    schedule_upload();
  }

  // The next post or completion uses it, at a known simulated time.
  void handle_body(const PeerWindowUpdate& update) { writes_.set_peer_window_size(update.size); }

  void handle_body(const TimeReply& reply) {
    update_time(reply.time);
    ++time_reply_count_;
    if (reply.needs_state_report != 0) {
      record_event(/*wakes_program=*/true);
    }
    state_change_.notify_all();
  }

  void handle_body(const NicRestarted& /*message*/) {
    ++restart_count_;
    record_event(/*wakes_program=*/true);
    writes_.fail_writes();
    state_change_.notify_all();
  }

  void handle_body(const NicEvents& events) {
    const nic::ClientOutput& output = events.output;
    if (is_closing_) {
      return;
    }
    if (needs_state_report(output)) {  // Only these events hold the clock.
      update_time(events.time);
      record_event(output.wakes_program());
    }
    apply_placements(output);
    for (const nic::ClientDelivery& delivery : output.deliveries) {
      writes_.add_peer(delivery.source, delivery.source_nic);
      completions_.push_back({.kind = SPRAY_COMPLETION_RECEIVE,
                              .status = SPRAY_WRITE_OK,
                              .peer = delivery.source,
                              .immediate = delivery.immediate,
                              .context = 0,
                              .size = delivery.size});
    }
    unconfirmed_count_ += needs_confirmation(output) ? 1 : 0;
    has_unconfirmed_delivery_ |= !output.deliveries.empty();
    for (const nic::ClientCompletion& completion : output.completions) {
      writes_.handle_completion(completion);
    }
    for (const metrics::CounterField& field : metrics::kCounterFields) {
      counters_.*field.member += output.counter_increments.*field.member;
    }
    plane_evidence_.resize(std::max(plane_evidence_.size(), output.evidence_increments.size()));
    for (std::size_t plane = 0; plane < output.evidence_increments.size(); ++plane) {
      plane_evidence_[plane].merge(output.evidence_increments[plane]);
    }
    answered_request_number_ = std::max(answered_request_number_, output.request_number);
    schedule_upload();
  }

  void apply_placements(const nic::ClientOutput& output) {
    cluster::ByteSpan payload = output.payload;
    if (staging_area_) {
      staging_area_->check_sources(output.placements);
    }
    for (const nic::ClientPlacement& placement : output.placements) {
      const auto entry = regions_.find(placement.key);
      SPRAY_CHECK(entry != regions_.end());
      const std::span<std::byte> memory = entry->second.memory;
      SPRAY_CHECK(placement.offset <= memory.size() &&
                  placement.size <= memory.size() - placement.offset);
      const std::span destination = memory.subspan(placement.offset, placement.size);
      if (placement.staging_address != 0) {
        SPRAY_CHECK(staging_area_ != nullptr);
        staging_area_->read_payload(placement.staging_address, destination);
      } else {
        SPRAY_CHECK(placement.size <= payload.size());
        std::copy_n(payload.data(), placement.size, destination.data());
        payload = payload.subspan(placement.size);
      }
    }
    if (staging_area_) {
      staging_area_->check_sources(output.placements);
    }
  }

  std::string cluster_name_;
  bool uses_shared_memory_;
  std::shared_ptr<ThreadMonitor> monitor_ = ThreadMonitor::acquire_instance();
  std::optional<cluster::Network> network_;  // Its thread stops before any member is destroyed.
  cluster::ChannelPointer channel_;
  std::optional<ClientAddress> address_;           // Constant once the constructor has returned.
  bool is_batch_queued_ = false;                   // In `channel_`. For the network thread only.
  std::vector<GatewayMessage> received_messages_;  // Of the current read. Likewise.

  std::mutex mutex_;  // Guards the remaining members.
  std::condition_variable state_change_;
  std::exception_ptr failure_;
  cluster::Liveness liveness_;
  cluster::ChannelPointer confirmation_channel_;
  std::unordered_map<spray_key, Region> regions_;
  std::deque<spray_completion> completions_;
  std::unique_ptr<StagingArea> staging_area_;
  WriteTracker writes_{completions_};
  transport::Counters counters_;
  std::vector<transport::PlaneEvidence> plane_evidence_;
  Picoseconds time_{0};
  cluster::Clock::time_point time_expiry_;
  std::uint64_t time_request_count_ = 0;
  std::uint64_t time_reply_count_ = 0;
  std::uint64_t last_request_number_ = kAttachRequestNumber;
  std::uint64_t answered_request_number_ = 0;
  std::uint64_t unconfirmed_count_ = 0;  // Of the applied NicEvents.
  std::uint64_t confirmed_count_ = 0;    // Likewise.
  std::uint64_t uncredited_size_ = 0;    // Of the sent batches.
  std::uint64_t event_count_ = 0;        // For StateReport.
  std::uint64_t state_request_number_ = 0;
  std::optional<ProgramState> reported_state_;  // None while a report is due.
  std::size_t blocked_call_count_ = 0;          // In poll_completions.
  std::uint32_t restart_count_ = 0;
  bool has_woken_program_ = false;    // By a message of the current read.
  bool is_queried_ = false;           // Likewise.
  bool is_upload_scheduled_ = false;  // Until the socket has taken the batch.
  bool is_closing_ = false;
  bool has_unconfirmed_delivery_ = false;
  bool has_confirmation_channel_result_ = false;
};

}  // namespace

std::unique_ptr<backend::Backend> open_simulated_backend(const backend::Options& options) {
  return std::make_unique<SimulatedBackend>(options);
}

}  // namespace spray::attach
