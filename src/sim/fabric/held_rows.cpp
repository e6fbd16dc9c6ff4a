#include "sim/fabric/held_rows.hpp"

namespace spray::fabric {

void HeldRows::copy_packets(std::uint32_t plane, Buffer<Packet>& output) const {
  const OrderKey origin = packet_word::get_origin(horizon);
  const std::int64_t* word = words.begin();
  for (std::uint32_t first_port = 0; const RowCounts counts : row_counts) {
    for (int row = 0; row < counts.control + counts.data; ++row) {
      for (std::uint32_t port = first_port; port < first_port + width; ++port, ++word) {
        if (*word != packet_word::kPadding) {
          output.push_back(packet_word::decode_packet(*word, origin, plane,
                                                      2 * port + (row < counts.control ? 0 : 1)));
        }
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
