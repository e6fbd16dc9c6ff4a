#include "scenario/graph/collective_algorithms.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace spray {
namespace {

// The size of part `index` if `size` bytes are divided as evenly as possible.
std::uint64_t get_part_size(std::uint64_t size, std::uint32_t part_count, std::uint32_t index) {
  return size / part_count + (index < size % part_count ? 1 : 0);
}

// How many chunks a pipeline of `depth` hops makes of `size` bytes, in all channels together. As in
// NCCL, a chunk is one step of a channel's buffer, and smaller if too few would fill the pipeline.
std::uint32_t count_chunks(std::uint64_t size, std::uint32_t channel_count, std::uint32_t depth) {
  constexpr std::uint64_t kMaxChunkSize = 512 << 10;
  constexpr std::uint64_t kMinChunkSize = 32 << 10;
  constexpr std::uint64_t kChunksPerHop = 8;
  const std::uint64_t channel_size = (size + channel_count - 1) / channel_count;
  const std::uint64_t chunk_size = std::clamp(
      std::bit_floor(channel_size / (kChunksPerHop * depth)), kMinChunkSize, kMaxChunkSize);
  return channel_count * static_cast<std::uint32_t>(std::max<std::uint64_t>(
                             1, (channel_size + chunk_size - 1) / chunk_size));
}

}  // namespace

RingSchedule::RingSchedule(std::uint64_t size, std::uint32_t member_count, std::uint32_t pass_count,
                           std::uint32_t channel_count)
    : size_(size),
      member_count_(member_count),
      channel_count_(channel_count),
      count_(pass_count * (member_count - 1) * channel_count) {}

std::uint64_t RingSchedule::get_chunk_size(std::uint64_t size, std::uint32_t member_count,
                                           std::uint32_t destination, std::uint32_t round) {
  return get_part_size(size, member_count, (destination + 2 * member_count - round) % member_count);
}

std::uint64_t RingSchedule::get_size(std::uint32_t destination, std::uint32_t index) const {
  if (channel_count_ == 1) {
    return get_chunk_size(size_, member_count_, destination, index);
  }
  return get_chunk_size(get_part_size(size_, channel_count_, index % channel_count_), member_count_,
                        destination, index / channel_count_);
}

std::uint32_t RingSchedule::count_first_sends(std::uint32_t /*member*/) const {
  return std::min(count_, channel_count_);
}

Transfer RingSchedule::get_send(std::uint32_t member, std::uint32_t index) const {
  const std::uint32_t next = member + 1 == member_count_ ? 0 : member + 1;
  const std::uint32_t awaited = index - channel_count_;
  return {get_size(next, index), next, index,
          index < channel_count_ ? IndexRange{} : IndexRange{awaited, awaited + 1}};
}

Transfer RingSchedule::get_receive(std::uint32_t member, std::uint32_t index) const {
  const std::uint32_t released = index + channel_count_;
  return {get_size(member, index), (member == 0 ? member_count_ : member) - 1, index,
          released < count_ ? IndexRange{released, released + 1} : IndexRange{}};
}

// A member in one tree. From `first_index` on, its sends are those to the parent and then those to
// the children, and its receives are those from the children and then those from the parent.
struct TreeSchedule::Vertex {
  std::uint32_t tree = 0;
  std::uint32_t chunk_count = 0;
  std::uint32_t first_index = 0;
  std::uint32_t parent_count = 0;
  std::uint32_t parent = 0;
  std::uint32_t child_count = 0;
  std::array<std::uint32_t, 2> children{};

  [[nodiscard]] std::uint32_t count_transfers() const {
    return chunk_count * (parent_count + child_count);
  }
  [[nodiscard]] std::uint32_t find_child(std::uint32_t member) const {
    return children[0] == member ? 0 : 1;
  }
  [[nodiscard]] IndexRange get_parent_send(std::uint32_t chunk) const {
    return {first_index + chunk, first_index + chunk + 1};
  }
  [[nodiscard]] IndexRange get_child_sends(std::uint32_t chunk) const {
    const std::uint32_t begin = first_index + parent_count * chunk_count + chunk * child_count;
    return {begin, begin + child_count};
  }
  [[nodiscard]] IndexRange get_child_receives(std::uint32_t chunk) const {
    return {first_index + chunk * child_count, first_index + (chunk + 1) * child_count};
  }
  [[nodiscard]] IndexRange get_parent_receive(std::uint32_t chunk) const {
    const std::uint32_t begin = first_index + child_count * chunk_count + chunk;
    return {begin, begin + 1};
  }
};

TreeSchedule::TreeSchedule(std::uint64_t size, std::uint32_t member_count,
                           std::uint32_t channel_count)
    : size_(size),
      member_count_(member_count),
      chunk_count_(count_chunks((size + 1) / 2, channel_count, std::bit_width(member_count))) {}

// A tree is in order: the height of position p is that of its lowest set bit, and position 0 is the
// root, with one child. The second tree mirrors the first, or shifts it if the count is odd.
TreeSchedule::Vertex TreeSchedule::find_edges(std::uint32_t member, std::uint32_t tree) const {
  const std::uint32_t count = member_count_;
  const auto convert_index = [&](std::uint32_t index, std::uint32_t shift) {
    if (tree == 0) {
      return index;
    }
    return count % 2 == 0 ? count - 1 - index : (index + shift) % count;
  };
  const std::uint32_t position = convert_index(member, count - 1);
  const std::uint32_t bit = position == 0 ? std::bit_ceil(count) : position & -position;
  Vertex vertex{.tree = tree, .chunk_count = chunk_count_};
  if (position != 0) {
    const std::uint32_t parent = (position ^ bit) | bit << 1;
    vertex.parent_count = 1;
    vertex.parent = convert_index(parent < count ? parent : position ^ bit, 1);
    if (bit > 1) {
      vertex.children[vertex.child_count++] = convert_index(position - bit / 2, 1);
    }
  }
  if (const std::uint32_t distance = std::min(bit / 2, std::bit_floor(count - 1 - position));
      distance != 0) {
    vertex.children[vertex.child_count++] = convert_index(position + distance, 1);
  }
  return vertex;
}

TreeSchedule::Vertex TreeSchedule::get_vertex(std::uint32_t member, std::uint32_t tree) const {
  // The odd members are the leaves of tree 0.
  Vertex vertex = find_edges(member, tree);
  if (tree == member % 2) {
    vertex.first_index = find_edges(member, 1 - tree).count_transfers();
  }
  return vertex;
}

TreeSchedule::Vertex TreeSchedule::find_vertex(std::uint32_t member, std::uint32_t index) const {
  const Vertex first = find_edges(member, 1 - member % 2);
  return index < first.count_transfers() ? first : get_vertex(member, member % 2);
}

std::uint64_t TreeSchedule::get_size(const Vertex& vertex, std::uint32_t chunk) const {
  return get_part_size(get_part_size(size_, 2, vertex.tree), chunk_count_, chunk);
}

std::uint32_t TreeSchedule::count_sends(std::uint32_t member) const {
  return find_edges(member, 0).count_transfers() + find_edges(member, 1).count_transfers();
}

std::uint32_t TreeSchedule::count_first_sends(std::uint32_t member) const {
  const Vertex first = find_edges(member, 1 - member % 2);
  return first.child_count == 0 ? first.count_transfers() : 0;
}

Transfer TreeSchedule::get_send(std::uint32_t member, std::uint32_t index) const {
  const Vertex vertex = find_vertex(member, index);
  if (index < vertex.get_child_sends(0).begin) {
    const std::uint32_t chunk = index - vertex.first_index;
    const Vertex parent = get_vertex(vertex.parent, vertex.tree);
    return {get_size(vertex, chunk), vertex.parent,
            parent.get_child_receives(chunk).begin + parent.find_child(member),
            vertex.get_child_receives(chunk)};
  }
  const std::uint32_t offset = index - vertex.get_child_sends(0).begin;
  const std::uint32_t chunk = offset / vertex.child_count;
  const std::uint32_t child = vertex.children[offset % vertex.child_count];
  return {get_size(vertex, chunk), child,
          get_vertex(child, vertex.tree).get_parent_receive(chunk).begin,
          vertex.parent_count == 0 ? vertex.get_child_receives(chunk)
                                   : vertex.get_parent_receive(chunk)};
}

Transfer TreeSchedule::get_receive(std::uint32_t member, std::uint32_t index) const {
  const Vertex vertex = find_vertex(member, index);
  if (index >= vertex.get_parent_receive(0).begin) {
    const std::uint32_t chunk = index - vertex.get_parent_receive(0).begin;
    const Vertex parent = get_vertex(vertex.parent, vertex.tree);
    return {get_size(vertex, chunk), vertex.parent,
            parent.get_child_sends(chunk).begin + parent.find_child(member),
            vertex.get_child_sends(chunk)};
  }
  const std::uint32_t offset = index - vertex.first_index;
  const std::uint32_t chunk = offset / vertex.child_count;
  const std::uint32_t child = vertex.children[offset % vertex.child_count];
  return {get_size(vertex, chunk), child,
          get_vertex(child, vertex.tree).get_parent_send(chunk).begin,
          vertex.parent_count == 0 ? vertex.get_child_sends(chunk) : vertex.get_parent_send(chunk)};
}

ChainSchedule::ChainSchedule(std::uint64_t size, std::uint32_t member_count,
                             std::uint32_t first_member, std::uint32_t channel_count)
    : size_(size),
      member_count_(member_count),
      first_member_(first_member),
      chunk_count_(count_chunks(size, channel_count, member_count)) {}

std::uint32_t ChainSchedule::count_sends(std::uint32_t member) const {
  return count_receives((member + 1) % member_count_);
}

std::uint32_t ChainSchedule::count_receives(std::uint32_t member) const {
  return member == first_member_ ? 0 : chunk_count_;
}

std::uint32_t ChainSchedule::count_first_sends(std::uint32_t member) const {
  return member == first_member_ ? count_sends(member) : 0;
}

Transfer ChainSchedule::get_send(std::uint32_t member, std::uint32_t index) const {
  return {get_part_size(size_, chunk_count_, index), (member + 1) % member_count_, index,
          count_receives(member) == 0 ? IndexRange{} : IndexRange{index, index + 1}};
}

Transfer ChainSchedule::get_receive(std::uint32_t member, std::uint32_t index) const {
  return {get_part_size(size_, chunk_count_, index), (member + member_count_ - 1) % member_count_,
          index, count_sends(member) == 0 ? IndexRange{} : IndexRange{index, index + 1}};
}

std::uint32_t DirectSchedule::count_sends(std::uint32_t member) const {
  if (pairs_ == Pairs::kToRoot) {
    return member == root_ ? 0 : 1;
  }
  return pairs_ == Pairs::kAll || member == root_ ? member_count_ - 1 : 0;
}

std::uint32_t DirectSchedule::count_receives(std::uint32_t member) const {
  if (pairs_ == Pairs::kFromRoot) {
    return member == root_ ? 0 : 1;
  }
  return pairs_ == Pairs::kAll || member == root_ ? member_count_ - 1 : 0;
}

// Transfer k goes from member r to member r + 1 + k, and has that index at each end with several.
// The peer has only one if `pairs_` is `single_pairs`.
Transfer DirectSchedule::describe_pair(std::uint32_t source, std::uint32_t destination,
                                       Pairs single_pairs) const {
  return {
      .size = get_part_size(size_, member_count_, pairs_ == Pairs::kToRoot ? source : destination),
      .peer_index =
          pairs_ == single_pairs ? 0 : (destination + member_count_ - source - 1) % member_count_,
      .dependencies = {}};
}

Transfer DirectSchedule::get_send(std::uint32_t member, std::uint32_t index) const {
  const std::uint32_t peer =
      pairs_ == Pairs::kToRoot ? root_ : (member + 1 + index) % member_count_;
  Transfer transfer = describe_pair(member, peer, Pairs::kFromRoot);
  transfer.peer = peer;
  return transfer;
}

Transfer DirectSchedule::get_receive(std::uint32_t member, std::uint32_t index) const {
  const std::uint32_t peer =
      pairs_ == Pairs::kFromRoot ? root_ : (member + member_count_ - 1 - index) % member_count_;
  Transfer transfer = describe_pair(peer, member, Pairs::kToRoot);
  transfer.peer = peer;
  return transfer;
}

}  // namespace spray
