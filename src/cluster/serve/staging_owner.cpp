#include "cluster/serve/staging_owner.hpp"

#include "host/attach/protocol.hpp"

namespace spray::serve {

attach::StagingLocation StagingOwner::add_client(nic::ClientId client) {
  const bool has_departed_slices = user_counts_.size() > used_slices_.size();
  used_slices_[client] = {client};
  user_counts_[client] = 1;
  return !file_ || (has_departed_slices &&
                    file_->measure_allocated_size() > attach::kClientWindowSize)
             ? attach::StagingLocation{}
             : file_->get_location();
}

void StagingOwner::record_write(nic::ClientId writer, nic::ClientId reader) {
  if (const auto entry = used_slices_.find(reader);
      entry != used_slices_.end() && entry->second.insert(writer).second) {
    ++user_counts_.at(writer);
  }
}

void StagingOwner::remove_client(nic::ClientId client) {
  const auto node = used_slices_.extract(client);
  for (const nic::ClientId slice : node.mapped()) {
    if (--user_counts_.at(slice) == 0) {
      user_counts_.erase(slice);
      if (file_) {
        file_->discard_slice(slice);
      }
    }
  }
}

}  // namespace spray::serve
