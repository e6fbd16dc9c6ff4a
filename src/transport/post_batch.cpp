#include "transport/post_batch.hpp"

#include <algorithm>

namespace spray::transport {
namespace {

// The packet count that most of `batch` has, if there is a majority (Boyer-Moore vote).
std::uint32_t find_common_packet_count(std::span<const PostedWrite> batch,
                                       const WritePool& writes) {
  std::uint32_t candidate = 0;
  std::uint32_t vote_count = 0;
  for (const PostedWrite& posted : batch) {
    const std::uint32_t packet_count = writes[posted.write_index].packet_count;
    candidate = vote_count == 0 ? packet_count : candidate;
    vote_count = candidate == packet_count ? vote_count + 1 : vote_count - 1;
  }
  return candidate;
}

// Calls `visit` with each write of `packet_count` packets and its peer's position, from 1.
template <typename Visitor>
void visit_group(std::span<const PostedWrite> batch, const WritePool& writes,
                 std::uint32_t packet_count, Visitor visit) {
  std::uint32_t position = 0;
  std::uint32_t previous_offset = 0;
  for (const PostedWrite& posted : batch) {
    if (writes[posted.write_index].packet_count == packet_count) {
      position += posted.peer_offset != previous_offset ? 1 : 0;
      previous_offset = posted.peer_offset;
      visit(posted, position);
    }
  }
}

}  // namespace

void sort_by_peer(std::span<PostedWrite> batch) {
  std::ranges::sort(batch, {}, [](const PostedWrite& posted) {
    return (std::uint64_t{posted.peer_offset} << 32) | posted.write_index;
  });
}

bool assign_latin_square(const NicContext& nic, std::span<const PostedWrite> batch,
                         WritePool& writes) {
  const Profile& profile = *nic.profile;
  const std::uint32_t packet_count = find_common_packet_count(batch, writes);
  std::uint32_t peer_count = 0;
  std::uint32_t rank = 0;
  const std::uint32_t host_size = profile.topology->get_config().nics_per_host;
  std::uint64_t host_sum = nic.id / host_size;
  std::uint64_t rail_sum = nic.id % host_size;
  std::uint64_t stripe_count = 0;
  visit_group(batch, writes, packet_count, [&](const PostedWrite& posted, std::uint32_t position) {
    stripe_count += packet_count / profile.stripe_size;
    if (position != peer_count) {
      peer_count = position;
      const NicId peer = nic.id + posted.peer_offset;
      rank += peer < nic.id ? 1 : 0;
      host_sum += peer / host_size;
      rail_sum += peer % host_size;
    }
  });
  // Until each spine has had several stripes, the random walk that the square prevents is shorter
  // than the uplink queue that it causes.
  constexpr std::uint64_t kMinStripesPerSpine = 8;
  const std::uint32_t spine_count = profile.label_count;
  if (peer_count < 2 || stripe_count < kMinStripesPerSpine * spine_count) {
    return false;
  }

  // A round continues where the last one ended, and each write visits every spine.
  const std::uint32_t stride = find_coprime(peer_count % spine_count, spine_count);
  // The NICs of a host send in step, each in its own group. Evenly spaced offsets make them one
  // stream with a shorter period, at both ends.
  const std::uint64_t group_offset =
      reduce_to_range(hash_values(profile.seed, host_sum), spine_count) +
      rail_sum * spine_count / (std::uint64_t{host_size} * (peer_count + 1));
  visit_group(batch, writes, packet_count, [&](const PostedWrite& posted, std::uint32_t position) {
    // The factor spreads the members on one leaf, whose ranks are adjacent, over the spines.
    const std::uint32_t peer_rank = (rank + position) % (peer_count + 1);
    writes[posted.write_index].spines = {
        .next = static_cast<std::uint16_t>(
            (std::uint64_t{rank} * profile.port_stride + peer_rank + group_offset) % spine_count),
        .stride = static_cast<std::uint16_t>(stride)};
  });
  return true;
}

}  // namespace spray::transport
