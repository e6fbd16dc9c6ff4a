#include "cluster/worker/record_holder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

void send_reply(const ChannelPointer& coordinator, RecordStored reply) {
  coordinator->send_message(encode_message<ReportBody>(std::move(reply), std::uint64_t{0}));
}

// The directory is read after the write. So of two coordinators that write to a shared directory at
// once, either the earlier one is refused, or the later one is sent the earlier one's record.
RecordStored replace_stored_record(
    const RecordStore& store, const ReplicatedRecord& record,
    const std::set<std::pair<RecordKey, RecordVersion>>& offered_versions) {
  const bool is_written = store.write_record(record);
  RecordStored reply{record.key, record.version, static_cast<std::uint8_t>(is_written), {}};
  for (ReplicatedRecord& other : store.read_records(record.key.run_id)) {
    if (other.key != record.key) {
      continue;
    }
    const bool is_known = other.version.fencing_epoch == record.version.fencing_epoch ||
                          offered_versions.contains({other.key, other.version});
    if (other.version.fencing_epoch > record.version.fencing_epoch) {
      reply.is_durable = 0;
      reply.other_records.push_back(std::move(other));
    } else if (!is_known) {
      reply.other_records.push_back(std::move(other));
    } else if (is_written && other.version < record.version) {
      store.remove_record(other);
    }
  }
  return reply;
}

}  // namespace

RecordHolder::RecordHolder(const std::filesystem::path& state_directory, ImageService& images)
    : state_directory_(state_directory), store_(state_directory), images_(images) {
  images_.post_disk_task([store = store_] { store.remove_expired_files(); });
}

std::vector<RecordCopy> RecordHolder::offer_records() {
  std::vector<RecordCopy> copies;
  OfferedVersions versions;
  for (const auto& [key, record] : received_records_) {
    versions.emplace(key, record.version);
    copies.push_back({record, 1});
  }
  for (ReplicatedRecord& record : store_.read_records()) {
    if (versions.emplace(record.key, record.version).second) {
      copies.push_back({std::move(record), 0});
    }
  }
  offered_versions_ = std::make_shared<const OfferedVersions>(std::move(versions));
  return copies;
}

void RecordHolder::store_record(const ChannelPointer& coordinator, ReplicatedRecord record) {
  ReplicatedRecord& received_record = received_records_[record.key];
  if (received_record.version > record.version) {
    send_reply(coordinator, {record.key, record.version, 0, {received_record}});
    return;
  }
  received_record = record;
  images_.post_disk_task(
      [store = store_, coordinator, record = std::move(record), versions = offered_versions_] {
        send_reply(coordinator, replace_stored_record(store, record, *versions));
      });
}

void RecordHolder::remove_run_records(std::uint64_t run_id) {
  std::erase_if(received_records_, [=](const auto& entry) { return entry.first.run_id == run_id; });
  images_.post_disk_task([store = store_, run_id] { store.remove_run_records(run_id); });
}

void RecordHolder::log_unfinished_runs() const {
  for (const auto& [key, record] : received_records_) {
    log_event(fmt::format(
        "{0} keeps {1:016x}-*.leaf and {1:016x}-*.record for the --resume of an unfinished run; "
        "the images expire in 30 days",
        state_directory_.string(), key.run_id));
  }
}

}  // namespace spray::cluster
