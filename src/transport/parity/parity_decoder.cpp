#include "transport/parity/parity_decoder.hpp"

#include <cstring>

namespace spray::transport {
namespace {

// Adds `payload` to the `rows` of `accumulators`.
void add_to_rows(std::span<std::byte> accumulators, std::uint32_t rows, BlockPayload payload) {
  std::uint64_t word = 0;
  if (payload.row_size != sizeof(word) || payload.bytes.size() != sizeof(word)) {
    visit_planes(rows, [&](std::uint32_t row) {
      add_payload(accumulators.subspan(std::size_t{row} * payload.row_size), payload.bytes);
    });
    return;
  }
  // A synthetic payload is one word. A branch on each packet's rows would cost more than the XOR.
  std::memcpy(&word, payload.bytes.data(), sizeof(word));
  for (std::size_t offset = 0; offset < accumulators.size(); offset += sizeof(word), rows >>= 1) {
    std::uint64_t sum = 0;
    std::memcpy(&sum, &accumulators[offset], sizeof(sum));
    sum ^= word * (rows & 1);
    std::memcpy(&accumulators[offset], &sum, sizeof(sum));
  }
}

}  // namespace

bool ParityDecoder::add_packet(const Profile& profile, const SequenceTracker& tracker,
                               const SequenceSet& placed, const PacketHeader& header,
                               std::uint32_t member_index, BlockPayload payload,
                               const PacketHandler& handle_packet) {
  const std::uint32_t packet_count =
      profile.count_packets(header.data.write_size) - header.data.packet_index;
  const std::uint32_t end_sequence = header.sequence + packet_count;
  const std::uint32_t row = header.data.stripe_id + member_index;
  const auto is_own_block = [&](const Block& block) {
    return block.end_sequence == end_sequence && block.source == header.source;
  };
  if (is_parity(header) && tracker.contains_range(placed, header.sequence, end_sequence)) {
    std::erase_if(blocks_, is_own_block);
    return row == 0;
  }
  Block& block =
      open_block(header, end_sequence, is_parity(header) ? row + 1 : header.data.parity_row_count,
                 payload.row_size);
  std::uint32_t rows = 0;
  if (is_parity(header)) {
    rows = 1U << row & ~block.arrived_rows;
    block.arrived_rows |= static_cast<RowMask>(rows);
    block.packet_count = packet_count;
  } else {
    rows = get_parity_column(packet_count - member_index - 1) &
           make_member_mask(header.data.parity_row_count);
    ++block.added_count;
  }
  add_to_rows(block.accumulators, rows, payload);
  if (block.arrived_rows == 0 ||
      block.packet_count - block.added_count > count_bits(block.arrived_rows) ||
      std::cmp_greater(compute_distance(placed.cumulative, end_sequence),
                       profile.max_sequence_range) ||
      !repair_block(tracker, placed, block, header, handle_packet)) {
    return false;
  }
  std::erase_if(blocks_, is_own_block);
  return true;
}

// Evicts the oldest blocks if the accumulators do not suffice.
ParityDecoder::Block& ParityDecoder::open_block(const PacketHeader& header,
                                                std::uint32_t end_sequence, std::uint32_t row_count,
                                                std::uint32_t row_size) {
  // Newest first: a block whose rows were never sent stays until it is evicted.
  const auto found = std::find_if(blocks_.rbegin(), blocks_.rend(), [&](const Block& other) {
    return other.source == header.source && other.end_sequence == end_sequence &&
           other.incarnation == header.incarnation;
  });
  if (found != blocks_.rend() && found->row_count >= row_count) [[likely]] {
    return *found;
  }
  Block opened = {header.source, header.incarnation, end_sequence, 0, 0, 0, 0, {}};
  if (found != blocks_.rend()) {
    opened = std::move(*found);
    blocks_.erase(std::prev(found.base()));
  }
  opened.row_count = static_cast<std::uint8_t>(row_count);
  opened.accumulators.resize(std::size_t{row_count} * row_size);
  auto block = blocks_.end();
  while (block != blocks_.begin() &&
         (row_count += block[-1].row_count) <= kParityAccumulatorCount) {
    --block;
  }
  blocks_.erase(blocks_.begin(), block);
  return blocks_.emplace_back(std::move(opened));
}

// Returns false, and changes nothing, unless the rows that have arrived determine every missing
// packet of `block`.
bool ParityDecoder::repair_block(const SequenceTracker& tracker, const SequenceSet& placed,
                                 const Block& block, const PacketHeader& header,
                                 const PacketHandler& handle_packet) {
  // The accumulator of an arrived row holds the XOR of that row's missing packets.
  struct Equation {
    std::uint32_t packets;  // Bit i stands for `sequences[i]`.
    std::uint32_t rows;
  };
  std::array<Equation, kMaxParityRowCount> equations{};
  std::array<std::uint32_t, kMaxParityRowCount> sequences{};
  std::uint32_t missing_count = 0;
  const std::uint32_t first_sequence = block.end_sequence - block.packet_count;
  for (std::uint32_t sequence = compute_distance(first_sequence, placed.cumulative) > 0
                                    ? placed.cumulative
                                    : first_sequence;
       compute_distance(sequence, block.end_sequence) > 0; ++sequence) {
    if (!tracker.contains(placed, sequence)) {
      visit_planes(get_parity_column(block.end_sequence - sequence - 1) & block.arrived_rows,
                   [&](std::uint32_t row) {
                     equations[row] = {equations[row].packets | 1U << missing_count, 1U << row};
                   });
      sequences.at(missing_count++) = sequence;
    }
  }
  // The accumulators lack the packets that were placed before an eviction or a restart.
  if (block.added_count + missing_count != block.packet_count) {
    return false;
  }
  // Gauss-Jordan elimination leaves packet i alone in equation i.
  for (std::uint32_t index = 0; index < missing_count; ++index) {
    const auto has_packet = [&](const Equation& equation) {
      return (equation.packets >> index & 1) != 0;
    };
    auto* const pivot = std::find_if(equations.begin() + index, equations.end(), has_packet);
    if (pivot == equations.end()) {
      return false;
    }
    std::swap(*pivot, equations[index]);
    for (Equation& equation : equations) {
      if (&equation != &equations[index] && has_packet(equation)) {
        equation = {equation.packets ^ equations[index].packets,
                    equation.rows ^ equations[index].rows};
      }
    }
  }
  const std::size_t row_size = block.accumulators.size() / block.row_count;
  for (std::uint32_t index = 0; index < missing_count; ++index) {
    std::vector<std::byte> bytes(row_size);
    visit_planes(equations[index].rows, [&](std::uint32_t row) {
      add_payload(bytes, std::span(block.accumulators).subspan(row * row_size, row_size));
    });
    if (repairs_.size() == kParityAccumulatorCount) {
      repairs_.erase(repairs_.begin());
    }
    repairs_.push_back({header.source, sequences[index]});
    PacketHeader repaired = header;
    repaired.sequence = sequences[index];
    repaired.data.set_packet_index(header.data.packet_index + sequences[index] - header.sequence);
    repaired.data.parity_row_count = 0;
    handle_packet(repaired, bytes);
  }
  return true;
}

bool ParityDecoder::take_repair(NicId source, std::uint32_t sequence) {
  return std::erase_if(repairs_, [&](const Repair& repair) {
           return repair.source == source && repair.sequence == sequence;
         }) != 0;
}

}  // namespace spray::transport
