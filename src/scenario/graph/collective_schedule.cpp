#include "scenario/graph/collective_schedule.hpp"

#include <algorithm>

namespace spray {
namespace {

// `size` * `multiplier` / `divisor`, rounded up.
std::uint64_t scale_size(std::uint64_t size, std::uint64_t multiplier, std::uint64_t divisor) {
  return multiplier == divisor
             ? size
             : static_cast<std::uint64_t>((__uint128_t{size} * multiplier + divisor - 1) / divisor);
}

// Over the ring; 0 if `kind` is not made of such passes.
std::uint32_t count_ring_passes(CollectiveKind kind) {
  using enum CollectiveKind;
  if (kind == kAllReduce) {
    return 2;
  }
  return kind == kAllGather || kind == kReduceScatter ? 1 : 0;
}

// What a member sends to each other member of its host.
std::uint64_t compute_local_size(const Collective& collective, std::uint32_t member_count,
                                 std::uint32_t members_per_host) {
  if (members_per_host == 1) {
    return collective.size;
  }
  // With several hosts, 1 / m of what a member sends along a chain or a ring leaves the host.
  const std::uint64_t divisor = members_per_host - (members_per_host == member_count ? 1 : 0);
  if (collective.kind == CollectiveKind::kBroadcast || collective.kind == CollectiveKind::kReduce) {
    return scale_size(collective.size, 1, divisor);
  }
  // A pass sends (n - 1) / n of the buffer.
  const std::uint64_t pass_count = count_ring_passes(collective.kind);
  return pass_count == 0
             ? scale_size(collective.size, 1, members_per_host)
             : scale_size(collective.size, pass_count * (member_count - 1), member_count * divisor);
}

}  // namespace

CollectiveSchedule::CollectiveSchedule(const Collective& collective, std::uint32_t member_count,
                                       std::uint32_t members_per_host)
    : collective_(collective),
      member_count_(member_count),
      members_per_host_(collective.kind == CollectiveKind::kMessage ? 1 : members_per_host),
      local_size_(compute_local_size(collective, member_count, members_per_host_)),
      algorithm_(
          select_algorithm(collective, member_count / members_per_host_, members_per_host_)) {}

CollectiveSchedule::Algorithm CollectiveSchedule::select_algorithm(const Collective& collective,
                                                                   std::uint32_t host_count,
                                                                   std::uint32_t members_per_host) {
  using enum CollectiveKind;
  using enum DirectSchedule::Pairs;
  const std::uint64_t share = scale_size(collective.size, 1, members_per_host);
  const std::uint32_t root = collective.root / members_per_host;
  const std::uint32_t channel_count = collective.channel_count;
  switch (collective.kind) {
    case kMessage:
      return DirectSchedule(2 * collective.size, 2, kFromRoot, 0);
    case kAllToAll:
      // A member forwards what its whole host has for the members with its index.
      return DirectSchedule(collective.size, host_count, kAll, 0);
    case kGather:
      return DirectSchedule(share, host_count, kToRoot, root);
    case kScatter:
      return DirectSchedule(share, host_count, kFromRoot, root);
    case kBroadcast:
      return ChainSchedule(share, host_count, root, channel_count);
    case kReduce:
      return ChainSchedule(share, host_count, (root + 1) % host_count, channel_count);
    case kAllReduce:
    case kAllGather:
    case kReduceScatter:
      break;
  }
  if (collective.kind == kAllReduce && collective.algorithm == CollectiveAlgorithm::kTree) {
    return TreeSchedule(share, host_count, channel_count);
  }
  // NCCL's m rings go through all n = m h members, so in each pass a NIC sends (n - 1) / n of its
  // share. A ring of h hosts sends (h - 1) / h of its size.
  const std::uint64_t m = members_per_host;
  return RingSchedule(
      host_count == 1 ? 0
                      : scale_size(collective.size, m * host_count - 1, m * m * (host_count - 1)),
      host_count, count_ring_passes(collective.kind), channel_count);
}

std::uint32_t CollectiveSchedule::count_sends(std::uint32_t member) const {
  const std::uint32_t host = member / members_per_host_;
  return count_local_transfers() +
         std::visit([&](const auto& algorithm) { return algorithm.count_sends(host); }, algorithm_);
}

std::uint32_t CollectiveSchedule::count_receives(std::uint32_t member) const {
  const std::uint32_t host = member / members_per_host_;
  return count_local_transfers() +
         std::visit([&](const auto& algorithm) { return algorithm.count_receives(host); },
                    algorithm_);
}

Transfer CollectiveSchedule::get_local_transfer(std::uint32_t member, std::uint32_t distance,
                                                std::uint32_t index) const {
  const std::uint32_t local_index = member % members_per_host_;
  return {
      local_size_, member - local_index + (local_index + distance) % members_per_host_, index, {}};
}

Transfer CollectiveSchedule::convert_transfer(Transfer transfer, std::uint32_t member) const {
  const std::uint32_t offset = count_local_transfers();
  transfer.peer = transfer.peer * members_per_host_ + member % members_per_host_;
  transfer.peer_index += offset;
  const IndexRange range = transfer.dependencies;
  transfer.dependencies =
      range.get_size() == 0 ? IndexRange{} : IndexRange{range.begin + offset, range.end + offset};
  return transfer;
}

Transfer CollectiveSchedule::get_send(std::uint32_t member, std::uint32_t index) const {
  if (members_per_host_ == 1) {
    return std::visit([&](const auto& algorithm) { return algorithm.get_send(member, index); },
                      algorithm_);
  }
  const std::uint32_t local_count = count_local_transfers();
  if (index < local_count) {
    return get_local_transfer(member, index + 1, index);
  }
  const auto get_transfer = [&](const auto& algorithm) {
    return algorithm.get_send(member / members_per_host_, index - local_count);
  };
  Transfer transfer = convert_transfer(std::visit(get_transfer, algorithm_), member);
  // If the first has dependencies, they directly follow the receives inside the host.
  if (index == local_count || transfer.dependencies.get_size() == 0) {
    transfer.dependencies = {0, std::max(local_count, transfer.dependencies.end)};
  }
  return transfer;
}

Transfer CollectiveSchedule::get_receive(std::uint32_t member, std::uint32_t index) const {
  if (members_per_host_ == 1) {
    return std::visit([&](const auto& algorithm) { return algorithm.get_receive(member, index); },
                      algorithm_);
  }
  const std::uint32_t host = member / members_per_host_;
  const std::uint32_t local_count = count_local_transfers();
  if (index < local_count) {
    const auto count_released = [&](const auto& algorithm) {
      return std::min(std::max(algorithm.count_first_sends(host), 1U), algorithm.count_sends(host));
    };
    Transfer transfer = get_local_transfer(member, local_count - index, index);
    transfer.dependencies = {local_count, local_count + std::visit(count_released, algorithm_)};
    return transfer;
  }
  const auto get_transfer = [&](const auto& algorithm) {
    return algorithm.get_receive(host, index - local_count);
  };
  return convert_transfer(std::visit(get_transfer, algorithm_), member);
}

std::uint64_t CollectiveSchedule::compute_payload_size(std::uint32_t member,
                                                       std::uint32_t index) const {
  using enum CollectiveKind;
  const Transfer send = get_send(member, index);
  if (index >= count_local_transfers() || !collective_.has_root()) {
    return send.size;
  }
  const bool is_to_root = collective_.kind == kGather || collective_.kind == kReduce;
  const bool has_root_end = (is_to_root ? send.peer : member) == collective_.root;
  if (collective_.kind == kGather || collective_.kind == kScatter) {
    return has_root_end ? send.size : 0;
  }
  // A chain inside one host has a hop for each member but the root.
  if (member_count_ == members_per_host_) {
    return has_root_end ? collective_.size : 0;
  }
  return send.size;
}

}  // namespace spray
