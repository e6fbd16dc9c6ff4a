#include "cluster/worker/record_holder.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "net/channel/authentication.hpp"
#include "net/channel/log.hpp"

namespace spray::cluster {
namespace {

// The end of a run with faults never expires, but a JoinRequest has a size limit.
void remove_oldest_ends(std::vector<RecordCopy>& copies) {
  constexpr std::size_t kMaxSize = Network::kMaxRequestSize / 4 * 3;
  std::ranges::stable_sort(copies, std::greater{}, [](const RecordCopy& copy) {
    return std::pair(copy.record.stage != RunStage::kEnded, copy.record.version);
  });
  std::size_t size = 0;
  for (auto copy = copies.begin(); copy != copies.end(); ++copy) {
    size += serialize_values(*copy).size();
    if (size > kMaxSize && copy->record.stage == RunStage::kEnded) {
      copies.erase(copy, copies.end());
      return;
    }
  }
}

}  // namespace

RecordHolder::RecordHolder(const std::filesystem::path& state_directory, ImageService& images,
                           const std::vector<Address>& coordinator_addresses)
    : state_directory_(state_directory),
      store_(state_directory),
      images_(images),
      join_checksum_(compute_checksum(serialize_values(coordinator_addresses))) {
  for (auto first = coordinator_addresses.begin(); first != coordinator_addresses.end(); ++first) {
    for (auto end = coordinator_addresses.end(); end != first; --end) {
      contained_checksums_.insert(compute_checksum(serialize_values(std::vector(first, end))));
    }
  }
  images_.post_disk_task([store = store_] { store.remove_expired_files(); });
}

std::vector<RecordCopy> RecordHolder::offer_records() const {
  std::vector<RecordCopy> copies;
  std::map<std::tuple<RecordKey, RecordVersion, RecordSource>, std::size_t> copy_indices;
  for (const auto& [key, record] : received_records_) {
    copy_indices[{key, record.version, RecordSource::kDisk}] = copies.size();
    copies.push_back({record, RecordSource::kMemory});
  }
  std::vector<RecordFile> files = store_.read_files();
  // Workers with fewer addresses belong to another run, unless one of them has left it.
  std::set<RecordKey> own_keys;
  for (const RecordFile& file : files) {
    if (file.state.join_checksum == join_checksum_ || !file.is_locked) {
      own_keys.insert(file.state.record.key);
    }
  }
  for (RecordFile& file : files) {
    ReplicatedRecord& record = file.state.record;
    const std::uint64_t checksum = file.state.join_checksum;  // 0.4.0 stored none.
    RecordSource source = RecordSource::kDisk;
    if (checksum != 0 &&
        !(contained_checksums_.contains(checksum) && own_keys.contains(record.key))) {
      source = file.is_locked ? RecordSource::kOtherRun : RecordSource::kOtherAddress;
    } else if (checksum != 0 && checksum != join_checksum_ && file.is_locked) {
      source = RecordSource::kFewerAddresses;
    }
    if (record.version == RecordVersion{}) {
      continue;
    }
    const auto [entry, is_new] =
        copy_indices.try_emplace({record.key, record.version, source}, copies.size());
    if (is_new) {
      copies.push_back({std::move(record), source});
    }
    // A copied file says nothing about the voter whose id it has.
    if (file.is_original || source == RecordSource::kOtherRun) {
      copies[entry->second].voter_ids.push_back(file.state.voter_id);
    }
  }
  remove_oldest_ends(copies);
  return copies;
}

void RecordHolder::post_voter_task(const ChannelPointer& coordinator, const RecordKey& key,
                                   std::function<RecordStored(Voter&)> task) {
  images_.post_disk_task([store = store_, voters = voters_, join_checksum = join_checksum_,
                          coordinator, key, task = std::move(task)] {
    Voter& voter = voters->try_emplace(key, store, key, join_checksum).first->second;
    coordinator->send_message(encode_message<ReportBody>(task(voter), std::uint64_t{0}));
  });
}

void RecordHolder::request_vote(const ChannelPointer& coordinator, const RequestVote& request) {
  post_voter_task(coordinator, request.key, [request](Voter& voter) {
    return RecordStored{voter.promise_epoch(request.fencing_epoch), {voter.get_record()}};
  });
}

void RecordHolder::store_record(const ChannelPointer& coordinator, ReplicatedRecord record) {
  const RecordKey key = record.key;
  if (ReplicatedRecord& received = received_records_[key]; record.version > received.version) {
    received = record;
  }
  post_voter_task(coordinator, key, [record = std::move(record)](Voter& voter) mutable {
    return RecordStored{voter.accept_record(std::move(record)), {}};
  });
}

void RecordHolder::remove_records(std::uint64_t run_id,
                                  const std::function<bool(const ReplicatedRecord&)>& is_selected) {
  std::erase_if(received_records_, [&](const auto& entry) {
    return entry.first.run_id == run_id && is_selected(entry.second);
  });
  images_.post_disk_task([store = store_, voters = voters_, run_id, is_selected] {
    std::erase_if(*voters, [&](const auto& entry) {
      return entry.first.run_id == run_id && is_selected(entry.second.get_record());
    });
    store.remove_files(run_id, is_selected);
  });
}

void RecordHolder::log_unfinished_runs() const {
  for (const auto& [key, record] : received_records_) {
    if (record.stage != RunStage::kEnded) {
      log_event(fmt::format(
          "{0} keeps {1:016x}-*.leaf and {1:016x}-*.record for the --resume of an unfinished run; "
          "the images expire in 30 days",
          state_directory_.string(), key.run_id));
    }
  }
}

}  // namespace spray::cluster
