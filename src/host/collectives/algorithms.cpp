#include "host/collectives/algorithms.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/error.hpp"
#include "base/hash.hpp"

namespace spray::collectives {
namespace {

// A lane takes one segment of a part. The smallest fills one offloaded send, and the largest stays
// in the cache between its arrival, its reduction and its departure.
constexpr std::size_t kMinSegmentSize = 64 << 10;
constexpr std::size_t kMaxSegmentSize = 1 << 20;
constexpr std::size_t kTargetSegmentCount = 8;

constexpr std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

Bytes get_slice(Bytes buffer, std::size_t index, std::size_t slice_size) {
  buffer = buffer.subspan(std::min(index * slice_size, buffer.size()));
  return buffer.first(std::min(slice_size, buffer.size()));
}

// The division of parts of up to `part_size` bytes. A segment's size is a multiple of every element
// size. Even an empty part has one, in which the ranks compare their signatures.
struct Segments {
  explicit Segments(std::size_t part_size)
      : size(std::clamp(std::bit_floor(part_size / kTargetSegmentCount), kMinSegmentSize,
                        kMaxSegmentSize)),
        count(std::max<std::size_t>(divide_rounding_up(part_size, size), 1)) {}

  [[nodiscard]] Bytes get_segment(Bytes part, std::size_t index) const {
    return get_slice(part, index, size);
  }

  std::size_t size;
  std::size_t count;
};

std::size_t find_largest_size(std::span<const Bytes> parts) {
  return std::ranges::max(parts, {}, &Bytes::size).size();
}

// The rank `distance` after this one, where `distance` is at least `-rank_count`.
int find_rank(Membership member, std::ptrdiff_t distance) {
  return static_cast<int>((member.rank + member.rank_count + distance) % member.rank_count);
}

Step make_copy_step(Bytes destination, Bytes source) {
  SPRAY_CHECK(destination.size() == source.size());
  return {.finish = [=](int) {
    if (destination.data() != source.data() && !source.empty()) {
      std::memmove(destination.data(), source.data(), source.size());
    }
  }};
}

// Has a lane for each segment of the largest part, and no steps yet.
Schedule divide_parts(std::span<const Bytes> parts) {
  Schedule schedule{.lane_count = Segments(find_largest_size(parts)).count};
  for (const Bytes part : parts) {
    schedule.signature = mix_bits(schedule.signature + part.size() + 1);
  }
  return schedule;
}

// The messages of a ring go to the previous rank.
struct Ring {
  [[nodiscard]] Bytes get_part_segment(std::size_t distance, std::size_t lane) const {
    return segments.get_segment(parts[find_rank(member, distance)], lane);
  }

  [[nodiscard]] Step make_exchange(Bytes outgoing, Bytes incoming) const {
    return {Message{find_rank(member, -1), outgoing}, Message{find_rank(member, 1), incoming}};
  }

  [[nodiscard]] std::size_t get_step_count() const { return member.rank_count - 1; }

  // The partial result of part p starts at rank p - 1 and ends at p. The halves of `scratch`
  // alternate between arriving and departing.
  [[nodiscard]] Step make_reduce_step(std::size_t lane, std::size_t step, Bytes scratch,
                                      Bytes output, const Reduction& reduction) const {
    const Bytes previous = get_part_segment(step + 1, lane);
    const Bytes local = get_part_segment(step + 2, lane);
    const Bytes partial = segments.get_segment(scratch, step % 2).first(local.size());
    const bool is_last = step + 1 == get_step_count();
    Step result = make_exchange(
        step == 0 ? previous : segments.get_segment(scratch, 1 - step % 2).first(previous.size()),
        partial);
    const Bytes destination = is_last ? segments.get_segment(output, lane) : partial;
    result.finish = [=, &reduction](int) {
      reduction.combine(destination, partial, local, is_last);
    };
    return result;
  }

  [[nodiscard]] Step make_gather_step(std::size_t lane, std::size_t step) const {
    return make_exchange(get_part_segment(step, lane), get_part_segment(step + 1, lane));
  }

  Membership member;
  std::vector<Bytes> parts;
  Segments segments{find_largest_size(parts)};
};

// Gloo gives each rank the same number of equal pieces: at least two, of at most 1 MiB.
std::vector<Bytes> divide_like_gloo(Bytes buffer, std::size_t rank_count,
                                    std::size_t element_size) {
  const std::size_t piece_count =
      std::max<std::size_t>(divide_rounding_up(buffer.size(), rank_count << 20), 2);
  const std::size_t piece_size =
      divide_rounding_up(buffer.size(), rank_count * piece_count * element_size) * element_size;
  std::vector<Bytes> parts;
  for (std::size_t rank = 0; rank < rank_count; ++rank) {
    parts.push_back(get_slice(buffer, rank, piece_count * piece_size));
  }
  return parts;
}

// In a collective with a root, some ranks would hear from few others or none. A barrier in a new
// first lane compares all signatures, while the other lanes run.
Schedule prepend_barrier(Membership member, Schedule schedule) {
  const Schedule barrier = make_barrier(member);
  schedule.make_step = [barrier, inner = schedule](std::size_t lane, std::size_t step,
                                                   Bytes scratch) {
    const Schedule& owner = lane == 0 ? barrier : inner;
    return step < owner.step_count ? owner.make_step(lane == 0 ? 0 : lane - 1, step, scratch)
                                   : Step{};
  };
  schedule.step_count = std::max(schedule.step_count, barrier.step_count);
  ++schedule.lane_count;
  ++schedule.run_length;  // A small collective stays on one thread.
  return schedule;
}

// Lane r is the transfer between the root and rank r.
Schedule make_star(Membership member, std::vector<Bytes> parts, Bytes local, int root,
                   bool is_inward) {
  const auto make_step = [=, parts = std::move(parts)](std::size_t lane, std::size_t, Bytes) {
    const auto peer = static_cast<int>(lane);
    const bool is_root = member.rank == root;
    if (is_root && peer == root) {
      return is_inward ? make_copy_step(parts[root], local) : make_copy_step(local, parts[root]);
    }
    Step step;
    if (is_root || peer == member.rank) {
      (is_inward == is_root ? step.receive : step.send) =
          is_root ? Message{peer, parts[peer]} : Message{root, local};
    }
    return step;
  };
  return prepend_barrier(member, {.lane_count = static_cast<std::size_t>(member.rank_count),
                                  .step_count = 1,
                                  .make_step = make_step,
                                  .run_length = static_cast<std::size_t>(member.rank_count),
                                  .signature = static_cast<std::uint64_t>(root)});
}

}  // namespace

Schedule make_all_reduce(Membership member, Bytes buffer, const Reduction& reduction) {
  const Ring ring{member, divide_like_gloo(buffer, member.rank_count, reduction.element_size)};
  Schedule schedule = divide_parts(ring.parts);
  schedule.step_count = 2 * ring.get_step_count();
  schedule.scratch_size = 2 * ring.segments.size;
  schedule.make_step = [ring, reduction](std::size_t lane, std::size_t step, Bytes scratch) {
    return step < ring.get_step_count()
               ? ring.make_reduce_step(lane, step, scratch, ring.parts[ring.member.rank], reduction)
               : ring.make_gather_step(lane, step - ring.get_step_count());
  };
  return schedule;
}

// A rank first changes its buffer in a lane's last step of the reduction, whose message has passed
// every other rank.
Schedule make_tentative_all_reduce(Membership member, Bytes buffer, const Reduction& reduction,
                                   std::uint64_t layout,
                                   const std::shared_ptr<std::atomic<bool>>& has_mismatch) {
  const auto combine = [has_mismatch, inner = reduction.combine](Bytes output, Bytes partial,
                                                                 Bytes local, bool is_last) {
    if (!*has_mismatch) {
      inner(output, partial, local, is_last);
    }
  };
  Schedule schedule = make_all_reduce(member, buffer, {reduction.element_size, combine});
  schedule.layout = layout;
  schedule.has_mismatch = has_mismatch;
  schedule.make_step = [has_mismatch, reduce_step_count = schedule.step_count / 2,
                        inner = std::move(schedule.make_step)](std::size_t lane, std::size_t step,
                                                               Bytes scratch) {
    return step >= reduce_step_count && *has_mismatch ? Step{} : inner(lane, step, scratch);
  };
  return schedule;
}

Schedule make_reduce_scatter(Membership member, Bytes output, std::vector<Bytes> input_parts,
                             const Reduction& reduction) {
  SPRAY_CHECK(output.size() == input_parts.at(member.rank).size());
  if (member.rank_count == 1) {
    return make_single_step(make_copy_step(output, input_parts.front()));
  }
  const Ring ring{member, std::move(input_parts)};
  Schedule schedule = divide_parts(ring.parts);
  schedule.step_count = ring.get_step_count();
  schedule.scratch_size = 2 * ring.segments.size;
  schedule.make_step = [=](std::size_t lane, std::size_t step, Bytes scratch) {
    return ring.make_reduce_step(lane, step, scratch, output, reduction);
  };
  return schedule;
}

Schedule make_all_gather(Membership member, std::vector<Bytes> output_parts, Bytes input) {
  const Ring ring{member, std::move(output_parts)};
  Schedule schedule = divide_parts(ring.parts);
  schedule.step_count = 1 + ring.get_step_count();
  schedule.make_step = [=](std::size_t lane, std::size_t step, Bytes) {
    return step == 0 ? make_copy_step(ring.get_part_segment(0, lane),
                                      ring.segments.get_segment(input, lane))
                     : ring.make_gather_step(lane, step - 1);
  };
  return schedule;
}

// A pipeline along the ring, from the rank before the root.
Schedule make_reduce(Membership member, Bytes buffer, int root, const Reduction& reduction) {
  const bool is_root = member.rank == root;
  const bool is_first = find_rank(member, 1) == root;
  const Segments segments(buffer.size());
  Schedule schedule = divide_parts({&buffer, 1});
  schedule.signature += root;
  schedule.step_count = 2;
  schedule.scratch_size = segments.size;
  schedule.make_step = [=](std::size_t lane, std::size_t step, Bytes scratch) -> Step {
    const Bytes local = segments.get_segment(buffer, lane);
    const Bytes partial = scratch.first(local.size());
    if (step == 0 && !is_first) {
      return {.receive = Message{find_rank(member, 1), partial}, .finish = [=](int) {
                reduction.combine(is_root ? local : partial, partial, local, is_root);
              }};
    }
    if (step == 1 && !is_root) {
      return {.send = Message{find_rank(member, -1), is_first ? local : partial}};
    }
    return {};
  };
  return prepend_barrier(member, std::move(schedule));
}

// A pipeline along the ring, from the root.
Schedule make_broadcast(Membership member, Bytes buffer, int root) {
  const Segments segments(buffer.size());
  Schedule schedule = divide_parts({&buffer, 1});
  schedule.signature += root;
  schedule.step_count = 2;
  schedule.make_step = [=](std::size_t lane, std::size_t step, Bytes) -> Step {
    if (step == 0 && member.rank != root) {
      return {.receive = Message{find_rank(member, 1), segments.get_segment(buffer, lane)}};
    }
    if (step == 1 && find_rank(member, -1) != root) {
      return {.send = Message{find_rank(member, -1), segments.get_segment(buffer, lane)}};
    }
    return {};
  };
  return prepend_barrier(member, std::move(schedule));
}

Schedule make_gather(Membership member, std::vector<Bytes> output_parts, Bytes input, int root) {
  return make_star(member, std::move(output_parts), input, root, /*is_inward=*/true);
}

Schedule make_scatter(Membership member, Bytes output, std::vector<Bytes> input_parts, int root) {
  return make_star(member, std::move(input_parts), output, root, /*is_inward=*/false);
}

// A pairwise exchange for each segment. The copy comes last, while the messages are in flight.
Schedule make_all_to_all(Membership member, std::vector<Bytes> output_parts,
                         std::vector<Bytes> input_parts) {
  const auto rank_count = static_cast<std::size_t>(member.rank_count);
  SPRAY_CHECK(output_parts.at(member.rank).size() == input_parts.at(member.rank).size());
  std::size_t segment_count = 0;
  for (std::size_t rank = 0; rank < rank_count; ++rank) {
    segment_count = std::max({segment_count, Segments(output_parts[rank].size()).count,
                              Segments(input_parts[rank].size()).count});
  }
  const auto make_step = [=, outputs = std::move(output_parts), inputs = std::move(input_parts)](
                             std::size_t lane, std::size_t, Bytes) -> Step {
    const auto find_message = [&](std::span<const Bytes> parts, int rank) {
      const Segments segments(parts[rank].size());
      const std::size_t index = lane / rank_count;
      return index < segments.count
                 ? std::optional(
                       Message{rank, segments.get_segment(parts[rank], index), parts[rank].size()})
                 : std::nullopt;
    };
    const auto distance = static_cast<std::ptrdiff_t>(lane % rank_count + 1);
    const auto send = find_message(inputs, find_rank(member, -distance));
    const auto receive = find_message(outputs, find_rank(member, distance));
    const bool is_local = send && receive && send->peer_rank == member.rank;
    return is_local ? make_copy_step(receive->buffer, send->buffer) : Step{send, receive};
  };
  return {.lane_count = segment_count * rank_count,
          .step_count = 1,
          .make_step = make_step,
          .run_length = rank_count};
}

// The dissemination algorithm.
Schedule make_barrier(Membership member) {
  return {.lane_count = 1,
          .step_count = std::bit_width(static_cast<std::size_t>(member.rank_count - 1)),
          .make_step = [member](std::size_t, std::size_t step, Bytes) -> Step {
            const std::ptrdiff_t distance = std::ptrdiff_t{1} << step;
            return {Message{find_rank(member, -distance), {}},
                    Message{find_rank(member, distance), {}}};
          }};
}

Schedule make_single_step(Step step) {
  return {.lane_count = 1,
          .step_count = 1,
          .make_step = [step = std::move(step)](std::size_t, std::size_t, Bytes) { return step; }};
}

}  // namespace spray::collectives
