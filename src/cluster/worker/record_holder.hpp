#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "cluster/checkpoint/voter.hpp"
#include "cluster/protocol/control_messages.hpp"
#include "cluster/worker/image_service.hpp"

namespace spray::cluster {

// A worker's voters, one for each run that it has served. They run on the disk thread of `images`,
// so a record is durable before the images that it outdates are removed. For the worker's main
// thread.
class RecordHolder {
 public:
  // `coordinator_addresses` are those of --join. A list that contains an earlier one continues its
  // runs.
  RecordHolder(const std::filesystem::path& state_directory, ImageService& images,
               const std::vector<Address>& coordinator_addresses);

  // For a JoinRequest.
  [[nodiscard]] std::vector<RecordCopy> offer_records() const;

  // These answer with a RecordStored.
  void request_vote(const ChannelPointer& coordinator, const RequestVote& request);
  void store_record(const ChannelPointer& coordinator, ReplicatedRecord record);

  void remove_records(std::uint64_t run_id,
                      const std::function<bool(const ReplicatedRecord&)>& is_selected);

  // Logs the files of the runs that this process has served, and that have not finished.
  void log_unfinished_runs() const;

 private:
  void post_voter_task(const ChannelPointer& coordinator, const RecordKey& key,
                       std::function<RecordStored(Voter&)> task);

  std::filesystem::path state_directory_;
  RecordStore store_;
  ImageService& images_;
  std::uint64_t join_checksum_;
  std::set<std::uint64_t> contained_checksums_;  // Of each contiguous part of the addresses.
  std::map<RecordKey, ReplicatedRecord> received_records_;
  // For the disk thread, which outlives this object.
  std::shared_ptr<std::map<RecordKey, Voter>> voters_ =
      std::make_shared<std::map<RecordKey, Voter>>();
};

}  // namespace spray::cluster
