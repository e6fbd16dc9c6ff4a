#include "serve/outstanding_writes.hpp"

#include <utility>

namespace spray::serve {

void OutstandingWrites::add_batch(const attach::WriteBatch& batch,
                                  const std::function<bool(nic::ClientId peer)>& is_closed) {
  std::uint64_t payload_size = 0;
  for (const nic::ClientCommand& command : batch.commands) {
    payload_size += command.payload_size;
    uploaded_size_ += command.payload_size;
    SPRAY_CHECK(uploaded_size_ <= command.size && command.size <= nic::kMaxClientWriteSize &&
                command.remote_offset <= UINT64_MAX - command.size);
    if (command.kind == nic::ClientCommand::Kind::kUpload) {
      SPRAY_CHECK(&command == &batch.commands.back() &&
                  payload_size + batch.commands.size() * sizeof(command) >= attach::kMaxBatchSize);
    } else {
      SPRAY_CHECK(command.kind == nic::ClientCommand::Kind::kPost &&
                  std::exchange(uploaded_size_, 0) == command.size);
      closed_flags_[command.peer].push_back(is_closed(command.peer));
    }
  }
  SPRAY_CHECK(payload_size == batch.payload.size());
}

bool OutstandingWrites::remove_write(nic::ClientId peer) {
  const auto entry = closed_flags_.find(peer);
  SPRAY_CHECK(entry != closed_flags_.end());
  const bool was_closed = entry->second.front();
  entry->second.pop_front();
  if (entry->second.empty()) {
    closed_flags_.erase(entry);
  }
  return was_closed;
}

}  // namespace spray::serve
