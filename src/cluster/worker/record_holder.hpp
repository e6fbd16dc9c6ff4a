#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/protocol/control_messages.hpp"
#include "cluster/worker/image_service.hpp"

namespace spray::cluster {

// A worker's copies of its coordinators' records, in memory and on disk. The disk thread of
// `images` does the writes, so a record is durable before the images that it outdates are removed.
// For the worker's main thread.
class RecordHolder {
 public:
  RecordHolder(const std::filesystem::path& state_directory, ImageService& images);

  // For a JoinRequest. Later calls of store_record assume that the coordinator has seen them.
  std::vector<RecordCopy> offer_records();

  // Answers with a RecordStored. Refuses a record whose fencing epoch is below a stored one's.
  void store_record(const ChannelPointer& coordinator, ReplicatedRecord record);

  void remove_run_records(std::uint64_t run_id);

  // Logs the files of the runs that this process has served, and that have not finished.
  void log_unfinished_runs() const;

 private:
  using OfferedVersions = std::set<std::pair<RecordKey, RecordVersion>>;

  std::filesystem::path state_directory_;
  RecordStore store_;
  ImageService& images_;
  std::map<RecordKey, ReplicatedRecord> received_records_;
  std::shared_ptr<const OfferedVersions> offered_versions_;
};

}  // namespace spray::cluster
