#include "cluster/serve/outstanding_writes.hpp"

#include <utility>

namespace spray::serve {

void OutstandingWrites::add_batch(const attach::WriteBatch& batch, std::uint64_t peer_window_size,
                                  const std::function<bool(nic::ClientId peer)>& is_closed) {
  std::uint64_t payload_size = 0;
  for (const nic::ClientCommand& command : batch.commands) {
    payload_size += command.payload_size;
    uploaded_size_ += command.payload_size;
    SPRAY_CHECK(uploaded_size_ <= command.size && command.size <= nic::kMaxClientWriteSize &&
                command.remote_offset <= UINT64_MAX - command.size);
    // The client counts each write for longer than the gateway does.
    NicLoad& load = nic_loads_[command.peer_nic];
    const bool has_high_priority = (command.flags & nic::ClientCommand::kHasHighPriority) != 0;
    const auto earlier = writes_.find(command.peer);
    const std::uint64_t oldest_size =
        earlier == writes_.end() ? 0 : earlier->second.front().charged_size;
    SPRAY_CHECK(load.charged_size < oldest_size + peer_window_size ||
                (has_high_priority && load.high_priority_count == 0));
    SPRAY_CHECK(attach::fits_client_window(charged_size_, load.charged_size, command.size));
    if (command.kind == nic::ClientCommand::Kind::kUpload) {
      SPRAY_CHECK(&command == &batch.commands.back() &&
                  payload_size + batch.commands.size() * sizeof(command) >= attach::kMaxBatchSize);
    } else {
      SPRAY_CHECK(command.kind == nic::ClientCommand::Kind::kPost &&
                  std::exchange(uploaded_size_, 0) ==
                      (command.staging_address != 0 ? 0 : command.size));
      const std::uint64_t charged_size = attach::get_charged_size(command.size);
      writes_[command.peer].push_back(
          {charged_size, command.peer_nic, has_high_priority, is_closed(command.peer)});
      load.charged_size += charged_size;
      load.high_priority_count += has_high_priority ? 1 : 0;
      charged_size_ += charged_size;
    }
  }
  SPRAY_CHECK(payload_size == batch.payload.size());
}

bool OutstandingWrites::remove_write(nic::ClientId peer) {
  const auto entry = writes_.find(peer);
  SPRAY_CHECK(entry != writes_.end());
  const Write write = entry->second.front();
  entry->second.pop_front();
  if (entry->second.empty()) {
    writes_.erase(entry);
  }
  NicLoad& load = nic_loads_.at(write.peer_nic);
  load.charged_size -= write.charged_size;
  load.high_priority_count -= write.has_high_priority ? 1 : 0;
  charged_size_ -= write.charged_size;
  return write.follows_close;
}

}  // namespace spray::serve
