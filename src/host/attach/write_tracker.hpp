#pragma once

#include <spray/spray.h>

#include <cstdint>
#include <deque>
#include <unordered_map>

#include "host/attach/protocol.hpp"
#include "host/attach/staging_area.hpp"

namespace spray::attach {

// A client's writes from post to completion, without I/O: which source bytes go to the NIC next,
// the error state of each peer, and the order of the completions. Not thread-safe.
class WriteTracker {
 public:
  // Send completions are appended to `completions`, which must outlive the tracker.
  explicit WriteTracker(std::deque<spray_completion>& completions) : completions_(completions) {}

  // Precedes add_peer. Large writes to the peers that read the file then go through `area`, which
  // must outlive the tracker.
  void set_staging_area(StagingArea* area) { staging_area_ = area; }
  void set_peer_window_size(std::uint64_t size) { peer_window_size_ = size; }

  void add_peer(nic::ClientId client, NicId nic);
  [[nodiscard]] bool contains_peer(nic::ClientId client) const { return peers_.contains(client); }
  void clear_error_state(nic::ClientId client);

  // Requires a known peer.
  void post_write(const spray_write& write);

  [[nodiscard]] bool has_upload() const { return !uploads_.empty(); }
  // Copies the next source bytes. Leaves `restart_count` unset.
  [[nodiscard]] WriteBatch take_batch();

  // Throws RunError if no write matches.
  void handle_completion(const nic::ClientCompletion& completion);
  // Ends every outstanding write with SPRAY_WRITE_HOST_CRASHED.
  void fail_writes();

 private:
  struct Write {
    spray_write request;
    std::uint32_t generation;
  };

  struct StagedRange {
    std::uint64_t address = 0;  // 0 for an uploaded write.
    std::uint64_t size = 0;
  };

  struct Peer {
    NicId nic = 0;
    bool reads_staging_file = false;
    std::deque<StagedRange> posted_ranges;  // Of each write at the NIC, if it reads the file.
    std::uint32_t generation = 0;           // Of new writes.
    std::uint32_t live_generation = 0;      // Writes of a lower generation are flushed.
    std::deque<Write> writes;               // Outstanding, oldest first.
    std::size_t admitted_count = 0;         // A prefix of `writes`: at the NIC or in `uploads_`.
    std::uint64_t admitted_size = 0;
    // These count writes from the peer's first: the completed ones, and up to the last one with
    // high priority that was posted and that was admitted.
    std::uint64_t completed_count = 0;
    std::uint64_t posted_priority_end = 0;
    std::uint64_t admitted_priority_end = 0;
    // Of the oldest write, if it is split: the parts that have succeeded, and whether its admitted
    // piece is a further one.
    std::uint32_t placed_part_count = 0;
    bool has_admitted_part = false;
  };

  // Successive clients of one NIC share a transport connection, on which a failed write flushes the
  // later ones. So writes to only one of them are at the NIC at a time.
  struct PeerNic {
    nic::ClientId latest_client = 0;  // The earlier ones have left.
    const Peer* admitted_peer = nullptr;
  };

  // Returns what the NIC gets of `peer.writes[index]`: all of it, a part, or the rest.
  static spray_write make_admitted_request(const Peer& peer, std::size_t index);
  void admit_writes(Peer& peer);
  // Copies up to `budget` more bytes of the first upload, and subtracts them from it. Returns false
  // if that write goes through the gateway instead.
  bool stage_upload(std::uint64_t& budget);
  void release_oldest_range(Peer& peer, bool may_be_read);
  void complete_oldest_write(Peer& peer, spray_write_status status);

  std::deque<spray_completion>& completions_;
  std::unordered_map<nic::ClientId, Peer> peers_;
  std::unordered_map<NicId, PeerNic> peer_nics_;
  std::uint64_t peer_window_size_ = kMinPeerWindowSize;
  std::uint64_t admitted_size_ = 0;  // Of all peers.
  std::deque<Write> uploads_;
  std::uint64_t uploaded_size_ = 0;  // Of the first of `uploads_`, like the next.
  StagedRange staged_range_;
  StagingArea* staging_area_ = nullptr;
};

}  // namespace spray::attach
