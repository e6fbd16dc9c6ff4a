#include "host/attach/write_tracker.hpp"

#include <algorithm>
#include <utility>

#include "host/backend/conversion.hpp"

namespace spray::attach {
namespace {

static_assert(nic::kHostCrashedStatus == SPRAY_WRITE_HOST_CRASHED);
static_assert(nic::ClientCommand::kHasImmediate == SPRAY_WRITE_WITH_IMMEDIATE &&
              nic::ClientCommand::kHasHighPriority == SPRAY_WRITE_HIGH_PRIORITY &&
              1U << nic::ClientCommand::kRoundShift == SPRAY_WRITE_ROUND(1) &&
              nic::ClientCommand::kHasCount == SPRAY_WRITE_SUCCESSORS(0) &&
              (nic::ClientCommand::kHasCount | nic::ClientCommand::kIsFanIn) ==
                  SPRAY_WRITE_FAN_IN(0) &&
              transport::kMaxExchangeRound == SPRAY_MAX_ROUND);

constexpr std::uint64_t kPartSize = nic::ClientCommand::kPartSize;
static_assert(2 * kPartSize <= kReservedPeerSize);

// The copying for one batch. It delays the client's other messages by about a millisecond.
constexpr std::uint64_t kMaxStagedBatchSize = std::uint64_t{4} << 20;

}  // namespace

void WriteTracker::add_peer(nic::ClientId client, NicId nic) {
  if (const auto [entry, is_new] = peers_.try_emplace(client); is_new) {
    entry->second.nic = nic;
    entry->second.reads_staging_file =
        staging_area_ != nullptr && staging_area_->get_file().has_marker(client);
  }
  nic::ClientId& latest_client = peer_nics_[nic].latest_client;
  if (client > latest_client && latest_client != 0) {
    admit_writes(peers_.at(std::exchange(latest_client, client)));
  }
  latest_client = std::max(latest_client, client);
}

void WriteTracker::clear_error_state(nic::ClientId client) {
  Peer& peer = peers_.at(client);
  peer.generation = std::max(peer.generation, peer.live_generation);
}

void WriteTracker::post_write(const spray_write& write) {
  Peer& peer = peers_.at(write.peer);
  peer.writes.push_back({write, peer.generation});
  if ((write.flags & SPRAY_WRITE_HIGH_PRIORITY) != 0) {
    peer.posted_priority_end = peer.completed_count + peer.writes.size();
  }
  admit_writes(peer);
}

// Parts are taken from the end, so a write that exceeds its region changes no byte.
spray_write WriteTracker::make_admitted_request(const Peer& peer, std::size_t index) {
  spray_write request = peer.writes[index].request;
  if (index != 0) {
    return request;
  }
  request.size -= peer.placed_part_count * kPartSize;
  if (peer.has_admitted_part) {
    const std::uint64_t offset = std::exchange(request.size, kPartSize) - kPartSize;
    request.source = static_cast<const std::byte*>(request.source) + offset;
    request.remote_offset += offset;
    request.flags &= ~nic::ClientCommand::kHasImmediate;
    request.flags |= peer.placed_part_count == 0 ? nic::ClientCommand::kIsFirstPart : 0;
  }
  request.flags |= peer.placed_part_count << nic::ClientCommand::kPartCountShift;
  return request;
}

void WriteTracker::admit_writes(Peer& peer) {
  PeerNic& nic = peer_nics_.at(peer.nic);
  while (peer.admitted_count < peer.writes.size() && !peer.has_admitted_part) {
    // The NIC knows a connection's priority only from the writes that it has. So the writes before
    // one with high priority carry its flag, and the first of them passes a full window.
    const std::uint64_t index = peer.completed_count + peer.admitted_count;
    const bool has_high_priority = index < peer.posted_priority_end;
    const bool raises_priority =
        has_high_priority && peer.admitted_priority_end <= peer.completed_count;
    if (peer.admitted_count != 0 && !raises_priority &&
        peer.admitted_size - get_charged_size(make_admitted_request(peer, 0).size) >=
            peer_window_size_) {
      return;
    }
    const Write& write = peer.writes[peer.admitted_count];
    const bool is_flushed = write.generation < peer.live_generation;
    if (is_flushed || write.request.peer != nic.latest_client) {
      if (peer.admitted_count != 0) {
        return;
      }
      complete_oldest_write(peer, is_flushed ? SPRAY_WRITE_FLUSHED : SPRAY_WRITE_INVALID_KEY);
      continue;
    }
    // The NIC may still reject a write from before the reset, and would flush this one with it.
    if (peer.writes.front().generation != write.generation) {
      return;
    }
    if (nic.admitted_peer != nullptr && nic.admitted_peer != &peer &&
        nic.admitted_peer->admitted_count != 0) {
      return;
    }
    // At a full window, a large write goes in parts, one at a time, until its rest fits.
    if (!fits_client_window(admitted_size_, peer.admitted_size,
                            make_admitted_request(peer, peer.admitted_count).size)) {
      if (peer.admitted_count != 0) {
        return;
      }
      peer.has_admitted_part = true;
    }
    nic.admitted_peer = &peer;
    uploads_.push_back({make_admitted_request(peer, peer.admitted_count), write.generation});
    const std::uint64_t charged_size = get_charged_size(uploads_.back().request.size);
    if (has_high_priority) {
      uploads_.back().request.flags |= SPRAY_WRITE_HIGH_PRIORITY;
      peer.admitted_priority_end = index + 1;
    }
    ++peer.admitted_count;
    peer.admitted_size += charged_size;
    admitted_size_ += charged_size;
  }
}

WriteBatch WriteTracker::take_batch() {
  WriteBatch batch;
  const auto get_free_size = [&] {
    const std::size_t size =
        batch.payload.size() + batch.commands.size() * sizeof(nic::ClientCommand);
    return kMaxBatchSize - std::min(size, kMaxBatchSize);
  };
  for (std::uint64_t budget = kMaxStagedBatchSize;
       has_upload() && get_free_size() != 0 && budget != 0;) {
    const auto& [write, generation] = uploads_.front();
    if (stage_upload(budget) && uploaded_size_ != write.size) {
      break;
    }
    const std::size_t size = std::min<std::uint64_t>(write.size - uploaded_size_, get_free_size());
    const auto* const source = static_cast<const std::byte*>(write.source) + uploaded_size_;
    batch.payload.insert(batch.payload.end(), source, source + size);
    uploaded_size_ += size;
    const bool is_complete = uploaded_size_ == write.size;
    batch.commands.push_back(
        {.kind = is_complete ? nic::ClientCommand::Kind::kPost : nic::ClientCommand::Kind::kUpload,
         .payload_size = static_cast<std::uint32_t>(size),
         .key = write.key,
         .peer = write.peer,
         .peer_nic = peers_.at(write.peer).nic,
         .generation = generation,
         .immediate = write.immediate,
         .flags = write.flags,
         .remote_offset = write.remote_offset,
         .size = write.size,
         .staging_address = staged_range_.address});
    if (is_complete) {
      if (Peer& peer = peers_.at(write.peer); peer.reads_staging_file) {
        peer.posted_ranges.push_back(std::exchange(staged_range_, {}));
      }
      uploads_.pop_front();
      uploaded_size_ = 0;
    }
  }
  return batch;
}

bool WriteTracker::stage_upload(std::uint64_t& budget) {
  const spray_write& write = uploads_.front().request;
  if (uploaded_size_ == 0 && write.size >= StagingArea::kMinWriteSize &&
      !nic::ClientCommand::is_part(write.flags) && peers_.at(write.peer).reads_staging_file) {
    staged_range_ = {staging_area_->allocate_range(write.size), write.size};
  }
  if (staged_range_.address == 0) {
    return false;
  }
  const std::uint64_t size = std::min(write.size - uploaded_size_, budget);
  if (!staging_area_->get_file().write_bytes(
          staged_range_.address + uploaded_size_,
          {static_cast<const std::byte*>(write.source) + uploaded_size_, size})) {
    staging_area_->release_range(std::exchange(staged_range_.address, 0), write.size);
    uploaded_size_ = 0;
    return false;
  }
  uploaded_size_ += size;
  budget -= size;
  return true;
}

void WriteTracker::release_oldest_range(Peer& peer, bool may_be_read) {
  const StagedRange range = peer.posted_ranges.front();
  peer.posted_ranges.pop_front();
  if (range.address != 0 && may_be_read) {
    staging_area_->abandon_range(range.size);
  } else if (range.address != 0) {
    staging_area_->release_range(range.address, range.size);
  }
}

void WriteTracker::handle_completion(const nic::ClientCompletion& completion) {
  const auto entry = peers_.find(completion.peer);
  SPRAY_CHECK(entry != peers_.end() && entry->second.admitted_count != 0);
  Peer& peer = entry->second;
  --peer.admitted_count;
  // The gateway reports a success or a rejection only after the receiver has confirmed its reads.
  if (peer.reads_staging_file) {
    SPRAY_CHECK(!peer.posted_ranges.empty());
    release_oldest_range(peer, completion.status == SPRAY_WRITE_TIMEOUT ||
                                   completion.status == SPRAY_WRITE_HOST_CRASHED);
  }
  const std::uint64_t charged_size = get_charged_size(make_admitted_request(peer, 0).size);
  peer.admitted_size -= charged_size;
  admitted_size_ -= charged_size;
  // The gateway can turn a success into a timeout, and then the NIC has not flushed the next
  // writes.
  const bool is_flushed = peer.writes.front().generation < peer.live_generation &&
                          (completion.status == SPRAY_WRITE_INVALID_KEY ||
                           completion.status == SPRAY_WRITE_OUT_OF_BOUNDS);
  if (std::exchange(peer.has_admitted_part, false) && completion.status == SPRAY_WRITE_OK) {
    ++peer.placed_part_count;
  } else {
    complete_oldest_write(peer, is_flushed ? SPRAY_WRITE_FLUSHED
                                           : static_cast<spray_write_status>(completion.status));
  }
  admit_writes(peer);
  admit_writes(peers_.at(peer_nics_.at(peer.nic).latest_client));
}

void WriteTracker::complete_oldest_write(Peer& peer, spray_write_status status) {
  const Write& write = peer.writes.front();
  completions_.push_back(backend::make_failed_completion(write.request, status));
  if (status != SPRAY_WRITE_OK) {
    peer.live_generation = std::max(peer.live_generation, write.generation + 1);
  }
  peer.writes.pop_front();
  ++peer.completed_count;
  peer.placed_part_count = 0;
  peer.has_admitted_part = false;
}

void WriteTracker::fail_writes() {
  uploads_.clear();
  uploaded_size_ = 0;
  admitted_size_ = 0;
  if (const StagedRange range = std::exchange(staged_range_, {}); range.address != 0) {
    staging_area_->release_range(range.address, range.size);
  }
  for (auto& [client, peer] : peers_) {
    while (!peer.posted_ranges.empty()) {
      release_oldest_range(peer, /*may_be_read=*/true);
    }
    while (!peer.writes.empty()) {
      complete_oldest_write(peer, SPRAY_WRITE_HOST_CRASHED);
    }
    peer.admitted_count = 0;
    peer.admitted_size = 0;
  }
}

}  // namespace spray::attach
