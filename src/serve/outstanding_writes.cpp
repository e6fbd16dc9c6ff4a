#include "serve/outstanding_writes.hpp"

#include <fmt/core.h>

#include <utility>

namespace spray::serve {

void OutstandingWrites::add_batch(const attach::WriteBatch& batch) {
  std::uint64_t payload_size = 0;
  for (const nic::ClientCommand& command : batch.commands) {
    if (total_charged_size_ >= attach::kClientWindowSize) {
      throw RunError(fmt::format("its outstanding writes exceed {} bytes; update its libspray",
                                 attach::kClientWindowSize));
    }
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
      charged_sizes_[command.peer].push_back(attach::get_charged_size(command.size));
      total_charged_size_ += attach::get_charged_size(command.size);
    }
  }
  SPRAY_CHECK(payload_size == batch.payload.size());
}

void OutstandingWrites::remove_write(nic::ClientId peer) {
  const auto entry = charged_sizes_.find(peer);
  SPRAY_CHECK(entry != charged_sizes_.end());
  total_charged_size_ -= entry->second.front();
  entry->second.pop_front();
  if (entry->second.empty()) {
    charged_sizes_.erase(entry);
  }
}

}  // namespace spray::serve
