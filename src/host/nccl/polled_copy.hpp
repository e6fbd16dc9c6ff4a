#pragma once

#include <cstddef>
#include <span>

namespace spray::nccl {

// Copies a message into a buffer whose flags a GPU polls, so that no flag is visible before its
// data. LL has a flag in each word of 8 bytes, and LL128 in the last word of each line of 128.
// Both buffers are aligned to a word.
void copy_polled_payload(std::span<const std::byte> source, std::byte* destination);

}  // namespace spray::nccl
