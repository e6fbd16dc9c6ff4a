#pragma once

#include <array>
#include <cstdint>

// The algorithms behind CollectiveSchedule, for members on distinct hosts. Each numbers a member's
// sends and receives, and those of its sends that wait for no receive have the lowest indexes.
namespace spray {

struct IndexRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  [[nodiscard]] std::uint32_t get_size() const { return end - begin; }
  bool operator==(const IndexRange&) const = default;
};

// One send or receive of one member.
struct Transfer {
  std::uint64_t size = 0;
  std::uint32_t peer = 0;        // A member index.
  std::uint32_t peer_index = 0;  // Among the peer's transfers in the other direction.
  // Of a send: the member's receives that it waits for. Of a receive: the sends that wait for it.
  IndexRange dependencies;
};

// In each round, each member writes one of `member_count` chunks of each channel to the next
// member: the chunk that it received in the previous round.
class RingSchedule {
 public:
  RingSchedule(std::uint64_t size, std::uint32_t member_count, std::uint32_t pass_count,
               std::uint32_t channel_count);

  // Of the write to `destination` in `round`, in a channel of `size` bytes.
  static std::uint64_t get_chunk_size(std::uint64_t size, std::uint32_t member_count,
                                      std::uint32_t destination, std::uint32_t round);

  [[nodiscard]] std::uint32_t count_sends(std::uint32_t /*member*/) const { return count_; }
  [[nodiscard]] std::uint32_t count_receives(std::uint32_t /*member*/) const { return count_; }
  [[nodiscard]] std::uint32_t count_first_sends(std::uint32_t member) const;
  [[nodiscard]] Transfer get_send(std::uint32_t member, std::uint32_t index) const;
  [[nodiscard]] Transfer get_receive(std::uint32_t member, std::uint32_t index) const;

 private:
  [[nodiscard]] std::uint64_t get_size(std::uint32_t destination, std::uint32_t index) const;

  std::uint64_t size_;
  std::uint32_t member_count_;
  std::uint32_t channel_count_;
  std::uint32_t count_;
};

// An all-reduce on two binary trees, each with half of the buffer. A member with children in one
// is a leaf of the other, except member 0 of an odd count. Chunks are reduced towards the root and
// broadcast back, in a pipeline.
class TreeSchedule {
 public:
  TreeSchedule(std::uint64_t size, std::uint32_t member_count, std::uint32_t channel_count);

  [[nodiscard]] std::uint32_t count_sends(std::uint32_t member) const;
  [[nodiscard]] std::uint32_t count_receives(std::uint32_t member) const {
    return count_sends(member);
  }
  [[nodiscard]] std::uint32_t count_first_sends(std::uint32_t member) const;
  [[nodiscard]] Transfer get_send(std::uint32_t member, std::uint32_t index) const;
  [[nodiscard]] Transfer get_receive(std::uint32_t member, std::uint32_t index) const;

 private:
  struct Vertex;

  [[nodiscard]] Vertex find_edges(std::uint32_t member, std::uint32_t tree) const;
  [[nodiscard]] Vertex get_vertex(std::uint32_t member, std::uint32_t tree) const;
  // The member's vertex in the tree that its send or receive `index` belongs to.
  [[nodiscard]] Vertex find_vertex(std::uint32_t member, std::uint32_t index) const;
  [[nodiscard]] std::uint64_t get_size(const Vertex& vertex, std::uint32_t chunk) const;

  std::uint64_t size_;
  std::uint32_t member_count_;
  std::uint32_t chunk_count_;  // Of each tree.
};

// A pipeline of chunks along the ring, through every member from `first_member` on.
class ChainSchedule {
 public:
  ChainSchedule(std::uint64_t size, std::uint32_t member_count, std::uint32_t first_member,
                std::uint32_t channel_count);

  [[nodiscard]] std::uint32_t count_sends(std::uint32_t member) const;
  [[nodiscard]] std::uint32_t count_receives(std::uint32_t member) const;
  [[nodiscard]] std::uint32_t count_first_sends(std::uint32_t member) const;
  [[nodiscard]] Transfer get_send(std::uint32_t member, std::uint32_t index) const;
  [[nodiscard]] Transfer get_receive(std::uint32_t member, std::uint32_t index) const;

 private:
  std::uint64_t size_;
  std::uint32_t member_count_;
  std::uint32_t first_member_;
  std::uint32_t chunk_count_;
};

// One write for each pair of members, with no dependencies.
class DirectSchedule {
 public:
  enum class Pairs : std::uint8_t { kAll, kFromRoot, kToRoot };

  // `size` has one part for each member.
  DirectSchedule(std::uint64_t size, std::uint32_t member_count, Pairs pairs, std::uint32_t root)
      : size_(size), member_count_(member_count), root_(root), pairs_(pairs) {}

  [[nodiscard]] std::uint32_t count_sends(std::uint32_t member) const;
  [[nodiscard]] std::uint32_t count_receives(std::uint32_t member) const;
  [[nodiscard]] std::uint32_t count_first_sends(std::uint32_t member) const {
    return count_sends(member);
  }
  [[nodiscard]] Transfer get_send(std::uint32_t member, std::uint32_t index) const;
  [[nodiscard]] Transfer get_receive(std::uint32_t member, std::uint32_t index) const;

 private:
  // With `peer` unset.
  [[nodiscard]] Transfer describe_pair(std::uint32_t source, std::uint32_t destination,
                                       Pairs single_pairs) const;

  std::uint64_t size_;
  std::uint32_t member_count_;
  std::uint32_t root_;
  Pairs pairs_;
};

}  // namespace spray
