#pragma once

#include <functional>
#include <vector>

#include "transport/parity/parity_code.hpp"
#include "transport/profile.hpp"
#include "transport/sequence_tracker.hpp"

namespace spray::transport {

// The content of a packet of a parity block.
struct BlockPayload {
  std::span<const std::byte> bytes;
  std::uint32_t row_size;  // At least the size of `bytes`, and the same for the whole block.
};

// Whether a received packet, which was placed if `is_placed`, belongs in Endpoint::decode_parity.
inline bool is_decoder_input(const PacketHeader& header, Member member, bool is_placed) {
  return is_in_parity_block(header) &&
         (is_placed || (is_parity(header) && (member.marks & ~PacketMarks::kEcn) == 0));
}

// Reconstructs the missing packets of parity blocks. Each row's accumulator takes the payloads as
// they are placed, so the decoder never reads the destination's memory.
class ParityDecoder {
 public:
  // Takes the header of a stripe whose member 0 is a missing packet, and that packet's row_size
  // bytes.
  using PacketHandler = std::function<void(const PacketHeader&, std::span<const std::byte>)>;

  // Takes an intact parity packet, or a protected one that was just added to `placed`. Calls
  // `handle_packet` for each packet that this repairs. Returns whether the block is now complete,
  // and is due for an ACK of its own.
  bool add_packet(const Profile& profile, const SequenceTracker& tracker, const SequenceSet& placed,
                  const PacketHeader& header, std::uint32_t member_index, BlockPayload payload,
                  const PacketHandler& handle_packet);
  // Whether the packet from `source` was repaired, and no copy of it has arrived before this call.
  [[gnu::noinline]] bool take_repair(NicId source, std::uint32_t sequence);

  // Without the accumulators, which are a fixed buffer of the NIC.
  [[nodiscard]] std::size_t get_memory_size() const {
    return blocks_.size() * sizeof(Block) + repairs_.size() * sizeof(Repair);
  }

  template <typename Archive>
  void visit_state(Archive& archive) {
    archive(blocks_, repairs_);
  }

 private:
  struct Block {
    NicId source = 0;
    std::uint32_t incarnation = 0;
    std::uint32_t end_sequence = 0;
    std::uint32_t packet_count = 0;  // 0 until a row has arrived.
    std::uint32_t added_count = 0;   // Data packets in the accumulators.
    std::uint8_t row_count = 0;
    RowMask arrived_rows = 0;
    std::vector<std::byte> accumulators;

    template <typename Archive>
    void visit_state(Archive& archive) {
      archive(source, incarnation, end_sequence, packet_count, added_count, row_count, arrived_rows,
              accumulators);
    }
  };
  struct Repair {
    NicId source;
    std::uint32_t sequence;
  };

  Block& open_block(const PacketHeader& header, std::uint32_t end_sequence, std::uint32_t row_count,
                    std::uint32_t row_size);
  bool repair_block(const SequenceTracker& tracker, const SequenceSet& placed, const Block& block,
                    const PacketHeader& header, const PacketHandler& handle_packet);

  std::vector<Block> blocks_;    // Oldest first.
  std::vector<Repair> repairs_;  // The same.
};

}  // namespace spray::transport
