#pragma once

#include <list>
#include <map>
#include <memory>

#include "host/messaging/group_endpoint.hpp"
#include "host/nccl/abi.hpp"

namespace spray::nccl {

// What NCCL carries from `listen` to the peer's `connect`.
struct Handle {
  std::uint64_t connection_id = 0;  // Unique in the listener's process.
  // Of the handle and the control messages. The first version had the name in its position.
  std::uint64_t version = 0x200;
  std::array<std::byte, messaging::kShortNameSize> name{};

  // That of the connection's messages. Control messages have the tag 0.
  [[nodiscard]] std::uint64_t get_tag() const { return connection_id + 1; }

  auto operator<=>(const Handle& other) const = default;
};
static_assert(sizeof(Handle) <= kHandleSize);

// Opens a connection or closes one of its sides.
struct ControlMessage {
  enum class Kind : std::uint64_t { kConnect, kSenderClose, kReceiverClose };

  Kind kind = Kind::kConnect;
  Handle handle;
  std::uint64_t message_count = 0;  // Those that the closing side has posted.
  // The receiver needs it to direct its receives, since only a directed one detects a dead peer.
  messaging::Name source;
};

struct ControlSend {
  messaging::Name destination;
  ControlMessage message;
  messaging::Request request;
  bool is_posted = false;
};

// What an endpoint knows of one side of a connection.
struct ConnectionState {
  Handle handle;
  bool is_sender = false;
  std::optional<messaging::Name> peer;  // It is constant once the connection is established.
  std::shared_ptr<ControlSend> setup_send;
  bool is_established = false;
  std::uint64_t message_count = 0;
  // Once the peer has closed its side, no transfer from this index on can succeed.
  std::atomic<std::uint64_t> peer_message_count = UINT64_MAX;
};

// A group's endpoint, and the control messages of its connections. A lost control message fails no
// other connection, since they may belong to other communicators. Thread-safe.
class Endpoint {
 public:
  Endpoint(const messaging::EndpointSettings& settings, bool has_marked_receives);

  [[nodiscard]] messaging::GroupEndpoint& get_group() { return group_; }
  // It fits a handle.
  [[nodiscard]] messaging::Name get_name() const { return group_.get_name().make_short_name(); }
  // Whether NCCL marks the receives whose payload it polls.
  [[nodiscard]] bool has_marked_receives() const { return has_marked_receives_; }

  // `state` must stay valid until remove_connection, which tells the peer.
  void add_connection(ConnectionState& state);
  void remove_connection(const ConnectionState& state) noexcept;

  // Returns whether the connection is established. Throws PeerError if the listener is unreachable.
  [[nodiscard]] bool poll_setup(ConnectionState& state);

  void make_progress();

  // Fails the group as soon as no connection is established.
  void close_after_connections();

 private:
  // These need the lock.
  std::shared_ptr<ControlSend> add_send(const messaging::Name& destination,
                                        ControlMessage::Kind kind, const Handle& handle,
                                        std::uint64_t message_count);
  void post_sends();
  void post_control_receive();
  void handle_message(const ControlMessage& message);
  void close_if_due();

  void poll_control_messages();

  bool has_marked_receives_;
  std::mutex mutex_;  // Guards the members up to `group_`, and the states.
  std::map<std::pair<Handle, bool>, ConnectionState*> connections_;  // By `is_sender` too.
  std::size_t established_count_ = 0;
  bool is_close_requested_ = false;
  std::list<std::shared_ptr<ControlSend>> sends_;
  ControlMessage received_message_;
  messaging::Request receive_;
  messaging::GroupEndpoint group_;  // The last, since its thread uses the other members.
};

using EndpointPointer = std::shared_ptr<Endpoint>;

}  // namespace spray::nccl
