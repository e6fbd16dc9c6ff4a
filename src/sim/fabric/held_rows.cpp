#include "sim/fabric/held_rows.hpp"

namespace spray::fabric {

void HeldRows::copy_packets(std::uint32_t plane, Buffer<Packet>& output) const {
  if (empty()) {
    return;
  }
  const OrderKey origin = packet_word::get_origin(horizon);
  const std::int64_t* word = words.begin();
  for (std::uint32_t first_port = 0; const std::uint32_t row_count : row_counts) {
    for (std::uint32_t index = 0; index < row_count * width; ++index, ++word) {
      if (*word != packet_word::kPadding) {
        output.push_back(
            packet_word::decode_packet(*word, origin, plane, 2 * (first_port + index % width) + 1));
      }
    }
    first_port += width;
  }
}

// The padding keeps stripe 0, which costs less than a test of each word.
void HeldRows::mark_stripes(StripeTable& stripes) const {
  stripes.mark_elements(words, [](std::int64_t word) { return word & packet_word::kStripeMask; });
}

}  // namespace spray::fabric
