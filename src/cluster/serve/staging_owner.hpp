#pragma once

#include <map>
#include <optional>
#include <set>

#include "host/attach/staging_file.hpp"

namespace spray::serve {

// The gateway's side of the attach::StagingFile. A slice lasts until its client has left, and so
// have all to which that client has posted from it: a failed write can be placed at any later time.
class StagingOwner {
 public:
  explicit StagingOwner(std::uint64_t cluster_id)
      : file_(attach::StagingFile::create_file(cluster_id)) {}

  // Returns none while the slices of departed clients may have filled the file.
  [[nodiscard]] attach::StagingLocation add_client(nic::ClientId client);
  // `reader` may have left.
  void record_write(nic::ClientId writer, nic::ClientId reader);
  void remove_client(nic::ClientId client);

 private:
  std::optional<attach::StagingFile> file_;
  // For each attached client: the slices that it may use, which include its own.
  std::map<nic::ClientId, std::set<nic::ClientId>> used_slices_;
  std::map<nic::ClientId, std::size_t> user_counts_;  // By slice.
};

}  // namespace spray::serve
